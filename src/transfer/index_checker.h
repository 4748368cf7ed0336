// Finds memory errors in what the nodes cannot compare: the indexes, whose layout differs between nodes, and
// the traffic counters, which have no batch. It checks that a connection's index entries exist and have its
// values, that a subscriber's counts agree (nat/state/usage_check.h), and that a counter has its parity. Such
// an error needs no vote.
//
// An undo and an increment change the rows and the indexes in separate phases. So an error counts only if it
// is still there at a later cut.
#pragma once

#include "transfer/row_digests.h"

namespace ftnat::transfer {

class IndexChecker {
 public:
  // Of each range of connections or subscribers, in each pass. Each costs about five cache misses.
  static constexpr std::uint32_t kMaxCheckedSlotCount = DigestRequest::kMaxSlotCount / 16;

  IndexChecker(nat::NatState& rows, const LogFollower& follower, const RowDigestReader& reader)
      : rows_(rows), follower_(follower), reader_(reader) {}

  // Checks the part of a range of connections or subscribers that pass_count selects, and all counters of the
  // latter. Returns the description of a confirmed error, which may be in an earlier range.
  std::optional<std::string> check_range(const DigestRequest& range, std::uint64_t pass_count);

 private:
  enum class Kind : std::uint8_t { kConnection, kSubscriber, kCounter };
  struct Suspect {
    Kind kind = Kind::kConnection;
    std::uint32_t index = 0;
    BatchIndex cut = 0;
    std::uint64_t log_id = 0;
  };

  // These four return the first index in [first, end) that has an error.
  [[nodiscard]] std::optional<std::uint32_t> check_connections(const nat::Policy& policy, std::uint32_t first,
                                                               std::uint32_t end, BatchIndex cut) const;
  [[nodiscard]] std::optional<std::uint32_t> check_subscribers(const nat::Policy& policy, std::uint32_t first,
                                                               std::uint32_t end, BatchIndex cut) const;
  [[nodiscard]] std::optional<std::uint32_t> check_items(Kind kind, const nat::Policy& policy,
                                                         std::uint32_t first, std::uint32_t end,
                                                         BatchIndex cut) const;
  [[nodiscard]] std::optional<std::uint32_t> check_counters(std::size_t first, std::size_t end) const;

  nat::NatState& rows_;
  const LogFollower& follower_;
  const RowDigestReader& reader_;
  std::optional<Suspect> suspect_;
};

}  // namespace ftnat::transfer
