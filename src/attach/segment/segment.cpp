#include "attach/segment/segment.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "base/logging.h"
#include "port/xdp/wire_format.h"

namespace ftnat::attach {
namespace {

constexpr std::size_t kMaxAnnouncementCount = 1024;  // On-link pool addresses times VLANs.
constexpr MonotonicNs kIdleStepIntervalNs = 50 * kMillisecondNs;
constexpr MonotonicNs kAnnouncementIntervalNs = 10 * kMillisecondNs;
// The pool is announced with every announcement for this long after the steering changed, then less often.
constexpr MonotonicNs kPoolRepeatPeriodNs = 250 * kMillisecondNs;
constexpr MonotonicNs kPoolAnnouncementIntervalNs = 2000 * kMillisecondNs;
// How long the neighbours are given to act on an announcement. A gateway must also answer.
constexpr MonotonicNs kSettleTimeNs = 5 * kMillisecondNs;
// A call of advertise_next_hop() this long after the previous one belongs to a new switchover.
constexpr MonotonicNs kAdvertisementTimeoutNs = 100 * kMillisecondNs;
constexpr MonotonicNs kProbeIntervalNs = 500 * kMillisecondNs;
constexpr MonotonicNs kFilterTimeoutNs = 2000 * kMillisecondNs;
constexpr MonotonicNs kWarningIntervalNs = 30'000 * kMillisecondNs;

}  // namespace

std::vector<Ipv4Address> list_on_link_addresses(const port::XdpSettings& settings, Side side,
                                                std::span<const Ipv4Prefix> pool) {
  const port::SegmentSettings& link = settings.segments.at(static_cast<std::size_t>(side));
  const Ipv4Prefix& subnet = link.subnet;
  const std::size_t max_count = kMaxAnnouncementCount / settings.vlans.size();
  std::vector<Ipv4Address> addresses;
  for (const Ipv4Prefix& prefix : pool) {
    if (!prefix.overlaps(subnet)) continue;
    const Ipv4Prefix overlap = prefix.length > subnet.length ? prefix : subnet;
    if (addresses.size() + overlap.get_address_count() > max_count) {
      throw InputError(fmt::format(
          "more than {} addresses of external_prefixes are in the outside subnet {}; route them to the "
          "group's outside address instead",
          max_count, to_string(subnet)));
    }
    for (std::uint32_t index = 0; index < overlap.get_address_count(); ++index) {
      addresses.push_back({overlap.address.value + index});
    }
  }
  std::ranges::sort(addresses);
  if (link.gateway && std::ranges::binary_search(addresses, *link.gateway))
    throw InputError(fmt::format("the gateway {} is in external_prefixes", to_string(*link.gateway)));
  return addresses;
}

Segment::Segment(const port::Interface& interface, const port::XdpSettings& settings, Side side,
                 std::span<const Ipv4Prefix> pool, const Clock& clock)
    : clock_(clock),
      interface_(interface),
      settings_(settings),
      link_(settings_.segments.at(static_cast<std::size_t>(side))),
      pool_addresses_(list_on_link_addresses(settings, side, pool)),
      socket_(interface) {}

std::optional<port::MacAddress> Segment::resolve(const port::NextHop& hop) {
  const std::lock_guard lock(mutex_);
  const NeighbourTable::Lookup result = neighbours_.look_up(hop, clock_.get_monotonic_ns());
  if (result.needs_request) send_arp_request(hop);
  return result.mac;
}

void Segment::claim_addresses(Epoch epoch) {
  const std::lock_guard lock(mutex_);
  const MonotonicNs now = clock_.get_monotonic_ns();
  if (epoch < std::max(announced_epoch_, filter_epoch_.value_or(Epoch{0}))) return;
  if (std::exchange(claimed_epoch_, epoch) != epoch) {
    steering_start_time_ = now;
  } else if (now < next_announcement_time_) {
    return;
  }
  send_fence_probe(epoch);
  send_announcements(epoch, now);
}

bool Segment::wait_for_fence(Epoch epoch, std::chrono::milliseconds timeout) {
  std::unique_lock lock(mutex_);
  return fence_replied_.wait_for(lock, timeout, [&] { return filter_epoch_ >= epoch; });
}

bool Segment::advertise_next_hop(Epoch epoch) {
  const std::lock_guard lock(mutex_);
  const MonotonicNs now = clock_.get_monotonic_ns();
  if (epoch < std::max(announced_epoch_, filter_epoch_.value_or(Epoch{0}))) return false;
  if (now - std::exchange(last_advertisement_time_, now) > kAdvertisementTimeoutNs) {
    steering_start_time_ = next_announcement_time_ = now;
  }
  // A gateway handles ARP in order, so its answer shows that it has handled the announcement before.
  const std::vector<port::NextHop> gateways = list_gateways();
  const auto has_answered = [&](const port::NextHop& hop) {
    return neighbours_.has_answered_since(hop, steering_start_time_);
  };
  if (now - steering_start_time_ >= kSettleTimeNs && std::ranges::all_of(gateways, has_answered)) return true;
  if (now >= next_announcement_time_) {
    send_announcements(epoch, now);
    for (const port::NextHop& gateway : gateways) send_arp_request(gateway);
  }
  return false;
}

void Segment::withdraw_below(Epoch epoch) {
  const std::lock_guard lock(mutex_);
  if (claimed_epoch_ < epoch) claimed_epoch_ = 0;
}

Epoch Segment::get_fence_epoch() const {
  const std::lock_guard lock(mutex_);
  return std::max(announced_epoch_, filter_epoch_.value_or(Epoch{0}));
}

bool Segment::check_carrier() {
  const bool has_carrier = socket_.has_carrier();
  const std::lock_guard lock(mutex_);
  if (std::exchange(has_carrier_, has_carrier) != has_carrier) {
    log_warning("the link of {} is {}", interface_.name, has_carrier ? "up" : "down");
    next_probe_time_ = 0;  // The switch has forgotten this node's MAC address.
  }
  return has_carrier;
}

MonotonicNs Segment::step(MonotonicNs now_ns) {
  const std::optional<port::EthernetFrame> frame = socket_.receive();
  const std::lock_guard lock(mutex_);
  // Read under the lock, so that an answer is never dated before the request that another thread sent.
  const MonotonicNs now = clock_.get_monotonic_ns();
  if (next_timer_time_ == 0)
    next_warning_time_ = now + kFilterTimeoutNs;  // The first step sends the first probe.
  if (frame) handle_frame(*frame, now);
  if (now >= next_timer_time_) {
    next_timer_time_ = now + NeighbourTable::kRetryIntervalNs;
    run_timers(now);
  }
  return frame ? now_ns : now_ns + kIdleStepIntervalNs;
}

void Segment::handle_frame(const port::EthernetFrame& frame, MonotonicNs now) {
  if (const std::optional<ArpPacket> packet = parse_arp(frame)) return handle_arp(frame.header, *packet, now);
  const std::optional<Epoch> epoch = port::parse_epoch_mac(settings_.group_id, frame.header.source);
  if (!epoch || frame.header.ether_type != kEtherTypeFenceProbe) return;
  // port::parse_ethernet() guarantees two bytes of payload.
  if (frame.payload[0] != kFenceProbeVersion || frame.payload[1] != kFenceReply) return;
  filter_epoch_ = std::max(filter_epoch_, epoch);
  if (*epoch > claimed_epoch_) claimed_epoch_ = 0;
  next_warning_time_ = now + kFilterTimeoutNs;
  fence_replied_.notify_all();
}

void Segment::handle_arp(const port::EthernetHeader& header, const ArpPacket& packet, MonotonicNs now) {
  if (packet.sender_mac == interface_.mac || (packet.sender_mac[0] & 1) != 0) return;
  if (const std::optional<Epoch> epoch = port::parse_epoch_mac(settings_.group_id, header.source)) {
    if (packet.sender_address == link_.address) handle_announcement(*epoch, now);
    return;
  }
  const bool is_for_group = std::ranges::find(settings_.vlans, header.tags) != settings_.vlans.end() &&
                            (packet.target_address == link_.address ||
                             std::ranges::binary_search(pool_addresses_, packet.target_address));
  // Replicas learn too, so that a new primary knows the neighbours that have broadcast a request.
  if (link_.subnet.contains(packet.sender_address)) {
    neighbours_.learn({packet.sender_address, header.tags}, packet.sender_mac, is_for_group, now);
  }
  if (!packet.is_request || !is_for_group || claimed_epoch_ == 0) return;
  socket_.send(build_arp_frame(
      {packet.sender_mac, port::make_epoch_mac(settings_.group_id, claimed_epoch_), header.tags},
      {false, interface_.mac, packet.target_address, packet.sender_mac, packet.sender_address}));
}

// Another node has steered traffic to itself: a newer primary, the target of a switchover, or, on a switch
// without the filter, a stale primary.
void Segment::handle_announcement(Epoch epoch, MonotonicNs now) {
  announced_epoch_ = std::max(announced_epoch_, epoch);
  last_advertisement_time_ = 0;
  if (epoch >= claimed_epoch_) {
    claimed_epoch_ = 0;
    return;
  }
  steering_start_time_ = now;
  send_announcements(claimed_epoch_, now);
}

void Segment::run_timers(MonotonicNs now) {
  // Every role keeps the gateways resolved, so that a takeover does not wait for ARP.
  for (const port::NextHop& gateway : list_gateways()) neighbours_.look_up(gateway, now);
  for (const port::NextHop& hop : neighbours_.run_timers(now)) send_arp_request(hop);
  if (now >= next_probe_time_) {
    next_probe_time_ = now + kProbeIntervalNs;
    // The switch must learn the node's own MAC address, which is the source of no forwarded frame.
    for (const port::VlanTags& tags : settings_.vlans) {
      socket_.send(build_control_frame({interface_.mac, interface_.mac, tags, kEtherTypeFenceProbe}, {}));
    }
    send_fence_probe(0);
  }
  if (settings_.requires_switch_filter && now >= next_warning_time_) {
    next_warning_time_ = now + kWarningIntervalNs;
    log_warning(
        "no switch filter answers on {}, so this node cannot start to serve; run `ftnat switch-filter attach "
        "--group-id {} PORT...` on the switch, or set datapath.xdp.switch_filter = false",
        interface_.name, settings_.group_id);
  }
}

void Segment::send_announcements(Epoch epoch, MonotonicNs now) {
  const auto announce_address = [&](Ipv4Address address) {
    for (const port::VlanTags& tags : settings_.vlans) {
      socket_.send(build_arp_frame({kBroadcastMac, port::make_epoch_mac(settings_.group_id, epoch), tags},
                                   {true, interface_.mac, address, {}, address}));
    }
  };
  next_announcement_time_ = now + kAnnouncementIntervalNs;
  announce_address(link_.address);
  if (now - steering_start_time_ > kPoolRepeatPeriodNs && now < next_pool_announcement_time_) return;
  next_pool_announcement_time_ = now + kPoolAnnouncementIntervalNs;
  std::ranges::for_each(pool_addresses_, announce_address);
}

// A request from the group's address would steer traffic, so any other node sends an RFC 5227 probe.
void Segment::send_arp_request(const port::NextHop& hop) const {
  const bool is_claimed = claimed_epoch_ != 0;
  const port::MacAddress source =
      is_claimed ? port::make_epoch_mac(settings_.group_id, claimed_epoch_) : interface_.mac;
  socket_.send(
      build_arp_frame({kBroadcastMac, source, hop.tags},
                      {true, interface_.mac, is_claimed ? link_.address : Ipv4Address{}, {}, hop.address}));
}

void Segment::send_fence_probe(Epoch epoch) const {
  constexpr std::array<std::uint8_t, 2> kRequest = {kFenceProbeVersion, kFenceRequest};
  socket_.send(build_control_frame(
      {interface_.mac, port::make_epoch_mac(settings_.group_id, epoch), {}, kEtherTypeFenceProbe}, kRequest));
}

std::vector<port::NextHop> Segment::list_gateways() const {
  std::vector<port::NextHop> gateways;
  for (const port::VlanTags& tags : settings_.vlans) {
    if (link_.gateway) gateways.push_back({*link_.gateway, tags});
  }
  return gateways;
}

}  // namespace ftnat::attach
