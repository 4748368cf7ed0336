// The egress fence, on the ingress hook of each switch port that faces a node. Every frame from an epoch MAC
// raises the fence to its epoch, and a frame below the fence is dropped before the switch learns from it.
#include <linux/bpf.h>
#include <linux/pkt_cls.h>
// These need the types above.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "port/xdp/wire_format.h"

const volatile __u8 group_id = 0;  // Set before the program is loaded.

struct Fence {
  struct bpf_spin_lock lock;  // Orders the writers of `epoch`.
  __u32 epoch;
};

// One fence for all the ports that this instance is attached to.
struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(max_entries, 1);
  __type(key, __u32);
  __type(value, struct Fence);
} fences SEC(".maps");

// Returns the fence's epoch after raising it to at least `epoch`.
static __always_inline __u32 raise_fence(struct Fence* fence, __u32 epoch) {
  __u32 fence_epoch = *(volatile __u32*)&fence->epoch;
  if (epoch <= fence_epoch) return fence_epoch;
  bpf_spin_lock(&fence->lock);
  if (epoch > fence->epoch) fence->epoch = epoch;
  fence_epoch = fence->epoch;
  bpf_spin_unlock(&fence->lock);
  return fence_epoch;
}

// TC_ACT_UNSPEC passes the frame to the port's next filter, which may be another group's.
SEC("tc")
int filter_frame(struct __sk_buff* frame) {
  struct FenceProbe header;
  if (bpf_skb_load_bytes(frame, 0, &header, sizeof header) < 0) return TC_ACT_UNSPEC;
  if (header.source.marker != kEpochMacMarker || header.source.group_id != group_id) return TC_ACT_UNSPEC;
  const __u32 key = 0;
  struct Fence* fence = bpf_map_lookup_elem(&fences, &key);
  if (!fence) return TC_ACT_SHOT;

  const __u32 epoch = bpf_ntohl(header.source.epoch);
  const __u32 fence_epoch = raise_fence(fence, epoch);
  if (header.ether_type != bpf_htons(kEtherTypeFenceProbe)) {
    return epoch < fence_epoch ? TC_ACT_SHOT : TC_ACT_UNSPEC;
  }
  if (header.version != kFenceProbeVersion || header.operation != kFenceRequest) return TC_ACT_SHOT;
  header.source.epoch = bpf_htonl(fence_epoch);
  header.operation = kFenceReply;
  if (bpf_skb_store_bytes(frame, 0, &header, sizeof header, 0) < 0) return TC_ACT_SHOT;
  return bpf_redirect(frame->ifindex, 0);
}
