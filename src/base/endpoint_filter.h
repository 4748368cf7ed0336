#pragma once

#include "base/address.h"

namespace ftnat {

// "192.0.2.1", "192.0.2.0/24", either followed by ":80", or ":80" alone.
struct EndpointFilter {
  Ipv4Prefix prefix;
  std::optional<std::uint16_t> port;

  // Throws InputError. An empty text matches everything.
  static EndpointFilter parse(std::string_view text);
  [[nodiscard]] bool matches(Endpoint endpoint) const {
    return prefix.contains(endpoint.address) && port.value_or(endpoint.port) == endpoint.port;
  }
};

}  // namespace ftnat
