// Ethernet headers, as the XDP and DPDK ports read and write them.
#pragma once

#include <arpa/inet.h>

#include "base/frame.h"
#include "port/xdp/wire_format.h"
#include "port/xdp/xdp_settings.h"

namespace ftnat::port {

using MacAddress = std::array<std::uint8_t, 6>;

// IEEE 802.1Q's "nearest bridge" address, which a switch does not forward.
constexpr MacAddress kNearestBridgeMac = {0x01, 0x80, 0xC2, 0x00, 0x00, 0x0E};

constexpr std::size_t kEtherTypeOffset = 12;
constexpr std::size_t kVlanTagBytes = 4;
constexpr std::size_t kMaxEthernetHeaderBytes = 22;  // With two VLAN tags.

struct EthernetHeader {
  MacAddress destination{};
  MacAddress source{};
  VlanTags tags{};  // Without priority bits, and without a tag that carries only a priority.
  std::uint16_t ether_type = 0;
};

struct EthernetFrame {
  EthernetHeader header;
  Bytes payload;
};

// The part of parse_ethernet() for the packet path, whose result stays in registers.
struct EthernetLayout {
  std::uint32_t outer_tag = 0;
  std::uint32_t inner_tag = 0;
  std::size_t payload_offset = 0;  // 0: the frame is invalid.
};
[[gnu::always_inline]] inline EthernetLayout find_ethernet_layout(Bytes frame,
                                                                  std::uint32_t stripped_tag = 0) {
  constexpr std::uint32_t kVlanIdMask = 0x0FFF;
  constexpr std::uint32_t kVlanPriorityMask = 0xF000;
  const auto normalize_tag = [](std::uint32_t tag) {
    return (tag & kVlanIdMask) != 0 ? tag & ~kVlanPriorityMask : 0;
  };
  std::uint32_t outer_tag = normalize_tag(stripped_tag);
  std::uint32_t inner_tag = 0;
  for (std::size_t offset = kEtherTypeOffset; offset + kVlanTagBytes <= frame.size();
       offset += kVlanTagBytes) {
    const std::uint32_t word = ntohl(load_unaligned<std::uint32_t>(&frame[offset]));
    if (word >> 16 != kEtherTypeVlan && word >> 16 != kEtherTypeServiceVlan)
      return {outer_tag, inner_tag, offset + sizeof(std::uint16_t)};
    if (inner_tag != 0) break;
    inner_tag = outer_tag != 0 ? normalize_tag(word) : 0;
    outer_tag = outer_tag != 0 ? outer_tag : normalize_tag(word);
  }
  return {};
}

// `stripped_tag` is an outermost tag that the kernel has removed from `frame`, or 0.
std::optional<EthernetFrame> parse_ethernet(Bytes frame, std::uint32_t stripped_tag = 0);

// Turns a frame that a ring cannot take back into an empty probe, which no switch forwards.
void erase_frame(MutableBytes frame);

inline void move_mac_addresses(const std::uint8_t* source, std::uint8_t* destination) {
  const auto first_bytes = load_unaligned<std::uint64_t>(source);
  const auto last_bytes = load_unaligned<std::uint32_t>(source + sizeof first_bytes);
  std::memcpy(destination, &first_bytes, sizeof first_bytes);
  std::memcpy(destination + sizeof first_bytes, &last_bytes, sizeof last_bytes);
}

// Both move the start of the frame by the four bytes of its outermost tag.
inline void remove_vlan_tag(Frame& frame) {
  move_mac_addresses(frame.data, frame.data + kVlanTagBytes);
  frame.data += kVlanTagBytes;
  frame.length -= kVlanTagBytes;
}
inline void insert_vlan_tag(Frame& frame, std::uint32_t tag) {
  frame.data -= kVlanTagBytes;
  frame.length += kVlanTagBytes;
  move_mac_addresses(frame.data + kVlanTagBytes, frame.data);
  const std::uint32_t word = htonl(tag);
  std::memcpy(frame.data + kEtherTypeOffset, &word, sizeof word);
}

}  // namespace ftnat::port
