#include "primary/host.h"

#include "base/errors.h"
#include "replica/log_reading.h"

namespace ftnat::primary {
namespace {

MonotonicNs get_stall_timeout_ns(const config::ReplicationConfig& config) {
  return convert_ms_to_ns(config.worker_stall_timeout_ms);
}

}  // namespace

Host::Host(const config::ReplicationConfig& config, const Clock& clock, const log::BatchLog& log,
           transfer::LogFollower& follower, datapath::WorkerPool& workers,
           datapath::EmitController& emit_controller, LogWriter& writer, attach::PortController& port,
           transfer::SnapshotFetcher& fetcher, const storage::DiskLogWriter& disk_log,
           const audit::AuditSink* audit_sink)
    : clock_(clock),
      log_(log),
      follower_(follower),
      workers_(workers),
      emit_controller_(emit_controller),
      writer_(writer),
      port_(port),
      fetcher_(fetcher),
      disk_log_(disk_log),
      audit_sink_(audit_sink),
      dispatcher_detector_(follower.dispatcher.get_progress_counter(),
                           get_stall_timeout_ns(config) + replica::kIdlePollDelayNs),
      port_detector_(port.get_step_counter(),
                     get_stall_timeout_ns(config) + attach::PortController::kMaintenanceIntervalNs),
      waits_for_disk_(config.wait_for_disk) {}

void Host::maintain(MonotonicNs now_ns, Epoch adopted_epoch) {
  is_healthy_ = port_.has_carrier() && !(waits_for_disk_ && disk_log_.is_paused());
  // No short circuit: each detector needs every sample.
  is_healthy_ &= workers_.check_progress(now_ns);
  is_healthy_ &= check_dispatcher(now_ns);
  is_healthy_ &= check_port_controller(now_ns);
  report_synced_batch();
  port_.set_adopted_epoch(adopted_epoch);
  if (epoch_ == 0) buffer_.check_timeout(now_ns);
}

bool Host::check_dispatcher(MonotonicNs now_ns) {
  return dispatcher_detector_.check_progress(now_ns) ||
         !(waits_for_disk_ || log_.is_full() || follower_.dispatcher.has_waiters());
}

bool Host::check_port_controller(MonotonicNs now_ns) {
  return port_detector_.check_progress(now_ns) || port_.is_serving();
}

bool Host::fetch_state(NodeIndex primary, LogPosition position) {
  const auto log_id = follower_.installer.try_reset(position);
  if (log_id) fetcher_.request_state(primary, *log_id);
  return log_id.has_value();
}

void Host::set_committed_batch(BatchIndex batch) {
  report_synced_batch();
  emit_controller_.set_committed_batch(batch);
  follower_.dispatcher.set_committed_batch(batch);
  if (waits_for_disk_ && epoch_ != 0) follower_.dispatcher.wake();
}

void Host::report_synced_batch() {
  if (epoch_ == 0 || !waits_for_disk_) return;
  // A node that has just fetched its state needs seconds to write it, and a disk may hang. A replica's disk
  // stands in meanwhile.
  const std::uint64_t log_id = follower_.state.get_identity().log_id;
  emit_controller_.set_synced_batch(
      std::max(disk_log_.get_durable_batch(log_id), disk_log_.is_current(log_id) ? 0 : newest_synced_batch_));
}

void Host::start_primary(Epoch epoch, bool is_recovery) {
  fetcher_.forget_primary();
  FTNAT_ASSERT(epoch_ == 0 && !has_started_workers_);
  epoch_ = epoch;
  emit_controller_.begin_epoch(epoch);
  writer_.start(epoch, is_recovery);
  workers_.set_mode(datapath::WorkerMode::kBuffer);
  workers_.clear_fragments();
}

void Host::set_emit_deadline(MonotonicNs deadline) {
  emit_controller_.set_lease_deadline(deadline);
  if (deadline == 0 || epoch_ == 0 || std::exchange(has_started_workers_, true)) return;
  port_.serve_epoch(epoch_);
  workers_.set_mode(datapath::WorkerMode::kRun);
}

bool Host::stop_primary() {
  if (epoch_ == 0) return true;
  emit_controller_.end_epoch();
  if (workers_.get_mode() != datapath::WorkerMode::kStandby) port_.withdraw();
  workers_.set_mode(datapath::WorkerMode::kStandby);
  if (!workers_.have_stopped() || !writer_.stop()) return false;
  epoch_ = 0;
  has_started_workers_ = false;
  return true;
}

void Host::cancel_drain() {
  if (!has_started_workers_) return;
  port_.serve_epoch(epoch_);
  workers_.set_mode(datapath::WorkerMode::kRun);
}

}  // namespace ftnat::primary
