#include "attach/routed/kernel_table.h"

#include <linux/nexthop.h>
#include <linux/rtnetlink.h>
#include <netlink/attr.h>
#include <netlink/msg.h>

#include <functional>

#include "port/xdp/netlink.h"

// libnl 3.7 has no nexthop objects, so this file parses the messages of rtnetlink(7).
namespace ftnat::attach {
namespace {

using MessageVisitor = std::function<void(nlmsghdr*)>;
using RouteAttributes = std::array<nlattr*, RTA_MAX + 1>;

// What a route or a nexthop object does with a packet. With neither member set, a lookup skips it.
template <class Prefix>
struct RouteTarget {
  std::vector<port::AddressOf<Prefix>> gateways;
  bool is_discard = false;
};

template <class Prefix>
struct DumpedRoute {
  Prefix prefix;
  RouteTarget<Prefix> target;
  std::uint32_t nexthop_id = 0;  // If not 0, that object is the target.
};

std::uint32_t read_word(const nlattr* attribute) { return attribute == nullptr ? 0 : nla_get_u32(attribute); }

template <class Prefix>
port::AddressOf<Prefix> read_address(const nlattr* attribute) {
  if (attribute == nullptr) return {};
  return port::convert_address_bytes<port::AddressOf<Prefix>>(nla_data(attribute), nla_len(attribute));
}

const rtmsg& get_route_header(nlmsghdr* message) { return *static_cast<const rtmsg*>(nlmsg_data(message)); }

RouteAttributes parse_route_attributes(nlmsghdr* message) {
  RouteAttributes attributes{};
  nlmsg_parse(message, sizeof(rtmsg), attributes.data(), RTA_MAX, nullptr);
  return attributes;
}

// No other table is consulted, so a throw route discards too.
bool is_discard_type(std::uint8_t type) {
  return type == RTN_BLACKHOLE || type == RTN_UNREACHABLE || type == RTN_PROHIBIT || type == RTN_THROW;
}

template <class Prefix>
void add_gateway(RouteTarget<Prefix>& target, const nlattr* gateway, unsigned hop_flags) {
  const auto address = read_address<Prefix>(gateway);
  if (address != port::AddressOf<Prefix>{} && (hop_flags & (RTNH_F_DEAD | RTNH_F_LINKDOWN)) == 0)
    target.gateways.push_back(address);
}

// The kernel applies the filters in `request`.
void dump_objects(int message_type, auto request, MessageVisitor visit_message) {
  const port::NetlinkPointer<nl_sock> socket = port::open_netlink_socket();
  const int enabled = 1;
  check_system_call(setsockopt(nl_socket_get_fd(socket.get()), SOL_NETLINK, NETLINK_GET_STRICT_CHK, &enabled,
                               sizeof enabled),
                    "enabling netlink's dump filters");
  const auto call_visitor = [](nl_msg* message, void* visitor) -> int {
    (*static_cast<MessageVisitor*>(visitor))(nlmsg_hdr(message));
    return NL_OK;
  };
  nl_socket_modify_cb(socket.get(), NL_CB_VALID, NL_CB_CUSTOM, call_visitor, &visit_message);
  port::check_netlink_call(nl_send_simple(socket.get(), message_type, NLM_F_DUMP, &request, sizeof request),
                           "requesting a netlink dump");
  // A table exists only once it has had a route.
  if (const int result = nl_recvmsgs_default(socket.get()); result != -NLE_OBJ_NOTFOUND)
    port::check_netlink_call(result, "reading a netlink dump");
}

template <class Prefix>
DumpedRoute<Prefix> parse_route(nlmsghdr* message, int interface_index) {
  const rtmsg& header = get_route_header(message);
  const RouteAttributes attributes = parse_route_attributes(message);
  DumpedRoute<Prefix> route{{read_address<Prefix>(attributes[RTA_DST]), header.rtm_dst_len}};
  if (header.rtm_tos != 0 || header.rtm_src_len != 0) return route;  // It applies only to some packets.
  route.target.is_discard = is_discard_type(header.rtm_type);
  if (header.rtm_type != RTN_UNICAST) return route;
  if (const nlattr* hops = attributes[RTA_MULTIPATH]) {
    int remaining_bytes = nla_len(hops);
    for (auto* hop = static_cast<rtnexthop*>(nla_data(hops));
         remaining_bytes >= int{sizeof *hop} && RTNH_OK(hop, remaining_bytes);
         remaining_bytes -= RTNH_ALIGN(hop->rtnh_len), hop = RTNH_NEXT(hop)) {
      if (hop->rtnh_ifindex != interface_index) continue;
      const auto* hop_attributes = reinterpret_cast<const nlattr*>(RTNH_DATA(hop));
      add_gateway(route.target, nla_find(hop_attributes, hop->rtnh_len - int{sizeof *hop}, RTA_GATEWAY),
                  hop->rtnh_flags);
    }
  } else if (attributes[RTA_OIF] == nullptr) {
    // With net.ipv4.nexthop_compat_mode = 1, the kernel has expanded the object instead.
    route.nexthop_id = read_word(attributes[RTA_NH_ID]);
  } else if (static_cast<int>(read_word(attributes[RTA_OIF])) == interface_index) {
    add_gateway(route.target, attributes[RTA_GATEWAY], header.rtm_flags);
  }
  return route;
}

// In the order of the kernel's lookup: for each prefix, the lowest metric comes first.
template <class Prefix>
std::vector<DumpedRoute<Prefix>> dump_routes(std::uint32_t table, int interface_index) {
  constexpr std::uint8_t kFamily = std::is_same_v<Prefix, Ipv4Prefix> ? AF_INET : AF_INET6;
  struct Request {
    rtmsg header;
    rtattr attribute;
    std::uint32_t table;
  };
  std::vector<DumpedRoute<Prefix>> routes;
  dump_objects(RTM_GETROUTE, Request{{.rtm_family = kFamily}, {RTA_LENGTH(sizeof table), RTA_TABLE}, table},
               [&](nlmsghdr* message) {
                 DumpedRoute<Prefix> route = parse_route<Prefix>(message, interface_index);
                 if (route.target.is_discard || !route.target.gateways.empty() || route.nexthop_id != 0)
                   routes.push_back(std::move(route));
               });
  return routes;
}

template <class Prefix>
using NexthopObjects = std::map<std::uint32_t, RouteTarget<Prefix>>;  // By ID.

template <class Prefix>
const RouteTarget<Prefix>& find_nexthop_object(const NexthopObjects<Prefix>& objects, std::uint32_t id) {
  const auto entry = objects.find(id);
  if (entry == objects.end())
    throw std::runtime_error(fmt::format("nexthop object {} was deleted during the dump", id));
  return entry->second;
}

template <class Prefix>
NexthopObjects<Prefix> dump_nexthop_objects(int interface_index) {
  NexthopObjects<Prefix> objects;
  std::vector<std::pair<std::uint32_t, std::uint32_t>> memberships;  // The IDs of a group and a member.
  dump_objects(RTM_GETNEXTHOP, nhmsg{}, [&](nlmsghdr* message) {
    std::array<nlattr*, NHA_MAX + 1> attributes{};
    nlmsg_parse(message, sizeof(nhmsg), attributes.data(), NHA_MAX, nullptr);
    const std::uint32_t id = read_word(attributes[NHA_ID]);
    RouteTarget<Prefix>& target = objects[id];
    target.is_discard = attributes[NHA_BLACKHOLE] != nullptr;
    if (const nlattr* group = attributes[NHA_GROUP]) {
      for (const nexthop_grp& member :
           std::span(static_cast<const nexthop_grp*>(nla_data(group)), nla_len(group) / sizeof(nexthop_grp)))
        memberships.emplace_back(id, member.id);
    } else if (static_cast<int>(read_word(attributes[NHA_OIF])) == interface_index) {
      add_gateway(target, attributes[NHA_GATEWAY], static_cast<const nhmsg*>(nlmsg_data(message))->nh_flags);
    }
  });
  // The kernel allows no nested groups, and a blackhole only as a group's single member.
  for (const auto& [group_id, member_id] : memberships) {
    const RouteTarget<Prefix>& member = find_nexthop_object(objects, member_id);
    RouteTarget<Prefix>& group = objects[group_id];
    group.is_discard = member.is_discard;
    group.gateways.insert(group.gateways.end(), member.gateways.begin(), member.gateways.end());
  }
  return objects;
}

}  // namespace

template <class Prefix>
port::BasicRoutes<Prefix> read_kernel_table(std::uint32_t table, int interface_index) {
  const std::vector<DumpedRoute<Prefix>> dumped_routes = dump_routes<Prefix>(table, interface_index);
  const bool needs_objects = std::ranges::any_of(
      dumped_routes, [](const DumpedRoute<Prefix>& route) { return route.nexthop_id != 0; });
  const auto objects =
      needs_objects ? dump_nexthop_objects<Prefix>(interface_index) : NexthopObjects<Prefix>{};
  port::BasicRoutes<Prefix> routes;
  for (const DumpedRoute<Prefix>& route : dumped_routes) {
    const RouteTarget<Prefix>& target =
        route.nexthop_id == 0 ? route.target : find_nexthop_object(objects, route.nexthop_id);
    if (target.is_discard || !target.gateways.empty()) routes.emplace(route.prefix, target.gateways);
  }
  return routes;
}

template port::BasicRoutes<Ipv4Prefix> read_kernel_table<Ipv4Prefix>(std::uint32_t, int);
template port::BasicRoutes<Ipv6Prefix> read_kernel_table<Ipv6Prefix>(std::uint32_t, int);

// The kernel reports no route that it removes with an address, a link or a nexthop object, so all of their
// events count. The announcer's routes have no gateway, and change in thousands.
bool can_change_kernel_table(nlmsghdr* event, std::uint32_t table) {
  if (event->nlmsg_type != RTM_NEWROUTE && event->nlmsg_type != RTM_DELROUTE) return true;
  const RouteAttributes attributes = parse_route_attributes(event);
  if (read_word(attributes[RTA_TABLE]) != table) return false;
  return (event->nlmsg_flags & NLM_F_REPLACE) != 0 || is_discard_type(get_route_header(event).rtm_type) ||
         attributes[RTA_GATEWAY] != nullptr || attributes[RTA_MULTIPATH] != nullptr ||
         attributes[RTA_NH_ID] != nullptr;
}

}  // namespace ftnat::attach
