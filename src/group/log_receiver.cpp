#include "group/log_receiver.h"

namespace ftnat::group {
namespace {

// A suspended session is requested again after this long, even if its batch still does not fit.
constexpr MonotonicNs kSuspensionTimeoutNs = 500 * kMillisecondNs;
constexpr MonotonicNs kMinFetchIntervalNs = 25 * kMillisecondNs;

}  // namespace

void LogReceiver::follow_primary(std::optional<NodeIndex> primary) {
  const Epoch epoch = primary ? membership_.get_adopted_epoch() : 0;
  if (primary == primary_ && epoch == epoch_) return;
  primary_ = primary;
  epoch_ = epoch;
  if (primary) {
    context_.host.follow_primary(*primary);
    // An empty log can take a new group's batches from the first one on.
    const std::optional<StateSummary>& state = membership_.get_summary(*primary);
    if (state && state->history.recovery_count == 0 && context_.log.get_position() == LogPosition())
      context_.history = state->history;
  }
  catch_up_position_.reset();
  takes_tail_ &= is_fetching();
  is_log_unusable_ = false;
  start_session();
  if (primary && has_early_session(*primary) && !is_snapshot_requested_) {
    session_ = early_session_->request.session;
    has_full_packet_ = early_session_->has_full_packet;
  }
  early_session_.reset();
}

// The request acknowledges nothing: its position is of an earlier epoch.
void LogReceiver::request_early_session(NodeIndex candidate) {
  early_session_.reset();
  if (!is_storing() || !membership_.is_log_trusted() ||
      membership_.get_heartbeat(candidate).state.history_id != context_.history.get_lineage_id())
    return;
  const Ack request{.nonce = membership_.get_incarnation().nonce,
                    .session = context_.create_id(),
                    .epoch = membership_.get_adopted_epoch(),
                    .position = context_.log.get_position()};
  if (context_.network.send_message(candidate, get_object_bytes(request), {}))
    early_session_ = {candidate, membership_.get_heartbeat(candidate).state.incarnations[candidate].nonce,
                      request};
}

bool LogReceiver::has_early_session(NodeIndex primary) const {
  return early_session_ && early_session_->candidate == primary && membership_.is_accepted(primary) &&
         membership_.is_current_incarnation(primary, early_session_->candidate_nonce) &&
         early_session_->request.epoch == membership_.get_adopted_epoch() &&
         early_session_->request.nonce == membership_.get_incarnation().nonce &&
         early_session_->request.position == context_.log.get_position();
}

void LogReceiver::start_session() {
  session_ = context_.create_id();
  is_snapshot_requested_ = needs_snapshot();
  has_full_packet_ = false;
  is_ack_due_ = true;
  next_request_ns_ = context_.now_ns + context_.heartbeat_interval_ns;
}

// Tells the primary to stop sending batches, which this node would have to discard.
void LogReceiver::suspend_session(std::size_t refused_bytes) {
  session_ = 0;
  refused_bytes_ = refused_bytes;
  is_ack_due_ = true;
  next_request_ns_ = context_.now_ns + context_.heartbeat_interval_ns;
}

void LogReceiver::repeat_request() {
  if (!context_.check_deadline(next_request_ns_)) return;
  if (session_ != 0) {
    is_ack_due_ = true;
    next_request_ns_ = context_.now_ns + context_.heartbeat_interval_ns;
  } else if (!context_.log.reserve(refused_bytes_).empty() ||
             context_.now_ns - next_request_ns_ > kSuspensionTimeoutNs) {
    start_session();
  }
}

bool LogReceiver::needs_snapshot() const {
  // Two histories may have used the same positions.
  const bool has_other_history =
      primary_ && membership_.get_heartbeat(*primary_).state.history_id != context_.history.get_lineage_id();
  // A fetch from an earlier primary continues: its snapshot is adopted only at a position of the log, and a
  // truncation below that makes the state missing.
  return is_log_unusable_ || !membership_.is_log_trusted() || has_other_history ||
         context_.host.get_state_status() == StateStatus::kMissing;
}

SessionState LogReceiver::get_session_state() const {
  if (!primary_) return SessionState::kNone;
  const Announcement& state = membership_.get_heartbeat(*primary_).state;
  return state.session == session_ ? state.session_state : SessionState::kNone;
}

void LogReceiver::advance_session() {
  if (is_fetching() && context_.host.get_state_status() == StateStatus::kReady) {
    discarded_position_.reset();
    context_.discarded_state.reset();
    failed_fetch_epoch_ = 0;
    takes_tail_ = false;
  }
  if (!primary_) return;
  const NodeIndex primary = *primary_;
  if (is_fetching() && fetch_source_ == primary && context_.committed_batch == 0 &&
      context_.host.get_backlog().is_fetch_slow)
    failed_fetch_epoch_ = epoch_;
  const SessionState state = get_session_state();
  if (state == SessionState::kNeedsSnapshot) {
    // Over a faulty link of the primary the fetch would never end, and the group may need this state instead.
    if (is_storing() && (!has_full_packet_ || has_other_replica_failed_fetch(primary))) return;
    if (!keeps_state_ || !is_storing() || needs_snapshot()) fetch_snapshot(primary);
    return;
  }
  if (needs_snapshot() != is_snapshot_requested_) return start_session();
  if (state == SessionState::kNone) return repeat_request();
  const Heartbeat& heartbeat = membership_.get_heartbeat(primary);
  if (state == SessionState::kNeedsTruncation) return truncate_log(heartbeat.state.shared_limit);

  // This heartbeat answers this incarnation's session, so its position includes every batch that earlier
  // incarnations acknowledged. A joining node that has stored that much may vote.
  if (!catch_up_position_) catch_up_position_ = heartbeat.position;
  const LogPosition position = context_.log.get_position();
  if (membership_.get_admission_state() == AdmissionState::kJoining && position >= *catch_up_position_ &&
      is_ready()) {
    membership_.set_admission_state(AdmissionState::kVoter);
  }
  context_.commit_batch(std::min(heartbeat.committed_batch, position.batch));
  is_ack_due_ |= is_storing() != was_storing_;
}

// The batches up to the limit may differ too. The next session's answer then has a lower limit. The log is
// never cut back further than that: a batch that this node has acknowledged may be committed.
void LogReceiver::truncate_log(LogPosition shared_limit) {
  const std::optional<LogPosition> end = context_.log.find_shared_limit(shared_limit);
  // Only a recovery loses committed batches.
  is_log_unusable_ = !end || end->batch < context_.committed_batch;
  if (is_log_unusable_) return start_session();
  if (!context_.schedule_retry_unless(context_.host.truncate_log(end->batch))) return;
  // A host that cannot undo the batches leaves them in the log. They must not count in a vote either.
  if (context_.log.get_position() != *end && !is_fetching()) discarded_position_ = end;
  start_session();
}

void LogReceiver::fetch_snapshot(NodeIndex primary) {
  const std::optional<StateSummary>& primary_state = membership_.get_summary(primary);
  if (!primary_state || !context_.check_deadline(next_fetch_ns_)) return;
  const StateSummary own_state = context_.get_state_summary();
  const LogPosition position = get_vote_position();
  const bool is_retry =
      is_fetching() && fetch_epoch_ == epoch_ && context_.host.get_state_status() == StateStatus::kMissing;
  const TailStatus tail_status =
      may_keep_loaded_state(primary_state->history)
          ? context_.host.fetch_log_tail(primary, primary_state->history.recoveries[0])
          : TailStatus::kUnavailable;
  // A tail also fails if the primary has crashed, and the next recovery then needs the loaded rows.
  if (std::exchange(takes_tail_, tail_status != TailStatus::kUnavailable) && !takes_tail_)
    tail_failure_ns_ = context_.now_ns;
  if (!takes_tail_ && tail_failure_ns_ && membership_.get_heartbeat(primary).echo_sent_ns < tail_failure_ns_)
    return;
  const bool has_started =
      tail_status == TailStatus::kUnavailable
          ? context_.host.fetch_state(primary, membership_.get_heartbeat(primary).position)
          : tail_status == TailStatus::kStarted;
  if (!context_.schedule_retry_unless(has_started)) return;
  discarded_position_ = position;
  fetch_source_ = primary;
  fetch_epoch_ = epoch_;
  if (is_retry && !context_.host.get_backlog().has_fetch_outlasted_log) failed_fetch_epoch_ = epoch_;
  is_disk_outdated_ = !has_state_on_disk();
  // A log that has committed nothing in this run is on the disk as a whole.
  if (!context_.discarded_state)
    context_.discarded_state = context_.committed_batch == 0 ? own_state : own_state.get_committed_prefix();
  context_.history = primary_state->history;
  context_.state_flags = 0;
  context_.base_committed_position = primary_state->committed_position;
  context_.fetched_commit_time_ms = primary_state->commit_time_ms;
  next_fetch_ns_ = context_.now_ns + kMinFetchIntervalNs;
  is_log_unusable_ = false;
  context_.committed_batch = 0;
  membership_.trust_log();
  start_session();
}

// Whether this node has loaded an intact state after a crash, and the last recovery of `history` may have
// resumed from a continuation of it. Only the primary can tell whether it has.
bool LogReceiver::may_keep_loaded_state(const log::History& history) const {
  const LogPosition end = context_.log.get_position();
  const LogPosition origin = history.recoveries[0].origin;
  return !membership_.is_log_trusted() && !is_fetching() && context_.committed_batch == 0 &&
         (context_.state_flags & ~StateSummary::kIsUnverified) == 0 &&
         history.group_id == context_.history.group_id &&
         history.recovery_count == context_.history.recovery_count + 1 && end.epoch <= origin.epoch &&
         end.batch <= origin.batch;
}

bool LogReceiver::has_state_on_disk() const {
  const std::optional<CleanStopState>& saved = context_.options.clean_stop;
  return saved && discarded_position_ == saved->position && !is_disk_outdated_ &&
         context_.committed_batch == 0 && membership_.is_log_trusted() &&
         membership_.get_admission_state() == AdmissionState::kVoter &&
         saved->position.epoch >= membership_.get_recovery_epoch();
}

bool LogReceiver::has_failed_fetch() const {
  return primary_ && failed_fetch_epoch_ == epoch_ && get_vote_position() != LogPosition() &&
         membership_.get_admission_state() == AdmissionState::kVoter;
}

// Only before the first commit after a start, and only if that replica would vote for this node.
bool LogReceiver::has_other_replica_failed_fetch(NodeIndex primary) const {
  const NodeIndex replica = kGroupSize - context_.self - primary;
  const Heartbeat& heartbeat = membership_.get_heartbeat(replica);
  return membership_.get_heartbeat(primary).committed_batch == 0 && membership_.is_live_member(replica) &&
         heartbeat.has_flag(Heartbeat::kHasFailedFetch) && heartbeat.state.adopted_epoch == epoch_ &&
         heartbeat.position <= get_vote_position();
}

void LogReceiver::handle_padding(NodeIndex peer) {
  if (has_early_session(peer)) early_session_->has_full_packet = true;
  if (peer != primary_) return;
  has_full_packet_ = true;
  if (get_session_state() == SessionState::kNeedsSnapshot) context_.request_control_step();
}

void LogReceiver::set_frozen(bool is_frozen) {
  if (std::exchange(is_frozen_, is_frozen) && !is_frozen) start_session();
}

void LogReceiver::handle_batches(NodeIndex peer, const BatchesHeader& header, Bytes batches) {
  // The winner's first batches can overtake the heartbeat that announces it.
  if (has_early_session(peer) && header.session == early_session_->request.session) follow_primary(peer);
  if (peer != primary_ || header.session != session_ || session_ == 0 || is_frozen_) return;
  FTNAT_ASSERT(epoch_ == membership_.get_adopted_epoch());
  while (!batches.empty()) {
    const std::optional<log::BatchView> batch = log::BatchView::parse(batches);
    const LogPosition end = context_.log.get_position();
    const LogPosition position = batch ? batch->get_header().position : LogPosition();
    const bool is_next =
        position.batch == end.batch + 1 && position.epoch >= end.epoch && position.epoch <= epoch_;
    // After a lost connection the primary repeats the batches whose Ack it did not get.
    if (!batch || (position.batch > end.batch && !(is_next && context_.log.append(*batch)))) {
      acknowledge_batches();
      suspend_session(is_next ? batch->get_bytes().size() : sizeof(log::BatchHeader));
      break;
    }
    has_stored_batches_ = true;
    received_bytes_ += batch->get_bytes().size();
    batches = batches.subspan(batch->get_bytes().size());
  }
  // Two nodes have a batch of this epoch now, so every later primary has it.
  const LogPosition end = context_.log.get_position();
  const bool is_end_committed = is_storing() && end.epoch == epoch_;
  context_.commit_batch(is_end_committed ? end.batch : std::min(header.committed_batch, end.batch));
}

bool LogReceiver::is_storing() const {
  return membership_.get_admission_state() == AdmissionState::kVoter && is_ready();
}

bool LogReceiver::acknowledge_batches() {
  const bool has_stored_batches = std::exchange(has_stored_batches_, false);
  if (primary_ && (has_stored_batches || is_ack_due_)) {
    was_storing_ = is_storing();
    const Ack ack{.nonce = membership_.get_incarnation().nonce,
                  .session = session_,
                  .epoch = epoch_,
                  .position = context_.log.get_position(),
                  .is_stored = was_storing_,
                  .needs_snapshot = is_snapshot_requested_};
    is_ack_due_ = !context_.network.send_message(*primary_, get_object_bytes(ack), {});
  }
  return has_stored_batches;
}

LogPosition LogReceiver::get_vote_position() const {
  return discarded_position_.value_or(context_.log.get_position());
}

}  // namespace ftnat::group
