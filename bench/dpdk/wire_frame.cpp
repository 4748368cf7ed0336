#include "bench/dpdk/wire_frame.h"

#include <arpa/inet.h>
#include <netinet/ip.h>

#include "bench/dpdk/dpdk_plan.h"
#include "bench/traffic/frame_builder.h"
#include "port/network_end.h"
#include "port/xdp/wire_format.h"

namespace ftnat::bench {
namespace {

constexpr port::MacAddress kGeneratorMac = {0x02, 0, 0, 0, 0, 1};
constexpr std::size_t kHeaderBytes = 14;
constexpr std::size_t kMacBytes = sizeof(port::MacAddress);

constexpr std::uint32_t get_side_tag(Side side) {
  return port::make_vlan_tag(port::kEtherTypeVlan, kSideVlanIds[to_index(side)]);
}

bool is_later_fragment(const Frame& frame) {
  constexpr std::size_t kFragmentWordOffset = kHeaderBytes + 6;
  return (ntohs(load_unaligned<std::uint16_t>(frame.data + kFragmentWordOffset)) & IP_OFFMASK) != 0;
}

// The tag, and a word that keeps the one's complement sum of the fill that they replace: a node verifies a
// datagram's checksum.
using FragmentTag = std::array<std::uint16_t, 4>;

void write_fragment_tag(const Frame& frame) {
  FragmentTag words{};
  std::memcpy(words.data(), frame.data + kMacBytes, kTrailerBytes);
  constexpr std::uint32_t kFillSum = 4 * 0x0101 * port::kBufferFillByte;
  words[3] = (kFillSum + 3 * UINT16_MAX - words[0] - words[1] - words[2]) % UINT16_MAX;
  std::memcpy(frame.data + kFragmentFrameBytes, words.data(), sizeof words);
}

// Moves the tag to the source MAC address. A packet that the node has generated has none.
void restore_tag(Frame& frame) {
  constexpr std::size_t kIpLengthOffset = kHeaderBytes + 2;
  std::uint8_t* source = frame.data + kMacBytes;
  const std::size_t packet_end =
      kHeaderBytes + ntohs(load_unaligned<std::uint16_t>(frame.data + kIpLengthOffset));
  if (is_later_fragment(frame)) {
    std::memcpy(source, frame.data + kFragmentFrameBytes, kTrailerBytes);
    std::memset(frame.data + kFragmentFrameBytes, port::kBufferFillByte, sizeof(FragmentTag));
  } else if (frame.length >= std::max<std::size_t>(packet_end, kMinWireBytes) + kTrailerBytes) {
    frame.length -= kTrailerBytes;
    std::memcpy(source, frame.data + frame.length, kTrailerBytes);
  } else {
    std::memcpy(source, kGeneratorMac.data(), kMacBytes);
  }
}

}  // namespace

void convert_to_wire(Frame& frame) {
  const bool has_trailer = !is_later_fragment(frame);
  if (has_trailer) {
    std::memcpy(frame.data + frame.length, frame.data + kMacBytes, kTrailerBytes);
  } else {
    write_fragment_tag(frame);
  }
  frame.data -= port::kVlanTagBytes;
  frame.length += port::kVlanTagBytes + (has_trailer ? kTrailerBytes : 0);
  std::memcpy(frame.data, kNodeMac.data(), kMacBytes);
  std::memcpy(frame.data + kMacBytes, kNextHopMacs[to_index(frame.side)].data(), kMacBytes);
  const std::uint32_t tag = htonl(get_side_tag(frame.side));
  std::memcpy(frame.data + port::kEtherTypeOffset, &tag, sizeof tag);
}

void restore_fill(const Frame& frame) {
  std::memset(frame.data + frame.length - kTrailerBytes, port::kBufferFillByte, kTrailerBytes);
}

std::uint32_t convert_to_ticks(MonotonicNs time_ns) { return time_ns.get_value() >> kTickShift & kTokenMask; }

bool convert_from_wire(Frame& frame, NodeIndex node, std::uint32_t now_ticks) {
  if (frame.length < kMinWireBytes) return true;
  const std::uint32_t tag = ntohl(load_unaligned<std::uint32_t>(frame.data + port::kEtherTypeOffset));
  frame.side = tag == get_side_tag(Side::kOutside) ? Side::kOutside : Side::kInside;
  const auto source = load_unaligned<TokenMac>(frame.data + kMacBytes);
  const std::uint32_t node_and_token = ntohl(source.node_and_token);
  if (tag != get_side_tag(frame.side) ||
      load_unaligned<port::MacAddress>(frame.data) != kNextHopMacs[to_index(frame.side)] ||
      source.marker != kTokenMacMarker || node_and_token >> kTokenBits != node)
    return true;
  if (((now_ticks - node_and_token) & kTokenMask) >= kTokenLifetimeTicks) return false;

  frame.data += port::kVlanTagBytes;
  frame.length -= port::kVlanTagBytes;
  std::memcpy(frame.data, kGeneratorMac.data(), kMacBytes);
  restore_tag(frame);
  return true;
}

}  // namespace ftnat::bench
