// The messages of the Port Control Protocol (RFC 6887), as a server reads and writes them over IPv4.
#pragma once

#include <optional>

#include "packet/parse.h"

namespace ftnat::packet {

constexpr std::uint16_t kPcpServerPort = 5351;

enum class PcpOpcode : std::uint8_t { kAnnounce, kMap, kPeer };

enum class PcpResult : std::uint8_t {
  kSuccess = 0,
  kUnsupportedVersion = 1,
  kNotAuthorized = 2,
  kMalformedRequest = 3,
  kUnsupportedOpcode = 4,
  kUnsupportedOption = 5,
  kMalformedOption = 6,
  kNoResources = 8,
  kUnsupportedProtocol = 9,
  kUserExceededQuota = 10,
  kCannotProvideExternal = 11,
  kAddressMismatch = 12,
};

struct PcpRequest {
  [[nodiscard]] bool is_deletion() const { return opcode == PcpOpcode::kMap && lifetime_s == 0; }

  PcpResult error = PcpResult::kSuccess;  // The message's own fault. The rest is valid only without one.
  PcpOpcode opcode = PcpOpcode::kAnnounce;
  std::uint32_t lifetime_s = 0;
  std::array<std::uint8_t, 12> nonce{};
  Protocol protocol = Protocol::kNone;  // TCP or UDP. kNone if the request concerns no possible mapping.
  std::uint16_t internal_port = 0;
  Endpoint suggested;  // Each half is zero if the client has no preference.
  Endpoint remote;     // Of a PEER.
};

struct PcpResponse {
  PcpResult result = PcpResult::kSuccess;
  std::uint32_t lifetime_s = 0;
  std::uint32_t epoch_s = 0;
  std::optional<Endpoint> external;  // With kSuccess. Without it the response copies the suggestion.
};

// `packet` is an unfragmented UDP datagram. Empty if it must get no response.
std::optional<PcpRequest> parse_pcp_request(const Frame& frame, const Packet& packet);

// Writes the response to the request in `frame` into `reply`, whose length is its capacity, and sets its
// length and egress side. An error repeats as much of the request as fits.
void build_pcp_response(const Frame& frame, const Packet& packet, const PcpResponse& response, Frame& reply);

}  // namespace ftnat::packet
