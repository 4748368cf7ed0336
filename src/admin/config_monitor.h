// Compares the node's configuration file with the policy in force, once a second. It never applies the file.
// It has its own thread, so that a status request waits for no disk.
#pragma once

#include "admin/node_control.h"
#include "base/background_loop.h"

namespace ftnat::admin {

class ConfigMonitor {
 public:
  explicit ConfigMonitor(const NodeControl& node);

  // Why the file's [nat] and [firewall] are not in force. Empty if they are, or if the node has no state.
  [[nodiscard]] std::string get_mismatch() const { return mismatch_.get(); }

 private:
  void compare_file();
  void read_changed_file();
  [[nodiscard]] std::shared_ptr<const nat::Policy> find_policy() const;

  const NodeControl& node_;
  SharedValue<std::string> mismatch_;
  // The rest belongs to thread_.
  std::tuple<ino_t, off_t, time_t, long> file_identity_;  // Inode, size and change time of file_settings_.
  nat::NatSettings file_settings_;
  std::string file_error_;  // Empty if the file is valid.
  std::jthread thread_;
};

}  // namespace ftnat::admin
