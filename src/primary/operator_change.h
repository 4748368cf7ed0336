// A change of the primary's state that the operator requests, as a state machine that OperatorTask steps.
#pragma once

#include "primary/commit_wait.h"

namespace ftnat::primary {

// Changes a copy of the policy's port forwards. It runs as a writer of the state, and may throw InputError.
using PortForwardEdit =
    std::function<void(const nat::NatState&, GroupTimeMs, std::vector<nat::StaticMapping>&)>;

class OperatorChange {
 public:
  // Throws std::runtime_error if this node is not the primary.
  explicit OperatorChange(LogWriter& writer) : writer_(writer), epoch_(writer.get_committed_epoch()) {}
  virtual ~OperatorChange() = default;

  // Returns the time of the next step, or nothing once the whole change is logged. Throws std::runtime_error
  // if the change fails.
  virtual std::optional<MonotonicNs> step(MonotonicNs now_ns) = 0;
  // Whether it only waits for the workers, so that a change which leaves the policy alone may run meanwhile.
  [[nodiscard]] virtual bool is_interruptible() const { return false; }
  // Of the last batch that has a part of the change. Its batch is 0 if there is none.
  [[nodiscard]] LogPosition get_last_position() const { return {epoch_, last_batch_}; }

 protected:
  LogWriter& writer_;
  const Epoch epoch_;
  BatchIndex last_batch_ = 0;
};

}  // namespace ftnat::primary
