// Keeps one member's `ftnat run` process running with the current configuration. It has its own thread, so
// that a node or a hook that hangs delays no other member.
#pragma once

#include "base/child_process.h"
#include "fleet/member_config.h"
#include "fleet/route_hook.h"

namespace ftnat {

struct MemberAssignment {
  std::shared_ptr<const Fleet> fleet;
  ShardPlacement placement;
  bool is_current = false;  // The agent's last exchange with etcd succeeded.
};

class MemberRunner {
 public:
  // Only the first process gets --bootstrap. `local` outlives the runner.
  MemberRunner(const LocalSettings& local, const SharedKey& fleet_key, const std::string& shard,
               NodeIndex index, const MemberAssignment& assignment, bool should_bootstrap);
  // Waits for the node to stop cleanly.
  ~MemberRunner();

  // The member's own element of assignment.placement must not change.
  void set_assignment(MemberAssignment assignment) { assignment_.set(std::move(assignment)); }
  [[nodiscard]] MemberReport get_report() const { return shared_report_.get(); }
  // Sends SIGTERM without waiting. No process is started afterwards.
  void request_stop();
  // Stops the node for good, and moves its data directory to retired/.
  void retire();

 private:
  void run_step();
  void write_config(const MemberAssignment& assignment);
  void start_node();
  void read_status();
  void reload_node(const MemberAssignment& assignment);
  void stop_node(std::uint32_t timeout_ms);

  const LocalSettings& local_;
  const SharedKey key_;
  const std::string shard_;
  const NodeIndex index_;
  SharedValue<MemberAssignment> assignment_;
  SharedValue<MemberReport> shared_report_;

  // The rest belongs to thread_ until it has been joined.
  bool should_bootstrap_;
  MemberReport report_;
  Config config_;                  // What the file holds.
  MemberAssignment written_;       // What config_ follows from.
  bool is_reload_needed_ = false;  // The file has changed since the node read it.
  Epoch served_epoch_ = 0;         // Not 0 while the node is the primary and has served in its epoch.
  Epoch reloaded_epoch_ = 0;
  std::optional<ChildProcess> process_;
  MonotonicNs next_start_ns_ = 0;
  MonotonicNs next_switchover_ns_ = 0;
  RouteHook route_hook_;
  RetriedStep file_step_;
  RetriedStep start_step_;
  RetriedStep reload_step_;
  RetriedStep switchover_step_;
  std::jthread thread_;
};

}  // namespace ftnat
