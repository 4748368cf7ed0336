// One worker thread: receives a burst, translates it, and transmits what output commit and the lease allow.
#pragma once

#include "base/event.h"
#include "config/config.h"
#include "datapath/load_shedder.h"
#include "group/peer_network.h"
#include "nat/pool/idle_reserver.h"
#include "nat/state/sweeper.h"

namespace ftnat::datapath {

enum class WorkerMode : std::uint8_t {
  kStandby,  // Discards what arrives.
  kDiscard,  // The same, but the worker has stopped only once its queue is empty.
  kBuffer,   // Leaves what arrives in the port, for a switchover to this node.
  kRun,
  kDrain,  // Runs until its queue has been empty for a while and no frame is held; then like kBuffer.
  kExit,
};

// What the other threads tell all workers. Each cache line has fields that change at a similar rate.
struct WorkerSignals {
  struct alignas(8) Command {
    WorkerMode mode = WorkerMode::kStandby;
    std::uint8_t reserved[3] = {};
    std::uint32_t number = 0;
  };

  [[nodiscard]] GroupTimeMs get_group_time(MonotonicNs now_ns) const {
    return (now_ns + clock_offset_ns) / 1'000'000;
  }

  alignas(kCacheLineBytes) std::atomic<Command> command{Command{}};
  std::atomic<bool> is_pause_requested{false};
  std::atomic<Epoch> epoch{0};
  std::atomic<Epoch> fenced_epoch{0};  // The port's far end has confirmed the fence at this epoch.
  std::atomic<MonotonicNs> clock_offset_ns{0};
  std::atomic<MonotonicNs> emit_deadline_ns{0};
  // A worker had a backlog recently. Packets then wait in its queue anyway, so the link thread seals fewer,
  // larger batches and sleeps in between (journal/link-batching.md).
  Relaxed<MonotonicNs> backlog_end_ns;
  alignas(kCacheLineBytes) std::atomic<BatchIndex> committed_batch{0};
  // See StateHost::set_durable_batch.
  alignas(kCacheLineBytes) std::atomic<BatchIndex> durable_batch{0};
  alignas(kCacheLineBytes) std::atomic<bool> is_link_asleep{false};
};

struct WorkerEnvironment {
  const config::Config& config;
  nat::NatState& state;
  log::Sequencer& sequencer;
  port::QueueSet& queues;
  group::PeerNetwork& network;
};

class Worker {
 public:
  Worker(const WorkerEnvironment& environment, WorkerSignals& signals, nat::FragmentCache& fragments,
         std::size_t index);

  // Returns in WorkerMode::kExit.
  void run();

  // Other threads use the rest.
  [[nodiscard]] const PacketCounters& get_counters() const { return counters_; }
  [[nodiscard]] std::uint64_t get_created_count() const { return executor_.get_created_count(); }
  [[nodiscard]] std::uint64_t get_disk_wait_count() const { return executor_.get_disk_wait_count(); }
  // The most time that one burst, with its expiry step, has spent on the pre-images of snapshots.
  [[nodiscard]] MonotonicNs get_max_snapshot_stall_ns() const { return max_snapshot_stall_ns_.get(); }

  Event command_event;
  // The last command under which this worker has stopped, with all of its records in its stream.
  alignas(kCacheLineBytes) std::atomic<std::uint32_t> stopped_command{0};
  // Held while the worker uses the state.
  alignas(kCacheLineBytes) std::mutex gate;
  // Advances at least every 20 ms unless the worker is stalled, and never while it holds the gate.
  std::atomic<std::uint64_t> iteration_count{0};

 private:
  void stand_by(WorkerSignals::Command command);
  // One iteration as the primary. Returns whether a drain is complete.
  bool serve(bool is_draining);
  [[nodiscard]] bool may_emit(MonotonicNs now_ns) const;
  [[nodiscard]] bool may_receive(MonotonicNs now_ns);
  // Returns whether there was work.
  bool process_input(MonotonicNs now_ns);
  std::size_t receive_frames();
  void report_backlog(std::size_t burst_size, MonotonicNs now_ns);
  void flush_output();
  void wake_link_thread();

  WorkerSignals& signals_;
  port::PortQueue& port_;
  group::PeerNetwork& network_;
  const bool holds_all_;
  const MonotonicNs busy_poll_ns_;
  PacketCounters counters_;
  Relaxed<MonotonicNs> max_snapshot_stall_ns_;
  nat::Executor executor_;
  nat::Sweeper sweeper_;
  nat::IdleReserver reserver_;
  OutputQueue output_;
  LoadShedder shedder_;
  BurstProcessor processor_;
  std::array<Frame, kMaxBurstSize> frames_;
  double mean_burst_size_ = 0;
  MonotonicNs last_frame_ns_ = 0;
  GroupTimeMs traffic_flush_ms_ = 0;
  std::uint64_t announced_bytes_ = 0;
};

}  // namespace ftnat::datapath
