// The [datapath.dpdk] configuration, validated. docs/deploy/dpdk.md describes each key.
#pragma once

#include <string>
#include <vector>

#include "port/ethernet/ethernet.h"

namespace ftnat::port {

constexpr std::uint32_t kMaxDpdkQueueCount = 254;  // With the control queue, as many as memif has.

// What finds next hops, attracts traffic and fences.
enum class DpdkControl : std::uint8_t {
  kTap,        // The attachment of [datapath.xdp], on TAP interfaces.
  kHeartbeat,  // Fixed next hops, and a switch that answers heartbeats (attach/direct/heartbeat_frame.h).
  kNone,       // Fixed next hops. The node forwards whatever it receives.
};

struct DpdkSide {
  std::string device;  // A PCI address or the name of a virtual device, and then its ",key=value" arguments.
  // Without DpdkControl::kTap:
  std::uint16_t vlan_id = 0;  // 0: untagged.
  MacAddress next_hop_mac{};
};

struct DpdkSettings {
  DpdkControl control = DpdkControl::kTap;
  std::array<DpdkSide, 2> sides;  // Indexed by Side.
  std::uint16_t mtu = 1500;
  std::uint32_t queue_count = 0;  // Of each device, without its control queue. 0: one for each worker.
  std::uint16_t ring_size = 2048;
  std::uint32_t buffer_count = 16'384;  // PortQueue::get_buffer_count().
  bool uses_huge_pages = true;
  std::vector<std::string> eal_arguments;

  // One device, if it is a trunk that carries both sides, or else the inside's and the outside's.
  [[nodiscard]] std::vector<std::string> list_devices() const {
    if (sides[0].device == sides[1].device) return {sides[0].device};
    return {sides[0].device, sides[1].device};
  }
};

// These take a DpdkSide::device.
inline std::string get_device_name(const std::string& device) { return device.substr(0, device.find(',')); }
inline bool is_virtual_device(const std::string& device) { return device.starts_with("net_"); }
// Empty if `device` has no such argument.
inline std::string find_device_argument(const std::string& device, const std::string& key) {
  const std::size_t position = device.find("," + key + "=");
  if (position == std::string::npos) return {};
  const std::size_t start = position + key.size() + 2;
  return device.substr(start, device.find(',', start) - start);
}
inline bool is_memif_client(const std::string& device) {
  return device.starts_with("net_memif") && find_device_argument(device, "role") != "server";
}
inline bool is_zero_copy_memif(const std::string& device) {
  return is_memif_client(device) && find_device_argument(device, "zero-copy") == "yes";
}

}  // namespace ftnat::port
