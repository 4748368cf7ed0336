#include "nat/policy/assignment_change.h"

#include <fmt/format.h>

#include "base/errors.h"

namespace ftnat::nat {
namespace {

// Refuses `addresses` unless it is empty.
void refuse_assignment_addresses(const AddressSet& addresses, std::string_view problem) {
  if (addresses.is_empty()) return;
  throw InputError(fmt::format(
      "nat.pool: {} {}; remove it from all pools, and add it again once `ftnat status` no longer shows "
      "draining addresses",
      to_string(addresses.get_prefixes().front()), problem));
}

void check_assigned_ports(const Assignment& assignment, std::span<const StaticMapping> mappings) {
  const AssignmentFormula formula(assignment);
  for (const StaticMapping& mapping : mappings) {
    if (!formula.has_port_of(mapping)) continue;
    throw InputError(
        fmt::format("{} has ports that a deterministic pool assigns; see `ftnat deterministic {}`",
                    describe_mapping(mapping), to_string(mapping.external.address)));
  }
}

}  // namespace

bool is_assignment_report_due(const Policy& policy, GroupTimeMs now) {
  return !policy.get_data().assignments.empty() &&
         get_current_tick(now) >= policy.get_data().assignment_report_tick;
}

void derive_assignments(const Policy* previous, GroupTimeMs now, PolicyData& data) {
  const PolicyData no_data;
  const PolicyData& old_data = previous != nullptr ? previous->get_data() : no_data;
  data.assignments = list_assignments(data.settings);
  if (data.assignments.empty() && old_data.assignments.empty()) return;
  const auto has_assignment = [](const std::vector<Assignment>& assignments, const Assignment& assignment) {
    return std::ranges::find(assignments, assignment) != assignments.end();
  };
  const AddressSet configured(data.settings.external_prefixes);
  const AddressSet in_use =
      collect_addresses(data.address_ranges, AddressState::kActive, AddressState::kDraining);
  for (const Assignment& assignment : old_data.assignments) {
    if (has_assignment(data.assignments, assignment)) continue;
    const AddressSet addresses(assignment.addresses);
    refuse_assignment_addresses(
        addresses & configured,
        "is of a deterministic pool, whose addresses, subscribers and ports_per_subscriber cannot change");
    (addresses.overlaps(in_use) ? data.assignments : data.retired_assignments).push_back(assignment);
  }
  const AddressSet used_before = previous != nullptr ? previous->collect_pool_addresses() : AddressSet();
  const bool is_due = old_data.assignments.empty() || is_assignment_report_due(*previous, now);
  const std::vector<StaticMapping> mappings = list_static_mappings(data.settings, data.port_forwards);
  for (const Assignment& assignment : data.assignments) {
    const bool is_new = !has_assignment(old_data.assignments, assignment);
    if (is_new)
      refuse_assignment_addresses(AddressSet(assignment.addresses) & used_before,
                                  "is in use, so no deterministic pool can take it");
    check_assigned_ports(assignment, mappings);
    if (is_new || is_due) data.reported_assignments.push_back(assignment);
  }
  if (!data.assignments.empty())
    data.assignment_report_tick =
        is_due ? get_tick_after(now + kAssignmentReportIntervalMs) : old_data.assignment_report_tick;
}

}  // namespace ftnat::nat
