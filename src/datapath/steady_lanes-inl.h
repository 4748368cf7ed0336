// The vector parts of a PacketGroup's stages. They fetch the fields of one vector of packets, from position
// `first` on, and call the rules that the general path calls.

// Highway's guard, which lets each target include the file once.
#if defined(FTNAT_DATAPATH_STEADY_LANES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef FTNAT_DATAPATH_STEADY_LANES_INL_H
#undef FTNAT_DATAPATH_STEADY_LANES_INL_H
#else
#define FTNAT_DATAPATH_STEADY_LANES_INL_H
#endif

#include "datapath/lanes-inl.h"
#include "datapath/packet_group.h"
#include "nat/records.h"
#include "nat/state/connection_words.h"
#include "packet/rewrite.h"

HWY_BEFORE_NAMESPACE();
namespace ftnat::datapath::HWY_NAMESPACE {

struct LaneVerdicts {
  std::uint64_t steady_mask = 0;     // If the frame is common, and no hairpin.
  std::uint64_t near_pool_mask = 0;  // The remote address is between the lowest and the highest external one.
  std::uint64_t ipv4_mask = 0;       // The connection is not an IPv6 host's.
};

#if HWY_TARGET == HWY_SCALAR

constexpr std::size_t kLaneCount = 1;
inline std::uint64_t parse_lanes(PacketGroup& /*group*/, std::size_t /*first*/) { return 0; }
inline LaneVerdicts judge_lanes(const GroupContext& /*context*/, PacketGroup& /*group*/,
                                std::size_t /*first*/) {
  return {};
}

#else

static_assert(PacketGroup::kMaxSize % kLaneCount == 0);
static_assert(sizeof(PassedSegment) == 2 * kQuadBytes && sizeof(Translation) == 2 * kQuadBytes);

// A packet::FlowInput.
struct InputLanes {
  struct Key {
    Lanes local_address;
    Lanes remote_address;
    Lanes local_port;
    Lanes remote_port;
    Lanes protocol;
    SideLanes side;
  };
  struct Segment {
    Lanes sequence;
    Lanes acknowledgment;
    Lanes flags;
  };

