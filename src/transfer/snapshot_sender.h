// The task that sends snapshots to one peer, one at a time. See snapshot_request.h for the protocol.
#pragma once

#include <deque>

#include "transfer/stream_sender.h"
#include "transfer/transfer_permit.h"

namespace ftnat::transfer {

class SnapshotSender final : public Task {
 public:
  static constexpr MonotonicNs kMaxStepIntervalNs = 100 * kMillisecondNs;

  SnapshotSender(SnapshotSource& source, NodeIndex receiver, std::size_t extra_stream_count,
                 const TransferBudget& budget)
      : source_(source), receiver_(receiver), streams_(extra_stream_count), permit_(budget, "send") {}

  MonotonicNs step(MonotonicNs now_ns) override;
  void wait_for_work(MonotonicNs timeout_ns) override;

  [[nodiscard]] NodeIndex get_receiver() const { return receiver_; }
  // Any thread. `request` cancels the previous one: a peer downloads one snapshot at a time, so it has
  // abandoned that one or has crashed.
  void queue_request(std::unique_ptr<group::BulkChannel> channel, const SnapshotRequest& request,
                     MonotonicNs now_ns);
  // Any thread. Adds `channel` to the running transfer, or closes it if `request` is for another one.
  void queue_stream(std::unique_ptr<group::BulkChannel> channel, const StreamRequest& request);
  // The caller runs these tasks too.
  [[nodiscard]] std::deque<StreamSender>& get_streams() { return streams_; }
  // Any thread may read it. It also advances without a transfer.
  [[nodiscard]] const Counter& get_step_counter() const { return step_count_; }

 private:
  struct Transfer {
    std::unique_ptr<group::BulkChannel> channel;
    SnapshotRequest request;
    MonotonicNs start_deadline_ns = 0;
    MonotonicNs next_keepalive_ns = 0;
    group::BulkTimeout timeout;
    std::unique_ptr<RunningSnapshot> snapshot;
    std::optional<std::uint64_t> start_checksum;  // Once the start chunk is sent.
    std::size_t extra_stream_count = 0;
    std::optional<std::vector<std::uint8_t>> audit_cursor;
    std::size_t sent_cursor_bytes = 0;
    std::vector<std::uint8_t> cursor_chunk;
  };
  enum class Outcome : std::uint8_t { kSentChunk, kAwaitsChannel, kAwaitsSnapshot, kEnded };
  using NewStream = std::pair<std::unique_ptr<group::BulkChannel>, StreamRequest>;

  void start_stream(NewStream stream);
  void end_transfer();
  Outcome advance_transfer(Transfer& transfer, MonotonicNs now_ns);
  // Returns false while the snapshot must not start.
  bool poll_permit(Transfer& transfer, MonotonicNs now_ns);
  // See RunningSnapshot::poll_chunk(). It also starts the snapshot.
  std::optional<Bytes> poll_chunk(Transfer& transfer, MonotonicNs now_ns);
  // The same for the chunks of the audit cursor.
  std::optional<Bytes> poll_cursor_chunk(Transfer& transfer);

  SnapshotSource& source_;
  const NodeIndex receiver_;
  std::mutex mutex_;
  std::optional<Transfer> new_transfer_ GUARDED_BY(mutex_);
  std::vector<NewStream> new_streams_ GUARDED_BY(mutex_);
  std::optional<Transfer> transfer_;
  std::deque<StreamSender> streams_;
  TransferPermit permit_;
  Outcome outcome_ = Outcome::kEnded;  // Of the last step.
  Counter step_count_;
};

}  // namespace ftnat::transfer
