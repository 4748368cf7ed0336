#include "replica/log_follower.h"

#include <spdlog/spdlog.h>

#include "base/clock.h"

namespace ftnat::replica {
namespace {

// A takeover waits for the running round, so each stage of a round is short.
constexpr std::size_t kStageBytes = std::size_t{256} << 10;
// A replica this many state records behind replays in parallel; and at the larger debt on the workers' CPUs.
constexpr double kParallelDebtRecords = 16'000;
constexpr double kLargeDebtRecords = 120'000;
constexpr std::size_t kParallelRoundBytes = std::size_t{2} << 20;
// Long enough to outweigh the wait for the workers' CPUs. A takeover would run the same round on them.
constexpr std::size_t kLargeRoundBytes = std::size_t{32} << 20;
constexpr std::size_t kLargeDebtBytes = std::size_t{6} << 20;
// A million state records. One thread replays over two million a second.
constexpr std::size_t kExcessiveDebtBytesPerThread = std::size_t{48} << 20;
// A row that moves to another connection is unlinked and linked, at up to 0.5 us each.
constexpr std::size_t kExcessiveChangeCountPerThread = 750'000;
constexpr double kMaxColdLogFill = 0.75;
constexpr std::chrono::microseconds kBusyInterval(1000);
constexpr std::chrono::microseconds kIdleInterval(10'000);

}  // namespace

LogFollower::LogFollower(nat::NatState& state, log::BatchLog& log, recovery::StatePosition start,
                         CommitListener& listener, Options options)
    : state_(state),
      log_(log),
      listener_(listener),
      options_(std::move(options)),
      replayer_(state),
      diff_(state),
      applied_(start),
      delivered_batch_(start.position.batch),
      folded_batch_(start.position.batch) {}

void LogFollower::start_thread() {
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    configure_thread("follower", {});
    cpu_clock_.bind_calling_thread();
    while (!stop_token.stop_requested()) {
      const std::size_t size_bytes = run_round();
      // Also between full rounds, or a thread that waits for round_mutex_ might never get it.
      wakeup_.wait_for(size_bytes == 0            ? kIdleInterval
                       : size_bytes < kStageBytes ? kBusyInterval
                                                  : std::chrono::microseconds(waiter_count_ > 0 ? 100 : 0));
    }
  });
}

void LogFollower::finish() {
  stop_thread();
  const std::lock_guard guard(round_mutex_);
  const BatchIndex last_batch = log_.get_last_batch();
  if (status_ != group::StateStatus::kReady || !catch_up(last_batch)) return;
  // A clean restart may commit these batches without reading them again, and the audit trail must have them.
  while (fold_batches(last_batch, kStageBytes) + deliver_batches(last_batch, kStageBytes) > 0) {
  }
}

std::size_t LogFollower::run_round() {
  const std::lock_guard guard(round_mutex_);
  const BatchIndex last_batch = log_.get_last_batch();  // Before the role: a writer's state covers it.
  std::uint64_t role = role_;
  if (role % kRoleCount == kPromoting && catch_up(role / kRoleCount)) {
    options_.prepare_promotion(applied_);
    if (role_.compare_exchange_strong(role, role - kPromoting + kWriting)) {
      options_.on_promotion();
      return 1;
    }
  }
  std::size_t size_bytes = 0;
  const bool is_hot = options_.standby == config::Standby::kHot;
  if (role == kFollowing && is_hot && has_state_) {
    size_bytes = replay_in_background(last_batch);
  }
  if (role == kFollowing && !is_hot && has_state_) {
    // In rounds, so that the disk's log does not wait for all of it.
    if (must_cold_replica_replay()) replay_end_batch_ = last_batch;
    size_bytes = replay_batches(replay_end_batch_, kLargeRoundBytes, options_.takeover_replay);
  }
  if (role_ != role) return 1;
  // The later stages take more than replay did, so that they keep up with it.
  const std::size_t max_bytes = 2 * std::max(kStageBytes, size_bytes);
  const BatchIndex applied_batch =
      role % kRoleCount == kWriting ? last_batch : std::atomic_ref(applied_.position.batch).load();
  if (has_state_) size_bytes += fold_batches(applied_batch, max_bytes);
  size_bytes += deliver_batches(std::min(last_batch, committed_batch_.load()), max_bytes);

  publish_debt(applied_batch);
  if (has_state_ && (!is_hot || replay_debt_bytes_.get() < kLargeDebtBytes)) {
    auto expected = group::StateStatus::kLoading;
    status_.compare_exchange_strong(expected, group::StateStatus::kReady);
  }
  if (last_batch > log_.get_released_batch())
    log_epoch_.set(log_.get_batch(last_batch).get_header().position.epoch);
  log_.release_batches(std::min({applied_batch, folded_batch_.load(), delivered_batch_.load()}));
  return size_bytes;
}

