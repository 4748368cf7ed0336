// The receiver's end of one snapshot transfer. See snapshot_request.h for the protocol.
#pragma once

#include "group/peer_network.h"
#include "transfer/snapshot_request.h"

namespace ftnat::transfer {

class SnapshotDownload {
 public:
  SnapshotDownload(group::PeerNetwork& network, NodeIndex peer, const SnapshotRequest& request)
      : network_(network), peer_(peer), unsent_request_(request) {}

  // The next chunk, if it has arrived. It is not validated, and is valid until the next call. The first call
  // opens the channel. Throws std::runtime_error if the channel fails or times out.
  std::optional<Bytes> poll_chunk(MonotonicNs now_ns);
  // Whether the link has fallen 3 s behind a rate of 1 MB/s. The work of either end does not count.
  [[nodiscard]] bool is_slow() const { return lag_ns_ > kMaxLagNs; }
  // Counts bytes that other channels of the transfer have received.
  void add_received_bytes(std::uint64_t size_bytes) {
    lag_ns_ -= std::min<MonotonicNs>(lag_ns_, size_bytes * kByteNs);
  }
  // See BulkChannel::wait_until_ready().
  void wait_until_ready(MonotonicNs timeout_ns) {
    if (channel_) channel_->wait_until_ready(timeout_ns);
  }

 private:
  static constexpr MonotonicNs kMaxLagNs = 3 * kSecondNs;
  static constexpr MonotonicNs kByteNs = kMicrosecondNs;
  static constexpr MonotonicNs kMinMessageNs = 10 * kMillisecondNs;  // Twice the interval of the keepalives.

  group::PeerNetwork& network_;
  const NodeIndex peer_;
  std::optional<SnapshotRequest> unsent_request_;
  bool is_request_flushed_ = false;
  std::unique_ptr<group::BulkChannel> channel_;
  group::BulkTimeout timeout_;
  std::optional<MonotonicNs> empty_poll_ns_;  // The last poll, if it returned no chunk.
  MonotonicNs lag_ns_ = 0;
};

}  // namespace ftnat::transfer
