#include "replica/commit_dispatcher.h"

#include "recovery/counter_folder.h"
#include "replica/log_reading.h"

namespace ftnat::replica {
namespace {

// Folding and delivery alternate at this size, so that a backlog of one hardly delays the other.
constexpr std::size_t kStepBytes = std::size_t{512} << 10;
// No packet waits for this task, so a backlog matters only once it takes this share of the log.
constexpr double kMinBacklogFill = 0.05;

}  // namespace

CommitDispatcher::CommitDispatcher(nat::CounterTable& counters, log::BatchLog& log, const ReplicaState& state,
                                   EventRecorder& recorder, const Clock& clock, StoreBatches store_batches)
    : counters_(counters),
      log_(log),
      state_(state),
      recorder_(recorder),
      clock_(clock),
      store_batches_(std::move(store_batches)),
      folded_batch_(log.get_last_batch()),
      delivered_batch_(log.get_last_batch()) {}

MonotonicNs CommitDispatcher::step(MonotonicNs /*now_ns*/) {
  std::unique_lock lock(mutex_);
  const BatchIndex committed_batch = get_committed_batch();
  const BatchIndex last_batch = log_.get_last_batch();
  // Replay lags behind the delivery, which replaces the index.
  std::size_t size_bytes = fold_batches(get_delivered_batch());
  size_bytes += deliver_batches(std::min(last_batch, get_committed_batch()));
  size_bytes += fold_batches();
  // The rows contain every folded batch, so replay has finished with these too.
  log_.release_batches(std::min(get_folded_batch(), get_delivered_batch()));
  const bool has_unfolded_batches =
      state_.has_valid_rows() && get_folded_batch() < state_.get_applied_batch();
  const double fill =
      log_.compute_fill_after(has_unfolded_batches ? log_.get_evictable_batch() : get_delivered_batch());
  // Each batch is read twice.
  const double served = static_cast<double>(size_bytes) / static_cast<double>(2 * log_.get_capacity_bytes());
  lock.unlock();
  const MonotonicNs end_ns = clock_.get_monotonic_ns();
  backpressure_.update(end_ns, served, size_bytes >= kStepBytes && fill > kMinBacklogFill, fill);
  is_idle_ = size_bytes == 0;
  if (size_bytes == 0 && get_committed_batch() != committed_batch) return end_ns;
  return end_ns + choose_poll_delay_ns(size_bytes, mutex_);
}

void CommitDispatcher::dispatch_to_end() {
  fold_applied_batches();
  const std::lock_guard guard(mutex_);
  const BatchIndex last_batch = log_.get_last_batch();
  while (deliver_batches(std::min(get_committed_batch(), last_batch)) > 0) {
  }
  for (BatchIndex batch = get_delivered_batch() + 1; batch <= last_batch; ++batch)
    recorder_.hold_batch(log_.get_batch(batch));
  delivered_batch_ = last_batch;
}

bool CommitDispatcher::try_reset_log(LogPosition position, const std::function<void()>& invalidate_rows) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return false;
  restart_log(position, invalidate_rows);
  awaits_stored_batches_ = false;
  recorder_.skip_to(position);
  return true;
}

bool CommitDispatcher::try_extend_log(LogPosition position, const std::function<void()>& invalidate_rows) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return false;
  restart_log(position, invalidate_rows);
  awaits_stored_batches_ = true;
  return true;
}

void CommitDispatcher::restart_log(LogPosition position, const std::function<void()>& invalidate_rows) {
  committed_batch_ = 0;  // First, so that nobody takes it for a commit index of the new log.
  invalidate_rows();
  log_.reset(position);
  index_.clear();
  folded_batch_ = delivered_batch_ = position.batch;
}

bool CommitDispatcher::record_stored_batches(std::span<const log::BatchView> batches) {
  const std::lock_guard guard(mutex_);
  if (!awaits_stored_batches_) return false;
  progress_count_.add();
  for (const log::BatchView batch : batches) recorder_.record_batch(batch);
  return true;
}

void CommitDispatcher::resume_delivery() {
  {
    const std::lock_guard guard(mutex_);
    awaits_stored_batches_ = false;
  }
  wake();
}

