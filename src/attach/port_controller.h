// Makes a node's calls of port::Steering and port::Fence. Those may block for milliseconds, so the link task
// only leaves requests here and reads the latest answers.
#pragma once

#include "base/task.h"
#include "base/threads.h"
#include "port/traffic_port.h"

namespace ftnat::attach {

// On whose behalf the fence is raised. PortController::step makes both calls.
class FenceClient {
 public:
  virtual ~FenceClient() = default;

  // Without a lease the node may have been deposed, and must not steer the traffic to itself.
  [[nodiscard]] virtual bool has_lease(MonotonicNs now_ns) const = 0;
  // The far end rejects the epochs below `epoch`.
  virtual void confirm_fence(Epoch epoch) = 0;
};

// The link task makes every call but step(). None of those blocks.
class PortController final : public Task {
 public:
  static constexpr MonotonicNs kMaintenanceIntervalNs =
      10 * kMillisecondNs;  // The longest between two steps.

  PortController(port::Steering& steering, port::Fence& fence, FenceClient& client);

  MonotonicNs step(MonotonicNs now_ns) override;

  void set_adopted_epoch(Epoch epoch) { adopted_epoch_.set(epoch); }
  // Raises the fence to `epoch`, confirms that to the client, and keeps the traffic steered here.
  void serve_epoch(Epoch epoch);
  // Stops renewing the steering, so that a switchover can move it.
  void yield_steering() { serving_epoch_ = 0; }
  void withdraw();
  // Steers the traffic here while the primary of `epoch` still emits. Returns whether that is confirmed.
  bool advertise_next_hop(Epoch epoch, MonotonicNs now_ns);
  [[nodiscard]] Epoch get_fence_epoch() const { return fence_epoch_.get(); }
  [[nodiscard]] bool has_carrier() const { return has_carrier_; }
  // Whether Steering::get_diversion_time has reached time_ns. The caller repeats it until then.
  bool is_diverted_since(MonotonicNs time_ns);
  // Whether the far end has confirmed the last serve_epoch(), and nothing has ended it.
  [[nodiscard]] bool is_serving() const {
    return next_fence_ns_.load() != 0 && serving_epoch_.load() == confirmed_epoch_.get();
  }
  [[nodiscard]] const Counter& get_step_counter() const { return step_count_; }

 private:
  // These two return whether an answer of the far end is outstanding.
  bool send_requests(MonotonicNs now_ns);
  bool read_answers(MonotonicNs now_ns);

  port::Steering& steering_;
  port::Fence& fence_;
  FenceClient& client_;

  // Requests. Sequentially consistent, so that step() sees the fields of one request in the order written.
  Relaxed<Epoch> adopted_epoch_;
  std::atomic<Epoch> serving_epoch_{0};
  std::atomic<MonotonicNs> next_fence_ns_{0};
  std::atomic<bool> needs_withdrawal_{false};
  std::atomic<Epoch> advertised_epoch_{0};
  std::atomic<MonotonicNs> advertisement_end_ns_{0};
  std::atomic<MonotonicNs> awaited_diversion_ns_{0};

  // Answers.
  Counter step_count_;
  Relaxed<Epoch> confirmed_epoch_;
  Relaxed<Epoch> fence_epoch_;
  std::atomic<bool> is_advertisement_confirmed_{false};
  std::atomic<bool> has_carrier_{true};
  std::atomic<MonotonicNs> diversion_ns_{0};
};

}  // namespace ftnat::attach
