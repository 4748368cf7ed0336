// Moves a state that is ready to run to a later snapshot, and keeps it ready to run: only the rows that
// differ are stored and linked again. So a cold replica's takeover has no index to rebuild.
//
// The rows are stored as a batch would store them, so a snapshot that is being taken of the state stays
// valid.
#pragma once

#include "log/batch_log.h"
#include "nat/state/row_links.h"
#include "recovery/log_applier.h"
#include "recovery/snapshot_reader.h"

namespace ftnat::recovery {

class SnapshotDiff {
 public:
  // Returns the threads for the next few milliseconds of work.
  using StepCallback = std::function<const ReplayOptions&()>;

  explicit SnapshotDiff(nat::NatState& state) : state_(state) {}

  // Compares `snapshot` with the state, which it only reads. The snapshot is a full one, or an increment of
  // the one that the state holds; it must outlive apply(). Throws SnapshotError if it is invalid.
  void compute(Bytes snapshot, std::size_t thread_count);
  [[nodiscard]] const SnapshotInfo& get_info() const { return info_; }
  // The rows that differ, without the counters.
  [[nodiscard]] std::size_t count_changes() const;

  // Tells the snapshot's policy which ones it replaces: the state's, and those that `log` has after
  // state_batch. The workers need that while the policy is not on two disks.
  void link_policy(const log::BatchLog& log, BatchIndex state_batch);

  // No row has changed since compute() began, the counters are folded, and no other writer runs. Returns
  // false if the rows contradict each other; the state is then unusable.
  bool apply(const StepCallback& start_step);

 private:
  static constexpr std::size_t kTableCount = nat::kTableCount;
  struct Change {
    std::uint32_t slot;
    const std::uint8_t* row;  // In the snapshot, or all zeros.
  };
  using ChangeLists = std::array<std::vector<Change>, kTableCount>;
  class SlotSet;
  using SlotSets = std::array<std::unique_ptr<SlotSet>, kTableCount>;

  bool compare_chunk(Bytes payload, const SlotSets& seen_slots);
  void find_absent_rows(const SlotSets& seen_slots);
  // Calls process(slot, before, after, thread_index) for each change, with the lines of `before` or `after`
  // prefetched.
  template <class Table, class Process>
  bool process_changes(Table& table, std::span<const Change> changes, bool prefetches_before,
                       const StepCallback& start_step, Process process);
  bool unlink_table(nat::TableIndex table_index, const StepCallback& start_step);
  bool link_table(nat::TableIndex table_index, const StepCallback& start_step);
  void restore_counters(const StepCallback& start_step);

  nat::NatState& state_;
  SnapshotInfo info_;
  std::shared_ptr<nat::Policy> policy_;  // Null if the state has it already.
  nat::StagedRules staged_rules_;
  std::mutex mutex_;                        // Needed only while the threads of compute() run.
  ChangeLists changes_ GUARDED_BY(mutex_);  // By table index.
  std::vector<Bytes> counter_payloads_ GUARDED_BY(mutex_);
};

}  // namespace ftnat::recovery
