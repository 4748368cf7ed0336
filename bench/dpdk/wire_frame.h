// Converts between the generator's frames and those on a node's trunk.
//
// The generator keeps its tag in the source MAC address, which a node on DPDK overwrites as any router does.
// So on the wire the tag follows the frame as a trailer, which the node forwards like padding:
//
//   generator:  02:00:00:00:00:01 | tag       | IPv4 packet and padding
//   to a node:  kNodeMac          | next hop  | VLAN | IPv4 packet and padding | tag
//   from it:    next hop          | token MAC | VLAN | IPv4 packet and padding | tag
//
// A node keeps only the IP packet of a fragment that waits for its first. So in a later fragment the tag
// replaces the first bytes of the data instead.
#pragma once

#include "base/frame.h"

namespace ftnat::bench {

constexpr std::size_t kTrailerBytes = 6;

// The buffer has room for a VLAN tag before the frame, and for the trailer.
void convert_to_wire(Frame& frame);
// Restores the fill bytes that convert_to_wire() has replaced behind the first kBuiltBytes of `frame`'s
// buffer.
void restore_fill(const Frame& frame);

// The switch's clock, in the unit of a fence token.
std::uint32_t convert_to_ticks(MonotonicNs time_ns);

// Sets frame.side too. Returns false if the fence drops the frame, because its token has expired. A frame
// whose addresses or VLAN are not what `node` should have written is left as it is, so the checker finds it
// corrupt.
bool convert_from_wire(Frame& frame, NodeIndex node, std::uint32_t now_ticks);

}  // namespace ftnat::bench