// A log that filled up could never reach the cut of a later snapshot.
bool LogFollower::must_cold_replica_replay() {
  return (has_failed_update_.exchange(false) && has_excessive_debt()) || log_.is_full() ||
         log_.compute_fill_after(applied_.position.batch) > kMaxColdLogFill;
}

void LogFollower::publish_debt(BatchIndex applied_batch) {
  applied_batch_.set(applied_batch);
  replay_debt_bytes_.set(log_.count_bytes_after(applied_batch));
}

// At a high packet rate most of the log is traffic counts, which replay skips, so the debt is estimated in
// records.
std::size_t LogFollower::replay_in_background(BatchIndex last_batch) {
  const double debt_records =
      static_cast<double>(log_.count_bytes_after(applied_.position.batch)) * records_per_byte_;
  // A joining node cannot take over yet, so it has no reason to hurry on CPUs that it may share with a
  // primary.
  const bool gains_from_workers =
      status_ == group::StateStatus::kReady &&
      options_.takeover_replay.thread_count >= 2 * options_.background_replay.thread_count;
  const std::uint64_t start_count = replayer_.get_record_count();
  std::size_t size_bytes = 0;
  if (debt_records < kParallelDebtRecords) {
    size_bytes = replay_batches(last_batch, kStageBytes, {});
  } else if (debt_records < kLargeDebtRecords || !gains_from_workers) {
    size_bytes = replay_batches(last_batch, kParallelRoundBytes, options_.background_replay);
  } else {
    size_bytes = replay_batches(last_batch, kLargeRoundBytes, options_.takeover_replay);
  }
  if (size_bytes > 0)
    records_per_byte_ =
        static_cast<double>(replayer_.get_record_count() - start_count) / static_cast<double>(size_bytes);
  return size_bytes;
}

double LogFollower::compute_debt_ratio() const {
  return std::max(static_cast<double>(get_replay_debt_bytes()) / kExcessiveDebtBytesPerThread,
                  static_cast<double>(pending_change_count_.get()) / kExcessiveChangeCountPerThread) /
         static_cast<double>(options_.takeover_replay.thread_count);
}

bool LogFollower::catch_up(BatchIndex last_batch) {
  const MonotonicNs start_ns = get_monotonic_ns();
  const std::uint64_t start_count = replayer_.get_record_count();
  const GroupTimeMs start_time_ms = applied_.group_time_ms;
  if (has_state_) replay_batches(last_batch, SIZE_MAX, options_.takeover_replay);
  if (!has_state_) return false;
  spdlog::info("caught up: {} records covering {} ms replayed in {:.1f} ms",
               replayer_.get_record_count() - start_count, applied_.group_time_ms - start_time_ms,
               (get_monotonic_ns() - start_ns) / 1e6);
  return true;
}

std::size_t LogFollower::collect_batches(BatchIndex after, BatchIndex last, std::size_t max_bytes) {
  batches_.clear();
  std::size_t size_bytes = 0;
  for (BatchIndex index = after + 1; index <= last && size_bytes < max_bytes; ++index) {
    batches_.push_back(log_.get_batch(index));
    size_bytes += batches_.back().get_bytes().size();
  }
  return size_bytes;
}

std::size_t LogFollower::replay_batches(BatchIndex last_batch, std::size_t max_bytes,
                                        const recovery::ReplayOptions& options) {
  const std::size_t size_bytes = collect_batches(applied_.position.batch, last_batch, max_bytes);
  if (batches_.empty()) return 0;
  if (!replayer_.replay(batches_, options)) {
    discard_state("replay diverged from the log");
    return 0;
  }
  const log::BatchHeader header = batches_.back().get_header();
  applied_ = {header.position, header.group_time_ms};
  replayed_record_count_.set(replayer_.get_record_count());
  return size_bytes;
}

std::size_t LogFollower::fold_batches(BatchIndex last_batch, std::size_t max_bytes) {
  const std::size_t size_bytes = collect_batches(folded_batch_, last_batch, max_bytes);
  recovery::fold_counters(state_.counters, batches_);
  folded_batch_ += batches_.size();
  return size_bytes;
}

std::size_t LogFollower::deliver_batches(BatchIndex last_batch, std::size_t max_bytes) {
  const std::size_t size_bytes = collect_batches(delivered_batch_, last_batch, max_bytes);
  if (!batches_.empty()) listener_.handle_committed_batches(batches_, log_id_);
  delivered_batch_ += batches_.size();
  return size_bytes;
}

void LogFollower::discard_state(std::string_view reason) {
  spdlog::error("discarding the state: {}", reason);
  divergence_count_.add();
  has_state_ = false;
  held_snapshot_.reset();
  status_ = group::StateStatus::kMissing;
}

