#include "fleet/removed_shard_exporter.h"

#include "audit/audit_cursor.h"
#include "audit/audit_trail.h"
#include "base/event.h"
#include "base/files.h"
#include "fleet/member_config.h"
#include "fleet/other_fleet_archive.h"
#include "nat/records.h"
#include "recovery/log_file.h"
#include "recovery/migration/version4_rows.h"
#include "recovery/state_files.h"

namespace ftnat::fleet {
namespace {

constexpr std::string_view kExportDirectoryPrefix = "exporting-";
constexpr std::string_view kExportConfigName = "export.toml";
constexpr std::chrono::seconds kExportStepInterval(2);
constexpr std::chrono::seconds kExportStopTimeout(3);

// Includes those of an earlier fleet. Skips a shard's directory that it cannot read.
std::vector<std::filesystem::path> list_export_directories(const std::filesystem::path& agent_directory) {
  std::vector<std::filesystem::path> directories;
  for (const auto& shard : std::filesystem::directory_iterator(agent_directory)) {
    std::error_code error;
    if (const std::filesystem::path archive = shard / agent_directory.filename();
        shard.path().filename().string().starts_with(kOtherFleetPrefix) &&
        std::filesystem::exists(archive, error)) {
      std::ranges::copy(list_export_directories(archive), std::back_inserter(directories));
    }
    for (const auto& member : std::filesystem::directory_iterator(shard, error)) {
      if (member.path().filename().string().starts_with(kExportDirectoryPrefix))
        directories.push_back(member.path());
    }
  }
  return directories;
}

// A node that crashed has its newest events only in its log, which a start would have given to the exporter.
// That ignores the batches that it has or has settled.
void append_logged_events(const std::filesystem::path& state_directory, const config::Config& config,
                          audit::ConnectionStore& connection_store, audit::EventExporter& exporter) try {
  if (!std::filesystem::exists(state_directory)) return;
  const audit::QuotaLimits limits{config.layout.max_connections, config.nat.max_ports_per_subscriber,
                                  config.nat.max_connections_per_subscriber};
  bool has_connections = false;
  connection_store.set_unlogged_ranges(audit::UnloggedRanges(1));  // It does not read the log's policies.
  const auto append_file = [&](Bytes bytes) {
    for (const recovery::ParsedLog parsed(bytes); const log::BatchView batch : parsed.get_batches()) {
      const log::BatchHeader header = batch.get_header();
      if (header.version < recovery::version4::kVersion) return;
      std::vector<nat::ConnectionEvent> connections;
      nat::extract_connection_events(batch, {}, connections);
      has_connections |= !connections.empty();
      if (has_connections) connection_store.add_batch(header, connections);
      std::vector<nat::NatEvent> events;
      nat::extract_events(batch, events);
      exporter.append(audit::get_trail_position(header.position, header.get_branch_id()), events, limits,
                      header.clock_error);
    }
  };
  const std::unique_ptr<recovery::FileSystem> files = recovery::open_directory(state_directory);
  for (const recovery::StateFile& file : recovery::list_state_files(*files)) {
    if (file.is_log) files->read_file(file.name, append_file);
  }
} catch (const std::runtime_error& error) {
  // The other events must be exported all the same.
  log_error("cannot export the events of the log in {}: {}", state_directory.string(), error.what());
}

}  // namespace

void hand_over_exports(const config::Config& config, NodeIndex index, MemberId id) {
  const std::filesystem::path& directory = config.nodes[index].data_directory;
  if (!std::filesystem::exists(directory)) return;
  try {
    replace_file(directory / kExportConfigName, config::format_config(config));
  } catch (const std::system_error&) {
    // A link needs no free space. The member's file differs only if its collectors changed while the node
    // ran.
    std::filesystem::remove(directory / kExportConfigName);
    std::filesystem::create_hard_link(config.path, directory / kExportConfigName);
  }
  std::filesystem::rename(directory,
                          directory.parent_path() / fmt::format("{}{}", kExportDirectoryPrefix, id));
}

void RemovedShardExporter::run_step() {
  for (const std::filesystem::path& directory : list_export_directories(agent_directory_))
    exports_.try_emplace(directory, Export{.step = RetriedStep("export from " + directory.string())});
  for (auto entry = exports_.begin(); entry != exports_.end();) {
    bool is_retired = false;
    entry->second.step.run([&] { is_retired = advance_export(entry->first, entry->second); });
    entry = is_retired ? exports_.erase(entry) : std::next(entry);
  }
}

bool RemovedShardExporter::advance_export(const std::filesystem::path& directory, Export& entry) {
  if (const std::filesystem::path path = directory / kExportConfigName; std::filesystem::exists(path)) {
    if (!entry.exporter) {
      const config::Config config = config::load_config(path);
      const config::TelemetryConfig& telemetry = config.telemetry;
      log_info("exporting the due events of a removed shard; to give them up, delete {}", path.string());
      entry.trail = std::make_unique<audit::AuditStore>(
          directory / audit::get_trail_directory_name(telemetry.is_audit_enabled));
      entry.connection_store = std::make_unique<audit::ConnectionStore>(
          audit::ConnectionStoreOptions{.directory = directory / audit::kConnectionDirectoryName});
      entry.exporter = std::make_unique<audit::EventExporter>(
          telemetry, audit::ExportOptions{.data_directory = directory,
                                          .connection_store = entry.connection_store.get()});
      append_logged_events(directory / "state", config, *entry.connection_store, *entry.exporter);
      entry.exporter->set_primary(true);
    }
    entry.exporter->report_files(entry.trail->list_groups(), /*is_backfilled=*/true);
    entry.connection_store->write_blocks(/*is_final=*/true);  // It also lists the files.
    if (entry.exporter->has_unsettled_events()) return false;
  }
  entry.exporter.reset();
  retire_data_directory(directory);
  log_info("the export from {} has ended", directory.string());
  return true;
}

RemovedShardExportThread::RemovedShardExportThread(const std::filesystem::path& agent_directory) {
  std::packaged_task<void(std::stop_token)> task([agent_directory](const std::stop_token& stop_token) {
    RemovedShardExporter exporter(agent_directory);
    RetriedStep step("search for removed shards' due events");
    Event stop_request;
    const std::stop_callback on_stop(stop_token, [&] { stop_request.signal(); });
    for (; !stop_token.stop_requested(); stop_request.wait_for(kExportStepInterval))
      step.run([&] { exporter.run_step(); });
  });
  exit_result_ = task.get_future();
  thread_ = std::jthread(std::move(task));
}

RemovedShardExportThread::~RemovedShardExportThread() {
  thread_.request_stop();
  if (exit_result_.wait_for(kExportStopTimeout) != std::future_status::ready) thread_.detach();
}

}  // namespace ftnat::fleet
