// A task whose input must be polled, such as a queue of frames. PollingThreads runs these.
#pragma once

#include "base/task.h"

namespace ftnat {

enum class StepOutcome : std::uint8_t {
  kIdle,      // It found no work. The next step may follow wait_for_work().
  kBusyPoll,  // It found no work, but the task asks to be polled without a pause.
  kWorked,    // It found work. Another step must precede wait_for_work().
  kBacklog,   // It found so much work that more is probably waiting.
};

class PolledTask : public Task {
 public:
  // Of the last step.
  [[nodiscard]] virtual StepOutcome get_step_outcome() const = 0;
  // Any thread. Ends the running wait_for_work(), or else the next one.
  virtual void interrupt_wait() { wake(); }
};

}  // namespace ftnat
