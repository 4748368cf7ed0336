// The fence (P6), on the ingress hook of each switch port that faces a node. A frame whose token is older
// than the read lease is dropped before the switch learns from it. wire_format.h describes the frames.
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/pkt_cls.h>
// These need the types above.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "port/xdp/wire_format.h"

const volatile __u8 group_id = 0;  // Set before the program is loaded.

struct EpochRecord {
  struct bpf_spin_lock lock;
  __u64 highest_epoch;
};

// By FenceProbe::group_addresses, for all the ports that this instance is attached to.
struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __uint(max_entries, 4096);
  __type(key, __u64);
  __type(value, struct EpochRecord);
} epochs SEC(".maps");

static __always_inline __u32 get_current_tick(void) {
  return (bpf_ktime_get_ns() >> kTickShift) & kTokenMask;
}

static __always_inline int answer_probe(struct __sk_buff* frame, struct ethhdr* header) {
  struct FenceProbe probe;
  if (bpf_skb_load_bytes(frame, ETH_HLEN, &probe, sizeof probe) < 0 ||
      probe.header.version != kProbeVersion || probe.header.operation != kFenceRequest ||
      probe.header.group_id != group_id) {
    return TC_ACT_UNSPEC;
  }
  struct EpochRecord* record = bpf_map_lookup_elem(&epochs, probe.group_addresses);
  if (!record) {
    struct EpochRecord new_record;
    __builtin_memset(&new_record, 0, sizeof new_record);  // The verifier checks the padding too.
    bpf_map_update_elem(&epochs, probe.group_addresses, &new_record, BPF_NOEXIST);
    record = bpf_map_lookup_elem(&epochs, probe.group_addresses);
  }
  if (!record) return TC_ACT_SHOT;
  __u64 epoch = bpf_be64_to_cpu(probe.epoch);
  bpf_spin_lock(&record->lock);
  if (epoch > record->highest_epoch) record->highest_epoch = epoch;
  epoch = record->highest_epoch;
  bpf_spin_unlock(&record->lock);

  probe.header.operation = kFenceReply;
  probe.header.node = kFencesVirtualMacs;
  probe.token = bpf_htonl(get_current_tick());
  probe.epoch = bpf_cpu_to_be64(epoch);
  const struct TokenMac filter_mac = {kTokenMacMarker, group_id, ~0U};
  __builtin_memcpy(header->h_dest, header->h_source, ETH_ALEN);
  __builtin_memcpy(header->h_source, &filter_mac, ETH_ALEN);
  if (bpf_skb_store_bytes(frame, 0, header, ETH_HLEN, 0) < 0 ||
      bpf_skb_store_bytes(frame, ETH_HLEN, &probe, sizeof probe, 0) < 0) {
    return TC_ACT_SHOT;
  }
  return bpf_redirect(frame->ifindex, 0);
}

// TC_ACT_UNSPEC passes the frame to the port's next filter, which may be another group's.
SEC("tc")
int filter_frame(struct __sk_buff* frame) {
  struct ethhdr header;
  if (bpf_skb_load_bytes(frame, 0, &header, sizeof header) < 0) return TC_ACT_UNSPEC;
  struct TokenMac* source = (struct TokenMac*)header.h_source;
  if ((source->marker != kTokenMacMarker && source->marker != kVirtualTokenMacMarker) || source->group_id != group_id)
    return header.h_proto == bpf_htons(kEtherTypeProbe) ? answer_probe(frame, &header) : TC_ACT_UNSPEC;
  const __u32 age_ticks = (get_current_tick() - bpf_ntohl(source->node_and_token)) & kTokenMask;
  if (age_ticks >= kTokenLifetimeTicks) return TC_ACT_SHOT;
  source->node_and_token &= ~bpf_htonl(kTokenMask);
  if (source->marker == kVirtualTokenMacMarker) source->marker = kVirtualMacMarker;
  return bpf_skb_store_bytes(frame, ETH_ALEN, source, ETH_ALEN, 0) < 0 ? TC_ACT_SHOT : TC_ACT_UNSPEC;
}
