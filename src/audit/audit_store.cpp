#include "audit/audit_store.h"

#include <xxhash.h>

#include <map>

#include "base/hash.h"

namespace ftnat::audit {
namespace {

namespace fs = std::filesystem;

void move_files(const std::vector<fs::path>& paths, const fs::path& target) {
  for (const fs::path& path : paths) {
    // A backup may have an earlier part of a file that has since been sealed.
    const AuditFile existing = read_audit_file(target / path.filename(), kNoAddresses);
    if (existing.is_sealed && existing.defect == FileDefect::kNone &&
        !read_audit_file(path, kNoAddresses).is_sealed) {
      fs::remove(path);
    } else {
      fs::rename(path, target / path.filename());
    }
  }
}

// A backup may replace a sealed file by an earlier part of it.
std::string make_cache_key(const fs::path& path) {
  std::error_code error;
  return path.native() + ':' + std::to_string(fs::file_size(path, error));
}

}  // namespace

std::optional<GroupId> AuditStore::get_group_id(const fs::path& directory) const {
  if (const auto label = read_group_label(directory)) return label->id;
  if (directory == directory_) return std::nullopt;
  const std::string name = directory.filename();
  return XXH3_64bits(name.data(), name.size());
}

std::optional<fs::path> AuditStore::find_archive(GroupId id) const {
  for (const fs::path& directory : list_group_directories(directory_)) {
    if (directory != directory_ && get_group_id(directory) == id) return directory;
  }
  return std::nullopt;
}

void AuditStore::select_group(AuditGroup group, bool owns_unlabeled_files, WallTimeMs now_wall_ms) {
  fs::create_directories(directory_);
  std::optional<AuditGroup> label = read_group_label(directory_);
  if (label && label->id == group.id) {
    group.static_ports.insert(label->static_ports.begin(), label->static_ports.end());
    if (group != *label) write_group_label(directory_, group);
  } else if (!label && owns_unlabeled_files) {
    write_group_label(directory_, group);
  } else {
    replace_current_group(label, group, now_wall_ms);
  }
  // A backup may have been copied here without its label.
  const auto is_foreign = [&](const fs::path& path) {
    return parse_file_group(path).value_or(group.id) != group.id;
  };
  if (std::ranges::any_of(list_audit_files(directory_), is_foreign)) {
    const std::unique_lock lock(layout_mutex_);
    archive_other_groups(group.id, group, now_wall_ms);
  }
}

// The caller holds layout_mutex_.
void AuditStore::archive_other_groups(GroupId current_id, const AuditGroup& label, WallTimeMs now_wall_ms) {
  std::map<GroupId, std::vector<fs::path>> paths_by_group;
  for (fs::path& path : list_audit_files(directory_))
    paths_by_group[parse_file_group(path).value_or(label.id)].push_back(std::move(path));
  paths_by_group.erase(current_id);
  for (const auto& [id, paths] : paths_by_group) {
    std::optional<fs::path> archive = find_archive(id);
    if (!archive)
      archive = create_archive(directory_, id == label.id ? label : AuditGroup{.id = id}, now_wall_ms);
    move_files(paths, *archive);
  }
}

// After a crash at any step, each file is in a directory with its group's label. An archive may then have the
// same label as the audit directory, and the backfill supplies the files that stayed in it.
void AuditStore::replace_current_group(const std::optional<AuditGroup>& previous, const AuditGroup& group,
                                       WallTimeMs now_wall_ms) {
  const std::unique_lock lock(layout_mutex_);
  if (!list_audit_files(directory_).empty()) {
    const AuditGroup label = previous.value_or(AuditGroup{.id = generate_random_word()});
    if (!previous) write_group_label(directory_, label);
    archive_other_groups(group.id, label, now_wall_ms);
  }
  const std::optional<fs::path> archive = find_archive(group.id);
  write_group_label(directory_, group);
  if (!archive) return;
  move_files(list_audit_files(*archive), directory_);
  fs::remove_all(*archive);
}

void AuditStore::add_files(GroupId id, std::vector<AuditFile> files, bool is_current_group) {
  if (files.empty()) return;
  const std::shared_lock lock(layout_mutex_);
  std::optional<fs::path> directory = get_group_id(directory_) == id ? directory_ : find_archive(id);
  if (is_current_group && directory != directory_)
    throw std::runtime_error("the audit directory was lost or replaced during the transfer");
  if (!directory)
    directory = create_archive(directory_, {.id = id}, files.back().spans.back().last_time.wall_ms);
  run_file_operations(files.size(), [&](std::size_t index) {
    files[index].path = make_audit_path(*directory, files[index].spans.front(), id);
    write_sealed_audit_file(std::move(files[index]));
  });
}

std::vector<GroupFiles> AuditStore::list_groups() {
  std::vector<GroupFiles> result;
  run_on_groups([&](std::vector<GroupFiles> groups) { result = std::move(groups); });
  return result;
}

void AuditStore::run_on_groups(const std::function<void(std::vector<GroupFiles>)>& function) {
  const std::shared_lock layout_lock(layout_mutex_);
  std::vector<GroupFiles> groups;
  {
    const std::scoped_lock cache_lock(cache_mutex_);
    decltype(sealed_spans_) listed_spans;
    for (GroupPaths& group : list_group_paths(directory_)) {
      std::vector<AuditFile> files;
      std::vector<std::size_t> unknown_indexes;
      std::vector<std::string> keys;
      for (fs::path& path : group.paths) {
        const auto entry = sealed_spans_.find(keys.emplace_back(make_cache_key(path)));
        if (entry == sealed_spans_.end()) unknown_indexes.push_back(files.size());
        files.push_back({.path = std::move(path), .is_sealed = true});
        if (entry != sealed_spans_.end()) files.back().spans = entry->second;
      }
      run_file_operations(unknown_indexes.size(), [&](std::size_t index) {
        AuditFile& file = files[unknown_indexes[index]];
        file = read_audit_file(file.path, kNoAddresses);
      });
      for (std::size_t index = 0; index < files.size(); ++index) {
        const AuditFile& file = files[index];
        if (file.is_sealed && file.defect == FileDefect::kNone) listed_spans[keys[index]] = file.spans;
      }
      AuditCoverage coverage = compute_coverage(files);
      groups.push_back({group.directory, group.id ? group.id : get_group_id(group.directory),
                        std::move(files), std::move(coverage)});
    }
    sealed_spans_ = std::move(listed_spans);
  }
  function(std::move(groups));
}

}  // namespace ftnat::audit
