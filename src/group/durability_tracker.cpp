#include "group/durability_tracker.h"

#include <fmt/format.h>

namespace ftnat::group {
namespace {

constexpr std::size_t kRequiredDiskCount = 2;
constexpr MonotonicNs kDiskTimeoutNs = 500 * kMillisecondNs;
constexpr MonotonicNs kSampleIntervalNs = 20 * kMillisecondNs;

std::array<LagDetector, kGroupSize> create_disk_lags(const MemberOptions& options) {
  const MonotonicNs interval_ns = options.disk_sync_interval_ms * kMillisecondNs;
  const LagDetector detector(interval_ns + kDiskTimeoutNs, interval_ns + kDiskTimeoutNs / 2);
  return {detector, detector, detector};
}

}  // namespace

DurabilityTracker::DurabilityTracker(GroupContext& context, const Membership& membership)
    : context_(context), membership_(membership), disk_lags_(create_disk_lags(context.options)) {}

// Each epoch has one writer, so of two trusted logs that end in the same epoch, one is a prefix of the other.
BatchIndex DurabilityTracker::get_synced_batch(NodeIndex node) const {
  if (node == context_.self) return context_.host.get_synced_batch();
  const Heartbeat& heartbeat = membership_.get_heartbeat(node);
  const bool is_same_log = membership_.is_accepted(node) &&
                           heartbeat.state.admission_state == AdmissionState::kVoter &&
                           heartbeat.position.epoch == context_.log.get_position().epoch;
  return is_same_log ? heartbeat.synced_batch : 0;
}

// A peer that alone is silent has failed. If both are, this node may have paused, and nothing commits anyway.
bool DurabilityTracker::is_disk_current(NodeIndex node) const {
  if (disk_lags_[node].is_lagging()) return false;
  if (node == context_.self) return true;
  const NodeIndex other_peer = kGroupSize - context_.self - node;  // The three indexes add up to kGroupSize.
  return context_.options.is_replicated &&
         (membership_.is_live_member(node) || !membership_.is_live_member(other_peer));
}

void DurabilityTracker::advance() {
  const BatchIndex committed_batch = context_.committed_batch;
  // A batch that commits between two probes could otherwise wait for two timeouts, beyond the hold limit.
  if (context_.running_ns - commit_samples_.back().first >= kSampleIntervalNs)
    commit_samples_.emplace_back(context_.running_ns, committed_batch);
  const MonotonicNs timeout_ns = context_.options.disk_sync_interval_ms * kMillisecondNs + kDiskTimeoutNs;
  while (commit_samples_.size() > 1 && context_.running_ns - commit_samples_[1].first >= timeout_ns)
    commit_samples_.pop_front();
  const BatchIndex overdue_batch = std::min(commit_samples_.front().second, committed_batch);
  std::array<BatchIndex, kGroupSize> synced_batches{};
  std::size_t current_count = 0;
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    synced_batches[node] = get_synced_batch(node);
    disk_lags_[node].update(synced_batches[node], committed_batch, context_.running_ns);
    if (synced_batches[node] != 0 && synced_batches[node] < overdue_batch) disk_lags_[node].begin_lag();
    current_count += is_disk_current(node) ? 1 : 0;
  }
  std::ranges::sort(synced_batches, std::greater());
  const BatchIndex stored_batch =
      current_count == 0 ? committed_batch : synced_batches[std::min(current_count, kRequiredDiskCount) - 1];
  const BatchIndex batch = std::min(std::max(durable_batch_, stored_batch), committed_batch);
  const BatchIndex newest_batch =
      std::min(std::max(newest_synced_batch_, synced_batches[0]), committed_batch);
  if (batch == durable_batch_ && newest_batch == newest_synced_batch_) return;
  durable_batch_ = batch;
  newest_synced_batch_ = newest_batch;
  context_.host.set_durable_batch(batch, newest_batch);
}

std::string DurabilityTracker::explain_lagging_disks() const {
  std::vector<std::string_view> names;
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    if (disk_lags_[node].is_lagging()) names.push_back(context_.options.node_names[node]);
  }
  if (names.empty()) return "";
  return fmt::format("the log is not being synced on the disk of {}", fmt::join(names, " and "));
}

}  // namespace ftnat::group
