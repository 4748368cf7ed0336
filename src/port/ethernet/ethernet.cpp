#include "port/ethernet/ethernet.h"

#include <arpa/inet.h>

#include <algorithm>

namespace ftnat::port {

void erase_frame(MutableBytes frame) {
  std::ranges::copy(kNearestBridgeMac, frame.begin());
  std::ranges::fill(frame.subspan(kEtherTypeOffset), 0);
  const std::uint16_t ether_type = htons(kEtherTypeProbe);
  std::memcpy(&frame[kEtherTypeOffset], &ether_type, sizeof ether_type);
}

}  // namespace ftnat::port
