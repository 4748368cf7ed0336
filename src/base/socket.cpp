#include "base/socket.h"

#include <fmt/format.h>
#include <netdb.h>

#include "base/errors.h"

namespace ftnat {
namespace {

constexpr Ipv4Prefix kLoopbackPrefix{{0x7F000000}, 8};

}  // namespace

std::string to_string(const HostPort& address) { return fmt::format("{}:{}", address.host, address.port); }

std::optional<Endpoint> resolve_endpoint(const HostPort& address) {
  if (const auto literal = parse_address(address.host)) return Endpoint{*literal, address.port};
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_DGRAM};
  addrinfo* results = nullptr;
  if (getaddrinfo(address.host.c_str(), nullptr, &hints, &results) != 0) return std::nullopt;
  const Endpoint endpoint = to_endpoint(*reinterpret_cast<const sockaddr_in*>(results->ai_addr));
  freeaddrinfo(results);
  return Endpoint{endpoint.address, address.port};
}

Endpoint get_listen_endpoint(const HostPort& address) {
  const auto literal = parse_address(address.host == "localhost" ? "127.0.0.1" : address.host);
  return {literal && kLoopbackPrefix.contains(*literal) ? *literal : Ipv4Address{}, address.port};
}

// The route to an own address has that address as its source. bind() would accept any with ip_nonlocal_bind.
bool is_own_address(Ipv4Address address) {
  const FileDescriptor socket = create_socket(SOCK_DGRAM);
  const sockaddr_in destination = to_socket_address({address, 1});
  return kLoopbackPrefix.contains(address) ||
         (connect(socket.get(), reinterpret_cast<const sockaddr*>(&destination), sizeof destination) == 0 &&
          get_local_endpoint(socket).address == address);
}

sockaddr_in to_socket_address(const Endpoint& endpoint) {
  return {
      .sin_family = AF_INET, .sin_port = htons(endpoint.port), .sin_addr = {htonl(endpoint.address.value)}};
}

Endpoint to_endpoint(const sockaddr_in& address) {
  return {{ntohl(address.sin_addr.s_addr)}, ntohs(address.sin_port)};
}

FileDescriptor create_socket(int type) {
  return FileDescriptor(check_system_call(socket(AF_INET, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "socket"));
}

FileDescriptor create_bound_socket(int type, const Endpoint& endpoint) {
  FileDescriptor socket = create_socket(type);
  // UDP has no TIME_WAIT, and there the option would let two processes bind one port.
  if (type == SOCK_STREAM) set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  const sockaddr_in address = to_socket_address(endpoint);
  const std::string operation =
      fmt::format("cannot bind {} {}", type == SOCK_STREAM ? "TCP" : "UDP", to_string(endpoint));
  check_system_call(bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
                    operation);
  return socket;
}

Endpoint get_local_endpoint(const FileDescriptor& socket) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  check_system_call(getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size), "getsockname");
  return to_endpoint(address);
}

void set_socket_option(const FileDescriptor& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof value);
}

void send_datagram_to(const FileDescriptor& socket, Bytes datagram, const Endpoint& destination) {
  const sockaddr_in address = to_socket_address(destination);
  sendto(socket.get(), datagram.data(), datagram.size(), 0, reinterpret_cast<const sockaddr*>(&address),
         sizeof address);
}

std::optional<ReceivedDatagram> receive_datagram(const FileDescriptor& socket, MutableBytes buffer) {
  sockaddr_in address{};
  socklen_t address_size = sizeof address;
  const ssize_t size = recvfrom(socket.get(), buffer.data(), buffer.size(), 0,
                                reinterpret_cast<sockaddr*>(&address), &address_size);
  if (size < 0) return std::nullopt;
  return ReceivedDatagram{buffer.first(size), to_endpoint(address)};
}

bool wait_for_events(std::span<pollfd> descriptors, MonotonicNs timeout_ns) {
  timeout_ns = std::max<MonotonicNs>(timeout_ns, 0);
  const timespec timeout{timeout_ns / kSecondNs, (timeout_ns % kSecondNs).get_value()};
  return ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr) > 0;
}

}  // namespace ftnat
