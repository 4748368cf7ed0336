// Applies batches to a state in the recorded order, on any number of threads. It installs the policies of the
// policy batches. Of a state record it stores the logged rows (plain_records.h, row_loader.h), or passes it
// to a function that executes its input (replayer.h).
//
// Subscribers are divided among lanes, and a thread runs one lane at a time. A record runs when its
// subscriber, its connection and the address of its pool access have reached the sequence numbers that it has
// of them. An insertion runs when every batch in which its slot may have been freed is complete. A lane never
// waits for another: it defers the few records whose turn has not come, and one thread runs those last.
#pragma once

#include <future>
#include <unordered_set>

#include "nat/state/state.h"
#include "recovery/record_group.h"

namespace ftnat::recovery {

struct ReplayOptions {
  std::size_t thread_count = 1;   // At most; a short log uses fewer.
  std::vector<int> cpus;          // For the threads other than the caller's. Empty: not pinned.
  bool always_divides = false;    // Into lanes, even for one thread.
  bool has_low_priority = false;  // For a load on the workers' CPUs, which another node may share.
  // Beyond thread_count, and only for a LogApplier. See ThreadPool::run_tasks().
  std::size_t borrowed_thread_count = 0;
  std::vector<int> borrowed_cpus;

  // Returns function(). With has_low_priority it runs on a thread that has that and `cpus`, which the threads
  // that it starts inherit.
  template <class Function>
  auto call_at_priority(Function function) const {
    if (!has_low_priority) return function();
    return std::async(std::launch::async,
                      [&] {
                        configure_thread("load", cpus);
                        lower_thread_priority();
                        return function();
                      })
        .get();
  }
};

// Applies a record whose turn has come. Returns false if it does not fit the state.
using RecordFunction = bool (*)(nat::NatState& state, const LoggedRecord& record, std::size_t writer);

class LogApplier {
 public:
  // Stores the rows of every record, on threads that end with it.
  explicit LogApplier(nat::NatState& state)
      : state_(state), own_pool_(std::in_place, "load", state.get_writer_count()), pool_(*own_pool_) {}
  // Of the groups of records with the state's rules ID, one in execution_interval goes to execute_record.
  LogApplier(nat::NatState& state, RecordFunction execute_record, unsigned execution_interval)
      : state_(state),
        pool_(state.replay_pool),
        execute_record_(execute_record),
        execution_interval_(execution_interval) {}

  // `batches` are consecutive and follow the state. Returns false if a record or a policy batch does not fit
  // the state, which is then unusable. Traffic counters are left to fold_counters().
  bool apply_batches(std::span<const log::BatchView> batches, const ReplayOptions& options = {});
  // Does the slow part of applying the policy batch that follows the state, and changes nothing that the
  // workers read. apply_batches() does it otherwise.
  void compile_policy(log::BatchView batch);
  // The state records applied since construction.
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
    // Their later batches are deferred too: a row's sequence number identifies a record only within its
    // batch.
    std::unordered_set<std::uint32_t> deferred_subscribers;
    SubscriberFilter pending_subscribers;  // Those of `waiting` and `deferred`.
    unsigned group_count = 0;              // Modulo execution_interval_.
  };

  bool apply_policy_batch(log::BatchView batch);
  // Starts to compile the staged rules, once they are complete, on another thread. So replay, and the disk
  // log behind it, goes on until their policy batch, and a takeover before that does not wait for them.
  nat::RuleCompiler::Result compile_staged_rules();
  [[nodiscard]] std::size_t get_max_round_bytes(const log::BatchHeader& header,
                                                std::size_t thread_count) const;
  bool apply_round(std::span<const log::BatchView> batches, std::size_t size_bytes,
                   const ReplayOptions& options);
  std::span<LoggedRecord> join_lane_records(std::span<Division> divisions, std::size_t lane_index,
                                            std::size_t writer);
  // Each of these five returns false if a record is invalid.
  bool divide_records(std::span<const log::BatchView> batches, std::size_t lane_count,
                      Division& division) const;
  bool execute_records(std::span<LoggedRecord> records, Lane& lane, std::size_t writer);
  bool execute_group(const RecordGroup& group, Lane& lane, std::size_t writer);
  bool execute_waiting_records(Lane& lane, std::size_t writer);
  bool execute_deferred_records(std::span<Lane> lanes);
  [[nodiscard]] bool is_slot_ready(const LoggedRecord& logged) const;
  [[nodiscard]] bool is_ready(const LoggedRecord& logged) const;

  nat::NatState& state_;
  std::optional<ThreadPool> own_pool_;
  ThreadPool& pool_;
  const RecordFunction execute_record_ = nullptr;
  const unsigned execution_interval_ = 1;
  bool may_execute_ = false;            // The records of the present round.
  BatchIndex last_complete_batch_ = 0;  // As every lane may assume.
  std::vector<Division> divisions_;
  std::vector<Lane> lanes_;
  // By writer: the records of the lane that it runs, from all divisions.
  std::vector<RecordList> joined_records_{state_.get_writer_count()};
  LogPosition compiled_position_;
  std::shared_ptr<nat::Policy>
      compiled_policy_;  // Of the batch at compiled_position_. Null if it is invalid.
  std::uint64_t record_count_ = 0;
};

}  // namespace ftnat::recovery
