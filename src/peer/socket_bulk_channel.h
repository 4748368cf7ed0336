// BulkChannel on a TLS connection of its own.
#pragma once

#include "group/bulk_channel.h"
#include "peer/bulk_delay_control.h"
#include "peer/connector.h"

namespace ftnat::peer {

// What the bulk channels of one node share. See bulk_window.h for rate_bytes_per_s.
struct BulkLimits {
  std::uint64_t rate_bytes_per_s = 0;
  std::array<BulkDelayControl, kGroupSize> delay_controls;  // By peer.
};

class SocketBulkChannel final : public group::BulkChannel {
 public:
  // A channel that a peer has opened.
  SocketBulkChannel(Session session, std::shared_ptr<BulkLimits> limits) : limits_(std::move(limits)) {
    open_stream(std::move(session));
  }
  // Connects to `peer` within the later calls, which need `connector` until then.
  SocketBulkChannel(Connector& connector, NodeIndex peer, std::shared_ptr<BulkLimits> limits)
      : limits_(std::move(limits)), connector_(&connector), peer_(peer) {}

  bool try_send(Bytes message) override;
  bool try_flush() override;
  std::optional<Bytes> try_receive() override;
  [[nodiscard]] std::uint64_t get_progress_count() const override { return stream_.get_transferred_bytes(); }
  void wait_until_ready(MonotonicNs timeout_ns) override;
  void set_share(double share) override;
  void set_background() override { is_background_ = true; }

 private:
  void open_stream(Session session);
  bool try_connect();
  void check_open() const;
  void apply_window();
  void flush_output();

  const std::shared_ptr<BulkLimits> limits_;
  Connector* connector_ = nullptr;  // Null once connected.
  NodeIndex peer_ = 0;
  HandshakeSet handshakes_;
  MessageStream stream_;
  BulkDelayControl* delay_control_ = nullptr;  // Null on loopback, which has no queue.
  double share_ = 1;
  double window_scale_ = 1;
  std::size_t window_bytes_ = 0;
  std::size_t segment_bytes_ = 0;
  MonotonicNs next_sample_ns_ = 0;
  bool is_background_ = false;
  bool is_awaiting_input_ = false;  // The last call was try_receive().
};

}  // namespace ftnat::peer
