#include "attach/segment/control_socket.h"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "base/errors.h"
#include "port/xdp/wire_format.h"

namespace ftnat::attach {
namespace {

// The kernel has removed the outer VLAN tag, so the EtherType is at offset 12, or at 16 behind an inner tag.
// The IPv4 probes are those of classify_frame().
void attach_class_filter(const FileDescriptor& socket, const port::MacAddress& mac, FrameClass frame_class) {
  const std::uint32_t probe_bytes = frame_class == FrameClass::kProbes ? UINT32_MAX : 0;
  std::array<sock_filter, 19> instructions = {{
      BPF_STMT(BPF_LDX | BPF_IMM, 0),
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, 12),
      BPF_JUMP(BPF_JMP | BPF_JEQ, ETH_P_8021AD, 1, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, ETH_P_8021Q, 0, 1),
      BPF_STMT(BPF_LDX | BPF_IMM, port::kVlanTagBytes),
      BPF_STMT(BPF_LD | BPF_H | BPF_IND, 12),
      BPF_JUMP(BPF_JMP | BPF_JEQ, kEtherTypeProbe, 0, 2),
      BPF_STMT(BPF_LD | BPF_B | BPF_IND, ETH_HLEN + offsetof(ProbeHeader, operation)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, kNeighbourList, 9, 8),
      BPF_JUMP(BPF_JMP | BPF_JEQ, ETH_P_IP, 0, 8),
      BPF_STMT(BPF_LD | BPF_H | BPF_IND, 22),  // The TTL and the protocol.
      BPF_STMT(BPF_ALU | BPF_OR, 1 << 8),      // A router may have decremented the TTL.
      BPF_JUMP(BPF_JMP | BPF_JEQ, kProbeTtl << 8 | kIpProtocolProbe, 4, 0),
      BPF_STMT(BPF_LD | BPF_B | BPF_IND, 23),
      BPF_JUMP(BPF_JMP | BPF_JEQ, IPPROTO_ICMP, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_IND, 38),  // An echo's identifier and sequence number.
      BPF_JUMP(BPF_JMP | BPF_JEQ, load_frame_word(&mac[2]), 0, 1),
      BPF_STMT(BPF_RET, probe_bytes),
      BPF_STMT(BPF_RET, ~probe_bytes),
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  check_system_call(setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program),
                    "attaching a filter to a packet socket");
}

FileDescriptor open_packet_socket() {
  return FileDescriptor(check_system_call(socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                          "opening a packet socket, which needs CAP_NET_RAW"));
}

// struct virtio_net_hdr, whose header file is not valid C++.
struct OffloadHeader {
  std::uint8_t flags = 1;     // VIRTIO_NET_HDR_F_NEEDS_CSUM.
  std::uint8_t gso_type = 1;  // VIRTIO_NET_HDR_GSO_TCPV4.
  std::uint16_t header_bytes = 0;
  std::uint16_t segment_bytes = 0;
  std::uint16_t checksum_start = 0;
  std::uint16_t checksum_offset = 16;  // The kernel requires TCP's.
};

}  // namespace

ControlSocket::ControlSocket(const port::Interface& interface, FrameClass frame_class)
    : interface_name_(interface.name),
      interface_index_(interface.index),
      descriptor_(open_packet_socket()),
      long_frame_descriptor_(open_packet_socket()) {
  attach_class_filter(descriptor_, interface.mac, frame_class);
  const int enabled = 1;
  for (const int option : {PACKET_AUXDATA, PACKET_IGNORE_OUTGOING}) {
    check_system_call(setsockopt(descriptor_.get(), SOL_PACKET, option, &enabled, sizeof enabled),
                      "setting a packet socket option");
  }
  constexpr int kArpBufferBytes = 4 << 20;      // For the replies to thousands of requests.
  constexpr int kProbeBufferBytes = 512 << 10;  // For the frames of a short pause.
  set_socket_option(descriptor_, SOL_SOCKET, SO_RCVBUFFORCE,
                    frame_class == FrameClass::kOther ? kArpBufferBytes : kProbeBufferBytes);
  // On a virtual link, a frame in the switch's queue to one node counts toward this buffer, which the frames
  // to the other nodes need too.
  constexpr int kSendBufferBytes = 16 << 20;
  for (const FileDescriptor* socket : {&descriptor_, &long_frame_descriptor_})
    set_socket_option(*socket, SOL_SOCKET, SO_SNDBUFFORCE, kSendBufferBytes);
  // Only a socket for all protocols sees the VLAN tag of a frame.
  const sockaddr_ll address{AF_PACKET, htons(ETH_P_ALL), interface.index};
  check_system_call(bind(descriptor_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
                    "binding a packet socket to " + interface.name);
  check_system_call(
      setsockopt(long_frame_descriptor_.get(), SOL_PACKET, PACKET_VNET_HDR, &enabled, sizeof enabled),
      "setting PACKET_VNET_HDR");
}

void ControlSocket::send(Bytes frame) const {
  if (::send(descriptor_.get(), frame.data(), frame.size(), 0) < 0 && errno == EMSGSIZE)
    send_long_frame(frame);
}

// Unlike a worker's AF_XDP socket, a packet socket counts 802.1ad tags toward the MTU, except with
// segmentation offload. A frame that fits one segment leaves as it is, but for the checksum that goes into
// its padding.
void ControlSocket::send_long_frame(Bytes frame) const {
  constexpr std::size_t kTcpHeaderBytes = 20;
  const auto frame_bytes = static_cast<std::uint16_t>(frame.size());
  OffloadHeader header{.header_bytes = frame_bytes,
                       .segment_bytes = frame_bytes,
                       .checksum_start = static_cast<std::uint16_t>(frame_bytes - kTcpHeaderBytes)};
  std::array vectors = {iovec{&header, sizeof header},
                        iovec{const_cast<std::uint8_t*>(frame.data()), frame.size()}};
  sockaddr_ll address{AF_PACKET, htons(ETH_P_8021AD), interface_index_};
  const msghdr message{.msg_name = &address,
                       .msg_namelen = sizeof address,
                       .msg_iov = vectors.data(),
                       .msg_iovlen = vectors.size()};
  sendmsg(long_frame_descriptor_.get(), &message, 0);
}

std::optional<port::EthernetFrame> ControlSocket::receive() {
  iovec vector{buffer_.data(), buffer_.size()};
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(tpacket_auxdata))> control{};
  msghdr message{
      .msg_iov = &vector, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  const ssize_t length = recvmsg(descriptor_.get(), &message, 0);
  if (length < 0) return std::nullopt;
  const auto metadata = load_unaligned<tpacket_auxdata>(control.data() + CMSG_LEN(0));
  const bool is_tagged = (metadata.tp_status & TP_STATUS_VLAN_VALID) != 0;
  return port::parse_ethernet(
      Bytes(buffer_).first(length),
      is_tagged ? port::make_vlan_tag(metadata.tp_vlan_tpid, metadata.tp_vlan_tci) : 0);
}

// Unlike the ethtool query, this one does not wait for the kernel's network configuration lock.
bool ControlSocket::has_carrier() const {
  ifreq request{};
  interface_name_.copy(request.ifr_name, IFNAMSIZ - 1);
  return ioctl(descriptor_.get(), SIOCGIFFLAGS, &request) == 0 && (request.ifr_flags & IFF_RUNNING) != 0;
}

void ControlSocket::enable_promiscuous_mode() const {
  const packet_mreq request{interface_index_, PACKET_MR_PROMISC};
  check_system_call(
      setsockopt(descriptor_.get(), SOL_PACKET, PACKET_ADD_MEMBERSHIP, &request, sizeof request),
      "enabling promiscuous mode on " + interface_name_);
}

void ControlSocket::accept_destination(const port::MacAddress& mac) const {
  packet_mreq request{interface_index_, PACKET_MR_UNICAST, sizeof mac};
  std::ranges::copy(mac, request.mr_address);
  check_system_call(
      setsockopt(descriptor_.get(), SOL_PACKET, PACKET_ADD_MEMBERSHIP, &request, sizeof request),
      "adding a virtual MAC address to " + interface_name_);
}

}  // namespace ftnat::attach
