// Applies batches to a state in the recorded order, on any number of threads. It installs the policies of the
// policy batches, and passes each state record to a function: one that runs its input (replayer.h), or one
// that stores its rows (row_loader.h).
//
// Subscribers are divided among the threads. A record runs when its subscriber, and its address if it has a
// pool access, have reached the recorded sequence numbers; so threads wait for each other only at the port
// pool.
#pragma once

#include <future>

#include "nat/state/state.h"

namespace ftnat::recovery {

struct ReplayOptions {
  std::size_t thread_count = 1;  // At most; a short log uses fewer. They take the writer indexes from 0.
  std::vector<int> cpus;         // For the threads other than the caller's. Empty: not pinned.
  // Each of those threads yields after this many records, since another node's workers may be using `cpus`.
  std::size_t records_per_yield = SIZE_MAX;
};

// Applies a record whose turn has come, and whose subscriber is in range. Returns false if it does not fit
// the state.
using RecordFunction = bool (*)(nat::NatState& state, nat::RowRecordView record, BatchIndex batch,
                                std::size_t writer);

class LogApplier {
 public:
  LogApplier(nat::NatState& state, RecordFunction apply_record)
      : state_(state), apply_record_(apply_record), lanes_(state.get_writer_count()) {}

  // `batches` are consecutive and follow the state. Returns false if a record or a policy batch does not fit
  // the state, which is then unusable. Traffic counters are left to fold_counters().
  bool apply_batches(std::span<const log::BatchView> batches, const ReplayOptions& options = {});
  // Does the slow part of applying the policy batch that follows the state, and changes nothing that the
  // workers read. apply_batches() does it otherwise.
  void compile_policy(log::BatchView batch);
  // The state records executed since construction.
  [[nodiscard]] std::uint64_t get_record_count() const { return record_count_; }

 private:
  struct RecordReference {
    const std::uint8_t* data;
    BatchIndex batch;
  };
  // One thread's share of a round. It first divides a range of the batches among all lanes, then runs its
  // own records of all ranges.
  struct alignas(kCacheLineBytes) Lane {
    struct alignas(kCacheLineBytes) Output : std::vector<RecordReference> {};
    std::size_t index = 0;
    std::vector<Output> outputs;      // By the lane that runs them.
    std::vector<Bytes> rule_records;  // Of its range of the batches.
    std::vector<nat::RowRecordView> waiting;
    BatchIndex batch = 0;  // Of the waiting records.
  };
  enum class Readiness : std::uint8_t { kReady, kWaitsForSubscriber, kWaitsForAddress };

  bool apply_policy_batch(log::BatchView batch);
  // Starts to compile the staged rules, once they are complete, on another thread. So replay, and the disk
  // log behind it, goes on until their policy batch, and a takeover before that does not wait for them.
  nat::RuleCompiler::Result compile_staged_rules();
  bool apply_round(std::span<const log::BatchView> batches, std::size_t size_bytes,
                   const ReplayOptions& options);
  void divide_records(Lane& lane, std::span<const log::BatchView> batches) const;
  bool execute_lane(Lane& lane, std::size_t records_per_yield);
  bool execute_group(Lane& lane, std::span<const RecordReference> group);
  bool execute_waiting_records(Lane& lane);
  [[nodiscard]] Readiness get_readiness(nat::RowRecordView record) const;

  nat::NatState& state_;
  const RecordFunction apply_record_;
  std::vector<Lane> lanes_;
  LogPosition compiled_position_;
  std::shared_ptr<nat::Policy>
      compiled_policy_;                  // Of the batch at compiled_position_. Null if it is invalid.
  std::atomic<bool> has_failed_{false};  // Ends the waits of the other lanes. It orders no data.
  std::size_t round_thread_count_ = 1;
  std::uint64_t record_count_ = 0;
};

}  // namespace ftnat::recovery
