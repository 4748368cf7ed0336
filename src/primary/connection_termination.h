#pragma once

#include "primary/operator_change.h"

namespace ftnat::primary {

// Ends the live connections with the given outbound keys, a few in each step, while the workers run.
class ConnectionTermination final : public OperatorChange {
 public:
  ConnectionTermination(LogWriter& writer, std::vector<packet::FlowKey> keys)
      : OperatorChange(writer), keys_(std::move(keys)) {}

  std::optional<MonotonicNs> step(MonotonicNs now_ns) override;

 private:
  const std::vector<packet::FlowKey> keys_;
  std::size_t next_index_ = 0;
};

}  // namespace ftnat::primary
