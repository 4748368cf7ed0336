// What the tests of the ports use in place of a node's link thread.
#pragma once

#include <functional>
#include <thread>

#include "base/clock.h"
#include "port/router.h"
#include "port/traffic_port.h"

namespace ftnat::port {

// Long enough that a test's descheduled thread causes no suspicion.
constexpr MonotonicNs kLongTimeoutNs = 60 * kSecondNs;

// The heartbeat of a node that hears no peer on the peer network.
inline SteeringHeartbeat create_heartbeat(NodeIndex node, Health health, Epoch primary_epoch = 0,
                                          MonotonicNs timeout_ns = kLongTimeoutNs) {
  SteeringHeartbeat heartbeat{.timeout_ns = timeout_ns};
  heartbeat.nodes.fill(kAbsentForwarder);
  heartbeat.nodes.at(node) = {.health = health, .primary_epoch = primary_epoch};
  return heartbeat;
}

inline std::size_t transmit_frames(PortQueue& queue, std::span<const Frame> frames) {
  return queue.transmit(frames, queue.take_fence_token(get_monotonic_ns()));
}

inline bool poll_until(const std::function<bool()>& is_met, int timeout_ms = 20'000) {
  const MonotonicNs deadline_ns = get_monotonic_ns() + convert_ms_to_ns(timeout_ms);
  while (!is_met()) {
    if (get_monotonic_ns() > deadline_ns) return false;
    std::this_thread::sleep_for(std::chrono::microseconds(500));
  }
  return true;
}

// Whether wake() ends both the next wait and a running one.
inline bool can_wake_queue(PortQueue& queue) {
  constexpr std::uint32_t kTimeoutUs = 20'000'000;
  const MonotonicNs start_ns = get_monotonic_ns();
  queue.wake();
  queue.wait_for_frames(kTimeoutUs);
  std::atomic<bool> is_woken = false;
  const std::jthread waker([&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    is_woken = true;
    queue.wake();
  });
  queue.wait_for_frames(kTimeoutUs);
  return is_woken && get_monotonic_ns() - start_ns < convert_us_to_ns(kTimeoutUs);
}

}  // namespace ftnat::port
