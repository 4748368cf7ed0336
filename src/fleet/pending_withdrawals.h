// Repeats the failed `withdraw` of each retired member until it succeeds, also after the agent's restart.
#pragma once

#include <atomic>

#include "fleet/disk_task.h"
#include "fleet/route_hook.h"

namespace ftnat::fleet {

class PendingWithdrawals {
 public:
  // `environment` and `local` outlive this object.
  PendingWithdrawals(AgentEnvironment& environment, const LocalSettings& local, const std::string& machine)
      : environment_(environment),
        local_(local),
        path_(local.data_directory / machine / ".withdrawals.json") {}

  // `arguments` is from RouteHook::get_last_arguments().
  void add_withdrawal(const std::string& shard, const std::vector<std::string>& arguments);
  // Removes those that have succeeded, and those of the shards in `members`, which run the hook themselves.
  // The first call loads the file, and each stores any change.
  void remove_obsolete_withdrawals(const std::map<std::string, NodeIndex>& members);

 private:
  struct Withdrawal {
    std::vector<std::string> arguments;
    std::atomic<bool> has_succeeded = false;
    std::unique_ptr<StepLoop> loop;
  };

  void load_withdrawals();

  AgentEnvironment& environment_;
  const LocalSettings& local_;
  const std::filesystem::path path_;
  std::map<std::string, Withdrawal> withdrawals_;  // By shard name.
  bool is_loaded_ = false;
  std::uint64_t version_ = 0;  // Counts the changes of withdrawals_.
  std::uint64_t saved_version_ = 0;
  DiskTask save_task_ = environment_.create_disk_task();
  RetriedStep step_{"file of pending withdrawals"};
};

}  // namespace ftnat::fleet
