// Adds and removes routes to one device, with many netlink messages in each system call.
#pragma once

#include <span>
#include <variant>
#include <vector>

#include "attach/routed/metric_policy.h"
#include "port/xdp/netlink.h"

namespace ftnat::attach {

struct AnnouncedRoute {
  std::uint32_t table = 0;
  std::variant<Ipv4Prefix, Ipv6Prefix> prefix;
  RouteMetric metric = RouteMetric::kNoRoutes;
  auto operator<=>(const AnnouncedRoute&) const = default;
};

class RouteWriter {
 public:
  static constexpr std::size_t kMaxBatchSize = 64;  // The socket's buffer has room for an error for each.

  // IPv6 routes have no realm.
  RouteWriter(int device_index, std::uint32_t realm);

  // Writes at most kMaxBatchSize routes, in order, and returns how many have changed the kernel's tables.
  // Throws std::runtime_error if the kernel refuses one; it may have written any of the others.
  std::size_t write_batch(std::span<const AnnouncedRoute> routes, bool is_added);
  // The nlmsg_pid of the kernel's notifications of these changes.
  [[nodiscard]] std::uint32_t get_port_id() const { return nl_socket_get_local_port(socket_.get()); }

 private:
  void append_request(const AnnouncedRoute& route, bool is_added, std::uint32_t sequence);

  const int device_index_;
  const std::uint32_t realm_;
  const port::NetlinkPointer<nl_sock> socket_ = port::open_netlink_socket();
  std::vector<std::uint8_t> requests_;
  std::uint32_t next_sequence_ = 0;
};

}  // namespace ftnat::attach
