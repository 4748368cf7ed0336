#include "datapath/worker.h"

#include "base/clock.h"
#include "config/log_size.h"
#include "log/stall_timer.h"

namespace ftnat::datapath {
namespace {

constexpr std::chrono::milliseconds kStandbyInterval(20);
constexpr std::uint32_t kIdleWaitUs = 5000;
constexpr std::uint32_t kShortWaitUs = 50;
// A switchover has steered the traffic away. Frames that were in flight then have arrived after this long.
constexpr MonotonicNs kDrainQuietNs = 3'000'000;
constexpr GroupTimeMs kMaxHoldWaitMs = 20;
constexpr double kBacklogBurstSize = 48;
constexpr double kBurstSizeWindow = 64;  // Bursts.
constexpr MonotonicNs kBacklogNs = 2'000'000;
// A burst of hairpins that each take two blocks, with their counts.
constexpr std::size_t kMaxBurstLogBytes =
    kMaxBurstSize * 2 * (sizeof(nat::StateRecord) + 2 * nat::kTrafficEntryBytes) + log::kMaxRecordBytes;
static_assert(kMaxBurstLogBytes < config::kMinStreamBytes);

}  // namespace

Worker::Worker(const WorkerEnvironment& environment, WorkerSignals& signals, nat::FragmentCache& fragments,
               std::size_t index)
    : signals_(signals),
      port_(environment.queues.get_queue(index)),
      network_(environment.network),
      holds_all_(environment.config.replication.enabled &&
                 environment.config.replication.output_commit == config::OutputCommit::kAll),
      busy_poll_ns_(MonotonicNs{environment.config.datapath.busy_poll_us} * 1000),
      executor_(environment.state, environment.sequencer.get_stream(index), index),
      sweeper_(executor_, index, environment.config.datapath.worker_count, kHoldLimitMs, true),
      reserver_(executor_, index, environment.config.datapath.worker_count),
      output_(port_, counters_),
      shedder_(port_, executor_, output_, signals_.committed_batch, holds_all_),
      processor_(executor_, fragments, output_) {}

void Worker::run() {
  std::uint32_t command_number = 0;
  while (true) {
    // Release: what the last iteration wrote, for a snapshot that waits for it.
    iteration_count.store(iteration_count.load(std::memory_order_relaxed) + 1, std::memory_order_release);
    const WorkerSignals::Command command = signals_.command;
    if (command.mode == WorkerMode::kExit) return;
    if (std::exchange(command_number, command.number) != command.number) last_frame_ns_ = get_monotonic_ns();
    if (command.mode == WorkerMode::kRun) {
      serve(false);
    } else if (command.mode != WorkerMode::kDrain || stopped_command == command.number || serve(true)) {
      stand_by(command);
    }
  }
}

void Worker::stand_by(WorkerSignals::Command command) {
  output_.drop_all(packet::DropReason::kNotPrimary);
  if (executor_.has_unflushed_traffic()) {
    const std::lock_guard guard(gate);  // A barrier resets the streams, also during a switchover's drain.
    executor_.flush_traffic();
  }
  sweeper_.return_due_slots();
  wake_link_thread();
  if (command.mode != WorkerMode::kDiscard) stopped_command = command.number;
  if (command.mode == WorkerMode::kStandby || command.mode == WorkerMode::kDiscard) {
    const std::size_t count = port_.receive(frames_);
    counters_.received.add(count);
    for (const Frame frame : std::span(frames_).first(count))
      output_.drop(frame, packet::DropReason::kNotPrimary);
    if (count > 0) return;
    stopped_command = command.number;
  }
  command_event.wait_for(kStandbyInterval);
}

bool Worker::serve(bool is_draining) {
  const MonotonicNs now_ns = get_monotonic_ns();
  if (signals_.is_pause_requested) {
    std::this_thread::yield();
    return false;
  }
  const bool is_active = may_emit(now_ns);
  const bool has_worked = is_active && process_input(now_ns);
  wake_link_thread();
  flush_output();
  const bool is_waiting = !is_active || output_.has_ready_frames() || output_.get_held_count() > 0 ||
                          !output_.get_disk_waits().is_empty();
  if (has_worked) return false;
  const MonotonicNs quiet_ns = now_ns - last_frame_ns_;
  if (quiet_ns < busy_poll_ns_) {
    _mm_pause();
  } else if (!is_active || !may_receive(now_ns)) {
    command_event.wait_for(std::chrono::microseconds(kShortWaitUs));
  } else {
    port_.wait_for_frames(is_waiting || is_draining ? kShortWaitUs : kIdleWaitUs);
  }
  return !is_waiting && quiet_ns >= kDrainQuietNs;
}

bool Worker::may_emit(MonotonicNs now_ns) const {
  return now_ns < signals_.emit_deadline_ns && signals_.fenced_epoch == signals_.epoch;
}

// Frames wait in the port while they could be neither logged nor held. If the commit that would make room is
// overdue, the packets that need none go on, and the others are dropped.
bool Worker::may_receive(MonotonicNs now_ns) {
  if (output_.has_ready_frames() || !executor_.get_stream().has_space(kMaxBurstLogBytes)) return false;
  return output_.get_held_count() + kMaxBurstSize <= std::max(output_.get_hold_capacity(), kMaxBurstSize) ||
         (!holds_all_ && signals_.get_group_time(now_ns) >= output_.get_oldest_hold_time() + kMaxHoldWaitMs);
}

bool Worker::process_input(MonotonicNs now_ns) {
  if (!may_receive(now_ns)) {
    last_frame_ns_ = std::max(last_frame_ns_, now_ns - busy_poll_ns_);  // Frames may be waiting.
    return false;
  }
  const GroupTimeMs now = signals_.get_group_time(now_ns);
  const std::size_t count = receive_frames();
  if (count == 0 && !sweeper_.is_due(now) && !reserver_.is_due(now)) return false;
  const std::lock_guard guard(gate);
  if (sweeper_.is_due(now)) sweeper_.sweep_step(now);
  if (reserver_.is_due(now)) reserver_.run_step(now);
  if (count > 0) {
    last_frame_ns_ = now_ns;
    if (!holds_all_) report_backlog(count, now_ns);
    const auto [frames, may_create] = shedder_.admit_burst(std::span(frames_).first(count), now);
    output_.begin_burst(now, holds_all_);
    processor_.process_burst(frames, now, may_create);
    if (holds_all_) output_.raise_burst_dependency(executor_.flush_traffic(output_.get_burst_dependency()));
  }
  if (std::exchange(traffic_flush_ms_, now) != now) executor_.flush_traffic();
  if (const MonotonicNs stall_ns = log::StallTimer::take_total_ns(); stall_ns > max_snapshot_stall_ns_.get())
    max_snapshot_stall_ns_.set(stall_ns);
  return true;
}

std::size_t Worker::receive_frames() {
  const BatchIndex durable_batch = signals_.durable_batch;
  executor_.set_durable_batch(durable_batch);
  DiskWaitQueue& disk_waits = output_.get_disk_waits();
  if (disk_waits.has_synced_frames(durable_batch)) return disk_waits.pop_synced(durable_batch, frames_);
  const std::size_t count = port_.receive(frames_);
  counters_.received.add(count);
  return count;
}

// One long burst follows any scheduling gap, so only a high average counts.
void Worker::report_backlog(std::size_t burst_size, MonotonicNs now_ns) {
  mean_burst_size_ += (static_cast<double>(burst_size) - mean_burst_size_) / kBurstSizeWindow;
  if (mean_burst_size_ >= kBacklogBurstSize && signals_.backlog_end_ns.get() < now_ns + kBacklogNs / 2) {
    signals_.backlog_end_ns.set(now_ns + kBacklogNs);
  }
}

void Worker::flush_output() {
  if (output_.is_empty()) return;
  // Read only if a frame waits for it: this line changes with every batch.
  const BatchIndex committed_batch = output_.get_held_count() > 0 ? signals_.committed_batch.load() : 0;
  const MonotonicNs now_ns = get_monotonic_ns();
  const GroupTimeMs now = signals_.get_group_time(now_ns);
  output_.release_committed(committed_batch, now);
  output_.drop_expired(now);
  // The thread can be paused after this check. The port's fence refuses what it transmits then.
  if (output_.has_ready_frames() && may_emit(now_ns)) output_.transmit(signals_.epoch);
}

void Worker::wake_link_thread() {
  const std::uint64_t appended_bytes = executor_.get_stream().get_appended_bytes();
  if (std::exchange(announced_bytes_, appended_bytes) == appended_bytes) return;
  if (signals_.is_link_asleep && signals_.is_link_asleep.exchange(false)) network_.wake();
}

}  // namespace ftnat::datapath
