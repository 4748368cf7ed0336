#pragma once

#include <random>
#include <system_error>

#include "base/socket.h"

namespace ftnat {

// Returns the first result of draw_endpoint(random) that is free for UDP and TCP.
template <class Draw>
HostPort draw_free_address(Draw draw_endpoint) {
  std::random_device random;
  while (true) {
    const Endpoint endpoint = draw_endpoint(random);
    try {
      create_bound_socket(SOCK_DGRAM, endpoint);
      create_bound_socket(SOCK_STREAM, endpoint);
      return {to_string(endpoint.address), endpoint.port};
    } catch (const std::system_error&) {
      continue;
    }
  }
}

// A loopback address. The random host part keeps parallel tests apart.
inline HostPort find_free_address() {
  return draw_free_address([](auto& random) {
    return Endpoint{{0x7F010001 + random() % 0xF00000}, static_cast<std::uint16_t>(20000 + random() % 10000)};
  });
}

// For a node with a host name, which listens on every address. It is neither ephemeral nor one of
// find_free_address().
inline std::uint16_t find_free_wildcard_port() {
  const auto draw_endpoint = [](auto& random) {
    return Endpoint{{}, static_cast<std::uint16_t>(10000 + random() % 10000)};
  };
  return draw_free_address(draw_endpoint).port;
}

}  // namespace ftnat
