#include "attach/segment/segment.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace ftnat::attach {
namespace {

constexpr std::size_t kMaxAnnouncementCount = 1024;  // On-link pool addresses times VLANs.
constexpr MonotonicNs kIdleStepIntervalNs = 20 * kMillisecondNs;
// The interval doubles after each announcement.
constexpr MonotonicNs kMinAnnouncementIntervalNs = 10 * kMillisecondNs;
constexpr MonotonicNs kMaxAnnouncementIntervalNs = 2 * kSecondNs;
constexpr MonotonicNs kPoolRepetitionIntervalNs = 100 * kMillisecondNs;  // For each frame.
// A node forwards for a claim that it has lost until the next owner's announcement shows that the switch has
// learned that one, and at most this long.
constexpr MonotonicNs kVirtualMacGraceNs = 250 * kMillisecondNs;
constexpr MonotonicNs kLearningFrameIntervalNs = 500 * kMillisecondNs;
constexpr MonotonicNs kGatewayProbeIntervalNs = kSecondNs;
constexpr std::uint64_t kMaxUnansweredProbeCount = 3;
// 169.254.255.1, in a range that no host selects (RFC 3927, section 2.1).
constexpr std::uint32_t kFirstLinkLocalAddress = 0xA9FEFF01;

std::vector<Ipv4Prefix> list_on_link_prefixes(const port::SegmentSettings& link, const AddressSet& pool) {
  return (pool & AddressSet({link.subnet})).get_prefixes();
}

port::Routes list_static_routes(const port::SegmentSettings& link) {
  port::Routes routes = {{link.subnet, {Ipv4Address{}}}};
  if (link.gateway) routes[{}] = {*link.gateway};
  return routes;
}

}  // namespace

void check_on_link_pool(const port::XdpSettings& settings, const AddressSet& pool) {
  const port::SegmentSettings& link = settings.segments[to_index(Side::kOutside)];
  const std::size_t max_count = kMaxAnnouncementCount / settings.vlans.size();
  std::uint64_t count = 0;
  for (const Ipv4Prefix& prefix : list_on_link_prefixes(link, pool)) {
    count += prefix.get_address_count();
    if (count > max_count) {
      throw InputError(fmt::format(
          "more than {} addresses of external_prefixes are in the outside subnet {}; route them to the "
          "group's outside address instead",
          max_count, to_string(link.subnet)));
    }
    if (link.gateway && prefix.contains(*link.gateway))
      throw InputError(fmt::format("the gateway {} is in external_prefixes", to_string(*link.gateway)));
    for (const Ipv4Address address : link.probe_addresses) {
      if (prefix.contains(address))
        throw InputError(fmt::format("the probe address {} is in external_prefixes", to_string(address)));
    }
    const Ipv4Address broadcast_address{
        static_cast<std::uint32_t>(link.subnet.address.value + link.subnet.get_address_count() - 1)};
    // A /31 has no broadcast address (RFC 3021).
    if (link.subnet.length < 31 && prefix.contains(broadcast_address)) {
      throw InputError(fmt::format("the broadcast address {} of the outside subnet is in external_prefixes",
                                   to_string(broadcast_address)));
    }
  }
}

Segment::Segment(const port::Interface& interface, const port::XdpSettings& settings, Side side,
                 NodeIndex self, const peer::KeyRing& key, const SegmentEnvironment& environment)
    : clock_(environment.clock),
      interface_(interface),
      settings_(settings),
      link_(settings_.segments.at(static_cast<std::size_t>(side))),
      side_(side),
      routes_(std::make_shared<port::RouteTable>(list_static_routes(link_))),
      probe_address_(link_.get_probe_address(self)),
      link_local_address_{kFirstLinkLocalAddress + self},
      socket_(environment.open_link(interface, FrameClass::kOther)),
      sharer_(interface, settings, side, self, key, *socket_),
      source_mac_(interface.mac, settings, self),
      gateway_tags_(settings.vlans.at(0)) {
  if (settings.vlans != std::vector{port::VlanTags{}}) socket_->enable_promiscuous_mode();
  set_pool({});
}

