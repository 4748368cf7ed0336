// The far end of a traffic port: the network that feeds a group and takes what it emits. The traffic
// generator drives it. The egress fence is in front of it, so it sees only frames that the fence let pass.
#pragma once

#include <optional>

#include "base/forwarding.h"
#include "base/frame.h"

namespace ftnat::port {

constexpr std::size_t kNetworkBufferBytes = 1600;  // An odd number of cache lines, to spread over cache sets.
constexpr std::uint8_t kBufferFillByte = 0xA5;
constexpr NodeIndex kNoForwarder = kGroupSize;

struct OfferedFrame {
  Frame frame;  // `side` is the side on which the NAT receives it.
  std::uint32_t queue_index = 0;
  // The sender can keep it for a while, so the link may refuse it in order to keep few buffers in use.
  bool can_wait = false;
  std::uint32_t flow_hash = 0;    // With SteeringMode::kSpread, frames with equal hashes go to the same node.
  NodeIndex node = kNoForwarder;  // Set by acquire(), even if that node's queue is full.
  bool is_pinned = false;         // acquire() keeps `node`, like a router that has not noticed its failure.
};

struct EmittedFrame {
  Frame frame;         // `side` is the side by which it left the NAT.
  NodeIndex node = 0;  // The node that emitted it. Behind a tunnel, the index of the gateway.
};

struct ReceivedHeartbeat {
  NodeIndex node = 0;
  Health health = Health::kWithdrawn;
  Epoch primary_epoch = 0;
  MonotonicNs timeout_ns = 0;
  MonotonicNs arrival_ns = 0;
};

// One thread's connection to every queue of every node.
class NetworkLink {
 public:
  virtual ~NetworkLink() = default;

  // Steers each element to a node. Sets frame.data and frame.handle to a buffer for its queue_index there, or
  // frame.data to null if that queue is full or no node has sent a heartbeat. A buffer starts filled with
  // kBufferFillByte and keeps what is written to it. On a ring, the sender may move frame.data back by up to
  // 40 bytes.
  virtual void acquire(std::span<OfferedFrame> frames) = 0;
  // Sends the elements that have a buffer. It follows each acquire(), with no other call between them.
  virtual void send(std::span<const OfferedFrame> frames) = 0;
  // Frames that the NAT has emitted, valid until the next call of any method. Does not block. Frames of
  // different nodes are in no order. A frame usually returns on the link that sent it.
  virtual std::span<const EmittedFrame> receive() = 0;
  // Whether a closed-loop sender should wait, so that no queue grows enough to count as congested.
  [[nodiscard]] virtual bool is_backlogged() = 0;
};

class NetworkEnd {
 public:
  virtual ~NetworkEnd() = default;

  virtual NetworkLink& get_link(std::size_t link_index) = 0;
  [[nodiscard]] virtual std::size_t get_queue_count() const = 0;
  // Any thread. Empty if `node` has sent none.
  [[nodiscard]] virtual std::optional<ReceivedHeartbeat> get_last_heartbeat(NodeIndex node) const = 0;
  // Any thread. The highest primary_epoch of any heartbeat, or 0.
  [[nodiscard]] virtual Epoch get_fence_epoch() const = 0;
  // Any thread. The frames that the fence has dropped because their token was too old.
  [[nodiscard]] virtual std::uint64_t get_fenced_frame_count() const = 0;
};

}  // namespace ftnat::port
