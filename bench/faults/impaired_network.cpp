#include "bench/faults/impaired_network.h"

#include <algorithm>
#include <array>
#include <deque>
#include <thread>
#include <utility>

#include "base/clock.h"
#include "bench/faults/link_shaper.h"
#include "transfer/snapshot_request.h"

namespace ftnat::bench {
namespace {

constexpr MonotonicNs kBulkPollIntervalNs = kMillisecondNs;
constexpr std::uint32_t kQueuePollIntervalUs = 50;
// A shorter bulk message is a request or a header, not snapshot data.
constexpr std::size_t kMinSnapshotChunkBytes = 4096;
// A node may catch up from the log alone. It is then stopped once it has received this much of the log.
constexpr std::size_t kCatchUpLogBytes = 32'768;

// From this node to its peers, or from them to it.
struct Direction {
  const FaultControl& control;
  const std::atomic<bool>& is_cut;
  LinkShaper shaper{control};

  [[nodiscard]] bool drops_datagram(NodeIndex peer, Bytes payload) {
    return is_cut || control.is_peer_cut[peer] || shaper.drops_datagram(payload.size());
  }
  // The peer of an accepted bulk channel is unknown, and stalls the channel itself.
  [[nodiscard]] bool is_stream_stalled(std::optional<NodeIndex> peer) const {
    return is_cut || control.is_tcp_blocked || (peer && control.is_peer_cut[*peer]);
  }
};

// Holds each message until it has crossed the impaired link.
class ImpairedBulkChannel : public group::BulkChannel {
 public:
  ImpairedBulkChannel(std::unique_ptr<group::BulkChannel> channel, std::optional<NodeIndex> peer,
                      FaultControl& control, Direction& outgoing, Direction& incoming)
      : channel_(std::move(channel)),
        peer_(peer),
        control_(control),
        outgoing_(outgoing),
        incoming_(incoming) {}

  bool try_send(Bytes message) override {
    if (!try_flush()) return false;
    sent_ = start_crossing(outgoing_, message);
    if (!try_forward()) {
      sent_bytes_.assign(message.begin(), message.end());
      sent_->message = sent_bytes_;
    }
    return true;
  }

  bool try_flush() override { return try_forward() && channel_->try_flush(); }

  std::optional<Bytes> try_receive() override {
    if (!received_) {
      const std::optional<Bytes> message = channel_->try_receive();
      if (!message) return std::nullopt;
      received_ = start_crossing(incoming_, *message);
    }
    if (!has_crossed(incoming_, *received_)) return std::nullopt;
    const Bytes message = received_->message;
    received_.reset();
    if (is_snapshot_chunk(message)) {
      control_.stop_if_armed(StopPoint::kCatchUp);
      control_.stop_if_armed(StopPoint::kSnapshot);
    }
    return message;
  }

  [[nodiscard]] std::uint64_t get_progress_count() const override { return channel_->get_progress_count(); }
  void set_share(double share) override { channel_->set_share(share); }
  void set_background() override { channel_->set_background(); }

  void wait_until_ready(MonotonicNs timeout_ns) override {
    if (!is_held_) return channel_->wait_until_ready(timeout_ns);
    std::this_thread::sleep_for(
        std::chrono::nanoseconds(std::min(timeout_ns, kBulkPollIntervalNs).get_value()));
  }

 private:
  struct Crossing {
    Bytes message;
    MonotonicNs due_ns = 0;
    LinkShaper::Transit transit;
  };

  // Called for every message. The first byte of a channel says what it carries.
  bool is_snapshot_chunk(Bytes message) {
    if (!tag_ && !message.empty()) tag_ = message[0];
    return tag_ == transfer::kSnapshotChannelTag && message.size() >= kMinSnapshotChunkBytes;
  }

  // Consecutive messages in one direction are pipelined, so only a change of direction pays the delay.
  Crossing start_crossing(const Direction& direction, Bytes message) {
    const bool is_delayed = std::exchange(last_direction_, &direction) != &direction;
    return {message, is_delayed ? get_monotonic_ns() + control_.link_delay_ns : 0};
  }

  bool has_crossed(Direction& direction, Crossing& crossing) {
    const MonotonicNs now_ns = get_monotonic_ns();
    is_held_ = now_ns < crossing.due_ns || direction.is_stream_stalled(peer_) ||
               !direction.shaper.has_passed(crossing.transit, crossing.message.size(), now_ns);
    return !is_held_;
  }

  // Returns whether no sent message is held any more.
  bool try_forward() {
    if (!sent_) return true;
    if (!has_crossed(outgoing_, *sent_) || !channel_->try_send(sent_->message)) return false;
    if (is_snapshot_chunk(sent_->message)) control_.stop_if_armed(StopPoint::kSnapshot);
    sent_.reset();
    return true;
  }

