// Every dropped packet increments the counter of exactly one reason.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace ftnat::packet {

// REASON(enumerator, name in status output and metrics)
#define FTNAT_DROP_REASONS(REASON)                                   \
  REASON(kNone, "none")                                              \
  REASON(kMalformed, "malformed")                                    \
  REASON(kIpv6, "ipv6")                                              \
  REASON(kNotIp, "not_ip")                                           \
  REASON(kUnsupportedProtocol, "unsupported_protocol")               \
  REASON(kUnsupportedIcmp, "unsupported_icmp")                       \
  REASON(kUntranslatable, "untranslatable")                          \
  REASON(kIcmpBadChecksum, "icmp_bad_checksum")                      \
  REASON(kIcmpNoState, "icmp_no_state")                              \
  REASON(kTtlExpired, "ttl_expired")                                 \
  REASON(kTooBig, "too_big")                                         \
  REASON(kFragmentTimeout, "fragment_timeout")                       \
  REASON(kFragmentCacheFull, "fragment_cache_full")                  \
  REASON(kNoBuffer, "no_buffer")                                     \
  REASON(kSourceNotInside, "source_not_inside")                      \
  REASON(kInsideSourceFromOutside, "inside_source_from_outside")     \
  REASON(kExternalSourceFromOutside, "external_source_from_outside") \
  REASON(kInvalidDestination, "invalid_destination")                 \
  REASON(kUnsolicited, "unsolicited")                                \
  REASON(kFirewallDenied, "firewall_denied")                         \
  REASON(kTcpNoState, "tcp_no_state")                                \
  REASON(kTcpOutOfWindow, "tcp_out_of_window")                       \
  REASON(kTcpInvalidFlags, "tcp_invalid_flags")                      \
  REASON(kTcpSynRate, "tcp_syn_rate")                                \
  REASON(kPortQuota, "port_quota")                                   \
  REASON(kConnectionQuota, "connection_quota")                       \
  REASON(kConnectionRate, "connection_rate")                         \
  REASON(kAddressExhausted, "address_exhausted")                     \
  REASON(kAddressDraining, "address_draining")                       \
  REASON(kPoolExhausted, "pool_exhausted")                           \
  REASON(kTableFull, "table_full")                                   \
  REASON(kOverload, "overload")                                      \
  REASON(kLogFull, "log_full")                                       \
  REASON(kHoldQueueFull, "hold_queue_full")                          \
  REASON(kHoldTimeout, "hold_timeout")                               \
  REASON(kDiskWait, "disk_wait")                                     \
  REASON(kNotPrimary, "not_primary")                                 \
  REASON(kTransmitFailed, "transmit_failed")                         \
  REASON(kReceiveOverflow, "receive_overflow")                       \
  REASON(kInboundLimit, "inbound_limit")                             \
  REASON(kMappingRemoved, "mapping_removed")                         \
  REASON(kFirewallRejected, "firewall_rejected")                     \
  REASON(kHostQuota, "host_quota")                                   \
  REASON(kNat64TableFull, "nat64_table_full")                        \
  REASON(kRemoteInUse, "remote_in_use")                              \
  REASON(kPcpRefused, "pcp_refused")

enum class DropReason : std::uint8_t {
#define FTNAT_ENUMERATOR(enumerator, name) enumerator,
  FTNAT_DROP_REASONS(FTNAT_ENUMERATOR)
#undef FTNAT_ENUMERATOR
};

constexpr std::array kDropReasonNames = {
#define FTNAT_NAME(enumerator, name) std::string_view(name),
    FTNAT_DROP_REASONS(FTNAT_NAME)
#undef FTNAT_NAME
};
constexpr std::size_t kDropReasonCount = kDropReasonNames.size();

constexpr std::string_view get_name(DropReason reason) {
  return kDropReasonNames[static_cast<std::size_t>(reason)];
}

}  // namespace ftnat::packet
