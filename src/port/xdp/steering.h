// What the steering program (steering.bpf.c) shares with the port, and the classification of a received
// frame, which that program and the DPDK port's workers both run. Valid as C and as C++.
#pragma once

#include <linux/types.h>

#include "port/xdp/wire_format.h"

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
};

// The constants of one device's program. The arrays are indexed by Side.
struct SteeringConstants {
  __u32 side_tags[2];  // Interface::vlan_tag, or kAbsentSideTag if the device does not carry the side.
  __be32 host_addresses[2][kMaxHostAddressCount];  // Interface::addresses, then zeros.
  __u8 macs[2][6];
  __u8 virtual_mac_group_id;  // On a segment, the group_id of the outside's virtual MACs. Otherwise 0.
  __u8 receives_ipv6;         // Beside host addresses, the inside has IPv6 for the NAT: see is_nat64_frame().
};

// outer_word is the four bytes after a frame's source address, in host byte order. A side without a tag of
// its own has all frames that are not the other side's.
static inline int find_frame_side(__u32 outer_word, __u32 inside_tag, __u32 outside_tag) {
  const __u32 tag = outer_word & ~0xF000U;
  if (tag > kAbsentSideTag && (tag == inside_tag || tag == outside_tag)) return tag == outside_tag;
  return inside_tag == 0 ? 0 : outside_tag == 0 ? 1 : kNoSide;
}

enum FrameKind {
  kForeignFrame,  // For another MAC address, or too short. It is dropped.
  kKernelFrame,   // ARP, probes, multicast (such as LACP), other VLANs, and beside host addresses all but
                  // IPv4 and NAT64.
  kHostFrame,     // IPv4 for one of host_addresses, such as BGP and BFD. It is for the kernel too.
  kNatFrame,
};

struct FrameVerdict {
  enum FrameKind kind;
  int side;           // Of a kHostFrame or a kNatFrame.
  int address_index;  // Of a kHostFrame, in host_addresses.
  int ip_offset;      // Of a kHostFrame.
};

static inline __attribute__((always_inline)) __u32 load_frame_word(const __u8* bytes) {
  return (__u32)bytes[0] << 24 | (__u32)bytes[1] << 16 | (__u32)bytes[2] << 8 | bytes[3];
}

// `type` is the EtherType of a unicast frame. Of its IPv6, the kernel keeps only ICMPv6 that cannot have been
// routed: neighbour discovery has the hop limit 255. So a reload may change the NAT64 prefix, and no BGP
// session runs over IPv6, where it would outlast the node's lease. It also gets the node's own probes: echo
// replies whose identifier and sequence number are mac_suffix.
static inline __attribute__((always_inline)) int is_nat64_frame(const __u8* type, const __u8* end,
                                                                __u32 mac_suffix) {
  enum {
    kIpv6 = 0x86DD,
    kNextHeaderOffset = 8,
    kHopLimitOffset = 9,
    kDestinationOffset = 26,
    kHeaderEnd = 42
  };
  enum { kIcmpv6 = 58, kEchoReply = 129, kFirstNeighbourDiscoveryType = 133, kLinkLocal = 0xFE80 };
  if ((type[0] << 8 | type[1]) != kIpv6 || type + kHeaderEnd + 1 > end) return 0;
  if (type[kNextHeaderOffset] != kIcmpv6) return 1;
  if (type[kHeaderEnd] == kEchoReply && type[kHopLimitOffset] >= kProbeTtl - 1 &&
      type + kHeaderEnd + 8 <= end && load_frame_word(type + kHeaderEnd + 4) == mac_suffix)
    return 0;
  return (type[kDestinationOffset] << 8 | type[kDestinationOffset + 1]) != kLinkLocal &&
         (type[kHopLimitOffset] != 255 || type[kHeaderEnd] < kFirstNeighbourDiscoveryType);
}

