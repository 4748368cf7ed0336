// A workload file, validated. The defaults are the values of kenmare.toml. Rates are totals over both
// directions. Shares are fractions of 1.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

namespace ftnat::bench {

struct FrameSize {
  std::uint32_t bytes = 0;  // Ethernet header included.
  double weight = 0;
  bool operator==(const FrameSize&) const = default;
};

// [mix]
struct ProtocolMix {
  double tcp = 0.50;
  double udp = 0.27;
  double dns = 0.22;
  double icmp_echo = 0.01;
  bool operator==(const ProtocolMix&) const = default;
};

// [tcp_close]
struct TcpCloseMix {
  double fin = 0.80;
  double rst = 0.19;
  double silent = 0.01;
  bool operator==(const TcpCloseMix&) const = default;
};

// [connection_extras]
struct ConnectionExtras {
  double mapping_reuse = 0.02;
  double hairpin = 0.001;
  double denied = 0.002;
  bool operator==(const ConnectionExtras&) const = default;
};

// [packet_extras]
struct PacketExtras {
  double unsolicited = 0.005;
  double icmp_error = 0.0005;
  double fragmented = 0.0005;
  double malformed = 0.00001;
  bool operator==(const PacketExtras&) const = default;
};

enum class FilteringMode : std::uint8_t { kAddressAndPortDependent, kAddressDependent, kEndpointIndependent };

// [nat.timeouts], in seconds.
struct WorkloadTimeouts {
  double tcp_established = 1800;
  double tcp_transitory = 240;
  double tcp_closed = 10;
  double udp = 120;
  double dns = 10;
  double icmp = 60;
  double port_block_quarantine = 120;
  bool operator==(const WorkloadTimeouts&) const = default;
};

// [nat]
struct WorkloadNat {
  std::uint32_t worker_count = 16;
  std::uint32_t external_address_count = 16'384;
  std::uint32_t max_ports_per_subscriber = 4096;
  std::uint32_t port_block_size = 64;
  FilteringMode filtering = FilteringMode::kAddressAndPortDependent;
  // See bench/group/large_policy.h. The first three include the default class and pool, and the rule for
  // port 25.
  std::uint32_t class_count = 1;
  std::uint32_t pool_count = 1;
  std::uint32_t firewall_rule_count = 1;
  std::uint32_t exempt_prefix_count = 0;
  bool log_connections = false;
  WorkloadTimeouts timeouts;
  bool operator==(const WorkloadNat&) const = default;
};

enum class BurstKind : std::uint8_t { kPackets, kConnections, kSynFlood, kScan };

// [[burst]]
struct Burst {
  double at_s = 0;
  double duration_s = 0;
  BurstKind kind = BurstKind::kPackets;
  double rate = 0;
  std::optional<std::uint32_t> subscriber_count;
  bool operator==(const Burst&) const = default;
};

// kOther is not the node of the previous fault: the primary if possible, or else a replica.
enum class FaultTarget : std::uint8_t { kPrimary, kReplica, kAll, kGateway, kOther };
enum class FaultAction : std::uint8_t {
  kKill,
  kPause,
  kPartition,
  kPartitionOneWay,
  kPartitionInbound,
  kSlowLink,
  kLossyLink,
  kSmallMtu,
  kThrottledLink,
  kSwitchover,
  kStop,
  kFullDisk,
  kSlowDisk,
  kClockJump,
  kStallWorker,
  kSlowWorkers,
  kBlockedLog,
  kCrash,
  kForceElection,
  kBlockedTcp,
  kIntermittentPause,
  kFinalize,
  kReload
};
// What a node starts with after a stop. See bench/faults/rolling_change.h.
enum class FaultChange : std::uint8_t {
  kNone,
  kUpgrade,
  kRollback,
  kGrowTable,
  kAddKey,
  kRemoveKey,
  // The rest are reloads.
  kAddPrefix,
  kRemovePrefix,
  kToggleFiltering,
  kDoubleBlockSize,
  kLowerLimit
};
enum class FaultDisk : std::uint8_t { kKept, kEmpty, kStale, kCorrupt };
// What the target is doing at the instant of a crash, a kill or a pause.
enum class FaultPhase : std::uint8_t { kAny, kTransmit, kSnapshot, kCatchUp, kTakeover, kBlockedLog };

// [[fault]], or [[fault_sequence]] without at_s
struct Fault {
  double at_s = 0;
  FaultTarget target = FaultTarget::kPrimary;
  FaultAction action = FaultAction::kKill;
  std::optional<double> duration_s;
  FaultDisk disk = FaultDisk::kKept;
  FaultPhase during = FaultPhase::kAny;
  double delay_ms = 0;          // With kSlowLink, kSlowDisk and kSlowWorkers.
  double loss_percent = 0;      // With kLossyLink.
  std::uint32_t mtu_bytes = 0;  // With kSmallMtu.
  double rate_mbit_s = 0;       // With kThrottledLink.
  double offset_s = 0;          // With kClockJump.
  double pause_ms = 0;          // With kIntermittentPause: stopped for this long in every period_ms.
  double period_ms = 0;
  bool cuts_one_peer = false;               // With a fault of the links: the link to one peer passes nothing.
  FaultChange change = FaultChange::kNone;  // With kStop or kReload.
  std::string program;                      // With FaultChange::kUpgrade: the other release's ftnat-bench.
  // In [[fault_sequence]]: starts this long after the previous fault has healed, protected or not.
  std::optional<double> after_s;
  std::uint32_t count = 1;  // In [[fault_sequence]]: how many times in a row.
  bool operator==(const Fault&) const = default;
};

// [random_faults]
struct RandomFaults {
  std::uint32_t count = 0;
  std::optional<std::uint64_t> seed;  // Default: the workload's.
  std::vector<FaultAction> actions;   // Empty: every action up to kStallWorker.
  bool operator==(const RandomFaults&) const = default;
};

struct Workload {
  std::uint64_t seed = 1;
  double duration_s = 30;
  std::uint32_t subscriber_count = 2'000'000;
  double ipv6_share = 0;  // Of the subscribers: see traffic/ipv6_plan.h.
  std::uint32_t live_connections = 8'000'000;
  bool prefill_waiting_entries = true;
  double packets_per_second = 5'000'000;
  double connections_per_second = 200'000;
  bool is_overload = false;  // The rates are above the NAT's capacity on purpose.
  bool is_strict = false;    // Any avoidable loss, refusal or snapshot fetch fails the run.
  // The network hashes a first fragment with its ports, so a datagram's fragments reach different nodes.
  bool hashes_fragment_ports = false;
  double subscriber_skew = 0.7;
  std::uint32_t max_connections_per_subscriber = 1000;
  double flow_skew = 0.9;
  std::uint32_t server_count = 50'000;
  double server_skew = 1.0;
  double inbound_share = 0.65;
  std::vector<FrameSize> frame_sizes = {{64, 18}, {576, 4}, {1500, 78}};
  double round_trip_ms = 20;
  std::filesystem::path trace;  // Empty: synthetic connections.

  ProtocolMix mix;
  TcpCloseMix tcp_close;
  ConnectionExtras connection_extras;
  PacketExtras packet_extras;
  WorkloadNat nat;
  std::vector<Burst> bursts;
  std::vector<Fault> faults;
  // These two run one fault after another, each fault_interval_s after the group is protected again.
  std::vector<Fault> fault_sequence;
  std::uint32_t fault_sequence_count = 1;  // How many times the whole sequence runs.
  RandomFaults random_faults;
  double fault_interval_s = 1;

  bool operator==(const Workload&) const = default;
};

}  // namespace ftnat::bench
