#include "port/ethernet/ethernet.h"

#include <arpa/inet.h>

#include <algorithm>

namespace ftnat::port {

std::optional<EthernetFrame> parse_ethernet(Bytes frame, std::uint32_t stripped_tag) {
  const auto [outer_tag, inner_tag, payload_offset] = find_ethernet_layout(frame, stripped_tag);
  if (payload_offset == 0) return std::nullopt;
  const EthernetHeader header{
      load_unaligned<MacAddress>(frame.data()),
      load_unaligned<MacAddress>(frame.data() + sizeof(MacAddress)),
      {outer_tag, inner_tag},
      ntohs(load_unaligned<std::uint16_t>(&frame[payload_offset - sizeof(std::uint16_t)]))};
  return EthernetFrame{header, frame.subspan(payload_offset)};
}

void erase_frame(MutableBytes frame) {
  std::ranges::copy(kNearestBridgeMac, frame.begin());
  std::ranges::fill(frame.subspan(kEtherTypeOffset), 0);
  const std::uint16_t ether_type = htons(kEtherTypeProbe);
  std::memcpy(&frame[kEtherTypeOffset], &ether_type, sizeof ether_type);
}

}  // namespace ftnat::port
