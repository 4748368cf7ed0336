#include "port/xdp/interface.h"

#include <fmt/format.h>
#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
// These conflict with <net/if.h> if they precede it.
#include <linux/if_bonding.h>
#include <netlink/route/link/inet.h>
#include <netlink/route/link/vlan.h>

#include <algorithm>
#include <fstream>

#include "base/errors.h"
#include "base/file_descriptor.h"
#include "base/logging.h"
#include "port/xdp/netlink.h"
#include "port/xdp/wire_format.h"

namespace ftnat::port {
namespace {

// Empty if the interface has no such property.
std::optional<ifreq> query_interface(const std::string& name, unsigned long request, void* data = nullptr) {
  const FileDescriptor descriptor(check_system_call(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket"));
  ifreq result{};
  name.copy(result.ifr_name, IFNAMSIZ - 1);
  result.ifr_data = static_cast<char*>(data);
  if (ioctl(descriptor.get(), request, &result) < 0) return std::nullopt;
  return result;
}

// `correction` may name the interface as {0}, and `values` from {1} on.
template <class Error = InputError, class... Values>
void require_property(bool is_met, const std::string& name, const char* correction, const Values&... values) {
  if (is_met) return;
  throw Error(fmt::format("interface {} {}", name, fmt::format(fmt::runtime(correction), name, values...)));
}

std::uint32_t get_queue_count(const std::string& name) {
  ethtool_channels channels{.cmd = ETHTOOL_GCHANNELS};
  if (!query_interface(name, SIOCETHTOOL, &channels)) return 1;  // A driver without channels has one queue.
  require_property(channels.rx_count <= channels.tx_count, name,
                   "has more receive queues than transmit queues; run `ethtool -L {0} rx {1}`",
                   channels.tx_count);
  return channels.combined_count + channels.rx_count;
}

bool is_stripping_vlan_tags(const std::string& name) {
  ethtool_value flags{.cmd = ETHTOOL_GFLAGS};
  return query_interface(name, SIOCETHTOOL, &flags) && (flags.data & ETH_FLAG_RXVLAN) != 0;
}

// Empty if `name` is no bond.
std::vector<ifslave> list_bond_members(const std::string& name) {
  std::vector<ifslave> members;
  for (ifslave member{}; !name.empty() && query_interface(name, SIOCBONDSLAVEINFOQUERY, &member);
       ++member.slave_id)
    members.push_back(member);
  return members;
}

std::vector<Ipv4Address> list_addresses(const std::string& name) {
  ifaddrs* list = nullptr;
  check_system_call(getifaddrs(&list), "listing the interfaces' addresses");
  std::vector<Ipv4Address> addresses;
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr != nullptr && entry->ifa_addr->sa_family == AF_INET &&
        (entry->ifa_name + std::string(":")).starts_with(name + ":"))  // A label is NAME:SUFFIX.
      addresses.push_back({ntohl(reinterpret_cast<const sockaddr_in*>(entry->ifa_addr)->sin_addr.s_addr)});
  }
  freeifaddrs(list);
  std::ranges::sort(addresses);
  return addresses;
}

// By `index`, or by `name` if that is 0.
NetlinkPointer<rtnl_link> find_link(int index, const std::string& name) {
  rtnl_link* link = nullptr;
  rtnl_link_get_kernel(open_netlink_socket().get(), index, index == 0 ? name.c_str() : nullptr, &link);
  require_property<std::runtime_error>(link != nullptr, name,
                                       "does not exist; `ip link` lists the interfaces");
  return NetlinkPointer<rtnl_link>(link);
}

// Sets vlan_tag, bond_name and devices.
void find_devices(NetlinkPointer<rtnl_link> link, Interface& interface) {
  if (rtnl_link_is_vlan(link.get()) != 0) {
    interface.vlan_tag =
        make_vlan_tag(ntohs(rtnl_link_vlan_get_protocol(link.get())), rtnl_link_vlan_get_id(link.get()));
    std::int32_t namespace_id = 0;
    require_property(rtnl_link_get_link_netnsid(link.get(), &namespace_id) < 0, interface.name,
                     "has its parent in another network namespace");
    link = find_link(rtnl_link_get_link(link.get()), interface.name);
    require_property(rtnl_link_is_vlan(link.get()) == 0, interface.name,
                     "has two VLAN tags; name its parent, and list the inner ID in datapath.xdp.vlans");
  }
  const auto add_device = [&](const std::string& name) {
    interface.devices.push_back(
        {name, rtnl_link_get_ifindex(find_link(0, name).get()), get_queue_count(name)});
  };
  const char* type = rtnl_link_get_type(link.get());
  if (type == nullptr || type != std::string_view("bond")) return add_device(rtnl_link_get_name(link.get()));
  interface.bond_name = rtnl_link_get_name(link.get());
  for (const ifslave& member : list_bond_members(interface.bond_name)) add_device(member.slave_name);
  require_property<std::runtime_error>(!interface.devices.empty(), interface.bond_name, "has no member");
}

void check_addresses(const Interface& interface, AttachmentKind attachment) {
  if (attachment == AttachmentKind::kSegment) {
    return require_property(interface.addresses.empty(), interface.name,
                            "has an IPv4 address, but ftnat takes all of its IPv4 traffic; use a dedicated "
                            "interface, or run `ip -4 address flush dev {0}`");
  }
  require_property<std::runtime_error>(
      !interface.addresses.empty() && interface.addresses.size() <= kMaxHostAddressCount, interface.name,
      "has {1} IPv4 addresses, and the routed attachment needs 1 to {2}", interface.addresses.size(),
      int{kMaxHostAddressCount});
}

}  // namespace

int find_interface_index(const std::string& name) {
  const unsigned index = if_nametoindex(name.c_str());
  require_property(index != 0, name, "does not exist; `ip link` lists the interfaces");
  return static_cast<int>(index);
}

Interface read_interface(const std::string& name) {
  NetlinkPointer<rtnl_link> link = find_link(0, name);
  require_property(rtnl_link_get_arptype(link.get()) == ARPHRD_ETHER, name, "is not an Ethernet interface");
  const auto* mac = static_cast<const std::uint8_t*>(nl_addr_get_binary_addr(rtnl_link_get_addr(link.get())));
  Interface result{name, rtnl_link_get_ifindex(link.get()), load_unaligned<MacAddress>(mac),
                   rtnl_link_get_mtu(link.get()), list_addresses(name)};
  find_devices(std::move(link), result);
  return result;
}

void check_interface(const Interface& interface, const XdpSettings& settings, std::uint32_t worker_count,
                     std::uint32_t required_mtu) {
  const std::string& name = interface.name;
  const std::uint8_t marker = interface.mac[0];
  require_property(
      interface.mac[1] != settings.group_id ||
          (marker != kTokenMacMarker && marker != kVirtualTokenMacMarker && marker != kVirtualMacMarker),
      name,
      "has a MAC address that starts with {1:02x}:{2:02x}, like this group's token MACs; change the "
      "address or group_id",
      marker, settings.group_id);
  require_property<std::runtime_error>((rtnl_link_get_flags(find_link(0, name).get()) & IFF_UP) != 0, name,
                                       "is down; run `ip link set {0} up`");
  check_addresses(interface, settings.attachment);
  require_property(interface.mtu >= required_mtu, name,
                   "has MTU {1}, and needs {2} (its MTU in [nat]) or more; run `ip link set {0} mtu {2}`",
                   interface.mtu, required_mtu);
  const bool has_tags = interface.vlan_tag != 0 || settings.vlans != std::vector{VlanTags{}};
  for (const Device& device : interface.devices) {
    require_property(device.queue_count >= worker_count && device.queue_count <= kMaxQueueCount, device.name,
                     "has {1} queue(s), and needs {2} (worker_count, and any control queue) to {3}; run "
                     "`ethtool -L {0} combined {2}` "
                     "(`rx {2} tx {2}` on a veth) or change worker_count",
                     device.queue_count, worker_count, int{kMaxQueueCount});
    require_property(!has_tags || !is_stripping_vlan_tags(device.name), device.name,
                     "removes VLAN tags before XDP sees them; run `ethtool -K {0} rxvlan off`");
  }
}

void check_ipv6(const std::string& name) {
  for (const std::string& directory : {name, std::string("default")}) {
    int is_disabled = 1;
    std::ifstream(fmt::format("/proc/sys/net/ipv6/conf/{}/disable_ipv6", directory)) >> is_disabled;
    if (is_disabled == 0) continue;
    throw InputError(fmt::format(
        "[nat64] needs IPv6 in the kernel; run `sysctl net/ipv6/conf/{}/disable_ipv6=0`", directory));
  }
}

void disable_kernel_forwarding(const std::string& name) {
  constexpr unsigned kForwardingId =
      1;  // IPV4_DEVCONF_FORWARDING. <linux/ip.h> conflicts with <netinet/ip.h>.
  const NetlinkPointer<rtnl_link> link = find_link(0, name);
  std::uint32_t is_forwarding = 1;
  rtnl_link_inet_get_conf(link.get(), kForwardingId, &is_forwarding);
  if (is_forwarding == 0) return;
  const std::string operation = fmt::format("setting net.ipv4.conf.{}.forwarding to 0", name);
  const NetlinkPointer<rtnl_link> change(rtnl_link_alloc());
  check_netlink_call(rtnl_link_inet_set_conf(change.get(), kForwardingId, 0), operation);
  check_netlink_call(rtnl_link_change(open_netlink_socket().get(), link.get(), change.get(), 0), operation);
  log_warning(
      "{}, since the kernel would forward untranslated packets while ftnat does not run; make that setting "
      "persistent",
      operation);
}

bool restrict_kernel_arp(const std::string& name) {
  constexpr unsigned kArpIgnoreId = 19;  // IPV4_DEVCONF_ARP_IGNORE.
  const NetlinkPointer<rtnl_link> link = find_link(0, name);
  std::uint32_t mode = 0;
  rtnl_link_inet_get_conf(link.get(), kArpIgnoreId, &mode);
  if (mode != 0) return false;
  const NetlinkPointer<rtnl_link> change(rtnl_link_alloc());
  if (rtnl_link_inet_set_conf(change.get(), kArpIgnoreId, 1) < 0 ||
      rtnl_link_change(open_netlink_socket().get(), link.get(), change.get(), 0) < 0) {
    log_warning("cannot set net.ipv4.conf.{}.arp_ignore to 1", name);
    return false;
  }
  return true;
}

void check_control_queue(const Device& device) {
  ethtool_rxfh_indir size_request{.cmd = ETHTOOL_GRXFHINDIR};
  const auto read_table = [&](void* request) {
    require_property(query_interface(device.name, SIOCETHTOOL, request).has_value(), device.name,
                     "has no RSS table that could keep flows off its control queue; set "
                     "datapath.xdp.control_queue = false");
  };
  read_table(&size_request);
  constexpr std::size_t kHeaderWordCount = sizeof size_request / sizeof(std::uint32_t);
  std::vector<std::uint32_t> request = {ETHTOOL_GRXFHINDIR, size_request.size};
  request.resize(kHeaderWordCount + size_request.size);
  read_table(request.data());
  const std::uint32_t control_queue = device.queue_count - 1;
  require_property(std::ranges::count(std::span(request).subspan(kHeaderWordCount), control_queue) == 0,
                   device.name, "hashes flows to its control queue, {1}; run `ethtool -X {0} equal {1}`",
                   control_queue);
}

std::uint32_t read_nic_ring_size(const Device& device) {
  ethtool_ringparam rings{.cmd = ETHTOOL_GRINGPARAM};
  return query_interface(device.name, SIOCETHTOOL, &rings) ? rings.rx_pending : 0;
}

std::vector<std::string> list_active_members(const std::string& bond_name) {
  std::vector<std::string> names;
  for (const ifslave& member : list_bond_members(bond_name)) {
    if (member.link == BOND_LINK_UP && member.state == BOND_STATE_ACTIVE)
      names.emplace_back(member.slave_name);
  }
  return names;
}

}  // namespace ftnat::port
