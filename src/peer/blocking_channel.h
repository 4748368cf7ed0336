// A bulk channel for code that has a thread to block, such as the audit backfill.
#pragma once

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
  // Waits until `channel` is connected.
  explicit BlockingBulkChannel(std::unique_ptr<group::BulkChannel> channel) : channel_(std::move(channel)) {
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
      timeout.check_progress(*channel_, get_monotonic_ns());
    }
  }

  std::unique_ptr<group::BulkChannel> channel_;
};

}  // namespace ftnat::peer
