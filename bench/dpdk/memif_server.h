// A SwitchDevice for a node that runs DPDK's memif driver as a client. The server is the bench's own, since
// DPDK's took over half of a generator thread's time (journal/dpdk-port.md).
#pragma once

#include <filesystem>
#include <thread>

#include "bench/dpdk/memif_connection.h"

namespace ftnat::bench {

class MemifServer final : public SwitchDevice {
 public:
  // Listens on socket_path, and serves one client after another. Throws std::system_error.
  MemifServer(const std::filesystem::path& socket_path, std::size_t queue_count, DeviceLocks& locks);

  void transmit(std::span<Burst> bursts) override;
  void receive(std::size_t first_queue_index, std::size_t queue_count, std::size_t max_count,
               ReceivedCopies& copies) override;
  [[nodiscard]] bool is_link_up() const override { return has_client_; }

 private:
  void serve_clients(const std::stop_token& stop);
  // Returns once the client has gone or has sent a message that it should not.
  void serve_client(const FileDescriptor& socket, MemifConnection& connection, const std::stop_token& stop);

  const std::size_t queue_count_;
  DeviceLocks& locks_;
  FileDescriptor listener_;
  std::atomic<bool> has_client_{false};                // Until its memory is unmapped.
  std::atomic<MemifConnection*> connection_{nullptr};  // It outlasts each call that has seen it.
  std::jthread thread_;
};

}  // namespace ftnat::bench
