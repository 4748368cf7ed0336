// Tells the operator's routing daemon whether this machine is a shard's primary:
//
//   PROGRAM [ARGUMENT]... announce|withdraw SHARD EPOCH VLAN INSIDE_PREFIX[,...] EXTERNAL_PREFIX[,...]
#pragma once

#include "base/background_loop.h"
#include "fleet/agent_environment.h"

namespace ftnat::fleet {

// One argument of the hook.
std::string join_prefixes(const std::vector<Ipv4Prefix>& prefixes);

class RouteHook {
 public:
  // An empty `command` does nothing.
  RouteHook(AgentEnvironment& environment, std::vector<std::string> command, const std::string& shard_name);

  // Runs the program unless its last run succeeded with the same arguments. `epoch` is 0 to withdraw. The
  // first call always runs it, which removes the routes of an agent that crashed.
  void update_routes(const Shard& shard, const std::vector<Ipv4Prefix>& external_prefixes, Epoch epoch);
  // The same with the arguments that follow `command`. A run that has failed is repeated after a second.
  void run_with_arguments(const std::vector<std::string>& arguments);
  [[nodiscard]] const std::vector<std::string>& get_last_arguments() const { return last_arguments_; }
  // Of the last run. Empty if it succeeded.
  [[nodiscard]] const std::string& get_error() const { return step_.get_error(); }

  // Whether `announce` has failed twice in a row, and not succeeded since. That outlasts a `withdraw`, and
  // ends after a backoff that doubles each time.
  [[nodiscard]] bool is_failing() const;

 private:
  void run_program();

  AgentEnvironment& environment_;
  const std::vector<std::string> command_;
  const std::string shard_name_;
  RetriedStep step_;
  std::vector<std::string> last_arguments_;
  MonotonicNs last_run_ns_ = 0;
  bool has_announce_failed_ = false;  // The last run was an `announce` that failed.
  MonotonicNs backoff_ns_ = 0;
  MonotonicNs backoff_end_ns_ = 0;
};

}  // namespace ftnat::fleet
