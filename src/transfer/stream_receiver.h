// The task that receives and loads the rows chunks of one extra stream. See snapshot_request.h for the
// protocol.
#pragma once

#include "base/task.h"
#include "group/peer_network.h"
#include "transfer/concurrent_loader.h"
#include "transfer/snapshot_request.h"

namespace ftnat::transfer {

// A stream has no timeout. It ends with its channel, or once its loader is closed. Its thread may share a CPU
// with a worker, so it calls yield_to_foreground().
class StreamReceiver final : public Task {
 public:
  explicit StreamReceiver(group::PeerNetwork& network) : network_(network) {}

  MonotonicNs step(MonotonicNs now_ns) override;
  void wait_for_work(MonotonicNs timeout_ns) override;

  // For the SnapshotFetcher, once `loader` has its start chunk. The loader of any earlier stream is closed.
  void start_stream(NodeIndex self, NodeIndex peer, std::shared_ptr<ConcurrentLoader> loader);

 private:
  struct Stream {
    NodeIndex peer = 0;
    std::shared_ptr<ConcurrentLoader> loader;
    std::optional<StreamRequest> unsent_request;
    std::unique_ptr<group::BulkChannel> channel;
    std::uint64_t progress_count = 0;
    bool is_request_flushed = false;
    bool awaits_disk = false;
  };

  // Returns whether it has loaded a chunk.
  bool advance_stream(Stream& stream, MonotonicNs now_ns);

  group::PeerNetwork& network_;
  std::mutex mutex_;
  std::optional<Stream> new_stream_ GUARDED_BY(mutex_);
  std::optional<Stream> stream_;
};

}  // namespace ftnat::transfer
