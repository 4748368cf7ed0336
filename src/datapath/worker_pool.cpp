#include "datapath/worker_pool.h"

namespace ftnat::datapath {

WorkerPool::WorkerPool(const WorkerEnvironment& environment, NodeIndex node_index,
                       std::size_t fragment_shard_count)
    : link_feedback_(environment.network),
      fragments_(environment.random(), node_index, fragment_shard_count) {
  const MonotonicNs stall_timeout_ns =
      convert_ms_to_ns(environment.config.replication.worker_stall_timeout_ms);
  for (std::size_t index = 0; index < environment.config.datapath.worker_count; ++index) {
    workers_.push_back(std::make_unique<Worker>(environment, control_, link_feedback_, fragments_, index));
    stall_detectors_.emplace_back(workers_.back()->get_step_counter(), stall_timeout_ns);
  }
}

void WorkerPool::set_mode(WorkerMode mode) {
  const WorkerCommand command = control_.command;
  if (command.mode == mode) return;
  control_.command = {.mode = mode, .number = command.number + 1};
  for (const auto& worker : workers_) worker->wake();
}

bool WorkerPool::have_stopped() const {
  const std::uint32_t number = control_.command.load().number;
  return std::ranges::all_of(
      workers_, [number](const auto& worker) { return worker->get_stopped_command() == number; });
}

bool WorkerPool::check_progress(MonotonicNs now_ns) {
  bool is_progressing = true;
  for (StallDetector& detector : stall_detectors_) is_progressing &= detector.check_progress(now_ns);
  return is_progressing;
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

RunningBursts::RunningBursts(const WorkerPool& workers) {
  for (const auto& worker : workers.workers_) {
    if (const auto id = worker->get_running_burst()) bursts_.push_back({worker.get(), *id});
  }
}

bool RunningBursts::have_ended() const {
  return std::ranges::none_of(
      bursts_, [](const Burst& burst) { return burst.worker->get_running_burst() == burst.id; });
}

RunningBursts WorkerPause::begin_pause(WorkerPool& workers) {
  ++workers.control_.pause_count;
  return RunningBursts(workers);
}

}  // namespace ftnat::datapath
