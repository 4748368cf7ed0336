// Steering and the fence for a group whose nodes share an Ethernet segment on each side. No router decides
// there: every node makes the router's decision, and the chosen one claims the group's addresses by
// gratuitous ARP. The switch filter fences. docs/deployment.md describes that network.
//
// A node suspects another only if its heartbeats are late on both segments and on the peer network. So a node
// that is cut from either kind of network still makes the same decision as the others.
#pragma once

#include "attach/segment/segment_prober.h"
#include "port/traffic_port.h"

namespace ftnat::attach {

class SegmentAttachment final : public port::Steering {
 public:
  // `interfaces` is indexed by Side. ARP is also answered for the addresses of `pool` that are on-link
  // outside.
  SegmentAttachment(const std::array<port::Interface, 2>& interfaces, const port::XdpSettings& settings,
                    std::span<const Ipv4Prefix> pool, NodeIndex self, const Clock& clock);

  // The caller runs both segments as tasks.
  [[nodiscard]] Segment& get_segment(Side side) { return segments_.at(to_index(side)); }
  // Waits briefly for the switch filter's first reply: a bootstrap or a recovery must know the fence's epoch
  // before it chooses its own.
  void wait_for_fence_epoch();

  void send_heartbeat(const SteeringHeartbeat& heartbeat, MonotonicNs now_ns) override;
  std::string_view get_path_fault(MonotonicNs now_ns) override;
  Epoch get_fence_epoch() override;

 private:
  void update_claim(port::ForwarderStates states, MonotonicNs now_ns);

  const Clock& clock_;
  const NodeIndex self_;
  std::array<Segment, 2> segments_;
  std::array<SegmentProber, 2> probers_;
  port::Router segment_router_{SteeringMode::kPrimary};  // Knows only the heartbeats on the segments.
  bool is_claiming_ = false;
};

}  // namespace ftnat::attach
