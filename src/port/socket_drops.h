#pragma once

#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <array>
#include <cstdint>

#include "base/file_descriptor.h"

namespace ftnat::port {

// The packets that the kernel has dropped at `socket`, as it does while the receive buffer is full.
inline std::uint32_t count_socket_drops(const FileDescriptor& socket) {
  std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  getsockopt(socket.get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
  return memory[SK_MEMINFO_DROPS];
}

}  // namespace ftnat::port
