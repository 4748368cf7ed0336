// The task that scans and sends the rows chunks of one extra stream. See snapshot_request.h for the protocol.
#pragma once

#include "base/stall_detector.h"
#include "base/task.h"
#include "group/bulk_channel.h"
#include "transfer/snapshot_request.h"
#include "transfer/snapshot_source.h"

namespace ftnat::transfer {

// It reports no error. The SnapshotSender gets a failed scan's too, and the receiver notices a lost chunk.
class StreamSender final : public Task {
 public:
  MonotonicNs step(MonotonicNs now_ns) override;
  void wait_for_work(MonotonicNs timeout_ns) override;

  // For the SnapshotSender. Replaces any earlier stream. `snapshot` must exist until end_scan().
  void start_stream(std::unique_ptr<group::BulkChannel> channel, RunningSnapshot& snapshot);
  // Waits for the scan of at most one chunk. The stream still sends that.
  void end_scan();
  // For one other thread. How long the scan of the current chunk has taken, without which the snapshot cannot
  // end, or 0. The receiver notices a stall at any other point, and then fetches with one stream.
  MonotonicNs measure_scan_stall_ns(MonotonicNs now_ns);

 private:
  // Returns the time of the next step, or nothing if the stream has ended.
  std::optional<MonotonicNs> advance_stream(MonotonicNs now_ns);

  std::mutex mutex_;
  std::unique_ptr<group::BulkChannel> new_channel_ GUARDED_BY(mutex_);
  RunningSnapshot* snapshot_ GUARDED_BY(mutex_) = nullptr;  // Of new_channel_, or else of channel_.
  std::unique_ptr<group::BulkChannel> channel_;
  group::BulkTimeout timeout_;
  std::vector<std::uint8_t> buffer_;
  Counter scan_count_;  // Odd during the scan of a chunk.
  StallDetector scan_detector_{scan_count_};
};

}  // namespace ftnat::transfer
