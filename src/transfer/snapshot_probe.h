// The task that finds out whether a peer is the primary and starts to send a snapshot. A starting node runs
// it before it gives up a saved state that it cannot load. It may take several seconds.
#pragma once

#include <functional>
#include <map>

#include "base/task.h"
#include "recovery/state_requirements.h"
#include "transfer/snapshot_download.h"

namespace ftnat::transfer {

class SnapshotProbe final : public Task {
 public:
  // A peer that is no primary accepts a connection, but refuses it only after seconds, unless it is skipped.
  SnapshotProbe(group::PeerNetwork& network, NodeIndex self, std::function<bool(NodeIndex)> should_skip_peer);

  MonotonicNs step(MonotonicNs now_ns) override;

  [[nodiscard]] bool is_finished() const { return downloads_.empty(); }
  [[nodiscard]] bool can_fetch_snapshot() const { return has_chunk_; }
  [[nodiscard]] recovery::StateRequirements get_requirements() const { return requirements_; }

 private:
  const std::function<bool(NodeIndex)> should_skip_peer_;
  std::map<NodeIndex, SnapshotDownload> downloads_;
  bool has_chunk_ = false;
  recovery::StateRequirements requirements_;
};

}  // namespace ftnat::transfer
