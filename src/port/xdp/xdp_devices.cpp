#include "port/xdp/xdp_devices.h"

#include <arpa/inet.h>
#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <linux/if_link.h>

#include <algorithm>
#include <bit>

#include "base/background_loop.h"
#include "base/clock.h"
#include "base/errors.h"

FTNAT_EMBED_BPF_OBJECT(steering);

namespace ftnat::port {
namespace {

constexpr std::size_t kMaxDeviceCount = 64;
constexpr std::uint32_t kBondPollIntervalMs = 50;

bool has_device(const auto& devices, const Device& device) {
  return std::ranges::count(devices, device.index, &Device::index) != 0;
}

SteeringConstants make_steering_constants(const Device& device, const std::array<Interface, 2>& interfaces,
                                          std::uint8_t virtual_mac_group_id, bool receives_ipv6) {
  SteeringConstants constants{.virtual_mac_group_id = virtual_mac_group_id,
                              .receives_ipv6 = static_cast<__u8>(receives_ipv6)};
  for (std::size_t side = 0; side < interfaces.size(); ++side) {
    const Interface& interface = interfaces[side];
    constants.side_tags[side] = has_device(interface.devices, device) ? interface.vlan_tag : +kAbsentSideTag;
    std::ranges::copy(interface.mac, constants.macs[side]);
    std::ranges::transform(interface.addresses, constants.host_addresses[side],
                           [](Ipv4Address address) { return htonl(address.value); });
  }
  return constants;
}

// The program runs in the driver if the driver accepts it. Most refuse a large MTU or receive offloads.
FileDescriptor attach_program(const BpfProgram& program, const Device& device) {
  bpf_link_create_opts options;
  std::memset(&options, 0, sizeof options);  // libbpf checks the padding too.
  options.sz = sizeof options;
  int link = bpf_link_create(bpf_program__fd(program.get()), device.index, BPF_XDP, &options);
  if (link == -EINVAL || link == -ERANGE || link == -EOPNOTSUPP) {
    log_warning(
        "the driver of {0} refuses XDP ({1}), so the kernel's slower generic XDP runs instead; lower "
        "its MTU, set datapath.xdp.multi_buffer, or run `ethtool -K {0} lro off rx-gro-hw off`",
        device.name, std::generic_category().message(-link));
    options.flags = XDP_FLAGS_SKB_MODE;
    link = bpf_link_create(bpf_program__fd(program.get()), device.index, BPF_XDP, &options);
  }
  if (link == -EBUSY || link == -EEXIST) {
    throw std::runtime_error(
        fmt::format("interface {0} has another XDP program; stop the process that uses it, or run `ip link "
                    "set {0} xdp off`",
                    device.name));
  }
  return FileDescriptor(check_system_call(link, "attaching an XDP program to interface " + device.name));
}

}  // namespace

XdpDevice::XdpDevice(const Device& device, const std::array<Interface, 2>& interfaces,
                     std::uint8_t virtual_mac_group_id, bool has_multi_buffer, bool receives_ipv6)
    : Device(device),
      constants(make_steering_constants(device, interfaces, virtual_mac_group_id, receives_ipv6)),
      program(Bytes(steering_start, steering_end), get_object_bytes(constants),
              has_multi_buffer ? BPF_F_XDP_HAS_FRAGS : 0),
      link(attach_program(program, device)) {}

XdpDevices::XdpDevices(const std::array<Interface, 2>& interfaces, std::uint8_t virtual_mac_group_id,
                       bool has_multi_buffer, bool receives_ipv6)
    : interfaces_(interfaces) {
  for (const Interface& interface : interfaces) {
    for (const Device& device : interface.devices) {
      if (!has_device(devices_, device)) {
        devices_.emplace_back(device, interfaces, virtual_mac_group_id, has_multi_buffer, receives_ipv6);
      } else if (interfaces[0].vlan_tag == interfaces[1].vlan_tag) {
        throw InputError(fmt::format("interfaces {} and {} share {}, and need different VLANs",
                                     interfaces[0].name, interfaces[1].name, device.name));
      }
    }
  }
  if (devices_.size() > kMaxDeviceCount)
    throw InputError(
        fmt::format("the bonds have {} members, more than {}", devices_.size(), kMaxDeviceCount));
  update_active_devices();
  if (!interfaces[0].bond_name.empty() || !interfaces[1].bond_name.empty())
    bond_thread_ = start_background_loop(kBondPollIntervalMs, [this] { update_active_devices(); });
}

void XdpDevices::update_active_devices() {
  for (std::size_t side = 0; side < interfaces_.size(); ++side) {
    const std::vector<std::string> active_names = list_active_members(interfaces_[side].bond_name);
    std::uint64_t side_mask = 0;
    std::uint64_t active_mask = 0;
    for (std::size_t index = 0; index < devices_.size(); ++index) {
      if (!has_device(interfaces_[side].devices, devices_[index])) continue;
      side_mask |= std::uint64_t{1} << index;
      if (std::ranges::count(active_names, devices_[index].name) != 0)
        active_mask |= std::uint64_t{1} << index;
    }
    active_masks_[side].set(active_mask != 0 ? active_mask : side_mask);
  }
}

std::size_t XdpDevices::select_device(Side side, std::uint32_t flow_hash) const {
  std::uint64_t mask = active_masks_[to_index(side)].get();
  if (!std::has_single_bit(mask)) {
    for (std::uint32_t count = flow_hash % std::popcount(mask); count != 0; --count) mask &= mask - 1;
  }
  return std::countr_zero(mask);
}

void XdpDevices::set_session_deadline(MonotonicNs end_ns) const {
  const std::uint32_t key = kSessionDeadlineKey;
  // The program's clock is read first, so that a pause between the two readings makes the deadline earlier.
  const std::chrono::nanoseconds program_time = std::chrono::steady_clock::now().time_since_epoch();
  const std::uint64_t deadline_ns = program_time.count() + (end_ns - get_monotonic_ns()).get_value();
  for (const XdpDevice& device : devices_)
    bpf_map_update_elem(device.program.get_map_descriptor("sessions"), &key, &deadline_ns, BPF_ANY);
}

bool XdpDevices::has_bgp_session_ended(Ipv4Address router) const {
  const std::uint32_t key = htonl(router.value);
  // The time of the last message, and has_ended. A session can move among a bond's members.
  std::array<std::pair<std::uint64_t, bool>, kMaxHostAddressCount> sessions{};
  for (const XdpDevice& device : devices_) {
    const int map = device.program.get_map_descriptor("routers");
    RouterState state{};
    if (bpf_map_lookup_elem(map, &key, &state) != 0) bpf_map_update_elem(map, &key, &state, BPF_NOEXIST);
    for (std::size_t index = 0; index < sessions.size(); ++index)
      sessions[index] =
          std::max(sessions[index], {state.sessions[index].time_ns, state.sessions[index].has_ended != 0});
  }
  return std::ranges::any_of(sessions, [](const auto& session) { return session.second; }) &&
         std::ranges::none_of(sessions,
                              [](const auto& session) { return session.first != 0 && !session.second; });
}

void XdpDevices::forget_bgp_session(Ipv4Address router) const {
  const std::uint32_t key = htonl(router.value);
  for (const XdpDevice& device : devices_)
    bpf_map_delete_elem(device.program.get_map_descriptor("routers"), &key);
}

std::uint64_t XdpDevices::count_bfd_packets(Side side) const {
  const std::uint32_t key = to_index(side);
  std::uint64_t total_count = 0;
  for (const XdpDevice& device : devices_) {
    std::uint64_t count = 0;
    bpf_map_lookup_elem(device.program.get_map_descriptor("sessions"), &key, &count);
    total_count += count;
  }
  return total_count;
}

}  // namespace ftnat::port
