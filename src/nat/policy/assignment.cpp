#include "nat/policy/assignment.h"

#include <fmt/format.h>

#include "base/errors.h"

namespace ftnat::nat {
namespace {

std::uint64_t count_prefix_addresses(const std::vector<Ipv4Prefix>& prefixes) {
  std::uint64_t count = 0;
  for (const Ipv4Prefix& prefix : prefixes) count += prefix.get_address_count();
  return count;
}

const Assignment& check_assignment(const Assignment& assignment) {
  if (const std::string error = find_assignment_error(assignment); !error.empty()) throw InputError(error);
  return assignment;
}

}  // namespace

Assignment make_assignment(const NatSettings& settings, const AddressPool& pool) {
  std::vector<Ipv4Prefix> prefixes;
  for (const SubscriberClass& keys : settings.classes) {
    if (keys.pool == pool.name)
      prefixes.insert(prefixes.end(), keys.subscribers.begin(), keys.subscribers.end());
  }
  return {(AddressSet(std::move(prefixes)) & AddressSet(settings.inside_prefixes)).get_prefixes(),
          AddressSet(pool.prefixes).get_prefixes(), pool.port_block_size};
}

std::vector<Assignment> list_assignments(const NatSettings& settings) {
  std::vector<Assignment> assignments;
  for (const AddressPool& pool : settings.pools) {
    if (pool.allocation == Allocation::kDeterministic) assignments.push_back(make_assignment(settings, pool));
  }
  return assignments;
}

std::string find_assignment_error(const Assignment& assignment) {
  const std::uint64_t subscriber_count = count_prefix_addresses(assignment.subscribers);
  const std::uint64_t address_count = count_prefix_addresses(assignment.addresses);
  if (subscriber_count == 0)
    return "a deterministic pool needs a class with subscribers in nat.inside_prefixes";
  if (assignment.block_size == 0 || subscriber_count > kMaxSubscriberCount ||
      address_count > kMaxExternalAddressCount ||
      AddressSet(assignment.subscribers).get_prefixes() != assignment.subscribers ||
      AddressSet(assignment.addresses).get_prefixes() != assignment.addresses)
    return "a deterministic pool is invalid";
  const std::uint64_t block_count = address_count * (kDynamicPortCount / assignment.block_size);
  if (block_count >= subscriber_count) return "";
  return fmt::format(
      "the pool is too small: {} subscribers need {} ports each, and its {} addresses have room for {}",
      subscriber_count, assignment.block_size, address_count, block_count);
}

AssignmentFormula::AssignmentFormula(const Assignment& assignment)
    : subscribers_(check_assignment(assignment).subscribers),
      addresses_(assignment.addresses),
      subscriber_prefixes_(assignment.subscribers),
      block_size_(assignment.block_size),
      subscribers_per_address_((subscribers_.get_count() - 1) / addresses_.get_count() + 1) {}

Endpoint AssignmentFormula::get_first_port(std::uint32_t subscriber_offset) const {
  return {addresses_.get_address(subscriber_offset / subscribers_per_address_),
          static_cast<std::uint16_t>(kFirstDynamicPort +
                                     subscriber_offset % subscribers_per_address_ * block_size_)};
}

std::optional<Endpoint> AssignmentFormula::find_first_port(Ipv4Address subscriber) const {
  const auto offset = subscribers_.find_index(subscriber);
  return offset ? std::optional(get_first_port(*offset)) : std::nullopt;
}

std::optional<Ipv4Address> AssignmentFormula::find_subscriber(Endpoint external) const {
  const std::uint32_t block_offset = (external.port - kFirstDynamicPort) / block_size_;
  if (external.port < kFirstDynamicPort || block_offset >= count_assigned_blocks(external.address))
    return std::nullopt;
  return subscribers_.get_address(addresses_.find_index(external.address).value() * subscribers_per_address_ +
                                  block_offset);
}

std::uint32_t AssignmentFormula::count_assigned_blocks(Ipv4Address address) const {
  const auto offset = addresses_.find_index(address);
  if (!offset) return 0;
  const std::uint32_t subscriber_count = subscribers_.get_count();
  return std::min(subscribers_per_address_,
                  subscriber_count - std::min(subscriber_count, *offset * subscribers_per_address_));
}

bool AssignmentFormula::has_port_of(const StaticMapping& mapping) const {
  const auto first_port = std::max<std::uint16_t>(mapping.external.port, kFirstDynamicPort);
  return first_port <= mapping.get_last_port(Side::kOutside) &&
         find_subscriber({mapping.external.address, first_port});
}

void AssignmentFormula::append_events(NatEventKind kind, WallTimeMs wall_time_ms,
                                      std::vector<NatEvent>& events) const {
  std::uint32_t offset = 0;
  for (const Ipv4Prefix& prefix : subscriber_prefixes_) {
    for (const std::uint32_t end = offset + prefix.get_address_count(); offset < end;) {
      const std::uint32_t count =
          std::min(end - offset, subscribers_per_address_ - offset % subscribers_per_address_);
      const Endpoint first = get_first_port(offset);
      events.push_back({.wall_time_ms = wall_time_ms,
                        .inside_address = subscribers_.get_address(offset),
                        .external_address = first.address,
                        .first_port = first.port,
                        .last_port = static_cast<std::uint16_t>(first.port + count * block_size_ - 1),
                        .kind = kind,
                        .assigned_block_size = static_cast<std::uint16_t>(block_size_)});
      offset += count;
    }
  }
}

}  // namespace ftnat::nat
