#include "config/dpdk_config.h"

#include <netinet/ether.h>

#include <bit>

namespace ftnat::config {
namespace {

constexpr std::array kDpdkSideNames = {"inside", "outside"};

// In the one form by which DPDK names the device's port.
bool is_pci_address(std::string_view name) {
  constexpr std::string_view kPattern = "xxxx:xx:xx.x";
  return std::ranges::equal(name, kPattern, [](char character, char expected) {
    return expected == 'x' ? std::string_view("0123456789abcdef").find(character) != std::string_view::npos
                           : character == expected;
  });
}

TomlType<std::string> make_device_type() {
  const auto parse = [](const std::string& text) {
    const bool is_valid = port::is_virtual_device(text) || is_pci_address(port::get_device_name(text));
    return is_valid ? std::optional(text) : std::nullopt;
  };
  return make_text_type<std::string>(
      R"(a PCI address such as "0000:3b:00.0" or a virtual device such as "net_memif0", and then its ",key=value" arguments)",
      parse, std::identity());
}

TomlType<port::MacAddress> make_mac_type() {
  const auto parse = [](const std::string& text) -> std::optional<port::MacAddress> {
    ether_addr address{};
    if (text.size() != std::string_view("00:00:00:00:00:00").size() ||
        ether_aton_r(text.c_str(), &address) == nullptr)
      return std::nullopt;
    return std::bit_cast<port::MacAddress>(address);
  };
  return make_text_type<port::MacAddress>(
      R"(a MAC address such as "02:00:00:00:00:01")", parse,
      [](const port::MacAddress& mac) { return fmt::format("{:02x}", fmt::join(mac, ":")); });
}

void bind_dpdk_side(TomlTable& table, port::DpdkSide& side, port::DpdkControl control, bool is_used) {
  if (!table.is_writing() || !side.device.empty()) table.bind("device", side.device, make_device_type());
  if (control == port::DpdkControl::kTap) return;
  if (is_used) table.require_keys({"next_hop_mac"});
  table.bind_integer("vlan", side.vlan_id, 0, 4094);
  table.bind("next_hop_mac", side.next_hop_mac, make_mac_type());
}

void check_devices(const TomlTable& root, const Config& config, NodeIndex node) {
  const port::DpdkSettings settings = get_node_dpdk_settings(config, node);
  const auto reject_side = [&](std::size_t side, const std::string& problem) {
    root.reject(config.nodes[node].devices[side].empty()
                    ? fmt::format("datapath.dpdk.{}.device", kDpdkSideNames[side])
                    : fmt::format("node[{}].{}_device", node, kDpdkSideNames[side]),
                problem);
  };
  for (std::size_t side = 0; side < settings.sides.size(); ++side) {
    const std::string& device = settings.sides[side].device;
    if (device.empty()) reject_side(side, "expected " + make_device_type().description);
    if (!settings.uses_huge_pages && !port::is_virtual_device(device))
      root.reject("datapath.dpdk.huge_pages", "expected true, which the PCI device " + device + " needs");
  }
  const auto& [inside, outside] = settings.sides;
  if (inside.device == outside.device) {
    if (settings.control != port::DpdkControl::kTap && inside.vlan_id == outside.vlan_id)
      root.reject("datapath.dpdk.outside.vlan",
                  "expected another VLAN than the inside's, since both sides share a device");
  } else if (port::get_device_name(inside.device) == port::get_device_name(outside.device)) {
    reject_side(1, "expected another device than the inside one, or the same one with the same arguments");
  } else if (port::is_zero_copy_memif(inside.device) && port::is_zero_copy_memif(outside.device)) {
    // Each one closes the descriptor of DPDK's memory once it has connected, which the other then needs.
    reject_side(1,
                "DPDK supports one zero-copy memif device in a process; use one for both sides, with VLANs");
  }
}

}  // namespace

void bind_dpdk_keys(TomlTable& datapath, port::DpdkSettings& settings, bool is_used) {
  if (datapath.is_writing() && !is_used) return;
  TomlTable& table = datapath.bind_table("dpdk");
  table.bind_enum("control", settings.control,
                  {{"tap", port::DpdkControl::kTap},
                   {"heartbeat", port::DpdkControl::kHeartbeat},
                   {"none", port::DpdkControl::kNone}});
  table.bind_integer("mtu", settings.mtu, 576, 9216);
  table.bind_integer("queue_count", settings.queue_count, 0, port::kMaxDpdkQueueCount);
  table.bind_integer("ring_size", settings.ring_size, 64, 16'384);
  if (!std::has_single_bit(settings.ring_size)) table.reject("ring_size", "expected a power of two");
  table.bind_integer("buffer_count", settings.buffer_count, 2048, 1 << 20);
  table.bind_bool("huge_pages", settings.uses_huge_pages);
  table.bind_list("eal_arguments", settings.eal_arguments, make_string_type());
  for (std::size_t side = 0; side < settings.sides.size(); ++side)
    bind_dpdk_side(table.bind_table(kDpdkSideNames[side]), settings.sides[side], settings.control, is_used);
}

void bind_device_keys(TomlTable& table, NodeConfig& node) {
  for (std::size_t side = 0; side < node.devices.size(); ++side) {
    if (!table.is_writing() || !node.devices[side].empty())
      table.bind(fmt::format("{}_device", kDpdkSideNames[side]), node.devices[side], make_device_type());
  }
}

void validate_dpdk(const TomlTable& root, const Config& config) {
  const port::DpdkSettings& settings = config.datapath.dpdk;
  if (const std::uint16_t mtu = std::max(config.nat.inside_mtu, config.nat.outside_mtu); settings.mtu < mtu)
    root.reject("datapath.dpdk.mtu",
                fmt::format("expected at least {}, the greater MTU in [nat], found {}", mtu, settings.mtu));
  if (settings.queue_count != 0 && settings.queue_count < config.datapath.worker_count) {
    root.reject("datapath.dpdk.queue_count",
                fmt::format("expected 0, or at least {} (worker_count), found {}",
                            config.datapath.worker_count, settings.queue_count));
  }
  for (NodeIndex node = 0; node < config.nodes.size(); ++node) check_devices(root, config, node);
}

port::DpdkSettings get_node_dpdk_settings(const Config& config, NodeIndex node) {
  port::DpdkSettings settings = config.datapath.dpdk;
  for (std::size_t side = 0; side < settings.sides.size(); ++side) {
    if (const std::string& device = config.nodes[node].devices[side]; !device.empty())
      settings.sides[side].device = device;
  }
  return settings;
}

}  // namespace ftnat::config
