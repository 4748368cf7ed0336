#include "transfer/snapshot_probe.h"

#include "base/logging.h"

namespace ftnat::transfer {

SnapshotProbe::SnapshotProbe(group::PeerNetwork& network, NodeIndex self,
                             std::function<bool(NodeIndex)> should_skip_peer)
    : should_skip_peer_(std::move(should_skip_peer)) {
  for (NodeIndex peer = 0; peer < kGroupSize; ++peer) {
    if (peer != self) downloads_.try_emplace(peer, network, peer, SnapshotRequest{.receiver = self});
  }
}

MonotonicNs SnapshotProbe::step(MonotonicNs now_ns) {
  std::erase_if(downloads_, [this](const auto& download) { return should_skip_peer_(download.first); });
  for (auto download = downloads_.begin(); download != downloads_.end();) {
    try {
      if (const std::optional<Bytes> chunk = download->second.poll_chunk(now_ns)) {
        has_chunk_ = true;
        requirements_ = recovery::read_state_requirements(*chunk);
      }
      ++download;
    } catch (const std::runtime_error& error) {
      log_info("a peer cannot supply the state: {}", error.what());
      download = downloads_.erase(download);
    }
  }
  if (has_chunk_) downloads_.clear();
  return now_ns + kTransferPollIntervalNs;
}

}  // namespace ftnat::transfer
