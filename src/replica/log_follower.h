// The thread that consumes a node's log, and the owner of the relation between the log and the state.
//
// It replays on a hot replica and at a takeover, folds the traffic counters, hands committed batches to the
// audit trail and the disk, and releases what all of those have finished with.
#pragma once

#include <shared_mutex>

#include "base/event.h"
#include "base/thread_cpu_clock.h"
#include "config/config.h"
#include "group/state_host.h"
#include "log/batch_log.h"
#include "recovery/counter_folder.h"
#include "recovery/disk_store.h"
#include "recovery/snapshot_diff.h"

namespace ftnat::replica {

// Called by one thread at a time.
class CommitListener {
 public:
  virtual ~CommitListener() = default;
  // The next committed batches. `log_id` changes whenever the log is reset.
  virtual void handle_committed_batches(std::span<const log::BatchView> batches, std::uint64_t log_id) = 0;
  // The next batch follows `position`.
  virtual void handle_log_reset(LogPosition position) = 0;
};

// Tells whether work that spans several locks still concerns the same rows.
struct StateIdentity {
  std::uint64_t log_id = 0;          // Changes when the log is reset.
  std::uint64_t slot_layout_id = 0;  // Changes when the state is fetched after a reset.
  bool operator==(const StateIdentity&) const = default;
};

class LogFollower {
 public:
  struct Options {
    config::Standby standby;
    std::uint64_t log_id;                     // Until the first reset.
    recovery::ReplayOptions takeover_replay;  // On the workers' CPUs, which are idle on a replica.
    recovery::ReplayOptions background_replay;
    // These two run on its thread: with the state at the end of the log, and once the workers own it.
    std::function<void(recovery::StatePosition)> prepare_promotion;
    std::function<void()> on_promotion;
  };

  // `state` is at `start`, where `log` ends.
  LogFollower(nat::NatState& state, log::BatchLog& log, recovery::StatePosition start,
              CommitListener& listener, Options options);
  void start_thread();
  void stop_thread() { thread_ = {}; }
  // Stops the thread, then brings a ready state to the end of the log and reports every batch as committed.
  void finish();

  // Only the link thread calls these seven. None blocks.
  // Discards the state and resets the log. Returns the new log ID, or nothing if the state is busy.
  std::optional<std::uint64_t> try_reset(LogPosition position);
  void set_committed_batch(BatchIndex batch) { committed_batch_ = batch; }
  // Replays to the end of the log. The workers then own the state, once is_writing() is true.
  void request_promotion();
  // The state is at `end`; or, if the promotion produced no batch, where replay left it.
  void demote(std::optional<recovery::StatePosition> end);
  void wake() { wakeup_.signal(); }
  void mark_missing() { status_ = group::StateStatus::kMissing; }
  [[nodiscard]] recovery::StatePosition get_promoted_position() const { return applied_; }

  [[nodiscard]] bool is_writing() const { return role_ % kRoleCount == kWriting; }
  [[nodiscard]] bool is_following() const { return role_ == kFollowing; }
  [[nodiscard]] group::StateStatus get_status() const { return status_; }
  [[nodiscard]] BatchIndex get_committed_batch() const { return committed_batch_; }
  [[nodiscard]] BatchIndex get_folded_batch() const { return folded_batch_; }
  [[nodiscard]] BatchIndex get_delivered_batch() const { return delivered_batch_; }  // To the listener.
  // The last batch that the state contains, as of the last round.
  [[nodiscard]] BatchIndex get_applied_batch() const { return applied_batch_.get(); }
  [[nodiscard]] std::uint64_t get_replay_debt_bytes() const { return replay_debt_bytes_.get(); }
  // Whether a takeover would replay, or wait for update_state(), for more than about half a second.
  [[nodiscard]] bool has_excessive_debt() const { return compute_debt_ratio() > 1; }
  // The debt as a share of that limit.
  [[nodiscard]] double compute_debt_ratio() const;
  [[nodiscard]] std::uint64_t get_replayed_record_count() const { return replayed_record_count_.get(); }
  // How often the state was found inconsistent with the log, and how often try_reset() discarded it.
  [[nodiscard]] std::uint64_t get_divergence_count() const { return divergence_count_.get(); }
  [[nodiscard]] std::uint64_t get_reset_count() const { return reset_count_.get(); }
  [[nodiscard]] StateIdentity get_identity() const { return {log_id_, slot_layout_id_}; }
  // Keeps growing while replay or update_state() runs. Its thread takes part in all replay.
  [[nodiscard]] std::uint64_t get_progress() const { return cpu_clock_.read_ns() + update_step_count_.get(); }
  // The epoch of the log's last batch, as of the last round.
  [[nodiscard]] Epoch get_log_epoch() const { return log_epoch_.get(); }

