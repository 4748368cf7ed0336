// Owners of libnl's objects, and its errors as exceptions.
#pragma once

#include <arpa/inet.h>
#include <fmt/format.h>
#include <netlink/cache.h>
#include <netlink/netlink.h>

#include <array>
#include <memory>
#include <stdexcept>

#include "base/errors.h"
#include "base/ipv6_address.h"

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

// These two return the zero address unless the input is an Address, which is Ipv4Address or Ipv6Address.
template <class Address>
Address convert_address_bytes(const void* data, std::size_t size_bytes) {
  if (size_bytes != sizeof(Address)) return {};
  const auto* bytes = static_cast<const std::uint8_t*>(data);
  if constexpr (std::is_same_v<Address, Ipv4Address>) {
    return {ntohl(load_unaligned<std::uint32_t>(bytes))};
  } else {
    return load_ipv6_address(bytes);
  }
}
template <class Address = Ipv4Address>
Address convert_netlink_address(const nl_addr* address) {
  if (address == nullptr) return {};
  return convert_address_bytes<Address>(nl_addr_get_binary_addr(address), nl_addr_get_len(address));
}

inline NetlinkPointer<nl_addr> build_netlink_address(const Ipv4Prefix& prefix) {
  const std::uint32_t bytes = htonl(prefix.address.value);
  NetlinkPointer<nl_addr> address(nl_addr_build(AF_INET, &bytes, sizeof bytes));
  nl_addr_set_prefixlen(address.get(), prefix.length);
  return address;
}

inline NetlinkPointer<nl_addr> build_netlink_address(const Ipv6Prefix& prefix) {
  std::array<std::uint8_t, sizeof prefix.address> bytes{};
  store_ipv6_address(bytes.data(), prefix.address);
  NetlinkPointer<nl_addr> address(nl_addr_build(AF_INET6, bytes.data(), bytes.size()));
  nl_addr_set_prefixlen(address.get(), prefix.length);
  return address;
}

}  // namespace ftnat::port