std::optional<port::MacAddress> Segment::resolve_neighbour(const port::NextHop& hop) {
  const std::lock_guard lock(mutex_);
  const NeighbourTable::Lookup result = neighbours_.look_up(hop, clock_.get_monotonic_ns());
  if (result.needs_request) send_arp_request(hop);
  return result.mac;
}

// Only for a subscriber: each VLAN's gateway has the same address, and may be another router.
std::optional<port::VlanTags> Segment::find_other_vlan(const port::NextHop& hop) {
  if (side_ != Side::kInside || hop.address == link_.gateway || settings_.vlans.size() == 1 ||
      std::ranges::count(settings_.vlans, hop.tags) == 0)
    return std::nullopt;
  const std::lock_guard lock(mutex_);
  return neighbours_.find_vlan(hop.address);
}

void Segment::set_pool(const AddressSet& pool) {
  const std::lock_guard lock(mutex_);
  const std::map<Ipv4Address, std::size_t> previous_indexes = std::exchange(claim_indexes_, {});
  for (const Ipv4Prefix& prefix : list_on_link_prefixes(link_, pool)) {
    for (Ipv4Address address = prefix.address; prefix.contains(address); ++address.value) {
      claim_indexes_[address] = address.value % link_.addresses.size();
      if (!previous_indexes.contains(address)) new_pool_addresses_.insert(address);
    }
  }
  if (!claim_indexes_.empty() && !std::exchange(has_on_link_pool_, true)) {
    for (std::uint32_t index = 0; index < kGroupSize; ++index)
      socket_->accept_destination(source_mac_.make_virtual_address(index));
  }
  for (std::set<Ipv4Address>* addresses : {&new_pool_addresses_, &pool_addresses_to_repeat_})
    std::erase_if(*addresses, [&](Ipv4Address address) { return !claim_indexes_.contains(address); });
  for (std::size_t index = 0; index < link_.addresses.size(); ++index)
    claim_indexes_[link_.addresses[index]] = index;
  repeat_announcements(UINT8_MAX);
}

void Segment::set_claims(std::uint8_t claim_mask, MonotonicNs expiry_ns, MonotonicNs now_ns) {
  std::uint8_t virtual_mac_mask = 0;
  for (std::size_t index = 0; index < kGroupSize; ++index) {
    VirtualMacState& state = virtual_macs_[index];
    state.last_count = get_steering_packet_count(index);
    if ((claim_mask >> index & 1) != 0) {
      state.grace_end_ns = now_ns + kVirtualMacGraceNs;
    } else if (state.displaced_count == state.last_count) {
      state.grace_end_ns = 0;
    }
    virtual_mac_mask |= (now_ns < state.grace_end_ns) << index;
  }
  source_mac_.retain_virtual_macs(virtual_mac_mask);
  const std::uint8_t previous_mask = claim_mask_.exchange(claim_mask);
  repeat_announcements(claim_expiry_ns_.exchange(expiry_ns) <= now_ns ? UINT8_MAX : ~previous_mask);
}

void Segment::record_probe_source(const port::MacAddress& source) {
  const std::size_t index = source_mac_.find_claim_index(source.data()).value_or(kGroupSize);
  if (index < kGroupSize) virtual_macs_[index].displaced_count = virtual_macs_[index].last_count;
}

void Segment::renew_probe_address(MonotonicNs expiry_ns, MonotonicNs now_ns) {
  const bool has_expired = probe_address_expiry_ns_.get() <= now_ns;
  probe_address_expiry_ns_.set(expiry_ns);
  // The gateway may have the MAC address of the machine that this one replaces.
  if (has_expired && probe_address_ && link_.gateway) probe_neighbour();
}

std::optional<Ipv4Address> Segment::get_probe_address() const {
  return clock_.get_monotonic_ns() < probe_address_expiry_ns_.get() ? probe_address_ : std::nullopt;
}

// To a router that is starting with address conflict detection, a request from 0.0.0.0 is a conflict (RFC
// 5227, section 2.1.1). So that is the last resort, for a router that ignores senders outside its subnet.
Ipv4Address Segment::get_neutral_address() const {
  return get_probe_address().value_or(is_link_local_address_answered_.get() ? link_local_address_
                                                                            : Ipv4Address{});
}

