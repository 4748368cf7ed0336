// Forwards TCP connections and UDP datagrams from a loopback address of its own, and records their bytes.
#pragma once

#include <deque>
#include <thread>

#include "base/clock.h"
#include "tests/base/free_port.h"

namespace ftnat::peer {

class RecordingRelay {
 public:
  // `tcp_delay_ns` applies to each direction.
  explicit RecordingRelay(const HostPort& target, HostPort address = find_free_address(),
                          MonotonicNs tcp_delay_ns = 0)
      : target_(get_listen_endpoint(target)), address_(std::move(address)), tcp_delay_ns_(tcp_delay_ns) {
    listen(listener_.get(), SOMAXCONN);
    thread_ = std::jthread([this](const std::stop_token& stop_token) {
      while (!stop_token.stop_requested()) {
        if (!forward_input()) wait_for_events({}, 100'000);
      }
    });
  }

  [[nodiscard]] const HostPort& get_address() const { return address_; }

  // Stops the relay and returns all that has passed.
  std::string finish_recording() {
    thread_ = {};
    return recording_;
  }

 private:
  struct Segment {
    MonotonicNs due_ns;
    int destination;
    std::string bytes;  // Empty for the end of the stream.
  };

  bool forward_input() {
    if (FileDescriptor client(accept(listener_.get(), nullptr, nullptr)); client.is_open()) {
      FileDescriptor server(socket(AF_INET, SOCK_STREAM, 0));
      const sockaddr_in source = to_socket_address({get_listen_endpoint(address_).address, 0});
      const sockaddr_in address = to_socket_address(target_);
      if (bind(server.get(), reinterpret_cast<const sockaddr*>(&source), sizeof source) == 0 &&
          connect(server.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) {
        sockets_.push_back(std::move(client));
        sockets_.push_back(std::move(server));
      }
    }
    const std::size_t recorded_bytes = recording_.size();
    std::array<std::uint8_t, 4096> buffer;
    if (const auto datagram = receive_datagram(datagram_socket_, buffer)) {
      recording_.append(datagram->bytes.begin(), datagram->bytes.end());
      send_datagram_to(datagram_socket_, datagram->bytes, target_);
    }
    for (std::size_t index = 0; index < sockets_.size(); ++index) {
      const ssize_t size = recv(sockets_[index].get(), buffer.data(), buffer.size(), MSG_DONTWAIT);
      if (size < 0) continue;
      segments_.push_back({get_monotonic_ns() + tcp_delay_ns_, sockets_[index ^ 1].get(),
                           std::string(buffer.begin(), buffer.begin() + size)});
      recording_ += segments_.back().bytes;
    }
    for (; !segments_.empty() && segments_.front().due_ns <= get_monotonic_ns(); segments_.pop_front()) {
      const Segment& segment = segments_.front();
      send(segment.destination, segment.bytes.data(), segment.bytes.size(), MSG_NOSIGNAL);
      if (segment.bytes.empty()) shutdown(segment.destination, SHUT_WR);
    }
    return recording_.size() > recorded_bytes;
  }

  const Endpoint target_;
  const HostPort address_;
  const MonotonicNs tcp_delay_ns_;
  const FileDescriptor listener_ = create_bound_socket(SOCK_STREAM, get_listen_endpoint(address_));
  const FileDescriptor datagram_socket_ = create_bound_socket(SOCK_DGRAM, get_listen_endpoint(address_));
  std::vector<FileDescriptor> sockets_;  // Each client's, and then the one to the target.
  std::deque<Segment> segments_;
  std::string recording_;
  std::jthread thread_;
};

}  // namespace ftnat::peer