bool CommitDispatcher::try_truncate_log(BatchIndex last_batch, const std::function<void()>& retreat_rows) {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return false;
  FTNAT_ASSERT(last_batch >= committed_batch_ && last_batch >= delivered_batch_);
  std::vector<log::BatchView> lost_batches;  // Not from read_batches(), which stops at a policy batch.
  for (BatchIndex batch = last_batch + 1; batch <= get_folded_batch(); ++batch)
    lost_batches.push_back(log_.get_batch(batch));
  recovery::unfold_counters(counters_, lost_batches);
  folded_batch_ = std::min(get_folded_batch(), last_batch);
  log_.truncate_after(last_batch);
  retreat_rows();
  return true;
}

void CommitDispatcher::fold_applied_batches() {
  const std::lock_guard guard(mutex_);
  while (fold_batches() > 0) {
  }
}

void CommitDispatcher::skip_folding_to(BatchIndex cut) {
  const std::lock_guard guard(mutex_);
  FTNAT_ASSERT(cut >= folded_batch_ && cut <= log_.get_last_batch());
  folded_batch_ = cut;
}

void CommitDispatcher::adopt_held_batches(Bytes encoded_cursor) {
  const std::lock_guard guard(mutex_);
  recorder_.adopt_held_batches(encoded_cursor);
}

std::optional<std::vector<std::uint8_t>> CommitDispatcher::try_encode_held_batches(BatchIndex cut) {
  if (get_committed_batch() >= cut) return std::vector<std::uint8_t>();
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return std::nullopt;
  std::vector<audit::BatchEvents> batches;
  for (BatchIndex index = get_delivered_batch() + 1; index <= std::min(cut, log_.get_last_batch()); ++index) {
    const log::BatchView batch = log_.get_batch(index);
    batches.push_back({batch.get_header()});
    nat::extract_events(batch, batches.back().events);
    nat::extract_connection_events(batch, {}, batches.back().connections);
  }
  return recorder_.get_cursor().encode_state(batches);
}

std::size_t CommitDispatcher::fold_batches(BatchIndex last_batch) {
  progress_count_.add();
  if (!state_.has_valid_rows()) return 0;
  auto [batches, size_bytes] =
      read_batches(log_, folded_batch_, std::min(last_batch, state_.get_applied_batch()), kStepBytes);
  if (batches.empty()) return 0;
  // A snapshot's copy of the counters takes tens of milliseconds, during which delivery must continue.
  counters_.continue_copies_before(get_folded_batch() + 1, kStepBytes / sizeof(nat::CounterRow));
  while (!batches.empty() && counters_.has_cut_before(batches.back().get_header().position.batch))
    batches.pop_back();
  if (batches.empty()) return kStepBytes;
  recovery::fold_counters(counters_, batches, index_);
  folded_batch_ = batches.back().get_header().position.batch;
  return size_bytes;
}

std::size_t CommitDispatcher::deliver_batches(BatchIndex last_batch) {
  if (awaits_stored_batches_) return 0;
  // Until a fetch ends, the policy may be that of an earlier group, and until a commit, that of a group that
  // never starts. Replay may install it after the delivery of its batch, so this needs no new batches.
  if (last_batch != 0 && state_.get_status() == group::StateStatus::kReady)
    recorder_.identify_group(/*is_from_disk=*/false);
  const auto [batches, size_bytes] = read_batches(log_, delivered_batch_, last_batch, kStepBytes);
  recorder_.set_primary(!state_.is_following());
  if (batches.empty()) return 0;
  index_.clear();
  store_batches_(batches, state_.get_identity().log_id, index_);
  for (const log::BatchView batch : batches) {
    history_.record_commit(batch.get_header().position);
    if (batch.get_header().position.batch < log_.get_recovery_batch()) {
      recorder_.hold_batch(batch);
    } else {
      recorder_.record_batch(batch, index_);
    }
  }
  delivered_batch_ = batches.back().get_header().position.batch;
  return size_bytes;
}

}  // namespace ftnat::replica
