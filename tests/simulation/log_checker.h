// Judges what the nodes store, commit and lease against the promises P1, P2, P5 and P6. Every function throws
// Violation if one is broken. It shares no logic with src/.
#pragma once

#include <array>
#include <optional>

#include "tests/simulation/scheduler.h"

namespace ftnat::simulation {

// What a recovery may cost (docs/guarantees.md, "After a recovery").
enum class Loss : std::uint8_t {
  kUnusedBatches,  // Those that no emitted packet depends on.
  kConnections,    // But their ports stay set aside.
  kEverything,
};

class LogChecker {
 public:
  // on_recovery() is called when a recovered log first commits, with the loss that it may have suffered.
  LogChecker(const Scheduler& scheduler, std::function<void(Loss)> on_recovery)
      : scheduler_(scheduler), on_recovery_(std::move(on_recovery)) {}

  // A primary appends its first batch after `parent`.
  void record_epoch(Epoch epoch, LogPosition parent);
  // `digest` is that of the state which the workers left at `position`.
  void record_digest(LogPosition position, std::uint64_t digest) { digests_[position] = digest; }
  // `node` has reached `position` by replay or from a snapshot.
  void check_digest(NodeIndex node, LogPosition position, std::uint64_t digest) const;
  void record_stored(NodeIndex node, LogPosition position);
  // `end` is the end of the log in which `batch` is committed.
  void record_commit(LogPosition end, BatchIndex batch);
  // A clean stop saves its whole log, committed or not.
  void record_clean_stop(LogPosition position) { mark_savable(position); }
  // `node` has loaded `position` from its disk, or gives it to its audit trail.
  void check_saved(NodeIndex node, LogPosition position) const;
  // The primary of `epoch` may emit until end_ns, in simulated time.
  void record_lease(Epoch epoch, MonotonicNs end_ns);
  // A frame of `epoch` has passed the fence. Its worker last read the clock at checked_ns.
  void check_permission(Epoch epoch, MonotonicNs checked_ns, Epoch fence_epoch) const;
  // That frame depends on required_batch of the log of `node`, which ends at `end`.
  void record_emission(NodeIndex node, LogPosition end, BatchIndex required_batch);
  // An operator has accepted that epochs which start before end_ns may lose records.
  void allow_loss(Loss loss, MonotonicNs end_ns);

  // Whether `epoch` belongs to a history that a recovery abandoned.
  [[nodiscard]] bool is_abandoned(Epoch epoch) const { return epoch < recovered_epoch_; }
  [[nodiscard]] LogPosition get_committed_position() const { return committed_position_; }
  [[nodiscard]] std::size_t get_epoch_count() const { return epochs_.size(); }

 private:
  struct EpochRecord {
    LogPosition parent;
    std::optional<Loss> allowed_loss;
    BatchIndex savable_batch = 0;  // The last one that was committed, or saved by a clean stop.
  };

  // The position of `batch` in the log that ends at `end`.
  [[nodiscard]] LogPosition find_position(LogPosition end, BatchIndex batch) const;
  [[nodiscard]] bool is_prefix(LogPosition position, LogPosition end) const;
  void mark_savable(LogPosition position);
  void advance_history(LogPosition position);
  void begin_recovered_history(Epoch epoch, Loss loss);

  const Scheduler& scheduler_;
  std::function<void(Loss)> on_recovery_;
  std::map<Epoch, EpochRecord> epochs_;
  std::map<LogPosition, std::uint64_t> digests_;
  std::array<std::map<Epoch, BatchIndex>, kGroupSize> stored_batches_;
  std::map<Epoch, MonotonicNs> lease_ends_;  // In the past for a lease that has ended.
  LogPosition committed_position_;
  LogPosition emitted_position_;  // The last one that an emitted packet depends on.
  Epoch recovered_epoch_ = 0;
  Loss allowed_loss_ = Loss::kEverything;
  MonotonicNs loss_end_ns_ = 0;
};

}  // namespace ftnat::simulation
