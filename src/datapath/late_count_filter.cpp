#include "datapath/late_count_filter.h"

namespace ftnat::datapath {
namespace {

constexpr MonotonicNs kBatchSampleIntervalNs = 90 * kMillisecondNs;
constexpr MonotonicNs kMaxRecentCountAgeNs = 200 * kMillisecondNs;
// A binding reads its slot's counters, which follow the log by a few milliseconds.
constexpr GroupTimeMs kLateCountRetentionMs = 2000;

// Whether the slot was provably freed or bound after `batch`. A row from a snapshot has the snapshot's batch,
// which proves neither.
bool has_changed_after(const nat::Bindings& bindings, std::uint32_t slot, BatchIndex batch) {
  const auto [row, row_batch] = bindings.prefixes.load(slot);
  const bool is_from_snapshot = row.is_used() && row_batch <= bindings.snapshot_batch.get();
  return (is_from_snapshot ? BatchIndex{std::uint64_t{row.binding_batch}} : row_batch) > batch;
}

bool accept_late_count(nat::NatState& state, std::uint32_t counter, BatchIndex count_batch,
                       GroupTimeMs now_ms) {
  constexpr std::uint32_t kFirstCounter = nat::get_traffic_counter(0, Side::kInside);
  const nat::Policy& policy = state.get_policy();
  const std::uint32_t subscriber = (counter - kFirstCounter) / 2;
  if (counter < kFirstCounter || subscriber >= policy.get_numbering().get_count()) return true;
  const std::uint32_t slot = policy.find_prefix_slot(subscriber);
  if (slot == nat::kNoSlot) return true;  // No other subscriber ever gets an IPv4 one's index.
  const std::lock_guard guard(state.subscribers.get_derived(subscriber).lock);
  if (has_changed_after(state.bindings, slot, count_batch)) return false;
  state.bindings.prefixes.get_derived(slot).retention_end_tick.set(
      nat::get_tick_after(now_ms + kLateCountRetentionMs));
  return true;
}

}  // namespace

void LateCountFilter::record_open_batch(BatchIndex open_batch, MonotonicNs now_ns) {
  if (now_ns - sampled_ns_ >= kBatchSampleIntervalNs) {
    recent_batch_ = std::exchange(sampled_batch_, open_batch);
    recent_end_ns_ = std::exchange(sampled_ns_, now_ns) + kMaxRecentCountAgeNs;
  }
  if (now_ns >= recent_end_ns_) recent_batch_ = kMaxBatchIndex;
}

void LateCountFilter::fill_record(nat::NatState& state, Bytes entries, BatchIndex count_batch,
                                  GroupTimeMs now_ms, nat::TrafficRecord& record) const {
  if (count_batch >= recent_batch_) return record.set_entries(entries);
  for (; entries.size() >= nat::kTrafficEntryBytes && !record.is_full();
       entries = entries.subspan(nat::kTrafficEntryBytes)) {
    const auto counter = load_unaligned<std::uint32_t>(entries.data());
    if (accept_late_count(state, counter, count_batch, now_ms))
      record.add_entry(counter, load_unaligned<std::uint16_t>(entries.data() + sizeof counter));
  }
}

}  // namespace ftnat::datapath
