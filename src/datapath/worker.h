// One worker, on any node. A step receives a burst, judges it, runs requests if the node is the primary, and
// transmits what the EmitPermission allows.
//
//   port --> LoadShedder --> BurstProcessor --steady--> OutputQueue --> port
//                              |        ^
//                            HoldQueue  answers
//                              |        |
//                            RequestClient <--> RequestServer, here or through the link task
#pragma once

#include "base/polled_task.h"
#include "base/stall_detector.h"
#include "datapath/link_feedback.h"
#include "datapath/load_shedder.h"
#include "datapath/request_server.h"
#include "port/stale_queue_detector.h"

namespace ftnat::datapath {

// What a worker waits for until its next step.
enum class WaitReason : std::uint8_t {
  kNone,      // There may be more work.
  kBusyPoll,  // Frames or requests, which arrived less than datapath.busy_poll_us ago.
  kFrames,    // Frames, or PortQueue::wake(); a step should follow either at once.
  kCommand,   // Task::wake(), or the time of the next step.
};

class Worker final : public PolledTask {
 public:
  // node_id is that of the Holder.
  Worker(const WorkerEnvironment& environment, LinkFeedback& link_feedback, nat::FragmentCache& fragments,
         ResetTimes& reset_times, Diagnostics& diagnostics, std::uint64_t node_id, std::size_t index);

  // Never blocks.
  MonotonicNs step(MonotonicNs now_ns) override;
  // For whoever runs the task.
  [[nodiscard]] WaitReason get_wait_reason() const { return wait_reason_; }
  [[nodiscard]] StepOutcome get_step_outcome() const override;
  void wait_for_work(MonotonicNs timeout_ns) override;
  void interrupt_wait() override;
  [[nodiscard]] const HoldQueue& get_held_frames() const { return held_frames_; }
  [[nodiscard]] port::PortQueue& get_queue() { return port_; }
  [[nodiscard]] RequestServer& get_server() { return server_; }

  // For the link task.
  [[nodiscard]] Mailbox& get_inbox() { return inbox_; }
  [[nodiscard]] Mailbox& get_outbox() { return outbox_; }
  void wake_if_asleep();
  // The worker stops receiving once its queue has been idle for a moment, or soon in any case.
  void request_drain(MonotonicNs now_ns) { drain_start_ns_.set(now_ns); }

  // For any thread.
  [[nodiscard]] const PacketCounters& get_counters() const { return counters_; }
  [[nodiscard]] const RequestServer& get_server() const { return server_; }
  // Advances at least every 5 ms unless the worker is late.
  [[nodiscard]] const Counter& get_step_counter() const { return step_count_; }
  // See RequestClient::get_delay_ns().
  [[nodiscard]] MonotonicNs get_request_delay_ns() const { return request_delay_ns_.get(); }
  // After request_drain(): whether no frame and no count is left.
  [[nodiscard]] bool is_drained() const { return is_drained_.get(); }

 private:
  struct Wait {
    WaitReason reason = WaitReason::kNone;
    MonotonicNs timeout_ns = 0;
  };

  // Each of these returns whether there was work.
  bool read_inbox(MonotonicNs now_ns);
  bool run_burst(MonotonicNs now_ns);

  // Returns whether it has read the port.
  bool receive_frames(MonotonicNs now_ns);
  void drop_unjudged_frames();

  [[nodiscard]] bool may_receive(MonotonicNs now_ns) const;
  // Whether the HoldQueue may exceed its capacity.
  [[nodiscard]] bool may_overflow(MonotonicNs now_ns) const;
  [[nodiscard]] bool has_stopped_receiving(MonotonicNs now_ns) const;
  [[nodiscard]] std::size_t count_waiting_frames() const;
  [[nodiscard]] bool has_frames() const;
  [[nodiscard]] bool has_fragment_work(MonotonicNs now_ns) const;
  void run_queries();
  void capture_ready_frames(MonotonicNs now_ns);
  void notify_link_task();
  void update_count_batch();
  void flush_output(MonotonicNs now_ns);
  Wait choose_wait(MonotonicNs now_ns);

  const std::size_t index_;
  nat::NatState& state_;
  log::WorkerGate& gate_;
  const EmitPermission& permission_;
  const Clock& clock_;
  LinkFeedback& link_feedback_;
  port::PortQueue& port_;
  const bool waits_for_counts_;
  const MonotonicNs busy_poll_ns_;
  const MonotonicNs hold_limit_ns_;
  const MonotonicNs read_lease_ns_;
  PacketCounters counters_;
  WorkerObserver observer_;
  Mailbox inbox_;
  Mailbox outbox_;
  HoldQueue held_frames_;
  RequestServer server_;
  RequestClient client_;
  OpeningQueue openings_{held_frames_, client_};
  OutputQueue output_;
  LoadShedder shedder_;
  BurstProcessor processor_;

  std::array<Frame, kMaxBurstSize> frames_;
  std::size_t unjudged_count_ = 0;  // Of frames_.
  WaitReason wait_reason_ = WaitReason::kNone;
  bool has_spare_time_ = false;
  bool has_prefix_slots_ = false;  // As of the last burst.
  MonotonicNs overflow_end_ns_ = 0;
  MonotonicNs last_input_ns_ = 0;  // Of a frame or a message.
  MonotonicNs last_frame_ns_ = 0;
  port::StaleQueueDetector stale_detector_{port_, hold_limit_ns_};
  MonotonicNs last_pause_ns_ = 0;
  Counter unpaused_step_count_;
  StallDetector pause_detector_{unpaused_step_count_};
  std::uint64_t reported_bytes_ = 0;

  // Sequentially consistent: see Mailbox.
  alignas(kCacheLineBytes) std::atomic<bool> is_asleep_{false};
  Relaxed<MonotonicNs> drain_start_ns_;
  alignas(kCacheLineBytes) Counter step_count_;
  Relaxed<MonotonicNs> request_delay_ns_;
  Relaxed<bool> is_drained_;
};

}  // namespace ftnat::datapath
