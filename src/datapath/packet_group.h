// The stages that look up a group of packets and find the steady ones, a vector of packets at a time. They
// are written once, and compiled for several instruction sets (journal/vector-path.md).
//
// A packet needs three cache lines that each depend on the one before: its header, its index bucket and its
// connection. Each stage ends with the prefetches for the next, so the caller interleaves several groups.
//
// Only a *common* frame (packet/parse.h), with any VLAN tags, can be found steady here. The stages change
// nothing but the group, so any packet may take the general path instead.
#pragma once

#include <string_view>

#include "base/frame.h"
#include "nat/state/state.h"
#include "packet/wire.h"

namespace ftnat::datapath {

// What the stages judge by.
struct GroupContext {
  const nat::NatState& state;
  const nat::Policy& policy;
  const nat::ClassTimeouts& timeouts;
  std::array<std::uint16_t, 2> egress_mtus;  // By the side that a packet arrived on.
  GroupTimeMs now_ms;
  BatchIndex readable_batch;
};

// A steady TCP segment, as the SegmentVerifier keeps it.
struct PassedSegment {
  packet::FlowKey key;
  packet::TcpSegment tcp;
  std::uint32_t predicted_slot;
};

// What the emission of a steady packet writes.
struct Translation {
  // Rewrites the packet whose IP header is at `ip`, as packet::rewrite_local_endpoint() does.
  void apply_to(std::uint8_t* ip) const {
    packet::store_unaligned(ip + packet::kIpTtlOffset, ttl_to_ports);
    packet::store_unaligned(ip + checksum_offset, static_cast<std::uint16_t>(checksum));
  }

  std::array<std::uint32_t, 4> ttl_to_ports;  // The bytes from the TTL to the destination port.
  std::uint32_t counter;                      // See nat::get_traffic_counter().
  std::uint32_t ip_length;
  std::uint32_t checksum_offset;
  std::uint32_t checksum;  // Of the transport header, in memory order.
};

// Each array and mask is by the packet's position.
struct PacketGroup {
  static constexpr std::size_t kMaxSize = 64;  // A multiple of every vector's lanes.
  template <class Value>
  using Array = std::array<Value, kMaxSize>;

  // Header fields in host byte order, which the first stage keeps for the last.
  struct alignas(kCacheLineBytes) Fields {
    Array<std::uint32_t> room_and_side;  // The frame's bytes from the IP header on, and the side above them.
    Array<std::uint32_t> ip_length;
    Array<std::uint32_t> ttl_to_checksum;
    Array<std::uint32_t> local_address;
    Array<std::uint32_t> remote_address;
    Array<std::uint32_t> ports;  // As in a FlowKey.
    Array<std::uint32_t> sequence;
    Array<std::uint32_t> acknowledgment;
    Array<std::uint32_t> payload_length_and_flags;  // As in a TcpSegment.
    Array<std::uint32_t> transport_checksum;
  };

  Fields fields;
  Array<std::uint32_t> slots;             // The likely connection, or nat::kNoSlot if the index has none.
  Array<PassedSegment> segments;          // Each has its key, and a steady packet's is complete.
  Array<Translation> translations;        // Of the steady packets.
  Array<std::uint64_t> hashes;            // Of the keys.
  Array<const std::uint8_t*> ip_headers;  // Of the common frames.
  Array<const std::uint8_t*> lines;       // The bucket or the row that the next stage reads.
  std::span<const Frame> frames;
  std::uint64_t common_mask = 0;
  std::uint64_t spill_mask = 0;   // The keys that may have spilled from their home bucket.
  std::uint64_t steady_mask = 0;  // Plain packets that pass without a hint, by a released row.
  std::uint64_t host_mask = 0;    // Those that would, but whose connection is an IPv6 host's.
};

// A loop over the set bits.
inline std::size_t take_position(std::uint64_t& mask) {
  return std::countr_zero(std::exchange(mask, mask & (mask - 1)));
}

// In their order. The caller sets PacketGroup::frames before the first.
struct GroupStages {
  using Stage = void (*)(const GroupContext&, PacketGroup&);

  std::string_view instruction_set;
  Stage parse_frames;
  Stage find_slots;
  Stage find_spilled_slots;
  Stage find_steady_packets;
};

// Those that this processor can run, the fastest first. The last has no vectors, and finds no steady packet.
std::span<const GroupStages> list_group_stages();

}  // namespace ftnat::datapath
