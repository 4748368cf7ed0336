// The frame formats that the port shares with its BPF programs. Valid as C and as C++.
//
// With the switch filter, a token MAC is the source address of every frame that a node forwards, and of every
// ARP packet that can steer traffic:
//   0e : group ID : node index (2 bits) and fence token (30 bits), big-endian
// The token is the switch's clock, in ticks, from the filter's latest reply. The filter clears it in the
// frames that it passes, so the switch learns one address for each node. The first byte marks a locally
// administered unicast address.
//
// The on-link pool has a virtual MAC for each claim, which moves to the claim's owner:
//   16 : group ID : claim index (2 bits) and zeros
// With the switch filter, a frame from it starts with 12 and has a token, and the filter restores the
// address.
#pragma once

#include <linux/types.h>

enum {
  kTokenMacMarker = 0x0E,
  kVirtualMacMarker = 0x16,
  kVirtualTokenMacMarker = 0x12,
  kTokenBits = 30,
  kTokenMask = (1 << kTokenBits) - 1,
  kTickShift = 24,           // A tick has 2^24 ns.
  kTokenLifetimeTicks = 29,  // The read lease, rounded down.
  kEtherTypeProbe = 0x88B5,  // IEEE 802 local experimental EtherType 1.
  kIpProtocolProbe = 253,    // Experimental (RFC 3692). With kProbeTtl, the packet has a path probe.
  kProbeTtl = 255,
  kProbeVersion = 2,
  // The operations of a probe.
  kFenceRequest = 1,
  kFenceReply = 2,
  kSegmentHeartbeat = 4,
  kPathProbe = 5,
  kPathAnswer = 6,
  kVlanProbe = 7,
  kVlanAnswer = 8,
  kNeighbourList = 9,
  kRouterProbe = 11,
  kVirtualMacAnnouncement = 12,
  // In ProbeHeader::node of a kFenceReply: the filter knows kVirtualTokenMacMarker.
  kFencesVirtualMacs = 1,
};

struct __attribute__((packed)) TokenMac {
  __u8 marker;
  __u8 group_id;
  __be32 node_and_token;
};

// Starts the payload of every frame with kEtherTypeProbe.
struct ProbeHeader {
  __u8 version;
  __u8 operation;
  __u8 group_id;
  __u8 node;
};

// The payload of an untagged frame. The filter records a request's epoch, and returns the frame as a reply
// with the highest epoch and a new token.
struct FenceProbe {
  struct ProbeHeader header;
  __be32 token;
  __be64 epoch;
  __be32 group_addresses[2];  // The first of each side. Groups on other segments may have the same ID.
};

// The payload of a broadcast from a virtual MAC. The filter then addresses the frames for that virtual MAC to
// owner_mac, so that only one node takes a frame, even if the switch floods it. Release 0.5.0 sends zeros.
struct VirtualMacAnnouncement {
  struct ProbeHeader header;
  __be32 group_addresses[2];  // As in FenceProbe.
  __u8 owner_mac[6];
  __u8 reserved[2];
};