void Segment::record_peer_state(Health health, std::uint8_t claim_mask) {
  peer_claim_mask_ |= claim_mask;  // That node announces their new pool addresses.
  // The gateway answers that node, so it has begun to ignore the link-local address.
  if (health != Health::kWithdrawn && unanswered_gateway_probe_count_.get() > 2 * kMaxUnansweredProbeCount)
    is_link_local_address_answered_.set(false);
}

void Segment::set_port_silent(bool is_silent) {
  if (is_port_silent_.exchange(is_silent) && !is_silent) repeat_announcements(UINT8_MAX);
}

void Segment::repeat_announcements(std::uint8_t mask) {
  if ((mask & claim_mask_.load()) == 0) return;
  announcement_mask_ |= mask;
  waker_.wake();
}

bool Segment::is_gateway_silent() const {
  return unanswered_gateway_probe_count_.get() > kMaxUnansweredProbeCount;
}

std::optional<RouterAddresses> Segment::get_gateway() const {
  const std::uint64_t mac = gateway_mac_.get();
  if (mac == 0 || !link_.gateway) return std::nullopt;
  return RouterAddresses{*link_.gateway, load_unaligned<port::MacAddress>(get_object_bytes(mac).data())};
}

void Segment::probe_neighbour() {
  should_probe_ = true;
  waker_.wake();
}

MonotonicNs Segment::step(MonotonicNs now_ns) {
  const std::optional<port::EthernetFrame> frame = socket_->receive();
  const std::lock_guard lock(mutex_);
  const MonotonicNs announcement_ns = send_due_announcements(now_ns);
  announce_new_pool_addresses(now_ns);
  if (frame) {
    if (const std::optional<ArpPacket> packet = parse_arp(*frame)) handle_arp(frame->header, *packet, now_ns);
    sharer_.handle_frame(*frame, neighbours_, now_ns);
  }
  if (should_probe_.exchange(false)) send_neighbour_probes();
  if (now_ns >= next_timer_ns_) {
    next_timer_ns_ = now_ns + NeighbourTable::kRetryIntervalNs;
    run_timers(now_ns);
  }
  neighbours_.expire_first_requests(now_ns);
  const MonotonicNs request_ns = send_queued_requests(now_ns);
  const MonotonicNs share_ns = sharer_.send_queued_entries(now_ns);
  progress_count_.add();
  return frame ? now_ns : std::min({announcement_ns, request_ns, share_ns});
}

void Segment::wait_for_work(MonotonicNs timeout_ns) {
  std::array descriptors = {socket_->create_poll_entry(), waker_.create_poll_entry()};
  waker_.wait(descriptors, timeout_ns);
}

void Segment::handle_arp(const port::EthernetHeader& header, const ArpPacket& packet, MonotonicNs now_ns) {
  if (packet.sender_mac == interface_.mac || (packet.sender_mac[0] & 1) != 0 ||
      claim_indexes_.contains(packet.sender_address))
    return;
  const auto vlan = std::ranges::find(settings_.vlans, header.tags);
  const bool is_in_vlan = vlan != settings_.vlans.end();
  const bool is_for_group = is_in_vlan && claim_indexes_.contains(packet.target_address);
  const bool is_for_node = is_in_vlan && packet.target_address == get_probe_address();
  // Every node learns, so that the next claimant knows the neighbours that have broadcast a request.
  if (link_.subnet.contains(packet.sender_address)) {
    neighbours_.learn({packet.sender_address, header.tags}, packet.sender_mac, is_for_group, now_ns);
    if (!link_.gateway && is_in_vlan)
      recent_neighbours_.add_neighbour({packet.sender_address, vlan - settings_.vlans.begin()}, now_ns);
  }
  if (!packet.is_request && header.destination == interface_.mac) {
    arp_reply_count_.add();
    if (is_in_vlan && packet.sender_address == link_.gateway) {
      unanswered_gateway_probe_count_.set(0);
      if (packet.target_address == link_local_address_) is_link_local_address_answered_.set(true);
      gateway_tags_ = header.tags;
      gateway_reply_counts_.at(vlan - settings_.vlans.begin()).add();
    }
    if (vlan == settings_.vlans.begin() && packet.sender_address == link_.gateway) {
      std::uint64_t mac = 0;
      std::memcpy(&mac, packet.sender_mac.data(), packet.sender_mac.size());
      gateway_mac_.set(mac);
    }
  }
  if (!packet.is_request) return;
  const ArpPacket reply{false, interface_.mac, packet.target_address, packet.sender_mac,
                        packet.sender_address};
  if (is_for_group) send_steering_packet(packet.sender_mac, header.tags, reply);
  if (is_for_node) socket_->send(build_arp_frame({packet.sender_mac, interface_.mac, header.tags}, reply));
}

