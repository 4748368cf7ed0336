// The frame formats that the port shares with its BPF programs. Valid as C and as C++.
//
// An epoch MAC is the source address of every frame that a primary emits:
//   0e : group ID : epoch (4 bytes, big-endian)
// The first byte marks a locally administered unicast address. Another layout needs another first byte.
#pragma once

#include <linux/types.h>

enum {
  kEpochMacMarker = 0x0E,
  kEtherTypeFenceProbe = 0x88B5,  // IEEE 802 local experimental EtherType 1.
  kFenceProbeVersion = 1,
  kFenceRequest = 1,
  kFenceReply = 2,
  kMaxQueueCount = 256,
};

struct __attribute__((packed)) EpochMac {
  __u8 marker;
  __u8 group_id;
  __be32 epoch;
};

// A node addresses a request to itself, so that a switch without the filter discards it. The filter raises
// its fence to the epoch in `source`, and returns the frame as a reply with the fence's epoch in `source`.
struct __attribute__((packed)) FenceProbe {
  __u8 destination[6];
  struct EpochMac source;
  __be16 ether_type;
  __u8 version;
  __u8 operation;
};
