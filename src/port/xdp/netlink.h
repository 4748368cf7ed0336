// Owners of libnl's objects, and its errors as exceptions.
#pragma once

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netlink/cache.h>
#include <netlink/netlink.h>

#include <memory>
#include <stdexcept>

#include "base/address.h"
#include "base/errors.h"

namespace ftnat::port {

struct NetlinkDeleter {
  void operator()(nl_sock* socket) const { nl_socket_free(socket); }
  void operator()(nl_cache* cache) const { nl_cache_free(cache); }
  void operator()(nl_addr* address) const { nl_addr_put(address); }
  // A link, a route or a neighbour.
  void operator()(void* object) const { nl_object_put(static_cast<nl_object*>(object)); }
};

template <class Object>
using NetlinkPointer = std::unique_ptr<Object, NetlinkDeleter>;

inline void check_netlink_call(int result, std::string_view operation) {
  if (result < 0) throw std::runtime_error(fmt::format("{}: {}", operation, nl_geterror(result)));
}

inline NetlinkPointer<nl_sock> open_netlink_socket() {
  NetlinkPointer<nl_sock> socket(nl_socket_alloc());
  check_system_call(socket ? nl_connect(socket.get(), NETLINK_ROUTE) : -1, "opening a netlink socket");
  return socket;
}

// Calls visit_object(Object*) for each element, and frees `cache`.
template <class Object>
void consume_cache(nl_cache* cache, const auto& visit_object) {
  const NetlinkPointer<nl_cache> owner(cache);
  for (nl_object* object = nl_cache_get_first(cache); object != nullptr; object = nl_cache_get_next(object))
    visit_object(reinterpret_cast<Object*>(object));
}

// 0.0.0.0 unless `address` is an IPv4 address.
inline Ipv4Address convert_netlink_address(const nl_addr* address) {
  if (address == nullptr || nl_addr_get_len(address) != sizeof(Ipv4Address)) return {};
  return {ntohl(
      load_unaligned<std::uint32_t>(static_cast<const std::uint8_t*>(nl_addr_get_binary_addr(address))))};
}

inline NetlinkPointer<nl_addr> build_netlink_address(const Ipv4Prefix& prefix) {
  const std::uint32_t bytes = htonl(prefix.address.value);
  NetlinkPointer<nl_addr> address(nl_addr_build(AF_INET, &bytes, sizeof bytes));
  nl_addr_set_prefixlen(address.get(), prefix.length);
  return address;
}

}  // namespace ftnat::port
