// What a node and its switch exchange on the control queue with datapath.dpdk.control = "heartbeat". The
// switch steers by the heartbeats, answers each one, and drops a frame whose token MAC (wire_format.h) has
// expired.
#pragma once

#include <boost/endian/arithmetic.hpp>

#include "base/forwarding.h"
#include "port/ethernet/ethernet.h"
#include "port/xdp/wire_format.h"

namespace ftnat::attach {

// A whole untagged frame. The answer is the heartbeat with another `source`, `operation`, `token` and
// epochs.
struct HeartbeatFrame {
  static constexpr std::uint8_t kVersion = 1;
  // They differ from the operations of wire_format.h, which share the EtherType.
  static constexpr std::uint8_t kHeartbeat = 64;
  static constexpr std::uint8_t kAnswer = 65;

  port::MacAddress destination = port::kNearestBridgeMac;
  port::MacAddress source{};
  boost::endian::big_uint16_t ether_type = kEtherTypeProbe;
  std::uint8_t version = kVersion;
  std::uint8_t operation = kHeartbeat;
  std::uint8_t node = 0;
  std::uint8_t health = 0;
  boost::endian::big_uint32_t token = 0;  // In an answer, the switch's clock in ticks.
  // The sender's ForwarderState::primary_epoch. In an answer, the highest that the switch has received.
  boost::endian::big_uint64_t epoch = 0;
  boost::endian::big_int64_t timeout_ns = 0;    // See SteeringHeartbeat.
  boost::endian::big_int64_t send_time_ns = 0;  // By the node's clock.
  // See SteeringHeartbeat. In an answer with has_durable_epoch, the highest that the switch has received.
  boost::endian::big_uint64_t durable_epoch = 0;
  std::uint8_t has_durable_epoch = 0;  // Only a switch that records it sets this.
  std::array<std::uint8_t, 5> padding{};
};
static_assert(sizeof(HeartbeatFrame) == 60);

// Empty unless `frame` is a valid one with that operation.
inline std::optional<HeartbeatFrame> parse_heartbeat_frame(Bytes frame, std::uint8_t operation) {
  if (frame.size() < sizeof(HeartbeatFrame)) return std::nullopt;
  const auto result = load_unaligned<HeartbeatFrame>(frame.data());
  const bool is_valid = result.ether_type == kEtherTypeProbe && result.version == HeartbeatFrame::kVersion &&
                        result.operation == operation && result.node < kGroupSize &&
                        result.health <= static_cast<std::uint8_t>(Health::kHealthy);
  return is_valid ? std::optional(result) : std::nullopt;
}

}  // namespace ftnat::attach
