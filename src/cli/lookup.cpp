#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "audit/audit_lookup.h"
#include "base/clock.h"
#include "base/errors.h"
#include "cli/command.h"
#include "cli/operator_options.h"

namespace ftnat::cli {
namespace {

constexpr int kNoHolderExitCode = 1;
constexpr int kUncertainExitCode = 3;
constexpr int kUnreadableExitCode = 4;
// How long a running node may take to write the batches up to a recent time.
constexpr WallTimeMs kMaxTrailDelayMs = 2500;

struct LookupArguments {
  OperatorOptions common;
  std::string endpoint;
  std::string time;
  packet::Protocol protocol = packet::Protocol::kNone;
  std::filesystem::path directory;
};

std::vector<std::filesystem::path> find_directories(const LookupArguments& options) {
  if (!options.directory.empty()) return {options.directory};
  std::vector<std::filesystem::path> directories;
  for (const config::NodeConfig& node : select_nodes(options.common)) {
    const std::filesystem::path directory = node.data_directory / audit::kAuditDirectoryName;
    // A directory that cannot be examined is kept, so that the lookup reports why.
    if (std::error_code error; std::filesystem::exists(directory, error) || error)
      directories.push_back(directory);
  }
  if (directories.empty()) {
    throw InputError(
        fmt::format("no node of {} has an audit trail on this host", options.common.config_path.string()));
  }
  return directories;
}

audit::LookupResult look_up_in_directory(const std::filesystem::path& directory,
                                         const audit::LookupQuery& query) try {
  return audit::look_up_port(directory, query);
} catch (const std::runtime_error& error) {
  return {.warnings = {error.what()}, .has_unreadable_file = true};
}

// The answer with the fewest warnings, preferring a readable trail that has reached the query's time.
audit::LookupResult look_up_in_directories(const std::vector<std::filesystem::path>& directories,
                                           const audit::LookupQuery& query) {
  const auto get_rank = [](const audit::LookupResult& result) {
    return std::tuple(result.has_unreadable_file, result.warnings.size(), result.is_after_end);
  };
  std::optional<audit::LookupResult> best;
  for (const std::filesystem::path& directory : directories) {
    audit::LookupResult result = look_up_in_directory(directory, query);
    if (!best || get_rank(result) < get_rank(*best)) best = std::move(result);
    if (best->warnings.empty()) break;
  }
  return best.value();
}

nlohmann::json describe_holding(const audit::Holding& holding) {
  const nat::NatEvent& event = holding.allocation;
  const auto format_time = [](WallTimeMs time_ms) {
    return time_ms == INT64_MIN || time_ms == INT64_MAX ? nlohmann::json()
                                                        : nlohmann::json(audit::format_wall_time(time_ms));
  };
  return {{"subscriber", to_string(event.inside_address)},
          {"external_address", to_string(event.external_address)},
          {"first_port", event.first_port},
          {"last_port", event.last_port},
          {"protocol", packet::get_name(event.protocol)},
          {"allocated_at", format_time(event.wall_time_ms)},
          {"released_at", format_time(holding.end_ms)}};
}

void print_result(const audit::LookupResult& result, const audit::LookupQuery& query, bool is_json) {
  nlohmann::json holdings = nlohmann::json::array();
  for (const audit::Holding& holding : result.holdings) holdings.push_back(describe_holding(holding));
  if (is_json) {
    return print_json({{"holdings", holdings},
                       {"is_certain", result.warnings.empty()},
                       {"warnings", result.warnings},
                       {"query_start", audit::format_wall_time(query.time.first_ms)},
                       {"query_end", audit::format_wall_time(query.time.last_ms)}});
  }
  if (!holdings.empty()) {
    print_table(holdings, {"subscriber", "external_address", "first_port", "last_port", "protocol",
                           "allocated_at", "released_at"});
  } else if (!result.has_unreadable_file) {
    fmt::print("No subscriber is on record for {} at {}\n", to_string(query.external),
               audit::format_wall_time(query.time.first_ms));
  }
  for (const std::string& warning : result.warnings) fmt::print("Uncertain: {}\n", warning);
}

// Returns the exit code.
int run_lookup(const LookupArguments& options) {
  const auto endpoint = parse_endpoint(options.endpoint);
  if (!endpoint) throw InputError(fmt::format("expected ADDRESS:PORT, found \"{}\"", options.endpoint));
  const audit::LookupQuery query{*endpoint, options.protocol, audit::parse_wall_time(options.time)};
  const std::vector<std::filesystem::path> directories = find_directories(options);
  audit::LookupResult result = look_up_in_directories(directories, query);
  while (result.is_after_end &&
         std::abs((get_wall_time_ms() - query.time.last_ms).get_value()) < kMaxTrailDelayMs) {
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
    result = look_up_in_directories(directories, query);
  }
  print_result(result, query, options.common.is_json);
  if (result.has_unreadable_file)
    throw std::runtime_error("the audit trail is unreadable: " + result.warnings.back());
  if (!result.warnings.empty()) return kUncertainExitCode;
  return result.holdings.empty() ? kNoHolderExitCode : 0;
}

// main() would give any other failure the exit code of "no subscriber".
int run_lookup_and_report_failure(const LookupArguments& options) try {
  return run_lookup(options);
} catch (const InputError&) {
  throw;
} catch (const std::exception& error) {
  fmt::print(stderr, "ftnat: {}\n", error.what());
  return kUnreadableExitCode;
}

const CommandRegistration kLookupCommand([](CLI::App& app) {
  CLI::App* command =
      app.add_subcommand("lookup", "Find the subscriber that held an external port at a time");
  const auto options = std::make_shared<LookupArguments>();
  command->add_option("ADDRESS:PORT", options->endpoint, "The external address and port")->required();
  command
      ->add_option("--at", options->time,
                   "A date and time with a zone, as in a mail or a log; Unix time; or now")
      ->required();
  add_protocol_option(*command, options->protocol);
  command->add_option("--directory", options->directory, "Read this audit directory instead of the nodes'")
      ->check(CLI::ExistingDirectory);
  add_node_options(*command, options->common);
  command->footer("Exit code: 0 one subscriber, 1 none, 2 invalid input, 3 uncertain, 4 unreadable trail.");
  command->callback([options] {
    if (const int exit_code = run_lookup_and_report_failure(*options)) throw CLI::RuntimeError(exit_code);
  });
});

}  // namespace
}  // namespace ftnat::cli
