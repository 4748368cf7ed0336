#include "port/ethernet/ethernet_queue.h"

#include <arpa/inet.h>
#include <net/ethernet.h>
#include <netinet/ip.h>
#include <netinet/ip6.h>

#include <algorithm>
#include <utility>

#include "base/clock.h"

namespace ftnat::port {
namespace {

constexpr std::size_t kMaxWaitingFrameCount = 2048;
constexpr MonotonicNs kWaitTimeoutNs = 50 * kMillisecondNs;
constexpr std::uint32_t kWaitingPollIntervalUs = 200;
constexpr MonotonicNs kTokenLifetimeNs = ForwardingLimits().read_lease_ns;

// A FenceToken, by Side: each side may have another switch.
using SideTokens = std::array<std::uint32_t, 2>;

bool has_ipv6_type(const Frame& frame, std::size_t payload_offset) {
  return load_unaligned<std::uint16_t>(frame.data + payload_offset - 2) == htons(ETHERTYPE_IPV6);
}

// These two leave a store of eight bytes and one of four, from which insert_vlan_tag() loads without a stall.
void write_source_mac(const Frame& frame, const std::uint8_t* mac) {
  std::memcpy(frame.data + sizeof(MacAddress), mac, 2);
  std::memcpy(frame.data + sizeof(MacAddress) + 2, mac + 2, 4);
}
void write_destination_mac(const Frame& frame, const MacAddress& mac) {
  static_assert(std::endian::native == std::endian::little);
  const std::uint64_t word = load_unaligned<std::uint32_t>(mac.data()) |
                             std::uint64_t{load_unaligned<std::uint16_t>(mac.data() + 4)} << 32 |
                             std::uint64_t{load_unaligned<std::uint16_t>(frame.data + sizeof mac)} << 48;
  std::memcpy(frame.data, &word, sizeof word);
}

}  // namespace

EthernetQueue::EthernetQueue(std::unique_ptr<DeviceQueue> device, const NextHopResolvers& resolvers)
    : sources_{&resolvers[0]->get_source_mac(), &resolvers[1]->get_source_mac()},
      device_(std::move(device)),
      caches_{{{resolvers[0]}, {resolvers[1]}}} {
  waiting_frames_.reserve(kMaxWaitingFrameCount);
  token_ns_.set(kNoTokenNs);
}

std::size_t EthernetQueue::receive(std::span<Frame> frames) {
  retry_waiting_frames();
  token_ns_.set(kNoTokenNs);
  const SourceMac& source = *sources_[to_index(Side::kOutside)];
  std::uint8_t current_mask = source.get_virtual_mac_mask();
  const std::span<Frame> received = frames.first(device_->receive(frames));
  current_mask |= source.get_virtual_mac_mask();
  const std::uint8_t mask = virtual_mac_mask_ |= current_mask;
  // The frames that arrived before the loss of a claim reached only this node. Under overload the rings are
  // never empty, but they hold fewer frames than there are buffers.
  lost_claim_frame_count_ = mask == current_mask ? 0 : lost_claim_frame_count_ + received.size();
  if (mask != current_mask && ((received.size() < frames.size() && measure_backlog() == 0) ||
                               lost_claim_frame_count_ >= get_buffer_count()))
    virtual_mac_mask_ = current_mask;
  const auto drop_flooded_frame = [&](const Frame& frame) {
    if (!source.is_for_other_node(frame.data, mask)) return false;
    release({&frame, 1});
    return true;
  };
  return std::remove_if(received.begin(), received.end(), drop_flooded_frame) - received.begin();
}

FenceToken EthernetQueue::take_fence_token(MonotonicNs now_ns) {
  token_ns_.set(now_ns);
  latest_token_ns_ = now_ns;
  const SideTokens tokens = {sources_[0]->get_token(), sources_[1]->get_token()};
  // A gateway passes the time of a node's token. The clock is read last, so that a pause only ages the
  // tokens.
  const MonotonicNs age_ns = get_monotonic_ns() - now_ns;
  return std::bit_cast<FenceToken>(
      SideTokens{SourceMac::backdate_token(tokens[0], age_ns), SourceMac::backdate_token(tokens[1], age_ns)});
}

[[gnu::always_inline]] inline bool EthernetQueue::find_path(const Frame& frame, Path& path) const {
  const auto [outer_tag, inner_tag, payload_offset] = find_ethernet_layout({frame.data, frame.length});
  if (payload_offset == 0 || frame.length < payload_offset + sizeof(iphdr) ||
      has_ipv6_type(frame, payload_offset))
    return false;
  const auto source = load_unaligned<std::uint32_t>(frame.data + payload_offset + offsetof(iphdr, saddr));
  const auto destination =
      load_unaligned<std::uint32_t>(frame.data + payload_offset + offsetof(iphdr, daddr));
  path.flow_hash = flow_hash_(source, destination);
  path.hop.tags[0] = outer_tag;
  path.hop.tags[1] = inner_tag;
  return caches_[to_index(frame.side)].routes->find_next_hop({ntohl(destination)}, path.flow_hash,
                                                             path.hop.address);
}

const MacAddress* EthernetQueue::find_ipv6_gateway(const Frame& frame, std::uint32_t& flow_hash) const {
  const ResolvedRoutes<Ipv6Prefix>* resolved = caches_[to_index(frame.side)].ipv6_routes.get();
  const std::size_t offset = find_ethernet_layout({frame.data, frame.length}).payload_offset;
  if (resolved == nullptr || offset == 0 || frame.length < offset + sizeof(ip6_hdr) ||
      !has_ipv6_type(frame, offset))
    return nullptr;
  const Ipv6Address source = load_ipv6_address(frame.data + offset + offsetof(ip6_hdr, ip6_src));
  const Ipv6Address destination = load_ipv6_address(frame.data + offset + offsetof(ip6_hdr, ip6_dst));
  flow_hash = flow_hash_(source.high ^ source.low, destination.high ^ destination.low);
  Ipv6Address gateway;
  if (!resolved->routes.find_next_hop(destination, flow_hash, gateway)) return nullptr;
  const auto entry = resolved->gateway_macs.find(gateway);
  return entry == resolved->gateway_macs.end() ? nullptr : &entry->second;
}

void EthernetQueue::update_entry(NeighbourCache& cache, CacheEntry& entry, NextHop hop) {
  entry = {hop, cache.resolver->resolve_neighbour(hop), cache.version};
  if (entry.mac) return;
  if (const std::optional<VlanTags> tags = cache.resolver->find_other_vlan(hop))
    cache.other_vlans[hop] = *tags;
}

// It compares the fields one by one: a wider load would wait for the stores of find_path().
[[gnu::always_inline]] inline bool EthernetQueue::set_destination(const Frame& frame, const NextHop& hop) {
  NeighbourCache& cache = caches_[static_cast<std::size_t>(frame.side)];
  CacheEntry& entry =
      cache.entries[(hop.address.value + hop.tags[0] * 61 + hop.tags[1] * 251) % cache.entries.size()];
  if (entry.version != cache.version || entry.hop.address != hop.address ||
      entry.hop.tags[0] != hop.tags[0] || entry.hop.tags[1] != hop.tags[1]) [[unlikely]]
    update_entry(cache, entry, hop);
  if (!entry.mac) return false;
  write_destination_mac(frame, *entry.mac);
  return true;
}

bool EthernetQueue::move_to_other_vlan(Frame& frame, NextHop hop) {
  const std::map<NextHop, VlanTags>& other_vlans = caches_[to_index(frame.side)].other_vlans;
  const auto entry = other_vlans.find(hop);
  if (entry == other_vlans.end()) return false;
  const VlanTags tags = entry->second;
  if (!set_destination(frame, {hop.address, tags})) return false;
  while (find_ethernet_layout({frame.data, frame.length}).payload_offset > ETHER_HDR_LEN)
    remove_vlan_tag(frame);
  for (const std::uint32_t tag : {tags[1], tags[0]}) {
    if (tag != 0) insert_vlan_tag(frame, tag);
  }
  return true;
}

std::size_t EthernetQueue::transmit(std::span<const Frame> frames, FenceToken token) {
  retry_waiting_frames();  // First, so that no frame overtakes an earlier one to the same next hop.
  const auto tokens = std::bit_cast<SideTokens>(token);
  const std::array sources = {sources_[0]->make_address(tokens[0]), sources_[1]->make_address(tokens[1])};
  const MonotonicNs expiry_ns = latest_token_ns_ + kTokenLifetimeNs;
  const std::size_t valid_count = get_monotonic_ns() < expiry_ns ? frames.size() : 0;
  refused_indexes_.clear();
  // A full ring refuses only its own frames.
  const auto refuse_frame = [&](const Frame& frame) {
    refused_indexes_.push_back(&frame - frames.data());
    release({&frame, 1});
  };
  for (const Frame& frame : frames.first(valid_count)) {
    Path path{};
    const bool has_path = find_path(frame, path);
    if (has_path) write_source_mac(frame, get_object_bytes(sources[to_index(frame.side)]).data());
    if (has_path && set_destination(frame, path.hop)) {
      if (!device_->enqueue(frame, path.flow_hash, expiry_ns)) refuse_frame(frame);
    } else if (Frame moved_frame = frame; has_path && move_to_other_vlan(moved_frame, path.hop)) {
      if (!device_->enqueue(moved_frame, path.flow_hash, expiry_ns)) refuse_frame(frame);
    } else if (has_path && waiting_frames_.size() < kMaxWaitingFrameCount) {
      waiting_frames_.push_back({frame, path, get_monotonic_ns() + kWaitTimeoutNs, latest_token_ns_});
    } else if (std::uint32_t flow_hash = 0; const MacAddress* mac = find_ipv6_gateway(frame, flow_hash)) {
      write_source_mac(frame, get_object_bytes(sources[to_index(frame.side)]).data());
      write_destination_mac(frame, *mac);
      if (!device_->enqueue(frame, flow_hash, expiry_ns)) refuse_frame(frame);
    } else {
      drop_frame(frame);
    }
  }
  release(frames.subspan(valid_count));
  device_->flush();
  token_ns_.set(kNoTokenNs);
  return valid_count - refused_indexes_.size();
}

void EthernetQueue::wait_for_frames(std::uint32_t timeout_us) {
  device_->wait_for_frames(waiting_frames_.empty() ? timeout_us
                                                   : std::min(timeout_us, kWaitingPollIntervalUs));
}

void EthernetQueue::drop_frame(const Frame& frame) {
  release({&frame, 1});
  unresolved_frame_count_.add();
}

void EthernetQueue::retry_waiting_frames() {
  bool has_new_version = false;
  for (NeighbourCache& cache : caches_) {
    const std::uint64_t version = cache.resolver->get_version();
    if (std::exchange(cache.version, version) == version) continue;
    cache.other_vlans.clear();
    cache.routes = cache.resolver->get_routes();
    cache.ipv6_routes = cache.resolver->get_ipv6_routes();
    has_new_version = true;
  }
  if (waiting_frames_.empty()) return;
  // The routed fence must cover a pause between the check of the deadlines and the flush.
  token_ns_.set(waiting_frames_.front().token_ns);
  const MonotonicNs now = get_monotonic_ns();
  if (!has_new_version && now < waiting_frames_.front().deadline) return;
  std::erase_if(waiting_frames_, [&](const WaitingFrame& waiting) {
    if (now < waiting.deadline)
      return has_new_version && set_destination(waiting.frame, waiting.path.hop) &&
             device_->enqueue(waiting.frame, waiting.path.flow_hash, waiting.token_ns + kTokenLifetimeNs);
    drop_frame(waiting.frame);
    return true;
  });
  device_->flush();
}

}  // namespace ftnat::port
