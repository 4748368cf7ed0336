#include "attach/port_controller.h"

#include "base/errors.h"

namespace ftnat::attach {
namespace {

constexpr MonotonicNs kRetryIntervalNs = 200 * kMicrosecondNs;
constexpr MonotonicNs kFenceRenewalNs = 100 * kMillisecondNs;
// The old primary may renew its steering just after the first advertisement, so the target repeats it this
// long.
constexpr MonotonicNs kAdvertisementNs = 20 * kMillisecondNs;

}  // namespace

PortController::PortController(port::Steering& steering, port::Fence& fence, FenceClient& client)
    : steering_(steering), fence_(fence), client_(client) {
  fence_epoch_.set(fence_.get_fence_epoch());
}

void PortController::serve_epoch(Epoch epoch) {
  FTNAT_ASSERT(epoch != 0);
  advertisement_end_ns_ = 0;
  serving_epoch_ = epoch;
  next_fence_ns_ = 0;
  wake();
}

void PortController::withdraw() {
  serving_epoch_ = 0;
  needs_withdrawal_ = true;
  wake();
}

bool PortController::advertise_next_hop(Epoch epoch, MonotonicNs now_ns) {
  const bool is_new = advertised_epoch_.exchange(epoch) != epoch || now_ns >= advertisement_end_ns_;
  if (is_new) is_advertisement_confirmed_ = false;
  advertisement_end_ns_ = now_ns + kAdvertisementNs;
  if (is_new) wake();
  return is_advertisement_confirmed_;
}

bool PortController::is_diverted_since(MonotonicNs time_ns) {
  if (awaited_diversion_ns_.exchange(time_ns) != time_ns) wake();
  return diversion_ns_ >= time_ns;
}

MonotonicNs PortController::step(MonotonicNs now_ns) {
  step_count_.add();
  const bool has_open_request = send_requests(now_ns);
  steering_.maintain(adopted_epoch_.get());
  const bool awaits_diversion = read_answers(now_ns);
  return now_ns + (has_open_request || awaits_diversion ? kRetryIntervalNs : kMaintenanceIntervalNs);
}

bool PortController::send_requests(MonotonicNs now_ns) {
  if (needs_withdrawal_.exchange(false)) steering_.withdraw();
  MonotonicNs next_fence_ns = next_fence_ns_;
  const Epoch epoch = serving_epoch_;
  if (epoch != 0 && now_ns >= next_fence_ns && client_.has_lease(now_ns)) {
    if (!fence_.raise_fence(epoch)) return true;
    confirmed_epoch_.set(epoch);
    client_.confirm_fence(epoch);
    // Fails if serve_epoch() has requested another renewal meanwhile.
    next_fence_ns_.compare_exchange_strong(next_fence_ns, now_ns + kFenceRenewalNs);
    return false;
  }
  if (now_ns < advertisement_end_ns_) {
    if (steering_.advertise_next_hop(advertised_epoch_)) is_advertisement_confirmed_ = true;
    return true;
  }
  return epoch != 0 && epoch != confirmed_epoch_.get();
}

bool PortController::read_answers(MonotonicNs now_ns) {
  fence_epoch_.set(fence_.get_fence_epoch());
  has_carrier_ = steering_.has_carrier();
  diversion_ns_ = steering_.get_diversion_time();
  const MonotonicNs awaited_ns = awaited_diversion_ns_;
  return diversion_ns_ < awaited_ns && now_ns - awaited_ns < kAdvertisementNs;
}

}  // namespace ftnat::attach