  // Calls function(position) between two rounds of replay. `position` is that of the state on a replica that
  // has one, and empty otherwise.
  void run_between_rounds(const std::function<void(std::optional<recovery::StatePosition>)>& function);
  // Calls function() while no snapshot is being loaded. Returns false, without the call, if there is no state
  // or its identity is no longer `identity`.
  bool read_rows(const StateIdentity& identity, const std::function<void()>& function) const;

  // For a fetch after try_reset(): calls function() with exclusive access to the rows, unless `log_id` is
  // past.
  bool write_rows(std::uint64_t log_id, const std::function<void()>& function);
  // Makes the rows that write_rows() has loaded and linked the state, once the log has reached their cut.
  // Returns false if the snapshot does not fit the log or the node's role any more.
  bool adopt_state(std::uint64_t log_id, const recovery::SnapshotInfo& info);
  void report_failed_fetch(std::uint64_t log_id);

  // The rest is for a cold replica's periodic snapshots.
  // The info of the primary's snapshot that equals the state, on which the next one can build.
  [[nodiscard]] std::optional<recovery::SnapshotInfo> get_held_snapshot();
  // Moves the state to `snapshot`, once the log has reached its cut. Returns false if it does not fit the
  // log, the state or the node's role any more. Throws SnapshotError if it is invalid.
  bool update_state(std::uint64_t log_id, Bytes snapshot);
  // The thread then replays the log if has_excessive_debt(), since no snapshot has reduced the debt.
  void report_failed_update() { has_failed_update_ = true; }

 private:
  // role_ is one of these, plus kRoleCount times the log's last batch at the request for promotion.
  static constexpr std::uint64_t kFollowing = 0;
  static constexpr std::uint64_t kPromoting = 1;
  static constexpr std::uint64_t kWriting = 2;
  static constexpr std::uint64_t kRoleCount = 4;

  std::unique_lock<std::mutex> lock_between_rounds();
  // Returns the bytes of log that it consumed.
  std::size_t run_round();
  std::size_t replay_in_background(BatchIndex last_batch);
  bool catch_up(BatchIndex last_batch);
  std::size_t replay_batches(BatchIndex last_batch, std::size_t max_bytes,
                             const recovery::ReplayOptions& options);
  std::size_t fold_batches(BatchIndex last_batch, std::size_t max_bytes);
  std::size_t deliver_batches(BatchIndex last_batch, std::size_t max_bytes);
  // Fills batches_ with the batches in (after, last], up to about max_bytes, and returns their size.
  std::size_t collect_batches(BatchIndex after, BatchIndex last, std::size_t max_bytes);
  bool must_cold_replica_replay();
  [[nodiscard]] bool can_adopt(std::uint64_t log_id, const recovery::SnapshotInfo& info) const;
  void hold_snapshot(const recovery::SnapshotInfo& info);
  void publish_debt(BatchIndex applied_batch);
  void discard_state(std::string_view reason);

  nat::NatState& state_;
  log::BatchLog& log_;
  CommitListener& listener_;
  const Options options_;
  recovery::Replayer replayer_;
  recovery::SnapshotDiff diff_;  // Owned by the caller of update_state().

  // Held for each round. It covers the log's readers and the fields below, and comes before rows_mutex_.
  std::mutex round_mutex_;
  std::atomic<int> waiter_count_{0};
  mutable std::shared_mutex rows_mutex_;
  std::atomic<bool> has_state_{true};
  recovery::StatePosition applied_;  // The link thread's while the role is kWriting.
  std::atomic<BatchIndex> delivered_batch_;
  std::optional<recovery::SnapshotInfo> held_snapshot_;  // Obsolete once applied_ has passed it.
  BatchIndex replay_end_batch_ = 0;                      // A cold replica replays up to here.
  std::vector<log::BatchView> batches_;
  double records_per_byte_ = 0;  // Of the last round of replay.

  std::atomic<std::uint64_t> log_id_{options_.log_id};
  std::atomic<std::uint64_t> slot_layout_id_{generate_random_word()};
  std::atomic<BatchIndex> folded_batch_;
  Relaxed<BatchIndex> applied_batch_;
  Counter replay_debt_bytes_;
  Counter update_step_count_;
  std::atomic<bool> has_failed_update_{false};
  Counter pending_change_count_;  // Of the running update_state().
  Counter replayed_record_count_;
  Counter divergence_count_;
  Counter reset_count_;
  Relaxed<Epoch> log_epoch_;
  ThreadCpuClock cpu_clock_;
  alignas(kCacheLineBytes) std::atomic<std::uint64_t> role_{kFollowing};
  std::atomic<group::StateStatus> status_{group::StateStatus::kReady};
  alignas(kCacheLineBytes) std::atomic<BatchIndex> committed_batch_{0};
  Event wakeup_;
  std::jthread thread_;
};

}  // namespace ftnat::replica