  std::unique_ptr<group::BulkChannel> channel_;
  std::optional<NodeIndex> peer_;
  FaultControl& control_;
  Direction& outgoing_;
  Direction& incoming_;
  const Direction* last_direction_ = nullptr;
  std::optional<std::uint8_t> tag_;
  std::optional<Crossing> sent_;
  std::optional<Crossing> received_;
  std::vector<std::uint8_t> sent_bytes_;  // The copy of a sent message that is held.
  bool is_held_ = false;                  // The last call waited for the impaired link, not for channel_.
};

// Payloads in flight in one direction, in order.
class DelayQueue {
 public:
  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  [[nodiscard]] bool is_full() const { return size_bytes_ >= kMaxStalledStreamBytes; }

  void push(MonotonicNs delay_ns, Bytes header, Bytes body = {}) {
    Entry& entry =
        entries_.emplace_back(Entry{get_monotonic_ns() + delay_ns, {header.begin(), header.end()}});
    entry.payload.insert(entry.payload.end(), body.begin(), body.end());
    size_bytes_ += entry.payload.size();
  }

  // The payload at the front, if its delay has elapsed.
  [[nodiscard]] std::optional<Bytes> peek_due(MonotonicNs now) const {
    if (is_empty() || entries_.front().due_at > now) return std::nullopt;
    return entries_.front().payload;
  }

  // The same for a stream, whose first message must also pass `direction`.
  [[nodiscard]] std::optional<Bytes> peek_passed(Direction& direction, NodeIndex peer, MonotonicNs now) {
    const std::optional<Bytes> message = peek_due(now);
    const bool has_passed = message && !direction.is_stream_stalled(peer) &&
                            direction.shaper.has_passed(entries_.front().transit, message->size(), now);
    return has_passed ? message : std::nullopt;
  }

  std::vector<std::uint8_t> pop() {
    std::vector<std::uint8_t> payload = std::move(entries_.front().payload);
    entries_.pop_front();
    size_bytes_ -= payload.size();
    return payload;
  }

 private:
  struct Entry {
    MonotonicNs due_at;
    std::vector<std::uint8_t> payload;
    LinkShaper::Transit transit;
  };
  std::deque<Entry> entries_;
  std::size_t size_bytes_ = 0;
};

class ImpairedNetwork : public group::PeerNetwork, private group::PeerListener {
 public:
  ImpairedNetwork(std::unique_ptr<group::PeerNetwork> network, FaultControl& control)
      : network_(std::move(network)), control_(control) {}

  void send_datagram(NodeIndex peer, Bytes payload) override {
    if (outgoing_.drops_datagram(peer, payload)) return;
    if (control_.link_delay_ns == 0) return network_->send_datagram(peer, payload);
    const std::scoped_lock lock(datagram_mutex_);
    links_[peer].sent_datagrams.push(control_.link_delay_ns, payload);
  }

  bool send_message(NodeIndex peer, Bytes header, Bytes body) override {
    DelayQueue& queue = links_[peer].sent_messages;
    if (can_bypass(queue, outgoing_, peer)) return network_->send_message(peer, header, body);
    if (queue.is_full()) return false;
    queue.push(control_.link_delay_ns, header, body);
    return true;
  }

  void flush_messages() override { network_->flush_messages(); }
  [[nodiscard]] group::SegmentCounts get_segment_counts(NodeIndex peer) const override {
    return network_->get_segment_counts(peer);
  }

  void reset_connection(NodeIndex peer) override {
    discard_messages(peer);
    network_->reset_connection(peer);
  }

  bool poll(group::PeerListener& listener, std::uint32_t timeout_us) override {
    listener_ = &listener;
    has_delivered_ = false;
    if (has_queued_payloads()) {
      for (NodeIndex peer = 0; peer < kGroupSize; ++peer) forward_due_payloads(peer);
      timeout_us = has_delivered_ ? 0 : std::min(timeout_us, kQueuePollIntervalUs);
    }
    network_->poll(*this, timeout_us);
    return has_delivered_;
  }

  void wake() override { network_->wake(); }

  std::unique_ptr<group::BulkChannel> open_bulk_channel(NodeIndex peer) override {
    return std::make_unique<ImpairedBulkChannel>(network_->open_bulk_channel(peer), peer, control_, outgoing_,
                                                 incoming_);
  }

