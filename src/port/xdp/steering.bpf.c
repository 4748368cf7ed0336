// The XDP program on each of a node's devices. NAT traffic (classify_frame) goes to the AF_XDP socket of its
// receive queue. On a TAP interface of the DPDK port there is no socket, and it only filters the sessions.
#include <linux/bpf.h>
#include <linux/if_ether.h>
#include <linux/in.h>
#include <linux/ip.h>
#include <linux/tcp.h>
#include <linux/udp.h>
// These need the types above.
#include <bpf/bpf_endian.h>
#include <bpf/bpf_helpers.h>

#include "port/xdp/steering.h"

const volatile struct SteeringConstants constants = {};  // Set before the program is loaded.

struct {
  __uint(type, BPF_MAP_TYPE_XSKMAP);
  __uint(max_entries, kMaxQueueCount);
  __type(key, __u32);
  __type(value, __u32);
} sockets SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(max_entries, kSessionDeadlineKey + 1);
  __type(key, __u32);
  __type(value, __u64);
} sessions SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __uint(max_entries, kMaxRouterCount);
  __type(key, __be32);
  __type(value, struct RouterState);
} routers SEC(".maps");

// RFC 4271. Only a segment's first message counts.
static __always_inline void track_bgp_session(const struct iphdr* ip, const void* end, __u32 address_index) {
  enum { kTypeOffset = 18, kOpen = 1, kUpdate = 2, kNotification = 3, kKeepalive = 4 };
  const __be32 source = ip->saddr;
  struct RouterState* router = bpf_map_lookup_elem(&routers, &source);
  const struct tcphdr* tcp = (const void*)(ip + 1);
  if (!router || (const void*)(tcp + 1) > end) return;
  struct BgpState* state = &router->sessions[address_index];
  const __u32 ports = (__u32)tcp->source << 16 | tcp->dest;
  const __u8* message = (const __u8*)tcp + tcp->doff * 4;
  __u8 type = 0;
  if ((const void*)(message + kTypeOffset + 1) <= end && (message[0] & message[5] & message[10] & message[15]) == 0xFF)
    type = message[kTypeOffset];
  if (type == kUpdate || type == kKeepalive) *state = (struct BgpState){ports, 0, bpf_ktime_get_ns()};
  // Both ends dial, so the end of another connection says nothing about the established one.
  if (state->ports == ports ? type == kNotification || tcp->fin || tcp->rst
                            : state->ports == 0 && (type == kNotification || type == kOpen))
    state->has_ended = 1;
}

// The verdict for a packet to one of the interface's addresses.
static __always_inline int filter_sessions(const struct iphdr* ip, const void* end, __u32 side, __u32 address_index) {
  enum { kBgpPort = 179, kBfdPort = 3784, kSingleHopTtl = 255, kBfdStateUp = 3 };  // RFC 5881 and RFC 5880.
  const struct udphdr* ports = (const void*)(ip + 1);
  const __u8* control = (const void*)(ports + 1);
  if ((const void*)(control + 2) > end || ip->ihl != 5) return XDP_PASS;
  const int is_bfd = ip->protocol == IPPROTO_UDP && ports->dest == bpf_htons(kBfdPort);
  const int is_bgp = ip->protocol == IPPROTO_TCP &&
                     (ports->source == bpf_htons(kBgpPort) || ports->dest == bpf_htons(kBgpPort));
  if (!is_bfd && !is_bgp) return XDP_PASS;
  if (is_bgp) track_bgp_session(ip, end, address_index);
  const int is_bfd_up = is_bfd && ip->ttl == kSingleHopTtl && control[1] >> 6 == kBfdStateUp;
  const __u32 deadline_key = kSessionDeadlineKey;
  const __u64* deadline_ns = bpf_map_lookup_elem(&sessions, &deadline_key);
  if (deadline_ns && *deadline_ns != 0 && bpf_ktime_get_ns() > *deadline_ns) return XDP_DROP;
  __u64* count = bpf_map_lookup_elem(&sessions, &side);
  if (count && is_bfd_up) ++*count;
  return XDP_PASS;
}

SEC("xdp")
int steer_frame(struct xdp_md* context) {
  const __u8* frame = (void*)(long)context->data;
  const __u8* end = (void*)(long)context->data_end;
  const struct FrameVerdict verdict = classify_frame(&constants, frame, end);
  if (verdict.kind == kForeignFrame) return XDP_DROP;
  if (verdict.kind == kKernelFrame) return XDP_PASS;
  if (verdict.kind == kHostFrame)
    return filter_sessions((const void*)(frame + verdict.ip_offset), end, verdict.side, verdict.address_index);
  const long excess_bytes = end - frame - kMaxXdpFrameBytes;
  if (excess_bytes > 0) bpf_xdp_adjust_tail(context, -excess_bytes);
  return bpf_redirect_map(&sockets, context->rx_queue_index, XDP_DROP);
}
