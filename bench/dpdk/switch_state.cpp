#include "bench/dpdk/switch_state.h"

#include "attach/direct/heartbeat_frame.h"
#include "base/clock.h"
#include "bench/dpdk/dpdk_plan.h"
#include "bench/dpdk/wire_frame.h"
#include "dpdk/control_queue.h"

namespace ftnat::bench {

void SwitchState::answer_heartbeats() {
  const std::unique_lock<SpinLock> lock(device_locks.back(), std::try_to_lock);
  for (NodeIndex node = 0; lock && node < devices.size(); ++node) {
    if (!is_connected[node]) continue;
    const dpdk::QueueAddress queue = devices[node].get_queue(control_queue_index);
    dpdk::consume_burst(queue, [&, node](Bytes frame) {
      std::optional<attach::HeartbeatFrame> heartbeat =
          attach::parse_heartbeat_frame(frame, attach::HeartbeatFrame::kHeartbeat);
      if (!heartbeat || heartbeat->node != node) return;
      const MonotonicNs now_ns = get_monotonic_ns();
      const Epoch epoch{heartbeat->epoch.value()};
      if (epoch > highest_epoch.load()) highest_epoch.store(epoch);
      heartbeats[node].store({node, static_cast<Health>(heartbeat->health), epoch,
                              MonotonicNs{heartbeat->timeout_ns.value()}, now_ns});
      heartbeat->source = kNextHopMacs[0];
      heartbeat->operation = attach::HeartbeatFrame::kAnswer;
      heartbeat->token = convert_to_ticks(now_ns);
      heartbeat->epoch = highest_epoch.load().get_value();
      dpdk::transmit_copy(queue, control_pool, get_object_bytes(*heartbeat));
    });
  }
}

}  // namespace ftnat::bench
