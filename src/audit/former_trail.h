// The directory that a node wrote before the last change of `audit`: the audit trail beside a spool, or the
// spool beside an audit trail. No process writes it. For the export, both directories are one trail, since a
// holding can begin in one and end in the other.
#pragma once

#include "audit/audit_store.h"

namespace ftnat::audit {

class FormerTrail {
 public:
  // Lists the directory, which need not exist.
  explicit FormerTrail(std::filesystem::path directory);

  // `groups` is from AuditStore::list_groups() of the current directory. Each gets its former files, and the
  // groups that have only former files follow.
  [[nodiscard]] std::vector<GroupFiles> join_groups(std::vector<GroupFiles> groups) const;
  // Whether `current` has outlasted every former group, or has folded its own former files into a baseline.
  [[nodiscard]] bool is_superseded_by(const GroupFiles& current) const;
  [[nodiscard]] const std::vector<GroupFiles>& get_groups() const { return groups_; }
  void remove_directory();

 private:
  std::filesystem::path directory_;
  std::vector<GroupFiles> groups_;  // Only those with a span.
};

}  // namespace ftnat::audit
