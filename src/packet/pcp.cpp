#include "packet/pcp.h"

#include <algorithm>

#include "packet/checksum.h"
#include "packet/icmp_error.h"

namespace ftnat::packet {
namespace {

constexpr std::uint8_t kPcpVersion = 2;
constexpr std::uint8_t kPcpResponseBit = 0x80;
constexpr std::uint8_t kPcpOptionalBit = 0x80;
constexpr std::uint8_t kPcpPreferFailureOption = 2;
constexpr std::size_t kPcpAddressBytes = 16;
constexpr std::size_t kPcpHeaderBytes = 24;
constexpr std::size_t kPcpOptionHeaderBytes = 4;
constexpr std::size_t kMaxPcpMessageBytes = 1100;
constexpr std::array<std::size_t, 3> kPcpMessageBytes = {24, 60, 80};  // By opcode, without options.

constexpr std::size_t kPcpOpcodeOffset = 1;
constexpr std::size_t kPcpResultOffset = 3;
constexpr std::size_t kPcpLifetimeOffset = 4;
constexpr std::size_t kPcpClientOffset = 8;
constexpr std::size_t kPcpEpochOffset = 8;
constexpr std::size_t kPcpReservedOffset = 12;
constexpr std::size_t kPcpNonceOffset = 24;
constexpr std::size_t kPcpProtocolOffset = 36;
constexpr std::size_t kPcpInternalPortOffset = 40;
constexpr std::size_t kPcpExternalPortOffset = 42;
constexpr std::size_t kPcpExternalAddressOffset = 44;
constexpr std::size_t kPcpRemotePortOffset = 60;
constexpr std::size_t kPcpRemoteAddressOffset = 64;

constexpr std::array<std::uint8_t, 12> kMappedAddressPrefix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xFF, 0xFF};

// Empty unless the 16 bytes at `field` are an IPv4-mapped address.
std::optional<Ipv4Address> load_mapped_address(const std::uint8_t* field) {
  if (!std::equal(kMappedAddressPrefix.begin(), kMappedAddressPrefix.end(), field)) return std::nullopt;
  return Ipv4Address{load_be32(field + kMappedAddressPrefix.size())};
}

// Including the pseudo-header. It is 0 if `udp` contains a correct checksum.
std::uint16_t compute_udp_checksum(const std::uint8_t* ip, Bytes udp) {
  const auto sum = static_cast<std::uint16_t>(~compute_checksum(udp));
  return ~fold_sum(sum + sum_ipv4_addresses(ip) +
                   __builtin_bswap16(static_cast<std::uint8_t>(Protocol::kUdp)) +
                   __builtin_bswap16(udp.size()));
}

Bytes get_udp_payload(const Frame& frame, const Packet& packet) {
  return Bytes(frame.data + packet.transport_offset, packet.get_transport_length()).subspan(kUdpHeaderBytes);
}

// No option is supported, so each must be one that a server may ignore. `options` is whole words. An error in
// their structure takes precedence, and otherwise the first mandatory option decides.
PcpResult check_pcp_options(PcpOpcode opcode, Bytes options) {
  PcpResult result = PcpResult::kSuccess;
  while (!options.empty()) {
    const std::size_t size_bytes = kPcpOptionHeaderBytes + (load_be16(&options[2]) + 3) / 4 * 4;
    if (size_bytes > options.size()) return PcpResult::kMalformedOption;
    if (result == PcpResult::kSuccess && (options[0] & kPcpOptionalBit) == 0) {
      const bool is_forbidden = opcode == PcpOpcode::kPeer && options[0] == kPcpPreferFailureOption;
      result = is_forbidden ? PcpResult::kMalformedRequest : PcpResult::kUnsupportedOption;
    }
    options = options.subspan(size_bytes);
  }
  return result;
}

// An IPv6 address other than "::" becomes the broadcast address, which no mapping has either.
Ipv4Address load_suggested_address(const std::uint8_t* field) {
  const bool is_zero =
      std::all_of(field, field + kPcpAddressBytes, [](std::uint8_t byte) { return byte == 0; });
  return load_mapped_address(field).value_or(Ipv4Address{is_zero ? 0 : UINT32_MAX});
}

bool is_parse_error(PcpResult result) {
  return result == PcpResult::kUnsupportedVersion || result == PcpResult::kMalformedRequest ||
         result == PcpResult::kUnsupportedOpcode || result == PcpResult::kMalformedOption;
}

// `message` has a whole header.
PcpResult read_pcp_request(Bytes message, Ipv4Address source, PcpRequest& request) {
  if (message.size() > kMaxPcpMessageBytes || message.size() % 4 != 0) return PcpResult::kMalformedRequest;
  const std::size_t opcode = message[kPcpOpcodeOffset];
  if (opcode >= kPcpMessageBytes.size()) return PcpResult::kUnsupportedOpcode;
  if (message.size() < kPcpMessageBytes[opcode]) return PcpResult::kMalformedRequest;
  if (load_mapped_address(&message[kPcpClientOffset]) != source) return PcpResult::kAddressMismatch;
  request.opcode = static_cast<PcpOpcode>(opcode);
  if (const PcpResult result = check_pcp_options(request.opcode, message.subspan(kPcpMessageBytes[opcode]));
      result != PcpResult::kSuccess)
    return result;
  if (request.opcode == PcpOpcode::kAnnounce) return PcpResult::kSuccess;

  request.lifetime_s = load_be32(&message[kPcpLifetimeOffset]);
  std::copy_n(&message[kPcpNonceOffset], request.nonce.size(), request.nonce.begin());
  request.protocol = static_cast<Protocol>(message[kPcpProtocolOffset]);
  request.internal_port = load_be16(&message[kPcpInternalPortOffset]);
  request.suggested = {load_suggested_address(&message[kPcpExternalAddressOffset]),
                       load_be16(&message[kPcpExternalPortOffset])};
  const bool has_protocol = message[kPcpProtocolOffset] != 0;
  if (request.opcode == PcpOpcode::kPeer) {
    const std::optional<Ipv4Address> address = load_mapped_address(&message[kPcpRemoteAddressOffset]);
    request.remote = {address.value_or(Ipv4Address{}), load_be16(&message[kPcpRemotePortOffset])};
    if (!has_protocol || request.internal_port == 0 || !address || request.remote.port == 0)
      return PcpResult::kMalformedRequest;
  } else if (!has_protocol && request.internal_port != 0) {
    return PcpResult::kMalformedRequest;
  }
  // Zero stands for all protocols or all ports, which a shared address cannot give.
  const bool is_supported = (request.protocol == Protocol::kTcp || request.protocol == Protocol::kUdp) &&
                            request.internal_port != 0;
  if (is_supported) return PcpResult::kSuccess;
  // No such mapping exists, so its deletion succeeds.
  request.protocol = Protocol::kNone;
  return request.is_deletion() ? PcpResult::kSuccess : PcpResult::kUnsupportedProtocol;
}

}  // namespace

