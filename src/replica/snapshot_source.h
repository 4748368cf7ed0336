// Takes snapshots of a running node, primary or replica, for its disk and for its peers.
#pragma once

#include "replica/log_writer.h"

namespace ftnat::replica {

class SnapshotSource {
 public:
  struct Request {
    std::size_t capture_index;
    // The cut to build on for a state of this identity, or 0 for a full snapshot.
    std::function<BatchIndex(const StateIdentity&)> get_base;
    // Receives each chunk, and an empty one now and then while the cut is being completed. It may throw.
    std::function<void(Bytes)> consume;
    bool needs_primary = false;
  };
  struct Result {
    recovery::SnapshotInfo info;
    StateIdentity identity;
  };

  SnapshotSource(nat::NatState& state, LogFollower& follower, LogWriter& writer)
      : state_(state), follower_(follower), writer_(writer) {}

  // Empty if the node has no state to offer now. Throws SnapshotError if the snapshot cannot be completed.
  std::optional<Result> take_snapshot(const Request& request);

 private:
  nat::NatState& state_;
  LogFollower& follower_;
  LogWriter& writer_;
  std::array<std::mutex, kGroupSize> capture_mutexes_;
};

}  // namespace ftnat::replica