  std::unique_ptr<group::BulkChannel> accept_bulk_channel(std::uint32_t timeout_ms) override {
    std::unique_ptr<group::BulkChannel> channel = network_->accept_bulk_channel(timeout_ms);
    return channel ? std::make_unique<ImpairedBulkChannel>(std::move(channel), std::nullopt, control_,
                                                           outgoing_, incoming_)
                   : nullptr;
  }

  [[nodiscard]] const Counter* find_accept_step_counter() const override {
    return network_->find_accept_step_counter();
  }

  [[nodiscard]] std::optional<std::string> get_refusal(NodeIndex peer) const override {
    return network_->get_refusal(peer);
  }

  void set_peer_address(NodeIndex peer, const std::string& host, std::uint16_t port) override {
    network_->set_peer_address(peer, host, port);
  }

 private:
  struct Link {
    DelayQueue sent_datagrams, sent_messages, received_datagrams, received_messages;
    bool has_overflowed = false;  // A received message was dropped; so is every later one, until the reset.

    [[nodiscard]] bool is_empty() const {
      return sent_datagrams.is_empty() && sent_messages.is_empty() && received_datagrams.is_empty() &&
             received_messages.is_empty();
    }
  };

  bool has_queued_payloads() {
    const std::scoped_lock lock(datagram_mutex_);
    return !std::ranges::all_of(links_, &Link::is_empty);
  }

  void handle_datagram(NodeIndex peer, Bytes payload) override {
    if (incoming_.drops_datagram(peer, payload)) return;
    if (control_.link_delay_ns == 0) return get_listener().handle_datagram(peer, payload);
    links_[peer].received_datagrams.push(control_.link_delay_ns, payload);
  }

  void handle_message(NodeIndex peer, Bytes payload) override {
    Link& link = links_[peer];
    if (link.has_overflowed) return;
    received_bytes_ += payload.size();
    if (received_bytes_ >= kCatchUpLogBytes) control_.stop_if_armed(StopPoint::kCatchUp);
    if (can_bypass(link.received_messages, incoming_, peer)) {
      get_listener().handle_message(peer, payload);
    } else if (link.received_messages.is_full()) {
      link.has_overflowed = true;
      reset_connection(peer);
    } else {
      link.received_messages.push(control_.link_delay_ns, payload);
    }
  }

  // Never delayed: what the listener sends from here on belongs to the new connection.
  void handle_connection_reset(NodeIndex peer) override {
    discard_messages(peer);
    links_[peer].has_overflowed = false;
    get_listener().handle_connection_reset(peer);
  }

  [[nodiscard]] bool can_bypass(const DelayQueue& queue, const Direction& direction, NodeIndex peer) const {
    return !direction.is_stream_stalled(peer) && !direction.shaper.is_active() &&
           control_.link_delay_ns == 0 && queue.is_empty();
  }

  // For a delivery, which poll() reports.
  group::PeerListener& get_listener() {
    if (control_.silence_start_ns.load() != 0 && !control_.is_send_cut && !control_.is_receive_cut)
      control_.silence_start_ns = 0;
    has_delivered_ = true;
    return *listener_;
  }

  void discard_messages(NodeIndex peer) {
    links_[peer].sent_messages = {};
    links_[peer].received_messages = {};
  }

  void forward_due_payloads(NodeIndex peer) {
    Link& link = links_[peer];
    const MonotonicNs now = get_monotonic_ns();
    for (const std::scoped_lock lock(datagram_mutex_); link.sent_datagrams.peek_due(now);)
      network_->send_datagram(peer, link.sent_datagrams.pop());
    while (const auto message = link.sent_messages.peek_passed(outgoing_, peer, now)) {
      if (!network_->send_message(peer, {}, *message)) break;
      link.sent_messages.pop();
    }
    while (link.received_datagrams.peek_due(now)) {
      get_listener().handle_datagram(peer, link.received_datagrams.pop());
    }
    while (link.received_messages.peek_passed(incoming_, peer, now)) {
      get_listener().handle_message(peer, link.received_messages.pop());
    }
  }

  std::unique_ptr<group::PeerNetwork> network_;
  FaultControl& control_;
  Direction outgoing_{control_, control_.is_send_cut};
  Direction incoming_{control_, control_.is_receive_cut};
  std::array<Link, kGroupSize> links_;
  std::mutex datagram_mutex_;  // Guards sent_datagrams, which any thread fills.
  group::PeerListener* listener_ = nullptr;
  std::size_t received_bytes_ = 0;
  bool has_delivered_ = false;
};

}  // namespace

std::unique_ptr<group::PeerNetwork> impair_network(std::unique_ptr<group::PeerNetwork> network,
                                                   FaultControl& control) {
  return std::make_unique<ImpairedNetwork>(std::move(network), control);
}

}  // namespace ftnat::bench
