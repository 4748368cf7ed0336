// Applies batches to a state in the recorded order, on any number of threads. It installs the policies of the
// policy batches, and passes each state record to a function: one that runs its input (replayer.h), or one
// that stores its rows (row_loader.h).
//
// Subscribers are divided among lanes, and a thread runs one lane at a time. A record runs when its
// subscriber, and its address if it has a pool access, have reached the recorded sequence numbers. A lane
// never waits for another: it defers the few records whose turn has not come, and one thread runs those last.
#pragma once

#include <future>

#include "nat/state/state.h"
#include "recovery/record_prefetcher.h"

namespace ftnat::recovery {

struct ReplayOptions {
  std::size_t thread_count = 1;    // At most; a short log uses fewer.
  std::vector<int> cpus;           // For the threads other than the caller's. Empty: not pinned.
  bool uses_idle_workers = false;  // Divides the work even for one thread.
};

// Applies a record whose turn has come. Returns false if it does not fit the state.
using RecordFunction = bool (*)(nat::NatState& state, const LoggedRecord& record, std::size_t writer);

class LogApplier {
 public:
  LogApplier(nat::NatState& state, RecordFunction apply_record)
      : state_(state), apply_record_(apply_record) {}

  // `batches` are consecutive and follow the state. Returns false if a record or a policy batch does not fit
  // the state, which is then unusable. Traffic counters are left to fold_counters().
  bool apply_batches(std::span<const log::BatchView> batches, const ReplayOptions& options = {});
  // Does the slow part of applying the policy batch that follows the state, and changes nothing that the
  // workers read. apply_batches() does it otherwise.
  void compile_policy(log::BatchView batch);
  // The state records executed since construction.
  [[nodiscard]] std::uint64_t get_record_count() const { return record_count_; }

 private:
  // In the order of their batches.
  struct alignas(kCacheLineBytes) RecordList : std::vector<LoggedRecord> {};
  // The records of consecutive batches of a round.
  struct Division {
    std::vector<RecordList> lane_records;
    std::vector<Bytes> rule_records;
  };
  struct Lane {
    RecordList waiting;  // Of the current batch: its streams are not ordered.
    RecordList deferred;
  };

  bool apply_policy_batch(log::BatchView batch);
  // Starts to compile the staged rules, once they are complete, on another thread. So replay, and the disk
  // log behind it, goes on until their policy batch, and a takeover before that does not wait for them.
  nat::RuleCompiler::Result compile_staged_rules();
  bool apply_round(std::span<const log::BatchView> batches, std::size_t size_bytes,
                   const ReplayOptions& options);
  // Each of these four returns false if a record is invalid.
  bool divide_records(std::span<const log::BatchView> batches, std::size_t lane_count,
                      Division& division) const;
  bool execute_records(std::span<LoggedRecord> records, Lane& lane, std::size_t writer);
  bool execute_waiting_records(Lane& lane, std::size_t writer);
  bool execute_deferred_records(std::span<Lane> lanes);
  [[nodiscard]] bool is_ready(nat::RowRecordView record) const;

  nat::NatState& state_;
  const RecordFunction apply_record_;
  std::vector<Division> divisions_;
  std::vector<Lane> lanes_;
  LogPosition compiled_position_;
  std::shared_ptr<nat::Policy>
      compiled_policy_;  // Of the batch at compiled_position_. Null if it is invalid.
  std::uint64_t record_count_ = 0;
};

}  // namespace ftnat::recovery
