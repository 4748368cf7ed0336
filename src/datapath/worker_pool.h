// The worker threads, and the ways to start, stop and pause them together.
#pragma once

#include "datapath/worker.h"

namespace ftnat::datapath {

struct PacketStatistics {
  std::uint64_t received_count = 0;
  std::uint64_t emitted_count = 0;
  std::uint64_t created_connection_count = 0;
  std::uint64_t disk_wait_count = 0;
  MonotonicNs max_snapshot_stall_ns = 0;
  std::array<std::uint64_t, packet::kDropReasonCount> drop_counts{};
};

class WorkerPool {
 public:
  WorkerPool(const WorkerEnvironment& environment, std::span<const int> cpus);
  ~WorkerPool();

  // Only the link thread calls these four.
  void set_mode(WorkerMode mode);
  [[nodiscard]] WorkerMode get_mode() const { return signals.command.load().mode; }
  // Whether every worker has stopped in the current mode.
  [[nodiscard]] bool have_stopped() const;
  // Whether every worker has made progress within the stall timeout. Time that the caller lost does not
  // count.
  bool check_progress(MonotonicNs now_ns);

  // Calls function() while no worker uses the state.
  void run_paused(const std::function<void()>& function);
  // Returns once every burst that was running at the call has ended. Delays no worker.
  void wait_for_running_bursts();
  [[nodiscard]] PacketStatistics get_statistics() const;

  WorkerSignals signals;
  nat::FragmentCache fragments;

 private:
  struct Progress {
    std::uint64_t iteration_count = 0;
    MonotonicNs stalled_ns = 0;
  };

  MonotonicNs stall_timeout_ns_;
  MonotonicNs progress_check_ns_ = 0;
  bool is_progressing_ = true;
  std::vector<Progress> progress_;
  std::vector<std::unique_ptr<Worker>> workers_;
  std::vector<std::jthread> threads_;
};

}  // namespace ftnat::datapath
