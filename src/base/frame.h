#pragma once

#include "base/types.h"

namespace ftnat {

// An Ethernet frame in a buffer that a traffic port owns. The packet path rewrites it in place.
struct Frame {
  std::uint8_t* data = nullptr;
  std::uint32_t handle = 0;  // Identifies the buffer to its port.
  std::uint16_t length = 0;
  Side side = Side::kInside;  // Received: the side it arrived on. To transmit: the side it leaves by.
};

}  // namespace ftnat
