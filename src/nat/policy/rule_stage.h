// Firewall rules on their way to a policy batch. They can take 20 MB, and nothing commits while one batch of
// that size crosses a link. So the primary logs their encoding as small records among the traffic, and the
// policy batch then refers to it. Until then the bytes are logged state, which no verdict reads.
#pragma once

#include <memory>

#include "base/watched_mutex.h"
#include "nat/records.h"

namespace ftnat::nat {

// The start of an encoding of rules. Copies share the bytes.
struct StagedRules {
  std::shared_ptr<std::vector<std::uint8_t>> buffer;  // Null, or sized for the whole encoding.
  std::size_t size_bytes = 0;                         // These never change.

  [[nodiscard]] Bytes get_bytes() const { return buffer ? Bytes(*buffer).first(size_bytes) : Bytes(); }
  // The record that carries the bytes from `offset`, which it advances.
  [[nodiscard]] std::vector<std::uint8_t> build_record(std::size_t& offset) const;

  // For a snapshot. The encoding is empty if nothing is staged.
  [[nodiscard]] std::vector<std::uint8_t> encode() const;
  static std::optional<StagedRules> decode(Bytes bytes);
};

// Any thread may call its functions; one at a time may call apply_record().
class RuleStage {
 public:
  [[nodiscard]] StagedRules get_rules() const;
  void set_rules(StagedRules rules);
  // Does nothing if other rules are staged by now.
  void remove_rules(const StagedRules& rules);
  // `record` is of type kRuleBytes. One that does not continue the staged bytes is ignored: either a
  // primary's snapshot had them already, or the policy batch will find that its hash differs.
  void apply_record(Bytes record);

 private:
  mutable WatchedMutex mutex_;
  StagedRules rules_;
};

}  // namespace ftnat::nat
