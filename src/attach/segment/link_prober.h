// Measures a node's or a gateway's link on one segment, and answers the other ones' probes. Only the link
// thread uses it, but for set_mtu().
//
// With a probe address and a router, the link's measurement is that of its RouterPath. Otherwise it probes
// its peers, and as the owner of the group's address the router too: see LinkEstimator.
//
// A kind of probe that the network is not known to pass says nothing about one link. So the peers' probes are
// IPv4 packets only while those pass between any two peers, and otherwise have kEtherTypeProbe.
#pragma once

#include "attach/segment/link_estimator.h"
#include "attach/segment/router_path.h"
#include "base/threads.h"

namespace ftnat::attach {

class LinkProber {
 public:
  // `link` outlives the prober.
  LinkProber(const port::Interface& interface, const port::XdpSettings& settings, Side side, NodeIndex self,
             const peer::KeyRing& key, const ControlLink& link, RandomSource random);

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
  // Whether the measurement would miss a fault of IPv4 alone.
  [[nodiscard]] bool lacks_ip_probes() const {
    return !uses_ip_probes_ && std::ranges::any_of(peers_, &Peer::is_probed);
  }
  // These four are for the SegmentHeartbeat.
  [[nodiscard]] bool has_undecided_loss() const;
  [[nodiscard]] bool uses_ip_probes() const { return uses_ip_probes_; }
  [[nodiscard]] RouterVerdict get_router_verdict() const { return estimator_.get_router_verdict(); }
  [[nodiscard]] const std::array<PathMeasurement, kGroupSize>& get_peer_paths() const { return peer_paths_; }

 private:
  struct Peer {
    std::optional<port::MacAddress> mac;
    std::uint64_t session_id = 0;
    MonotonicNs expiry_ns = 0;
    std::optional<port::PathMeter> meter;
    bool is_probed = false;        // It then has a meter.
    PathMeasurement reverse_path;  // Its own measurement of the path.
    PathMeasurement link;
    RouterVerdict router_verdict = RouterVerdict::kUnknown;
    bool has_undecided_loss = false;
    bool uses_ip_probes = false;
    bool is_third_path_silent = false;  // Its path to the other peer.
  };

  void probe_router(const std::optional<RouterAddresses>& router, std::optional<Ipv4Address> source,
                    MonotonicNs now_ns);
  void probe_peer(Peer& peer, MonotonicNs now_ns);
  void check_for_ip_filter();
  [[nodiscard]] bool has_nothing_to_probe();
  void send_peer_probe(const port::MacAddress& destination, std::uint8_t operation, std::uint64_t sequence,
                       std::size_t packet_bytes, bool is_ip, MonotonicNs now_ns);
  PathMeasurement measure_link(MonotonicNs now_ns);

  const std::uint8_t group_id_;
  const Side side_;
  const std::uint8_t self_;
  const Ipv4Address group_address_;
  const std::optional<Ipv4Address> probe_address_;
  const std::string interface_name_;
  const bool is_single_gateway_;
  const bool has_router_;
  const peer::KeyRing key_;
  const ControlLink& link_;
  const RandomSource random_;
  PaddedFrameSender sender_;
  Relaxed<std::uint16_t> mtu_;
  std::array<Peer, kGroupSize> peers_;
  std::optional<RouterPath> router_path_;
  bool has_router_answer_ = false;  // To an IPv4 probe, ever.
  bool has_logged_exemption_ = false;
  bool uses_ip_probes_ = false;
  LinkEstimator estimator_;
  port::PauseCounter pause_counter_;
  MonotonicNs next_measurement_ns_ = 0;
  std::array<PathMeasurement, kGroupSize> peer_paths_;
  PathMeasurement measurement_;
};

}  // namespace ftnat::attach
