// Deterministic pools (RFC 7422). An *assignment* gives each of a pool's subscribers one port block by a
// formula. With N subscribers and M addresses, each in ascending order, C = ceil(N / M) subscribers share an
// address, and subscriber i has block i mod C of address i / C. The other blocks are dynamic *overflow*.
//
// Example: 100.64.0.0/28 on 203.0.113.0/31 with 4,000 ports each has C = 8. So 100.64.0.9 has the ports 5024
// to 9023 of 203.0.113.1, and the ports from 33024 on are overflow.
//
// An assignment never changes, since that would attribute live ports to the wrong subscriber. It lasts from
// the policy that adds its addresses until all of them are retired.
#pragma once

#include "nat/events.h"
#include "nat/policy/address_ranges.h"

namespace ftnat::nat {

struct Assignment {
  // These two are from AddressSet::get_prefixes(), and not empty.
  std::vector<Ipv4Prefix> subscribers;
  std::vector<Ipv4Prefix> addresses;
  std::uint32_t block_size = 0;
  bool operator==(const Assignment&) const = default;
};

// That of a deterministic pool. A longer prefix of another class, or an excluded address, does not change it.
Assignment make_assignment(const NatSettings& settings, const AddressPool& pool);
// Those of all deterministic pools.
std::vector<Assignment> list_assignments(const NatSettings& settings);
// Why no AssignmentFormula can be made of `assignment`, or empty.
std::string find_assignment_error(const Assignment& assignment);

class AssignmentFormula {
 public:
  // Throws InputError if find_assignment_error() has one.
  explicit AssignmentFormula(const Assignment& assignment);

  [[nodiscard]] const AddressRanges& get_addresses() const { return addresses_; }
  [[nodiscard]] std::uint32_t get_block_size() const { return block_size_; }
  // The first port of the subscriber's block.
  [[nodiscard]] std::optional<Endpoint> find_first_port(Ipv4Address subscriber) const;
  [[nodiscard]] std::optional<Ipv4Address> find_subscriber(Endpoint external) const;
  // The first so many blocks of the address are assigned.
  [[nodiscard]] std::uint32_t count_assigned_blocks(Ipv4Address address) const;
  [[nodiscard]] bool has_port_of(const StaticMapping& mapping) const;
  // One event for each run of consecutive subscribers on one address.
  void append_events(NatEventKind kind, WallTimeMs wall_time_ms, std::vector<NatEvent>& events) const;

 private:
  [[nodiscard]] Endpoint get_first_port(std::uint32_t subscriber_offset) const;

  AddressNumbering subscribers_;
  AddressNumbering addresses_;
  std::vector<Ipv4Prefix> subscriber_prefixes_;
  std::uint32_t block_size_;
  std::uint32_t subscribers_per_address_;
};

}  // namespace ftnat::nat
