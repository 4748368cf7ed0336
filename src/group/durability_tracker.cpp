#include "group/durability_tracker.h"

#include <fmt/format.h>

namespace ftnat::group {
namespace {

constexpr std::size_t kRequiredDiskCount = 2;
constexpr MonotonicNs kDiskTimeoutNs = 500 * kMillisecondNs;
// With wait_for_disk, a connection without a reserved port waits for a disk twice within the hold limit.
constexpr MonotonicNs kAwaitedDiskTimeoutNs = 350 * kMillisecondNs;

}  // namespace

DurabilityTracker::DurabilityTracker(GroupContext& context, const Membership& membership)
    : context_(context), membership_(membership) {}

// Each epoch has one writer, so of two trusted logs that end in the same epoch, one is a prefix of the other.
bool DurabilityTracker::has_same_log(NodeIndex peer) const {
  const Heartbeat& heartbeat = membership_.get_heartbeat(peer);
  return membership_.is_accepted(peer) && heartbeat.state.admission_state == AdmissionState::kVoter &&
         heartbeat.position.epoch == context_.log.get_position().epoch;
}

BatchIndex DurabilityTracker::get_synced_batch(NodeIndex node) const {
  if (node == context_.self) return context_.host.get_synced_batch();
  return has_same_log(node) ? membership_.get_heartbeat(node).synced_batch : 0;
}

void DurabilityTracker::advance() {
  const BatchIndex committed_batch = context_.committed_batch;
  std::array<BatchIndex, kGroupSize> synced_batches{};
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    synced_batches[node] = get_synced_batch(node);
    // A disk that lags is current again only well within the timeout.
    const int divisor = disk_lags_[node].is_lagging() ? 2 : 1;
    const MonotonicNs timeout_ns =
        context_.options.waits_for_disk
            ? kAwaitedDiskTimeoutNs / divisor
            : convert_ms_to_ns(context_.options.disk_sync_interval_ms) + kDiskTimeoutNs / divisor;
    disk_lags_[node].update_lag(synced_batches[node], committed_batch, context_.running_ns, timeout_ns);
    context_.is_disk_lagging[node] = disk_lags_[node].is_lagging();
  }
  std::ranges::sort(synced_batches, std::greater());
  BatchIndex stored_batch = synced_batches[context_.options.is_replicated ? kRequiredDiskCount - 1 : 0];
  for (const NodeIndex peer : context_.peers) {
    if (has_same_log(peer))
      stored_batch = std::max(stored_batch, membership_.get_heartbeat(peer).durable_batch);
  }
  const BatchIndex batch = std::min(std::max(durable_batch_, stored_batch), committed_batch);
  if (std::exchange(durable_batch_, batch) != batch) context_.host.set_durable_batch(batch);
}

Epoch DurabilityTracker::find_durable_epoch() const {
  const LogPosition position = context_.log.find_position(durable_batch_);
  return position.batch == durable_batch_ ? position.epoch : 0;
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
