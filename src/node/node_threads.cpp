#include "node/node_threads.h"

#include "base/heap_reserve.h"

namespace ftnat::node {
namespace {

// A node that fetches forwards nothing, so its streams have the CPUs of a load. A primary replays nothing.
std::jthread start_stream_thread(Task& task, const std::string& name, NamedTask::Kind kind,
                                 const NodeComponents& components) {
  const config::NodeConfig& node = components.config.nodes[components.self];
  std::vector<int> cpus = components.environment.load_threads.cpus;
  if (kind == NamedTask::Kind::kBulkStream && !node.service_cpus.empty()) {
    cpus = node.service_cpus;
    cpus.insert(cpus.end(), node.replay_cpus.begin(), node.replay_cpus.end());
  }
  return start_task_thread(task, name, std::move(cpus), lower_thread_priority);
}

}  // namespace

NodeThreads::NodeThreads(NodeComponents& components, ThreadCpuClock& replay_cpu_clock,
                         ThreadCpuClock& operator_cpu_clock) {
  using Kind = NamedTask::Kind;
  const config::NodeConfig& node = components.config.nodes[components.self];
  std::vector<PolledTask*> workers;
  for (std::size_t index = 0; index < components.workers.get_worker_count(); ++index)
    workers.push_back(&components.workers.get_worker(index));
  worker_threads_.emplace(
      workers,
      PollingThreads::Options{"worker", node.worker_cpus, components.config.datapath.busy_poll_us == 0,
                              components.environment.sleep_cost_ns, kHeapReserveBytes});
  for (const auto& [name, task, kind] : components.list_tasks()) {
    if (kind == Kind::kWorker) continue;
    std::function<void()> prepare_thread;
    if (kind == Kind::kReplay) {
      prepare_thread = [&replay_cpu_clock] {
        replay_cpu_clock.bind_calling_thread();
        shorten_time_slice();  // A takeover waits for its wake-up.
      };
    }
    if (kind == Kind::kOperator)
      prepare_thread = [&operator_cpu_clock] { operator_cpu_clock.bind_calling_thread(); };
    if (kind == Kind::kLink) {
      prepare_thread = [] {
        minimize_timer_slack();
        shorten_time_slice();
        thread_local const HeapReserve heap_reserve(kHeapReserveBytes);
      };
    }
    // First packets or the group's protection wait for these threads, and each write to the disk wakes its
    // thread several times.
    if (kind == Kind::kDispatch || kind == Kind::kDiskLog || kind == Kind::kDiskSnapshot)
      prepare_thread = shorten_time_slice;
    if (kind == Kind::kFetchStream || kind == Kind::kBulkStream) {
      threads_.emplace(kind, start_stream_thread(task, name, kind, components));
      continue;
    }
    threads_.emplace(kind, start_task_thread(task, name,
                                             kind == Kind::kLink     ? node.link_cpus
                                             : kind == Kind::kReplay ? node.replay_cpus
                                                                     : std::vector<int>(),
                                             prepare_thread));
  }
}

// The threads end in parallel.
NodeThreads::~NodeThreads() {
  worker_threads_->request_stop();
  for (auto& [kind, thread] : threads_) thread.request_stop();
}

}  // namespace ftnat::node
