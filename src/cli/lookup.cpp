#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "base/clock.h"
#include "base/errors.h"
#include "cli/command.h"
#include "cli/operator_options.h"
#include "telemetry/audit_lookup.h"

namespace ftnat {
namespace {

constexpr int kNoHolderExitCode = 1;
constexpr int kUncertainExitCode = 3;
// How long a running node may take to write the batches up to a recent time.
constexpr std::int64_t kMaxTrailDelayMs = 2500;

struct Options {
  OperatorOptions common;
  std::string endpoint;
  std::string time;
  Protocol protocol = Protocol::kNone;
  std::filesystem::path directory;
};

std::vector<std::filesystem::path> find_directories(const Options& options) {
  if (!options.directory.empty()) return {options.directory};
  std::vector<std::filesystem::path> directories;
  for (const NodeConfig& node : select_nodes(options.common)) {
    const std::filesystem::path directory = node.data_directory / kAuditDirectoryName;
    if (std::filesystem::exists(directory)) directories.push_back(directory);
  }
  if (directories.empty()) {
    throw InputError(
        fmt::format("no node of {} has an audit trail on this host", options.common.config_path.string()));
  }
  return directories;
}

// The answer with the fewest warnings, preferring a trail that has reached the query's time.
LookupResult look_up_in_directories(const std::vector<std::filesystem::path>& directories,
                                    const LookupQuery& query) {
  const auto get_rank = [](const LookupResult& result) {
    return std::pair(result.warnings.size(), result.is_after_end);
  };
  std::optional<LookupResult> best;
  for (const std::filesystem::path& directory : directories) {
    LookupResult result = look_up_port(directory, query);
    if (!best || get_rank(result) < get_rank(*best)) best = std::move(result);
    if (best->warnings.empty()) break;
  }
  return best.value();
}

nlohmann::json describe_holding(const Holding& holding) {
  const NatEvent& event = holding.allocation;
  const auto format_time = [](std::int64_t time_ms) {
    return time_ms == INT64_MIN || time_ms == INT64_MAX ? nlohmann::json()
                                                        : nlohmann::json(format_wall_time(time_ms));
  };
  return {{"subscriber", to_string(event.inside_address)},
          {"external_address", to_string(event.external_address)},
          {"first_port", event.first_port},
          {"last_port", event.last_port},
          {"protocol", get_name(event.protocol)},
          {"allocated_at", format_time(event.wall_time_ms)},
          {"released_at", format_time(holding.end_ms)}};
}

void print_result(const LookupResult& result, const LookupQuery& query, bool is_json) {
  nlohmann::json holdings = nlohmann::json::array();
  for (const Holding& holding : result.holdings) holdings.push_back(describe_holding(holding));
  if (is_json) {
    return print_json(
        {{"holdings", holdings}, {"is_certain", result.warnings.empty()}, {"warnings", result.warnings}});
  }
  if (holdings.empty()) {
    fmt::print("No subscriber is on record for {} at {}\n", to_string(query.external),
               format_wall_time(query.time.first_ms));
  } else {
    print_table(holdings, {"subscriber", "external_address", "first_port", "last_port", "protocol",
                           "allocated_at", "released_at"});
  }
  for (const std::string& warning : result.warnings) fmt::print("Uncertain: {}\n", warning);
}

void run_lookup(const Options& options) {
  const auto endpoint = parse_endpoint(options.endpoint);
  if (!endpoint) throw InputError(fmt::format("expected ADDRESS:PORT, found \"{}\"", options.endpoint));
  const LookupQuery query{*endpoint, options.protocol, parse_wall_time(options.time)};
  const std::vector<std::filesystem::path> directories = find_directories(options);
  LookupResult result = look_up_in_directories(directories, query);
  while (result.is_after_end && std::abs(get_wall_time_ms() - query.time.last_ms) < kMaxTrailDelayMs) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    result = look_up_in_directories(directories, query);
  }
  print_result(result, query, options.common.is_json);
  if (!result.warnings.empty()) throw CLI::RuntimeError(kUncertainExitCode);
  if (result.holdings.empty()) throw CLI::RuntimeError(kNoHolderExitCode);
}

const CommandRegistration kRegistration([](CLI::App& app) {
  CLI::App* command =
      app.add_subcommand("lookup", "Find the subscriber that held an external port at a time");
  const auto options = std::make_shared<Options>();
  command->add_option("ADDRESS:PORT", options->endpoint, "The external address and port")->required();
  command->add_option("--at", options->time, "RFC 3339 with a time zone, Unix seconds, or now")->required();
  add_protocol_option(*command, options->protocol);
  command->add_option("--directory", options->directory, "Read this audit directory instead of the nodes'")
      ->check(CLI::ExistingDirectory);
  add_node_options(*command, options->common);
  command->footer("Exit code: 0 one subscriber, 1 none, 2 invalid input, 3 uncertain.");
  command->callback([options] { run_lookup(*options); });
});

}  // namespace
}  // namespace ftnat
