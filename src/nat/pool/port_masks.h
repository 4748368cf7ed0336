// The rows in which a recovery quarantine records its ports (recovery_quarantine.h), one of each kind for
// each group of ports.
#pragma once

#include "nat/policy/policy.h"

namespace ftnat::nat {

struct QuarantineRow {
  std::uint64_t bits;  // All of the group's quarantined ports.
};

// From format level 1. It is unused beside a QuarantineRow that level 0 has written, which counts as if all
// of its ports had been reserved, and only while its block has an owner.
struct QuarantineDetailRow {
  std::uint64_t short_bits;  // Those that no lost TCP connection can have.
  // The ends of the quarantine that last added a port. A recovery after them drops the ports.
  Tick short_end_tick;
  Tick end_tick;

  bool operator==(const QuarantineDetailRow&) const = default;
};

// The ports that a mapping may not take.
enum class QuarantineScope : std::uint8_t { kNone, kTcpPorts, kAllPorts };

struct PortMasks {
  std::uint64_t all_bits = 0;
  std::uint64_t tcp_bits = 0;  // A subset.

  [[nodiscard]] std::uint64_t get_ports(QuarantineScope scope) const {
    return scope == QuarantineScope::kAllPorts   ? all_bits
           : scope == QuarantineScope::kTcpPorts ? tcp_bits
                                                 : 0;
  }
  void add_ports(PortMasks other) {
    all_bits |= other.all_bits;
    tcp_bits |= other.tcp_bits;
  }
  bool operator==(const PortMasks&) const = default;
};

// Whether quarantined ports are independent of their block's owner. Otherwise they pin the block.
inline bool has_ownerless_masks(const Policy& policy) { return policy.get_data().format_level >= 1; }

}  // namespace ftnat::nat
