// IPv4 socket helpers for the peer links and the tunnel. Every socket is non-blocking.
#pragma once

#include <netinet/in.h>
#include <poll.h>

#include "base/address.h"
#include "base/file_descriptor.h"

namespace ftnat {

// The least time between two log messages about one cause that the network can repeat.
constexpr MonotonicNs kSocketLogIntervalNs = 10 * kSecondNs;

// An address as configured: a host name or an IPv4 address, and a port.
struct HostPort {
  std::string host;
  std::uint16_t port = 0;
  bool operator==(const HostPort&) const = default;
};

std::string to_string(const HostPort& address);

// May block on DNS.
std::optional<Endpoint> resolve_endpoint(const HostPort& address);
// What a process that others reach at `address` binds: the address itself if it is a loopback address,
// otherwise 0.0.0.0, because a host may know itself by another address than its peers do.
Endpoint get_listen_endpoint(const HostPort& address);
// Whether `address` is one of this host's. Sends nothing.
bool is_own_address(Ipv4Address address);

sockaddr_in to_socket_address(const Endpoint& endpoint);
Endpoint to_endpoint(const sockaddr_in& address);

// `type` is SOCK_STREAM or SOCK_DGRAM. Throws std::system_error.
FileDescriptor create_socket(int type);
FileDescriptor create_bound_socket(int type, const Endpoint& endpoint);
Endpoint get_local_endpoint(const FileDescriptor& socket);
// Ignores failure.
void set_socket_option(const FileDescriptor& socket, int level, int name, int value);

// Ignores failure.
void send_datagram_to(const FileDescriptor& socket, Bytes datagram, const Endpoint& destination);

struct ReceivedDatagram {
  Bytes bytes;  // In the caller's buffer; cut to its size.
  Endpoint source;
};
std::optional<ReceivedDatagram> receive_datagram(const FileDescriptor& socket, MutableBytes buffer);

// Whether errno says that a non-blocking call should be repeated later.
inline bool is_transient_error() { return errno == EAGAIN || errno == EINTR; }

// ppoll(). Returns whether any descriptor is ready.
bool wait_for_events(std::span<pollfd> descriptors, MonotonicNs timeout_ns);

}  // namespace ftnat
