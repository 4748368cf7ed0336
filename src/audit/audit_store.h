// A running node's audit directory: which group each subdirectory belongs to, and what its files cover. Any
// thread may call its functions. They wait for the disk, and throw std::runtime_error if it fails.
#pragma once

#include <functional>
#include <mutex>
#include <shared_mutex>
#include <unordered_map>

#include "audit/audit_file.h"
#include "audit/audit_group.h"

namespace ftnat::audit {

struct GroupFiles {
  std::filesystem::path directory;  // See GroupPaths.
  std::optional<GroupId> id;        // Empty only for an audit directory without a label.
  std::vector<AuditFile> files;     // In the order of their names, without records.
  AuditCoverage coverage;
};

class AuditStore {
 public:
  explicit AuditStore(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Makes `group` the current one: archives the files of another group, and takes those of `group` from their
  // archive. Files that name no group and have no label count as its own if owns_unlabeled_files. now_wall_ms
  // names a new archive. One thread calls it.
  void select_group(AuditGroup group, bool owns_unlabeled_files, WallTimeMs now_wall_ms);
  // Stores the files, whose paths are unset, with the other files of their group.
  // With is_current_group, throws std::runtime_error unless the audit directory still has that label.
  void add_files(GroupId id, std::vector<AuditFile> files, bool is_current_group = false);

  // In the order of list_group_paths(). Opens a sealed file only the first time that it is listed.
  std::vector<GroupFiles> list_groups();
  // Calls function(list_groups()) while no file moves between directories.
  void run_on_groups(const std::function<void(std::vector<GroupFiles>)>& function);

 private:
  [[nodiscard]] std::optional<GroupId> get_group_id(const std::filesystem::path& directory) const;
  [[nodiscard]] std::optional<std::filesystem::path> find_archive(GroupId id) const;
  // Moves the files of every group but current_id to that group's archive. Those that name no group are
  // label's.
  void archive_other_groups(GroupId current_id, const AuditGroup& label, WallTimeMs now_wall_ms);
  void replace_current_group(const std::optional<AuditGroup>& previous, const AuditGroup& group,
                             WallTimeMs now_wall_ms);

  const std::filesystem::path directory_;
  std::shared_mutex layout_mutex_;  // Exclusive while files move between directories. Before cache_mutex_.
  std::mutex cache_mutex_;
  std::unordered_map<std::string, std::vector<AuditSpan>> sealed_spans_;  // By path.
};

}  // namespace ftnat::audit
