// Moves the traffic from the primary to the target of a switchover without losing or reordering a packet.
//
//   1. The primary stops renewing its steering.                  SwitchoverDrain::begin
//   2. The target steers the traffic to its own queues.          SwitchoverBuffer::advertise_next_hop
//   3. The primary emits everything that still reached it.       SwitchoverDrain::drain_traffic
//   4. The target wins the next epoch and serves what it queued.
//
// The link task makes every call. group::StateHost has the contracts.
#pragma once

#include "attach/port_controller.h"
#include "datapath/worker_pool.h"
#include "primary/log_writer.h"

namespace ftnat::primary {

// The primary's part.
class SwitchoverDrain {
 public:
  SwitchoverDrain(const Clock& clock, datapath::WorkerPool& workers, const LogWriter& writer,
                  attach::PortController& port)
      : clock_(clock), workers_(workers), writer_(writer), port_(port) {}

  void begin();
  bool drain_traffic();

 private:
  const Clock& clock_;
  datapath::WorkerPool& workers_;
  const LogWriter& writer_;
  attach::PortController& port_;
  std::optional<MonotonicNs> start_ns_;
  std::optional<MonotonicNs> workers_stopped_ns_;
};

// The target's part.
class SwitchoverBuffer {
 public:
  SwitchoverBuffer(datapath::WorkerPool& workers, attach::PortController& port)
      : workers_(workers), port_(port) {}

  bool discard_traffic(MonotonicNs now_ns);
  bool advertise_next_hop(Epoch epoch, MonotonicNs now_ns);
  // Call it while this node is not the primary. Discards what is queued if the switchover has stalled.
  void check_timeout(MonotonicNs now_ns);

 private:
  datapath::WorkerPool& workers_;
  attach::PortController& port_;
  MonotonicNs deadline_ns_ = 0;
};

}  // namespace ftnat::primary
