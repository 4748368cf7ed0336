#include "attach/segment/segment.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace ftnat::attach {
namespace {

constexpr std::size_t kMaxAnnouncementCount = 1024;  // On-link pool addresses times VLANs.
constexpr MonotonicNs kIdleStepIntervalNs = 50 * kMillisecondNs;
// The interval doubles after each announcement.
constexpr MonotonicNs kMinAnnouncementIntervalNs = 10 * kMillisecondNs;
constexpr MonotonicNs kMaxAnnouncementIntervalNs = 2 * kSecondNs;
constexpr MonotonicNs kLearningFrameIntervalNs = 500 * kMillisecondNs;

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
                 std::span<const Ipv4Prefix> pool, NodeIndex self, const Clock& clock)
    : clock_(clock),
      interface_(interface),
      settings_(settings),
      link_(settings_.segments.at(static_cast<std::size_t>(side))),
      pool_addresses_(list_on_link_addresses(settings, side, pool)),
      socket_(interface, FrameClass::kOther),
      source_mac_(interface.mac, settings, self) {
  if (link_.gateway) probed_neighbour_ = {*link_.gateway, settings.vlans.at(0)};
}

std::optional<port::MacAddress> Segment::resolve(const port::NextHop& hop) {
  const std::lock_guard lock(mutex_);
  const NeighbourTable::Lookup result = neighbours_.look_up(hop, clock_.get_monotonic_ns());
  if (result.needs_request) send_arp_request(hop);
  return result.mac;
}

void Segment::set_claim_expiry(MonotonicNs expiry_ns, MonotonicNs now_ns) {
  if (claim_expiry_ns_.exchange(expiry_ns) <= now_ns && expiry_ns > now_ns) repeat_announcements();
}

void Segment::repeat_announcements() {
  if (claim_expiry_ns_.load() == 0) return;
  should_announce_ = true;
  waker_.wake();
}

void Segment::probe_neighbour() {
  should_probe_ = true;
  waker_.wake();
}

MonotonicNs Segment::step(MonotonicNs now_ns) {
  const std::optional<port::EthernetFrame> frame = socket_.receive();
  const std::lock_guard lock(mutex_);
  const MonotonicNs announcement_ns = send_due_announcements(now_ns);
  if (frame) {
    if (const std::optional<ArpPacket> packet = parse_arp(*frame)) handle_arp(frame->header, *packet, now_ns);
  }
  if (should_probe_.exchange(false) && probed_neighbour_) send_arp_request(*probed_neighbour_);
  if (now_ns >= next_timer_ns_) {
    next_timer_ns_ = now_ns + NeighbourTable::kRetryIntervalNs;
    run_timers(now_ns);
  }
  return frame ? now_ns : std::min(announcement_ns, now_ns + kIdleStepIntervalNs);
}

void Segment::wait_for_work(MonotonicNs timeout_ns) {
  std::array descriptors = {socket_.create_poll_entry(), waker_.create_poll_entry()};
  waker_.wait(descriptors, timeout_ns);
}

void Segment::handle_arp(const port::EthernetHeader& header, const ArpPacket& packet, MonotonicNs now_ns) {
  const auto is_group_address = [this](Ipv4Address address) {
    return address == link_.address || std::ranges::binary_search(pool_addresses_, address);
  };
  if (packet.sender_mac == interface_.mac || (packet.sender_mac[0] & 1) != 0 ||
      is_group_address(packet.sender_address))
    return;
  const bool is_in_vlan = std::ranges::find(settings_.vlans, header.tags) != settings_.vlans.end();
  const bool is_for_group = is_in_vlan && is_group_address(packet.target_address);
  // Every node learns, so that the next claimant knows the neighbours that have broadcast a request.
  if (link_.subnet.contains(packet.sender_address)) {
    neighbours_.learn({packet.sender_address, header.tags}, packet.sender_mac, is_for_group, now_ns);
    if (!link_.gateway && is_in_vlan) probed_neighbour_ = {packet.sender_address, header.tags};
  }
  if (!packet.is_request && header.destination == interface_.mac) arp_reply_count_.add();
  if (!packet.is_request || !is_for_group) return;
  send_steering_packet(
      packet.sender_mac, header.tags,
      {false, interface_.mac, packet.target_address, packet.sender_mac, packet.sender_address});
}

void Segment::run_timers(MonotonicNs now_ns) {
  // Every node keeps the gateway resolved, so that a change of steering does not wait for ARP.
  for (const port::VlanTags& tags : settings_.vlans) {
    if (link_.gateway) neighbours_.look_up({*link_.gateway, tags}, now_ns);
  }
  for (const port::NextHop& hop : neighbours_.run_timers(now_ns)) send_arp_request(hop);
  if (now_ns < next_learning_frame_ns_) return;
  next_learning_frame_ns_ = now_ns + kLearningFrameIntervalNs;
  // The switch must learn the node's own MAC address in each VLAN. In the first it learns from the
  // heartbeats.
  for (const port::VlanTags& tags : std::span(settings_.vlans).subspan(1))
    socket_.send(build_control_frame({kBroadcastMac, interface_.mac, tags, kEtherTypeProbe}, {}));
}

MonotonicNs Segment::send_due_announcements(MonotonicNs now_ns) {
  if (should_announce_.exchange(false)) {
    announcement_interval_ns_ = 0;
    next_announcement_ns_ = now_ns;
  }
  if (now_ns < next_announcement_ns_) return next_announcement_ns_;
  const auto announce_address = [&](Ipv4Address address) {
    for (const port::VlanTags& tags : settings_.vlans)
      send_steering_packet(kBroadcastMac, tags, {true, interface_.mac, address, {}, address});
  };
  announce_address(link_.address);
  std::ranges::for_each(pool_addresses_, announce_address);
  announcement_interval_ns_ =
      std::clamp(2 * announcement_interval_ns_, kMinAnnouncementIntervalNs, kMaxAnnouncementIntervalNs);
  next_announcement_ns_ = now_ns + announcement_interval_ns_;
  return next_announcement_ns_;
}

bool Segment::send_steering_packet(const port::MacAddress& destination, const port::VlanTags& tags,
                                   const ArpPacket& packet) {
  const std::uint32_t token = source_mac_.get_token();  // Before the check, like a worker's.
  if (clock_.get_monotonic_ns() >= claim_expiry_ns_.load()) return false;
  socket_.send(build_arp_frame({destination, source_mac_.make_address(token), tags}, packet));
  steering_packet_count_.add();
  return true;
}

// A request from the group's address would steer traffic, so a node without a claim sends an RFC 5227 probe.
void Segment::send_arp_request(const port::NextHop& hop) {
  if (send_steering_packet(kBroadcastMac, hop.tags, {true, interface_.mac, link_.address, {}, hop.address}))
    return;
  socket_.send(build_arp_frame({kBroadcastMac, interface_.mac, hop.tags},
                               {true, interface_.mac, {}, {}, hop.address}));
}

}  // namespace ftnat::attach
