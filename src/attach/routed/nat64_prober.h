// Tests whether the inside routers' IPv6 fence passes this node's packets. It does only while the routing
// daemon announces the NAT64 prefix, which nothing on the node shows. No clock, and no socket of its own.
//
// A probe is an ICMPv6 echo reply from the NAT64 prefix to one of the node's own addresses, so a router
// forwards it back. Not every router does that, so silence counts only while that one returns the forwarded
// IPv4 probes of a RouterPath.
#pragma once

#include <map>
#include <vector>

#include "attach/segment/padded_frame_sender.h"
#include "base/hash.h"
#include "base/ipv6_address.h"
#include "port/silence_timer.h"

namespace ftnat::attach {

struct Nat64Paths {
  Ipv6Address source;                         // In the NAT64 prefix.
  std::vector<Ipv6Address> own_addresses;     // A router must reach one of them.
  std::vector<port::MacAddress> router_macs;  // Of the gateways that get IPv6 traffic.
};

class Nat64Prober {
 public:
  explicit Nat64Prober(RandomSource random) : random_(std::move(random)) {}

  // Call it every 10 ms. forwarding_macs are the routers that return the forwarded IPv4 probes intact.
  void send_due_probes(PaddedFrameSender& sender, const Nat64Paths& paths,
                       const std::vector<port::MacAddress>& forwarding_macs, MonotonicNs now_ns);
  // Ignores a frame that is no probe.
  void handle_frame(const port::EthernetFrame& frame, MonotonicNs now_ns);

  // Whether a router has dropped every probe for 500 ms, by when BFD has ended a failed router's routes.
  [[nodiscard]] bool is_fenced() const;

 private:
  struct Router {
    std::uint64_t nonce = 0;  // The payload of its probes.
    port::SilenceTimer silence;
  };

  const RandomSource random_;
  std::map<port::MacAddress, Router> routers_;
  MonotonicNs next_probe_ns_ = 0;
  std::size_t round_count_ = 0;
};

}  // namespace ftnat::attach
