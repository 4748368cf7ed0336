#pragma once

#include <array>

#include "base/types.h"

namespace ftnat::group {

// One run of a node's process. A later run has a greater number.
struct Incarnation {
  std::uint64_t number = 0;
  std::uint64_t nonce = 0;
  bool operator==(const Incarnation&) const = default;
};
using Incarnations = std::array<Incarnation, kGroupSize>;

}  // namespace ftnat::group
