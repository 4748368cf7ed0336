// Reads the members that look-ups and other admin requests share. Each function throws InputError.
#pragma once

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/errors.h"
#include "packet/flow.h"

namespace ftnat::audit {

// Protocol::kNone if "protocol" is absent or empty.
inline packet::Protocol parse_protocol_member(const nlohmann::json& request) {
  const std::string name = request.value("protocol", "");
  if (const auto protocol = packet::parse_protocol(name)) return *protocol;
  if (!name.empty()) throw InputError(R"(expected "tcp", "udp", "icmp", "gre" or "esp" as "protocol")");
  return packet::Protocol::kNone;
}

// Flow records give ESP's SPI or GRE's key as two ports, which no record has.
inline void check_protocol_port(packet::Protocol protocol, std::uint16_t port) {
  if (port != 0 && packet::is_shareable_protocol(protocol))
    throw InputError(
        fmt::format("{} has no ports; give the address without :{}", packet::get_name(protocol), port));
}

inline std::uint64_t parse_integer_member(const nlohmann::json& request, const std::string& name,
                                          std::uint64_t default_value, std::uint64_t minimum,
                                          std::uint64_t maximum) {
  if (!request.contains(name)) return default_value;
  const nlohmann::json& value = request[name];
  if (value.is_number_unsigned() && value >= minimum && value <= maximum) return value;
  throw InputError(fmt::format("{}: expected {} to {}, found {:.100}", name, minimum, maximum, value.dump()));
}

}  // namespace ftnat::audit
