// The negotiated parameters of the routing daemon's single-hop BFD sessions (RFC 5880 and RFC 5881), from the
// control packets of both directions. No I/O and no clock.
//
// The fence needs both detection times of a session. The router's ends the routes of a crashed machine. The
// node's ends those of a paused process, whose daemon still sends but no longer receives.
#pragma once

#include <map>
#include <optional>

#include "base/address.h"
#include "base/types.h"
#include "port/ethernet/ethernet.h"

namespace ftnat::attach {

constexpr std::uint16_t kBfdPort = 3784;
// With this, the routers have removed a paused node's routes before its read lease ends.
constexpr MonotonicNs kMaxBfdDetectionTimeNs = 300 * kMillisecondNs;

// A router that closes its fence by removing a node's routes was measured to do so in time up to this many.
constexpr std::int64_t kMaxRouteFencedPrefixCount = 4096;
// fence.nft, which closes it when BFD expires, gives the router's BFD packets this IP identification.
constexpr std::uint16_t kBfdFenceIdentification = 0x6674;

using RouterMacs = std::map<Ipv4Address, port::MacAddress>;

class BfdSessions {
 public:
  // `packet` starts with its IPv4 header. Anything but a valid control packet is ignored.
  void record_packet(Bytes packet, bool is_outgoing, const port::MacAddress& source_mac, MonotonicNs now_ns);
  // Forgets the sessions for which the daemon has stopped sending.
  void expire_sessions(MonotonicNs now_ns);

  [[nodiscard]] bool is_session_up(Ipv4Address router) const;
  // The routers that have reported their session as up within kMaxBfdDetectionTimeNs. They may send traffic
  // to this node, whether or not it has a route through them.
  [[nodiscard]] RouterMacs list_active_routers(MonotonicNs now_ns) const;
  // A router whose session is up with a detection time above kMaxBfdDetectionTimeNs, at either end.
  [[nodiscard]] std::optional<Ipv4Address> find_slow_router() const;
  // A router whose session is up, and whose last two packets did not both have kBfdFenceIdentification.
  [[nodiscard]] std::optional<Ipv4Address> find_router_without_bfd_fence() const;
  // Whether a session that is not up has a source port below 49152, which a router may refuse.
  [[nodiscard]] bool has_invalid_source_port() const;

 private:
  // Of one end's latest packet.
  struct Parameters {
    std::uint32_t discriminator = 0;
    std::uint32_t peer_discriminator = 0;
    std::uint16_t source_port = 0;
    std::uint8_t detect_multiplier = 0;
    bool is_up = false;
    bool has_demand_mode = false;
    MonotonicNs min_transmit_interval_ns = 0;
    MonotonicNs min_receive_interval_ns = 0;
  };
  struct Session {
    Parameters local;
    std::optional<Parameters> remote;
    port::MacAddress remote_mac{};  // The source of the packet that `remote` is from.
    MonotonicNs receive_ns = 0;     // Of that packet.
    MonotonicNs expiry_ns = 0;
    int fence_packet_count = 0;  // Consecutive ones with kBfdFenceIdentification, up to 2.
  };

  static std::optional<Parameters> parse_parameters(Bytes datagram);
  static bool is_detection_slow(const Parameters& sender, const Parameters& receiver);

  // By remote and local address. Only the daemon's packets add one, so other hosts cannot fill the map.
  std::map<std::pair<Ipv4Address, Ipv4Address>, Session> sessions_;
};

}  // namespace ftnat::attach
