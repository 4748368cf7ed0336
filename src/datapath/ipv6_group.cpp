#include "datapath/ipv6_group.h"

#include "datapath/burst_processor.h"

namespace ftnat::datapath {
namespace {

// Of the IPv6 header and what a proxy has of the transport header.
constexpr std::size_t kProxiedBytes = packet::kIpv6HeaderBytes + packet::kTcpHeaderBytes;

Ipv6Address load_source(const std::uint8_t* ip) { return load_ipv6_address(ip + packet::kIpv6SourceOffset); }

// The endpoint that replaces the local one of a steady packet that arrived on `side`.
Endpoint get_translated_endpoint(const Translation& translation, Side side) {
  const std::uint32_t ports = __builtin_bswap32(translation.ttl_to_ports[3]);
  return {{__builtin_bswap32(translation.ttl_to_ports[1 + to_index(side)])},
          static_cast<std::uint16_t>(side == Side::kInside ? ports >> 16 : ports)};
}

// What packet/nat64.h reads of a steady packet, whose IP header at `ip` has header_bytes.
[[gnu::always_inline]] inline packet::Packet get_packet(const PacketGroup& group, std::size_t position,
                                                        const Frame& frame, const std::uint8_t* ip,
                                                        std::size_t header_bytes) {
  packet::Packet packet;
  packet.flow.key.remote_address = {group.fields.remote_address[position]};
  packet.flow.key.protocol = group.segments[position].key.protocol;
  packet.ttl = group.fields.ttl_to_checksum[position] >> 24;
  packet.ip_offset = ip - frame.data;
  packet.transport_offset = packet.ip_offset + header_bytes;
  packet.ip_length = group.fields.ip_length[position] + header_bytes - packet::kIpHeaderBytes;
  return packet;
}

}  // namespace

void Ipv6Group::prefetch_headers(std::span<const Frame> frames) {
  received_ = frames;
#pragma GCC unroll 4
  for (const Frame& frame : frames) {
    prefetch_for_write(frame.data);
    prefetch_for_write(frame.data + packet::kEthernetHeaderBytes + packet::kMinCommonBytes - 1);
  }
}

void Ipv6Group::hash_hosts(const nat::NatState& state) {
  // The family is random for each frame, so the first loop does not branch on it.
  std::uint64_t candidate_mask = 0;
  for (std::size_t position = received_.size(); position-- > 0;) {
    const Frame& frame = received_[position];
    const bool is_ipv4 =
        frame.length < packet::kEthernetHeaderBytes ||
        packet::load_be16(frame.data + packet::kEthernetHeaderBytes - 2) == packet::kEtherTypeIpv4;
    candidate_mask = 2 * candidate_mask + ((!is_ipv4 & (frame.side == Side::kInside)) ? 1 : 0);
  }
  const nat::FlowIndex& index = state.bindings.get_host_index();
  std::uint64_t ipv6_mask = 0;
  while (candidate_mask != 0) {
    const std::size_t position = take_position(candidate_mask);
    const Frame& frame = received_[position];
    const std::size_t ip_offset = packet::find_ipv6_offset(frame);
    if (ip_offset == 0 || frame.length < ip_offset + packet::kIpv6HeaderBytes + packet::kUdpHeaderBytes)
      continue;
    const std::uint8_t* const ip = frame.data + ip_offset;
    const std::uint64_t hash = state.bindings.compute_hash(load_source(ip));
    prefetch_for_read(index.locate(hash));
    prefetch_for_write(ip + kProxiedBytes - 1);
    ipv6_headers_[position] = ip;
    host_hashes_[position] = hash;
    ipv6_mask |= std::uint64_t{1} << position;
  }
  ipv6_mask_ = ipv6_mask;
}

void Ipv6Group::substitute_proxies(const nat::NatState& state, const Ipv6Prefix& nat64_prefix,
                                   PacketGroup& group) {
  std::ranges::copy(received_, frames_.begin());
  group.frames = std::span(frames_).first(received_.size());
  const nat::FlowIndex& index = state.bindings.get_host_index();
  const Ipv6Prefix prefix = nat64_prefix;  // A local copy, which the stores cannot alias.
  for (std::uint64_t mask = ipv6_mask_; mask != 0;) {
    const std::size_t position = take_position(mask);
    const std::uint8_t* const ip = ipv6_headers_[position];
    std::uint32_t slot = index.predict_slot(host_hashes_[position]);
    if (slot == nat::kNoSlot) [[unlikely]]
      slot = state.bindings.find_host(load_source(ip));
    prefetch_for_read(state.bindings.hosts.locate(slot));
    Frame& frame = frames_[position];
    std::uint8_t* const proxy_ip = &proxies_[position].bytes[Proxy::kIpOffset];
    const std::size_t ip_length =
        packet::build_ipv4_proxy({ip, frame.data + frame.length}, prefix, nat::get_host_id(slot), proxy_ip);
    if (ip_length == 0) [[unlikely]] {
      ipv6_mask_ &= ~(std::uint64_t{1} << position);
      continue;
    }
    frame.data = proxy_ip - packet::kEthernetHeaderBytes;
    frame.length = packet::kEthernetHeaderBytes + std::max(ip_length, packet::kMinCommonBytes);
  }
}

void Ipv6Group::prefetch_hosts(const nat::NatState& state, PacketGroup& group) {
  for (std::uint64_t mask = group.host_mask & ~ipv6_mask_; mask != 0;) {
    const std::size_t position = take_position(mask);
    // An IPv4 packet from the inside must not pass by a host's connection.
    if (frames_[position].side == Side::kInside) [[unlikely]] {
      group.host_mask &= ~(std::uint64_t{1} << position);
      continue;
    }
    const Ipv4Address host_id = get_translated_endpoint(group.translations[position], Side::kOutside).address;
    prefetch_for_read(state.bindings.hosts.locate(nat::get_host_slot(host_id)));
    prefetch_for_write(frames_[position].data - packet::kIpv6ExtraHeaderBytes);
  }
}

// Each host's row is loaded after its connection's, so it shows whether the slot had this host then.
[[gnu::flatten]] void Ipv6Group::confirm_hosts(const GroupContext& context,
                                               const packet::Nat64Parameters& parameters,
                                               PacketGroup& group) {
  const nat::Bindings& bindings = context.state.bindings;
  std::uint64_t confirmed_mask = group.host_mask;
  for (std::uint64_t mask = group.host_mask & ipv6_mask_; mask != 0;) {
    const std::size_t position = take_position(mask);
    const packet::FlowKey& key = group.segments[position].key;
    if (bindings.load_host(key.local_address, context.readable_batch) != load_source(ipv6_headers_[position]))
      confirmed_mask &= ~(std::uint64_t{1} << position);
    group.hashes[position] = compute_order_hash(context.state, key, host_hashes_[position]);
  }
  for (std::uint64_t mask = group.host_mask & ~ipv6_mask_; mask != 0;) {
    const std::size_t position = take_position(mask);
    const Frame& frame = frames_[position];
    const std::optional<Ipv6Address> host =
        bindings.load_host(get_translated_endpoint(group.translations[position], Side::kOutside).address,
                           context.readable_batch);
    const packet::Packet packet =
        get_packet(group, position, frame, group.ip_headers[position], packet::kIpHeaderBytes);
    if (host && packet::is_plain_inbound_ipv6(frame, packet, parameters)) [[likely]] {
      inbound_hosts_[position] = *host;
    } else {
      confirmed_mask &= ~(std::uint64_t{1} << position);
    }
  }
  group.host_mask = confirmed_mask;
  group.steady_mask |= confirmed_mask;
}

// One loop for each kind of packet, since the kinds alternate at random.
[[gnu::flatten]] void Ipv6Group::rewrite_packets(const PacketGroup& group, std::uint64_t mask,
                                                 const Ipv6Prefix& nat64_prefix,
                                                 packet::IdentificationGenerator& identifications) {
  for (std::uint64_t ipv4_mask = mask & ~group.host_mask; ipv4_mask != 0;) {
    const std::size_t position = take_position(ipv4_mask);
    group.translations[position].apply_to(const_cast<std::uint8_t*>(group.ip_headers[position]));
  }
  for (std::uint64_t outbound_mask = mask & ipv6_mask_; outbound_mask != 0;) {
    const std::size_t position = take_position(outbound_mask);
    Frame frame{.data = received_[position].data};
    const packet::Packet packet =
        get_packet(group, position, frame, ipv6_headers_[position], packet::kIpv6HeaderBytes);
    const Endpoint external = get_translated_endpoint(group.translations[position], Side::kInside);
    packet::rewrite_outbound_ipv6(
        frame, packet, external,
        identifications.generate_identification(external.address, packet.flow.key.remote_address));
    frames_[position].data = frame.data;
    frames_[position].length = frame.length;
  }
  const Ipv6Prefix prefix = nat64_prefix;  // As in substitute_proxies().
  for (std::uint64_t inbound_mask = mask & group.host_mask & ~ipv6_mask_; inbound_mask != 0;) {
    const std::size_t position = take_position(inbound_mask);
    Frame frame{.data = received_[position].data};
    packet::rewrite_inbound_ipv6(
        frame, get_packet(group, position, frame, group.ip_headers[position], packet::kIpHeaderBytes), prefix,
        inbound_hosts_[position], get_translated_endpoint(group.translations[position], Side::kOutside).port);
    frames_[position].data = frame.data;
    frames_[position].length = frame.length;
  }
}

}  // namespace ftnat::datapath
