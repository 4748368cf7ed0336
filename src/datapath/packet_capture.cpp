#include "datapath/packet_capture.h"

#include <xxhash.h>

#include "packet/fragment.h"
#include "packet/icmp_error.h"
#include "packet/ipv6_parse.h"

namespace ftnat::datapath {
namespace {

// `frame.side` is the side on which the frame arrived, or would have.
std::optional<packet::FlowKey> read_flow_key(const Frame& frame, FragmentPorts* fragment_ports,
                                             MonotonicNs now_ns, ObservedFragment& fragment) {
  packet::Packet packet;
  const packet::DropReason reason = packet::parse_packet(frame, packet);
  if (reason == packet::DropReason::kNone) {
    if (fragment_ports != nullptr) fragment = fragment_ports->match_fragment(frame, packet, now_ns);
    packet::FlowKey quoted_key;
    const bool has_quote = packet.kind == packet::PacketKind::kIcmpError &&
                           packet::parse_icmp_error(frame, packet, quoted_key) == packet::DropReason::kNone;
    return has_quote ? quoted_key : packet.flow.key;
  }
  std::uint16_t ip_offset = 0;
  if (packet::parse_detail::find_ip_header(frame, ip_offset) != packet::DropReason::kNone)
    return std::nullopt;
  const std::uint8_t* ip = frame.data + ip_offset;
  packet::FlowKey key;
  packet::parse_detail::store_key(key, ip, 0, frame.side);
  return key;
}

// For a frame on the inside, to or from the NAT64 prefix. It ignores any other.
void observe_ipv6_frame(const nat::Policy& policy, const Frame& frame, ObservedFrame& observed) {
  const nat::Nat64Settings& settings = policy.get_settings().nat64;
  std::uint16_t ip_offset = 0;
  if (!settings.is_enabled() ||
      packet::parse_detail::find_ip_header(frame, ip_offset) != packet::DropReason::kIpv6 ||
      frame.length < ip_offset + packet::kIpv6HeaderBytes)
    return;
  const Bytes ip = Bytes(frame.data, frame.length).subspan(ip_offset);
  std::array addresses{load_ipv6_address(&ip[packet::kIpv6SourceOffset]),
                       load_ipv6_address(&ip[packet::kIpv6DestinationOffset])};
  if (!observed.is_received) std::swap(addresses[0], addresses[1]);
  const std::optional<Ipv4Address> remote = extract_ipv4_address(settings.prefix, addresses[1]);
  if (!remote || addresses[0].high >> 32 == 0) return;
  packet::Ipv6HeaderChain chain;
  std::array<std::uint16_t, 2> ports{};
  if (packet::parse_header_chain(ip, chain) == packet::DropReason::kNone &&
      (chain.protocol == packet::Protocol::kTcp || chain.protocol == packet::Protocol::kUdp) &&
      (chain.fragment_field & packet::kIpv6FragmentBytesMask) == 0 &&
      ip.size() >= chain.length + sizeof ports)
    ports = {packet::load_be16(&ip[chain.length]), packet::load_be16(&ip[chain.length + 2])};
  if (!observed.is_received) std::swap(ports[0], ports[1]);
  observed.key = packet::make_flow_key({{}, ports[0]}, {*remote, ports[1]}, chain.protocol, Side::kInside);
  observed.subscriber = nat::SubscriberId::from_host(policy, addresses[0]);
}

}  // namespace

ObservedFragment FragmentPorts::match_fragment(const Frame& frame, packet::Packet& packet,
                                               MonotonicNs now_ns) {
  constexpr std::uint8_t kMaxAgeS = 2;
  const bool is_first = packet.kind == packet::PacketKind::kFirstFragment;
  if (!is_first && packet.kind != packet::PacketKind::kLaterFragment) return {};
  const packet::FlowKey datagram_key = packet::get_datagram_key(frame, packet);
  const std::uint64_t hash = XXH3_64bits_withSeed(&datagram_key, sizeof datagram_key, hash_key_);
  Relaxed<std::uint64_t>& word = entries_[hash % entries_.size()];
  const auto tag = static_cast<std::uint32_t>(hash >> 40);
  const auto time_s = static_cast<std::uint8_t>(now_ns / kSecondNs);
  packet::FlowKey& key = packet.flow.key;
  if (is_first) {
    word.set(std::bit_cast<std::uint64_t>(Entry{tag, time_s, key.local_port, key.remote_port}));
    return {hash};
  }
  const auto entry = std::bit_cast<Entry>(word.get());
  // Another worker's step may have begun in a later second.
  if (entry.tag != tag || static_cast<std::uint8_t>(time_s + 1 - entry.time_s) > kMaxAgeS + 1)
    return {hash, /*lacks_ports=*/true};
  key.local_port = entry.local_port;
  key.remote_port = entry.remote_port;
  return {hash};
}

ObservedFrame observe_frame(const nat::NatState& state, const nat::Policy* policy, Frame frame,
                            bool is_received, FragmentPorts* fragment_ports, MonotonicNs now_ns) {
  ObservedFrame observed{frame.side, is_received};
  if (!is_received) frame.side = get_opposite(frame.side);
  observed.key = read_flow_key(frame, fragment_ports, now_ns, observed.fragment);
  if (observed.side == Side::kInside && observed.key) {
    observed.subscriber = nat::SubscriberId::from_address(observed.key->local_address);
  } else if (observed.side == Side::kInside && policy != nullptr) {
    observe_ipv6_frame(*policy, frame, observed);
  }
  if (!observed.key) return observed;
  const packet::FlowKey& key = *observed.key;
  if (policy == nullptr) return observed;
  if (observed.side == Side::kOutside) {
    // The key of an emitted frame has the other side.
    observed.subscriber = nat::find_endpoint_holder(
        state, *policy,
        packet::make_flow_key({key.local_address, key.local_port}, {key.remote_address, key.remote_port},
                              key.protocol, Side::kOutside));
  } else if (policy->is_external(key.remote_address)) {
    observed.hairpin_peer = nat::find_endpoint_holder(
        state, *policy,
        packet::make_flow_key({key.remote_address, key.remote_port}, {}, key.protocol, Side::kOutside));
  }
  return observed;
}

bool CaptureFilter::matches(const ObservedFrame& frame) const {
  const auto is_selected = [this](std::optional<nat::SubscriberId> id) {
    return id && *id >= subscribers->first && *id <= subscribers->second;
  };
  if (subscribers && !is_selected(frame.subscriber) && !is_selected(frame.hairpin_peer)) return false;
  if (!frame.key) return !external && !remote && protocol == packet::Protocol::kNone;
  const packet::FlowKey& key = *frame.key;
  return (!external ||
          (frame.side == Side::kOutside && external->matches({key.local_address, key.local_port}))) &&
         (!remote || remote->matches({key.remote_address, key.remote_port})) &&
         (protocol == packet::Protocol::kNone || protocol == key.protocol);
}

void PacketCapture::Ring::write_bytes(std::uint64_t offset, Bytes source) {
  const std::size_t first_count = std::min(source.size(), kRingBytes - offset % kRingBytes);
  std::ranges::copy(source.first(first_count), &bytes[offset % kRingBytes]);
  std::ranges::copy(source.subspan(first_count), bytes.begin());
}

void PacketCapture::Ring::read_bytes(std::uint64_t offset, MutableBytes destination) const {
  const std::size_t first_count = std::min(destination.size(), kRingBytes - offset % kRingBytes);
  std::copy_n(bytes.begin(), destination.size() - first_count,
              std::copy_n(&bytes[offset % kRingBytes], first_count, destination.begin()));
}

void PacketCapture::add_packet(std::size_t worker_index, CapturedPacket packet, Frame frame) {
  Ring& ring = rings_[worker_index];
  packet.length = frame.length;
  packet.captured_length = std::min(frame.length, filter_.snap_length);
  const std::uint64_t offset = ring.write_offset.load(std::memory_order_relaxed);
  const std::uint64_t end_offset = offset + sizeof packet + packet.captured_length;
  const std::uint64_t used_bytes = end_offset - ring.read_offset.load(std::memory_order_acquire);
  // Other subscribers' fragments must not displace the packets that match.
  if (packet.is_tentative && used_bytes > kRingBytes / 2) return;
  if (used_bytes > kRingBytes) return ring.missed_count.add();
  ring.write_bytes(offset, get_object_bytes(packet));
  ring.write_bytes(offset + sizeof packet, {frame.data, packet.captured_length});
  ring.write_offset.store(end_offset, std::memory_order_release);
}

void PacketCapture::take_packets(const std::function<void(const CapturedPacket&, Bytes)>& visit) {
  std::vector<std::uint8_t> bytes;
  for (Ring& ring : rings_) {
    const std::uint64_t end_offset = ring.write_offset.load(std::memory_order_acquire);
    for (std::uint64_t offset = ring.read_offset.load(std::memory_order_relaxed); offset < end_offset;) {
      std::array<std::uint8_t, sizeof(CapturedPacket)> header;
      ring.read_bytes(offset, header);
      const auto packet = std::bit_cast<CapturedPacket>(header);
      bytes.resize(packet.captured_length);
      ring.read_bytes(offset + sizeof packet, bytes);
      offset += sizeof packet + bytes.size();
      ring.read_offset.store(offset, std::memory_order_release);
      packet.datagram_hash == 0 ? visit(packet, bytes) : take_fragment(packet, bytes, visit);
    }
  }
}

void PacketCapture::take_fragment(const CapturedPacket& packet, const std::vector<std::uint8_t>& bytes,
                                  const std::function<void(const CapturedPacket&, Bytes)>& visit) {
  constexpr MonotonicNs kPeriodNs = kSecondNs;
  for (RecentFragments& fragments : recent_fragments_) {
    if (packet.time_ns - fragments.start_ns >= 2 * kPeriodNs) fragments = {};
  }
  auto& [newer, older] = recent_fragments_;
  if (packet.time_ns - newer.start_ns >= kPeriodNs || newer.size_bytes >= kRingBytes)
    older = std::exchange(newer, {.start_ns = packet.time_ns});
  const std::uint64_t hash = packet.datagram_hash;
  if (packet.is_tentative && !newer.matched_hashes.contains(hash) && !older.matched_hashes.contains(hash)) {
    newer.tentative_packets[hash].emplace_back(packet, bytes);
    newer.size_bytes += sizeof packet + bytes.size();
    return;
  }
  newer.matched_hashes.insert(hash);
  newer.size_bytes += sizeof packet;
  for (RecentFragments* fragments : {&older, &newer}) {
    const auto entry = fragments->tentative_packets.extract(hash);
    if (entry.empty()) continue;
    for (const auto& [earlier, earlier_bytes] : entry.mapped()) visit(earlier, earlier_bytes);
  }
  visit(packet, bytes);
}

std::uint64_t PacketCapture::count_missed_packets() const {
  std::uint64_t count = 0;
  for (const Ring& ring : rings_) count += ring.missed_count.get();
  return count;
}

}  // namespace ftnat::datapath