std::optional<PcpRequest> parse_pcp_request(const Frame& frame, const Packet& packet) {
  const Bytes udp(frame.data + packet.transport_offset, packet.get_transport_length());
  if (udp.size() < kUdpHeaderBytes + 2 || load_be16(&udp[kUdpLengthOffset]) != udp.size() ||
      compute_checksum({frame.data + packet.ip_offset, frame.data + packet.transport_offset}) != 0 ||
      (load_be16(&udp[kUdpChecksumOffset]) != 0 &&
       compute_udp_checksum(frame.data + packet.ip_offset, udp) != 0))
    return std::nullopt;
  const Bytes message = get_udp_payload(frame, packet);
  if ((message[kPcpOpcodeOffset] & kPcpResponseBit) != 0) return std::nullopt;
  if (message[0] != kPcpVersion) return PcpRequest{.error = PcpResult::kUnsupportedVersion};
  if (message.size() < kPcpHeaderBytes) return std::nullopt;
  PcpRequest request;
  request.error = read_pcp_request(message, packet.flow.key.local_address, request);
  return request;
}

void build_pcp_response(const Frame& frame, const Packet& packet, const PcpResponse& response, Frame& reply) {
  const Bytes request = get_udp_payload(frame, packet);
  const bool is_success = response.result == PcpResult::kSuccess;
  const std::size_t capacity_bytes =
      (reply.length - packet.ip_offset - kIpHeaderBytes - kUdpHeaderBytes) / 4 * 4;
  const std::size_t size_bytes = is_success ? kPcpMessageBytes.at(request[kPcpOpcodeOffset])
                                            : std::clamp((request.size() + 3) / 4 * 4, kPcpHeaderBytes,
                                                         std::min(kMaxPcpMessageBytes, capacity_bytes));
  const packet::FlowKey& key = packet.flow.key;
  const MutableBytes udp =
      start_reply(frame, packet, Protocol::kUdp, kUdpHeaderBytes + size_bytes, key.remote_address, reply);
  std::ranges::fill(udp, 0);
  store_be16(udp.data(), key.remote_port);
  store_be16(&udp[2], key.local_port);
  store_be16(&udp[kUdpLengthOffset], udp.size());

  std::uint8_t* const message = &udp[kUdpHeaderBytes];
  std::copy_n(request.data(), std::min(request.size(), size_bytes), message);
  message[0] = kPcpVersion;
  message[kPcpOpcodeOffset] |= kPcpResponseBit;
  store_be16(&message[kPcpResultOffset - 1], static_cast<std::uint8_t>(response.result));
  store_be32(&message[kPcpLifetimeOffset], response.lifetime_s);
  store_be32(&message[kPcpEpochOffset], response.epoch_s);
  // Those of a request that could not be parsed let its sender match the response.
  if (!is_parse_error(response.result)) std::fill(&message[kPcpReservedOffset], &message[kPcpHeaderBytes], 0);
  if (is_success && size_bytes > kPcpHeaderBytes) {
    std::fill(&message[kPcpProtocolOffset + 1], &message[kPcpInternalPortOffset], 0);
    if (response.external) {
      store_be16(&message[kPcpExternalPortOffset], response.external->port);
      store_be32(std::ranges::copy(kMappedAddressPrefix, &message[kPcpExternalAddressOffset]).out,
                 response.external->address.value);
    }
    if (size_bytes > kPcpRemotePortOffset) store_be16(&message[kPcpRemotePortOffset + 2], 0);
  }
  const std::uint16_t checksum = compute_udp_checksum(reply.data + packet.ip_offset, udp);
  store_unaligned<std::uint16_t>(&udp[kUdpChecksumOffset], checksum == 0 ? UINT16_MAX : checksum);
}

}  // namespace ftnat::packet
