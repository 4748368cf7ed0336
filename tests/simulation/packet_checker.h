// Judges the frames that leave the group, and those that it refuses, against the promises P2 to P5. Every
// function throws Violation if one is broken. It shares no logic with src/.
#pragma once

#include <deque>

#include "tests/simulation/log_checker.h"
#include "tests/simulation/traffic.h"

namespace ftnat::simulation {

constexpr std::uint32_t kFlowTimeoutMs = 400;
constexpr std::uint32_t kClosedTcpTimeoutMs = 200;
constexpr std::uint32_t kFirstPoolPort = 1024;
constexpr std::uint32_t kPortBlockSize = (65536 - kFirstPoolPort) / 6;  // Six blocks for eight subscribers.

using PacketId = std::uint32_t;

// A worker judged a packet between these two readings of the group clock.
struct TimeRange {
  GroupTimeMs earliest_ms = 0;
  GroupTimeMs latest_ms = 0;
};

class PacketChecker {
 public:
  explicit PacketChecker(const Scheduler& scheduler) : scheduler_(scheduler) {}

  // Returns the frame, which carries the packet's ID in its destination MAC address.
  test::ByteVector record_arrival(Packet packet);
  static PacketId read_packet_id(Bytes frame) { return load_unaligned<PacketId>(frame.data() + kIdOffset); }
  [[nodiscard]] const Packet& get_packet(PacketId id) const { return packets_[id].packet; }
  // A worker takes the frame from its queue.
  void record_receipt(PacketId id);
  // The packet waits for the disks, and will be judged again. is_in_order: no earlier one awaits its commit.
  void record_disk_wait(PacketId id, bool is_in_order);
  // A verdict drops the packet. is_current: no later epoch has committed.
  void record_refusal(PacketId id, TimeRange time, bool is_current, bool is_in_order);
  // `frame` has passed the fence. Returns its flow's external endpoint. is_current: no recovery has abandoned
  // its epoch.
  Endpoint record_emission(Bytes frame, Side egress, TimeRange time, bool is_current);

  // A reload starts. Returns the number of ports that it must deny.
  std::uint16_t begin_reload();
  // The operator was told that this reload is in effect.
  void confirm_reload(std::uint16_t denied_port_count);
  void handle_recovery(Loss loss);

  [[nodiscard]] std::uint16_t get_denied_port_count() const { return denied_port_count_; }
  // How many packets with IDs in [first_id, end_id) were neither emitted nor dropped by a verdict.
  [[nodiscard]] std::size_t count_lost_packets(PacketId first_id, PacketId end_id) const;
  [[nodiscard]] PacketId get_next_packet_id() const { return packets_.size(); }
  [[nodiscard]] std::uint64_t get_emitted_count() const { return emitted_count_; }
  // Of the packets that have finished their wait.
  [[nodiscard]] std::uint64_t get_disk_wait_count() const { return disk_wait_count_; }
  // Since the last call: the longest time from a packet's arrival until it or a later packet was served.
  MonotonicNs take_longest_outage_ns();
  // Since the last call: the longest time from the arrival of a packet that waited for the disks to its
  // verdict.
  MonotonicNs take_longest_disk_wait_ns() { return std::exchange(longest_disk_wait_ns_, {}); }

 private:
  static constexpr std::size_t kIdOffset = 2;

  struct PacketRecord {
    Packet packet;
    MonotonicNs arrival_ns = 0;
    GroupTimeMs flow_end_ms = 0;  // FlowRecord::end_ms at the packet's receipt.
    bool is_resolved = false;     // Emitted or refused.
    bool is_served = false;       // Resolved, or waiting for the disks.
  };
  struct FlowRecord {
    Endpoint external;
    GroupTimeMs end_ms = 0;  // The NAT must keep the flow until then.
    bool is_closed = false;  // A TCP connection that may have ended. Nothing more is required of it.
  };
  struct Binding {
    Endpoint inside;
    GroupTimeMs end_ms = 0;
  };

  void resolve_packet(PacketId id);
  void end_outage(PacketId id);
  void check_flow(const Packet& packet, Endpoint external, TimeRange time);
  void check_bindings(const Flow& flow, Endpoint external, TimeRange time);
  // Those of the port and of its block, each with what `flow` binds it to.
  std::array<std::pair<Binding*, Endpoint>, 2> get_bindings(const Flow& flow, Endpoint external);

  const Scheduler& scheduler_;
  std::deque<PacketRecord> packets_;  // By ID.
  std::map<Flow, FlowRecord> flows_;
  // By protocol and external port. The protocol kNone has port blocks, bound to inside addresses.
  std::map<std::pair<packet::Protocol, std::uint16_t>, Binding> bindings_;
  bool has_clock_regressed_ = false;  // By a recovery, and no packet has left since.
  std::uint16_t reload_count_ = 0;
  std::uint16_t lost_reload_count_ = 0;  // The reloads that a recovery may have undone.
  std::uint16_t denied_port_count_ = 0;
  PacketId first_denied_id_ = 0;
  std::uint64_t emitted_count_ = 0;
  std::uint64_t disk_wait_count_ = 0;
  PacketId waiting_packet_id_ = 0;  // Follows the last packet that was served.
  MonotonicNs longest_outage_ns_ = 0;
  MonotonicNs longest_disk_wait_ns_ = 0;
};

}  // namespace ftnat::simulation
