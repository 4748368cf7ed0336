#include "attach/address_announcement.h"

#include <ifaddrs.h>
#include <net/ethernet.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <netinet/in.h>
#include <netpacket/packet.h>

#include <algorithm>
#include <map>
#include <memory>

#include "attach/segment/control_frame.h"
#include "base/errors.h"
#include "base/file_descriptor.h"

namespace ftnat::attach {

void announce_other_addresses(const std::array<port::Interface, 2>& traffic_interfaces) {
  const FileDescriptor sender(check_system_call(socket(AF_PACKET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                                "opening a packet socket, which needs CAP_NET_RAW"));
  ifaddrs* list = nullptr;
  check_system_call(getifaddrs(&list), "listing the interfaces' addresses");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(list, freeifaddrs);
  std::map<std::string, sockaddr_ll> links;
  std::multimap<std::string, Ipv4Address> addresses;
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    const std::string label = entry->ifa_name;  // NAME or NAME:SUFFIX.
    const std::string name = label.substr(0, label.find(':'));
    if (entry->ifa_addr == nullptr || (entry->ifa_flags & IFF_NOARP) != 0 ||
        std::ranges::count(traffic_interfaces, name, &port::Interface::name) != 0)
      continue;
    if (entry->ifa_addr->sa_family == AF_PACKET)
      links[name] = *reinterpret_cast<const sockaddr_ll*>(entry->ifa_addr);
    if (entry->ifa_addr->sa_family == AF_INET) {
      addresses.emplace(
          name, Ipv4Address{ntohl(reinterpret_cast<const sockaddr_in*>(entry->ifa_addr)->sin_addr.s_addr)});
    }
  }
  for (const auto& [name, address] : addresses) {
    sockaddr_ll& link = links[name];
    if (link.sll_hatype != ARPHRD_ETHER) continue;
    link.sll_protocol = htons(ETHERTYPE_ARP);
    const auto mac = load_unaligned<port::MacAddress>(link.sll_addr);
    const ControlFrame frame = build_arp_frame({kBroadcastMac, mac}, {true, mac, address, {}, address});
    sendto(sender.get(), frame.data(), count_frame_bytes({}, 0), 0, reinterpret_cast<const sockaddr*>(&link),
           sizeof link);
  }
}

}  // namespace ftnat::attach
