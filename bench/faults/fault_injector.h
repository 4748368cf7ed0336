// Applies a workload's faults to a local group. Each fault is a sequence on a thread of its own: choose the
// nodes, inject, wait, heal, and wait until the group is protected again.
#pragma once

#include <future>
#include <random>

#include "bench/faults/fault_record.h"
#include "bench/faults/rolling_change.h"

namespace ftnat::bench {

// Sets the start-up options of the nodes that `faults` need. Throws InputError if the group cannot
// have one of them.
void prepare_group(const std::vector<Fault>& faults, LocalGroup& group);

class FaultInjector {
 public:
  // Called at the start of each fault, by one thread at a time, in the order of finish()'s result.
  using FaultCallback = std::function<void(const FaultRecord&)>;

  // Copies the data directories if a fault restarts a node with a stale disk.
  FaultInjector(const Workload& workload, LocalGroup& group, FaultCallback report_fault);
  ~FaultInjector() { is_cancelled_ = true; }

  // Each at_s is counted from period_start.
  void start(MonotonicNs period_start);
  // Whether sequential faults remain. Throws if a fault could not be applied.
  bool has_pending_sequence();
  // Abandons the faults that have not started or healed, and returns those that started.
  std::vector<FaultRecord> finish();

 private:
  struct Cancelled {};
  using Nodes = std::vector<NodeIndex>;

  // One fault, from the choice of its nodes until it has healed.
  struct ActiveFault {
    const Fault& fault;
    std::mt19937_64& random;
    Nodes nodes;
    std::size_t record_index = 0;
  };

  void launch(std::future<void>& task, std::function<void()> function);
  // Throws Cancelled once finish() is called.
  void wait_until(const std::function<bool()>& condition, MonotonicNs interval_ns = kMillisecondNs) const;
  void sleep_until(MonotonicNs time) const;
  void wait_until_protected();
  // The same, and then sets protected_at in the records with these indexes.
  void record_protection(const std::vector<std::size_t>& record_indexes);

  void run_sequence(std::mt19937_64& random);
  // Returns the index of the fault's record once it has healed.
  std::size_t run_fault(const Fault& fault, std::mt19937_64& random);
  // The nodes that `target` could name at this instant.
  [[nodiscard]] Nodes list_candidates(FaultTarget target) const;
  void choose_nodes(ActiveFault& active);
  void record_start(ActiveFault& active, MonotonicNs time);
  void update_record(std::size_t index, const std::function<void(FaultRecord&)>& update);
  void inject_fault(ActiveFault& active);
  // Cuts the nodes' outgoing links, and stops them kCrashWindowNs later.
  void cut_and_suspend(ActiveFault& active);
  // Arms `point` on `nodes`, calls trigger() and returns the first node that stops there. Returns nothing if
  // should_continue() turns false first.
  std::optional<NodeIndex> wait_for_stop(
      const Nodes& nodes, StopPoint point, const std::function<void()>& trigger,
      const std::function<bool()>& should_continue = [] { return true; });
  void request_switchover(const ActiveFault& active);
  // A reload, or the end of an upgrade.
  void run_command(const ActiveFault& active);
  void wait_for_successor(const ActiveFault& active);
  // Tells the checker from when the fault's nodes cannot have a read lease.
  void declare_silence(const ActiveFault& active);
  void wait_for_duration(const ActiveFault& active, MonotonicNs duration_ns);
  void heal_fault(const ActiveFault& active);
  void restart_node(const ActiveFault& active, NodeIndex node);

  const Workload& workload_;
  LocalGroup& group_;
  RollingChange rolling_change_{group_};
  FaultCallback report_fault_;
  bool has_sequence_;
  std::atomic<bool> is_cancelled_ = false;
  std::atomic<NodeIndex> last_node_ = kGroupSize;  // Of the latest fault.
  std::mutex mutex_;                               // Guards records_ and the calls of report_fault_.
  std::vector<FaultRecord> records_;
  std::vector<std::future<void>> scheduled_tasks_;
  std::future<void> sequence_task_;
};

}  // namespace ftnat::bench
