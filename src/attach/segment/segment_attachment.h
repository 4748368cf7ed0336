// Steering and the fence for a group whose nodes share an Ethernet segment on each side. Gratuitous ARP
// steers, and the switch filter fences. docs/deployment.md describes that network.
#pragma once

#include "attach/segment/segment.h"
#include "port/traffic_port.h"

namespace ftnat::attach {

class SegmentAttachment final : public port::Steering, public port::Fence {
 public:
  // `interfaces` is indexed by Side. ARP is also answered for the addresses of `pool` that are on-link
  // outside.
  SegmentAttachment(const std::array<port::Interface, 2>& interfaces, const port::XdpSettings& settings,
                    std::span<const Ipv4Prefix> pool, const Clock& clock);

  // The caller runs both segments as tasks.
  [[nodiscard]] Segment& get_segment(Side side) { return segments_.at(to_index(side)); }
  // Waits briefly for the switch filter's first reply: a bootstrap or a recovery must know the fence's epoch
  // before it chooses its own.
  void wait_for_fence_epoch();

  bool advertise_next_hop(Epoch epoch) override;
  void withdraw() override { maintain(Epoch{UINT64_MAX}); }
  void maintain(Epoch adopted_epoch) override;
  bool has_carrier() override;

  bool raise_fence(Epoch epoch) override;
  Epoch get_fence_epoch() override;

 private:
  // Whether the switch filter, if one is required, has confirmed `epoch` on both sides.
  bool wait_for_filters(Epoch epoch, std::chrono::milliseconds timeout);

  const bool requires_switch_filter_;
  std::array<Segment, 2> segments_;
};

}  // namespace ftnat::attach
