#pragma once

#include "base/clock.h"
#include "config/config.h"
#include "datapath/emit_permission.h"
#include "datapath/group_clock.h"
#include "group/peer_network.h"
#include "log/sequencer.h"
#include "nat/state/state.h"
#include "port/port_queue.h"

namespace ftnat::datapath {

// What all workers of a node share.
struct WorkerEnvironment {
  const config::Config& config;
  NodeIndex self;
  ForwardingLimits limits;
  nat::NatState& state;
  log::Sequencer& sequencer;
  port::QueueSet& queues;
  group::PeerNetwork& network;
  const Clock& clock;
  RandomSource random;
  const EmitPermission& permission;
  const GroupClock& group_clock;
};

}  // namespace ftnat::datapath
