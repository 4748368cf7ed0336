#include "port/xdp/interface.h"

#include <fmt/format.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>

#include "base/errors.h"
#include "base/file_descriptor.h"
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
template <class... Values>
void require_property(bool is_met, const std::string& name, const char* correction, const Values&... values) {
  if (is_met) return;
  throw InputError(
      fmt::format("interface {} {}", name, fmt::format(fmt::runtime(correction), name, values...)));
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

}  // namespace

int find_interface_index(const std::string& name) {
  const unsigned index = if_nametoindex(name.c_str());
  require_property(index != 0, name, "does not exist; `ip link` lists the interfaces");
  return static_cast<int>(index);
}

Interface inspect_interface(const std::string& name, const XdpSettings& settings, std::uint32_t worker_count,
                            std::uint32_t required_mtu) {
  Interface interface { .name = name, .index = find_interface_index(name) };
  const sockaddr hardware = query_interface(name, SIOCGIFHWADDR).value().ifr_hwaddr;
  require_property(hardware.sa_family == ARPHRD_ETHER, name, "is not an Ethernet interface");
  std::copy_n(hardware.sa_data, interface.mac.size(), interface.mac.begin());
  require_property(interface.mac[0] != kTokenMacMarker || interface.mac[1] != settings.group_id, name,
                   "has a MAC address that starts with 0e:{1:02x}, like this group's token MACs; change the "
                   "address or group_id",
                   settings.group_id);
  // Not an InputError: a restart succeeds once the network manager or the operator has brought it up.
  if ((query_interface(name, SIOCGIFFLAGS).value().ifr_flags & IFF_UP) == 0)
    throw std::runtime_error(fmt::format("interface {0} is down; run `ip link set {0} up`", name));
  require_property(!query_interface(name, SIOCGIFADDR), name,
                   "has an IPv4 address, but ftnat takes all of its IPv4 traffic; use a dedicated interface, "
                   "or run `ip -4 address flush dev {0}`");
  interface.mtu = query_interface(name, SIOCGIFMTU).value().ifr_mtu;
  require_property(interface.mtu >= required_mtu && interface.mtu <= kMaxXdpMtu, name,
                   "has MTU {1}, and needs {2} (its MTU in [nat]) to {3}; run `ip link set {0} mtu {2}`",
                   interface.mtu, required_mtu, kMaxXdpMtu);
  interface.queue_count = get_queue_count(name);
  require_property(interface.queue_count >= worker_count && interface.queue_count <= kMaxQueueCount, name,
                   "has {1} queue(s), and needs {2} (worker_count) to {3}; run `ethtool -L {0} combined {2}` "
                   "(`rx {2} tx {2}` on a veth) or change worker_count",
                   interface.queue_count, worker_count, int{kMaxQueueCount});
  require_property(settings.vlans == std::vector{VlanTags{}} || !is_stripping_vlan_tags(name), name,
                   "removes VLAN tags before XDP sees them; run `ethtool -K {0} rxvlan off`");
  return interface;
}

}  // namespace ftnat::port
