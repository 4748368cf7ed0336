// Three simulated machines, the links between them, and the traffic port with its egress fence.
#pragma once

#include <fmt/format.h>

#include <memory>

#include "nat/policy/settings.h"
#include "tests/simulation/memory_disk.h"
#include "tests/simulation/packet_checker.h"
#include "tests/simulation/simulated_stream.h"

namespace ftnat::simulation {

class Process;

constexpr std::uint32_t kLeaseMs = 25;
constexpr MonotonicNs kLeaseNs = kLeaseMs * kMillisecondNs;
constexpr MonotonicNs kDrainNs = 3 * kMillisecondNs;  // A switchover waits this long for frames in flight.
constexpr MonotonicNs kMaxDiskWriteNs = 400 * kMicrosecondNs;  // Of a healthy disk.
constexpr std::size_t kWorkerCount = 2;
constexpr MonotonicNs kWorkerStallTimeoutNs = 40 * kMillisecondNs;

// See kFirstDeniedPort for denied_port_count.
nat::NatSettings create_nat_settings(std::uint16_t denied_port_count);

// What stays the same throughout a run.
struct WorldSettings {
  MonotonicNs delay_ns = 20 * kMicrosecondNs;  // One way.
  MonotonicNs packet_interval_ns = 2 * kMillisecondNs;
  MonotonicNs min_replay_ns = 0;
  MonotonicNs max_replay_ns = 0;  // The CPU time of a cold standby's promotion. 0: a hot standby.
  std::size_t log_bytes = 64 << 10;
  bool has_drift = false;
  bool is_fence_visible =
      true;  // False: a node reads the fence only at its start and when it first raises it.
  bool waits_for_disk = false;
  bool holds_all_packets = false;  // output_commit = "all"
  bool is_replicated = true;
  bool compares_digests = true;  // A digest encodes the policy, which takes long if that has megabytes.
  bool is_traced = false;
};

struct Machine {
  std::shared_ptr<Process> process;   // Null if none is running.
  std::shared_ptr<Process> replaced;  // On the old machine. Gets datagrams again once `process` is admitted.
  std::optional<NodeIndex> replaced_peer;  // If set, `replaced` reaches this node alone, whatever the links.
  DiskImage disk;                          // As the last process left it.
};

class World {
 public:
  explicit World(std::uint64_t run_seed) : seed(run_seed) {}

  // Starts the traffic.
  void start(const WorldSettings& world_settings);
  void start_process(NodeIndex node, bool bootstrap = false);
  // A thread of `process` may be running, so a later event destroys it.
  void remove_process(Process& process);
  // The running process that may emit, or null.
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

  const std::uint64_t seed;
  Scheduler scheduler{seed};
  Traffic traffic{scheduler};
  PacketChecker packet_checker{scheduler};
  LogChecker log_checker{scheduler, [this](Loss loss) { packet_checker.handle_recovery(loss); }};
  WorldSettings settings;
  std::array<std::array<Link, kGroupSize>, kGroupSize> links;  // By sender, then receiver.
  Epoch fence_epoch = 0;
  std::weak_ptr<Process> steered_process;
  std::weak_ptr<Process> reloading_process;
  // Called when a node wins an epoch or starts a fetch, so that faults can aim at those moments.
  std::function<void(NodeIndex)> handle_transition = [](NodeIndex) {};
  std::array<Machine, kGroupSize> machines;  // A process uses the members above until it is destroyed.

 private:
  void offer_packet();

  std::vector<std::shared_ptr<Process>> exited_processes_;
};

}  // namespace ftnat::simulation
