// Lets a crashed node rejoin although its file has a change that waits for a planned stop, or a mistake.
//
// Once a node is protected, or has joined a degraded group without a copy, and after each reload of a peer's
// address, it saves the configuration that it runs with in its data directory, and a clean stop removes that
// copy. So a copy exists after a crash. The file always comes first. If the node cannot start with it, or the
// peers or the gateway refuse it, the node alternates between the copy and the file.
#pragma once

#include <future>

#include "admin/node_control.h"

namespace ftnat::node {

// The node must start again with FallbackConfig::get_config().
struct OtherConfigError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// What a FallbackConfig passes to its successor in a new process.
struct FallbackState {
  bool is_using_copy = false;
  bool has_start_failed = false;  // With the other configuration, which is not tried again.
};

// From the command line of this process.
inline FallbackState inherited_fallback_state;

// DPDK starts once in a process. So if the other configuration has other devices, the caller of run_node()
// must execute the program again, which inherits `state`.
struct NewProcessError : std::runtime_error {
  NewProcessError(const std::string& message, FallbackState next_state)
      : std::runtime_error(message), state(next_state) {}
  FallbackState state;
};

// The copy of node `self`, whose `path` is that of `file`. Only its name and data directory, and that path,
// are used. The copy sizes the table, but its nat.max_connections is 0, which leaves the group's limit
// unchanged.
std::optional<config::Config> load_fallback_config(const config::Config& file, NodeIndex self);

// No function waits long for a disk, or fails because of one. One thread calls them.
class FallbackConfig {
 public:
  // It does nothing for a member of a fleet, whose agent writes a file that fits the group.
  FallbackConfig(config::Config file, NodeIndex self, bool is_fleet_member,
                 FallbackState state = inherited_fallback_state);

  // What the node starts with next.
  [[nodiscard]] config::Config& get_config() { return current_; }
  // The node's index in that, since the file may list the nodes in another order than the copy.
  [[nodiscard]] NodeIndex get_index() const { return config::find_node(current_, name_); }
  [[nodiscard]] bool is_using_copy() const { return is_using_copy_; }

  // The first two may throw NewProcessError.
  // After a failed start. Returns false if there is nothing else to try.
  bool handle_start_error(const std::exception& error);
  // Periodically, while `node` runs. `nodes` has the reloaded addresses. Throws OtherConfigError.
  void watch_node(const admin::NodeControl& node, const group::MemberStatus& status,
                  std::vector<config::NodeConfig> nodes);
  void handle_clean_stop();

 private:
  void load_copy();
  bool switch_config(std::string_view reason);
  // Does nothing while an earlier call still writes.
  void save_copy(std::vector<config::NodeConfig> nodes);

  config::Config current_;
  std::optional<config::Config> other_;
  const std::string name_;
  bool is_enabled_;
  bool has_looked_for_copy_ = false;
  bool is_using_copy_ = false;
  bool has_start_failed_ = false;
  std::optional<MonotonicNs> refusal_start_ns_;
  std::future<void> save_result_;                // Valid once the node has begun to save a copy.
  std::vector<config::NodeConfig> saved_nodes_;  // Of the last copy.
};

}  // namespace ftnat::node
