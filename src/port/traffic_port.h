// A node's connection to the network that it translates for. It has three parts:
//
//   QueueSet   carries the frames
//   Steering   decides to which node of the group the network sends them
//   Fence      makes the network reject what a deposed primary transmits
//
// The "far end" is what steers and fences: the ring file, the tunnel's gateway, or an Ethernet segment.
// One control thread makes all calls of Steering and Fence. None blocks for more than a few milliseconds.
#pragma once

#include <memory>

#include "port/port_queue.h"

namespace ftnat::port {

class Steering {
 public:
  virtual ~Steering() = default;

  // Switchover: steers traffic to this node, where it queues, while the primary of `epoch` may still emit.
  // No effect if the fence is above `epoch`. Returns true once confirmed; the caller repeats it until then.
  virtual bool advertise_next_hop(Epoch epoch) = 0;
  // This node is no longer the primary: stop announcing and answering for the group.
  virtual void withdraw() = 0;
  // Called about every 10 ms in every role, with the highest epoch that this node has adopted.
  virtual void maintain(Epoch adopted_epoch) = 0;
  // False while one of the port's own links is down. Such a node gives up being, or becoming, the primary.
  virtual bool has_carrier() { return true; }
  // Switchover, on the old primary: when it sent the latest message that the far end answered while steering
  // elsewhere, or 0. The far end has what this node transmitted before then, and sends it nothing more. A
  // port whose path has no queue to wait for keeps the default.
  virtual MonotonicNs get_diversion_time() { return MonotonicNs{INT64_MAX}; }
};

class Fence {
 public:
  virtual ~Fence() = default;

  // Makes the far end reject epochs below `epoch`. In the same operation the far end steers traffic to the
  // node that raised the fence. Returns true once the far end has confirmed; the caller repeats the call
  // until then. It also repeats it about every 100 ms while it is the primary, and after a cancelled
  // switchover, to restore the steering.
  virtual bool raise_fence(Epoch epoch) = 0;
  // The highest epoch that the far end is known to have accepted, or 0.
  virtual Epoch get_fence_epoch() = 0;
};

// The pointers are shared because one object may implement several parts. A decorator replaces one part.
struct TrafficPort {
  std::shared_ptr<QueueSet> queues;
  std::shared_ptr<Steering> steering;
  std::shared_ptr<Fence> fence;
};

}  // namespace ftnat::port
