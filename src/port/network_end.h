// The far end of a traffic port: the network that feeds a group and takes what it emits. The traffic
// generator drives it. The egress fence is in front of it, so it sees only frames that the fence let pass.
#pragma once

#include "base/frame.h"

namespace ftnat::port {

constexpr std::size_t kNetworkBufferBytes = 1600;  // An odd number of cache lines, to spread over cache sets.
constexpr std::uint8_t kBufferFillByte = 0xA5;

struct OfferedFrame {
  Frame frame;  // `side` is the side on which the NAT receives it.
  std::uint32_t queue_index = 0;
  // The sender can keep it for a while, so the link may refuse it in order to keep few buffers in use.
  bool can_wait = false;
};

struct EmittedFrame {
  Frame frame;  // `side` is the side by which it left the NAT.
  Epoch epoch = 0;
};

// One thread's connection to every queue of the node that traffic is steered to.
class NetworkLink {
 public:
  virtual ~NetworkLink() = default;

  // Sets frame.data and frame.handle of each element to a buffer for its queue_index, or frame.data to null
  // if that queue is full. A buffer starts filled with kBufferFillByte and keeps what is written to it.
  virtual void acquire(std::span<OfferedFrame> frames) = 0;
  // Sends the elements that have a buffer. It follows each acquire(), with no other call between them.
  virtual void send(std::span<const OfferedFrame> frames) = 0;
  // Frames that the NAT has emitted, valid until the next call of any method. Does not block. Frames of an
  // older epoch precede those of a newer one unless the fence has failed. A frame usually returns on the link
  // that sent it.
  virtual std::span<const EmittedFrame> receive() = 0;
  // Whether a closed-loop sender should wait, so that no queue grows enough to count as congested.
  [[nodiscard]] virtual bool is_backlogged() const = 0;
};

class NetworkEnd {
 public:
  virtual ~NetworkEnd() = default;

  virtual NetworkLink& get_link(std::size_t link_index) = 0;
  [[nodiscard]] virtual std::size_t get_queue_count() const = 0;
};

}  // namespace ftnat::port
