// A bulk channel for code that has a thread to block, such as the audit backfill.
#pragma once

#include <functional>
#include <memory>

#include "base/clock.h"
#include "group/bulk_channel.h"

namespace ftnat::peer {

// Each call throws std::runtime_error if the connection fails or times out.
class BlockingChannel {
 public:
  virtual ~BlockingChannel() = default;
  virtual void send(Bytes message) = 0;
  // The result is valid until the next receive().
  virtual Bytes receive() = 0;
};

class BlockingBulkChannel final : public BlockingChannel {
 public:
  // Waits until `channel` is connected. The timeout restarts whenever is_peer_alive() is true.
  explicit BlockingBulkChannel(std::unique_ptr<group::BulkChannel> channel,
                               std::function<bool()> is_peer_alive = {})
      : channel_(std::move(channel)), is_peer_alive_(std::move(is_peer_alive)) {
    retry_call([&] { return channel_->try_flush(); });
  }

  void send(Bytes message) override {
    retry_call([&] { return channel_->try_send(message); });
    retry_call([&] { return channel_->try_flush(); });
  }

  Bytes receive() override {
    return retry_call([&] { return channel_->try_receive(); }).value_or(Bytes());
  }

 private:
  template <class Function>
  std::invoke_result_t<Function> retry_call(const Function& function) {
    constexpr MonotonicNs kCheckIntervalNs = 50 * kMillisecondNs;
    for (group::BulkTimeout timeout;; channel_->wait_until_ready(kCheckIntervalNs)) {
      if (auto result = function()) return result;
      if (is_peer_alive_ && is_peer_alive_()) timeout.restart();
      timeout.check_progress(*channel_, get_monotonic_ns());
    }
  }

  std::unique_ptr<group::BulkChannel> channel_;
  std::function<bool()> is_peer_alive_;
};

}  // namespace ftnat::peer
