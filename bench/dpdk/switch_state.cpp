#include "bench/dpdk/switch_state.h"

#include "attach/direct/heartbeat_frame.h"
#include "base/clock.h"
#include "bench/dpdk/dpdk_plan.h"
#include "bench/dpdk/wire_frame.h"

namespace ftnat::bench {

void SwitchState::answer_heartbeats(MonotonicNs now_ns) {
  constexpr MonotonicNs kAnswerIntervalNs = 15 * kMicrosecondNs;
  if (now_ns < next_answer_ns_.load()) return;
  const std::unique_lock lock(control_lock_, std::try_to_lock);
  if (!lock) return;
  next_answer_ns_.store(now_ns + kAnswerIntervalNs);
  for (NodeIndex node = 0; node < devices.size(); ++node) {
    if (!is_connected[node]) continue;
    control_frames_.clear();
    devices[node]->receive(control_queue_index_, 1, kMaxControlFrameCount, control_frames_);
    for (const Frame& frame : control_frames_.get_frames())
      answer_heartbeat(node, {frame.data, frame.length});
  }
}

void SwitchState::answer_heartbeat(NodeIndex node, Bytes frame) {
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
  durable_epoch = std::max(durable_epoch, Epoch{heartbeat->durable_epoch.value()});
  heartbeat->durable_epoch = durable_epoch.get_value();
  heartbeat->has_durable_epoch = 1;
  const Frame answer{reinterpret_cast<std::uint8_t*>(&*heartbeat), 0, sizeof *heartbeat};
  SwitchDevice::Burst burst{control_queue_index_, {&answer, 1}};
  devices[node]->transmit({&burst, 1});
}

}  // namespace ftnat::bench