  Key key;
  Segment tcp;
};

inline QuadLanes load_big_endian_quads(const std::uint8_t* const* sources, std::ptrdiff_t offset) {
  const QuadLanes words = load_quads(sources, offset);
  return {swap_bytes(words[0]), swap_bytes(words[1]), swap_bytes(words[2]), swap_bytes(words[3])};
}

// Returns the mask of the common frames.
inline std::uint64_t parse_lanes(PacketGroup& group, std::size_t first) {
  const std::uint8_t* const* const headers = &group.ip_headers[first];
  const auto [ether_type, version_to_length, identification_and_fragment, ttl_to_checksum] =
      load_big_endian_quads(headers, -4);
  const auto [source, destination, ports, udp_length_and_checksum] =
      load_big_endian_quads(headers, packet::kIpSourceOffset);
  const auto [sequence, acknowledgment, offset_to_window, tcp_checksum_and_urgent] =
      load_big_endian_quads(headers, packet::kIpHeaderBytes + packet::kTcpSequenceOffset);
  PacketGroup::Fields& fields = group.fields;
  const Lanes room_and_side = load_lanes(&fields.room_and_side[first]);
  const Lanes side = room_and_side >> 16;
  const LaneMask is_outbound = side == Side::kInside;
  const Lanes protocol = ttl_to_checksum >> 16 & UINT8_MAX;
  const LaneMask is_tcp = protocol == packet::Protocol::kTcp;
  const Lanes ip_length = version_to_length & UINT16_MAX;
  const Lanes transport_length =
      keep_if(packet::kIpHeaderBytes <= ip_length, ip_length - packet::kIpHeaderBytes);
  const Lanes tcp_header_length = offset_to_window >> 28 << 2;
  const Lanes local_address = select_word(is_outbound, source, destination);
  const Lanes remote_address = select_word(is_outbound, destination, source);
  const Lanes key_ports = select_word(is_outbound, swap_halves(ports), ports);
  store_lanes(ip_length, &fields.ip_length[first]);
  store_lanes(ttl_to_checksum, &fields.ttl_to_checksum[first]);
  store_lanes(local_address, &fields.local_address[first]);
  store_lanes(remote_address, &fields.remote_address[first]);
  store_lanes(key_ports, &fields.ports[first]);
  store_lanes(sequence, &fields.sequence[first]);
  store_lanes(acknowledgment, &fields.acknowledgment[first]);
  store_lanes(((transport_length - tcp_header_length) & UINT16_MAX) | (offset_to_window & 0xFF0000),
              &fields.payload_length_and_flags[first]);
  store_lanes(select_word(is_tcp, tcp_checksum_and_urgent >> 16, udp_length_and_checksum & UINT16_MAX),
              &fields.transport_checksum[first]);
  store_quads({local_address, remote_address, key_ports, protocol | side << 8}, &group.segments[first].key,
              sizeof(PassedSegment));
  return (packet::is_common_header(version_to_length >> 24, protocol, identification_and_fragment, ip_length,
                                   room_and_side & UINT16_MAX) &
          packet::has_valid_transport_length(is_tcp, tcp_header_length, udp_length_and_checksum >> 16,
                                             transport_length, transport_length))
      .get_bits();
}

inline InputLanes load_input(const PacketGroup::Fields& fields, std::size_t first) {
  const Lanes ports = load_lanes(&fields.ports[first]);
  return {.key = {.local_address = load_lanes(&fields.local_address[first]),
                  .remote_address = load_lanes(&fields.remote_address[first]),
                  .local_port = ports & UINT16_MAX,
                  .remote_port = ports >> 16,
                  .protocol = load_lanes(&fields.ttl_to_checksum[first]) >> 16 & UINT8_MAX,
                  .side = {load_lanes(&fields.room_and_side[first]) >> 16 == Side::kOutside}},
          .tcp = {.sequence = load_lanes(&fields.sequence[first]),
                  .acknowledgment = load_lanes(&fields.acknowledgment[first]),
                  .flags = load_lanes(&fields.payload_length_and_flags[first]) >> 16}};
}

struct RowLanes {
  nat::ConnectionWords<Lanes> connection;
  LaneMask is_readable;  // It was read whole, and its last change is released.
};

// log::RowTable::load() without the repetition. x86 keeps the order of loads, so only the compiler needs a
// fence.
inline RowLanes load_rows(const std::uint8_t* const* slots, BatchIndex readable_batch) {
  using Table = decltype(nat::NatState::connections);
  static_assert(Table::get_slot_bytes() == 4 * kQuadBytes);
  const QuadLanes stamp = load_quads(slots, 0);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  const QuadLanes first = load_quads(slots, sizeof(std::uint64_t));
  const QuadLanes second = load_quads(slots, sizeof(std::uint64_t) + kQuadBytes);
  const QuadLanes third = load_quads(slots, sizeof(std::uint64_t) + 2 * kQuadBytes);
  const QuadLanes last = load_quads(slots, 3 * kQuadBytes);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  const QuadLanes later_stamp = load_quads(slots, 0);
  const std::array<Lanes, nat::ConnectionWords<Lanes>::kWordCount> words = {
      first[0],  first[1], first[2], first[3], second[0], second[1], second[2],
      second[3], third[0], third[1], third[2], third[3],  last[2],   last[3]};
  const std::uint64_t max_stamp = Table::get_max_stamp(readable_batch);
  const Lanes max_high_word = max_stamp >> 32;
  return {nat::ConnectionWords<Lanes>(words.data()),
          (stamp[0] == later_stamp[0]) & ((stamp[0] & Table::kWritingBit) == 0) &
              (stamp[1] == later_stamp[1]) &
              ((stamp[1] < max_high_word) | ((stamp[1] == max_high_word) & (stamp[0] <= max_stamp)))};
}

inline Lanes get_traffic_counters(const Lanes& subscriber, const SideLanes& side) {
  static_assert(nat::get_traffic_counter(1, Side::kInside) == nat::get_traffic_counter(0, Side::kInside) + 2);
  return (subscriber << 1) +
         select_by_side(
             {nat::get_traffic_counter(0, Side::kInside), nat::get_traffic_counter(0, Side::kOutside)}, side);
}

inline Lanes add_halves(const Lanes& value) { return (value & UINT16_MAX) + (value >> 16); }

// packet::adjust_checksum(), in host byte order.
inline Lanes adjust_checksums(const Lanes& checksum, const Lanes& delta) {
  return add_halves(add_halves((checksum ^ UINT16_MAX) + delta)) ^ UINT16_MAX;
}

// Returns the lanes whose Translation is valid. The general path has the rules for a computed checksum of 0.
inline LaneMask translate_lanes(const InputLanes::Key& key, const nat::ConnectionWords<Lanes>& connection,
                                PacketGroup& group, std::size_t first) {
  constexpr std::uint32_t kOneTtl = 1 << 8;  // In its 16-bit word.
  const Lanes address = select_by_side(connection.local_addresses, get_opposite(key.side));
  const Lanes port = select_by_side(connection.local_ports, get_opposite(key.side));
  const Lanes address_delta = add_halves(key.local_address ^ UINT32_MAX) + add_halves(address);
  const Lanes ttl_to_checksum = load_lanes(&group.fields.ttl_to_checksum[first]);
  const Lanes ip_checksum =
      adjust_checksums(ttl_to_checksum & UINT16_MAX, address_delta + (kOneTtl ^ UINT16_MAX));
  const Lanes old_checksum = load_lanes(&group.fields.transport_checksum[first]);
  const Lanes checksum = adjust_checksums(old_checksum, address_delta + (key.local_port ^ UINT16_MAX) + port);
  const LaneMask is_tcp = key.protocol == packet::Protocol::kTcp;
  const LaneMask is_inbound = key.side.is_outside;
  const Lanes inbound_ports = key.remote_port << 16 | port;
  Translation* const translations = &group.translations[first];
  store_quads({swap_bytes(((ttl_to_checksum & 0xFFFF0000) - (kOneTtl << 16)) | ip_checksum),
               swap_bytes(select_word(is_inbound, key.remote_address, address)),
               swap_bytes(select_word(is_inbound, address, key.remote_address)),
               swap_bytes(select_word(is_inbound, inbound_ports, swap_halves(inbound_ports)))},
              &translations->ttl_to_ports, sizeof(Translation));
  // A UDP checksum of 0 means none (RFC 768).
  store_quads(
      {get_traffic_counters(connection.subscriber, key.side), load_lanes(&group.fields.ip_length[first]),
       select_word(is_tcp, packet::kIpHeaderBytes + packet::kTcpChecksumOffset,
                   packet::kIpHeaderBytes + packet::kUdpChecksumOffset),
       keep_if(is_tcp | (old_checksum != 0), swap_bytes(checksum << 16))},
      &translations->counter, sizeof(Translation));
  return checksum != 0;
}

inline LaneVerdicts judge_lanes(const GroupContext& context, PacketGroup& group, std::size_t first) {
  const PacketGroup::Fields& fields = group.fields;
  const auto [connection, is_readable] = load_rows(&group.lines[first], context.readable_batch);
  const InputLanes input = load_input(fields, first);
  const Lanes margin_index =
      connection.class_index * (sizeof(nat::TimeoutTable) / sizeof(std::uint32_t)) + connection.timeout_class;
  const nat::TimeoutTable& first_timeouts = context.timeouts.front();
  const Lanes mtu = select_by_side({context.egress_mtus[0], context.egress_mtus[1]}, input.key.side);
  const LaneMask is_steady =
      is_readable &
      packet::needs_only_rewrite(load_lanes(&fields.ttl_to_checksum[first]) >> 24,
                                 load_lanes(&fields.ip_length[first]), mtu) &
      nat::Connection::match_key(connection, input.key) &
      nat::Connection::passes_without_hint(connection, input, context.now_ms,
                                           gather_lanes(first_timeouts.hint_margins_ms.data(), margin_index),
                                           gather_lanes(first_timeouts.max_margins_ms.data(), margin_index)) &
      translate_lanes(input.key, connection, group, first);
  store_quads({input.tcp.sequence, input.tcp.acknowledgment,
               load_lanes(&fields.payload_length_and_flags[first]), load_lanes(&group.slots[first])},
              &group.segments[first].tcp, sizeof(PassedSegment));
  const auto [min_address, max_address] = context.policy.get_external_bounds();
  return {is_steady.get_bits(),
          (input.key.remote_address - min_address <= max_address - min_address).get_bits(),
          ((connection.flags & nat::Connection::kExtended) == 0).get_bits()};
}

#endif

}  // namespace ftnat::datapath::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
