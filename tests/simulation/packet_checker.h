// Judges the frames that leave the group, and those that it refuses, against the promises P2 to P4. Every
// function throws Violation if one is broken. It shares no logic with src/.
#pragma once

#include <deque>
#include <map>

#include "packet/parse.h"
#include "tests/simulation/connection_checker.h"
#include "tests/simulation/log_checker.h"
#include "tests/simulation/traffic.h"

namespace ftnat::simulation {

constexpr std::uint32_t kFlowTimeoutMs = 400;
constexpr std::uint32_t kClosedTcpTimeoutMs = 200;
constexpr std::uint32_t kFirstPoolPort = 1024;
constexpr std::uint32_t kPortBlockSize = (65536 - kFirstPoolPort) / 6;  // Six blocks for eight subscribers.

using PacketId = std::uint32_t;

// What became of a packet.
struct PacketOutcome {
  MonotonicNs arrival_ns = 0;
  NodeIndex node = 0;
  bool is_stray = false;           // Its node was drawn at random, or chosen by a stale heartbeat.
  bool is_node_withdrawn = false;  // The router chose its node although that had withdrawn.
  MonotonicNs end_ns = kNeverNs;   // When it was emitted or refused.
};

class PacketChecker {
 public:
  PacketChecker(const Scheduler& scheduler, const LogChecker& log_checker)
      : scheduler_(scheduler), log_checker_(log_checker) {}

  // Whether an inbound packet passes only from a port to which the subscriber has sent.
  void set_filters_ports(bool filters_ports) { filters_ports_ = filters_ports; }

  // Returns the frame, which carries the packet's ID in its destination MAC address.
  test::ByteVector record_arrival(Packet packet, NodeIndex node, bool is_stray,
                                  bool is_node_withdrawn = false);
  static PacketId read_packet_id(Bytes frame) { return load_unaligned<PacketId>(frame.data() + kIdOffset); }
  [[nodiscard]] const Packet& get_packet(PacketId id) const { return packets_[id].packet; }
  [[nodiscard]] const PacketOutcome& get_outcome(PacketId id) const { return packets_[id].outcome; }

  // For a later fragment: the first fragment of its datagram, if that has left.
  [[nodiscard]] std::optional<PacketId> find_first_fragment(PacketId id) const;

  // The packet is transmitted on `egress`. One to kAssignedAddress is no hairpin if it leaves on the outside
  // while that address may have been retired: no confirmed pool and no live flow has it.
  void record_egress(PacketId id, Side egress);
  // In these two, is_current says that no recovery has abandoned the log of the packet's node.
  // A verdict drops the packet. primary_ms is its node's group clock, or 0 on a replica.
  void record_refusal(PacketId id, bool is_current, GroupTimeMs primary_ms);
  // `frame` has passed the fence. Returns the connections that it has used, the outbound one first.
  std::vector<ConnectionUse> record_emission(Frame frame, bool is_current);
  // Whether the packet arrived after the last recovery.
  [[nodiscard]] bool follows_recovery(PacketId id) const { return id >= first_current_id_; }

  // A reload starts. Returns the number of ports that it must deny.
  std::uint16_t begin_reload() { return ++reload_count_; }
  // The operator was told that this reload is in effect. Returns false if a recovery may have undone it.
  bool confirm_reload(std::uint16_t denied_port_count);
  // The operator ends `flow`, so nothing more is required of it.
  void close_flow(const Flow& flow) { flows_[flow].is_closed = true; }
  // Whether later packets must use get_optional_mapping(), or must not. Nothing: either is right.
  void expect_mapping(Ipv4Address inside_address, std::optional<bool> is_in_force) {
    expected_mappings_[inside_address] = {is_in_force, get_next_packet_id()};
  }
  // The operator was told that a pool has kAssignedAddress, so later packets to it are hairpins.
  void confirm_assigned_pool() { first_assigned_id_ = get_next_packet_id(); }
  void begin_assigned_pool_change() { first_assigned_id_.reset(); }
  [[nodiscard]] std::uint64_t get_static_use_count() const { return static_use_count_; }
  [[nodiscard]] std::uint64_t get_assigned_use_count() const { return assigned_use_count_; }
  [[nodiscard]] std::uint64_t get_portless_use_count() const { return portless_use_count_; }
  void handle_recovery(Loss loss);

  [[nodiscard]] std::uint16_t get_denied_port_count() const { return denied_port_count_; }
  [[nodiscard]] PacketId get_next_packet_id() const { return packets_.size(); }
  [[nodiscard]] std::uint64_t get_emitted_count() const { return emitted_count_; }

 private:
  static constexpr std::size_t kIdOffset = 2;

  struct PacketRecord {
    Packet packet;
    PacketOutcome outcome;
    GroupTimeMs earliest_ms = 0;  // Not after the group clock at its arrival.
    GroupTimeMs flow_end_ms = 0;  // get_flow_end_ms() at its arrival.
  };
  struct FlowRecord {
    Endpoint external;
    GroupTimeMs end_ms = 0;  // The NAT must keep the flow until then.
    bool is_closed = false;  // It may have ended. Nothing more is required of it.
  };
  // A datagram of which a fragment has left.
  struct Datagram {
    std::tuple<Ipv4Address, Ipv4Address, std::uint16_t> header;  // Its addresses and identification.
    std::optional<PacketId> first_fragment;
  };
  struct Binding {
    Endpoint inside;
    GroupTimeMs end_ms = 0;
  };

  // `packet` must pass until then, by the packets that have left so far.
  [[nodiscard]] GroupTimeMs get_flow_end_ms(const Packet& packet) const;
  // Checks that `frame` is the packet with one translation, which it returns.
  test::PacketSpec check_frame(PacketId id, Frame frame);
  void resolve_packet(PacketId id);
  // Returns whether the flow's inside endpoint may have a static mapping, whose changes end its connections.
  bool check_static_mapping(PacketId id, const Flow& flow, Endpoint external, TimeRange time);
  void check_flow(const Flow& key, Endpoint external, TimeRange time);
  void check_bindings(const Flow& flow, Endpoint external, TimeRange time);
  // Those of the port and of its block, each with what `flow` binds it to.
  std::array<std::pair<Binding*, Endpoint>, 2> get_bindings(const Flow& flow, Endpoint external);

  const Scheduler& scheduler_;
  const LogChecker& log_checker_;
  std::deque<PacketRecord> packets_;  // By ID.
  std::map<Flow, FlowRecord> flows_;
  // By protocol and external port. The protocol kNone has port blocks, bound to inside addresses.
  std::map<std::pair<packet::Protocol, Endpoint>, Binding> bindings_;
  std::map<std::uint16_t, Datagram> datagrams_;  // By their original identification.
  std::map<Ipv4Address, std::pair<std::optional<bool>, PacketId>> expected_mappings_;
  std::optional<PacketId> first_assigned_id_;
  std::uint64_t static_use_count_ = 0;
  std::uint64_t assigned_use_count_ = 0;
  std::uint64_t portless_use_count_ = 0;
  bool filters_ports_ = true;
  bool has_clock_regressed_ = false;  // By a recovery, and no packet has left since.
  std::uint16_t reload_count_ = 0;
  std::uint16_t lost_reload_count_ = 0;  // The reloads that a recovery may have undone.
  std::uint16_t denied_port_count_ = 0;
  PacketId first_denied_id_ = 0;
  PacketId first_current_id_ = 0;
  std::uint64_t emitted_count_ = 0;
};

}  // namespace ftnat::simulation