std::optional<std::uint64_t> LogFollower::try_reset(LogPosition position) {
  const std::unique_lock lock(round_mutex_, std::try_to_lock);
  if (!lock) return std::nullopt;
  reset_count_.add();
  has_state_ = false;
  held_snapshot_.reset();
  status_ = group::StateStatus::kLoading;
  log_id_ = generate_random_word();
  log_.reset(position);
  applied_ = {position};
  replay_end_batch_ = 0;
  folded_batch_ = delivered_batch_ = position.batch;
  committed_batch_ = 0;
  listener_.handle_log_reset(position);
  return log_id_;
}

void LogFollower::request_promotion() {
  role_ = log_.get_last_batch() * kRoleCount + kPromoting;
  wakeup_.signal();
}

void LogFollower::demote(std::optional<recovery::StatePosition> end) {
  if (end) applied_ = *end;
  role_ = kFollowing;
}

std::unique_lock<std::mutex> LogFollower::lock_between_rounds() {
  ++waiter_count_;
  std::unique_lock lock(round_mutex_);
  --waiter_count_;
  return lock;
}

void LogFollower::run_between_rounds(
    const std::function<void(std::optional<recovery::StatePosition>)>& function) {
  const auto lock = lock_between_rounds();
  const bool has_position = is_following() && has_state_ && applied_.position.batch > 0;
  function(has_position ? std::optional(applied_) : std::nullopt);
}

bool LogFollower::read_rows(const StateIdentity& identity, const std::function<void()>& function) const {
  if (identity != get_identity()) return false;  // Before the lock too, so that readers cannot starve a load.
  const std::shared_lock lock(rows_mutex_);
  if (identity != get_identity() || !has_state_) return false;
  function();
  return true;
}

bool LogFollower::write_rows(std::uint64_t log_id, const std::function<void()>& function) {
  const std::unique_lock lock(rows_mutex_);
  if (log_id != log_id_) return false;
  function();
  return true;
}

bool LogFollower::can_adopt(std::uint64_t log_id, const recovery::SnapshotInfo& info) const {
  const BatchIndex cut = info.position.batch;
  return log_id == log_id_ && is_following() && cut > applied_.position.batch &&
         cut <= log_.get_last_batch() && log_.get_batch(cut).get_header().position == info.position;
}

void LogFollower::hold_snapshot(const recovery::SnapshotInfo& info) {
  held_snapshot_ = info;
  applied_ = {info.position, info.group_time_ms};
  folded_batch_ = info.position.batch;
  publish_debt(info.position.batch);
}

bool LogFollower::adopt_state(std::uint64_t log_id, const recovery::SnapshotInfo& info) {
  const auto lock = lock_between_rounds();
  if (!can_adopt(log_id, info) || info.base_batch != 0) return false;
  const std::unique_lock rows_lock(rows_mutex_);
  slot_layout_id_ = generate_random_word();
  has_state_ = true;
  hold_snapshot(info);
  return true;
}

void LogFollower::report_failed_fetch(std::uint64_t log_id) {
  const auto lock = lock_between_rounds();
  if (log_id == log_id_) status_ = group::StateStatus::kMissing;
}

std::optional<recovery::SnapshotInfo> LogFollower::get_held_snapshot() {
  const auto lock = lock_between_rounds();
  const bool is_current = is_following() && held_snapshot_ && held_snapshot_->position == applied_.position;
  return is_current ? held_snapshot_ : std::nullopt;
}

bool LogFollower::update_state(std::uint64_t log_id, Bytes snapshot) {
  auto lock = lock_between_rounds();
  if (!is_following()) return false;
  const LogPosition start = applied_.position;
  // A takeover does not wait for the comparison, and changes applied_ if it invalidates it.
  lock.unlock();
  diff_.compute(snapshot, options_.background_replay.thread_count);
  const recovery::SnapshotInfo& info = diff_.get_info();
  lock = lock_between_rounds();
  const bool extends_held = held_snapshot_ && held_snapshot_->slot_layout_id == info.slot_layout_id &&
                            start.batch == info.base_batch;
  if (status_ != group::StateStatus::kReady || !can_adopt(log_id, info) || applied_.position != start ||
      (info.base_batch != 0 && !extends_held)) {
    return false;
  }
  // A running snapshot may still need the counters of its cut.
  while (fold_batches(start.batch, kStageBytes) > 0) {
  }
  pending_change_count_.set(diff_.count_changes());
  const bool is_consistent = diff_.apply([this]() -> const recovery::ReplayOptions& {
    update_step_count_.add();
    // The disk's log must not wait for the update. A takeover does, and lends it the workers' CPUs.
    deliver_batches(std::min(log_.get_last_batch(), committed_batch_.load()), kParallelRoundBytes);
    return is_following() ? options_.background_replay : options_.takeover_replay;
  });
  pending_change_count_.set(0);
  if (is_consistent) {
    hold_snapshot(info);
  } else {
    discard_state("the rows of its snapshot contradict each other");
  }
  wakeup_.signal();
  return is_consistent;
}

}  // namespace ftnat::replica
