#include "config/xdp_config.h"

#include <linux/rtnetlink.h>
#include <net/if.h>

#include <bit>

namespace ftnat::config {
namespace {

constexpr int kMaxVlanId = 4094;
constexpr std::uint32_t kVlanIdMask = 0xFFFF;

// "" is the default: for a node, the name in [datapath.xdp].
TomlType<std::string> make_interface_type() {
  const auto parse = [](const std::string& name) {
    return name.size() < IFNAMSIZ ? std::optional(name) : std::nullopt;
  };
  return make_text_type<std::string>("an interface name of at most 15 characters", parse, std::identity());
}

// An address with the length of its subnet, as `ip address` writes it.
TomlType<Ipv4Prefix> make_interface_address_type() {
  const auto parse = [](std::string_view text) -> std::optional<Ipv4Prefix> {
    const std::size_t slash = text.find('/');
    if (slash == std::string_view::npos) return std::nullopt;
    const auto address = parse_address(text.substr(0, slash));
    const auto mask = parse_prefix("0.0.0.0" + std::string(text.substr(slash)));
    if (!address || !mask || mask->length == 0 || mask->length == 32) return std::nullopt;
    return Ipv4Prefix{*address, mask->length};
  };
  return make_text_type<Ipv4Prefix>(
      R"(an IPv4 address and a subnet length from 1 to 31, such as "192.0.2.1/29")", parse,
      [](const Ipv4Prefix& value) { return fmt::format("{}/{}", to_string(value.address), value.length); });
}

TomlType<port::VlanTags> make_vlan_type() {
  const auto parse = [](const toml::node& node) -> std::optional<port::VlanTags> {
    if (!node.is_array()) {
      const auto id = make_integer_type<std::uint16_t>(0, kMaxVlanId).parse(node);
      if (!id) return std::nullopt;
      return *id == 0 ? port::VlanTags{} : port::VlanTags{port::make_vlan_tag(port::kEtherTypeVlan, *id)};
    }
    const toml::array& ids = *node.as_array();
    if (ids.size() != 2) return std::nullopt;
    const TomlType<std::uint16_t> id_type = make_integer_type<std::uint16_t>(1, kMaxVlanId);
    const auto outer_id = id_type.parse(ids[0]);
    const auto inner_id = id_type.parse(ids[1]);
    if (!outer_id || !inner_id) return std::nullopt;
    return port::VlanTags{port::make_vlan_tag(port::kEtherTypeServiceVlan, *outer_id),
                          port::make_vlan_tag(port::kEtherTypeVlan, *inner_id)};
  };
  const auto format = [](const port::VlanTags& tags) {
    return tags[1] == 0 ? fmt::to_string(tags[0] & kVlanIdMask)
                        : fmt::format("[{}, {}]", tags[0] & kVlanIdMask, tags[1] & kVlanIdMask);
  };
  return {"0 for untagged, a VLAN ID from 1 to 4094, or [outer ID, inner ID] for QinQ", parse, format};
}

void bind_addresses(TomlTable& table, port::SegmentSettings& segment) {
  std::vector<Ipv4Prefix> addresses;
  addresses.reserve(segment.addresses.size());
  for (const Ipv4Address address : segment.addresses) addresses.push_back({address, segment.subnet.length});
  table.bind_list("address", addresses, make_interface_address_type());
  if (!table.has_key("address")) return;
  const std::string problem = fmt::format("expected 1 to {} different addresses of one subnet", kGroupSize);
  if (addresses.empty() || addresses.size() > kGroupSize) table.reject("address", problem);
  const std::uint32_t host_mask = addresses[0].get_address_count() - 1;
  segment.subnet = {{addresses[0].address.value & ~host_mask}, addresses[0].length};
  segment.addresses.clear();
  for (const auto& [address, length] : addresses) {
    if (length != segment.subnet.length || !segment.subnet.contains(address) ||
        std::ranges::count(segment.addresses, address) != 0)
      table.reject("address", problem);
    segment.addresses.push_back(address);
  }
}

void bind_gateway(TomlTable& table, port::SegmentSettings& segment) {
  if (table.is_writing() && !segment.gateway) return;
  Ipv4Address gateway = segment.gateway.value_or(Ipv4Address{});
  table.bind("gateway", gateway, make_address_type());
  if (!table.has_key("gateway")) return;
  if (!segment.subnet.contains(gateway) || std::ranges::count(segment.addresses, gateway) != 0) {
    table.reject("gateway",
                 fmt::format("expected an address in {} other than the group's", to_string(segment.subnet)));
  }
  segment.gateway = gateway;
}

void bind_probe_addresses(TomlTable& table, port::SegmentSettings& segment) {
  std::vector<Ipv4Address>& addresses = segment.probe_addresses;
  if (table.is_writing() && addresses.empty()) return;
  table.bind_list("probe_addresses", addresses, make_address_type());
  if (addresses.size() > kGroupSize)
    table.reject("probe_addresses", fmt::format("expected at most {} addresses", kGroupSize));
  const std::uint32_t host_mask = segment.subnet.get_address_count() - 1;
  for (const Ipv4Address address : addresses) {
    const std::uint32_t host = address.value & host_mask;
    if (!segment.subnet.contains(address) || host == 0 || host == host_mask || address == segment.gateway ||
        std::ranges::count(segment.addresses, address) != 0 || std::ranges::count(addresses, address) != 1) {
      table.reject(
          "probe_addresses",
          fmt::format(
              "expected different host addresses in {} other than the group's and the gateway's, not {}",
              to_string(segment.subnet), to_string(address)));
    }
  }
}

void bind_socket_keys(TomlTable& table, port::SocketSettings& settings) {
  constexpr std::uint32_t kMinRingSize = 256;
  constexpr std::uint32_t kMaxRingSize = 65536;
  table.bind_bool("zero_copy", settings.allows_zero_copy);
  table.bind_bool("require_zero_copy", settings.requires_zero_copy);
  if (settings.requires_zero_copy && !settings.allows_zero_copy)
    table.reject("require_zero_copy", "expected false, since zero_copy is false");
  table.bind_bool("control_queue", settings.has_control_queue);
  table.bind_bool("multi_buffer", settings.has_multi_buffer);
  table.bind_integer("busy_poll_budget", settings.busy_poll_budget, 0, 1024);
  table.bind_integer("receive_ring_size", settings.receive_ring_size, 0, kMaxRingSize);
  const std::uint32_t ring_size = settings.receive_ring_size;
  if (ring_size != 0 && (ring_size < kMinRingSize || !std::has_single_bit(ring_size))) {
    table.reject("receive_ring_size",
                 fmt::format("expected 0, or a power of two from {} to {}", kMinRingSize, kMaxRingSize));
  }
}

void bind_route_table(TomlTable& table, port::SegmentSettings& segment) {
  table.bind_integer("route_table", segment.route_table, 1, UINT32_MAX);
  if (segment.route_table >= RT_TABLE_COMPAT && segment.route_table <= RT_TABLE_LOCAL)
    table.reject("route_table", "expected a table other than the kernel's own, 252 to 255");
}

void bind_side(TomlTable& table, port::SegmentSettings& segment, bool is_routed, bool is_used) {
  // A shard of a fleet inherits values.
  if (is_used && segment.interface.empty()) table.require_keys({"interface"});
  table.bind("interface", segment.interface, make_interface_type());
  if (is_routed) return bind_route_table(table, segment);
  if (is_used && segment.addresses.empty()) table.require_keys({"address"});
  bind_addresses(table, segment);
  bind_gateway(table, segment);
  bind_probe_addresses(table, segment);
}

}  // namespace

void bind_xdp_keys(TomlTable& table, port::XdpSettings& settings, bool is_used) {
  table.bind_enum("attachment", settings.attachment,
                  {{"segment", port::AttachmentKind::kSegment}, {"routed", port::AttachmentKind::kRouted}});
  const bool is_routed = settings.attachment == port::AttachmentKind::kRouted;
  table.bind_integer("group_id", settings.group_id, 1, UINT8_MAX);
  if (!is_routed) {
    table.bind_list("vlans", settings.vlans, make_vlan_type());
    if (settings.vlans.empty() || settings.vlans.size() > port::kMaxVlanCount)
      table.reject("vlans", fmt::format("expected 1 to {} elements", port::kMaxVlanCount));
    table.bind_bool("switch_filter", settings.requires_switch_filter);
  }
  bind_socket_keys(table, settings.sockets);
  if (table.is_writing() && !is_used) return;
  auto& [inside, outside] = settings.segments;
  bind_side(table.bind_table("inside"), inside, is_routed, is_used);
  bind_side(table.bind_table("outside"), outside, is_routed, is_used);
  if (!outside.interface.empty() && outside.interface == inside.interface) {
    table.bind_table("outside").reject("interface", "expected another interface than the inside one");
  }
  if (outside.route_table == inside.route_table)
    table.bind_table("outside").reject("route_table", "expected another table than the inside one");
}

void bind_interface_keys(TomlTable& table, NodeConfig& node) {
  table.bind("inside_interface", node.interfaces[0], make_interface_type());
  table.bind("outside_interface", node.interfaces[1], make_interface_type());
}

}  // namespace ftnat::config
