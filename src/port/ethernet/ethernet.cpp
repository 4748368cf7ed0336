#include "port/ethernet/ethernet.h"

#include <arpa/inet.h>

#include <algorithm>

#include "port/xdp/wire_format.h"

namespace ftnat::port {
namespace {

constexpr std::uint32_t kVlanIdMask = 0x0FFF;
constexpr std::uint32_t kVlanPriorityMask = 0xF000;

}  // namespace

std::optional<EthernetFrame> parse_ethernet(Bytes frame, std::uint32_t stripped_tag) {
  EthernetHeader header;
  std::size_t tag_count = 0;
  const auto add_tag = [&](std::uint32_t tag) {
    if ((tag & kVlanIdMask) != 0) header.tags[tag_count++] = tag & ~kVlanPriorityMask;
  };
  add_tag(stripped_tag);
  for (std::size_t offset = kEtherTypeOffset; offset + kVlanTagBytes <= frame.size();
       offset += kVlanTagBytes) {
    const std::uint32_t word = ntohl(load_unaligned<std::uint32_t>(&frame[offset]));
    header.ether_type = word >> 16;
    if (header.ether_type != kEtherTypeVlan && header.ether_type != kEtherTypeServiceVlan) {
      header.destination = load_unaligned<MacAddress>(frame.data());
      header.source = load_unaligned<MacAddress>(frame.data() + sizeof(MacAddress));
      return EthernetFrame{header, frame.subspan(offset + sizeof header.ether_type)};
    }
    if (tag_count == header.tags.size()) break;
    add_tag(word);
  }
  return std::nullopt;
}

void erase_frame(MutableBytes frame) {
  std::ranges::copy(kNearestBridgeMac, frame.begin());
  std::ranges::fill(frame.subspan(kEtherTypeOffset), 0);
  const std::uint16_t ether_type = htons(kEtherTypeProbe);
  std::memcpy(&frame[kEtherTypeOffset], &ether_type, sizeof ether_type);
}

void remove_vlan_tag(Frame& frame) {
  std::memmove(frame.data + kVlanTagBytes, frame.data, kEtherTypeOffset);
  frame.data += kVlanTagBytes;
  frame.length -= kVlanTagBytes;
}

void insert_vlan_tag(Frame& frame, std::uint32_t tag) {
  frame.data -= kVlanTagBytes;
  frame.length += kVlanTagBytes;
  std::memmove(frame.data, frame.data + kVlanTagBytes, kEtherTypeOffset);
  const std::uint32_t word = htonl(tag);
  std::memcpy(frame.data + kEtherTypeOffset, &word, sizeof word);
}

}  // namespace ftnat::port
