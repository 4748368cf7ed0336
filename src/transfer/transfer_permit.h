// The members of a fleet's machine share its link. So that machine fetches one whole state at a time, and
// sends one at a time. A receiver takes its permit before its sender does, so no two transfers wait for each
// other.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "base/types.h"

namespace ftnat::transfer {

constexpr MonotonicNs kPermitPollIntervalNs = 5 * kMillisecondNs;

// Excludes the other processes of a machine. No call blocks.
class MachineLock {
 public:
  virtual ~MachineLock() = default;
  // The holder repeats the call several times a second. If it does not, the others' calls return true as
  // well.
  virtual bool try_lock(MonotonicNs now_ns) = 0;
  // Also ends an unsuccessful attempt.
  virtual void unlock() = 0;
};

struct TransferBudget {
  // Locks of the same name exclude each other. If it is empty, no transfer waits.
  std::function<std::unique_ptr<MachineLock>(std::string_view name)> create_lock;
  std::uint64_t rate_bytes_per_s = 0;  // replication.transfer_rate_mbit
};

// Of one task, for one transfer after another.
class TransferPermit {
 public:
  TransferPermit(const TransferBudget& budget, std::string_view lock_name);

  [[nodiscard]] bool is_required() const { return lock_ != nullptr; }
  // Returns whether the transfer may start. It does not wait while its group commits nothing, since that may
  // last until the transfer ends.
  bool try_acquire(BatchIndex committed_batch, MonotonicNs now_ns);
  // For each later step, with the bytes since the last call. A transfer that falls 3 s behind a tenth of the
  // budget's rate, counted from its first byte, continues without the lock.
  void renew(std::uint64_t size_bytes, MonotonicNs now_ns);
  void release();

 private:
  struct Commit {
    BatchIndex batch = 0;
    MonotonicNs first_seen_ns = 0;
  };

  const std::unique_ptr<MachineLock> lock_;
  const double byte_s_;  // At the least rate.
  bool has_lock_ = false;
  std::optional<Commit> last_commit_;
  std::optional<MonotonicNs> expiry_ns_;
};

}  // namespace ftnat::transfer
