// Three simulated machines, the links between them, and the network that sends them packets.
#pragma once

#include <fmt/format.h>

#include <memory>

#include "base/directory_owner.h"
#include "group/run_record.h"
#include "nat/policy/settings.h"
#include "tests/simulation/count_checker.h"
#include "tests/simulation/far_end.h"
#include "tests/simulation/memory_disk.h"
#include "tests/simulation/packet_checker.h"
#include "tests/simulation/recovery_checker.h"
#include "tests/simulation/simulated_stream.h"

namespace ftnat::simulation {

class Process;

// The unit of the fault scripts. A takeover takes less.
constexpr MonotonicNs kRoundNs = 25 * kMillisecondNs;
constexpr MonotonicNs kMaxDiskWriteNs = 400 * kMicrosecondNs;  // Of a healthy disk.
constexpr MonotonicNs kMaxReconnectNs = 5 * kMillisecondNs;
constexpr std::size_t kWorkerCount = 2;
constexpr MonotonicNs kWorkerStallTimeoutNs = 300 * kMillisecondNs;

// See kFirstDeniedPort for denied_port_count.
nat::NatSettings create_nat_settings(std::uint16_t denied_port_count,
                                     nat::Filtering filtering = nat::Filtering::kAddressAndPortDependent,
                                     bool has_ipv6 = false);

// What stays the same throughout a run.
struct WorldSettings {
  MonotonicNs delay_ns = 20 * kMicrosecondNs;  // One way.
  MonotonicNs packet_interval_ns = 2 * kMillisecondNs;
  MonotonicNs min_replay_ns = 0;
  MonotonicNs max_replay_ns = 0;  // The CPU time of a cold standby's promotion. 0: a hot standby.
  std::size_t log_bytes = 64 << 10;
  ForwardingLimits limits;
  std::uint32_t election_timeout_ms = 0;  // 0: adaptive.
  std::uint32_t worker_stall_timeout_ms = kWorkerStallTimeoutNs / kMillisecondNs;
  SteeringMode steering = SteeringMode::kPrimary;
  std::uint32_t stray_percent = 0;  // Of the packets, which go to any node.
  nat::Filtering filtering = nat::Filtering::kAddressAndPortDependent;
  bool has_mixed_rules = false;   // Node 0 has another rules ID, as during an upgrade.
  bool executes_records = false;  // replay = "execute"
  std::uint32_t row_check_interval_ms = 0;
  bool has_drift = false;
  bool allows_pcp = false;
  bool has_ipv6 = false;         // See Traffic::enable_ipv6().
  bool is_fence_visible = true;  // False: a node reads the fence's epoch only at its start.
  bool waits_for_disk = false;
  bool holds_all_packets = false;  // output_commit = "all"
  bool is_replicated = true;
  bool recovers_automatically = false;
  bool has_run_records = false;         // Otherwise no machine keeps one.
  bool skips_rows = false;              // A node that has crashed loads no rows while a primary serves.
  bool writes_log_checkpoints = false;  // For such a start.
  std::size_t extra_stream_count = 0;   // Of every fetch of a whole state.
  bool compares_digests = true;       // A digest encodes the policy, which takes long if that has megabytes.
  bool are_hosts_observed = true;     // False: no checker sees what the nodes log, commit or save.
  bool has_true_wall_clocks = false;  // Otherwise that of each process starts anywhere.
  bool is_traced = false;
  bool are_packets_traced = false;
  std::uint32_t disk_sync_interval_ms = 5;
  const char* key_id = "own";  // See DirectoryOwner.

  [[nodiscard]] bool is_cold() const { return max_replay_ns != 0; }
};

struct Machine {
  std::shared_ptr<Process> process;   // Null if none is running.
  std::shared_ptr<Process> replaced;  // On the old machine. Gets datagrams again once `process` is admitted.
  std::optional<NodeIndex> replaced_peer;  // If set, `replaced` reaches this node alone, whatever the links.
  DiskImage disk;                          // For the next process. Faults may change it.
  bool is_successor = false;               // Its next process takes over in a planned move.
  DiskImage last_disk;                     // As the last process left it.
  std::shared_ptr<group::RunRecord> run_record = std::make_shared<group::RunRecord>();
  // These two are for its next process. A release with a higher level also has other rules.
  nat::FormatLevel newest_level = nat::get_release_format_level();
  std::uint32_t capacity = 512;
};

class World {
 public:
  explicit World(std::uint64_t run_seed) : seed(run_seed) {}

