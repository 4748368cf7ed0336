// Two TcpModel endpoints that run four connections on one 5-tuple, over a network that delays, reorders,
// duplicates and loses segments on both sides of the NAT.
#pragma once

#include <functional>
#include <string>

#include "base/types.h"
#include "packet/flow.h"

namespace ftnat::test {

struct TcpMiddlebox {
  std::function<std::string(Side, const packet::TcpSegment&)> send_segment;  // "pass", or the drop reason.
  std::function<void(GroupTimeMs)> advance_time;
};

struct TcpNetworkResult {
  std::string failure;  // Describes a dropped segment that its receiver would have accepted.
  std::size_t accepted_count = 0;
  std::size_t idle_count = 0;  // Connections that were checked after 300 s of silence.
};

TcpNetworkResult run_tcp_network(const TcpMiddlebox& nat, std::uint32_t seed);
// Runs one connection, whose segments stay in order between the subscriber and the NAT. Returns whether each
// end has received the other's FIN.
bool run_closing_connection(const TcpMiddlebox& nat, std::uint32_t seed);

}  // namespace ftnat::test
