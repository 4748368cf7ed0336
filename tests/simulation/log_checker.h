// Judges what the nodes store and commit against the promises P1, P2 and P5. Every function throws
// Violation if one is broken. It shares no logic with src/.
#pragma once

#include <array>
#include <optional>

#include "tests/simulation/scheduler.h"

namespace ftnat::simulation {

// What a recovery may cost (docs/concepts/guarantees.md, "After a recovery").
enum class Loss : std::uint8_t {
  kUnusedBatches,  // Those that no emitted packet depends on.
  kConnections,    // But their ports stay set aside.
  kEverything,
};

// Two readings of the group clock.
struct TimeRange {
  GroupTimeMs earliest_ms = 0;
  GroupTimeMs latest_ms = 0;
};

struct BatchRecord {
  // From the time in its header until after its last verdict, and after those of earlier batches.
  TimeRange time;
  std::uint64_t packet_count = 0;       // That the log counts up to here.
  std::optional<std::uint64_t> digest;  // Of the state that the primary's workers left.
};

class LogChecker {
 public:
  // on_recovery() is called when a recovered log first commits, with the loss that it may have suffered.
  LogChecker(const Scheduler& scheduler, std::function<void(Loss)> on_recovery)
      : scheduler_(scheduler), on_recovery_(std::move(on_recovery)) {}

  // A primary appends its first batch after `parent`.
  void record_epoch(Epoch epoch, LogPosition parent);
  void record_batch(LogPosition position, const BatchRecord& record) { batches_[position] = record; }
  void record_digest(LogPosition position, std::uint64_t digest) { batches_.at(position).digest = digest; }
  [[nodiscard]] const BatchRecord& get_batch(LogPosition position) const { return batches_.at(position); }
  // `node` has reached `position` by replay or from a snapshot.
  void check_digest(NodeIndex node, LogPosition position, std::uint64_t digest) const;
  void record_stored(NodeIndex node, LogPosition position);
  // `end` is the end of the log in which `batch` is committed.
  void record_commit(LogPosition end, BatchIndex batch);
  // A clean stop saves its whole log, committed or not.
  void record_clean_stop(LogPosition position) { mark_savable(position); }
  // `node` has loaded `position` from its disk, or gives it to its audit trail.
  void check_saved(NodeIndex node, LogPosition position) const;
  // P1 alone, for a frame that has left. Returns the position of required_batch.
  LogPosition check_commit_before_emission(BatchIndex required_batch) const;
  // A frame that depends on required_batch of the committed log has left.
  void record_emission(BatchIndex required_batch);

  // Empty unless `position` is committed.
  [[nodiscard]] std::optional<MonotonicNs> find_commit_ns(LogPosition position) const;
  // When the first batch was committed that the log which ends at `end` lacks, or else the present time.
  [[nodiscard]] MonotonicNs find_staleness_start_ns(LogPosition end) const;
  // The position of `batch` in the log that ends at `end`.
  [[nodiscard]] LogPosition find_position(LogPosition end, BatchIndex batch) const;
  [[nodiscard]] bool is_prefix(LogPosition position, LogPosition end) const;
  // An operator has accepted that epochs which start before end_ns may lose records.
  void allow_loss(Loss loss, MonotonicNs end_ns);
  // `epoch` is about to start as an automatic recovery.
  void allow_epoch_loss(Epoch epoch, Loss loss) { automatic_losses_[epoch] = loss; }
  // No node has a batch of `first_epoch` or later any more, and no frame has left in those epochs, so a
  // recovery may use their numbers again.
  void forget_epochs(Epoch first_epoch);

  // Whether `epoch` belongs to a history that a recovery abandoned.
  [[nodiscard]] bool is_abandoned(Epoch epoch) const { return epoch < recovered_epoch_; }
  [[nodiscard]] LogPosition get_committed_position() const { return committed_position_; }
  [[nodiscard]] const BatchRecord& get_committed_batch() const { return committed_batch_; }
  [[nodiscard]] std::size_t get_epoch_count() const { return epochs_.size(); }

 private:
  struct EpochRecord {
    LogPosition parent;
    std::optional<Loss> allowed_loss;
    BatchIndex savable_batch = 0;  // The last one that was committed, or saved by a clean stop.
  };
  struct Commit {
    LogPosition position;
    MonotonicNs time_ns = 0;
  };

  void mark_savable(LogPosition position);
  void advance_history(LogPosition position);
  void begin_recovered_history(Epoch epoch, Loss loss);

  const Scheduler& scheduler_;
  std::function<void(Loss)> on_recovery_;
  std::map<Epoch, EpochRecord> epochs_;
  std::map<LogPosition, BatchRecord> batches_ = {{LogPosition(), BatchRecord()}};
  std::array<std::map<Epoch, BatchIndex>, kGroupSize> stored_batches_;
  std::vector<Commit> commits_;  // Of the committed log, in its order.
  BatchRecord committed_batch_;
  LogPosition committed_position_;
  LogPosition emitted_position_;  // The last one that an emitted packet depends on.
  Epoch recovered_epoch_ = 0;
  Loss allowed_loss_ = Loss::kEverything;
  MonotonicNs loss_end_ns_ = 0;
  std::map<Epoch, Loss> automatic_losses_;
};

}  // namespace ftnat::simulation
