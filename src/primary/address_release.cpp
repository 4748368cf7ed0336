#include "primary/address_release.h"

#include "nat/pool/block_reclaimer.h"

namespace ftnat::primary {
namespace {

// A demotion waits for the running step.
constexpr std::size_t kReleaseVisitsPerStep = 2048;

}  // namespace

AddressRelease::AddressRelease(LogWriter& writer, const nat::NatState& rows, const AddressSet& addresses,
                               std::shared_ptr<std::atomic<std::uint64_t>> remaining_block_count)
    : OperatorChange(writer),
      rows_(rows),
      policy_(rows.share_policy()),
      remaining_block_count_(std::move(remaining_block_count)) {
  if (policy_ == nullptr) throw NotPrimaryError("the primary changed; nothing was released");
  for (const Ipv4Prefix& prefix : (addresses & policy_->collect_pool_addresses()).get_prefixes()) {
    for (std::uint32_t offset = 0; offset < prefix.get_address_count(); ++offset) {
      const auto index = policy_->find_address_index({prefix.address.value + offset});
      if (index && policy_->get_address_state(*index) == nat::AddressState::kDraining)
        address_indexes_.push_back(*index);
    }
  }
  std::ranges::sort(address_indexes_);
  if (!address_indexes_.empty()) end_slot_ = rows.get_connection_end_slot();
}

std::optional<MonotonicNs> AddressRelease::step(MonotonicNs now_ns) {
  const nat::PortPool& pool = rows_.pool;
  const nat::BlockLayout& blocks = policy_->get_blocks();
  bool is_complete = false;
  bool is_stream_full = false;
  const bool is_open = writer_.run_operator_inputs(epoch_, [&](nat::Executor& executor, GroupTimeMs now_ms) {
    for (std::size_t count = 0; count < kReleaseVisitsPerStep && !is_complete; ++count) {
      is_stream_full = !executor.get_stream().has_space(nat::kMaxStateRecordBytes);
      if (is_stream_full) return;
      if (next_slot_ < end_slot_) {
        end_connection(executor, next_slot_++, now_ms);
      } else if (next_address_ < address_indexes_.size()) {
        const std::uint32_t index = address_indexes_[next_address_];
        nat::revoke_block(executor, blocks.get_first_block(index) + next_offset_, now_ms);
        next_offset_ = (next_offset_ + 1) % blocks.get_blocks_per_address(index);
        next_address_ += next_offset_ == 0 ? 1 : 0;
      } else {
        is_complete = true;
      }
    }
    if (!is_complete) return;
    for (const std::uint32_t index : address_indexes_) {
      // The lock makes the row as new as the count, so the change also waits for the sweeper's releases.
      nat::AddressUsage& usage = pool.addresses.get_derived(index);
      const std::lock_guard guard(usage.lock);
      *remaining_block_count_ += usage.owned_block_count.get() + pool.count_portless_connections(index);
      last_batch_ = std::max(last_batch_, pool.addresses.load(index).batch);
    }
  });
  if (!is_open) throw NotPrimaryError("the primary changed; some blocks may have been released");
  if (is_complete) return std::nullopt;
  return is_stream_full ? now_ns + kCommitPollIntervalNs : now_ns;
}

void AddressRelease::end_connection(nat::Executor& executor, std::uint32_t slot, GroupTimeMs now_ms) {
  const nat::Connection row = rows_.connections.load(slot).row;
  if (row.protocol == packet::Protocol::kNone) return;
  const auto index = policy_->find_address_index(row.get_local_endpoint(Side::kOutside).address);
  if (!index || !std::ranges::binary_search(address_indexes_, *index)) return;
  // A remote host's rest is revoked like a block's.
  const bool is_rest = row.kind == nat::ConnectionKind::kRemoteHostRest;
  last_batch_ =
      std::max(last_batch_,
               executor.execute({.type = is_rest ? nat::RecordType::kExpiry : nat::RecordType::kTermination,
                                 .subscriber = row.subscriber,
                                 .input = {row.get_key(Side::kInside)},
                                 .predicted_slot = slot,
                                 .time_ms = is_rest ? GroupTimeMs{row.deadline_ms} : now_ms}));
}

}  // namespace ftnat::primary
