// Looks a Linux network interface up, and checks that the XDP port can work on it.
//
// An interface is what the configuration names. Its devices have the queues: the interface itself, a VLAN's
// parent, or the members of a bond. So bond0.101 has the tag 101, and perhaps the devices eth1 and eth2.
#pragma once

#include "port/ethernet/ethernet.h"
#include "port/xdp/steering.h"

namespace ftnat::port {

// An AF_XDP buffer has 2,048 or 4,096 bytes, and the kernel keeps this many in front of the frame.
constexpr std::size_t kXdpHeadroomBytes = 256;
constexpr std::size_t kMaxXdpBufferBytes = kXdpHeadroomBytes + kMaxXdpFrameBytes;
constexpr std::uint32_t kMaxXdpMtu = kMaxXdpFrameBytes - kMaxEthernetHeaderBytes;

struct Device {
  std::string name;
  int index = 0;
  std::uint32_t queue_count = 0;  // Queues that can both receive and transmit.
  bool operator==(const Device&) const = default;
};

struct Interface {
  std::string name;
  int index = 0;
  MacAddress mac{};
  std::uint32_t mtu = 0;
  std::vector<Ipv4Address> addresses;  // The kernel's, sorted. Empty unless the attachment is routed.
  std::uint32_t vlan_tag = 0;          // From make_vlan_tag(), or 0 if it is no VLAN interface.
  std::string bond_name;               // Empty if its devices are in no bond.
  std::vector<Device> devices;
  bool operator==(const Interface&) const = default;
};

// Throws InputError if there is no such interface.
int find_interface_index(const std::string& name);

// These two throw InputError, with the command that corrects it, if the port cannot use the interface. For
// what a network manager may not have done yet, they throw std::runtime_error, after which systemd restarts a
// node: the interface is missing or down, or lacks its address or members.
Interface read_interface(const std::string& name);
void check_interface(const Interface& interface, const XdpSettings& settings, std::uint32_t worker_count,
                     std::uint32_t required_mtu);

// Throws InputError unless the kernel has IPv6 on the interface, and on new ones such as the announcer's.
void check_ipv6(const std::string& name);

// Sets net.ipv4.conf.NAME.forwarding to 0 if it is not. The kernel gets the interface's traffic once this
// process has ended, and would forward it untranslated and unfiltered. Throws std::runtime_error if that
// fails.
void disable_kernel_forwarding(const std::string& name);

// Sets net.ipv4.conf.NAME.arp_ignore to 1 if it is 0. Otherwise the kernel answers there for the addresses of
// other interfaces, whose packets would then go to the workers. Logs a failure. Returns whether it has
// changed the setting.
bool restrict_kernel_arp(const std::string& name);

// Throws InputError unless the device's RSS table keeps flows off its last queue, which is to have no socket.
void check_control_queue(const Device& device);

// The entries of each of the NIC's own receive rings, or 0 if the driver does not tell.
std::uint32_t read_nic_ring_size(const Device& device);

// The members of a bond on which it transmits now.
std::vector<std::string> list_active_members(const std::string& bond_name);

}  // namespace ftnat::port
