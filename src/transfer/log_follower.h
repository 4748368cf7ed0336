// The four objects that consume a node's log, wired together.
//
//   BatchLog --> ReplayDriver ------> rows <-- SnapshotInstaller      ReplicaState says who may use the rows
//           \--> CommitDispatcher --> counters, EventRecorder, disk
#pragma once

#include "transfer/snapshot_installer.h"

namespace ftnat::transfer {

struct LogFollower {
  struct Options {
    recovery::StatePosition start;  // Of the rows. The log ends there.
    std::uint64_t log_id = 0;       // Until the first reset.
    bool lacks_rows = false;        // Only the position was loaded.
    RandomSource random;
    replica::ReplayDriver::Options replay;
    replica::CommitDispatcher::StoreBatches store_batches;
  };

  LogFollower(nat::NatState& rows, log::BatchLog& log, replica::EventRecorder& recorder, const Clock& clock,
              const Options& options)
      : event_recorder(recorder),
        state(log, options.start, options.log_id, options.random),
        dispatcher(rows.counters, log, state, recorder, clock, options.store_batches),
        replay(rows, log, state, dispatcher, clock, options.replay),
        installer(rows, log, state, replay, dispatcher) {
    if (options.lacks_rows) state.invalidate_rows();
  }

  // For a clean stop: brings a ready state to the end of the log, uncommitted batches included.
  void finish() {
    if (replay.replay_to_end()) dispatcher.dispatch_to_end();
  }

  const replica::EventRecorder& event_recorder;
  replica::ReplicaState state;
  replica::CommitDispatcher dispatcher;
  replica::ReplayDriver replay;
  SnapshotInstaller installer;
};

}  // namespace ftnat::transfer
