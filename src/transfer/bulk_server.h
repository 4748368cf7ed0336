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
  // Any thread may read it.
  [[nodiscard]] const Counter& get_step_counter() const { return step_count_; }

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
};

}  // namespace ftnat::transfer
