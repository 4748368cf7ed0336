#include "admin/assigned_ports.h"

#include <fmt/format.h>

#include "base/errors.h"

namespace ftnat::admin {
namespace {

// The subscribers that `text` selects.
std::vector<Ipv4Address> find_assigned_subscribers(const nat::AssignmentFormula& formula,
                                                   const std::string& text) {
  if (const auto external = parse_endpoint(text)) {
    const auto subscriber = formula.find_subscriber(*external);
    return subscriber ? std::vector{*subscriber} : std::vector<Ipv4Address>();
  }
  const Ipv4Address address = parse_address(text).value();
  if (formula.find_first_port(address)) return {address};
  std::vector<Ipv4Address> subscribers(formula.count_assigned_blocks(address));
  for (std::size_t index = 0; index < subscribers.size(); ++index) {
    const auto port = static_cast<std::uint16_t>(nat::kFirstDynamicPort + index * formula.get_block_size());
    subscribers[index] = formula.find_subscriber({address, port}).value();
  }
  return subscribers;
}

}  // namespace

nlohmann::json list_assigned_ports(const nat::PolicyData& policy, const nlohmann::json& request,
                                   const AdminLineSink& write_line) {
  const std::string text = request.value("address", "");
  if (!parse_address(text) && !parse_endpoint(text))
    throw InputError(fmt::format("expected ADDRESS or ADDRESS:PORT, found \"{:.100}\"", text));
  std::size_t count = 0;
  for (const nat::Assignment& assignment : policy.assignments) {
    const nat::AssignmentFormula formula(assignment);
    const auto& pools = policy.settings.pools;
    const auto pool = std::ranges::find_if(pools, [&](const nat::AddressPool& candidate) {
      return AddressSet(candidate.prefixes).get_prefixes() == assignment.addresses;
    });
    for (const Ipv4Address subscriber : find_assigned_subscribers(formula, text)) {
      const Endpoint first = formula.find_first_port(subscriber).value();
      write_line(
          format_admin_line({{"subscriber", to_string(subscriber)},
                             {"external_address", to_string(first.address)},
                             {"first_port", first.port},
                             {"last_port", first.port + assignment.block_size - 1},
                             {"pool", pool == pools.end() ? nlohmann::json() : nlohmann::json(pool->name)}}));
      ++count;
    }
  }
  return {{"count", count}};
}

}  // namespace ftnat::admin
