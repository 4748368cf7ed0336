// Runs a node's tasks, each on a thread of its own. The workers share theirs while their load allows.
#pragma once

#include "base/polling_threads.h"
#include "base/thread_cpu_clock.h"
#include "node/node_components.h"
#include "node/task_thread.h"

namespace ftnat::node {

class NodeThreads {
 public:
  // Binds each clock to the thread of its task.
  NodeThreads(NodeComponents& components, ThreadCpuClock& replay_cpu_clock,
              ThreadCpuClock& operator_cpu_clock);
  ~NodeThreads();

  // Returns once the threads of `kind`, which is not kWorker, have ended.
  void stop(NamedTask::Kind kind) { threads_.erase(kind); }

 private:
  std::optional<PollingThreads> worker_threads_;
  std::multimap<NamedTask::Kind, std::jthread> threads_;
};

}  // namespace ftnat::node
