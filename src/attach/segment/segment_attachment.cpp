#include "attach/segment/segment_attachment.h"

#include <algorithm>

namespace ftnat::attach {
namespace {

constexpr MonotonicNs kFirstReplyTimeoutNs = 300 * kMillisecondNs;
// A node whose link thread has stalled stops answering ARP after this, while its successor still repeats its
// announcements.
constexpr MonotonicNs kClaimLifetimeNs = 100 * kMillisecondNs;

}  // namespace

SegmentAttachment::SegmentAttachment(const std::array<port::Interface, 2>& interfaces,
                                     const port::XdpSettings& settings, std::span<const Ipv4Prefix> pool,
                                     NodeIndex self, const Clock& clock)
    : clock_(clock),
      self_(self),
      segments_{Segment(interfaces[0], settings, Side::kInside, {}, self, clock),
                Segment(interfaces[1], settings, Side::kOutside, pool, self, clock)},
      probers_{SegmentProber(interfaces[0], settings, self, segments_[0]),
               SegmentProber(interfaces[1], settings, self, segments_[1])} {}

void SegmentAttachment::wait_for_fence_epoch() {
  MonotonicNs now_ns = clock_.get_monotonic_ns();
  for (const MonotonicNs deadline_ns = now_ns + kFirstReplyTimeoutNs;
       now_ns < deadline_ns && !get_path_fault(now_ns).empty(); now_ns = clock_.get_monotonic_ns()) {
    send_heartbeat({}, now_ns);
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

void SegmentAttachment::send_heartbeat(const SteeringHeartbeat& heartbeat, MonotonicNs now_ns) {
  for (SegmentProber& prober : probers_) prober.receive_frames(segment_router_, now_ns);
  segment_router_.update_forwarders(now_ns);
  port::ForwarderStates states = segment_router_.get_states();
  bool is_echo_expected = false;
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    ForwarderState& state = states[node];
    if (state.is_suspected && !heartbeat.nodes[node].is_suspected) state = heartbeat.nodes[node];
    is_echo_expected |= node != self_ && !state.is_suspected && state.health != Health::kWithdrawn;
  }
  for (SegmentProber& prober : probers_) prober.update_fault(is_echo_expected, heartbeat.timeout_ns, now_ns);
  if (!get_path_fault(now_ns).empty()) states[self_].health = Health::kWithdrawn;
  update_claim(states, now_ns);
  for (SegmentProber& prober : probers_) {
    prober.send_frames({.health = states[self_].health,
                        .is_claiming = is_claiming_,
                        .primary_epoch = states[self_].primary_epoch,
                        .timeout_ns = heartbeat.timeout_ns},
                       now_ns);
  }
}

void SegmentAttachment::update_claim(port::ForwarderStates states, MonotonicNs now_ns) {
  port::ForwarderSet claimants;
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    if (node == self_ ? is_claiming_ : probers_[0].is_claiming(node) && probers_[1].is_claiming(node)) {
      claimants.insert(node);
    } else if (states[node].health == Health::kWithdrawn) {
      // It begins no claim: it may have just started, and not have heard the others yet.
      states[node] = port::kAbsentForwarder;
    }
  }
  is_claiming_ = port::choose_forwarders(states, SteeringMode::kPrimary, claimants).contains(self_);
  for (Segment& segment : segments_)
    segment.set_claim_expiry(is_claiming_ ? now_ns + kClaimLifetimeNs : 0, now_ns);
}

std::string_view SegmentAttachment::get_path_fault(MonotonicNs /*now_ns*/) {
  return probers_[0].get_fault().empty() ? probers_[1].get_fault() : probers_[0].get_fault();
}

Epoch SegmentAttachment::get_fence_epoch() {
  Epoch epoch = segment_router_.get_highest_epoch();
  for (const SegmentProber& prober : probers_)
    epoch = std::max(epoch, prober.get_filter_epoch().value_or(Epoch{0}));
  return epoch;
}

}  // namespace ftnat::attach
