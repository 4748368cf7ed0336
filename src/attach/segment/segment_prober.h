// Exchanges heartbeats with the other nodes on one Ethernet segment, and probes with the switch filter. From
// them it judges whether the node's port passes frames. Only the link thread uses it.
//
// The port works if another node echoes this node's heartbeats. If none does although one could forward,
// either port may be at fault, and a neighbour's ARP reply decides.
#pragma once

#include <functional>

#include "attach/segment/link_prober.h"
#include "attach/segment/replay_filter.h"
#include "attach/segment/segment.h"
#include "attach/segment/vlan_prober.h"
#include "base/hash.h"
#include "port/router.h"
#include "port/stall_timer.h"
#include "port/suspension_detector.h"

namespace ftnat::attach {

class SegmentProber {
 public:
  SegmentProber(const port::Interface& interface, const port::XdpSettings& settings, Side side,
                NodeIndex self, std::uint64_t session_id, const peer::KeyRing& key, Segment& segment,
                const SegmentEnvironment& environment);

  // Passes the other nodes' heartbeats to accept_heartbeat, except for replayed ones.
  void receive_frames(const std::function<void(const SegmentHeartbeat&)>& accept_heartbeat,
                      MonotonicNs now_ns);
  // `heartbeat` has the node's state; this fills in the other fields.
  // The switch filter records durable_epoch.
  void send_frames(SegmentHeartbeat heartbeat, Epoch durable_epoch, MonotonicNs now_ns);
  // is_echo_expected: another node is alive and could forward. It may have been dead for
  // suspicion_timeout_ns.
  void update_fault(bool is_echo_expected, MonotonicNs suspicion_timeout_ns, MonotonicNs now_ns);
  // From the next update_fault() on, an isolated node only answers for its claims, as if its port were
  // silent.
  void set_isolated(bool is_isolated) { is_isolated_ = is_isolated; }

  [[nodiscard]] std::string_view get_fault() const { return fault_; }
  // Whether a neighbour's ARP reply stands in for the missing echoes.
  [[nodiscard]] bool has_recent_arp_reply(MonotonicNs now_ns) const { return now_ns < arp_reply_expiry_ns_; }
  // Whether it has a fault other than a silent gateway, which all nodes may have.
  [[nodiscard]] bool has_own_fault() const;
  [[nodiscard]] LinkProber& get_link_prober() { return link_prober_; }
  [[nodiscard]] bool has_missing_vlan() const { return vlan_prober_.has_missing_vlan(); }
  [[nodiscard]] std::uint8_t get_claim_mask(NodeIndex node) const {
    return peers_[node].heartbeat.claim_mask;
  }
  // Empty until the switch filter has replied.
  [[nodiscard]] std::optional<Epoch> get_filter_epoch() const { return filter_epoch_; }

 private:
  struct Peer {
    SegmentHeartbeat heartbeat;  // The latest.
    port::MacAddress mac{};
    MonotonicNs expiry_ns = 0;  // It gets every heartbeat until then.
  };

  // A heartbeat that echoes the sequence number of an unverified one.
  struct Challenge {
    port::MacAddress destination;
    NodeIndex node;
    std::uint64_t sequence;
  };

  void handle_fence_reply(const FenceReply& reply, MonotonicNs now_ns);
  // Returns whether the ReplayFilter accepts it.
  bool handle_heartbeat(const port::MacAddress& source, const SegmentHeartbeat& heartbeat,
                        MonotonicNs now_ns);
  // Returns whether to send it to the known nodes.
  bool schedule_heartbeat(const SegmentHeartbeat& heartbeat, MonotonicNs now_ns);
  void update_echo_timer(bool is_echo_expected, MonotonicNs timeout_ns, MonotonicNs now_ns);
  [[nodiscard]] std::string_view find_fault() const;

  const port::Interface interface_;
  const port::VlanTags tags_;
  const std::uint8_t group_id_;
  const std::array<Ipv4Address, 2> group_addresses_;
  const bool requires_filter_;
  const bool is_filter_optional_;
  const Side side_;
  const std::uint8_t self_;
  const peer::KeyRing key_;
  const std::uint64_t fence_nonce_;
  Segment& segment_;
  const Clock& clock_;
  const std::unique_ptr<ControlLink> socket_;
  LinkProber link_prober_;
  PaddedFrameSender vlan_sender_;
  VlanProber vlan_prober_;
  std::array<Peer, kGroupSize> peers_;
  ReplayFilter replay_filter_;
  std::vector<Challenge> pending_challenges_;
  SegmentHeartbeat sent_heartbeat_;
  MonotonicNs next_heartbeat_ns_ = 0;
  MonotonicNs next_broadcast_ns_ = 0;
  MonotonicNs next_port_probe_ns_ = 0;
  Epoch probed_epoch_ = 0;
  bool has_carrier_ = true;
  std::optional<Epoch> filter_epoch_;
  port::SilenceTimer filter_silence_;
  port::SuspensionDetector suspension_;
  bool was_suspended_ = false;
  port::SilenceTimer echo_silence_;
  port::SilenceTimer port_silence_;  // Without an echo or an ARP reply.
  bool is_port_silent_ = false;
  bool is_isolated_ = false;
  std::uint64_t arp_reply_count_ = 0;
  MonotonicNs arp_reply_expiry_ns_ = 0;
  MonotonicNs next_arp_probe_ns_ = 0;
  port::StallTimer segment_stall_;
  std::string_view fault_;
  MonotonicNs next_warning_ns_ = 0;
};

}  // namespace ftnat::attach
