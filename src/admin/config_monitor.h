// Compares the node's configuration file with the policy in force, once a second. It never applies the file.
// It has its own thread, so that a status request waits for no disk.
#pragma once

#include "admin/reload_check.h"
#include "base/background_loop.h"

namespace ftnat::admin {

class ConfigMonitor {
 public:
  ConfigMonitor(const NodeControl& node, const ReloadCheck& reload_check);

  // Why a reload would refuse the file, or its [nat] and [firewall] are not in force. Otherwise empty, also
  // if the node's rows lack the current policy.
  [[nodiscard]] std::string get_mismatch() const { return mismatch_.get(); }

 private:
  void compare_file();
  void read_changed_file();

  const NodeControl& node_;
  const ReloadCheck& reload_check_;
  SharedValue<std::string> mismatch_;
  // The rest belongs to thread_.
  std::tuple<ino_t, off_t, time_t, long> file_identity_;  // Inode, size and change time of file_settings_.
  nat::NatSettings file_settings_;
  config::ReplicationConfig file_replication_ = node_.get_config().replication;
  std::string file_error_;  // Empty if the file is valid.
  std::jthread thread_;
};

}  // namespace ftnat::admin
