#include "replica/replay_driver.h"

#include "base/logging.h"
#include "replica/log_reading.h"

namespace ftnat::replica {
namespace {

// A hot replica adds a thread for each of this many state records of lag: about 2 ms of work.
constexpr std::size_t kLagRecordsPerThread = 5'000;
// And for each of this many external addresses at most. An address's block records run in order, so in a
// small pool the threads mostly wait for each other, which takes seconds if they share their CPUs.
constexpr std::size_t kAddressesPerThread = 32;
// A takeover waits for the running step, so a step on the task's own CPUs is short.
constexpr std::size_t kStepBytesPerThread = std::size_t{512} << 10;
// From this lag a hot replica uses the workers' CPUs.
constexpr std::size_t kWorkerCpuLagRecords = 120'000;
// There a thread replays one record for each of this many of lag before it yields, so its share of a CPU that
// a primary also uses grows with the need (journal/replay-cpus.md).
constexpr std::size_t kLagRecordsPerTurnRecord = 500;
// Long enough to outweigh the wait for the workers' CPUs. A takeover would run the same step on them.
constexpr std::size_t kWorkerCpuStepBytes = std::size_t{32} << 20;
// A hot replica that has fetched its state is ready below this lag.
constexpr std::size_t kReadyLagBytes = std::size_t{6} << 20;
// 0.9 to 1.6 million state records. One thread replays over two million a second.
constexpr std::size_t kExcessiveLagBytesPerThread = std::size_t{48} << 20;
// A row that moves to another connection is unlinked and linked, at up to 0.5 us each.
constexpr std::size_t kExcessiveChangeCountPerThread = 750'000;
// A cold replica whose log filled up could never reach the cut of a later snapshot.
constexpr double kMaxColdLogFill = 0.75;
// A log that grows by less than this in kIdlePollDelayNs is polled like an idle one. It is under 1 ms of
// replay, and ten times fewer wake-ups.
constexpr std::size_t kLightLoadBytes = std::size_t{64} << 10;
// A primary has nothing to replay, and demote() wakes the task.
constexpr MonotonicNs kPrimaryStepIntervalNs = kSecondNs;

}  // namespace

ReplayDriver::ReplayDriver(nat::NatState& rows, const log::BatchLog& log, ReplicaState& state,
                           const Clock& clock, Options options)
    : pool_(rows.pool),
      log_(log),
      state_(state),
      clock_(clock),
      options_(std::move(options)),
      replayer_(rows) {}

MonotonicNs ReplayDriver::step(MonotonicNs now_ns) {
  if (state_.is_writing()) return now_ns + kPrimaryStepIntervalNs;
  std::unique_lock lock(state_.get_step_mutex());
  const bool is_hot = options_.standby == config::Standby::kHot;
  std::size_t size_bytes = 0;
  if (state_.begin_promotion()) {
    promote();
  } else if (state_.has_valid_rows()) {
    size_bytes = is_hot ? replay_hot() : replay_cold();
  }
  publish_lag();
  if (state_.get_status() == group::StateStatus::kLoading && state_.has_valid_rows() &&
      (!is_hot || get_lag_bytes() < kReadyLagBytes)) {
    state_.mark_ready();
  }
  lock.unlock();
  const MonotonicNs interval_ns = std::min(now_ns - std::exchange(last_step_ns_, now_ns), kIdlePollDelayNs);
  const bool is_light_load =
      size_bytes < kLightLoadBytes * interval_ns.get_value() / kIdlePollDelayNs.get_value();
  return clock_.get_monotonic_ns() +
         choose_poll_delay_ns(is_light_load ? 0 : size_bytes, state_.get_step_mutex());
}

bool ReplayDriver::replay_to_end() {
  const std::lock_guard guard(state_.get_step_mutex());
  FTNAT_ASSERT(!state_.is_writing());
  return state_.get_status() == group::StateStatus::kReady && catch_up();
}

void ReplayDriver::request_promotion() {
  state_.request_promotion();
  wake();
}

void ReplayDriver::demote(std::optional<recovery::StatePosition> end) {
  state_.demote(end);
  wake();
}

void ReplayDriver::promote() {
  if (!catch_up()) return;
  options_.prepare_promotion(state_.get_position());
  if (state_.finish_promotion()) options_.on_promotion();
}

bool ReplayDriver::catch_up() {
  const MonotonicNs start_ns = clock_.get_monotonic_ns();
  const std::uint64_t start_count = replayer_.get_record_count();
  const GroupTimeMs start_time_ms = state_.get_position().group_time_ms;
  if (state_.has_valid_rows()) replay_batches(log_.get_last_batch(), SIZE_MAX, options_.takeover_replay);
  if (!state_.has_valid_rows()) return false;
  log_info("caught up: {} records covering {} ms replayed in {:.1f} ms",
           replayer_.get_record_count() - start_count, state_.get_position().group_time_ms - start_time_ms,
           (clock_.get_monotonic_ns() - start_ns).get_value() / 1e6);
  return true;
}

std::size_t ReplayDriver::replay_hot() {
  // At a high packet rate most of the log is traffic counts, which replay skips, so the work is estimated in
  // state records.
  const auto lag_records = static_cast<std::size_t>(
      static_cast<double>(log_.count_bytes_after(state_.get_applied_batch())) * records_per_byte_);
  // A joining node cannot take over yet, so it does not compete for CPUs that it may share with a primary.
  const bool gains_from_worker_cpus =
      state_.get_status() == group::StateStatus::kReady &&
      options_.takeover_replay.thread_count >= 2 * options_.background_replay.thread_count;
  if (lag_records >= kWorkerCpuLagRecords && gains_from_worker_cpus) {
    recovery::ReplayOptions options = options_.takeover_replay;
    options.records_per_yield = lag_records / kLagRecordsPerTurnRecord;
    return replay_batches(log_.get_last_batch(), kWorkerCpuStepBytes, options);
  }
  recovery::ReplayOptions options = options_.background_replay;
  options.thread_count = std::min({options.thread_count, 1 + lag_records / kLagRecordsPerThread,
                                   1 + pool_.get_address_count() / kAddressesPerThread});
  return replay_batches(log_.get_last_batch(), options.thread_count * kStepBytesPerThread, options);
}

std::size_t ReplayDriver::replay_cold() {
  const std::uint64_t log_id = state_.get_identity().log_id;
  if (std::exchange(cold_log_id_, log_id) != log_id) cold_end_batch_ = 0;
  if ((has_failed_update_.exchange(false) && has_excessive_lag()) || log_.is_full() ||
      log_.compute_fill_after(state_.get_applied_batch()) > kMaxColdLogFill) {
    cold_end_batch_ = log_.get_last_batch();
  }
  return replay_batches(cold_end_batch_, kWorkerCpuStepBytes, options_.takeover_replay);
}

std::size_t ReplayDriver::replay_batches(BatchIndex last_batch, std::size_t max_bytes,
                                         const recovery::ReplayOptions& options) {
  FTNAT_ASSERT(state_.has_valid_rows() && !state_.is_writing());
  const auto [batches, size_bytes] = read_batches(log_, state_.get_applied_batch(), last_batch, max_bytes);
  if (batches.empty()) return 0;
  const std::uint64_t start_count = replayer_.get_record_count();
  if (!replayer_.replay(batches, options)) {
    state_.discard("replay diverged from the log");
    return 0;
  }
  const log::BatchHeader header = batches.back().get_header();
  state_.advance_to({header.position, header.group_time_ms});
  replayed_record_count_.set(replayer_.get_record_count());
  records_per_byte_ =
      static_cast<double>(replayer_.get_record_count() - start_count) / static_cast<double>(size_bytes);
  return size_bytes;
}

void ReplayDriver::report_update_step(std::size_t change_count) {
  update_change_count_.set(change_count);
  update_step_count_.add();
}

void ReplayDriver::publish_lag() {
  lag_bytes_.set(state_.is_writing() ? 0 : log_.count_bytes_after(state_.get_applied_batch()));
}

double ReplayDriver::compute_lag_ratio() const {
  return std::max(static_cast<double>(get_lag_bytes()) / kExcessiveLagBytesPerThread,
                  static_cast<double>(update_change_count_.get()) / kExcessiveChangeCountPerThread) /
         static_cast<double>(options_.takeover_replay.thread_count);
}

}  // namespace ftnat::replica
