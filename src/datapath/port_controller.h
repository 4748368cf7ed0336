// The thread that makes a node's control calls to its traffic port, which may block for milliseconds.
#pragma once

#include "datapath/worker.h"
#include "port/traffic_port.h"

namespace ftnat::datapath {

// The link thread makes every call. None blocks.
class PortController {
 public:
  PortController(port::TrafficPort& port, WorkerSignals& signals);

  void set_promised_epoch(Epoch epoch) { promised_epoch_.set(epoch); }
  // Raises the fence to `epoch`, reports that in WorkerSignals::fenced_epoch, and keeps the traffic steered
  // here.
  void serve_epoch(Epoch epoch);
  // Stops renewing the steering, so that a switchover can move it.
  void yield_steering() { serving_epoch_ = 0; }
  void withdraw();
  // Steers the traffic here while the primary of `epoch` still emits. Returns whether that is confirmed.
  bool attract_traffic(Epoch epoch);
  [[nodiscard]] Epoch get_fence_epoch() const { return fence_epoch_.get(); }
  [[nodiscard]] bool has_carrier() const { return has_carrier_; }
  // Whether TrafficPort::get_diversion_time has reached time_ns. The caller repeats it until then.
  bool is_diverted_since(MonotonicNs time_ns);

 private:
  // Returns whether a request is still unconfirmed.
  bool control_port();

  port::TrafficPort& port_;
  WorkerSignals& signals_;
  Relaxed<Epoch> promised_epoch_;
  Relaxed<Epoch> fence_epoch_;
  std::atomic<Epoch> serving_epoch_{0};
  std::atomic<MonotonicNs> next_fence_ns_{0};
  std::atomic<bool> needs_withdrawal_{false};
  std::atomic<Epoch> attracting_epoch_{0};
  std::atomic<MonotonicNs> attract_until_ns_{0};
  std::atomic<bool> is_attraction_confirmed_{false};
  std::atomic<bool> has_carrier_{true};
  std::atomic<MonotonicNs> diversion_ns_{0};
  std::atomic<MonotonicNs> awaited_diversion_ns_{0};
  Event wakeup_;
  std::jthread thread_;
};

}  // namespace ftnat::datapath
