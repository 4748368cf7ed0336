#pragma once

#include <random>
#include <system_error>

#include "base/socket.h"

namespace ftnat {

// A loopback address that is free for UDP and TCP. The random host part keeps parallel tests apart.
inline HostPort find_free_address() {
  std::random_device random;
  while (true) {
    const Endpoint endpoint{{0x7F010001 + random() % 0xF00000},
                            static_cast<std::uint16_t>(20000 + random() % 10000)};
    try {
      create_bound_socket(SOCK_DGRAM, endpoint);
      create_bound_socket(SOCK_STREAM, endpoint);
      return {to_string(endpoint.address), endpoint.port};
    } catch (const std::system_error&) {
      continue;
    }
  }
}

}  // namespace ftnat
