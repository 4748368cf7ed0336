// Events for the audit trail and the export. They are derived from log batches, so every node sees the same.
#pragma once

#include <optional>

#include "base/ipv6_address.h"
#include "packet/drop_reason.h"
#include "packet/flow.h"

namespace ftnat::nat {

enum class NatEventKind : std::uint8_t {
  kPortsAllocated = 1,  // A port block at its first mapping, or the ports of a static mapping.
  kPortsReleased = 2,   // For a block: at the end of its quarantine.
  kPoolExhausted = 3,   // This and the next four are rate-limited at their source.
  kAddressExhausted = 4,
  kPortQuotaExceeded = 5,
  kConnectionQuotaExceeded = 6,
  kTableFull = 7,
  kPortsReserved = 8,     // A spare block. Only a lost log tail can have used it without kPortsAllocated.
  kReservationEnded = 9,  // A spare block was returned without a mapping.
};

// How long after a recovery an absent node can still emit packets of the lost tail: two read leases and the
// hold limit.
constexpr std::uint32_t kRecoveryOverlapMs = 1750;

// The export omits these.
constexpr bool is_reservation_event(NatEventKind kind) {
  return kind == NatEventKind::kPortsReserved || kind == NatEventKind::kReservationEnded;
}

// The audit trail stores these.
constexpr bool is_port_event(NatEventKind kind) {
  return kind == NatEventKind::kPortsAllocated || kind == NatEventKind::kPortsReleased ||
         is_reservation_event(kind);
}

// The event of the limit that `reason` stands for. Empty if it is no limit.
constexpr std::optional<NatEventKind> get_limit_event(packet::DropReason reason) {
  switch (reason) {
    case packet::DropReason::kPortQuota:
      return NatEventKind::kPortQuotaExceeded;
    case packet::DropReason::kHostQuota:
    case packet::DropReason::kConnectionQuota:
    case packet::DropReason::kConnectionRate:
      return NatEventKind::kConnectionQuotaExceeded;
    case packet::DropReason::kAddressExhausted:
      return NatEventKind::kAddressExhausted;
    case packet::DropReason::kPoolExhausted:
      return NatEventKind::kPoolExhausted;
    case packet::DropReason::kNat64TableFull:
    case packet::DropReason::kTableFull:
      return NatEventKind::kTableFull;
    default:
      return std::nullopt;
  }
}

// A subscriber as the audit trail names it: an IPv4 address, or an IPv6 prefix of length 1 to 64.
class SubscriberName {
 public:
  SubscriberName() = default;
  // NOLINTBEGIN(google-explicit-constructor)
  constexpr SubscriberName(Ipv4Address address) : bits_(address.value) {}
  constexpr SubscriberName(const Ipv6Prefix& prefix)
      : bits_(prefix.address.high), prefix_length_(prefix.length) {}
  // NOLINTEND(google-explicit-constructor)

  [[nodiscard]] bool is_ipv6() const { return prefix_length_ != 0; }
  // Each is zero for the other family.
  [[nodiscard]] Ipv4Address get_address() const {
    return {is_ipv6() ? 0 : static_cast<std::uint32_t>(bits_)};
  }
  [[nodiscard]] Ipv6Prefix get_prefix() const { return {{is_ipv6() ? bits_ : 0, 0}, prefix_length_}; }
  [[nodiscard]] bool overlaps(const SubscriberName& other) const {
    return is_ipv6() && other.is_ipv6() ? get_prefix().overlaps(other.get_prefix()) : *this == other;
  }
  auto operator<=>(const SubscriberName&) const = default;

 private:
  std::uint64_t bits_ = 0;
  std::uint8_t prefix_length_ = 0;
};

// An IPv6 address stands for its /64.
std::optional<SubscriberName> parse_subscriber_name(std::string_view text);
std::string format_subscriber_name(const SubscriberName& name);

struct NatEvent {
  [[nodiscard]] SubscriberName get_subscriber() const {
    if (prefix_length == 0) return inside_address;
    return Ipv6Prefix{{prefix_bits, 0}, prefix_length};
  }
  // Whether `name` overlaps its subscriber, or one of those of an assignment.
  [[nodiscard]] bool has_subscriber(const SubscriberName& name) const {
    if (assigned_block_size == 0 || name.is_ipv6()) return name.overlaps(get_subscriber());
    return name.get_address().value - inside_address.value <
           (last_port - first_port + 1U) / assigned_block_size;
  }
  // The value of the NAT64 limit that a refusal reports, which takes the place of its two ports. Otherwise 0.
  [[nodiscard]] std::uint32_t get_own_limit() const {
    const bool is_quota = kind == NatEventKind::kConnectionQuotaExceeded || kind == NatEventKind::kTableFull;
    return is_quota ? std::uint32_t{first_port} << 16 | last_port : 0;
  }
  [[nodiscard]] bool has_remote() const { return remote_address != Ipv4Address{}; }
  void set_subscriber(const SubscriberName& name) {
    inside_address = name.get_address();
    prefix_length = name.get_prefix().length;
    prefix_bits = name.get_prefix().address.high;
  }

  WallTimeMs wall_time_ms = 0;  // When the batch was sealed: before any packet that depends on it left.
  Ipv4Address inside_address;
  Ipv4Address external_address;
  std::uint16_t first_port = 0;
  std::uint16_t last_port = 0;
  NatEventKind kind = NatEventKind::kPortsAllocated;
  // kNone: every protocol. Set only for a static mapping, kAddressExhausted and a protocol's own quota.
  packet::Protocol protocol = packet::Protocol::kNone;
  // These two are of an IPv6 subscriber, whose inside_address is 0.
  std::uint8_t prefix_length = 0;
  std::uint64_t prefix_bits = 0;
  // Not 0: the ports are blocks of this size, which a deterministic pool assigns to consecutive subscribers
  // from inside_address on.
  std::uint16_t assigned_block_size = 0;
  // Not 0: the subscriber has the external address for GRE or ESP with this host. Both ports are 0.
  Ipv4Address remote_address;
};

// A NatEvent as files store it. Bit 7 of `kind` marks an IPv6 subscriber. Its prefix is then inside_bits,
// middle_bits and the top 16 bits of `time`, and 64 minus its length is bits 4 to 6 of `kind` followed by the
// top three of `protocol`. Otherwise middle_bits is assigned_block_size. A remote_address replaces the ports.
struct PackedEvent {
  std::uint64_t time;
  std::uint32_t inside_bits;
  Ipv4Address external_address;
  std::uint16_t first_port;
  std::uint16_t last_port;
  std::uint8_t kind;
  std::uint8_t protocol;
  std::uint16_t middle_bits;
};
static_assert(sizeof(PackedEvent) == 24);

PackedEvent pack_event(const NatEvent& event);
NatEvent unpack_event(const PackedEvent& packed);

}  // namespace ftnat::nat
