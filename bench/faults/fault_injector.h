// Applies a workload's faults to a local group. Each fault is a sequence on a thread of its own: choose the
// nodes, inject, wait, heal, and wait until the group is protected again.
#pragma once

#include <future>
#include <random>

#include "bench/faults/fault_record.h"
#include "bench/group/local_group.h"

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

  void launch(std::future<void>& task, std::function<void()> function);
  // Throws Cancelled once finish() is called.
  void wait_until(const std::function<bool()>& condition) const;
  void sleep_until(MonotonicNs time) const;
  void wait_until_protected(const std::string& context) const;

  void run_fault(const Fault& fault, std::mt19937_64& random);
  Nodes choose_nodes(FaultTarget target, std::mt19937_64& random) const;
  std::size_t record_start(const Fault& fault, const Nodes& nodes, MonotonicNs time);
  void update_record(std::size_t index, const std::function<void(FaultRecord&)>& update);
  // Returns the index of the fault's record. May replace `nodes` with the node that was stopped.
  std::size_t inject(const Fault& fault, Nodes& nodes, std::mt19937_64& random);
  // Cuts the nodes' outgoing links, and stops them kCrashWindowNs later. Returns the index of the fault's
  // record.
  std::size_t crash_nodes(const Fault& fault, const Nodes& nodes);
  // Arms `point` on `nodes` and returns the first of them that stops there.
  NodeIndex wait_for_stop(const Nodes& nodes, StopPoint point, const std::function<void()>& trigger);
  // Returns once the nodes have followed, or after 200 ms: one may be paused or down.
  void set_log_blocked(const Nodes& nodes, bool is_blocked);
  void request_switchover(const Fault& fault, NodeIndex node, std::size_t record_index);
  void set_impairment(const Fault& fault, NodeIndex node, bool is_active, std::mt19937_64& random);
  void heal(const Fault& fault, const Nodes& nodes, std::mt19937_64& random);
  void replace_process(NodeIndex node, FaultDisk disk, std::mt19937_64& random);

  const Workload& workload_;
  LocalGroup& group_;
  FaultCallback report_fault_;
  bool has_sequence_;
  std::atomic<bool> is_cancelled_ = false;
  std::mutex mutex_;  // Guards records_ and the calls of report_fault_.
  std::vector<FaultRecord> records_;
  std::vector<std::future<void>> scheduled_tasks_;
  std::future<void> sequence_task_;
};

}  // namespace ftnat::bench
