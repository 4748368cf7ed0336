// Moves a loaded state into tables of a smaller nat.max_connections.
#pragma once

#include "base/errors.h"
#include "recovery/log_applier.h"

namespace ftnat::recovery {

// A saved state has more connections than nat.max_connections.
class TableTooSmallError : public InputError {
 public:
  using InputError::InputError;
};

// Makes the empty `destination` a state that is ready to run and equals `source`, with its connections in the
// lowest slots. The layouts differ only in max_connections. Throws TableTooSmallError.
void copy_state(nat::NatState& source, nat::NatState& destination, const ReplayOptions& options);

}  // namespace ftnat::recovery
