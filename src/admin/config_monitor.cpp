#include "admin/config_monitor.h"

#include <sys/stat.h>

namespace ftnat::admin {
namespace {

constexpr std::uint32_t kComparisonIntervalMs = 1000;

}  // namespace

ConfigMonitor::ConfigMonitor(const NodeControl& node, const ReloadCheck& reload_check)
    : node_(node),
      reload_check_(reload_check),
      thread_(start_background_loop(kComparisonIntervalMs, [this] { compare_file(); })) {}

void ConfigMonitor::read_changed_file() {
  const std::filesystem::path& path = node_.get_config().path;
  struct stat status {};
  const bool exists = stat(path.c_str(), &status) == 0;
  const std::tuple identity(status.st_ino, status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
  if (std::exchange(file_identity_, identity) == identity && exists) return;
  try {
    // A pipe can be read only once.
    config::Config file = S_ISFIFO(status.st_mode) ? node_.get_config() : config::load_config(path);
    std::ignore = reload_check_.check_own_file(file);
    file_settings_ = std::move(file.nat);
    file_replication_ = std::move(file.replication);
    file_error_.clear();
  } catch (const std::exception& error) {
    file_error_ = error.what();
  }
}

void ConfigMonitor::compare_file() {
  read_changed_file();
  std::string mismatch = file_error_;
  try {
    reload_check_.check_key_files(file_replication_);
  } catch (const std::exception& error) {
    mismatch = error.what();
  }
  const auto policy = find_policy(node_);
  // A migrated policy lacks max_connections until the first primary logs it again.
  const bool is_current = policy && policy->get_batch() >= node_.get_last_policy_batch() &&
                          policy->get_settings().max_connections != 0;
  if (mismatch.empty() && is_current && policy->get_settings() != file_settings_) {
    mismatch =
        fmt::format("[nat] and [firewall] of {} are not in force; correct the file, or run `ftnat reload`",
                    node_.get_config().path.string());
  }
  if (!mismatch.empty() && mismatch != mismatch_.get()) log_warning("{}", mismatch);
  mismatch_.set(std::move(mismatch));
}

}  // namespace ftnat::admin
