// The authenticated network between the nodes of a group. Sockets implement it in src/peer; the simulator and
// the bench's fault injection implement it too.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/threads.h"
#include "group/bulk_channel.h"

namespace ftnat::group {

constexpr std::size_t kMaxDatagramBytes = 640;
constexpr std::size_t kMaxMessageBytes = std::size_t{64} << 20;

// Of one message connection. Both wrap around.
struct SegmentCounts {
  std::uint32_t sent_count = 0;
  std::uint32_t lost_count = 0;
};

// Receives what PeerNetwork::poll() finds. A payload is valid only during the call.
class PeerListener {
 public:
  virtual ~PeerListener() = default;
  // Datagrams may be lost, duplicated, delayed and reordered.
  virtual void handle_datagram(NodeIndex peer, Bytes payload) = 0;
  // Within one connection, messages arrive in order and without gaps.
  virtual void handle_message(NodeIndex peer, Bytes payload) = 0;
  // The message connection with `peer` was established, replaced or lost. Messages in flight may be lost.
  // No message is sent on a new connection before this call.
  virtual void handle_connection_reset(NodeIndex peer) = 0;
};

class PeerNetwork {
 public:
  virtual ~PeerNetwork() = default;

  // Only the link thread calls these five. Only poll() blocks.
  // Sends the concatenation of `header` and `body` as one message. Returns false, having sent nothing, if
  // there is no connection or its bounded send queue is full. The message may wait for flush_messages() or
  // poll().
  virtual bool send_message(NodeIndex peer, Bytes header, Bytes body) = 0;
  // Transmits each peer's waiting messages together. A decorator must forward it.
  virtual void flush_messages() {}
  // Of the connection with `peer`. A decorator must forward it.
  [[nodiscard]] virtual SegmentCounts get_segment_counts(NodeIndex /*peer*/) const { return {}; }
  // Drops the message connection with `peer`; the network reconnects by itself.
  virtual void reset_connection(NodeIndex peer) = 0;
  // Delivers what has arrived, waiting up to timeout_us for it or for wake(). Returns whether it delivered.
  virtual bool poll(PeerListener& listener, std::uint32_t timeout_us) = 0;

  // Any thread calls the rest.
  virtual void send_datagram(NodeIndex peer, Bytes payload) = 0;
  virtual void wake() = 0;
  // Does not block. If `peer` cannot be reached, this call or the channel throws std::runtime_error.
  virtual std::unique_ptr<BulkChannel> open_bulk_channel(NodeIndex peer) = 0;
  // The next channel that a peer opened, or null after timeout_ms. With 0 it does not block.
  virtual std::unique_ptr<BulkChannel> accept_bulk_channel(std::uint32_t timeout_ms) = 0;
  // It advances at least twice a second while a thread accepts connections. Null if there is no such thread.
  // A decorator must forward it.
  [[nodiscard]] virtual const Counter* find_accept_step_counter() const { return nullptr; }
  // Why `peer` was last refused (wrong key, configuration or format version), until it is accepted.
  [[nodiscard]] virtual std::optional<std::string> get_refusal(NodeIndex peer) const = 0;
  // Machine replacement: drops the connection with `peer` if its address changes, and refuses the old
  // address. A network without addresses ignores it; a decorator must forward it.
  virtual void set_peer_address(NodeIndex /*peer*/, const std::string& /*host*/, std::uint16_t /*port*/) {}
};

}  // namespace ftnat::group
