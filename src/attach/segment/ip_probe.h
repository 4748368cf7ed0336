// The probes of a PathMeter on Ethernet. They are IPv4 packets, so that they meet the same filters and queues
// as the traffic.
#pragma once

#include "attach/segment/padded_frame_sender.h"

namespace ftnat::attach {

// Sends `probe` from `source`. With that address as `destination` the packet has kIpProtocolProbe, and its
// TTL shows that it has passed at most one router. Otherwise it is an ICMP echo request (RFC 792), whose
// identifier and sequence number are the last four bytes of the sender's MAC address: see classify_frame().
void send_ip_probe(PaddedFrameSender& sender, const port::MacAddress& next_hop, Ipv4Address source,
                   Ipv4Address destination, const PathProbe& probe, std::size_t packet_bytes);

// The probe in a packet with kIpProtocolProbe or in an ICMP echo reply. It is not authenticated.
std::optional<PathProbe> parse_ip_probe(const port::EthernetFrame& frame);

}  // namespace ftnat::attach
