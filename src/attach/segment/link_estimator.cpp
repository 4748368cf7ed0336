#include "attach/segment/link_estimator.h"

#include "port/path_judge.h"

namespace ftnat::attach {
namespace {

// The paths of one link show its fault at most this far apart: any, and one that the router path then
// excludes.
constexpr MonotonicNs kMaxDetectionSkewNs = 1500 * kMillisecondNs;
constexpr MonotonicNs kMinExclusionNs = 300 * kMillisecondNs;

// Whether a link with the measurement `link` causes the fault of `path`, which passes it.
bool explains_fault(const PathMeasurement& link, const PathMeasurement& path) {
  return link.reference == PathReference::kFarEnd && port::is_faulty(link) && port::is_faulty(path) &&
         !port::is_measurably_worse(link, path) && !port::is_measurably_worse(path, link);
}

// Whether router_path would have shown the fault of `path` by now, if it had it.
bool excludes_fault(const PathMeasurement& router_path, const PathMeasurement& path) {
  constexpr std::uint32_t kMinExpectedLossCount = 7;
  return router_path.answered_count != 0 && router_path.lost_count == 0 &&
         port::is_measurably_worse(path, router_path) &&
         (path.lost_count * router_path.count_probes() >= kMinExpectedLossCount * path.count_probes() ||
          port::find_impairment(path) == port::Impairment::kDelay);
}

}  // namespace

PathMeasurement LinkEstimator::estimate_link(const PathMeasurement& router_path,
                                             std::span<const PeerEvidence> peers, MonotonicNs now_ns) {
  const bool has_faulty_peer_path = std::ranges::any_of(peers, port::is_faulty, &PeerEvidence::path);
  const bool is_router_path_intact = port::find_impairment(router_path) == port::Impairment::kNone;
  if (!has_faulty_peer_path) intact_peers_ns_ = now_ns;
  if (peers.empty() || has_faulty_peer_path || !port::is_faulty(router_path)) plausible_router_ns_ = now_ns;
  const auto has_verdict = [&](RouterVerdict verdict) {
    return std::ranges::count(peers, verdict, &PeerEvidence::router_verdict) != 0;
  };
  is_router_suspected_ |= port::is_faulty(router_path);
  // While a link is faulty, no path to the router fails alone. Then it takes each of three nodes as the
  // owner.
  const bool do_all_nodes_suspect_router =
      is_router_suspected_ && peers.size() > 1 && std::ranges::all_of(peers, [](const PeerEvidence& peer) {
        return peer.router_verdict == RouterVerdict::kSuspected ||
               peer.router_verdict == RouterVerdict::kFaulty;
      });
  if (now_ns - plausible_router_ns_ > kMaxDetectionSkewNs || do_all_nodes_suspect_router ||
      (!router_path.is_measured() && has_verdict(RouterVerdict::kFaulty)))
    is_router_faulty_ = true;
  // A few probes fit into the burst of a rate limit.
  constexpr std::uint32_t kMinIntactProbeCount = 40;
  is_router_proven_ = is_router_path_intact && router_path.answered_count >= kMinIntactProbeCount;
  if (is_router_proven_ || has_verdict(RouterVerdict::kIntact))
    is_router_faulty_ = is_router_suspected_ = false;
  has_excluded_fault_ &= has_faulty_peer_path && is_router_path_intact;
  const auto is_own_fault = [&](const PeerEvidence& peer) {
    return !is_router_faulty_ && explains_fault(router_path, peer.path);
  };
  if (peers.empty() || std::ranges::any_of(peers, is_own_fault)) return router_path;
  PathMeasurement best;
  PathMeasurement best_to_router;  // Through a peer whose own path to the router is intact.
  for (const auto& [path, link, router_verdict] : peers) {
    best = port::select_better_path(best, path);
    if (link.reference == PathReference::kFarEnd && port::find_impairment(link) == port::Impairment::kNone)
      best_to_router = port::select_better_path(best_to_router, path);
  }
  has_excluded_fault_ |= now_ns - intact_peers_ns_ >= kMinExclusionNs && excludes_fault(router_path, best);
  if (has_excluded_fault_) return router_path;
  if (std::ranges::all_of(peers,
                          [](const PeerEvidence& peer) { return explains_fault(peer.link, peer.path); }))
    return {.answered_count = static_cast<std::uint16_t>(best.count_probes()),
            .reference = PathReference::kFaultyPeers};
  const bool is_decided = best_to_router.is_measured() || peers.size() > 1;
  if (best_to_router.is_measured()) best = best_to_router;
  best.reference = is_decided ? PathReference::kPeer : PathReference::kOnlyPeer;
  return best;
}

}  // namespace ftnat::attach
