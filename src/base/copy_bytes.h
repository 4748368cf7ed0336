#pragma once

#include <algorithm>

#include "base/types.h"

namespace ftnat {

// Returns the end of the copy. Not std::ranges::copy: in libstdc++ 12 it copies a const range byte by byte.
inline std::uint8_t* copy_bytes(Bytes source, std::uint8_t* destination) {
  return std::copy_n(source.data(), source.size(), destination);
}

}  // namespace ftnat
