// A peer network that has only bulk channels, in memory, for one thread. Node 0 accepts them all.
#pragma once

#include <deque>

#include "group/peer_network.h"

namespace ftnat {

class MemoryBulkNetwork final : public group::PeerNetwork {
 public:
  using Message = std::vector<std::uint8_t>;
  struct Connection {
    std::array<std::deque<Message>, 2> queues;  // By sending end. Node 0 has end 1.
    bool is_closed = false;
    bool is_stalled = false;  // No reply arrives.
    int reply_count = 0;
    double share = 1;
  };

  std::unique_ptr<group::BulkChannel> open_bulk_channel(NodeIndex peer) override {
    if (peer != 0) throw std::runtime_error("no answer");
    const auto connection = connections_.emplace_back(std::make_shared<Connection>());
    on_open();
    connection->is_closed = connections_.size() > max_connection_count;
    if (!connection->is_closed)
      unaccepted_channels_.push_back(std::make_unique<Channel>(*this, connection, 1));
    return std::make_unique<Channel>(*this, connection, 0);
  }
  std::unique_ptr<group::BulkChannel> accept_bulk_channel(std::uint32_t /*timeout_ms*/) override {
    if (unaccepted_channels_.empty()) return nullptr;
    auto channel = std::move(unaccepted_channels_.front());
    unaccepted_channels_.pop_front();
    return channel;
  }
  // Closes every connection, and drops the messages in flight.
  void reset_channels() {
    for (const auto& connection : connections_) *connection = {.is_closed = true};
  }

  // In the order of their opening.
  Connection& get_connection(std::size_t index) { return *connections_.at(index); }
  [[nodiscard]] std::size_t get_connection_count() const { return connections_.size(); }

  bool send_message(NodeIndex /*peer*/, Bytes /*header*/, Bytes /*body*/) override { return false; }
  void reset_connection(NodeIndex /*peer*/) override {}
  bool poll(group::PeerListener& /*listener*/, std::uint32_t /*timeout_us*/) override { return false; }
  void send_datagram(NodeIndex /*peer*/, Bytes /*payload*/) override {}
  void wake() override {}
  [[nodiscard]] std::optional<std::string> get_refusal(NodeIndex /*peer*/) const override { return {}; }
  [[nodiscard]] const Counter* find_accept_step_counter() const override { return &accept_step_count; }

  Counter accept_step_count;
  bool is_partitioned = false;                  // Nothing arrives, not even the end of a connection.
  int channel_count = 0;                        // Of the ends that exist.
  std::size_t max_connection_count = SIZE_MAX;  // Later ones are closed at once.
  std::function<void()> on_open = [] {};
  // Sees, and may change, each message that node 0 sends, unless it is empty.
  std::function<void(Message&)> on_reply = [](Message&) {};

 private:
  class Channel final : public group::BulkChannel {
   public:
    Channel(MemoryBulkNetwork& network, std::shared_ptr<Connection> connection, std::size_t end)
        : network_(network), connection_(std::move(connection)), end_(end) {
      ++network_.channel_count;
    }
    ~Channel() override {
      connection_->is_closed = true;
      --network_.channel_count;
    }

    bool try_send(Bytes message) override {
      if (!try_flush()) return false;
      Message& sent = connection_->queues[end_].emplace_back(message.begin(), message.end());
      if (end_ == 1 && !sent.empty()) {
        ++connection_->reply_count;
        network_.on_reply(sent);
      }
      ++progress_count_;
      return true;
    }
    bool try_flush() override {
      check_open();
      return connection_->queues[end_].size() < kWindowMessageCount;
    }
    std::optional<Bytes> try_receive() override {
      std::deque<Message>& queue = connection_->queues[1 - end_];
      if (queue.empty()) check_open();
      if (queue.empty() || network_.is_partitioned || (end_ == 0 && connection_->is_stalled))
        return std::nullopt;
      received_ = std::move(queue.front());
      queue.pop_front();
      ++progress_count_;
      return received_;
    }
    [[nodiscard]] std::uint64_t get_progress_count() const override { return progress_count_; }
    void wait_until_ready(MonotonicNs /*timeout_ns*/) override {}
    void set_share(double share) override { connection_->share = share; }

   private:
    static constexpr std::size_t kWindowMessageCount = 2;

    void check_open() const {
      if (connection_->is_closed && !network_.is_partitioned) throw std::runtime_error("connection closed");
    }

    MemoryBulkNetwork& network_;
    std::shared_ptr<Connection> connection_;
    std::size_t end_;
    Message received_;
    std::uint64_t progress_count_ = 0;
  };

  std::vector<std::shared_ptr<Connection>> connections_;
  std::deque<std::unique_ptr<Channel>> unaccepted_channels_;
};

}  // namespace ftnat
