#include "attach/routed/router_prober.h"

#include <linux/filter.h>
#include <netinet/ip_icmp.h>

#include "attach/segment/ip_probe_frame.h"
#include "base/socket.h"
#include "packet/checksum.h"
#include "port/socket_drops.h"

namespace ftnat::attach {
namespace {

// A monitor outlives its router's routes, so that it counts the interruptions of a link that keeps ending its
// session.
constexpr MonotonicNs kRouterPathLifetimeNs = 60 * kSecondNs;
// A queue that grows fast ends the session before the requests have shown it, so they go on for this long.
constexpr MonotonicNs kDelayTestDurationNs = kSecondNs;

struct EchoMessage {
  icmphdr header;
  std::uint32_t nonce;  // Big-endian.
  std::uint32_t reserved;
  std::uint64_t sequence;
};

// Subscribers can reach the interface's address, and must not fill the socket.
void attach_nonce_filter(const FileDescriptor& socket, std::uint32_t nonce) {
  std::array<sock_filter, 4> instructions = {{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, sizeof(iphdr) + offsetof(EchoMessage, nonce)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, nonce, 0, 1),
      BPF_STMT(BPF_RET, UINT32_MAX),
      BPF_STMT(BPF_RET, 0),
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  check_system_call(setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program),
                    "attaching a filter to an ICMP socket");
}

}  // namespace

RouterProber::RouterProber(const port::Interface& interface, KernelRoutes& routes)
    : routes_(routes),
      socket_(check_system_call(socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_ICMP),
                                "opening an ICMP socket, which needs CAP_NET_RAW")),
      arp_socket_(interface, FrameClass::kOther),
      probe_socket_(interface, FrameClass::kProbes),
      frame_sender_(interface, {}, arp_socket_),
      own_addresses_(interface.addresses) {
  attach_nonce_filter(socket_, nonce_);
  check_system_call(
      setsockopt(socket_.get(), SOL_SOCKET, SO_BINDTOIFINDEX, &interface.index, sizeof interface.index),
      "binding an ICMP socket to " + interface.name);
  // Like a worker's frame, a request is not fragmented, whatever path MTU the kernel has learned.
  set_socket_option(socket_, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  constexpr int kReplyBufferBytes = 512 << 10;  // For the loss tests of several routers.
  set_socket_option(socket_, SOL_SOCKET, SO_RCVBUFFORCE, kReplyBufferBytes);
  constexpr int kSendBufferBytes = 16 << 20;  // Requests that are queued toward one router count toward it.
  set_socket_option(socket_, SOL_SOCKET, SO_SNDBUFFORCE, kSendBufferBytes);
}

MonotonicNs RouterProber::step(MonotonicNs now_ns) {
  receive_replies();
  receive_arp_replies();
  receive_reflected_probes();
  port::Impairment impairment = port::Impairment::kNone;
  const std::vector<Ipv4Address> routers = routes_.list_gateways();
  for (const Ipv4Address router : routers) {
    RouterPath& path = paths_[router];
    path.expiry_ns = now_ns + kRouterPathLifetimeNs;
    impairment = std::max(impairment, probe_path(router, path, routers.size(), now_ns));
  }
  for (auto& [router, path] : paths_) {
    if (std::ranges::binary_search(routers, router) ||
        now_ns >= path.expiry_ns - kRouterPathLifetimeNs + kDelayTestDurationNs)
      continue;
    path.echoes.send_due_requests([&, address = router](auto sequence) { send_request(address, sequence); },
                                  paths_.size(), now_ns);
    if (path.echoes.has_delay()) impairment = std::max(impairment, port::Impairment::kDelay);
  }
  impairment_.set(impairment);
  std::erase_if(paths_, [&](const auto& entry) { return now_ns >= entry.second.expiry_ns; });
  progress_count_.add();
  return now_ns + port::PathMonitor::kProbeIntervalNs;
}

port::Impairment RouterProber::probe_path(Ipv4Address router, RouterPath& path, std::size_t router_count,
                                          MonotonicNs now_ns) {
  path.echoes.send_due_requests([&](std::uint64_t sequence) { send_request(router, sequence); }, router_count,
                                now_ns);
  const bool do_arp_probes_pass = test_for_rate_limit(router, path, now_ns);
  const port::Impairment impairment = path.echoes.judge_path(do_arp_probes_pass, now_ns);
  if (path.echoes.needs_arp_probes())
    path.loss_check.record_echo_failure(do_arp_probes_pass && path.echoes.has_failed_loss_test(), now_ns);
  path.loss_check.send_due_probes([&](std::uint64_t sequence) { send_reflected_probe(router, sequence); },
                                  router_count, now_ns);
  return path.loss_check.judge_path(impairment);
}

void RouterProber::receive_replies() {
  constexpr int kMaxReplyCount = 2048;  // More than the socket holds.
  std::array<std::uint8_t, sizeof(iphdr) + sizeof(EchoMessage)> buffer{};
  for (int index = 0; index < kMaxReplyCount; ++index) {
    if (recv(socket_.get(), buffer.data(), buffer.size(), 0) != std::ssize(buffer)) return;
    const auto path = paths_.find({ntohl(load_unaligned<iphdr>(buffer.data()).saddr)});
    const auto reply = load_unaligned<EchoMessage>(&buffer[sizeof(iphdr)]);
    if (path != paths_.end() && reply.header.type == ICMP_ECHOREPLY)
      path->second.echoes.handle_reply(reply.sequence, port::count_socket_drops(socket_));
  }
}

void RouterProber::receive_arp_replies() {
  constexpr int kMaxFrameCount = 1024;
  for (int index = 0; index < kMaxFrameCount; ++index) {
    const std::optional<port::EthernetFrame> frame = arp_socket_.receive();
    if (!frame) return;
    const std::optional<ArpPacket> packet = parse_arp(*frame);
    const auto path = packet && !packet->is_request ? paths_.find(packet->sender_address) : paths_.end();
    if (path != paths_.end()) ++path->second.arp_reply_count;
  }
}

// A probe's tag has nonce_ in its upper half, and the router's address in the lower.
void RouterProber::receive_reflected_probes() {
  constexpr int kMaxFrameCount = 1024;
  for (int index = 0; index < kMaxFrameCount; ++index) {
    const std::optional<port::EthernetFrame> frame = probe_socket_.receive();
    if (!frame) return;
    const Bytes payload = decapsulate_probe(*frame).payload;
    if (payload.size() < sizeof(PathProbe)) continue;
    const auto probe = load_unaligned<PathProbe>(payload.data());
    const auto path = paths_.find({static_cast<std::uint32_t>(probe.tag)});
    if (path != paths_.end() && probe.tag >> 32 == nonce_)
      path->second.loss_check.handle_answer(probe.sequence, probe_socket_.count_drops());
  }
}

void RouterProber::send_reflected_probe(Ipv4Address router, std::uint64_t sequence) {
  const std::optional<port::MacAddress> mac = routes_.resolve_neighbour({router});
  // The one with the longest common prefix is in the router's subnet.
  const auto address =
      std::ranges::min_element(own_addresses_, {}, [&](Ipv4Address own) { return own.value ^ router.value; });
  if (!mac || address == own_addresses_.end()) return;
  const PathProbe probe{.sequence = sequence, .tag = std::uint64_t{nonce_} << 32 | router.value};
  const std::size_t packet_bytes =
      port::PathMonitor::is_full_size(sequence) ? mtu_.get() : sizeof(iphdr) + sizeof probe;
  const ControlFrame frame = build_control_frame(frame_sender_.create_header(*mac), get_object_bytes(probe));
  frame_sender_.send_frame(encapsulate_probe(frame, *address, packet_bytes), packet_bytes);
}

bool RouterProber::test_for_rate_limit(Ipv4Address router, RouterPath& path, MonotonicNs now_ns) {
  const std::optional<port::MacAddress> mac =
      path.echoes.needs_arp_probes() ? routes_.resolve_neighbour({router}) : std::nullopt;
  if (!mac) {
    path.arp_prober.reset_monitor();
    return false;
  }
  path.arp_prober.send_due_probe(frame_sender_, {router, *mac, path.arp_reply_count}, mtu_.get(), now_ns);
  return !path.arp_prober.get_monitor().has_recent_failure() && !path.arp_prober.is_impaired();
}

void RouterProber::send_request(Ipv4Address router, std::uint64_t sequence) {
  EchoMessage message{.header = {.type = ICMP_ECHO}, .nonce = htonl(nonce_), .sequence = sequence};
  message.header.un.echo = {static_cast<std::uint16_t>(nonce_), htons(static_cast<std::uint16_t>(sequence))};
  const std::size_t packet_bytes = port::PathMonitor::is_full_size(sequence) ? mtu_.get() : 0;
  std::vector<std::uint8_t> request(std::max(packet_bytes, sizeof(iphdr) + sizeof message) - sizeof(iphdr));
  std::memcpy(request.data(), &message, sizeof message);
  packet::fill_checksum(request, offsetof(icmphdr, checksum));
  send_datagram_to(socket_, request, {router, 0});
}

}  // namespace ftnat::attach