void Segment::send_neighbour_probes() {
  if (link_.gateway) return send_arp_request({*link_.gateway, gateway_tags_});
  for (const auto& [address, vlan_index] : recent_neighbours_.list_neighbours()) {
    if (vlan_index < settings_.vlans.size()) send_arp_request({address, settings_.vlans[vlan_index]});
  }
}

void Segment::run_timers(MonotonicNs now_ns) {
  // Every node keeps the gateway resolved, so that a change of steering does not wait for ARP.
  for (const port::VlanTags& tags : settings_.vlans) {
    if (link_.gateway) neighbours_.look_up({*link_.gateway, tags}, now_ns);
  }
  if (queued_requests_.empty()) queued_requests_ = neighbours_.run_timers(now_ns);
  sharer_.queue_entries(neighbours_, now_ns);
  if (link_.gateway && now_ns >= next_gateway_probe_ns_) {
    next_gateway_probe_ns_ = now_ns + kGatewayProbeIntervalNs;
    unanswered_gateway_probe_count_.add();
    send_arp_request({*link_.gateway, gateway_tags_});
  }
  if (now_ns < next_learning_frame_ns_) return;
  next_learning_frame_ns_ = now_ns + kLearningFrameIntervalNs;
  // The switch must learn the node's own MAC address in each VLAN. In the first it learns from the
  // heartbeats.
  for (const port::VlanTags& tags : std::span(settings_.vlans).subspan(1))
    socket_->send(build_control_frame({kBroadcastMac, interface_.mac, tags, kEtherTypeProbe}, {}));
}

// A few at a time, since a worker that misses its cache waits for the lock.
MonotonicNs Segment::send_queued_requests(MonotonicNs now_ns) {
  constexpr int kRequestBurstSize = 12;
  if (queued_requests_.empty()) return now_ns + kIdleStepIntervalNs;
  if (now_ns < next_request_ns_) return next_request_ns_;
  for (int index = 0; index < kRequestBurstSize && !queued_requests_.empty(); ++index) {
    send_arp_request(queued_requests_.back());
    queued_requests_.pop_back();
  }
  next_request_ns_ = now_ns + kMillisecondNs;
  return next_request_ns_;
}

MonotonicNs Segment::send_due_announcements(MonotonicNs now_ns) {
  const std::uint8_t restart_mask = announcement_mask_.exchange(0);
  for (std::size_t index = 0; index < announcement_timers_.size(); ++index) {
    AnnouncementTimer& timer = announcement_timers_[index];
    if ((restart_mask >> index & 1) != 0) timer = {};
    if (now_ns < timer.deadline_ns) continue;
    announce_claim(index);
    timer.interval_ns =
        std::clamp(2 * timer.interval_ns, kMinAnnouncementIntervalNs, kMaxAnnouncementIntervalNs);
    timer.deadline_ns = now_ns + timer.interval_ns;
  }
  return std::ranges::min(announcement_timers_, {}, &AnnouncementTimer::deadline_ns).deadline_ns;
}

void Segment::announce_claim(std::size_t claim_index) {
  if (claim_index < link_.addresses.size()) announce_address(link_.addresses[claim_index]);
  if (!has_on_link_pool_ || is_port_silent_) return;
  VirtualMacAnnouncement announcement{.header = {kProbeVersion, kVirtualMacAnnouncement, settings_.group_id}};
  for (const std::size_t side : {0, 1})
    announcement.group_addresses[side] = htonl(settings_.segments[side].addresses.at(0).value);
  std::ranges::copy(interface_.mac, announcement.owner_mac);
  // Also for a claim without a pool address: a neighbour may have its virtual MAC from an earlier
  // configuration.
  for (const port::VlanTags& tags : settings_.vlans) {
    send_steering_frame(claim_index, true, [&](const port::MacAddress& source) {
      return build_control_frame({kBroadcastMac, source, tags, kEtherTypeProbe},
                                 get_object_bytes(announcement));
    });
  }
}

