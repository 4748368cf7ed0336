#include "admin/mapping_requests.h"

#include <fmt/format.h>

#include "admin/admin_queries.h"
#include "base/errors.h"

namespace ftnat::admin {
namespace {

packet::Protocol parse_mapping_protocol(const nlohmann::json& request) {
  const std::string name = request.value("protocol", "");
  if (name != "tcp" && name != "udp")
    throw InputError(fmt::format(R"(protocol: expected "tcp" or "udp", found "{:.100}")", name));
  return packet::parse_protocol(name).value();
}

nat::EndpointRange parse_mapping_side(const nlohmann::json& request, const char* key) {
  const std::string text = request.value(key, "");
  const auto range = nat::parse_endpoint_range(text);
  if (range && is_unicast(range->first.address)) return *range;
  throw InputError(fmt::format(
      R"({}: expected ADDRESS:PORT or ADDRESS:FIRST-LAST, with ports from 1 to 65535, found "{:.100}")", key,
      text));
}

bool matches_mapping_side(const EndpointFilter& filter, const nat::StaticMapping& mapping, Side side) {
  const Endpoint first = mapping.get_endpoint(side);
  return filter.prefix.contains(first.address) &&
         (!filter.port || (first.port <= *filter.port && *filter.port <= mapping.get_last_port(side)));
}

}  // namespace

nat::StaticMapping parse_added_mapping(const nlohmann::json& request) {
  const packet::Protocol protocol = parse_mapping_protocol(request);
  const auto [inside, extra_port_count] = parse_mapping_side(request, "inside");
  const std::string text = request.value("external", "");
  if (const auto address = parse_address(text); text.empty() || (address && is_unicast(*address)))
    return {protocol, inside, {address.value_or(Ipv4Address{})}, extra_port_count};
  const nat::EndpointRange external = parse_mapping_side(request, "external");
  if (external.extra_port_count != extra_port_count) {
    throw InputError(fmt::format("external: expected as many ports as inside, which has {}, found {}",
                                 extra_port_count + 1, external.extra_port_count + 1));
  }
  return {protocol, inside, external.first, extra_port_count};
}

nat::StaticMapping parse_removed_mapping(const nlohmann::json& request) {
  const packet::Protocol protocol = parse_mapping_protocol(request);
  const auto [external, extra_port_count] = parse_mapping_side(request, "external");
  return {protocol, {}, external, extra_port_count};
}

nlohmann::json describe_static_mapping(const nat::StaticMapping& mapping, bool is_port_forward) {
  return {{"protocol", packet::get_name(mapping.protocol)},
          {"inside", nat::format_mapping_side(mapping, Side::kInside)},
          {"external", nat::format_mapping_side(mapping, Side::kOutside)},
          {"origin", is_port_forward ? "command" : "file"}};
}

nlohmann::json describe_subscriber_mappings(const nat::Policy& policy, const std::string& subscriber_name) {
  constexpr std::size_t kMaxListedMappingCount = 100;
  const std::optional<Ipv4Address> address = parse_address(subscriber_name);
  const std::vector<nat::StaticMapping>& mappings = policy.get_static_mappings();
  nlohmann::json listed_mappings = nlohmann::json::array();
  std::size_t count = 0;
  for (std::size_t index = 0; index < mappings.size(); ++index) {
    if (mappings[index].inside.address != address || ++count > kMaxListedMappingCount) continue;
    listed_mappings.push_back(
        describe_static_mapping(mappings[index], index >= policy.get_settings().static_mappings.size()));
  }
  return {{"mappings", listed_mappings}, {"mapping_count", count}};
}

nlohmann::json list_mappings(const nat::Policy& policy, const nlohmann::json& request,
                             const AdminLineSink& write_line) {
  const ConnectionFilter filter = ConnectionFilter::parse(request);
  const std::vector<nat::StaticMapping>& mappings = policy.get_static_mappings();
  std::size_t count = 0;
  for (std::size_t index = 0; index < mappings.size(); ++index) {
    const nat::StaticMapping& mapping = mappings[index];
    const bool has_protocol = filter.protocol.empty() || mapping.is_static_address() ||
                              filter.protocol == packet::get_name(mapping.protocol);
    if (!has_protocol || filter.inside.ipv6_prefix ||
        !matches_mapping_side(filter.inside.ipv4, mapping, Side::kInside) ||
        !matches_mapping_side(filter.external, mapping, Side::kOutside))
      continue;
    const bool is_port_forward = index >= policy.get_settings().static_mappings.size();
    write_line(format_admin_line(describe_static_mapping(mapping, is_port_forward)));
    ++count;
  }
  return {{"count", count}};
}

}  // namespace ftnat::admin
