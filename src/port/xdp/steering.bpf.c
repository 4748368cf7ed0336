// The XDP program on a node's interfaces. Traffic for the node's MAC address goes to the AF_XDP socket of its
// receive queue. ARP, probes and multicast go to the kernel, where the control socket reads them.
#include <linux/bpf.h>
#include <linux/if_ether.h>
// These need the types above.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "port/xdp/wire_format.h"

const volatile __u8 own_mac[ETH_ALEN] = {};  // Set before the program is loaded.

struct {
  __uint(type, BPF_MAP_TYPE_XSKMAP);
  __uint(max_entries, kMaxQueueCount);
  __type(key, __u32);
  __type(value, __u32);
} sockets SEC(".maps");

SEC("xdp")
int steer_frame(struct xdp_md* context) {
  struct ethhdr* header = (void*)(long)context->data;
  void* end = (void*)(long)context->data_end;
  if ((void*)(header + 1) + 8 > end) return XDP_DROP;  // Eight bytes: two VLAN tags, or part of any payload.
  if (header->h_dest[0] & 1) return XDP_PASS;
  for (int index = 0; index < ETH_ALEN; ++index) {
    if (header->h_dest[index] != own_mac[index]) return XDP_DROP;
  }
  __be16* ether_type = (__be16*)(header + 1) - 1;
  for (int depth = 0; depth < 2; ++depth) {
    if (*ether_type == bpf_htons(ETH_P_8021Q) || *ether_type == bpf_htons(ETH_P_8021AD)) ether_type += 2;
  }
  if (*ether_type == bpf_htons(ETH_P_ARP) || *ether_type == bpf_htons(kEtherTypeProbe)) return XDP_PASS;
  return bpf_redirect_map(&sockets, context->rx_queue_index, XDP_DROP);
}
