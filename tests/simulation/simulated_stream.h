// The links between the machines, and one direction of a TCP connection over one of them.
#pragma once

#include <deque>
#include <memory>

#include "tests/simulation/scheduler.h"

namespace ftnat::simulation {

// One direction between two machines.
struct Link {
  bool is_cut = false;
  bool is_stream_stalled = false;  // Datagrams pass, but messages wait, as when TCP backs off.
  bool is_bulk_stalled = false;    // The same for bulk channels alone, as behind a policer.
  bool drops_datagrams = false;    // Messages pass, but heartbeats do not.
  std::uint32_t loss_percent = 0;
  std::uint32_t long_loss_percent =
      0;  // Of the messages over 1,000 bytes, which a fast retransmission repairs.
  std::uint32_t duplicate_percent = 0;  // A duplicate may be very late.
  MonotonicNs extra_delay_ns = 0;
  MonotonicNs jitter_ns = 0;
  std::size_t max_message_bytes = SIZE_MAX;   // A longer message stalls its stream, as a too small MTU does.
  std::size_t max_datagram_bytes = SIZE_MAX;  // A longer datagram is lost.
  MonotonicNs byte_ns = 0;                    // What each byte of a message takes on a throttled link.

  // base_delay_ns is the one-way delay of a healthy link.
  MonotonicNs draw_delay_ns(Scheduler& scheduler, MonotonicNs base_delay_ns) const {
    return base_delay_ns + extra_delay_ns + scheduler.draw_between(0, base_delay_ns / 2 + jitter_ns);
  }
};

using Message = std::vector<std::uint8_t>;

// Both ends share it. Messages arrive in order and without gaps, until the receiver closes it.
class SimulatedStream : public std::enable_shared_from_this<SimulatedStream> {
 public:
  SimulatedStream(Scheduler& scheduler, const Link& link, MonotonicNs base_delay_ns, bool is_bulk)
      : scheduler_(scheduler), link_(link), base_delay_ns_(base_delay_ns), is_bulk_(is_bulk) {}

  // For the sender.
  [[nodiscard]] bool is_full() const { return unread_bytes_ > kWindowBytes; }
  void send(Message message);
  [[nodiscard]] group::SegmentCounts get_segment_counts() const { return segment_counts_; }

  // For the receiver. on_arrival() is called for each message that receive() can then return.
  void set_listener(std::function<void()> on_arrival) { on_arrival_ = std::move(on_arrival); }
  std::optional<Message> receive();
  void close_receiver() { is_receiver_closed_ = true; }
  [[nodiscard]] bool has_messages() const { return !in_flight_.empty() || !arrived_.empty(); }

  // The sender has closed both directions, and the receiver sees that unless the link is cut.
  void send_reset() { is_reset_sent_ = true; }
  [[nodiscard]] bool is_reset() const { return is_reset_sent_ && !link_.is_cut; }

 private:
  static constexpr std::size_t kWindowBytes = 4096;

  struct SentMessage {
    Message message;
    MonotonicNs arrival_ns;  // On a link without faults.
  };

  void schedule_delivery(MonotonicNs delay_ns);
  // 0 if the first message has passed the link; otherwise the delay until the next attempt.
  MonotonicNs advance_first_message();

  Scheduler& scheduler_;
  const Link& link_;
  const MonotonicNs base_delay_ns_;
  const bool is_bulk_;
  std::function<void()> on_arrival_ = [] {};
  std::deque<SentMessage> in_flight_;
  std::deque<Message> arrived_;
  group::SegmentCounts segment_counts_;
  std::size_t unread_bytes_ = 0;
  // Set once the first message is in transit or awaits a retransmission.
  std::optional<MonotonicNs> transit_end_ns_;
  bool is_receiver_closed_ = false;
  bool is_reset_sent_ = false;
};

}  // namespace ftnat::simulation
