#include "attach/routed/route_writer.h"

#include <netlink/msg.h>
#include <netlink/route/route.h>

namespace ftnat::attach {

RouteWriter::RouteWriter(int device_index, std::uint32_t realm) : device_index_(device_index), realm_(realm) {
  constexpr int kBufferBytes = kMaxBatchSize * 2048;
  port::check_netlink_call(nl_socket_set_buffer_size(socket_.get(), kBufferBytes, kBufferBytes),
                           "sizing a netlink socket's buffers");
}

void RouteWriter::append_request(const AnnouncedRoute& route, bool is_added, std::uint32_t sequence) {
  const port::NetlinkPointer<rtnl_route> object(rtnl_route_alloc());
  rtnl_route_set_table(object.get(), route.table);
  rtnl_route_set_dst(
      object.get(),
      std::visit([](const auto& prefix) { return port::build_netlink_address(prefix); }, route.prefix).get());
  // With the scope of a link, the kernel would resolve the gateways of other routes through this one.
  rtnl_route_set_scope(object.get(), RT_SCOPE_UNIVERSE);
  rtnl_route_set_priority(object.get(), static_cast<std::uint32_t>(route.metric));
  rtnl_nexthop* hop = rtnl_route_nh_alloc();
  rtnl_route_nh_set_ifindex(hop, device_index_);
  if (std::holds_alternative<Ipv4Prefix>(route.prefix)) rtnl_route_nh_set_realms(hop, realm_);
  rtnl_route_add_nexthop(object.get(), hop);
  nl_msg* message = nullptr;
  port::check_netlink_call(
      (is_added ? rtnl_route_build_add_request : rtnl_route_build_del_request)(object.get(), 0, &message),
      "building a route message");
  const std::unique_ptr<nl_msg, decltype(&nlmsg_free)> owner(message, nlmsg_free);
  nlmsghdr* header = nlmsg_hdr(message);
  header->nlmsg_flags |= NLM_F_REQUEST;
  header->nlmsg_seq = sequence;
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(header);
  requests_.insert(requests_.end(), bytes, bytes + NLMSG_ALIGN(header->nlmsg_len));
}

// The kernel handles the requests within the send call. Without NLM_F_ACK it answers only those that fail.
std::size_t RouteWriter::write_batch(std::span<const AnnouncedRoute> routes, bool is_added) {
  FTNAT_ASSERT(routes.size() <= kMaxBatchSize);
  if (routes.empty()) return 0;
  const std::uint32_t first_sequence = next_sequence_;
  requests_.clear();
  for (const AnnouncedRoute& route : routes) append_request(route, is_added, next_sequence_++);
  port::check_netlink_call(nl_sendto(socket_.get(), requests_.data(), requests_.size()), "writing routes");
  std::size_t changed_count = routes.size();
  struct {
    nlmsghdr header;
    nlmsgerr body;
  } answer{};
  while (recv(nl_socket_get_fd(socket_.get()), &answer, sizeof answer, MSG_DONTWAIT) >= 0) {
    // An earlier batch that failed has left its other answers.
    const std::uint32_t index = answer.header.nlmsg_seq - first_sequence;
    if (answer.header.nlmsg_type != NLMSG_ERROR || index >= routes.size()) continue;
    if (answer.body.error != (is_added ? -EEXIST : -ESRCH)) {
      throw std::system_error(-answer.body.error, std::generic_category(),
                              fmt::format("{} {}", is_added ? "adding" : "removing",
                                          std::visit([](const auto& prefix) { return to_string(prefix); },
                                                     routes[index].prefix)));
    }
    --changed_count;
  }
  check_system_call(errno == EAGAIN ? 0 : -1, "reading the answers to route changes");
  return changed_count;
}

}  // namespace ftnat::attach
