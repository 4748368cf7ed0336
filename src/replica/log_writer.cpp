#include "replica/log_writer.h"

#include <spdlog/spdlog.h>

#include "base/clock.h"
#include "nat/policy/policy_change.h"
#include "nat/pool/idle_reserver.h"

namespace ftnat::replica {
namespace {

// An idle primary still logs the group clock, from which the next primary continues. It does not while its
// last batch is uncommitted, or a long outage of both replicas would fill the log.
constexpr MonotonicNs kMaxBatchIntervalNs = 100'000'000;
constexpr MonotonicNs kBarrierTimeoutNs = 200'000'000;
constexpr MonotonicNs kCommitTimeoutNs = 5'000'000'000;
// New rules take at most 260 Mbit/s of each peer link, and one step of them is in flight at a time.
constexpr std::size_t kRuleStepBytes = std::size_t{32} << 10;
constexpr std::chrono::milliseconds kRuleStepInterval(1);
constexpr std::size_t kTerminationsPerLock = 256;

}  // namespace

LogWriter::LogWriter(const datapath::WorkerEnvironment& environment, log::BatchLog& log,
                     LogFollower& follower, datapath::WorkerPool& workers, datapath::GroupClock& group_clock,
                     const peer::ClockExchange& clock, std::shared_ptr<nat::Policy> initial_policy)
    : state_(environment.state),
      sequencer_(environment.sequencer),
      network_(environment.network),
      log_(log),
      follower_(follower),
      workers_(workers),
      group_clock_(group_clock),
      clock_(clock),
      initial_policy_(std::move(initial_policy)),
      operator_executor_(state_, sequencer_.get_stream(environment.config.datapath.worker_count),
                         environment.config.datapath.worker_count) {}

void LogWriter::start(Epoch epoch) {
  epoch_ = epoch;
  follower_.request_promotion();
}

void LogWriter::prepare_epoch(recovery::StatePosition end) {
  const auto previous = state_.share_policy();
  std::shared_ptr<nat::Policy> policy = previous ? nullptr : initial_policy_;
  if (previous && is_recovery(end.position, epoch_))
    policy = nat::derive_recovery_policy(state_, end.group_time_ms);
  std::optional<Barrier> barrier;
  if (previous && policy) state_.pool.prefault(*policy);
  if (policy)
    barrier = {policy, nat::encode_policy(policy->get_data(),
                                          previous ? nat::RuleSource::kPrevious : nat::RuleSource::kInline)};
  state_.rule_stage.set_rules({});  // Of a reload that the last primary did not finish.
  const std::lock_guard guard(seal_mutex_);
  first_barrier_ = std::move(barrier);
}

void LogWriter::begin_epoch() {
  end_ = follower_.get_promoted_position();
  sequencer_.open_batch(end_.position.batch + 1);
  group_clock_.continue_after(end_.group_time_ms, get_monotonic_ns());
  barrier_ = std::exchange(first_barrier_, std::nullopt);
  needs_batch_ = !barrier_;
  last_batch_ns_ = get_monotonic_ns();
  is_writing_ = true;
}

bool LogWriter::seal_batch() {
  if (epoch_ == 0 || (!is_writing_ && !follower_.is_writing())) return false;
  const std::unique_lock lock(seal_mutex_, std::try_to_lock);
  if (!lock) return false;
  if (!is_writing_) begin_epoch();
  if (!append_batch(get_monotonic_ns())) return false;
  if (open_epoch_ != epoch_) open_epoch_ = epoch_.load();
  return true;
}

bool LogWriter::append_batch(MonotonicNs now_ns) {
  const bool has_batch = !is_flushed() || (!barrier_ && now_ns - last_batch_ns_ >= kMaxBatchIntervalNs &&
                                           follower_.get_committed_batch() >= log_.get_last_batch());
  if (!has_batch && !barrier_) return false;
  const peer::VotedTime time = clock_.get_time(now_ns);
  const log::BatchHeader header{.clock_error = time.error,
                                .position = {epoch_, 0},
                                .group_time_ms = group_clock_.get_time(now_ns),
                                .wall_time_ms = time.wall_ms};
  if (has_batch) {
    if (!sequencer_.seal_batch(header, log_)) return false;
    if (needs_batch_ && log_.get_last_batch() >= requested_cut_) needs_batch_ = false;
  } else {
    if (!nat::append_policy(state_, sequencer_, log_, header, barrier_->policy, barrier_->body)) return false;
    barrier_.reset();
  }
  end_ = {log_.get_position(), header.group_time_ms};
  last_batch_ns_ = now_ns;
  return true;
}

bool LogWriter::stop() {
  open_epoch_ = 0;
  if (epoch_ == 0) return true;
  const std::unique_lock operator_lock(operator_mutex_, std::try_to_lock);
  const std::unique_lock seal_lock(seal_mutex_, std::try_to_lock);
  if (!operator_lock || !seal_lock) return false;
  barrier_.reset();
  while (is_writing_ && !is_flushed()) {
    if (append_batch(get_monotonic_ns())) continue;
    spdlog::error("discarding the state: the log has no space for its last records");
    follower_.mark_missing();
    break;
  }
  follower_.demote(is_writing_ ? std::optional(end_) : std::nullopt);
  is_writing_ = false;
  needs_batch_ = false;
  requested_cut_ = 0;
  epoch_ = 0;
  return true;
}

bool LogWriter::arm_cut(const std::function<void(const recovery::StatePosition&)>& arm) {
  {
    const std::lock_guard guard(seal_mutex_);
    if (!is_writing_ || open_epoch_ == 0) return false;  // A cut must not precede the first barrier.
    requested_cut_ = sequencer_.get_open_batch();
    arm({{epoch_, requested_cut_}, group_clock_.get_time(get_monotonic_ns())});
    needs_batch_ = true;
  }
  network_.wake();
  return true;
}

void LogWriter::wait_for_running_inputs() {
  workers_.wait_for_running_bursts();
  const std::lock_guard guard(operator_mutex_);
}

Epoch LogWriter::get_open_epoch() const {
  const Epoch epoch = open_epoch_;
  if (epoch == 0) throw std::runtime_error("this node is not the primary");
  return epoch;
}

void LogWriter::change_settings(const std::optional<nat::NatSettings>& settings) {
  const std::lock_guard settings_guard(settings_mutex_);
  const Epoch epoch = get_open_epoch();
  const auto previous = state_.share_policy();  // Also keeps its destruction off the link thread.
  if (previous == nullptr) throw std::runtime_error("this node is not the primary");
  const nat::NatSettings& next = settings ? *settings : previous->get_settings();
  nat::StagedRules rules;
  const std::shared_ptr<void> unstage(nullptr, [&](void*) { state_.rule_stage.remove_rules(rules); });
  if (next.firewall_rules != previous->get_settings().firewall_rules) {
    rules.buffer = std::make_shared<std::vector<std::uint8_t>>(nat::encode_rules(next.firewall_rules));
    rules.size_bytes = rules.buffer->size();
    stage_rules(epoch, rules);
  }
  // After the staging, so that the replicas compile the rules while this node does.
  const auto policy = nat::derive_policy(state_, next, {});
  state_.pool.prefault(*policy);
  Barrier barrier{policy,
                  nat::encode_policy(policy->get_data(),
                                     rules.buffer ? nat::RuleSource::kStaged : nat::RuleSource::kPrevious,
                                     rules.get_bytes())};
  {
    const auto operator_lock = lock_unapplied_change(epoch);
    release_conflicting_blocks(*policy);
    workers_.run_paused([&] {
      release_conflicting_blocks(*policy);  // The few that the workers have taken since.
      nat::check_policy_conflicts(state_, *policy);
      append_barrier(std::move(barrier));
    });
  }
  wait_for_commit(epoch, policy->get_batch());
}

std::unique_lock<std::mutex> LogWriter::lock_unapplied_change(Epoch epoch) {
  std::unique_lock lock(operator_mutex_);
  if (open_epoch_ != epoch) throw std::runtime_error("the primary changed; nothing was applied");
  return lock;
}

void LogWriter::stage_rules(Epoch epoch, const nat::StagedRules& rules) try {
  BatchIndex batch = 0;
  {
    const auto operator_lock = lock_unapplied_change(epoch);
    const std::lock_guard guard(seal_mutex_);
    state_.rule_stage.set_rules(rules);
    batch = requested_cut_;  // A snapshot that is armed already lacks the rules, so its cut must too.
  }
  log::Stream& stream = operator_executor_.get_stream();
  for (std::size_t offset = 0; offset < rules.size_bytes; std::this_thread::sleep_for(kRuleStepInterval)) {
    wait_for_commit(epoch, batch);
    const auto operator_lock = lock_unapplied_change(epoch);
    const std::size_t end = std::min(offset + kRuleStepBytes, rules.size_bytes);
    while (offset < end && stream.has_space(log::kMaxRecordBytes))
      batch = stream.append(rules.build_record(offset), 0);
    network_.wake();
  }
} catch (const std::runtime_error&) {
  throw std::runtime_error("the primary changed, or no replica stored the rules; nothing was applied");
}

void LogWriter::release_conflicting_blocks(const nat::Policy& policy) {
  const MonotonicNs deadline_ns = get_monotonic_ns() + kBarrierTimeoutNs;
  while (!nat::release_conflicting_spare_blocks(operator_executor_, policy,
                                                group_clock_.get_time(get_monotonic_ns()))) {
    if (get_monotonic_ns() >= deadline_ns)
      throw std::runtime_error("the log does not accept changes now; nothing was applied");
    network_.wake();
    std::this_thread::yield();
  }
}

void LogWriter::append_barrier(Barrier barrier) {
  const auto policy = barrier.policy;
  {
    const std::lock_guard guard(seal_mutex_);
    barrier_ = std::move(barrier);
  }
  network_.wake();
  const MonotonicNs deadline_ns = get_monotonic_ns() + kBarrierTimeoutNs;
  while (state_.share_policy() != policy && open_epoch_ != 0 && get_monotonic_ns() < deadline_ns)
    std::this_thread::yield();
  const std::lock_guard guard(seal_mutex_);
  barrier_.reset();
  if (state_.share_policy() != policy)
    throw std::runtime_error("the log does not accept changes now; nothing was applied");
}

std::size_t LogWriter::terminate_connections(std::span<const packet::FlowKey> keys) {
  const Epoch epoch = get_open_epoch();
  std::size_t count = 0;
  BatchIndex last_batch = 0;
  for (std::size_t index = 0; index < keys.size();) {
    std::unique_lock lock(operator_mutex_);
    if (get_open_epoch() != epoch)
      throw std::runtime_error("the primary changed; some connections may have been ended");
    const GroupTimeMs now = group_clock_.get_time(get_monotonic_ns());
    const std::size_t end = std::min(keys.size(), index + kTerminationsPerLock);
    for (; index < end && operator_executor_.get_stream().has_space(sizeof(nat::StateRecord)); ++index) {
      const auto subscriber = state_.numbering.find_index(keys[index].local_address);
      if (!subscriber) continue;
      const BatchIndex batch = operator_executor_.execute({.type = nat::RecordType::kTermination,
                                                           .subscriber = *subscriber,
                                                           .input = {keys[index]},
                                                           .time_ms = now});
      count += batch != 0 ? 1 : 0;
      last_batch = std::max(last_batch, batch);
    }
    lock.unlock();
    network_.wake();
    std::this_thread::yield();
  }
  wait_for_commit(epoch, last_batch);
  return count;
}

void LogWriter::wait_for_commit(Epoch epoch, BatchIndex batch) const {
  const MonotonicNs deadline_ns = get_monotonic_ns() + kCommitTimeoutNs;
  // The epoch is read second: a commit index that it confirms is of this epoch's log.
  for (bool is_committed = false; !is_committed;
       std::this_thread::sleep_for(std::chrono::microseconds(100))) {
    is_committed = follower_.get_committed_batch() >= batch;
    if (open_epoch_ != epoch || get_monotonic_ns() >= deadline_ns) {
      throw std::runtime_error("no replica confirmed the change; it may or may not have taken effect");
    }
  }
}

}  // namespace ftnat::replica
