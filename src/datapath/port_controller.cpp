#include "datapath/port_controller.h"

#include "base/clock.h"

namespace ftnat::datapath {
namespace {

constexpr MonotonicNs kFenceRenewalNs = 100'000'000;
// The old primary may renew its steering just after the first attraction, so the target repeats it this long.
constexpr MonotonicNs kAttractionNs = 20'000'000;

}  // namespace

PortController::PortController(port::TrafficPort& port, WorkerSignals& signals)
    : port_(port), signals_(signals) {
  fence_epoch_.set(port_.fence->get_fence_epoch());
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    configure_thread("port-control", {});
    while (!stop_token.stop_requested())
      wakeup_.wait_for(std::chrono::microseconds(control_port() ? 200 : 10'000));
  });
}

void PortController::serve_epoch(Epoch epoch) {
  attract_until_ns_ = 0;
  serving_epoch_ = epoch;
  next_fence_ns_ = 0;
  wakeup_.signal();
}

void PortController::withdraw() {
  serving_epoch_ = 0;
  needs_withdrawal_ = true;
  wakeup_.signal();
}

bool PortController::attract_traffic(Epoch epoch) {
  const MonotonicNs now_ns = get_monotonic_ns();
  const bool is_new = attracting_epoch_.exchange(epoch) != epoch || now_ns >= attract_until_ns_;
  if (is_new) is_attraction_confirmed_ = false;
  attract_until_ns_ = now_ns + kAttractionNs;
  if (is_new) wakeup_.signal();
  return is_attraction_confirmed_;
}

bool PortController::is_diverted_since(MonotonicNs time_ns) {
  if (awaited_diversion_ns_.exchange(time_ns) != time_ns) wakeup_.signal();
  return diversion_ns_ >= time_ns;
}

bool PortController::control_port() {
  const MonotonicNs now_ns = get_monotonic_ns();
  bool is_pending = false;
  if (needs_withdrawal_.exchange(false)) port_.steering->withdraw();
  MonotonicNs next_fence_ns = next_fence_ns_;
  if (const Epoch epoch = serving_epoch_;
      epoch != 0 && now_ns >= next_fence_ns && now_ns < signals_.emit_deadline_ns) {
    is_pending = !port_.fence->raise_fence(epoch);
    if (!is_pending) {
      signals_.fenced_epoch = epoch;
      next_fence_ns_.compare_exchange_strong(next_fence_ns, now_ns + kFenceRenewalNs);
    }
  } else if (now_ns < attract_until_ns_) {
    if (port_.steering->advertise_next_hop(attracting_epoch_)) is_attraction_confirmed_ = true;
    is_pending = true;
  }
  port_.steering->maintain(promised_epoch_.get());
  fence_epoch_.set(port_.fence->get_fence_epoch());
  has_carrier_ = port_.steering->has_carrier();
  diversion_ns_ = port_.steering->get_diversion_time();
  const MonotonicNs awaited_ns = awaited_diversion_ns_;
  is_pending = is_pending || (diversion_ns_ < awaited_ns && now_ns - awaited_ns < kAttractionNs);
  return is_pending || (serving_epoch_ != 0 && signals_.fenced_epoch != serving_epoch_);
}

}  // namespace ftnat::datapath
