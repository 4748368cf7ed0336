// What the steering program (steering.bpf.c) shares with the port. Valid as C and as C++.
#pragma once

#include <linux/types.h>

enum {
  kMaxQueueCount = 256,
  kMaxHostAddressCount = 8,
  kMaxRouterCount = 1024,
  kMaxXdpFrameBytes = 3840,  // The program truncates a longer frame to this.
  kNoSide = 2,
  kAbsentSideTag = 1,  // Equals no VLAN tag.
  // The keys of the map `sessions`. Those below it are sides, and count the BFD packets in the state Up.
  kSessionDeadlineKey = 2,  // In CLOCK_MONOTONIC. Later BFD and BGP packets are dropped. 0: none are.
};

// What a router's BGP packets to one address show. All zeros: nothing yet.
struct BgpState {
  __u32 ports;  // Of the connection with the last KEEPALIVE or UPDATE.
  __u32 has_ended;
  __u64 time_ns;  // Of that message.
};

// A value of the map `routers`, whose keys are the addresses that the port has added.
struct RouterState {
  struct BgpState sessions[kMaxHostAddressCount];  // By index in host_addresses.
  __u64 bfd_time_ns;  // Of the last BFD packet in the state Up, or else of the first KEEPALIVE or UPDATE.
};

// The constants of one device's program. The arrays are indexed by Side.
struct SteeringConstants {
  __u32 side_tags[2];  // Interface::vlan_tag, or kAbsentSideTag if the device does not carry the side.
  __be32 host_addresses[2][kMaxHostAddressCount];  // Interface::addresses, then zeros.
  __u8 macs[2][6];
};

// outer_word is the four bytes after a frame's source address, in host byte order. A side without a tag of
// its own has all frames that are not the other side's.
static inline int find_frame_side(__u32 outer_word, __u32 inside_tag, __u32 outside_tag) {
  const __u32 tag = outer_word & ~0xF000U;
  if (tag > kAbsentSideTag && (tag == inside_tag || tag == outside_tag)) return tag == outside_tag;
  return inside_tag == 0 ? 0 : outside_tag == 0 ? 1 : kNoSide;
}
