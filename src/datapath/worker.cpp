#include "datapath/worker.h"

namespace ftnat::datapath {
namespace {

constexpr MonotonicNs kIdleWaitNs = 5 * kMillisecondNs;
constexpr MonotonicNs kShortWaitNs = 50 * kMicrosecondNs;
// The node has withdrawn. Frames that were in flight then have arrived after this long.
constexpr MonotonicNs kDrainIdleTimeoutNs = 20 * kMillisecondNs;
// If no other node takes the traffic, the queue is never idle.
constexpr MonotonicNs kMaxDrainNs = 200 * kMillisecondNs;
constexpr MonotonicNs kMaxHoldWaitNs = 20 * kMillisecondNs;
// A longer WorkerPause counts as a stall of the workers. A reload gives up its own sooner.
constexpr MonotonicNs kMaxPauseNs = 250 * kMillisecondNs;
constexpr std::size_t kBacklogBurstSize = 16;
constexpr std::size_t kMaxLightBurstSize = kMaxBurstSize / 4;

// The nodes may have different numbers of workers.
nat::Translator::Partition get_partition(const WorkerEnvironment& environment, std::size_t worker_index) {
  return {static_cast<std::uint32_t>(worker_index * kGroupSize + environment.self),
          static_cast<std::uint32_t>(environment.config.datapath.worker_count * kGroupSize)};
}

}  // namespace

Worker::Worker(const WorkerEnvironment& environment, LinkFeedback& link_feedback,
               nat::FragmentCache& fragments, ResetTimes& reset_times, Diagnostics& diagnostics,
               std::uint64_t node_id, std::size_t index)
    : index_(index),
      state_(environment.state),
      gate_(environment.state.worker_gate),
      permission_(environment.permission),
      clock_(environment.clock),
      link_feedback_(link_feedback),
      port_(environment.queues.get_queue(index)),
      waits_for_counts_(environment.config.replication.enabled &&
                        environment.config.replication.output_commit == config::OutputCommit::kAll),
      busy_poll_ns_(convert_us_to_ns(environment.config.datapath.busy_poll_us)),
      hold_limit_ns_(environment.limits.get_usable_hold_ns()),
      read_lease_ns_(environment.limits.read_lease_ns),
      observer_(diagnostics, environment.state, clock_, index),
      held_frames_(port_.get_buffer_count() / 2),
      server_(environment, fragments.get_identifications(), reset_times, index),
      client_({node_id, static_cast<std::uint16_t>(environment.self), static_cast<std::uint16_t>(index)},
              held_frames_, server_.get_backlog(), outbox_.get_unpublished(), waits_for_counts_),
      output_(port_, counters_, observer_, client_, waits_for_counts_),
      shedder_(port_, environment.state, held_frames_, openings_, output_, processor_, environment.random),
      processor_(environment.state, permission_, fragments, reset_times.emitted, held_frames_, client_,
                 openings_, output_, outbox_.get_unpublished(), environment.random(),
                 get_partition(environment, index)) {}

// The port is called outside of the gate, so that a port that blocks keeps no pause waiting.
MonotonicNs Worker::step(MonotonicNs now_ns) {
  if (pause_detector_.measure_stall_ns(now_ns) < kMaxPauseNs) step_count_.add();
  if (wait_reason_ >= WaitReason::kFrames) is_asleep_ = false;
  if (observer_.begin_step(now_ns)) run_queries();
  if (client_.has_request_before(now_ns - kMaxHoldWaitNs)) overflow_end_ns_ = now_ns + kMaxHoldWaitNs;
  const bool has_messages = read_inbox(now_ns);
  if (has_messages) link_feedback_.report_work();  // The link task may have more for the emptied inbox.
  const MonotonicNs start_ns = now_ns;
  const bool has_read_port = receive_frames(now_ns);
  const bool has_new_frames = has_read_port && unjudged_count_ > 0;
  bool has_worked = has_new_frames || has_messages;
  // A frame or a request is judged at a time after its arrival, however long this thread was descheduled.
  if (has_worked) last_input_ns_ = now_ns = clock_.get_monotonic_ns();
  // That time counts as the frames' arrival, so the same reading must decide whether they are too old.
  if (has_read_port ? stale_detector_.check_burst(unjudged_count_, frames_.size(), start_ns, now_ns)
                    : stale_detector_.is_stale(now_ns)) {
    drop_unjudged_frames();
  } else if (has_new_frames) {
    last_frame_ns_ = start_ns;
  }
  const bool has_short_queue = unjudged_count_ < kBacklogBurstSize && openings_.is_empty();
  has_worked |= server_.deliver_own_answers(client_);
  if (!openings_.is_empty())
    has_worked |= openings_.request_frames(unjudged_count_ < kMaxBurstSize, shedder_.limits_openings(now_ns),
                                           now_ns, now_ns - hold_limit_ns_);
  if (permission_.has_lease(now_ns) || server_.is_active()) {
    if (!gate_.run_burst(index_, [&] { has_worked |= run_burst(now_ns); })) last_pause_ns_ = now_ns;
  } else {
    // A cold node may never get another lease.
    processor_.report_unverified_segments(now_ns);
    client_.send_requests(now_ns);
  }
  if (last_pause_ns_ != now_ns) unpaused_step_count_.add();
  notify_link_task();
  flush_output(now_ns);
  // A pause of this node's workers is no delay of the primary's.
  request_delay_ns_.set(std::min(client_.get_delay_ns(now_ns), now_ns - last_pause_ns_));
  if (has_stopped_receiving(now_ns)) {
    const bool has_segments = processor_.has_unreported_segments() && permission_.has_lease(now_ns);
    is_drained_.set(!has_frames() && !has_fragment_work(now_ns) && !client_.has_counts() && !has_segments);
  }
  has_spare_time_ = has_short_queue && server_.get_backlog().is_empty();
  const Wait wait = has_worked ? Wait{} : choose_wait(now_ns);
  wait_reason_ = wait.reason;
  return now_ns + wait.timeout_ns;
}

bool Worker::read_inbox(MonotonicNs now_ns) {
  return inbox_.take_messages([&](const MessageQueue::Message& message) {
    const auto& [header, body] = message;
    if (header.kind == MessageKind::kAnswers) {
      client_.handle_answers(body);
    } else if (header.kind == MessageKind::kEpoch) {
      const auto notice = load_unaligned<EpochNotice>(body.data());
      // After skipped batches, the counts that frames wait for may be lost.
      output_.expire_frames(notice.has_skipped_batches != 0 ? std::numeric_limits<MonotonicNs>::max()
                                                            : now_ns - hold_limit_ns_);
      server_.handle_epoch(header.epoch, notice, client_);
      client_.handle_epoch(header, notice, output_.get_first_awaited_sequence());
    } else if (header.kind == MessageKind::kFragments) {
      processor_.add_fragment_reports(header.holder.node, body);
    } else {
      server_.get_backlog().push_request(header, body);
    }
  });
}

std::size_t Worker::count_waiting_frames() const {
  return held_frames_.get_frame_count() + output_.get_counted_frame_count();
}

bool Worker::has_frames() const {
  return unjudged_count_ > 0 || !held_frames_.is_empty() || output_.has_frames();
}

bool Worker::has_fragment_work(MonotonicNs now_ns) const {
  return processor_.has_fragment_work() && permission_.has_lease(now_ns);
}

bool Worker::has_stopped_receiving(MonotonicNs now_ns) const {
  const MonotonicNs start_ns = drain_start_ns_.get();
  return start_ns != 0 &&
         (stale_detector_.get_served_ns() - std::max(start_ns, last_frame_ns_) >= kDrainIdleTimeoutNs ||
          now_ns - start_ns >= kMaxDrainNs);
}

// Frames wait in the port while they could be neither judged nor held. If the answers that would make room
// are overdue, the packets that need none go on, and the others are copied.
bool Worker::may_receive(MonotonicNs now_ns) const {
  if (unjudged_count_ > 0 || output_.has_ready_frames() || has_stopped_receiving(now_ns)) return false;
  return count_waiting_frames() + kMaxBurstSize <= std::max(held_frames_.get_capacity(), kMaxBurstSize) ||
         may_overflow(now_ns);
}

// It stays true for a while, so that the release of the answered frames refuses no connection.
bool Worker::may_overflow(MonotonicNs now_ns) const {
  return !waits_for_counts_ && now_ns < overflow_end_ns_;
}

bool Worker::receive_frames(MonotonicNs now_ns) {
  if (stale_detector_.is_stale(now_ns)) {
    drop_unjudged_frames();
  } else if (!may_receive(now_ns)) {
    return false;
  }
  unjudged_count_ = port_.receive(frames_);
  counters_.received.add(unjudged_count_);
  if (unjudged_count_ == 0) shedder_.record_empty_queue(now_ns);
  return true;
}

void Worker::drop_unjudged_frames() {
  for (const Frame frame : std::span(frames_).first(std::exchange(unjudged_count_, 0)))
    output_.drop(frame, packet::DropReason::kNotPrimary);
}

bool Worker::run_burst(MonotonicNs now_ns) {
  const WorkerLoad load = unjudged_count_ == kMaxBurstSize || !openings_.is_empty() ? WorkerLoad::kBacklog
                          : unjudged_count_ > kMaxLightBurstSize                    ? WorkerLoad::kBusy
                                                                                    : WorkerLoad::kLight;
  bool has_worked = false;
  // The lease is read again inside the gate: without one, the state may be incomplete.
  // That of a node that runs alone has no end, but its verdicts need one.
  const MonotonicNs lease_end_ns = std::min(permission_.get_lease_end_ns(), now_ns + read_lease_ns_);
  if (now_ns < lease_end_ns &&
      (has_frames() || processor_.has_fragment_work() || processor_.has_segment_work()) &&
      processor_.begin_burst(now_ns, lease_end_ns)) {
    has_prefix_slots_ = state_.get_policy().get_prefix_end_slot() != 0;
    observer_.set_policy(&state_.get_policy());
    if (observer_.is_capturing())
      observer_.capture_frames(std::span(frames_).first(unjudged_count_), /*is_received=*/true);
    has_worked = processor_.release_frames(now_ns - hold_limit_ns_);
    if (const std::size_t frame_count = std::exchange(unjudged_count_, 0); frame_count > 0) {
      const auto [frames, max_opening_count, defers_openings] =
          shedder_.admit_burst(std::span(frames_).first(frame_count), now_ns,
                               client_.is_primary_overloaded(now_ns), may_overflow(now_ns));
      const bool refuses_all = permission_.is_log_overloaded() || server_.refuses_connections();
      shedder_.record_openings(
          processor_.judge_frames(frames, refuses_all ? 0 : max_opening_count, defers_openings),
          defers_openings);
      has_worked = true;
    }
    has_worked |= processor_.verify_segments();
    has_worked |= processor_.release_fragments();
    processor_.renew_verdicts();
    observer_.set_policy(nullptr);
  }
  client_.send_requests(now_ns);
  return (server_.is_active() && server_.run_step(now_ns, load)) || has_worked;
}

[[gnu::noinline]] void Worker::run_queries() {
  for (Diagnostics::StateQuery& query : observer_.take_queries()) {
    const auto run_query = [&] { query(permission_.get_writable_epoch() != 0 ? &state_ : nullptr); };
    if (!gate_.run_burst(index_, run_query)) query(nullptr);
  }
}

[[gnu::noinline]] void Worker::capture_ready_frames(MonotonicNs now_ns) {
  const auto capture_frames = [this](const nat::Policy* policy) {
    observer_.set_policy(policy);
    observer_.capture_frames(output_.get_ready_frames(), /*is_received=*/false);
    observer_.set_policy(nullptr);
  };
  if (!gate_.run_burst(
          index_, [&] { capture_frames(permission_.has_lease(now_ns) ? &state_.get_policy() : nullptr); }))
    capture_frames(nullptr);
}

void Worker::notify_link_task() {
  const std::uint64_t appended_bytes = server_.get_executor().get_stream().get_appended_bytes();
  const bool has_records = std::exchange(reported_bytes_, appended_bytes) != appended_bytes;
  if (outbox_.publish_messages() || has_records) link_feedback_.report_work();
}

// The clock is read last, so no frame is counted under a batch from after its hold limit. A peer's route for
// a fragment may name a subscriber that was bound after this node's released batch.
void Worker::update_count_batch() {
  const BatchIndex reported_batch = link_feedback_.get_reported_batch();  // First: it may return to 0.
  const BatchIndex batch = std::max(reported_batch, permission_.get_released_batch());
  const MonotonicNs now_ns = clock_.get_monotonic_ns();
  output_.expire_translated_frames(now_ns - hold_limit_ns_);
  if (batch != 0) client_.set_count_batch(batch, now_ns);
}

void Worker::flush_output(MonotonicNs now_ns) {
  if (has_prefix_slots_ && output_.has_translated_frames()) update_count_batch();
  if (!held_frames_.is_empty()) processor_.expire_frames(now_ns - hold_limit_ns_);
  if (!output_.prepare_frames(now_ns)) return output_.expire_frames(now_ns - hold_limit_ns_);
  // If the thread is paused after the checks below, the fence refuses what it transmits with this token.
  const port::FenceToken token = port_.take_fence_token(now_ns);
  // The thread may have been descheduled during the burst.
  const MonotonicNs check_ns = clock_.get_monotonic_ns();
  output_.expire_frames(check_ns - hold_limit_ns_);
  if (output_.has_ready_frames() && permission_.has_lease(check_ns) &&
      processor_.has_valid_verdicts(check_ns)) {
    if (observer_.is_capturing()) capture_ready_frames(check_ns);
    output_.transmit_frames(token, check_ns);
  }
}

Worker::Wait Worker::choose_wait(MonotonicNs now_ns) {
  if (now_ns - last_input_ns_ < busy_poll_ns_) return {WaitReason::kBusyPoll};
  is_asleep_ = true;
  if (inbox_.has_messages()) return {};
  const bool is_waiting = has_frames() || server_.has_waiting_requests() ||
                          !outbox_.get_unpublished().is_empty() || has_fragment_work(now_ns);
  return {may_receive(now_ns) ? WaitReason::kFrames : WaitReason::kCommand, is_waiting ? kShortWaitNs
                                                                            : client_.has_counts()
                                                                                ? kMillisecondNs
                                                                                : kIdleWaitNs};
}

StepOutcome Worker::get_step_outcome() const {
  if (wait_reason_ == WaitReason::kNone)
    return has_spare_time_ ? StepOutcome::kWorked : StepOutcome::kBacklog;
  return wait_reason_ == WaitReason::kBusyPoll ? StepOutcome::kBusyPoll : StepOutcome::kIdle;
}

void Worker::wait_for_work(MonotonicNs timeout_ns) {
  if (wait_reason_ != WaitReason::kFrames) return Task::wait_for_work(timeout_ns);
  port_.wait_for_frames(convert_to_whole_us(timeout_ns + kMicrosecondNs - 1));
}

void Worker::interrupt_wait() {
  wake();
  port_.wake();
}

void Worker::wake_if_asleep() {
  if (is_asleep_ && is_asleep_.exchange(false)) interrupt_wait();
}

}  // namespace ftnat::datapath
