// Repeats the failed `withdraw` of each retired member until it succeeds, also after the agent's restart.
#pragma once

#include <atomic>

#include "fleet/disk_task.h"
#include "fleet/route_hook.h"

namespace ftnat::fleet {

class PendingWithdrawals {
 public:
  // `local` outlives this object.
  PendingWithdrawals(const LocalSettings& local, const std::string& machine)
      : local_(local), path_(local.data_directory / machine / ".withdrawals.json") {}

  // `arguments` is from RouteHook::get_last_arguments().
  void add_withdrawal(const std::string& shard, const std::vector<std::string>& arguments);
  // Removes those that have succeeded, and those of the shards in `members`, which run the hook themselves.
  // The first call loads the file, and each stores any change.
  void remove_obsolete_withdrawals(const std::map<std::string, NodeIndex>& members);

 private:
  struct Withdrawal {
    std::vector<std::string> arguments;
    std::atomic<bool> has_succeeded = false;
    std::jthread thread;
  };

  void load_withdrawals();

  const LocalSettings& local_;
  const std::filesystem::path path_;
  std::map<std::string, Withdrawal> withdrawals_;  // By shard name.
  bool is_loaded_ = false;
  std::uint64_t version_ = 0;  // Counts the changes of withdrawals_.
  std::uint64_t saved_version_ = 0;
  DiskTask save_task_;
  RetriedStep step_{"file of pending withdrawals"};
};

}  // namespace ftnat::fleet
