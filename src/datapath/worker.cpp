#include "datapath/worker.h"

#include "config/log_size.h"
#include "log/stall_timer.h"

namespace ftnat::datapath {
namespace {

constexpr MonotonicNs kStandbyWaitNs = 20 * kMillisecondNs;
constexpr MonotonicNs kIdleWaitNs = 5 * kMillisecondNs;
constexpr MonotonicNs kShortWaitNs = 50 * kMicrosecondNs;
// A switchover has steered the traffic away. Frames that were in flight then have arrived after this long.
constexpr MonotonicNs kDrainQuietNs = 3 * kMillisecondNs;
constexpr GroupTimeMs kMaxHoldWaitMs = 20;
constexpr double kBacklogBurstSize = 48;
constexpr double kBurstSizeWindow = 64;  // Bursts.
// A burst of hairpins that each open two connections, with their counts.
constexpr std::size_t kMaxBurstLogBytes =
    kMaxBurstSize * 2 * (nat::kTypicalStateRecordBytes + 2 * nat::kTrafficEntryBytes) + log::kMaxRecordBytes;
static_assert(kMaxBurstLogBytes < config::kMinStreamBytes);

}  // namespace

Worker::Worker(const WorkerEnvironment& environment, const WorkerControl& control,
               LinkFeedback& link_feedback, nat::FragmentCache& fragments, std::size_t index)
    : control_(control),
      permission_(environment.permission),
      clock_(environment.clock),
      group_clock_(environment.group_clock),
      link_feedback_(link_feedback),
      port_(environment.queues.get_queue(index)),
      holds_all_(environment.config.replication.enabled &&
                 environment.config.replication.output_commit == config::OutputCommit::kAll),
      busy_poll_ns_(convert_us_to_ns(environment.config.datapath.busy_poll_us)),
      executor_(environment.state, environment.sequencer.get_stream(index), index),
      sweeper_(executor_, index, environment.config.datapath.worker_count, kHoldLimitMs, true),
      reserver_(executor_, index, environment.config.datapath.worker_count),
      output_(port_, counters_, environment.random),
      shedder_(port_, executor_, output_, permission_, holds_all_, environment.random),
      processor_(executor_, fragments, output_, environment.random()) {}

MonotonicNs Worker::step(MonotonicNs now_ns) {
  step_count_.add();
  const WorkerCommand command = control_.command;
  const bool is_new_command = std::exchange(command_number_, command.number) != command.number;
  // now_ns may be from before a new command, and so from before the start of its epoch's group clock.
  if (is_new_command) last_frame_ns_ = clock_.get_monotonic_ns();
  const bool is_serving = command.mode == WorkerMode::kRun ||
                          (command.mode == WorkerMode::kDrain && stopped_command_ != command.number);
  const Wait wait = is_serving ? serve(command, is_new_command ? last_frame_ns_ : now_ns) : stand_by(command);
  wait_reason_ = wait.reason;
  return now_ns + wait.timeout_ns;
}

std::optional<std::uint64_t> Worker::get_running_burst() const {
  const std::uint64_t sequence = burst_sequence_;
  return sequence % 2 == 1 ? std::optional(sequence) : std::nullopt;
}

template <class Function>
bool Worker::run_burst(const Function& function) {
  const std::uint64_t sequence = ++burst_sequence_;
  const bool may_run = control_.pause_count == 0;
  if (may_run) function();
  // Release: what the burst wrote, for the pause or the snapshot that waits for it.
  burst_sequence_.store(sequence + 1, std::memory_order_release);
  return may_run;
}

Worker::Wait Worker::stand_by(WorkerCommand command) {
  output_.drop_all(packet::DropReason::kNotPrimary);
  // A barrier resets the streams, also during a switchover's drain.
  if (executor_.has_unflushed_traffic() && !run_burst([this] { executor_.flush_traffic(); }))
    return {WaitReason::kPause, kShortWaitNs};
  sweeper_.return_due_slots();
  report_records();
  if (command.mode != WorkerMode::kDiscard) stopped_command_ = command.number;
  if (command.mode == WorkerMode::kStandby || command.mode == WorkerMode::kDiscard) {
    const std::size_t count = port_.receive(frames_);
    counters_.received.add(count);
    for (const Frame frame : std::span(frames_).first(count))
      output_.drop(frame, packet::DropReason::kNotPrimary);
    if (count > 0) return {};
    stopped_command_ = command.number;
  }
  return {WaitReason::kCommand, kStandbyWaitNs};
}

Worker::Wait Worker::serve(WorkerCommand command, MonotonicNs now_ns) {
  const bool is_active = permission_.may_emit(now_ns);
  bool has_worked = false;
  const bool has_run = run_burst([&] {
    has_worked = is_active && process_input(now_ns);
    report_records();
  });
  if (!has_run) return {WaitReason::kPause, kShortWaitNs};
  flush_output();
  const bool is_draining = command.mode == WorkerMode::kDrain;
  // A drain waits only for frames: on a slow CPU, expiry and idle reservations are due in every step.
  if (has_worked && !is_draining) return {};
  const bool is_waiting = !is_active || output_.has_ready_frames() || output_.get_held_count() > 0 ||
                          !output_.get_disk_waits().is_empty();
  const MonotonicNs quiet_ns = now_ns - last_frame_ns_;
  if (is_draining && !is_waiting && quiet_ns >= kDrainQuietNs) return stand_by(command);
  if (has_worked) return {};
  if (quiet_ns < busy_poll_ns_) return {WaitReason::kBusyPoll};
  if (!is_active || !may_receive(now_ns)) return {WaitReason::kCommand, kShortWaitNs};
  return {WaitReason::kFrames, is_waiting || is_draining ? kShortWaitNs : kIdleWaitNs};
}

// Frames wait in the port while they could be neither logged nor held. If the commit that would make room is
// overdue, the packets that need none go on, and the others are dropped.
bool Worker::may_receive(MonotonicNs now_ns) {
  if (output_.has_ready_frames() || !executor_.get_stream().has_space(kMaxBurstLogBytes)) return false;
  return output_.get_held_count() + kMaxBurstSize <= std::max(output_.get_hold_capacity(), kMaxBurstSize) ||
         (!holds_all_ && group_clock_.get_time(now_ns) >= output_.get_oldest_hold_time() + kMaxHoldWaitMs);
}

bool Worker::process_input(MonotonicNs now_ns) {
  if (!may_receive(now_ns)) {
    last_frame_ns_ = std::max(last_frame_ns_, now_ns - busy_poll_ns_);  // Frames may be waiting.
    return false;
  }
  const GroupTimeMs now = group_clock_.get_time(now_ns);
  const std::size_t count = receive_frames();
  if (count == 0 && !sweeper_.is_due(now) && !reserver_.is_due(now)) return false;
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
  const BatchIndex durable_batch = permission_.get_durable_batch();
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
  if (mean_burst_size_ >= kBacklogBurstSize) link_feedback_.report_backlog(now_ns);
}

void Worker::report_records() {
  const std::uint64_t appended_bytes = executor_.get_stream().get_appended_bytes();
  if (std::exchange(reported_bytes_, appended_bytes) != appended_bytes) link_feedback_.report_records();
}

void Worker::flush_output() {
  if (output_.is_empty()) return;
  // Read only if a frame waits for it: this line changes with every batch.
  const BatchIndex released_batch = output_.get_held_count() > 0 ? permission_.get_released_batch() : 0;
  // The lease and the hold limit need the current time: the thread may have been descheduled during the
  // burst.
  const MonotonicNs now_ns = clock_.get_monotonic_ns();
  const GroupTimeMs now = group_clock_.get_time(now_ns);
  output_.release_committed(released_batch, now);
  output_.drop_expired(now);
  // The thread can be paused after this check. The port's fence refuses what it transmits then.
  if (output_.has_ready_frames() && permission_.may_emit(now_ns)) output_.transmit(permission_.get_epoch());
}

}  // namespace ftnat::datapath