  // Starts the traffic.
  void start(const WorldSettings& world_settings);
  void start_process(NodeIndex node, bool bootstrap = false);
  // Erases its run record.
  void reboot_machine(NodeIndex node);
  // A thread of `process` may be running, so a later event destroys it.
  void remove_process(Process& process);
  // Sends `packet` to the node that the router chooses, or to any.
  void send_packet(Packet packet);

  // The running process that serves requests in the latest epoch, or null.
  [[nodiscard]] Process* find_primary() const;
  [[nodiscard]] bool is_protected() const;
  // Returns whether `condition` became true within timeout_ns.
  bool run_until(const std::function<bool()>& condition, MonotonicNs timeout_ns,
                 MonotonicNs interval_ns = 2 * kMillisecondNs);
  // Applies `change` to the links from `node`, to it, or both.
  void change_links(NodeIndex node, bool is_outgoing, bool is_incoming,
                    const std::function<void(Link&)>& change);
  // Each node's role and reason.
  [[nodiscard]] std::string describe_nodes() const;

  template <class... Arguments>
  void trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!settings.is_traced) return;
    fmt::print("{:12.3f} ms  {}\n",
               static_cast<double>(scheduler.get_time_ns().get_value()) / kMillisecondNs.get_value(),
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  void trace_packet(PacketId id, std::string_view event) const;

  const std::uint64_t seed;
  WorldSettings settings;
  Scheduler scheduler{seed};
  Traffic traffic{scheduler, [this](Packet reply) { schedule_reply(std::move(reply)); }};
  FarEnd far_end{scheduler};
  LogChecker log_checker{scheduler, [this](Loss loss) { handle_recovery(loss); }};
  PacketChecker packet_checker{scheduler, log_checker};
  ConnectionChecker connection_checker{scheduler, log_checker, settings.limits};
  CountChecker count_checker;
  RecoveryChecker recovery_checker{*this};
  std::array<std::array<Link, kGroupSize>, kGroupSize> links;  // By sender, then receiver.
  MonotonicNs sync_delay_ns = 0;                               // Of every disk.
  std::optional<NodeIndex> stray_node;                         // If set, it gets every packet.
  bool is_traffic_paused = false;
  // No packet arrives from this side, and every node reports a path fault. The other side's packets go on.
  std::optional<Side> disconnected_side;
  std::vector<NodeName> node_names = {
      {"a", "host1"}, {"b", "host2"}, {"c", "host3"}};  // For the owner files.
  std::array<std::uint8_t, kGroupSize> priorities{};    // For the next processes.
  MonotonicNs count_loss_ns = kNeverNs;  // A process that exits may lose the counts of so long.
  MonotonicNs counts_settled_ns = 0;
  MonotonicNs max_log_blocked_ns = 0;  // For how long another task has kept a primary from sealing.
  std::array<std::uint64_t, kGroupSize> fetch_counts{};       // Of whole snapshots, by node.
  std::array<std::uint64_t, kGroupSize> tail_fetch_counts{};  // That have kept the loaded rows.
  std::uint64_t truncation_count = 0;
  std::optional<NodeIndex> corrupted_node;  // A test has changed one of its rows.
  std::uint64_t disk_load_count = 0;        // Of the nodes that an election has started again.
  std::weak_ptr<Process> operated_process;  // Runs a reload or a termination.
  std::function<void(Bytes)> handle_pcp_response = [](Bytes) {};
  // Called when a node wins an epoch or starts a fetch, so that faults can aim at those moments.
  std::function<void(NodeIndex)> handle_transition = [](NodeIndex) {};
  std::array<Machine, kGroupSize> machines;  // A process uses the members above until it is destroyed.

 private:
  void offer_packet();
  void schedule_reply(Packet reply);
  void handle_recovery(Loss loss);

  std::vector<std::shared_ptr<Process>> exited_processes_;
};

}  // namespace ftnat::simulation
