// The task that accepts the bulk channels that peers open. It reads each channel's first message, the
// request, and hands the channel to whoever answers that.
#pragma once

#include "group/peer_network.h"
#include "transfer/snapshot_sender.h"

namespace ftnat::transfer {

class BulkServer final : public Task {
 public:
  // `request` is not empty, and is valid until the next try_receive() of `channel`. It must not block.
  using Handler = std::function<void(std::unique_ptr<group::BulkChannel> channel, Bytes request)>;

  // handle_other_request gets the channels that do not request a snapshot. If it is empty, they are closed.
  BulkServer(group::PeerNetwork& network, SnapshotSource& source, NodeIndex self,
             Handler handle_other_request = {}, std::size_t extra_stream_count = 0,
             const TransferBudget& budget = {});

  MonotonicNs step(MonotonicNs now_ns) override;
  void wait_for_work(MonotonicNs timeout_ns) override;

  // One task for each peer, so that two snapshots are sent in parallel. The caller runs them too.
  [[nodiscard]] std::span<SnapshotSender> get_senders() { return senders_; }
  // For one other thread, every few milliseconds. A fetch from this node needs the network's acceptor, this
  // task, a sender and its streams. Says which of their threads has stalled for over timeout_ns, if any.
  std::string_view find_stall(MonotonicNs now_ns, MonotonicNs timeout_ns);

 private:
  struct NewChannel {
    std::unique_ptr<group::BulkChannel> channel;  // Null once it is handed over or closed.
    group::BulkTimeout timeout;
  };

  bool accept_channel(std::uint32_t timeout_ms);
  // Throws SnapshotError if `receiver` is no peer.
  SnapshotSender& get_sender(NodeIndex receiver);
  void dispatch_request(std::unique_ptr<group::BulkChannel> channel, Bytes request, MonotonicNs now_ns);

  group::PeerNetwork& network_;
  const Handler handle_other_request_;
  std::array<SnapshotSender, kGroupSize - 1> senders_;
  std::vector<NewChannel> new_channels_;  // Their requests have not arrived yet.
  Counter step_count_;
  std::array<StallDetector, kGroupSize> stall_detectors_{StallDetector(step_count_),
                                                         StallDetector(senders_[0].get_step_counter()),
                                                         StallDetector(senders_[1].get_step_counter())};
  std::optional<StallDetector> accept_detector_;
};

}  // namespace ftnat::transfer
