// The task that sends snapshots to one peer, one at a time. See snapshot_request.h for the protocol.
#pragma once

#include "base/task.h"
#include "group/bulk_channel.h"
#include "transfer/snapshot_request.h"
#include "transfer/snapshot_source.h"

namespace ftnat::transfer {

class SnapshotSender final : public Task {
 public:
  SnapshotSender(SnapshotSource& source, NodeIndex receiver) : source_(source), receiver_(receiver) {}

  MonotonicNs step(MonotonicNs now_ns) override;
  void wait_for_work(MonotonicNs timeout_ns) override;

  [[nodiscard]] NodeIndex get_receiver() const { return receiver_; }
  // Any thread. `request` cancels the previous one: a peer downloads one snapshot at a time, so it has
  // abandoned that one or has crashed.
  void queue_request(std::unique_ptr<group::BulkChannel> channel, const SnapshotRequest& request,
                     MonotonicNs now_ns);

 private:
  struct Transfer {
    std::unique_ptr<group::BulkChannel> channel;
    SnapshotRequest request;
    MonotonicNs start_deadline_ns = 0;
    MonotonicNs next_keepalive_ns = 0;
    group::BulkTimeout timeout;
    std::unique_ptr<RunningSnapshot> snapshot;
    bool has_sent_start = false;
    std::optional<std::vector<std::uint8_t>> audit_cursor;
    std::size_t sent_cursor_bytes = 0;
    std::vector<std::uint8_t> cursor_chunk;
  };
  enum class Outcome : std::uint8_t { kSentChunk, kAwaitsChannel, kAwaitsSnapshot, kEnded };

  Outcome advance_transfer(Transfer& transfer, MonotonicNs now_ns);
  // See RunningSnapshot::poll_chunk(). It also starts the snapshot.
  std::optional<Bytes> poll_chunk(Transfer& transfer, MonotonicNs now_ns);
  // The same for the chunks of the audit cursor.
  std::optional<Bytes> poll_cursor_chunk(Transfer& transfer);

  SnapshotSource& source_;
  const NodeIndex receiver_;
  std::mutex mutex_;
  std::optional<Transfer> new_transfer_ GUARDED_BY(mutex_);
  std::optional<Transfer> transfer_;
  Outcome outcome_ = Outcome::kEnded;  // Of the last step.
};

}  // namespace ftnat::transfer
