#include "attach/routed/bfd_sessions.h"

#include <netinet/ip.h>
#include <netinet/udp.h>

#include <algorithm>

namespace ftnat::attach {
namespace {

// RFC 5880 section 4.1. The words are big-endian.
struct BfdControlPacket {
  std::uint8_t version_and_diagnostic;
  std::uint8_t state_and_flags;
  std::uint8_t detect_multiplier;
  std::uint8_t length;
  std::uint32_t my_discriminator;
  std::uint32_t your_discriminator;
  std::uint32_t desired_min_tx_interval_us;
  std::uint32_t required_min_rx_interval_us;
  std::uint32_t required_min_echo_rx_interval_us;
};
static_assert(sizeof(BfdControlPacket) == 24);

constexpr std::uint8_t kBfdVersion = 1;
constexpr std::uint8_t kBfdStateUp = 3;
constexpr std::uint8_t kBfdDemandFlag = 0x02;
constexpr std::uint8_t kBfdSingleHopTtl = 255;         // RFC 5881 section 5.
constexpr std::uint16_t kMinBfdSourcePort = 49152;     // RFC 5881 section 4.
constexpr MonotonicNs kBfdExpiryMarginNs = kSecondNs;  // A session that is not up sends about once a second.

}  // namespace

std::optional<BfdSessions::Parameters> BfdSessions::parse_parameters(Bytes datagram) {
  if (datagram.size() < sizeof(udphdr) + sizeof(BfdControlPacket)) return std::nullopt;
  const auto udp = load_unaligned<udphdr>(datagram.data());
  const auto control = load_unaligned<BfdControlPacket>(&datagram[sizeof udp]);
  if (ntohs(udp.dest) != kBfdPort || control.version_and_diagnostic >> 5 != kBfdVersion ||
      control.detect_multiplier == 0)
    return std::nullopt;
  return Parameters{.discriminator = control.my_discriminator,
                    .peer_discriminator = control.your_discriminator,
                    .source_port = ntohs(udp.source),
                    .detect_multiplier = control.detect_multiplier,
                    .is_up = control.state_and_flags >> 6 == kBfdStateUp,
                    .has_demand_mode = (control.state_and_flags & kBfdDemandFlag) != 0,
                    .min_transmit_interval_ns = convert_us_to_ns(ntohl(control.desired_min_tx_interval_us)),
                    .min_receive_interval_ns = convert_us_to_ns(ntohl(control.required_min_rx_interval_us))};
}

void BfdSessions::record_packet(Bytes packet, bool is_outgoing, const port::MacAddress& source_mac,
                                MonotonicNs now_ns) {
  if (packet.size() < sizeof(iphdr)) return;
  const auto ip = load_unaligned<iphdr>(packet.data());
  if (ip.ihl != sizeof ip / 4 || ip.protocol != IPPROTO_UDP || ip.ttl != kBfdSingleHopTtl) return;
  const std::optional<Parameters> parameters = parse_parameters(packet.subspan(sizeof ip));
  if (!parameters) return;
  const Ipv4Address source{ntohl(ip.saddr)};
  const Ipv4Address destination{ntohl(ip.daddr)};
  if (!is_outgoing) {
    const auto entry = sessions_.find({source, destination});
    if (entry == sessions_.end() || parameters->peer_discriminator != entry->second.local.discriminator)
      return;
    entry->second.remote = parameters;
    entry->second.remote_mac = source_mac;
    entry->second.receive_ns = now_ns;
    int& count = entry->second.fence_packet_count;
    count = ntohs(ip.id) == kBfdFenceIdentification ? std::min(count + 1, 2) : 0;
    return;
  }
  Session& session = sessions_[{destination, source}];
  session.local = *parameters;
  // A receiver in demand mode, or one that requires no packets, gets no periodic ones (section 6.8.7).
  const bool is_periodic = !session.local.is_up || !session.remote ||
                           (!session.remote->has_demand_mode && session.remote->min_receive_interval_ns != 0);
  const MonotonicNs interval_ns = std::max(session.local.min_transmit_interval_ns,
                                           session.remote.value_or(Parameters{}).min_receive_interval_ns);
  session.expiry_ns =
      is_periodic ? now_ns + 2 * interval_ns + kBfdExpiryMarginNs : std::numeric_limits<MonotonicNs>::max();
}

void BfdSessions::expire_sessions(MonotonicNs now_ns) {
  std::erase_if(sessions_, [&](const auto& entry) { return now_ns >= entry.second.expiry_ns; });
}

// RFC 5880 section 6.8.4. Without periodic packets, the receiver has no detection time.
bool BfdSessions::is_detection_slow(const Parameters& sender, const Parameters& receiver) {
  return receiver.has_demand_mode || receiver.min_receive_interval_ns == 0 ||
         sender.detect_multiplier *
                 std::max(sender.min_transmit_interval_ns, receiver.min_receive_interval_ns) >
             kMaxBfdDetectionTimeNs;
}

bool BfdSessions::is_session_up(Ipv4Address router) const {
  const auto entry = sessions_.lower_bound({router, {}});
  return std::any_of(entry, sessions_.upper_bound({router, {UINT32_MAX}}),
                     [](const auto& element) { return element.second.local.is_up; });
}

RouterMacs BfdSessions::list_active_routers(MonotonicNs now_ns) const {
  RouterMacs routers;
  for (const auto& [addresses, session] : sessions_) {
    if (session.remote && session.remote->is_up && now_ns - session.receive_ns <= kMaxBfdDetectionTimeNs)
      routers.emplace(addresses.first, session.remote_mac);
  }
  return routers;
}

std::optional<Ipv4Address> BfdSessions::find_slow_router() const {
  for (const auto& [addresses, session] : sessions_) {
    if (session.local.is_up && (!session.remote || is_detection_slow(session.local, *session.remote) ||
                                is_detection_slow(*session.remote, session.local)))
      return addresses.first;
  }
  return std::nullopt;
}

std::optional<Ipv4Address> BfdSessions::find_router_without_bfd_fence() const {
  for (const auto& [addresses, session] : sessions_) {
    if (session.local.is_up && session.fence_packet_count < 2) return addresses.first;
  }
  return std::nullopt;
}

bool BfdSessions::has_invalid_source_port() const {
  return std::ranges::any_of(sessions_, [](const auto& entry) {
    return !entry.second.local.is_up && entry.second.local.source_port < kMinBfdSourcePort;
  });
}

}  // namespace ftnat::attach
