// Steering and the fence for a group whose nodes share an Ethernet segment on each side. No router decides
// there: every node makes the router's decision, and the chosen ones claim the group's addresses by
// gratuitous ARP. The switch filter fences. docs/deploy/segment.md describes that network.
//
// A node suspects another only if its heartbeats are late on both segments and on the peer network. So a node
// that is cut from either kind of network still makes the same decision as the others.
#pragma once

#include "attach/attachment.h"
#include "attach/segment/segment_prober.h"

namespace ftnat::attach {

class SegmentAttachment final : public Attachment {
 public:
  // `interfaces` is indexed by Side. Waits briefly for the switch filter's first reply: a bootstrap or a
  // recovery must know the fence's epoch before it chooses its own.
  SegmentAttachment(const std::array<port::Interface, 2>& interfaces, const port::XdpSettings& settings,
                    SteeringMode mode, NodeIndex self, const peer::KeyRing& key,
                    const SegmentEnvironment& environment);

  [[nodiscard]] port::NextHopResolvers get_resolvers() override { return {&segments_[0], &segments_[1]}; }
  [[nodiscard]] std::vector<Task*> get_tasks() override { return {&segments_[0], &segments_[1]}; }
  void set_pool(const AddressSet& pool) override { segments_[to_index(Side::kOutside)].set_pool(pool); }
  void set_mtus(port::SideMtus mtus) override;

  void send_heartbeat(const SteeringHeartbeat& heartbeat, MonotonicNs now_ns) override;
  std::string_view get_path_fault(MonotonicNs now_ns) override;
  PathQuality get_path_quality() override { return quality_; }
  Epoch get_fence_epoch() override;
  Epoch get_durable_fence_epoch() override;

 private:
  [[nodiscard]] bool should_expect_echo(const port::ForwarderStates& states, MonotonicNs now_ns);
  [[nodiscard]] bool is_isolated() const;
  [[nodiscard]] bool may_be_replaced(const SteeringHeartbeat& heartbeat, MonotonicNs now_ns) const;
  [[nodiscard]] bool may_claim_while_withdrawn(const ForwarderState& own_state) const;
  void update_quality(MonotonicNs now_ns);
  void receive_heartbeats(MonotonicNs now_ns);
  [[nodiscard]] SteeringMode choose_mode() const;
  [[nodiscard]] bool should_claim(std::size_t address_index, port::ForwarderStates states) const;

  const Clock& clock_;
  const NodeIndex self_;
  const std::uint32_t spread_hash_;  // See SegmentHeartbeat.
  const bool has_other_gateways_;
  const bool can_detect_isolation_;
  const std::uint64_t session_id_;
  std::array<Segment, 2> segments_;
  std::array<SegmentProber, 2> probers_;
  port::Router segment_router_{SteeringMode::kPrimary};         // Knows only the heartbeats on the segments.
  std::array<SegmentHeartbeat, kGroupSize> newest_heartbeats_;  // Of either segment.
  port::PathJudge judge_{describe_link};
  port::HoldDownTimer vlan_hold_down_;
  PathQuality quality_;
  MonotonicNs self_test_end_ns_ = 0;
  MonotonicNs last_heartbeat_ns_ = 0;
  std::uint8_t claim_mask_ = 0;
  // These two are from the last heartbeat.
  bool is_only_gateway_ = false;
  bool is_withdrawn_ = true;
};

}  // namespace ftnat::attach
