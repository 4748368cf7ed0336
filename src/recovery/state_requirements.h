// What a node needs in order to hold a state and to follow its log.
#pragma once

#include "base/types.h"
#include "nat/policy/settings.h"

namespace ftnat::recovery {

struct alignas(std::uint64_t) StateRequirements {
  // The smallest NatLayout::max_connections that covers the logged limit, and every slot that was used under
  // a higher one.
  std::uint32_t capacity = 0;
  nat::FormatLevel format_level = 0;
  bool is_known = false;
};

// Not is_known unless `chunk` is an intact start chunk of a snapshot.
StateRequirements read_state_requirements(Bytes chunk);

}  // namespace ftnat::recovery
