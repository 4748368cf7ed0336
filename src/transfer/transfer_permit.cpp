#include "transfer/transfer_permit.h"

#include <algorithm>

#include "base/logging.h"

namespace ftnat::transfer {
namespace {

constexpr MonotonicNs kCommitTimeoutNs = 500 * kMillisecondNs;  // An idle group commits every 100 ms.
constexpr MonotonicNs kMaxTransferLagNs = 3 * kSecondNs;
constexpr double kMinRateShare = 0.1;

}  // namespace

TransferPermit::TransferPermit(const TransferBudget& budget, std::string_view lock_name)
    : lock_(budget.create_lock ? budget.create_lock(lock_name) : nullptr),
      byte_s_(1 /
              (kMinRateShare * static_cast<double>(std::max<std::uint64_t>(budget.rate_bytes_per_s, 1)))) {}

bool TransferPermit::try_acquire(BatchIndex committed_batch, MonotonicNs now_ns) {
  if (!lock_) return true;
  has_lock_ = lock_->try_lock(now_ns);
  if (!has_lock_ && !last_commit_)
    log_info("a state transfer waits for that of another member of this machine");
  if (!last_commit_ || last_commit_->batch != committed_batch) last_commit_ = Commit{committed_batch, now_ns};
  return has_lock_ || now_ns - last_commit_->first_seen_ns >= kCommitTimeoutNs;
}

void TransferPermit::renew(std::uint64_t size_bytes, MonotonicNs now_ns) {
  if (!has_lock_) return;
  if (size_bytes != 0) {
    const MonotonicNs latest_ns = now_ns + kMaxTransferLagNs;
    const MonotonicNs credit_ns{static_cast<std::int64_t>(static_cast<double>(size_bytes) * byte_s_ * 1e9)};
    expiry_ns_ = std::min(latest_ns, expiry_ns_.value_or(latest_ns) + credit_ns);
  }
  if (expiry_ns_ && now_ns >= *expiry_ns_) return release();
  lock_->try_lock(now_ns);
}

void TransferPermit::release() {
  if (lock_) lock_->unlock();
  has_lock_ = false;
  last_commit_.reset();
  expiry_ns_.reset();
}

}  // namespace ftnat::transfer