// `side` is a constant in each call, as the BPF verifier needs.
static inline __attribute__((always_inline)) struct FrameVerdict classify_side_frame(
    const volatile struct SteeringConstants* constants, const __u8* frame, const __u8* end, int side) {
  enum { kIpv4 = 0x0800, kArp = 0x0806, kVlan = 0x8100, kServiceVlan = 0x88A8 };
  // From the EtherType on.
  enum { kTtlOffset = 10, kProtocolOffset = 11, kSourceOffset = 14, kDestinationOffset = 18, kIpEnd = 22 };
  enum { kIcmp = 1, kEchoReply = 0, kIcmpEnd = kIpEnd + 8 };
  struct FrameVerdict verdict = {kForeignFrame, side, 0, 0};
  __u8 mac_difference = 0;
  for (int index = 0; index < 6; ++index) mac_difference |= frame[index] ^ constants->macs[side][index];
  const __u32 mac_suffix = load_frame_word(frame + 2);
  if (mac_difference != 0 && (side == 0 || frame[0] != kVirtualMacMarker || frame[1] == 0 ||
                              frame[1] != constants->virtual_mac_group_id || (mac_suffix & kTokenMask) != 0))
    return verdict;
  verdict.kind = kKernelFrame;
  int type_offset = constants->side_tags[side] != 0 ? 16 : 12;
  const __u8* type = frame + type_offset;
  if (constants->host_addresses[side][0] != 0) {
    if ((load_frame_word(type) & ~0xF000U) == (__u32)kVlan << 16) {  // A tag with only a priority.
      type += 4;
      type_offset += 4;
    }
    if ((type[0] << 8 | type[1]) != kIpv4 || type + kIpEnd > end) {
      if (side == 0 && constants->receives_ipv6 && is_nat64_frame(type, end, mac_suffix))
        verdict.kind = kNatFrame;
      return verdict;
    }
    const __be32 destination = __builtin_bswap32(load_frame_word(type + kDestinationOffset));
    for (int index = 0; index < kMaxHostAddressCount; ++index) {
      if (destination != constants->host_addresses[side][index]) continue;
      verdict.kind = kHostFrame;
      verdict.address_index = index;
      verdict.ip_offset = type_offset + 2;
      return verdict;
    }
  } else {
    for (int depth = 0; depth < 2; ++depth) {
      if ((type[0] << 8 | type[1]) == kVlan || (type[0] << 8 | type[1]) == kServiceVlan) type += 4;
    }
    const int ether_type = type[0] << 8 | type[1];
    if (ether_type == kArp || ether_type == kEtherTypeProbe) return verdict;
    if (ether_type == kIpv4 && type + kIpEnd <= end && type[kProtocolOffset] == kIpProtocolProbe &&
        type[kTtlOffset] >= kProbeTtl - 1 &&
        load_frame_word(type + kSourceOffset) == load_frame_word(type + kDestinationOffset))
      return verdict;
    // The reply to a probe has the end of the MAC address as its identifier and sequence number, which no
    // remote host knows.
    if (ether_type == kIpv4 && type + kIcmpEnd <= end && type[kProtocolOffset] == kIcmp &&
        type[kIpEnd] == kEchoReply && mac_difference == 0 &&
        load_frame_word(type + kIcmpEnd - 4) == mac_suffix)
      return verdict;
  }
  verdict.kind = kNatFrame;
  return verdict;
}

static inline __attribute__((always_inline)) struct FrameVerdict classify_frame(
    const volatile struct SteeringConstants* constants, const __u8* frame, const __u8* end) {
  struct FrameVerdict verdict = {kForeignFrame, kNoSide, 0, 0};
  if (frame + 26 > end) return verdict;  // The header, and three VLAN tags or part of any payload.
  verdict.kind = kKernelFrame;
  if ((frame[0] & 1) != 0) return verdict;
  const int side =
      find_frame_side(load_frame_word(frame + 12), constants->side_tags[0], constants->side_tags[1]);
  if (side == kNoSide) return verdict;
  return side == 0 ? classify_side_frame(constants, frame, end, 0)
                   : classify_side_frame(constants, frame, end, 1);
}
