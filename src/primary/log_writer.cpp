#include "primary/log_writer.h"

#include "base/logging.h"
#include "nat/policy/policy_change.h"
#include "recovery/migration/new_settings.h"

namespace ftnat::primary {
namespace {

// An idle primary still logs the group clock, from which the next primary continues. It does not while its
// last batch is uncommitted, or a long outage of both replicas would fill the log.
constexpr MonotonicNs kMaxBatchIntervalNs = 100 * kMillisecondNs;
constexpr MonotonicNs kProbeBatchIntervalNs = 2 * kMillisecondNs;
// A longer time between two calls of seal_batch() is a pause of the link task.
constexpr MonotonicNs kMaxSealAttemptIntervalNs = 10 * kMillisecondNs;
// The routers' filter drops the packets of an added address until the nodes have announced it.
constexpr GroupTimeMs kAnnouncementDelayMs = 1000;
// The sweeper removes an ended row within 3 s.
constexpr MonotonicNs kCleanupNs = 4 * kSecondNs;

}  // namespace

LogWriter::LogWriter(const datapath::WorkerEnvironment& environment, log::BatchLog& log,
                     transfer::LogFollower& follower, datapath::GroupClock& group_clock,
                     const peer::ClockExchange& wall_clock, std::shared_ptr<nat::Policy> initial_policy)
    : rows_(environment.state),
      sequencer_(environment.sequencer),
      network_(environment.network),
      clock_(environment.clock),
      permission_(environment.permission),
      read_lease_ns_(environment.limits.read_lease_ns),
      is_routed_(environment.config.datapath.has_interfaces() &&
                 environment.config.datapath.xdp.attachment == port::AttachmentKind::kRouted),
      log_(log),
      follower_(follower),
      group_clock_(group_clock),
      wall_clock_(wall_clock),
      initial_policy_(std::move(initial_policy)),
      open_batch_time_(environment.config.replication),
      operator_executor_(rows_, sequencer_.get_stream(environment.config.datapath.worker_count),
                         environment.config.datapath.worker_count) {}

void LogWriter::start(Epoch epoch, bool is_recovery, const log::History& history) {
  FTNAT_ASSERT(epoch != 0 && epoch_ == 0);
  epoch_ = epoch;
  is_recovery_ = is_recovery;
  {
    const std::lock_guard guard(history_mutex_);
    history_ = history;
  }
  follower_.replay.request_promotion();
}

void LogWriter::prepare_epoch(recovery::StatePosition end) {
  const auto previous = rows_.share_policy();
  std::shared_ptr<nat::Policy> policy = previous ? nullptr : initial_policy_;
  std::unique_lock lock(history_mutex_);
  const log::History history = history_;
  lock.unlock();
  if (previous && is_recovery_) {
    // Two other nodes may have made reservations durable without this one.
    const bool has_unknown_ports =
        history.is_from_one_state == log::History::kNoIntactState ||
        (history.is_from_one_state != 0 && !previous->get_data().history.is_unreplicated());
    policy = nat::derive_recovery_policy(rows_, end.group_time_ms, has_unknown_ports);
  } else if (previous && !nat::has_logged_limit(*previous)) {
    policy = nat::derive_policy(rows_, previous->get_settings(), {});
  }
  if (previous && !nat::has_logged_limit(*previous))
    policy = recovery::add_new_settings(*policy, initial_policy_->get_settings(), rows_.layout);
  const bool has_same_rules =
      previous && policy && policy->get_settings().firewall_rules == previous->get_settings().firewall_rules;
  if (policy) policy = policy->replace_history(rows_.layout, history);
  if (previous && policy) policy->inherit_mapping_batches(*previous);
  std::optional<PolicyBatch> policy_batch;
  if (previous && policy) rows_.prefault_tables(*policy);
  follower_.dispatcher.prepare_epoch(epoch_, is_recovery_, history);
  if (policy)
    policy_batch = {policy,
                    nat::encode_policy(policy->get_data(), has_same_rules ? nat::RuleSource::kPrevious
                                                                          : nat::RuleSource::kInline),
                    true};
  const std::lock_guard guard(seal_mutex_);
  pending_policy_bytes_.set(policy_batch ? policy_batch->body.size() : 0);
  first_policy_batch_ = std::move(policy_batch);
}

void LogWriter::begin_epoch(MonotonicNs now_ns) {
  end_ = follower_.state.get_position();
  FTNAT_ASSERT(end_.position == log_.get_position() && end_.position.epoch < epoch_);
  sequencer_.open_batch(end_.position.batch + 1);
  sequencer_.set_slot_numbering_id(rows_.get_slot_numbering_id());
  group_clock_.continue_after(end_.group_time_ms, now_ns);
  max_branch_id_ = follower_.event_recorder.get_max_branch_id();
  policy_batch_ = std::exchange(first_policy_batch_, std::nullopt);
  needs_batch_ = !policy_batch_;
  last_batch_ns_ = now_ns;
  open_batch_time_.mark_streams_empty(wall_clock_, now_ns);
  has_begun_epoch_ = true;
}

bool LogWriter::seal_batch(bool is_probing) {
  if (epoch_ == 0 || (!has_begun_epoch_ && !follower_.state.is_writing())) return false;
  const std::unique_lock lock(seal_mutex_, std::try_to_lock);
  const MonotonicNs now_ns = clock_.get_monotonic_ns();
  if (!lock) {
    blocked_ns_ += std::min(now_ns - failed_lock_ns_.value_or(now_ns), kMaxSealAttemptIntervalNs);
    failed_lock_ns_ = now_ns;
    return false;
  }
  reset_blocked_time();
  if (!has_begun_epoch_) begin_epoch(now_ns);
  if (!append_batch(now_ns, is_probing)) return false;
  if (open_epoch_ != epoch_) open_epoch_ = epoch_.load();
  return true;
}

bool LogWriter::has_pending_batch() {
  const std::unique_lock lock(seal_mutex_, std::try_to_lock);
  return !lock || !is_flushed() || policy_batch_;
}

void LogWriter::reset_blocked_time() {
  blocked_ns_ = 0;
  failed_lock_ns_.reset();
}

bool LogWriter::append_batch(MonotonicNs now_ns, bool is_probing) {
  const MonotonicNs max_interval_ns = is_probing ? kProbeBatchIntervalNs : kMaxBatchIntervalNs;
  const bool has_batch =
      !is_flushed() || (!policy_batch_ && now_ns - last_batch_ns_ >= max_interval_ns &&
                        follower_.dispatcher.get_committed_batch() >= log_.get_last_batch());
  open_batch_time_.poll_streams(sequencer_, wall_clock_, now_ns);
  if (!has_batch && !policy_batch_) return false;
  const peer::VotedTime time = open_batch_time_.choose_stamp(wall_clock_, now_ns);
  const bool follows_recovery = is_recovery_ && end_.position.epoch != epoch_;
  const OutageMarker::Sample clocks{epoch_, now_ns, group_clock_.get_time_ns(now_ns),
                                    open_batch_time_.stamps_early() ? wall_clock_.get_time(now_ns) : time};
  log::BatchHeader header{
      .clock_error = time.error,
      .position = {epoch_, 0},
      .group_time_ms = group_clock_.get_time(now_ns),
      .wall_time_ms = time.wall_ms,
      .flags = log::make_batch_flags(log_.get_branch_id(), follows_recovery, time.wall_ms, max_branch_id_)};
  header.flags |= rows_.rules_id << log::BatchHeader::kRulesIdShift;
  if (outage_marker_.follows_outage(clocks)) header.flags |= log::BatchHeader::kFollowsOutage;
  if (has_batch) {
    if (!sequencer_.seal_batch(header, log_)) return false;
    if (needs_batch_ && log_.get_last_batch() >= requested_cut_) needs_batch_ = false;
  } else {
    if (!nat::append_policy_batch(rows_, sequencer_, log_, header, *policy_batch_->policy,
                                  policy_batch_->body))
      return false;
    appended_policy_ = {std::move(policy_batch_->policy), header.group_time_ms};
    has_appended_policy_ = true;
    if (policy_batch_->starts_epoch) install_appended_policy();
    clear_policy_batch();
  }
  open_batch_time_.finish_batch();
  end_ = {log_.get_position(), header.group_time_ms};
  last_batch_ns_ = now_ns;
  outage_marker_.finish_batch(clocks);
  return true;
}

void LogWriter::clear_policy_batch() {
  policy_batch_.reset();
  pending_policy_bytes_.set(0);
}

void LogWriter::install_appended_policy() {
  if (!has_appended_policy_) return;
  const auto [policy, time_ms] = std::exchange(appended_policy_, {});
  const auto previous = rows_.share_policy();
  nat::install_appended_policy(rows_, policy);
  rows_.policy_undo.save_entry({previous, policy, rows_.rule_stage.get_rules()});
  if (is_routed_ && previous)
    rows_.pool.defer_added_addresses(*previous, time_ms, time_ms + kAnnouncementDelayMs);
  has_appended_policy_ = false;
}

void LogWriter::record_release(bool is_traffic_cut_off) {
  if (open_epoch_ == 0) return;
  if (is_traffic_cut_off && !needs_running_clock()) {
    group_clock_.suspend_for(clock_.get_monotonic_ns(), read_lease_ns_);
  } else {
    group_clock_.extend_limit(clock_.get_monotonic_ns(), read_lease_ns_);
  }
}

bool LogWriter::needs_running_clock() const {
  return rows_.slots.get_used_count() == 0 || clock_.get_monotonic_ns() < cleanup_end_ns_.get();
}

void LogWriter::mark_epoch_committed() {
  if (committed_epoch_ == epoch_) return;
  rows_.rule_stage.set_rules({});  // Of a reload that an earlier primary did not finish.
  committed_epoch_ = epoch_.load();
}

bool LogWriter::stop() {
  open_epoch_ = 0;
  if (epoch_ == 0) return true;
  const std::unique_lock operator_lock(operator_mutex_, std::try_to_lock);
  const std::unique_lock seal_lock(seal_mutex_, std::try_to_lock);
  if (!operator_lock || !seal_lock) return false;
  reset_blocked_time();
  clear_policy_batch();
  install_appended_policy();  // The operator thread may be stalled.
  has_submitted_policy_ = false;
  if (has_begun_epoch_ && !is_flushed()) append_batch(clock_.get_monotonic_ns());
  follower_.replay.demote(has_begun_epoch_ ? std::optional(end_) : std::nullopt);
  has_begun_epoch_ = false;
  needs_batch_ = false;
  requested_cut_ = 0;
  epoch_ = 0;
  return true;
}

bool LogWriter::arm_cut(const std::function<void(const recovery::StatePosition&)>& arm) {
  {
    const std::lock_guard guard(seal_mutex_);
    // A cut must not precede the first policy batch, or follow one that the rows lack.
    if (!has_begun_epoch_ || open_epoch_ == 0 || has_appended_policy_) return false;
    requested_cut_ = sequencer_.get_open_batch();
    arm({{epoch_, requested_cut_}, group_clock_.get_time(clock_.get_monotonic_ns())});
    needs_batch_ = true;
  }
  network_.wake();
  return true;
}

void LogWriter::synchronize_with_operator() {
  { const std::lock_guard guard(operator_mutex_); }
  network_.wake();
}

bool LogWriter::run_in_epoch(Epoch epoch, const std::function<void()>& function) {
  const std::lock_guard inputs_guard(inputs_mutex_);
  std::unique_lock lock(operator_mutex_);
  const bool is_open = is_epoch_open(epoch);
  if (is_open) function();
  lock.unlock();
  network_.wake();
  return is_open;
}

void LogWriter::call_with_executor(const std::function<void(nat::Executor&, GroupTimeMs)>& function) {
  rows_.captures.undo_log.trim_entries(operator_executor_.get_writer(),
                                       follower_.dispatcher.get_committed_batch());
  function(operator_executor_, get_group_time());
}

bool LogWriter::run_operator_inputs(Epoch epoch,
                                    const std::function<void(nat::Executor&, GroupTimeMs)>& function) {
  return run_in_epoch(epoch, [&] {
    if (has_submitted_policy_) return;
    cleanup_end_ns_.set(clock_.get_monotonic_ns() + kCleanupNs);
    call_with_executor(function);
  });
}

bool LogWriter::run_scan_inputs(Epoch epoch,
                                const std::function<void(nat::Executor&, GroupTimeMs)>& function) {
  const std::lock_guard guard(inputs_mutex_);
  rows_.worker_gate.run_burst(operator_executor_.get_writer(), [&] {
    // In this order, since stop() closes the epoch before it clears has_submitted_policy_.
    if (!has_submitted_policy_ && is_epoch_open(epoch)) call_with_executor(function);
  });
  network_.wake();
  return is_epoch_open(epoch);
}

std::optional<BatchIndex> LogWriter::stage_rules(Epoch epoch, const nat::StagedRules& rules) {
  std::optional<BatchIndex> last_cut;
  run_in_epoch(epoch, [&] {
    const std::lock_guard guard(seal_mutex_);
    rows_.rule_stage.set_rules(rules);
    last_cut = requested_cut_;
  });
  return last_cut;
}

bool LogWriter::submit_policy(Epoch epoch, PolicyBatch policy_batch) {
  return run_in_epoch(epoch, [&] {
    nat::check_policy_conflicts(rows_, *policy_batch.policy);
    const std::lock_guard guard(seal_mutex_);
    FTNAT_ASSERT(!policy_batch_);
    pending_policy_bytes_.set(policy_batch.body.size());
    policy_batch_ = std::move(policy_batch);
    has_submitted_policy_ = true;
  });
}

BatchIndex LogWriter::finish_policy(Epoch epoch, const nat::Policy& policy) {
  {
    const std::lock_guard guard(seal_mutex_);
    // Another policy batch is the first one of a later epoch.
    if (policy_batch_ && policy_batch_->policy.get() == &policy) clear_policy_batch();
  }
  network_.wake();
  std::unique_lock lock(operator_mutex_);
  // Otherwise stop() has installed it, and a later epoch may be appending its first batch.
  if (policy.get_batch() != 0 && epoch_ == epoch) install_appended_policy();
  has_submitted_policy_ = false;
  lock.unlock();
  network_.wake();
  return policy.get_batch();
}

Epoch LogWriter::get_committed_epoch() const {
  const Epoch epoch = committed_epoch_;
  if (!is_epoch_open(epoch)) throw NotPrimaryError("this node is not the primary");
  return epoch;
}

bool LogWriter::is_committed(LogPosition position) const {
  // The epoch is read second: a commit index that it confirms is of this epoch's log.
  return follower_.dispatcher.get_committed_batch() >= position.batch && is_epoch_open(position.epoch);
}

}  // namespace ftnat::primary
