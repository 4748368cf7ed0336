// Forwards TCP connections and UDP datagrams from a loopback address of its own, and records their bytes.
#pragma once

#include <thread>

#include "tests/base/free_port.h"

namespace ftnat::peer {

class RecordingRelay {
 public:
  explicit RecordingRelay(const HostPort& target) : target_(get_listen_endpoint(target)) {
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
  bool forward_input() {
    if (FileDescriptor client(accept(listener_.get(), nullptr, nullptr)); client.is_open()) {
      FileDescriptor server(socket(AF_INET, SOCK_STREAM, 0));
      const sockaddr_in address = to_socket_address(target_);
      if (connect(server.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) {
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
      if (size == 0) shutdown(sockets_[index ^ 1].get(), SHUT_WR);
      if (size <= 0) continue;
      recording_.append(buffer.begin(), buffer.begin() + size);
      send(sockets_[index ^ 1].get(), buffer.data(), size, MSG_NOSIGNAL);
    }
    return recording_.size() > recorded_bytes;
  }

  const Endpoint target_;
  const HostPort address_ = find_free_address();
  const FileDescriptor listener_ = create_bound_socket(SOCK_STREAM, get_listen_endpoint(address_));
  const FileDescriptor datagram_socket_ = create_bound_socket(SOCK_DGRAM, get_listen_endpoint(address_));
  std::vector<FileDescriptor> sockets_;  // Each client's, and then the one to the target.
  std::string recording_;
  std::jthread thread_;
};

}  // namespace ftnat::peer
