#include "attach/segment/segment_attachment.h"

#include <algorithm>

namespace ftnat::attach {
namespace {

constexpr std::chrono::milliseconds kFenceReplyTimeout(1);
constexpr std::chrono::milliseconds kFirstReplyTimeout(300);

}  // namespace

SegmentAttachment::SegmentAttachment(const std::array<port::Interface, 2>& interfaces,
                                     const port::XdpSettings& settings, std::span<const Ipv4Prefix> pool,
                                     const Clock& clock)
    : requires_switch_filter_(settings.requires_switch_filter),
      segments_{Segment(interfaces[0], settings, Side::kInside, {}, clock),
                Segment(interfaces[1], settings, Side::kOutside, pool, clock)} {}

void SegmentAttachment::wait_for_fence_epoch() { wait_for_filters(0, kFirstReplyTimeout); }

bool SegmentAttachment::advertise_next_hop(Epoch epoch) {
  bool is_confirmed = true;
  for (Segment& segment : segments_) is_confirmed &= segment.advertise_next_hop(epoch);
  return is_confirmed;
}

void SegmentAttachment::maintain(Epoch adopted_epoch) {
  for (Segment& segment : segments_) segment.withdraw_below(adopted_epoch);
}

bool SegmentAttachment::has_carrier() { return std::ranges::all_of(segments_, &Segment::check_carrier); }

bool SegmentAttachment::raise_fence(Epoch epoch) {
  if (epoch > port::kMaxMacEpoch) return false;
  for (Segment& segment : segments_) segment.claim_addresses(epoch);
  return wait_for_filters(epoch, kFenceReplyTimeout) && get_fence_epoch() <= epoch;
}

Epoch SegmentAttachment::get_fence_epoch() {
  return std::max(segments_[0].get_fence_epoch(), segments_[1].get_fence_epoch());
}

bool SegmentAttachment::wait_for_filters(Epoch epoch, std::chrono::milliseconds timeout) {
  return !requires_switch_filter_ || std::ranges::all_of(segments_, [&](Segment& segment) {
    return segment.wait_for_fence(epoch, timeout);
  });
}

}  // namespace ftnat::attach
