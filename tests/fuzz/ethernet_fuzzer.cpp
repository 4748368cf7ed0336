// The XDP port's Ethernet, ARP and probe parsers. A packet that parses must survive being built and parsed
// again.
#include "attach/segment/ip_probe.h"
#include "base/errors.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace ftnat;
  for (const std::uint32_t stripped_tag : {0U, port::make_vlan_tag(port::kEtherTypeServiceVlan, 10)}) {
    const std::optional<port::EthernetFrame> frame = port::parse_ethernet({data, size}, stripped_tag);
    if (!frame) continue;
    FTNAT_ASSERT(frame->payload.size() >= 2 && frame->payload.data() + frame->payload.size() == data + size);
    port::EthernetFrame probe = *frame;
    probe.header.ether_type = kEtherTypeProbe;
    const auto reply = attach::parse_fence_reply(probe, 1, 0);
    auto heartbeat = attach::parse_segment_heartbeat(probe, 1, {});
    if (probe.payload.size() >= sizeof(attach::SegmentHeartbeat)) {  // Again, with a correct tag.
      const attach::ControlFrame signed_frame = attach::build_segment_heartbeat(
          probe.header, load_unaligned<attach::SegmentHeartbeat>(probe.payload.data()), {});
      heartbeat = attach::parse_segment_heartbeat(port::parse_ethernet(signed_frame).value(), 1, {});
    }
    FTNAT_ASSERT(!heartbeat || (!reply && heartbeat->header.node < kGroupSize));
    if (const std::optional<attach::PathProbe> path_probe = attach::parse_ip_probe(*frame)) {
      const attach::PathProbe signed_probe = attach::sign_peer_probe(*path_probe, probe.header.source, {});
      FTNAT_ASSERT(!attach::is_authentic_peer_probe(signed_probe, probe.header.source, 1, {}) ||
                   signed_probe.header.node < kGroupSize);
    }
    const std::optional<attach::ArpPacket> packet = attach::parse_arp(*frame);
    if (!packet) continue;
    const attach::ControlFrame built = attach::build_arp_frame(frame->header, *packet);
    const port::EthernetFrame parsed = port::parse_ethernet(built).value();
    FTNAT_ASSERT(parsed.header.tags == frame->header.tags);
    FTNAT_ASSERT(attach::build_arp_frame(parsed.header, attach::parse_arp(parsed).value()) == built);
  }
  return 0;
}
