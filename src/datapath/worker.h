// One worker. A step receives a burst, translates it, and transmits what the EmitPermission allows.
#pragma once

#include "base/clock.h"
#include "base/task.h"
#include "config/config.h"
#include "datapath/group_clock.h"
#include "datapath/link_feedback.h"
#include "datapath/load_shedder.h"
#include "datapath/worker_control.h"
#include "nat/pool/idle_reserver.h"
#include "nat/state/sweeper.h"

namespace ftnat::datapath {

struct WorkerEnvironment {
  const config::Config& config;
  nat::NatState& state;
  log::Sequencer& sequencer;
  port::QueueSet& queues;
  group::PeerNetwork& network;
  const Clock& clock;
  RandomSource random;
  const EmitPermission& permission;
  const GroupClock& group_clock;
};

// What a worker waits for until its next step. Its thread chooses by this how to spend the time.
enum class WaitReason : std::uint8_t {
  kNone,      // There may be more work.
  kBusyPoll,  // Frames, which arrived less than datapath.busy_poll_us ago.
  kPause,     // The end of a WorkerPause.
  kFrames,    // Frames; a step should follow their arrival at once.
  kCommand,   // Task::wake(), or the time of the next step.
};

class Worker final : public Task {
 public:
  Worker(const WorkerEnvironment& environment, const WorkerControl& control, LinkFeedback& link_feedback,
         nat::FragmentCache& fragments, std::size_t index);

  // Never blocks.
  MonotonicNs step(MonotonicNs now_ns) override;
  // For whoever runs the task.
  [[nodiscard]] WaitReason get_wait_reason() const { return wait_reason_; }
  [[nodiscard]] port::PortQueue& get_queue() { return port_; }

  // Any thread may call the rest.
  [[nodiscard]] const PacketCounters& get_counters() const { return counters_; }
  [[nodiscard]] std::uint64_t get_created_count() const { return executor_.get_created_count(); }
  [[nodiscard]] std::uint64_t get_disk_wait_count() const { return executor_.get_disk_wait_count(); }
  // The most time that one burst, with its expiry step, has spent on the pre-images of snapshots.
  [[nodiscard]] MonotonicNs get_max_snapshot_stall_ns() const { return max_snapshot_stall_ns_.get(); }
  // The last command under which this worker has stopped, with all of its records in its stream.
  [[nodiscard]] std::uint32_t get_stopped_command() const { return stopped_command_; }
  // Advances at least every 20 ms unless the worker is stalled.
  [[nodiscard]] const Counter& get_step_counter() const { return step_count_; }
  // Identifies the burst for which the worker is using the state or its stream now, if any.
  [[nodiscard]] std::optional<std::uint64_t> get_running_burst() const;

 private:
  struct Wait {
    WaitReason reason = WaitReason::kNone;
    MonotonicNs timeout_ns = 0;
  };

  // Calls function(), which may use the state and the stream. Returns false instead during a WorkerPause.
  template <class Function>
  bool run_burst(const Function& function);
  Wait stand_by(WorkerCommand command);
  // One step as the primary.
  Wait serve(WorkerCommand command, MonotonicNs now_ns);
  [[nodiscard]] bool may_receive(MonotonicNs now_ns);
  // Returns whether there was work.
  bool process_input(MonotonicNs now_ns);
  std::size_t receive_frames();
  void report_backlog(std::size_t burst_size, MonotonicNs now_ns);
  void report_records();
  void flush_output();

  const WorkerControl& control_;
  const EmitPermission& permission_;
  const Clock& clock_;
  const GroupClock& group_clock_;
  LinkFeedback& link_feedback_;
  port::PortQueue& port_;
  const bool holds_all_;
  WaitReason wait_reason_ = WaitReason::kNone;
  std::uint32_t command_number_ = 0;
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
  std::uint64_t reported_bytes_ = 0;

  // Sequentially consistent: it publishes the worker's last records.
  alignas(kCacheLineBytes) std::atomic<std::uint32_t> stopped_command_{0};
  // Odd during a burst. The store that begins one is sequentially consistent, like pause_count: either the
  // worker sees a new pause, or the pause sees the burst.
  std::atomic<std::uint64_t> burst_sequence_{0};
  Counter step_count_;
};

}  // namespace ftnat::datapath
