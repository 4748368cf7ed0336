// Moves a loaded state into tables of a smaller nat.max_connections.
#pragma once

#include "base/errors.h"
#include "recovery/log_applier.h"

namespace ftnat::recovery {

// A state needs tables with a larger NatLayout::max_connections.
class TableTooSmallError : public InputError {
 public:
  TableTooSmallError(const std::string& message, std::uint32_t capacity)
      : InputError(message), required_capacity(capacity) {}

  std::uint32_t required_capacity;
};

// Makes the empty `destination` a state that is ready to run and equals `source`, which is at `position`.
// The layouts differ only in max_connections. Returns whether the connections needed other slots. Throws
// TableTooSmallError, and SnapshotError if the rows contradict each other.
bool copy_state(nat::NatState& source, LogPosition position, nat::NatState& destination,
                const ReplayOptions& options);

}  // namespace ftnat::recovery
