// Derives the measurement of a link that has no path of its own to a router: the side has no `gateway`, or
// the node no probe address. No I/O and no clock.
//
// A path between two peers passes both links. With three peers, each one's best path shows which link is
// faulty. With two it takes the router, which only the owner of the group's address can probe:
//
//   Between the peers   Owner to router   Owner's link   Other link
//   Faulty              Intact            Intact         Faulty
//   Faulty              As faulty         Faulty         Intact
//   Faulty              Anything else     kOnlyPeer      kOnlyPeer
#pragma once

#include <span>

#include "attach/segment/control_frame.h"

namespace ftnat::attach {

struct PeerEvidence {
  PathMeasurement path;  // Between the two, and measured.
  PathMeasurement link;  // What the peer publishes for this side.
  RouterVerdict router_verdict = RouterVerdict::kUnknown;
};

class LinkEstimator {
 public:
  // router_path is unmeasured unless this node is the owner. Without peers, it is the result.
  PathMeasurement estimate_link(const PathMeasurement& router_path, std::span<const PeerEvidence> peers,
                                MonotonicNs now_ns);
  // For the peers, so that the next owner does not take the router's fault for its own.
  [[nodiscard]] RouterVerdict get_router_verdict() const {
    if (is_router_faulty_) return RouterVerdict::kFaulty;
    if (is_router_suspected_) return RouterVerdict::kSuspected;
    return is_router_proven_ ? RouterVerdict::kIntact : RouterVerdict::kUnknown;
  }

 private:
  // The last times at which every path to a peer was intact, and at which the router path was intact or a
  // path to a peer was faulty.
  MonotonicNs intact_peers_ns_ = 0;
  MonotonicNs plausible_router_ns_ = 0;
  bool is_router_proven_ = false;
  bool is_router_suspected_ = false;
  bool is_router_faulty_ = false;  // Its path alone has failed for long, so it says nothing about this link.
  bool has_excluded_fault_ = false;  // The router path has stayed intact during a fault between the peers.
};

}  // namespace ftnat::attach
