// Runs a PathMonitor toward each other node on one segment, and answers their probes. Only the link thread
// uses it, but for set_mtu().
//
// An impaired path between two nodes does not show which of them has the worse path to the traffic. So each
// then probes the gateway too, and tells the others the result. A node with a working path ignores its paths
// to nodes whose gateway path is impaired. It becomes impaired if two of the remaining paths are, and stays
// so until a path to a node works or none is impaired. Since it needs two paths, a loss test on one of them,
// from either end, starts one on each.
//
// ARP replies are small, so they do not test what a node receives. But if another node's probes are lost on
// their way here while its own gateway path loses none, this node is impaired too.
//
// The probes are IPv4 packets while those pass between any two nodes. ARP does not test those either, so the
// owner of the address, if it is a gateway or has a single peer, uses a ReflectionMonitor instead of that
// last rule. While it loses nothing, the other end is at fault (FaultLatch). If the router returns no such
// probe, the last rule counts only copies of the single peer's probes that are not IPv4: a loss of IPv4 alone
// may be either end's, and blames neither.
//
// A group's only gateway has no such paths, and uses a SingleGatewayMonitor.
#pragma once

#include "attach/segment/arp_path_prober.h"
#include "attach/segment/fault_latch.h"
#include "attach/segment/inbound_monitor.h"
#include "attach/segment/reflection_monitor.h"
#include "attach/segment/single_gateway_monitor.h"
#include "base/hash.h"
#include "base/threads.h"
#include "port/path_monitor.h"

namespace ftnat::attach {

class PeerPathProber {
 public:
  // `socket` outlives the prober.
  PeerPathProber(const port::Interface& interface, const port::XdpSettings& settings, Side side,
                 NodeIndex self, const peer::SharedKey& key, const ControlSocket& socket);

  void set_mtu(std::uint16_t mtu) { mtu_.set(mtu); }
  [[nodiscard]] std::uint16_t get_mtu() const { return mtu_.get(); }
  // is_owner: of the first address.
  void set_reflection(bool is_owner, bool is_gateway) {
    is_gateway_ = is_gateway;
    const bool is_enabled = is_owner && (is_gateway || has_single_peer_);
    if (is_enabled != reflection_.has_value())
      reflection_ = is_enabled ? std::optional(ReflectionMonitor()) : std::nullopt;
  }
  // Call it for each accepted heartbeat. Its sender gets probes until expiry_ns.
  void refresh_peer(const SegmentHeartbeat& heartbeat, const port::MacAddress& mac, MonotonicNs expiry_ns);
  // Ignores a frame that is neither a path probe nor an answer.
  void handle_frame(const port::EthernetFrame& frame);
  // Also updates the impairment.
  void send_due_probes(const std::optional<ArpPathProber::Router>& gateway, MonotonicNs now_ns);
  [[nodiscard]] port::Impairment get_impairment() const {
    return single_gateway_monitor_ ? single_gateway_monitor_->get_impairment() : impairment_;
  }
  [[nodiscard]] GatewayPath get_gateway_path() const;
  [[nodiscard]] bool is_only_peer_path_impaired() const { return has_single_peer_ && has_impaired_path(); }
  // Whether the path between the other two nodes fails too, as when all links are congested.
  [[nodiscard]] bool are_peers_failing() const {
    return std::ranges::any_of(peers_, &Peer::are_all_paths_failing);
  }

 private:
  struct Peer {
    port::PathMonitor monitor{generate_random_word()};
    InboundMonitor inbound_monitor;
    port::MacAddress mac{};
    MonotonicNs expiry_ns = 0;
    std::uint64_t session_id = 0;
    GatewayPath gateway_path = GatewayPath::kUnknown;
    // These four are from its last probe or answer.
    std::uint32_t loss_test_count = 0;
    bool are_all_paths_failing = false;
    bool gets_ip_answers = false;
    bool had_reflection = false;
  };

  [[nodiscard]] bool has_reflection() const { return reflection_ && reflection_->is_supported(); }
  [[nodiscard]] bool has_impaired_path() const;
  [[nodiscard]] bool has_working_peer() const;
  void handle_reflected_probe(port::EthernetFrame frame);
  void send_reflected_probe(const port::MacAddress& router_mac, std::uint64_t sequence);
  void start_loss_tests();
  void update_fault_latch(std::uint64_t router_reply_count, MonotonicNs now_ns);
  void update_impairment(MonotonicNs now_ns);
  void send_probe(const Peer& peer, const port::MacAddress& destination, std::uint8_t operation,
                  std::uint64_t sequence, std::size_t payload_bytes, bool is_ip);

  const std::uint8_t group_id_;
  const std::uint8_t self_;
  const bool has_other_gateways_;
  const Ipv4Address group_address_;
  const peer::SharedKey key_;
  const ControlSocket& socket_;
  PaddedFrameSender sender_;
  ArpPathProber gateway_prober_;
  std::optional<ReflectionMonitor> reflection_;
  std::optional<SingleGatewayMonitor> single_gateway_monitor_;
  FaultLatch fault_latch_;
  MonotonicNs confirmation_deadline_ns_ = 0;
  MonotonicNs gateway_test_end_ns_ = 0;  // The same for loss tests, from the first lost probe.
  Relaxed<std::uint16_t> mtu_;
  std::array<Peer, kGroupSize> peers_;
  MonotonicNs ip_answer_expiry_ns_ = 0;
  bool gets_ip_answers_ = false;
  // An owner whose port passes no IPv4 cannot tell that from a filter for the probes. So the previous owner
  // keeps this until the new one answers an IPv4 probe, or its own reflected probes have stopped returning.
  bool had_reflection_ = false;
  bool has_single_peer_ = false;  // Exactly one other node's heartbeats arrive.
  bool has_peer_ = false;
  bool is_gateway_ = false;
  port::PauseCounter pause_counter_;
  std::uint64_t loss_test_count_ = 0;  // The sum over the monitors.
  port::Impairment impairment_ = port::Impairment::kNone;
};

}  // namespace ftnat::attach
