// Three simulated machines, the links between them, and the traffic port with its egress fence.
#pragma once

#include <fmt/format.h>

#include <memory>

#include "tests/simulation/checker.h"
#include "tests/simulation/memory_disk.h"

namespace ftnat::simulation {

class Process;

constexpr std::uint32_t kLeaseMs = 25;
constexpr MonotonicNs kLeaseNs = kLeaseMs * group::kMillisecondNs;

// One direction between two machines.
struct Link {
  bool is_cut = false;
  bool is_stream_stalled = false;  // Datagrams pass, but messages wait, as when TCP backs off.
  std::uint32_t loss_percent = 0;
  std::uint32_t duplicate_percent = 0;  // A duplicate may be very late.
  MonotonicNs extra_delay_ns = 0;
  MonotonicNs jitter_ns = 0;
  std::size_t max_message_bytes = SIZE_MAX;  // A longer message stalls its stream, as a too small MTU does.
  MonotonicNs byte_ns = 0;                   // What each byte of a message takes on a throttled link.
};

// What stays the same throughout a run.
struct WorldSettings {
  MonotonicNs delay_ns = 20 * group::kMicrosecondNs;  // One way.
  MonotonicNs packet_interval_ns = 2 * group::kMillisecondNs;
  MonotonicNs max_replay_ns = 0;  // From start_primary() to the epoch's first batch. 0: a hot standby.
  std::size_t log_bytes = 64 << 10;
  bool has_drift = false;
  bool is_fence_visible =
      true;  // False: a node reads the fence only at its start and when it first raises it.
  bool repeats_leases = false;  // During a pause too, which is then one of the link thread alone.
  bool is_replicated = true;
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
  explicit World(std::uint64_t seed) : scheduler(seed) {}

  // Starts the traffic.
  void start(const WorldSettings& world_settings);
  void start_process(NodeIndex node, bool bootstrap = false);
  // The running process that may emit, or null.
  [[nodiscard]] Process* find_primary() const;
  [[nodiscard]] bool is_protected() const;
  // Returns whether `condition` became true within timeout_ns.
  bool run_until(const std::function<bool()>& condition, MonotonicNs timeout_ns);
  // Applies `change` to the links from `node`, to it, or both.
  void change_links(NodeIndex node, bool is_outgoing, bool is_incoming,
                    const std::function<void(Link&)>& change);
  [[nodiscard]] MonotonicNs draw_delay_ns(const Link& link);
  // Each node's role and reason.
  [[nodiscard]] std::string describe_nodes() const;

  template <class... Arguments>
  void trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!settings.is_traced) return;
    fmt::print("{:12.3f} ms  {}\n", static_cast<double>(scheduler.get_time_ns()) / group::kMillisecondNs,
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  Scheduler scheduler;
  Checker checker{scheduler};
  WorldSettings settings;
  std::array<Machine, kGroupSize> machines;
  std::array<std::array<Link, kGroupSize>, kGroupSize> links;  // By sender, then receiver.
  Epoch fence_epoch = 0;
  std::weak_ptr<Process> steered_process;
  bool has_nested_pause = false;
  // Called when a node wins an epoch or starts a fetch, so that faults can aim at those moments.
  std::function<void(NodeIndex)> handle_transition = [](NodeIndex) {};

 private:
  void offer_packet();
};

}  // namespace ftnat::simulation
