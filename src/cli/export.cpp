#include <fmt/format.h>

#include "audit/collector_connection.h"
#include "audit/trail_replay.h"
#include "audit/wall_time.h"
#include "base/errors.h"
#include "cli/lookup_trails.h"

namespace ftnat::cli {
namespace {

constexpr int kIncompleteExportExitCode = 3;

struct ExportArguments {
  OperatorOptions common;
  std::string since;
  bool exports_holdings = false;
  std::string collector;
  std::filesystem::path directory;
};

std::vector<audit::Collector> select_collectors(const ExportArguments& arguments) {
  const std::filesystem::path& path = arguments.common.config_path;
  std::vector<audit::Collector> collectors = audit::list_collectors(config::load_config(path).telemetry);
  if (collectors.empty())
    throw InputError(path.string() +
                     ": neither telemetry.ipfix_collector nor telemetry.syslog_collector is set");
  if (arguments.collector.empty()) return collectors;
  std::erase_if(collectors,
                [&](const audit::Collector& entry) { return entry.address != arguments.collector; });
  if (collectors.empty())
    throw InputError(fmt::format("--collector: {} has no collector {}", path.string(), arguments.collector));
  return collectors;
}

WallTimeMs get_trail_end_ms(const std::vector<audit::GroupFiles>& groups) {
  return audit::find_trail_end(groups.front().coverage).value_or(audit::AuditSpan()).last_time.wall_ms;
}

// The order of the log decides where it can, since a time may be from a wrong clock.
bool is_newer_trail(const std::vector<audit::GroupFiles>& groups,
                    const std::vector<audit::GroupFiles>& other) {
  const auto reaches_end = [](const audit::GroupFiles& group, const audit::GroupFiles& ended) {
    const std::optional<audit::AuditSpan> end = audit::find_trail_end(ended.coverage);
    return group.id == ended.id && end && group.coverage.contains(end->last);
  };
  const bool has_other_end = reaches_end(groups.front(), other.front());
  if (has_other_end != reaches_end(other.front(), groups.front())) return has_other_end;
  return get_trail_end_ms(groups) > get_trail_end_ms(other);
}

TrailDirectories find_own_trails(const OperatorOptions& options) {
  const config::Config config = config::load_node_list(options.config_path);
  TrailDirectories directories = find_node_trails(config, options.node_name);
  std::erase_if(directories, [&](const std::filesystem::path& directory) {
    return identify_trail_owner(config, directory) == TrailOwner::kOtherGroup;
  });
  if (directories.empty())
    throw InputError(
        "each trail on this host was written with another key or node address than the file's; give "
        "--directory");
  return directories;
}

// Of the selected trails on this host, the one that ends last.
std::vector<audit::GroupFiles> list_newest_trail(const ExportArguments& arguments) {
  std::vector<audit::GroupFiles> newest;
  for (const std::filesystem::path& directory : arguments.directory.empty()
                                                    ? find_own_trails(arguments.common)
                                                    : TrailDirectories{arguments.directory}) {
    std::vector<audit::GroupFiles> groups = audit::AuditStore(directory).list_groups();
    if (newest.empty() || is_newer_trail(groups, newest)) newest = std::move(groups);
  }
  if (std::ranges::all_of(newest, [](const audit::GroupFiles& group) { return group.files.empty(); }))
    throw InputError(newest.front().directory.string() + " has no audit file");
  return newest;
}

void run_export(const ExportArguments& arguments) {
  if (!arguments.exports_holdings && arguments.since.empty())
    throw InputError("give --since TIME or --holdings");
  const WallTimeMs since_ms =
      arguments.exports_holdings ? 0 : audit::parse_wall_time(arguments.since).first_ms;
  const std::vector<audit::Collector> collectors = select_collectors(arguments);
  const std::vector<audit::GroupFiles> groups = list_newest_trail(arguments);
  nlohmann::json results = nlohmann::json::array();
  std::vector<std::string> warnings;
  bool has_failed = false;
  // One at a time, so that a collector that fails does not affect the others.
  for (const audit::Collector& collector : collectors) {
    std::uint64_t event_count = 0;
    nlohmann::json error_text;
    try {
      // Not before the first event, since reading the trail may outlast the collector's idle timeout.
      std::optional<audit::CollectorConnection> connection;
      const auto send_events = [&](std::span<const audit::PositionedEvent> events) {
        if (events.empty()) return;
        if (!connection) connection.emplace(collector);
        connection->send_events(events);
        event_count += events.size();
      };
      warnings = arguments.exports_holdings ? audit::replay_open_holdings(groups, send_events)
                                            : audit::replay_events_since(groups, since_ms, send_events);
      if (connection) std::move(*connection).close_after_reading();
    } catch (const std::runtime_error& error) {
      has_failed = true;
      error_text = error.what();
      print_error(fmt::format("the export to {} failed: {}", collector.address, error.what()));
    }
    results.push_back({{"format", collector.format_name},
                       {"collector", collector.address},
                       {"sent_events", event_count},
                       {"error", error_text}});
  }
  const std::string end_time = audit::format_wall_time(get_trail_end_ms(groups));
  if (arguments.common.is_json) {
    print_json({{"collectors", results}, {"trail_end", end_time}, {"warnings", warnings}});
  } else {
    print_table(results, {"format", "collector", "sent_events"});
    fmt::print("The trail ends at {}\n", end_time);
    for (const std::string& warning : warnings) fmt::print("Events may be missing: {}\n", warning);
  }
  if (has_failed || !warnings.empty()) throw CLI::RuntimeError(has_failed ? 1 : kIncompleteExportExitCode);
}

const CommandRegistration kExportCommand([](CLI::App& app) {
  CLI::App* command =
      app.add_subcommand("export", "Send events from the audit trail to the collectors again");
  const auto arguments = std::make_shared<ExportArguments>();
  CLI::Option* since =
      command->add_option("--since", arguments->since, "Send each allocation and release from this time on");
  command->add_flag("--holdings", arguments->exports_holdings, "Send the allocation of each holding in force")
      ->excludes(since);
  command->add_option("--collector", arguments->collector, "Only this HOST:PORT of the file's collectors");
  command->add_option("--directory", arguments->directory, "Read this audit directory instead of the nodes'")
      ->check(CLI::ExistingDirectory);
  add_node_options(*command, arguments->common);
  command->footer(
      "Exit code: 0 sent, 1 a collector or a file failed, 2 invalid input, 3 the trail is incomplete.");
  command->callback([arguments] { run_export(*arguments); });
});

}  // namespace
}  // namespace ftnat::cli
