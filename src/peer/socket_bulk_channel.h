// BulkChannel on a TLS connection of its own.
#pragma once

#include "group/bulk_channel.h"
#include "peer/connector.h"

namespace ftnat::peer {

class SocketBulkChannel final : public group::BulkChannel {
 public:
  // A channel that a peer has opened. See bulk_window.h for rate_bytes_per_s.
  SocketBulkChannel(Session session, std::uint64_t rate_bytes_per_s) : rate_bytes_per_s_(rate_bytes_per_s) {
    open_stream(std::move(session));
  }
  // Connects to `peer` within the later calls, which need `connector` until then.
  SocketBulkChannel(Connector& connector, NodeIndex peer, std::uint64_t rate_bytes_per_s)
      : rate_bytes_per_s_(rate_bytes_per_s), connector_(&connector), peer_(peer) {}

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

  const std::uint64_t rate_bytes_per_s_;
  Connector* connector_ = nullptr;  // Null once connected.
  NodeIndex peer_ = 0;
  HandshakeSet handshakes_;
  MessageStream stream_;
  bool is_background_ = false;
  bool is_awaiting_input_ = false;  // The last call was try_receive().
};

}  // namespace ftnat::peer
