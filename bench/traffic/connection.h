// A connection as its two endpoints see it.
#pragma once

#include "bench/traffic/binding_table.h"
#include "bench/traffic/frame_builder.h"
#include "bench/traffic/sampling.h"

namespace ftnat::bench {

// Outbound is from the subscriber that opened the connection. They index arrays.
constexpr std::uint8_t kOutbound = 0;
constexpr std::uint8_t kInbound = 1;
// In Connection::unconfirmed_directions, above the bits of the directions: the same for the final probe
// alone.
constexpr unsigned kProbeShift = 2;
constexpr std::uint32_t kNoSlot = UINT32_MAX;

enum class ConnectionKind : std::uint8_t { kTcp, kUdp, kDns, kEcho, kHairpin };
enum class Ending : std::uint8_t { kFin, kRst, kSilent };

// The packet that a connection sends next, or has in flight. See kSteps in endpoints.cpp.
enum class Step : std::uint8_t {
  kEstablished,
  kSyn,
  kSynAck,
  kHandshakeAck,
  kFloodSyn,
  kFirstDatagram,
  kQuery,
  kReply,
  kPunch,
  kPunchReply,
  kPunchConfirmation,
  kFin,
  kFinAck,
  kLastAck,
  kRst,
};

inline Tuple select_tuple(std::uint8_t direction, const Tuple& outbound, const Tuple& inbound) {
  const bool is_outbound = direction == kOutbound;
  return {select_value(is_outbound, outbound.source_address, inbound.source_address),
          select_value(is_outbound, outbound.destination_address, inbound.destination_address),
          select_value(is_outbound, outbound.source_port, inbound.source_port),
          select_value(is_outbound, outbound.destination_port, inbound.destination_port)};
}

// All-zero bytes are a vacant connection.
struct alignas(kCacheLineBytes) Connection {
  std::uint32_t id;  // 0: vacant.
  // `remote` is the other end as the subscriber addresses it, and `peer` as that end knows itself. They
  // differ in a hairpin, whose other end is a subscriber too. external_address is 0 until a packet has been
  // emitted.
  std::uint32_t inside_address, external_address, remote_address, peer_address;
  std::uint16_t inside_port, external_port, remote_port, peer_port;
  std::array<std::uint32_t, 2> next_sequences;       // TCP, by direction.
  std::array<std::uint32_t, 2> delivered_sequences;  // The end of the highest segment that was emitted.
  // The NAT must keep the entry at least until then. Element kInbound is for the peer's entry in a hairpin.
  std::array<WrappingMs, 2> expiry_ms;
  union {
    std::uint32_t target_slot;  // While it opens: where it goes once it is established, or kNoSlot for any.
    // From then on, by direction: the low bits of the highest PacketChecker sequence that was emitted.
    std::array<std::uint16_t, 2> last_emitted_sequences;
  };
  ConnectionKind kind;
  Step step;
  Ending ending;
  std::uint8_t unconfirmed_directions;  // A bit is set from a data packet's sending until one is emitted.
  std::uint8_t attempt_count : 4;       // Of the opening steps that were lost.
  std::uint8_t lost_reply_count : 4;
  bool has_emitted : 1;
  bool is_bound : 1;        // It holds its bindings in the BindingTable.
  bool is_burst : 1;        // Its packets are on top of the base packet rate.
  bool is_pinned : 1;       // A burst sends on it, so it should not be ended.
  bool ends_when_open : 1;  // It gets no slot.
  bool is_closed_by_peer : 1;

  [[nodiscard]] bool is_vacant() const { return id == 0; }
  // The directions whose packets come from a subscriber, and refresh an entry: 0 to this count.
  [[nodiscard]] std::uint8_t get_entry_count() const { return kind == ConnectionKind::kHairpin ? 2 : 1; }

  [[nodiscard]] Tuple get_sent_tuple(std::uint8_t direction) const {
    return select_tuple(direction, {inside_address, remote_address, inside_port, remote_port},
                        {peer_address, external_address, peer_port, external_port});
  }

  [[nodiscard]] Tuple get_emitted_tuple(std::uint8_t direction) const {
    return select_tuple(direction, {external_address, peer_address, external_port, peer_port},
                        {remote_address, inside_address, remote_port, inside_port});
  }

  [[nodiscard]] Binding get_binding(std::uint8_t direction) const {
    const std::uint8_t protocol = kind == ConnectionKind::kTcp ? 1 : kind == ConnectionKind::kEcho ? 2 : 3;
    return {get_sent_tuple(direction).get_source(), get_emitted_tuple(direction).get_source(), protocol};
  }
};
static_assert(sizeof(Connection) == kCacheLineBytes);

}  // namespace ftnat::bench
