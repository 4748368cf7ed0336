#include "primary/switchover_traffic.h"

namespace ftnat::primary {
namespace {

// The target of a switchover that has not become the primary after this long discards what it has queued.
constexpr MonotonicNs kMaxBufferingNs = kSecondNs;

}  // namespace

void SwitchoverDrain::begin() {
  port_.yield_steering();
  start_ns_.reset();
  workers_stopped_ns_.reset();
}

bool SwitchoverDrain::drain_traffic() {
  // One round trip to the far end collects the frames in flight to this node, and another those from it.
  if (!start_ns_) start_ns_ = clock_.get_monotonic_ns();
  if (!workers_stopped_ns_ && !port_.is_diverted_since(*start_ns_)) return false;
  workers_.set_mode(datapath::WorkerMode::kDrain);
  if (!workers_.have_stopped() || !writer_.is_flushed()) return false;
  // The clock is read here, so that the time is after the workers' last transmit.
  if (!workers_stopped_ns_) workers_stopped_ns_ = clock_.get_monotonic_ns();
  return port_.is_diverted_since(*workers_stopped_ns_);
}

bool SwitchoverBuffer::discard_traffic(MonotonicNs now_ns) {
  deadline_ns_ = now_ns + kMaxBufferingNs;
  workers_.set_mode(datapath::WorkerMode::kDiscard);
  if (!workers_.have_stopped()) return false;
  workers_.set_mode(datapath::WorkerMode::kStandby);
  return true;
}

bool SwitchoverBuffer::advertise_next_hop(Epoch epoch, MonotonicNs now_ns) {
  deadline_ns_ = now_ns + kMaxBufferingNs;
  workers_.set_mode(datapath::WorkerMode::kBuffer);
  return workers_.have_stopped() && port_.advertise_next_hop(epoch, now_ns);
}

void SwitchoverBuffer::check_timeout(MonotonicNs now_ns) {
  if (now_ns >= deadline_ns_) workers_.set_mode(datapath::WorkerMode::kStandby);
}

}  // namespace ftnat::primary
