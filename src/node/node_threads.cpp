#include "node/node_threads.h"

namespace ftnat::node {
namespace {

// A worker with spare time offers its CPU this often, to the workers of another node on the same machine.
constexpr MonotonicNs kIdleYieldIntervalNs = 50'000;

void run_worker(datapath::Worker& worker, const std::stop_token& stop_token) {
  const std::stop_callback on_stop(stop_token, [&worker] {
    worker.wake();
    worker.get_queue().wake();
  });
  MonotonicNs next_yield_ns = 0;
  const auto yield_if_due = [&](MonotonicNs now_ns) {
    if (now_ns < next_yield_ns) return;
    std::this_thread::yield();
    next_yield_ns = get_monotonic_ns() + kIdleYieldIntervalNs;
  };
  while (!stop_token.stop_requested()) {
    const MonotonicNs now_ns = get_monotonic_ns();
    const auto delay_us = static_cast<std::uint32_t>(convert_to_whole_us(worker.step(now_ns) - now_ns));
    switch (worker.get_wait_reason()) {
      case datapath::WaitReason::kNone:
        if (worker.may_yield()) yield_if_due(get_monotonic_ns());
        break;
      case datapath::WaitReason::kBusyPoll:
        _mm_pause();
        yield_if_due(now_ns);
        break;
      case datapath::WaitReason::kFrames:
        worker.get_queue().wait_for_frames(delay_us);
        break;
      case datapath::WaitReason::kCommand:
        worker.get_wakeup().wait_for(std::chrono::microseconds(delay_us));
        break;
    }
  }
}

// Worker `index` runs on one of `cpus`, if there are any.
std::jthread start_worker_thread(datapath::Worker& worker, const std::string& name, std::span<const int> cpus,
                                 std::size_t index) {
  return std::jthread([&worker, name, cpus, index](const std::stop_token& stop_token) {
    configure_thread(name, cpus.empty() ? cpus : cpus.subspan(index % cpus.size(), 1));
    run_worker(worker, stop_token);
  });
}

}  // namespace

NodeThreads::NodeThreads(NodeComponents& components, ThreadCpuClock& replay_cpu_clock,
                         ThreadCpuClock& operator_cpu_clock) {
  using Kind = NamedTask::Kind;
  const config::NodeConfig& node = components.config.nodes[components.self];
  for (const auto& [name, task, kind] : components.list_tasks()) {
    if (const std::size_t index = threads_.size(); kind == Kind::kWorker) {
      threads_.emplace(
          kind, start_worker_thread(components.workers.get_worker(index), name, node.worker_cpus, index));
      continue;
    }
    std::function<void()> prepare_thread;
    if (kind == Kind::kReplay)
      prepare_thread = [&replay_cpu_clock] { replay_cpu_clock.bind_calling_thread(); };
    if (kind == Kind::kOperator)
      prepare_thread = [&operator_cpu_clock] { operator_cpu_clock.bind_calling_thread(); };
    if (kind == Kind::kDiskSnapshot) prepare_thread = lower_thread_priority;
    threads_.emplace(kind, start_task_thread(task, name,
                                             kind == Kind::kLink     ? node.link_cpus
                                             : kind == Kind::kReplay ? node.replay_cpus
                                                                     : std::vector<int>(),
                                             prepare_thread));
  }
}

// The threads end in parallel.
NodeThreads::~NodeThreads() {
  for (auto& [kind, thread] : threads_) thread.request_stop();
}

}  // namespace ftnat::node
