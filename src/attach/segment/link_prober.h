// Measures a node's or a gateway's link on one segment, and answers the other ones' probes. Only the link
// thread uses it, but for set_mtu().
//
// With a probe address and a router, the link's measurement is that of its RouterPath. Otherwise it probes
// its peers, and as the owner of the group's address the router too: see LinkEstimator.
#pragma once

#include "attach/segment/link_estimator.h"
#include "attach/segment/router_path.h"
#include "base/threads.h"

namespace ftnat::attach {

class LinkProber {
 public:
  // `link` outlives the prober.
  LinkProber(const port::Interface& interface, const port::XdpSettings& settings, Side side, NodeIndex self,
             const peer::SharedKey& key, const ControlLink& link, RandomSource random);

  void set_mtu(std::uint16_t mtu) { mtu_.set(mtu); }
  [[nodiscard]] std::uint16_t get_mtu() const { return mtu_.get(); }
  // For each accepted heartbeat on this segment.
  void set_peer_mac(const SegmentHeartbeat& heartbeat, const port::MacAddress& mac);
  // For each peer's newest heartbeat of either segment. A peer gets probes only while those arrive, so its
  // crash or pause is no loss.
  void refresh_peer(const SegmentHeartbeat& heartbeat, MonotonicNs now_ns);
  // Ignores a frame that is neither a path probe nor an answer.
  void handle_frame(const port::EthernetFrame& frame, MonotonicNs now_ns);
  // Also updates the measurements. is_owner: of the group's first address.
  void send_due_probes(const std::optional<RouterAddresses>& router, bool is_owner, MonotonicNs now_ns);

  [[nodiscard]] const PathMeasurement& get_measurement() const { return measurement_; }
  // These two are for the SegmentHeartbeat.
  [[nodiscard]] RouterVerdict get_router_verdict() const { return estimator_.get_router_verdict(); }
  [[nodiscard]] const std::array<PathMeasurement, kGroupSize>& get_peer_paths() const { return peer_paths_; }

 private:
  struct Peer {
    std::optional<port::MacAddress> mac;
    std::uint64_t session_id = 0;
    MonotonicNs expiry_ns = 0;
    std::optional<port::PathMeter> meter;
    PathMeasurement reverse_path;  // Its own measurement of the path.
    PathMeasurement link;
    RouterVerdict router_verdict = RouterVerdict::kUnknown;
  };

  void probe_router(const std::optional<RouterAddresses>& router, std::optional<Ipv4Address> source,
                    MonotonicNs interval_ns, MonotonicNs now_ns);
  void send_peer_probe(const port::MacAddress& destination, std::uint8_t operation, std::uint64_t sequence,
                       std::size_t packet_bytes, MonotonicNs now_ns);
  PathMeasurement measure_link(MonotonicNs now_ns);

  const std::uint8_t group_id_;
  const Side side_;
  const std::uint8_t self_;
  const Ipv4Address group_address_;
  const std::optional<Ipv4Address> probe_address_;
  // A group's only gateway on a side without a router has nothing to probe, and no configuration can change
  // that. Reporting it as unmeasured would hide every other loss of protection, so it counts as intact.
  const bool is_exempt_;
  const peer::SharedKey key_;
  const ControlLink& link_;
  const RandomSource random_;
  PaddedFrameSender sender_;
  Relaxed<std::uint16_t> mtu_;
  std::array<Peer, kGroupSize> peers_;
  std::optional<RouterPath> router_path_;
  LinkEstimator estimator_;
  port::PauseCounter pause_counter_;
  MonotonicNs next_measurement_ns_ = 0;
  std::array<PathMeasurement, kGroupSize> peer_paths_;
  PathMeasurement measurement_;
};

}  // namespace ftnat::attach
