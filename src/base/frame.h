#pragma once

#include "base/types.h"

namespace ftnat {

// NAT64 lengthens an ICMP error by 20 bytes for each of its two IP headers, and 8 for a Fragment header.
constexpr std::size_t kFrameHeadroomBytes = 48;

// An Ethernet frame in a buffer that a traffic port owns. The packet path rewrites it in place. It may move
// `data` forward, or back by up to kFrameHeadroomBytes from where the port set it, but adds nothing at the
// end. An IPv6 frame grows by at most 8 bytes. The tunnel has no headroom, and so no NAT64.
struct Frame {
  std::uint8_t* data = nullptr;
  std::uint32_t handle = 0;  // Identifies the buffer to its port.
  std::uint16_t length = 0;
  Side side = Side::kInside;  // Received: the side it arrived on. To transmit: the side it leaves by.
};

}  // namespace ftnat