void Segment::announce_new_pool_addresses(MonotonicNs now_ns) {
  const std::uint8_t peer_mask = peer_claim_mask_.exchange(0);
  const std::uint8_t own_mask = claim_mask_.load();
  if ((peer_mask | own_mask) == 0) return;
  std::erase_if(new_pool_addresses_, [&](Ipv4Address address) {
    const std::size_t claim_index = claim_indexes_.at(address);
    if ((own_mask >> claim_index & 1) == 0) return (peer_mask >> claim_index & 1) != 0;
    if (!announce_address(address)) return false;
    pool_addresses_to_repeat_.insert(address);
    next_repetition_ns_ = now_ns + kSecondNs;  // The burst may have exhausted the limit.
    return true;
  });
  if (pool_addresses_to_repeat_.empty() || now_ns < next_repetition_ns_) return;
  next_repetition_ns_ = now_ns + kPoolRepetitionIntervalNs * std::ssize(settings_.vlans);
  // The last first, since a limit passes the start of a burst.
  announce_address(pool_addresses_to_repeat_.extract(std::prev(pool_addresses_to_repeat_.end())).value());
}

bool Segment::announce_address(Ipv4Address address) {
  return std::ranges::all_of(settings_.vlans, [&](const port::VlanTags& tags) {
    return send_steering_packet(kBroadcastMac, tags, {true, {}, address, {}, address});
  });
}

bool Segment::send_steering_frame(
    std::size_t claim_index, bool is_virtual,
    const std::function<ControlFrame(const port::MacAddress& source)>& build_frame) {
  std::uint32_t token = source_mac_.get_token();  // Before the check, like a worker's.
  if (clock_.get_monotonic_ns() >= claim_expiry_ns_.load() || (claim_mask_.load() >> claim_index & 1) == 0)
    return false;
  if (is_virtual && !are_virtual_macs_fenced_.get()) token = port::SourceMac::kNoToken;
  // Until this frame, one for the virtual MAC arrives only if it is flooded, and the last owner forwards it.
  if (is_virtual || !has_on_link_pool_) source_mac_.add_virtual_mac(claim_index);
  socket_->send(build_frame(is_virtual ? source_mac_.make_virtual_address(claim_index, token)
                                       : source_mac_.make_address(token)));
  steering_packet_counts_[claim_index].add();
  return true;
}

bool Segment::send_steering_packet(const port::MacAddress& destination, const port::VlanTags& tags,
                                   ArpPacket packet) {
  if (packet.is_request && is_port_silent_) return false;
  const std::size_t claim_index = claim_indexes_.at(packet.sender_address);
  const bool is_virtual = std::ranges::count(link_.addresses, packet.sender_address) == 0;
  packet.sender_mac = is_virtual ? source_mac_.make_virtual_address(claim_index) : interface_.mac;
  return send_steering_frame(claim_index, is_virtual, [&](const port::MacAddress& source) {
    return build_arp_frame({destination, source, tags}, packet);
  });
}

// A request from the group's address steers traffic, so it needs a claim.
void Segment::send_arp_request(const port::NextHop& hop) {
  const auto send_request = [&](Ipv4Address sender) {
    socket_->send(build_arp_frame({kBroadcastMac, interface_.mac, hop.tags},
                                  {true, interface_.mac, sender, {}, hop.address}));
  };
  const std::optional<Ipv4Address> probe_address = get_probe_address();
  const bool is_gateway = hop.address == link_.gateway;
  if (is_gateway && probe_address) return send_request(*probe_address);
  // Even the owner tries its link-local address, so that it knows the result when it loses its claim.
  if (is_gateway && !is_link_local_address_answered_.get()) send_request(link_local_address_);
  for (const Ipv4Address address : link_.addresses) {
    if (send_steering_packet(kBroadcastMac, hop.tags, {true, {}, address, {}, hop.address})) return;
  }
  send_request(is_gateway ? get_neutral_address() : probe_address.value_or(Ipv4Address{}));
}

}  // namespace ftnat::attach
