#pragma once

#include "primary/connection_key.h"
#include "primary/operator_change.h"

namespace ftnat::primary {

// Ends the live connections with the given keys, a few in each step, while the workers run. Its last position
// also covers whatever has ended one of them earlier.
class ConnectionTermination final : public OperatorChange {
 public:
  ConnectionTermination(LogWriter& writer, std::vector<ConnectionKey> keys)
      : OperatorChange(writer), keys_(std::move(keys)) {}

  std::optional<MonotonicNs> step(MonotonicNs now_ns) override;

 private:
  const std::vector<ConnectionKey> keys_;
  std::size_t next_index_ = 0;
};

}  // namespace ftnat::primary
