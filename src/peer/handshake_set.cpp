#include "peer/handshake_set.h"

#include <netinet/tcp.h>

#include <algorithm>

#include "base/clock.h"

namespace ftnat::peer {
namespace {

constexpr std::size_t kMaxPendingCount = 64;
constexpr MonotonicNs kMaxDialIntervalNs = 50 * kMillisecondNs;

bool write_output(PendingConnection& connection) {
  std::vector<std::uint8_t>& output = connection.handshake.get_output();
  if (output.empty()) return true;
  const ssize_t size = send(connection.socket.get(), output.data(), output.size(), MSG_NOSIGNAL);
  if (size < 0) return is_transient_error();
  output.erase(output.begin(), output.begin() + size);
  return true;
}

// One bounded read, of no byte beyond the handshake. Returns false if the connection has failed.
bool transfer_bytes(PendingConnection& connection) {
  std::array<std::uint8_t, 4096> buffer;
  if (!connection.handshake.is_finished()) {
    const ssize_t size = recv(connection.socket.get(), buffer.data(), buffer.size(), MSG_PEEK);
    if (size < 0 && is_transient_error()) return write_output(connection);
    if (size <= 0) return false;
    const std::size_t consumed_bytes = connection.handshake.consume_input(Bytes(buffer).first(size));
    recv(connection.socket.get(), buffer.data(), consumed_bytes, 0);
  }
  return write_output(connection);
}

}  // namespace

void HandshakeSet::add_connection(FileDescriptor socket, const Endpoint& remote, Handshake handshake) {
  if (connections_.size() == kMaxPendingCount) {
    connections_.erase(std::ranges::min_element(
        connections_, {}, [](const PendingConnection& other) { return other.handshake.get_state(); }));
  }
  set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // Packets wait for this connection. BBR, if it is the default, paces a burst at the rate that it last saw,
  // and cuts the window to four segments for 200 ms every 10 s. Linux always allows Reno.
  constexpr std::string_view kCongestionControl = "reno";
  setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, kCongestionControl.data(), kCongestionControl.size());
  connections_.push_back({std::move(socket), remote, std::move(handshake), get_monotonic_ns()});
}

bool is_loopback_address(Ipv4Address address) { return address.value >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET; }

void limit_segment_size(const FileDescriptor& socket, Ipv4Address destination) {
  constexpr int kMaxSegmentBytes = 1460;
  if (!is_loopback_address(destination)) set_socket_option(socket, IPPROTO_TCP, TCP_MAXSEG, kMaxSegmentBytes);
}

void HandshakeSet::dial_peer(Ipv4Address source, const Endpoint& destination, Handshake handshake) {
  FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // A node that restarts can then bind its port even if this socket happened to take it as its source port.
  set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  set_socket_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
  limit_segment_size(socket, destination.address);
  const sockaddr_in local = to_socket_address({source, 0});
  const sockaddr_in remote = to_socket_address(destination);
  if (bind(socket.get(), reinterpret_cast<const sockaddr*>(&local), sizeof local) != 0) return;
  if (connect(socket.get(), reinterpret_cast<const sockaddr*>(&remote), sizeof remote) == 0 ||
      errno == EINPROGRESS) {
    add_connection(std::move(socket), destination, std::move(handshake));
  }
}

std::vector<pollfd> HandshakeSet::wait_for_sockets(MonotonicNs timeout_ns, int other_descriptor) {
  std::vector<pollfd> descriptors;
  for (PendingConnection& connection : connections_) {
    const short events = connection.handshake.get_output().empty() ? POLLIN : POLLIN | POLLOUT;
    descriptors.push_back({connection.socket.get(), events});
  }
  descriptors.push_back({other_descriptor, POLLIN});
  wait_for_events(descriptors, timeout_ns);
  return descriptors;
}

std::optional<PendingConnection> HandshakeSet::advance_handshakes(MonotonicNs timeout_ns,
                                                                  int other_descriptor) {
  const std::vector<pollfd> descriptors = wait_for_sockets(timeout_ns, other_descriptor);
  const MonotonicNs now_ns = get_monotonic_ns();
  auto descriptor = descriptors.begin();
  for (auto connection = connections_.begin(); connection != connections_.end(); ++descriptor) {
    if (now_ns - connection->start_ns > kHandshakeTimeoutNs ||
        (descriptor->revents != 0 && !transfer_bytes(*connection))) {
      connection = connections_.erase(connection);
    } else if (connection->handshake.is_finished() && connection->handshake.get_output().empty()) {
      PendingConnection finished = std::move(*connection);
      connections_.erase(connection);
      return finished;
    } else {
      ++connection;
    }
  }
  return std::nullopt;
}

void dial_until(Ipv4Address source, const Endpoint& destination, MonotonicNs interval_ns,
                const std::function<Handshake()>& create_handshake,
                const std::function<bool(std::optional<PendingConnection>)>& is_done) {
  HandshakeSet handshakes;
  MonotonicNs last_dial_ns = 0;
  const auto get_next_dial_ns = [&] {
    const int pending_count = std::max(handshakes.get_pending_count(), 1);
    return last_dial_ns + std::min(interval_ns * pending_count, kMaxDialIntervalNs);
  };
  while (true) {
    const MonotonicNs now_ns = get_monotonic_ns();
    if (now_ns >= get_next_dial_ns()) {
      last_dial_ns = now_ns;
      handshakes.dial_peer(source, destination, create_handshake());
    }
    if (is_done(handshakes.advance_handshakes(get_next_dial_ns() - now_ns))) return;
  }
}

}  // namespace ftnat::peer
