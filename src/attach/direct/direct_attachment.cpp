#include "attach/direct/direct_attachment.h"

#include "attach/direct/heartbeat_frame.h"

namespace ftnat::attach {

// The gateway's address only names the next hop in a queue's cache.
std::shared_ptr<const port::RouteTable> DirectAttachment::FixedNextHop::get_routes() const {
  return std::make_shared<port::RouteTable>(port::Routes{{Ipv4Prefix{}, {Ipv4Address{1}}}});
}

DirectAttachment::DirectAttachment(const port::DpdkSettings& settings,
                                   const std::array<port::MacAddress, 2>& own_macs,
                                   std::span<const std::unique_ptr<port::ControlQueue>> controls,
                                   NodeIndex self)
    : sides_{FixedNextHop(settings.sides[0].next_hop_mac, own_macs[0], !controls.empty(), self),
             FixedNextHop(settings.sides[1].next_hop_mac, own_macs[1], !controls.empty(), self)},
      own_macs_(own_macs),
      controls_(controls),
      self_(self) {}

void DirectAttachment::send_heartbeat(const SteeringHeartbeat& heartbeat, MonotonicNs now_ns) {
  const ForwarderState& state = heartbeat.nodes[self_];
  // After a pause, `heartbeat` may be older than the tokens' expiry.
  const Health health = get_path_fault(now_ns).empty() ? state.health : Health::kWithdrawn;
  for (std::size_t device = 0; device < controls_.size(); ++device) {
    const HeartbeatFrame frame{.source = own_macs_[device],
                               .node = static_cast<std::uint8_t>(self_),
                               .health = static_cast<std::uint8_t>(health),
                               .epoch = state.primary_epoch.get_value(),
                               .timeout_ns = heartbeat.timeout_ns.get_value(),
                               .send_time_ns = now_ns.get_value(),
                               .durable_epoch = heartbeat.durable_epoch.get_value()};
    controls_[device]->send_frame(get_object_bytes(frame));
  }
}

std::string_view DirectAttachment::get_path_fault(MonotonicNs now_ns) {
  constexpr std::array kFaults = {"the switch does not answer on the inside device",
                                  "the switch does not answer on the outside device"};
  receive_answers(now_ns);
  for (std::size_t device = 0; device < controls_.size(); ++device) {
    const MonotonicNs answered_ns = answered_times_ns_[device];
    if (answered_ns != 0 && now_ns - answered_ns <= kAnswerTimeoutNs) continue;
    return controls_.size() == 1 ? "the switch does not answer" : kFaults[device];
  }
  return {};
}

void DirectAttachment::receive_answers(MonotonicNs now_ns) {
  for (std::size_t device = 0; device < controls_.size(); ++device) {
    controls_[device]->receive_frames([&](Bytes frame) {
      const auto answer = parse_heartbeat_frame(frame, HeartbeatFrame::kAnswer);
      if (!answer || answer->node != self_) return;
      const MonotonicNs send_time_ns{answer->send_time_ns.value()};
      if (send_time_ns < answered_times_ns_[device] || send_time_ns > now_ns) return;
      answered_times_ns_[device] = send_time_ns;
      fence_epoch_ = std::max(fence_epoch_, Epoch{answer->epoch.value()});
      const Epoch durable_epoch{
          (answer->has_durable_epoch != 0 ? answer->durable_epoch : answer->epoch).value()};
      durable_fence_epoch_ = std::max(durable_fence_epoch_, durable_epoch);
      for (std::size_t side = 0; side < sides_.size(); ++side) {
        if (side % controls_.size() == device) sides_[side].get_source_mac().set_token(answer->token);
      }
    });
  }
}

}  // namespace ftnat::attach
