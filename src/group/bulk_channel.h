// A connection of its own for one snapshot or one request for audit records, so that they never queue ahead
// of the log. Messages arrive in order and without gaps. One thread at a time uses a channel.
#pragma once

#include <optional>
#include <stdexcept>

#include "base/types.h"

namespace ftnat::group {

// Only wait_until_ready() blocks. The other calls also advance a connection that is still being established,
// and throw std::runtime_error once it has failed, or the peer has closed it and no message is left.
class BulkChannel {
 public:
  virtual ~BulkChannel() = default;
  // Copies `message`, which may be empty. Returns false, having copied nothing, while try_flush() would.
  // The caller must repeat try_send() or try_flush() for the rest of the message to be written.
  virtual bool try_send(Bytes message) = 0;
  // Whether the channel is connected and has written every message, so that destroying it loses none.
  virtual bool try_flush() = 0;
  // The next message, if it has arrived. It is valid until the next try_receive().
  virtual std::optional<Bytes> try_receive() = 0;
  // Grows whenever bytes are written or read, also within a message.
  [[nodiscard]] virtual std::uint64_t get_progress_count() const = 0;
  // Sleeps for at most timeout_ns, until the last call that returned false or nothing is worth repeating.
  virtual void wait_until_ready(MonotonicNs timeout_ns) = 0;
  // For an accepted channel. Limits it to `share`, above 0 and at most 1, of the rate and the bytes in flight
  // that one transfer may have.
  virtual void set_share(double /*share*/) {}
  // For the receiver of an extra stream, directly after opening it. try_receive() then calls
  // yield_to_foreground() within a long message, and wait_until_ready() may last until its timeout for a
  // short one.
  virtual void set_background() {}
};

// Detects a channel that makes no progress while its user waits for it.
class BulkTimeout {
 public:
  static constexpr MonotonicNs kTimeoutNs = 2 * kSecondNs;

  // Called whenever `channel` is not ready. Throws std::runtime_error after kTimeoutNs without a byte.
  void check_progress(const BulkChannel& channel, MonotonicNs now_ns) {
    if (const std::uint64_t count = channel.get_progress_count(); count != progress_count_) {
      progress_count_ = count;
      deadline_ns_ = now_ns + kTimeoutNs;
    }
    if (now_ns >= deadline_ns_)
      throw std::runtime_error("the bulk connection with the peer made no progress for 2 s");
  }
  void restart() { progress_count_ = UINT64_MAX; }

 private:
  std::uint64_t progress_count_ = UINT64_MAX;  // No channel reaches that value.
  MonotonicNs deadline_ns_ = 0;
};

}  // namespace ftnat::group
