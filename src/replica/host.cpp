#include "replica/host.h"

#include "base/clock.h"
#include "base/mutation.h"

namespace ftnat::replica {
namespace {

// The target of a switchover that has not become the primary after this long discards what it has queued.
constexpr MonotonicNs kMaxBufferingNs = 1'000'000'000;

}  // namespace

Host::Host(const config::ReplicationConfig& config, LogFollower& follower, datapath::WorkerPool& workers,
           LogWriter& writer, datapath::PortController& port, SnapshotFetcher& fetcher,
           const DiskLogWriter& disk_log, const audit::AuditTrail* audit_trail)
    : follower_(follower),
      workers_(workers),
      writer_(writer),
      port_(port),
      fetcher_(fetcher),
      disk_log_(disk_log),
      audit_trail_(audit_trail),
      waits_for_commit_((config.enabled || config.wait_for_disk) &&
                        !is_mutation_enabled("release_before_commit")),
      waits_for_disk_(config.wait_for_disk) {}

void Host::maintain(MonotonicNs now_ns, Epoch promised_epoch) {
  is_healthy_ =
      workers_.check_progress(now_ns) && port_.has_carrier() && !(waits_for_disk_ && disk_log_.is_paused());
  if (waits_for_disk_) release_output();
  port_.set_promised_epoch(promised_epoch);
  if (epoch_ == 0 && now_ns >= buffering_end_ns_) workers_.set_mode(datapath::WorkerMode::kStandby);
}

bool Host::fetch_state(NodeIndex primary, LogPosition position) {
  const auto log_id = follower_.try_reset(position);
  if (log_id) fetcher_.request_state(primary, *log_id);
  return log_id.has_value();
}

void Host::set_committed_batch(BatchIndex batch) {
  epoch_committed_batch_ = batch;
  release_output();
  follower_.set_committed_batch(batch);
  if (waits_for_disk_ && epoch_ != 0) follower_.wake();
}

void Host::release_output() {
  if (epoch_ == 0 || !waits_for_commit_) return;
  BatchIndex synced_batch = UINT64_MAX;
  if (waits_for_disk_) {
    // A node that has just fetched its state needs seconds to write it, and a disk may hang. A replica's disk
    // stands in meanwhile.
    const std::uint64_t log_id = follower_.get_identity().log_id;
    synced_batch = std::max({workers_.signals.committed_batch.load(), disk_log_.get_durable_batch(log_id),
                             disk_log_.is_current(log_id) ? 0 : newest_synced_batch_});
  }
  workers_.signals.committed_batch = std::min(epoch_committed_batch_, synced_batch);
}

void Host::start_primary(Epoch epoch) {
  epoch_ = epoch;
  epoch_committed_batch_ = 0;
  workers_.signals.committed_batch = waits_for_commit_ ? 0 : UINT64_MAX;
  writer_.start(epoch);
  workers_.set_mode(datapath::WorkerMode::kBuffer);
  workers_.fragments.clear();
}

void Host::set_emit_deadline(MonotonicNs deadline) {
  workers_.signals.emit_deadline_ns = deadline;
  if (deadline == 0 || epoch_ == 0 || std::exchange(has_started_workers_, true)) return;
  port_.serve_epoch(epoch_);
  workers_.set_mode(datapath::WorkerMode::kRun);
}

bool Host::stop_primary() {
  if (epoch_ == 0) return true;
  workers_.signals.emit_deadline_ns = 0;
  if (workers_.get_mode() != datapath::WorkerMode::kStandby) port_.withdraw();
  workers_.set_mode(datapath::WorkerMode::kStandby);
  if (!workers_.have_stopped() || !writer_.stop()) return false;
  epoch_ = 0;
  has_started_workers_ = false;
  return true;
}

void Host::begin_switchover() {
  port_.yield_steering();
  drain_start_ns_.reset();
  drain_end_ns_.reset();
}

bool Host::discard_traffic() {
  buffering_end_ns_ = get_monotonic_ns() + kMaxBufferingNs;
  workers_.set_mode(datapath::WorkerMode::kDiscard);
  if (!workers_.have_stopped()) return false;
  workers_.set_mode(datapath::WorkerMode::kStandby);
  return true;
}

bool Host::attract_traffic(Epoch epoch) {
  buffering_end_ns_ = get_monotonic_ns() + kMaxBufferingNs;
  workers_.set_mode(datapath::WorkerMode::kBuffer);
  return workers_.have_stopped() && port_.attract_traffic(epoch);
}

bool Host::drain_traffic() {
  if (!has_started_workers_) return false;
  // One round trip to the far end collects the frames in flight to this node, and another those from it.
  if (!drain_start_ns_) drain_start_ns_ = get_monotonic_ns();
  if (!drain_end_ns_ && !port_.is_diverted_since(*drain_start_ns_)) return false;
  workers_.set_mode(datapath::WorkerMode::kDrain);
  if (!workers_.have_stopped() || !writer_.is_flushed()) return false;
  if (!drain_end_ns_) drain_end_ns_ = get_monotonic_ns();
  return port_.is_diverted_since(*drain_end_ns_);
}

void Host::cancel_drain() {
  if (!has_started_workers_) return;
  port_.serve_epoch(epoch_);
  workers_.set_mode(datapath::WorkerMode::kRun);
}

}  // namespace ftnat::replica
