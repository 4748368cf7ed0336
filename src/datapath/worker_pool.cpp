#include "datapath/worker_pool.h"

#include <fmt/format.h>

namespace ftnat::datapath {
namespace {

constexpr MonotonicNs kProgressCheckIntervalNs = 5'000'000;

}  // namespace

WorkerPool::WorkerPool(const WorkerEnvironment& environment, std::span<const int> cpus)
    : stall_timeout_ns_(MonotonicNs{environment.config.replication.worker_stall_timeout_ms} * 1'000'000),
      progress_(environment.config.datapath.worker_count) {
  for (std::size_t index = 0; index < progress_.size(); ++index) {
    workers_.push_back(std::make_unique<Worker>(environment, signals, fragments, index));
  }
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    threads_.emplace_back([this, index, cpus] {
      configure_thread(fmt::format("worker-{}", index),
                       cpus.empty() ? cpus : cpus.subspan(index % cpus.size(), 1));
      workers_[index]->run();
    });
  }
}

WorkerPool::~WorkerPool() { set_mode(WorkerMode::kExit); }

void WorkerPool::set_mode(WorkerMode mode) {
  const WorkerSignals::Command command = signals.command;
  if (command.mode == mode) return;
  signals.command = {.mode = mode, .number = command.number + 1};
  for (const auto& worker : workers_) worker->command_event.signal();
}

bool WorkerPool::have_stopped() const {
  const std::uint32_t number = signals.command.load().number;
  return std::ranges::all_of(workers_,
                             [number](const auto& worker) { return worker->stopped_command == number; });
}

bool WorkerPool::check_progress(MonotonicNs now_ns) {
  if (now_ns - progress_check_ns_ < kProgressCheckIntervalNs) return is_progressing_;
  const MonotonicNs elapsed_ns =
      std::min(now_ns - std::exchange(progress_check_ns_, now_ns), 4 * kProgressCheckIntervalNs);
  is_progressing_ = true;
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    Progress& progress = progress_[index];
    const std::uint64_t count = workers_[index]->iteration_count;
    progress = {count, count == progress.iteration_count ? progress.stalled_ns + elapsed_ns : 0};
    is_progressing_ &= progress.stalled_ns < stall_timeout_ns_;
  }
  return is_progressing_;
}

void WorkerPool::run_paused(const std::function<void()>& function) {
  signals.is_pause_requested = true;
  const std::shared_ptr<void> resume(nullptr, [this](void*) { signals.is_pause_requested = false; });
  std::vector<std::unique_lock<std::mutex>> locks;
  locks.reserve(workers_.size());
  for (const auto& worker : workers_) locks.emplace_back(worker->gate);
  function();
}

void WorkerPool::wait_for_running_bursts() {
  for (const auto& worker : workers_) {
    const std::uint64_t count = worker->iteration_count;
    while (worker->iteration_count == count) std::this_thread::sleep_for(std::chrono::microseconds(50));
  }
}

PacketStatistics WorkerPool::get_statistics() const {
  PacketStatistics statistics;
  for (const auto& worker : workers_) {
    const PacketCounters& counters = worker->get_counters();
    statistics.received_count += counters.received.get();
    statistics.emitted_count += counters.emitted.get();
    statistics.created_connection_count += worker->get_created_count();
    statistics.disk_wait_count += worker->get_disk_wait_count();
    statistics.max_snapshot_stall_ns =
        std::max(statistics.max_snapshot_stall_ns, worker->get_max_snapshot_stall_ns());
    for (std::size_t reason = 0; reason < packet::kDropReasonCount; ++reason)
      statistics.drop_counts[reason] += counters.drops[reason].get();
  }
  return statistics;
}

}  // namespace ftnat::datapath
