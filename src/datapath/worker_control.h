// What the WorkerPool tells all of its workers. They hold a const reference.
#pragma once

#include <atomic>

#include "base/types.h"

namespace ftnat::datapath {

enum class WorkerMode : std::uint8_t {
  kStandby,  // Discards what arrives.
  kDiscard,  // The same, but the worker has stopped only once its queue is empty.
  kBuffer,   // Leaves what arrives in the port, for a switchover to this node.
  kRun,
  kDrain,  // Runs until its queue has been empty for a while and no frame is held; then like kBuffer.
};

struct alignas(8) WorkerCommand {
  WorkerMode mode = WorkerMode::kStandby;
  std::uint8_t reserved[3] = {};
  std::uint32_t number = 0;  // Counts the changes of mode.
};

struct alignas(kCacheLineBytes) WorkerControl {
  // Sequentially consistent: it publishes the EmitPermission and the GroupClock of a new epoch.
  std::atomic<WorkerCommand> command{WorkerCommand{}};
  // The number of WorkerPause objects. Sequentially consistent: see Worker::burst_sequence_.
  std::atomic<std::uint32_t> pause_count{0};
};

}  // namespace ftnat::datapath
