#include "fleet/fleet_file.h"

#include <regex>

#include "base/errors.h"
#include "base/files.h"
#include "base/socket.h"
#include "config/group_keys.h"
#include "config/nat_config.h"
#include "config/pool_config.h"
#include "config/validation.h"
#include "fleet/allocator.h"
#include "fleet/size_limits.h"
#include "nat/policy/assignment.h"

namespace ftnat::fleet {
namespace {

constexpr std::size_t kMaxFileBytes = std::size_t{1} << 20;  // etcd refuses a request above 1.5 MiB.
constexpr std::uint16_t kMaxVlan = 4094;

// An element of [[machine]] or [[shard]], with its table for error messages.
template <class Value>
struct Entry {
  std::string name;
  Value value;
  config::TomlTable* table = nullptr;
};

// Addresses or ports, first to last, that no other range of the same scope may overlap.
struct ExclusiveRange {
  std::string scope;
  std::uint64_t first = 0;
  std::uint64_t last = 0;
  std::string description;
  const config::TomlTable* table = nullptr;
};

config::TomlType<std::string> make_pattern_type(const std::string& description, const char* pattern) {
  constexpr std::size_t kMaxLength = 300;
  const auto parse = [expression = std::regex(pattern)](const std::string& text) {
    return text.size() <= kMaxLength && std::regex_match(text, expression) ? std::optional(text)
                                                                           : std::nullopt;
  };
  return config::make_text_type<std::string>(description, parse, std::identity());
}

void bind_local_settings(config::TomlTable& table, LocalSettings& settings) {
  table.bind("name", settings.name, config::make_name_type());
  table.bind_list("etcd_endpoints", settings.etcd_endpoints,
                  make_pattern_type(R"(a URL such as "http://192.0.2.1:2379" or "https://etcd1:2379")",
                                    R"(https?://[-\w.]+:\d{1,5})"));
  table.bind_path("etcd_ca_file", settings.etcd_ca_file);
  table.bind_path("etcd_certificate_file", settings.etcd_certificate_file);
  table.bind_path("etcd_key_file", settings.etcd_key_file);
  table.bind("etcd_user", settings.etcd_user, config::make_string_type());
  table.bind_path("etcd_password_file", settings.etcd_password_file);
  table.bind_path("key_file", settings.key_file);
  config::bind_accepted_key_files(table, settings.accepted_key_files);
  table.bind_path("data_directory", settings.data_directory);
  table.bind_list("route_hook", settings.route_hook, config::make_string_type());
  table.bind_integer("machine_timeout_s", settings.machine_timeout_s, 2, 3600);
  table.bind_integer("poll_interval_ms", settings.poll_interval_ms, 10, 60'000);
  if (settings.etcd_endpoints.empty()) table.reject("etcd_endpoints", "expected at least one URL");
  if (settings.etcd_user.empty() != settings.etcd_password_file.empty())
    table.reject("etcd_user", "expected both etcd_user and etcd_password_file, or neither");
  if (settings.poll_interval_ms * 4 > settings.machine_timeout_s * 1000) {
    table.reject("poll_interval_ms", "expected at most a quarter of machine_timeout_s");
  }
}

Fleet bind_local_fleet(config::TomlTable& table, const std::filesystem::path& path) {
  Fleet fleet{.path = std::filesystem::absolute(path).lexically_normal()};
  const std::string stem = std::filesystem::path(fleet.path).replace_extension();
  fleet.local = {.etcd_endpoints = {"http://127.0.0.1:2379"},
                 .key_file = stem + ".key",
                 .data_directory = stem + "-data"};
  bind_local_settings(table, fleet.local);
  return fleet;
}

void bind_controller_settings(config::TomlTable& table, ControllerSettings& settings) {
  table.bind_integer("member_timeout_s", settings.member_timeout_s, 1, 86'400);
  table.bind_integer("max_concurrent_copies", settings.max_concurrent_copies, 1, kMaxShardCount);
  table.bind_integer("rebalance_delay_s", settings.rebalance_delay_s, 0, 86'400);
  table.bind_bool("rebalance_members", settings.rebalance_members);
}

void bind_machine(config::TomlTable& table, Entry<Machine>& entry) {
  static const config::TomlType<std::string> host_type =
      make_pattern_type("a host name or an IPv4 address, without a port", R"([-\w.]+)");
  Machine& machine = entry.value;
  entry.table = &table;
  table.require_keys({"name", "host"});
  table.bind("name", entry.name, config::make_name_type());
  table.bind("host", machine.host, host_type);
  machine.failure_domain = entry.name;
  table.bind("failure_domain", machine.failure_domain, config::make_name_type());
  table.bind_tables("slot", machine.slots, config::bind_node_resources);
  if (!machine.slots.empty()) machine.slot_count = machine.slots.size();
  table.bind_integer("slot_count", machine.slot_count, 1, kMaxSlotCount);
  if (!machine.slots.empty() && machine.slots.size() != machine.slot_count) {
    table.reject("slot_count",
                 fmt::format("expected {}, the number of [[machine.slot]]", machine.slots.size()));
  }
  if (machine.slot_count > kMaxSlotCount)
    table.reject("slot", fmt::format("expected at most {}", kMaxSlotCount));
  table.bind_integer("first_port", machine.first_port, 1, 65536 - machine.slot_count);
}

bool is_routed(const config::Config& config) {
  return config.datapath.xdp.attachment == port::AttachmentKind::kRouted;
}

// An absent key of a top-level pool or class takes the value of the shard's [nat], as in a group's file.
void rebind_default_pools_and_classes(config::TomlTable& root, const nat::NatSettings& defaults,
                                      const config::TomlTable& shard_nat_table, nat::NatSettings& settings) {
  if (nat::make_class(settings) == nat::make_class(defaults) &&
      settings.port_block_size == defaults.port_block_size && settings.pairing == defaults.pairing) {
    return;
  }
  // Binding adds a child table for each element, which a copy does not keep for every shard.
  config::TomlTable default_nat_table = root.bind_table("nat");
  nat::NatSettings rebound = settings;
  config::bind_pools_and_classes(default_nat_table, rebound);
  if (!shard_nat_table.has_key("pool")) settings.pools = std::move(rebound.pools);
  if (!shard_nat_table.has_key("class")) settings.classes = std::move(rebound.classes);
}

void bind_shard(config::TomlTable& root, config::TomlTable& table, Entry<Shard>& entry,
                const config::Config& defaults) {
  entry.table = &table;
  entry.value.config = defaults;
  table.require_keys({"name"});
  table.bind("name", entry.name, config::make_name_type());
  table.bind_integer("vlan", entry.value.vlan, 1, kMaxVlan);
  std::vector<port::VlanTags>& vlans = entry.value.config.datapath.xdp.vlans;
  if (entry.value.vlan != 0) vlans = {{port::make_vlan_tag(port::kEtherTypeVlan, entry.value.vlan)}};
  const std::vector<port::VlanTags> expected_vlans = vlans;
  config::bind_group_keys(table, entry.value.config);
  rebind_default_pools_and_classes(root, defaults.nat, table.bind_table("nat"), entry.value.config.nat);
  if (entry.value.vlan != 0 && is_routed(entry.value.config))
    table.reject("vlan", "a routed shard has none; give its machines VLAN interfaces instead");
  if (entry.value.vlan != 0 && vlans != expected_vlans) {
    table.reject("datapath.xdp.vlans", "conflicts with the shard's vlan; set only one of them");
  }
}

// Rejects the keys of a group's file that have no meaning in a fleet.
void check_group_keys(config::TomlTable& table, const config::Config& config) {
  if (!config.replication.enabled) table.reject("replication.enabled", "a fleet needs true");
  if (config.datapath.port == config::PortKind::kDpdk)
    table.reject("datapath.port",
                 R"(a fleet does not support "dpdk", since its members cannot share a device)");
  if (!config.telemetry.shard.empty())
    table.reject("telemetry.shard", "a fleet sets it to each shard's name");
  if (!config.replication.accepted_key_files.empty())
    table.reject("replication.accepted_key_files",
                 "each shard's keys are derived from fleet.accepted_key_files");
  if (!config.replication.key_file.empty()) {
    table.reject("replication.key_file", "each shard's key is derived from fleet.key_file");
  }
}

void check_disjoint(std::vector<ExclusiveRange> ranges, const std::string& key, const std::string& rule) {
  std::ranges::stable_sort(ranges, {}, [](const auto& range) { return std::tie(range.scope, range.first); });
  for (std::size_t index = 1; index < ranges.size(); ++index) {
    const ExclusiveRange& previous = ranges[index - 1];
    const ExclusiveRange& range = ranges[index];
    if (previous.scope == range.scope && range.first <= previous.last) {
      range.table->reject(key,
                          fmt::format("{} overlaps {}; {}", range.description, previous.description, rule));
    }
  }
}

bool uses_xdp(const config::Config& config) {
  return (config.datapath.port == config::PortKind::kTunnel ? config.gateway.port : config.datapath.port) ==
         config::PortKind::kXdp;
}

void check_shard_overlaps(const std::vector<Entry<Shard>>& shards) {
  std::vector<ExclusiveRange> inside;
  std::vector<ExclusiveRange> external;
  std::vector<ExclusiveRange> gateways;
  std::vector<ExclusiveRange> group_ids;
  for (const Entry<Shard>& shard : shards) {
    const config::Config& config = shard.value.config;
    const auto make_range = [&](std::string scope, std::uint64_t first, std::uint64_t count,
                                const auto& label) {
      return ExclusiveRange{std::move(scope), first, first + count - 1,
                            fmt::format("{} of shard {}", label, shard.name), shard.table};
    };
    const auto make_prefix_range = [&](const std::string& scope, const Ipv4Prefix& prefix) {
      return make_range(scope, prefix.address.value, prefix.get_address_count(), to_string(prefix));
    };
    const port::XdpSettings& xdp = config.datapath.xdp;
    for (const port::VlanTags& tags : xdp.vlans) {
      const std::string scope = fmt::format("{}", fmt::join(tags, " "));
      for (const auto& prefix : config.nat.inside_prefixes)
        inside.push_back(make_prefix_range(scope, prefix));
    }
    for (const auto& prefix : config.nat.external_prefixes) external.push_back(make_prefix_range("", prefix));
    if (config.datapath.port == config::PortKind::kTunnel) {
      for (const std::string& gateway : config.tunnel.gateways)
        gateways.push_back(make_range(gateway, 0, 1, gateway));
    }
    if (uses_xdp(config)) {
      group_ids.push_back(make_range("", xdp.group_id, 1, xdp.group_id));
    }
  }
  check_disjoint(inside, "nat.inside_prefixes",
                 "shards that share subscriber addresses need different VLANs");
  check_disjoint(external, "nat.external_prefixes", "an external address belongs to one shard");
  check_disjoint(gateways, "tunnel.gateway", "each shard has its own gateway");
  check_disjoint(group_ids, "datapath.xdp.group_id",
                 "switch filters and routers tell the shards apart by it");
}

// A group answers ARP requests for its own addresses, and for its pool.
void check_segment_addresses(const std::vector<Entry<Shard>>& shards, Side side, const std::string& key) {
  std::vector<ExclusiveRange> ranges;
  for (const auto& [name, shard, table] : shards) {
    if (!uses_xdp(shard.config)) continue;
    const port::XdpSettings& xdp = shard.config.datapath.xdp;
    std::vector<Ipv4Prefix> prefixes;
    if (side == Side::kOutside) prefixes = shard.config.nat.external_prefixes;
    for (const Ipv4Address address : xdp.segments[to_index(side)].addresses)
      prefixes.push_back({address, 32});
    for (const Ipv4Address address : xdp.segments[to_index(side)].probe_addresses)
      prefixes.push_back({address, 32});
    for (const Ipv4Prefix& prefix : AddressSet(prefixes).get_prefixes()) {
      for (const port::VlanTags& tags : xdp.vlans) {
        ranges.push_back({fmt::format("{}", fmt::join(tags, " ")), prefix.address.value,
                          prefix.address.value + prefix.get_address_count() - 1,
                          fmt::format("{} of shard {}", to_string(prefix), name), table});
      }
    }
  }
  check_disjoint(ranges, key, "shards on one VLAN need their own addresses");
}

// Any shard may be placed in any slot.
void check_gateway_ports(const Fleet& fleet, const Entry<Shard>& shard) {
  if (shard.value.config.datapath.port != config::PortKind::kTunnel) return;
  for (const std::string& gateway : shard.value.config.tunnel.gateways) {
    const auto [host, port] = parse_host_port(gateway).value();
    for (const auto& [name, machine] : fleet.machines) {
      if (port >= machine.first_port && port < machine.first_port + machine.slot_count &&
          config::is_same_endpoint({machine.host, port}, {host, port})) {
        shard.table->reject("tunnel.gateway", fmt::format("{} is the address of slot {} of machine {}",
                                                          gateway, port - machine.first_port, name));
      }
    }
  }
}

// A machine with one slot may take either interface's name from the shard.
void check_default_interfaces(const Fleet& fleet, const Entry<Shard>& shard) {
  if (shard.value.config.datapath.port != config::PortKind::kXdp) {
    if (uses_xdp(shard.value.config))
      config::check_interfaces(*shard.table, shard.value.config, nullptr, "datapath.xdp");
    return;
  }
  for (const auto& [name, machine] : fleet.machines) {
    config::check_interfaces(*shard.table, shard.value.config,
                             machine.slots.empty() ? nullptr : &machine.slots.front(), "datapath.xdp");
  }
}

// An interface carries one node's XDP program, and any shard may be placed in any slot.
void check_slot_interfaces(const Entry<Machine>& machine) {
  std::set<std::string> interfaces;
  for (const config::NodeConfig& slot : machine.value.slots)
    interfaces.insert(slot.interfaces.begin(), slot.interfaces.end());
  interfaces.erase("");
  if (machine.value.slot_count > 1 && interfaces.size() != 2 * machine.value.slot_count) {
    machine.table->reject("slot",
                          "datapath.port = \"xdp\" needs its own inside_interface and outside_interface in "
                          "each [[machine.slot]]");
  }
}

// A machine's routing daemon has one pair of tables, and any shard may be placed on any machine.
void check_routed_machine(const Entry<Machine>& machine) {
  if (machine.value.slot_count != 1) {
    machine.table->reject("slot_count",
                          fmt::format(R"(expected 1, since a shard has attachment = "routed"; found {})",
                                      machine.value.slot_count));
  }
}

void check_machines(const config::TomlTable& root, const std::vector<Entry<Machine>>& machines,
                    std::size_t shard_count) {
  std::vector<ExclusiveRange> ports;
  std::map<std::string, std::size_t> slots_by_domain;
  for (const auto& [name, machine, table] : machines) {
    const std::uint32_t last_port = machine.first_port + machine.slot_count - 1;
    ports.push_back({machine.host, machine.first_port, last_port,
                     fmt::format("{}:{}-{} of machine {}", machine.host, machine.first_port, last_port, name),
                     table});
    slots_by_domain[machine.failure_domain] += machine.slot_count;
  }
  check_disjoint(ports, "first_port", "machines on one host need different ports");
  const std::size_t capacity = get_shard_capacity(slots_by_domain);
  if (capacity < shard_count) {
    root.reject(
        "machine",
        fmt::format("the slots in {} failure domains fit {} of the {} shards; each shard needs a slot in "
                    "each of 3 different failure domains",
                    slots_by_domain.size(), capacity, shard_count));
  }
}

template <class Value>
std::map<std::string, Value> index_by_name(const std::vector<Entry<Value>>& entries, std::size_t max_count) {
  std::map<std::string, Value> values;
  for (const auto& [name, value, table] : entries) {
    if (!values.emplace(name, value).second) table->reject("name", fmt::format("\"{}\" is used twice", name));
    if (values.size() > max_count)
      table->reject("name", fmt::format("the limit is {} such tables", max_count));
  }
  return values;
}

void check_machine_change(const std::string& name, const Machine& current, std::uint32_t used_slot,
                          const Fleet& next) {
  const auto machine = next.machines.find(name);
  if (machine == next.machines.end() || machine->second.host != current.host ||
      machine->second.first_port != current.first_port ||
      machine->second.failure_domain != current.failure_domain || machine->second.slot_count <= used_slot) {
    throw InputError(
        fmt::format("{0}: machine {1} runs a member in slot {2}, so it must stay with that slot and the same "
                    "host, first_port and failure_domain; run `ftnat fleet drain {1}` first",
                    next.path.string(), name, used_slot));
  }
}

// A replacement starts with the new values, while its peers and its gateway still run with the old ones.
void check_shard_change(const std::string& name, const config::Config& current, const Fleet& next) {
  config::Config changed = next.shards.at(name).config;
  changed.nat = current.nat;
  changed.layout.max_connections = current.layout.max_connections;  // The members restart for a larger one.
  for (const std::string& key : config::find_changed_keys(current, changed)) {
    for (const char* fixed_key :
         {"nat.", "datapath.worker_count", "datapath.port", "datapath.xdp", "tunnel.gateway"}) {
      if (!key.starts_with(fixed_key)) continue;
      throw InputError(
          fmt::format("{}: shard {} is running, so its {} cannot change", next.path.string(), name, key));
    }
  }
}

// A pool cannot be empty, so two shards that exchanged their addresses would wait for each other for ever.
void check_address_handover(const std::string& name, const Shard& shard, const Fleet& current) {
  for (const auto& [owner_name, owner] : current.shards) {
    for (const Ipv4Prefix& prefix : shard.config.nat.external_prefixes) {
      const auto overlaps = [&](const Ipv4Prefix& other) { return other.overlaps(prefix); };
      if (owner_name == name || std::ranges::none_of(owner.config.nat.external_prefixes, overlaps)) continue;
      throw InputError(
          fmt::format("external prefix {} of shard {} is still used by shard {}; remove it there, "
                      "apply, and then add it here",
                      to_string(prefix), name, owner_name));
    }
  }
}

template <class Value>
const Value& get_named_value(const std::map<std::string, Value>& values, const std::string& name,
                             std::string_view kind) {
  if (!values.contains(name)) throw InputError(fmt::format("the fleet has no {} \"{}\"", kind, name));
  return values.at(name);
}

}  // namespace

Fleet load_fleet(const std::filesystem::path& path, FileUse use) {
  return parse_fleet(read_input_file(path, kMaxFileBytes), path, use);
}

Fleet load_local_settings(const std::filesystem::path& path) {
  config::TomlDocument document(read_input_file(path, kMaxFileBytes), path, {});
  config::TomlTable& table = document.get_root().bind_table("fleet");
  Fleet fleet = bind_local_fleet(table, path);
  config::TomlDocument::check_table_keys(table);
  return fleet;
}

Fleet parse_fleet(std::string text, const std::filesystem::path& path, FileUse use) {
  config::TomlDocument document(text, path, {});
  if (use != FileUse::kNew) document.mark_stored();
  config::TomlTable& root = document.get_root();
  Fleet fleet = bind_local_fleet(root.bind_table("fleet"), path);
  fleet.text = std::move(text);
  bind_controller_settings(root.bind_table("controller"), fleet.controller);
  config::Config defaults;
  defaults.datapath.port = config::PortKind::kTunnel;
  config::bind_group_keys(root, defaults);
  std::vector<Entry<Machine>> machines;
  std::vector<Entry<Shard>> shards;
  root.bind_tables("machine", machines, bind_machine);
  root.bind_tables("shard", shards,
                   [&](config::TomlTable& table, auto& entry) { bind_shard(root, table, entry, defaults); });
  root.require_keys({"machine"});
  if (use == FileUse::kStored) {
    fleet.unknown_key_error = document.check_keys_of_later_release();
  } else {
    document.check_keys();
  }

  check_group_keys(root, defaults);
  for (auto& [name, shard, table] : shards) {
    check_group_keys(*table, shard.config);
    shard.config.warnings = config::validate_nat(*table, shard.config.nat);
    if (shard.config.nat.nat64.is_enabled())
      table->reject("nat64",
                    "a fleet has no NAT64, since its routers cannot tell the shards' IPv6 routes apart");
    // A shard gets its addresses one grant at a time, which would change the formula.
    if (!nat::list_assignments(shard.config.nat).empty())
      table->reject("nat.pool", R"(a fleet's shard cannot have a pool with allocation = "deterministic")");
    if (use == FileUse::kNew) config::validate_group(*table, shard.config);
  }
  fleet.machines = index_by_name(machines, kMaxMachineCount);
  fleet.shards = index_by_name(shards, kMaxShardCount);
  check_shard_overlaps(shards);
  if (std::ranges::any_of(shards, [](const auto& shard) { return is_routed(shard.value.config); }))
    std::ranges::for_each(machines, check_routed_machine);
  check_machines(root, machines, shards.size());
  if (std::ranges::any_of(shards, [](const auto& shard) {
        return shard.value.config.datapath.port == config::PortKind::kXdp;
      })) {
    std::ranges::for_each(machines, check_slot_interfaces);
  }
  if (use != FileUse::kNew) return fleet;
  check_segment_addresses(shards, Side::kInside, "datapath.xdp.inside.address");
  check_segment_addresses(shards, Side::kOutside, "datapath.xdp.outside.address");
  for (const Entry<Shard>& shard : shards) {
    check_gateway_ports(fleet, shard);
    check_default_interfaces(fleet, shard);
    config::check_collector_addresses(shard.value.config);
  }
  check_size_limits(fleet, {});
  return fleet;
}

void check_running_members(const Fleet& current, const Placement& placement, const Fleet& next) {
  for (const auto& [name, shard] : placement.shards) {
    if (!next.shards.contains(name)) continue;
    if (!current.shards.contains(name)) {
      throw InputError(fmt::format("shard {} is still being removed; repeat the command", name));
    }
    for (const MemberPlacement& member : shard.list_slot_owners()) {
      check_machine_change(member.machine, current.machines.at(member.machine), member.slot, next);
    }
    check_shard_change(name, current.shards.at(name).config, next);
  }
}

void check_fleet_change(const Fleet& current, const Placement& placement, const Fleet& next) {
  check_running_members(current, placement, next);
  for (const auto& [name, shard] : next.shards) check_address_handover(name, shard, current);
}

const Machine& get_machine(const Fleet& fleet, const std::string& name) {
  return get_named_value(fleet.machines, name, "machine");
}

const Shard& get_shard(const Fleet& fleet, const std::string& name) {
  return get_named_value(fleet.shards, name, "shard");
}

}  // namespace ftnat::fleet
