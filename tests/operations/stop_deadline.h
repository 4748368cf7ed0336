// A node stops within 2 s of SIGTERM beside any command or client.
#pragma once

#include "base/clock.h"
#include "tests/operations/running_group.h"

namespace ftnat {

// Returns the time until each of the nodes has removed its admin socket, which follows its handover and its
// snapshot. A sanitizer's work at the exit comes later, so the exit counts only on a quiet host.
inline MonotonicNs measure_stop_ns(const config::Config& config,
                                   std::span<const std::unique_ptr<ChildProcess>> nodes,
                                   const std::vector<NodeIndex>& indexes) {
  const MonotonicNs start_ns = get_monotonic_ns();
  for (const NodeIndex index : indexes) nodes[index]->send_signal(SIGTERM);
  for (const NodeIndex index : indexes)
    EXPECT_TRUE(wait_until([&] { return !std::filesystem::exists(config.nodes[index].admin_socket); }));
  const MonotonicNs removal_ns = get_monotonic_ns();
  for (const NodeIndex index : indexes) EXPECT_EQ(nodes[index]->wait_for_exit(kHangTimeoutS * 1000), 0);
  return (is_quiet_host() ? get_monotonic_ns() : removal_ns) - start_ns;
}

// A wait for a client prolongs every stop, and a busy host only some. So there the fastest of ten counts.
inline void expect_prompt_stop(const std::function<MonotonicNs()>& run_stop) {
  constexpr MonotonicNs kMaxStopNs = 2 * kSecondNs;
  constexpr MonotonicNs kMaxSlowStopNs = 15 * kSecondNs;
  const auto run_bounded_stop = [&] {
    const MonotonicNs duration_ns = run_stop();
    EXPECT_LT(duration_ns, kMaxSlowStopNs);
    return duration_ns;
  };
  MonotonicNs stop_ns = run_bounded_stop();
  for (int count = 1; count < 10 && stop_ns >= kMaxStopNs && !is_quiet_host() && !testing::Test::HasFailure();
       ++count)
    stop_ns = std::min(stop_ns, run_bounded_stop());
  EXPECT_LT(stop_ns, kMaxStopNs);
}

}  // namespace ftnat
