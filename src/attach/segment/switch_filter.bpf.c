// The fence (P6), on the ingress hook of each switch port that faces a node. A frame whose token is older
// than the read lease is dropped before the switch learns from it. wire_format.h describes the frames.
//
// On the ports that face a router, it also chooses the one node that gets a frame for a virtual MAC. It learns
// that owner on the same port's egress hook: only an announcement that the switch forwards there may move traffic.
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

// Several times the longest interval between an owner's announcements.
static const __u64 kAnnouncementLifetimeNs = 10000000000ULL;

// Each member is read and written whole, without a lock.
struct VirtualMacOwner {
  volatile __u64 mac;  // In its first six bytes.
  volatile __u64 group_addresses;
  volatile __u64 expiry_ns;
  // Until then, frames keep the virtual MAC: two groups on different segments announce it, or the node that
  // has announced it has not named itself.
  volatile __u64 conflict_end_ns;
};

// By the port's interface index and the claim.
struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __uint(max_entries, 4096 << (32 - kTokenBits));
  __type(key, __u64);
  __type(value, struct VirtualMacOwner);
} owners SEC(".maps");

static __always_inline __u64 get_owner_key(const struct __sk_buff* frame, const struct TokenMac* virtual_mac) {
  return (__u64)frame->ifindex << 8 | ((const __u8*)virtual_mac)[2] >> (kTokenBits - 24);
}

// The kernel has removed the outer VLAN tag.
static __always_inline void record_announcement(struct __sk_buff* frame, const struct ethhdr* header) {
  __be16 type = header->h_proto;
  __u32 offset = ETH_HLEN;
  if (type == bpf_htons(ETH_P_8021Q)) {
    if (bpf_skb_load_bytes(frame, offset + 2, &type, sizeof type) < 0) return;
    offset += 4;
  }
  struct VirtualMacAnnouncement announcement;
  if (type != bpf_htons(kEtherTypeProbe) ||
      bpf_skb_load_bytes(frame, offset, &announcement, sizeof announcement) < 0)
    return;
  const __u64 key = get_owner_key(frame, (const struct TokenMac*)header->h_source);
  const struct VirtualMacOwner expired_owner = {};
  bpf_map_update_elem(&owners, &key, &expired_owner, BPF_NOEXIST);
  struct VirtualMacOwner* owner = bpf_map_lookup_elem(&owners, &key);
  if (!owner) return;
  const __u64 now_ns = bpf_ktime_get_ns();
  const __u64 group_addresses = (__u64)announcement.group_addresses[0] << 32 | announcement.group_addresses[1];
  if (announcement.header.operation != kVirtualMacAnnouncement ||
      (now_ns < owner->expiry_ns && owner->group_addresses != group_addresses))
    owner->conflict_end_ns = now_ns + kAnnouncementLifetimeNs;
  __u64 mac = 0;
  __builtin_memcpy(&mac, announcement.owner_mac, ETH_ALEN);
  owner->mac = mac;
  owner->group_addresses = group_addresses;
  owner->expiry_ns = now_ns + kAnnouncementLifetimeNs;
}

static __always_inline int address_to_owner(struct __sk_buff* frame, const struct TokenMac* destination) {
  const __u64 key = get_owner_key(frame, destination);
  const struct VirtualMacOwner* owner = bpf_map_lookup_elem(&owners, &key);
  const __u64 now_ns = bpf_ktime_get_ns();
  if (!owner || now_ns >= owner->expiry_ns) return TC_ACT_UNSPEC;
  const __u64 mac = owner->mac;
  if (now_ns < owner->conflict_end_ns) return TC_ACT_UNSPEC;
  return bpf_skb_store_bytes(frame, 0, &mac, ETH_ALEN, 0) < 0 ? TC_ACT_SHOT : TC_ACT_UNSPEC;
}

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
  const struct TokenMac* destination = (const struct TokenMac*)header.h_dest;
  if ((source->marker != kTokenMacMarker && source->marker != kVirtualTokenMacMarker) ||
      source->group_id != group_id) {
    if (destination->marker == kVirtualMacMarker && destination->group_id == group_id &&
        (destination->node_and_token & bpf_htonl(kTokenMask)) == 0)
      return address_to_owner(frame, destination);
    return header.h_proto == bpf_htons(kEtherTypeProbe) ? answer_probe(frame, &header) : TC_ACT_UNSPEC;
  }
  const __u32 age_ticks = (get_current_tick() - bpf_ntohl(source->node_and_token)) & kTokenMask;
  if (age_ticks >= kTokenLifetimeTicks) return TC_ACT_SHOT;
  source->node_and_token &= ~bpf_htonl(kTokenMask);
  if (source->marker == kVirtualTokenMacMarker) source->marker = kVirtualMacMarker;
  return bpf_skb_store_bytes(frame, ETH_ALEN, source, ETH_ALEN, 0) < 0 ? TC_ACT_SHOT : TC_ACT_UNSPEC;
}

// On the egress hook. The filter of the node's port has restored the source address.
SEC("tc")
int learn_owner(struct __sk_buff* frame) {
  struct ethhdr header;
  const struct TokenMac* source = (const struct TokenMac*)header.h_source;
  if (bpf_skb_load_bytes(frame, 0, &header, sizeof header) == 0 && source->marker == kVirtualMacMarker &&
      source->group_id == group_id)
    record_announcement(frame, &header);
  return TC_ACT_UNSPEC;
}
