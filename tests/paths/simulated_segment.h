// Real SegmentAttachments between two simulated switches, with traffic between their routers.
//
// A member is a node or a gateway. What surrounds its attachment is a model: the members' health and primary,
// and a NAT that passes each packet to the other side's router.
#pragma once

#include "attach/segment/segment_attachment.h"
#include "tests/paths/simulated_switch.h"

namespace ftnat::attach {

struct SegmentOptions {
  NodeIndex member_count = kGroupSize;
  bool are_gateways = false;
  bool has_probe_addresses = true;
  bool has_inside_gateway = true;  // Otherwise the inside router stands for an on-link subscriber.
  bool has_cold_standbys = false;
  bool is_spread = false;                 // Over three addresses.
  std::uint8_t pool_prefix_length = 0;    // Not 0: the pool is on-link.
  std::int64_t packets_per_second = 600;  // Full-size ones, in each direction.
  std::uint64_t seed = 1;
};

class SimulatedSegment {
 public:
  // Starts no member, so that a test can add faults first.
  explicit SimulatedSegment(const SegmentOptions& options);

  // Starts the members and the traffic. Returns whether the group is protected two seconds later.
  [[nodiscard]] bool start_group();
  void start_member(NodeIndex member);
  void crash_member(NodeIndex member) { members_.at(member).reset(); }
  void pause_member(NodeIndex member, MonotonicNs duration_ns);
  // A cut gateway reaches no node.
  void set_tunnel_cut(NodeIndex member, bool is_cut) { is_tunnel_cut_.at(member) = is_cut; }
  // The nodes behind the gateways elect a primary, which first_member learns 5 ms before the others.
  void raise_epoch(NodeIndex first_member);

  void run_for(MonotonicNs duration_ns);
  // Runs for duration_ms. Returns the time from now until the last lost or late packet was sent, or 0.
  std::int64_t measure_disruption_ms(std::int64_t duration_ms);

  [[nodiscard]] SimulatedSwitch& get_switch(Side side) { return switches_[to_index(side)]; }
  [[nodiscard]] SimulatedRouter& get_router(Side side) { return routers_[to_index(side)]; }
  [[nodiscard]] SwitchPort& get_port(NodeIndex member, Side side) {
    return *ports_.at(member)[to_index(side)];
  }
  // The member to which the inside router sends the traffic of the first address.
  [[nodiscard]] NodeIndex get_owner() const;
  // How often that has changed, for any address.
  [[nodiscard]] int get_move_count() const { return move_count_; }
  // The packets that the routers have sent, less those that a member has forwarded.
  [[nodiscard]] std::int64_t count_unforwarded_packets() const { return packet_count_ - forwarded_count_; }
  [[nodiscard]] int get_handover_count() const { return handover_count_; }
  // The member's path fault or impairment.
  [[nodiscard]] std::string get_reason(NodeIndex member) const;
  // Whether all members run, and none has a reason.
  [[nodiscard]] bool is_protected() const;

 private:
  struct Member {
    std::array<std::optional<SimulatedInterface>, 2> interfaces;
    std::optional<SegmentAttachment> attachment;
    MonotonicNs start_ns = 0;
    MonotonicNs resume_ns = 0;
    MonotonicNs heartbeat_ns = 0;
    MonotonicNs next_heartbeat_ns = 0;
  };

  [[nodiscard]] static port::Interface create_interface(NodeIndex member, Side side);
  [[nodiscard]] bool is_running(NodeIndex member, MonotonicNs timeout_ns) const;
  [[nodiscard]] ForwarderState get_state(NodeIndex member) const;
  [[nodiscard]] SteeringHeartbeat create_heartbeat(NodeIndex self) const;
  void update_primary();
  void step_member(NodeIndex index);
  void send_traffic();
  void count_moves();

  const SegmentOptions options_;
  ManualClock clock_;
  std::mt19937_64 random_;
  port::XdpSettings settings_;
  std::array<SimulatedSwitch, 2> switches_;
  std::array<SimulatedRouter, 2> routers_;
  std::vector<std::array<SwitchPort*, 2>> ports_;
  std::array<std::unique_ptr<Member>, kGroupSize> members_;
  std::array<bool, kGroupSize> is_tunnel_cut_{};
  std::array<MonotonicNs, kGroupSize> epoch_start_times_ns_{};
  NodeIndex primary_ = 0;
  Epoch epoch_ = 1;
  std::optional<MonotonicNs> next_packet_ns_;
  std::uint32_t packet_count_ = 0;
  std::map<std::uint32_t, MonotonicNs> undelivered_;  // The send time of each packet.
  std::map<Ipv4Address, port::MacAddress> owner_macs_;
  std::int64_t forwarded_count_ = 0;
  int move_count_ = 0;
  int handover_count_ = 0;
};

}  // namespace ftnat::attach
