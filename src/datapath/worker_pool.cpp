#include "datapath/worker_pool.h"

namespace ftnat::datapath {

WorkerPool::WorkerPool(const WorkerEnvironment& environment, std::size_t fragment_shard_count)
    : node_id_(environment.random()),
      link_feedback_(environment.network),
      fragments_(environment.random(), environment.self, fragment_shard_count),
      diagnostics_(environment.state.layout.max_connections, environment.config.datapath.worker_count,
                   node_id_) {
  for (std::size_t index = 0; index < environment.config.datapath.worker_count; ++index) {
    workers_.push_back(std::make_unique<Worker>(environment, link_feedback_, fragments_, reset_times_,
                                                diagnostics_, node_id_, index));
    stall_detectors_.emplace_back(workers_.back()->get_step_counter());
  }
}

WorkerPool::Delays WorkerPool::measure_delays(MonotonicNs now_ns) {
  // Each sample takes a cache line from every worker.
  constexpr MonotonicNs kSampleIntervalNs = kMillisecondNs;
  if (now_ns < next_sample_ns_) return delays_;
  next_sample_ns_ = now_ns + kSampleIntervalNs;
  delays_ = {};
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    delays_.stall_ns = std::max(delays_.stall_ns, stall_detectors_[index].measure_stall_ns(now_ns));
    delays_.request_ns = std::max(delays_.request_ns, workers_[index]->get_request_delay_ns());
  }
  return delays_;
}

bool WorkerPool::drain_workers(MonotonicNs now_ns) {
  if (!std::exchange(is_draining_, true)) {
    for (const auto& worker : workers_) worker->request_drain(now_ns);
  }
  return std::ranges::all_of(workers_, &Worker::is_drained);
}

PacketStatistics WorkerPool::get_statistics() const {
  PacketStatistics statistics;
  for (const auto& worker : workers_) {
    const PacketCounters& counters = worker->get_counters();
    statistics.received_count += counters.received.get();
    statistics.emitted_count += counters.emitted.get();
    statistics.created_connection_count += worker->get_server().get_executor().get_created_count();
    statistics.disk_wait_count += worker->get_server().get_executor().get_disk_wait_count();
    statistics.remote_request_count += worker->get_server().get_remote_request_count();
    statistics.outbound_message_count += worker->get_server().get_outbound_message_count();
    for (std::size_t reason = 0; reason < packet::kDropReasonCount; ++reason)
      statistics.drop_counts[reason] += counters.drops[reason].get();
    statistics.drop_counts[static_cast<std::size_t>(packet::DropReason::kTransmitFailed)] +=
        worker->get_queue().get_unresolved_frame_count();
    const std::uint64_t overflow_count = worker->get_queue().count_overflow_frames();
    statistics.received_count += overflow_count;
    statistics.drop_counts[static_cast<std::size_t>(packet::DropReason::kReceiveOverflow)] += overflow_count;
  }
  return statistics;
}

}  // namespace ftnat::datapath
