// One pass over the draining addresses that the group must give up now: it ends their connections, and
// releases each of their blocks that has no mapping, whatever its quarantine. The sweeper removes the ended
// rows within seconds, so the caller repeats the pass until no block remains.
#pragma once

#include "base/address_set.h"
#include "primary/operator_change.h"

namespace ftnat::primary {

class AddressRelease final : public OperatorChange {
 public:
  // It ignores those of `addresses` that are not draining. Before it ends, it sets remaining_block_count.
  AddressRelease(LogWriter& writer, const nat::NatState& rows, const AddressSet& addresses,
                 std::shared_ptr<std::atomic<std::uint64_t>> remaining_block_count);

  std::optional<MonotonicNs> step(MonotonicNs now_ns) override;

 private:
  void end_connection(nat::Executor& executor, std::uint32_t slot, GroupTimeMs now_ms);

  const nat::NatState& rows_;
  const std::shared_ptr<const nat::Policy> policy_;
  const std::shared_ptr<std::atomic<std::uint64_t>> remaining_block_count_;
  std::vector<std::uint32_t> address_indexes_;  // Sorted.
  std::uint32_t end_slot_ = 0;
  std::uint32_t next_slot_ = 0;
  std::size_t next_address_ = 0;   // In address_indexes_.
  std::uint32_t next_offset_ = 0;  // Among its blocks.
};

}  // namespace ftnat::primary
