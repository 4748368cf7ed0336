#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "audit/audit_file.h"
#include "audit/audit_group.h"
#include "audit/lookup_request.h"
#include "base/address_set.h"
#include "base/clock.h"
#include "base/errors.h"
#include "cli/command.h"
#include "cli/lookup_connections.h"
#include "cli/lookup_trails.h"
#include "fleet/fleet_file.h"

namespace ftnat::cli {
namespace {

constexpr int kNoHolderExitCode = 1;
constexpr int kUncertainExitCode = 3;
constexpr int kUnreadableExitCode = 4;
// The times of a shard's addition and removal are from the machines' own clocks.
constexpr WallTimeMs kShardRemovalMarginMs = 5000;
// How long an agent may take to remove another shard's addresses from a recovered pool.
constexpr WallTimeMs kPoolCorrectionMarginMs = 60'000;

struct LookupArguments : audit::LookupRequest {
  OperatorOptions common;
  std::filesystem::path directory;
  std::filesystem::path fleet_path;
  nlohmann::json connection_request = nlohmann::json::object();  // The members from --remote and its options.
};

// By shard name. The name "" stands for a group outside a fleet, or for the unknown shards of one.
using ShardResults = std::map<std::string, audit::LookupResult>;

// By directory. Empty for a shard, and with --directory.
using TrailOwners = std::map<std::filesystem::path, TrailOwner>;

std::optional<audit::GroupId> find_group_id(const std::filesystem::path& directory) try {
  const std::optional<audit::AuditGroup> label = audit::read_group_label(directory);
  return label ? std::optional(label->id) : std::nullopt;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

// The best answer from the directories of one group.
struct GroupAnswer {
  audit::LookupResult result;
  std::filesystem::path directory;
  TrailOwner owner = TrailOwner::kConfiguredNode;  // The best of the group's directories.
};

// Whether the group of `other` may have holdings that the certain answer `best` lacks. A trail ends when its
// node stops, which does not show that its group has stopped.
bool may_have_served(const GroupAnswer& other, const GroupAnswer& best, bool is_shard) {
  if (!other.result.is_after_end) return !other.result.is_before_start;
  const audit::AnswerSource& ended = other.result.source;
  const audit::AnswerSource& certain = best.result.source;
  if ((other.owner == TrailOwner::kOtherGroup && !ended.has_queried_address) ||
      ended.group_id == certain.group_id)
    return false;
  const bool is_concurrent = certain.recorded_time.first_ms < ended.recorded_time.last_ms;
  // Otherwise the later group has taken over the address, or the shard's name.
  return certain.has_queried_address ? is_concurrent && ended.has_queried_address
                                     : is_concurrent || !is_shard;
}

// A machine keeps the trail of a group that it has left. So one group's certain "no subscriber" or listing
// does not settle the answer if another group, whose answer is `other`, may have served at that time.
void add_other_groups_answer(const audit::LookupResult& other, audit::LookupResult& result) {
  for (const std::string& warning : other.warnings) {
    if (std::ranges::count(result.warnings, warning) == 0) result.warnings.push_back(warning);
  }
  result.has_unreadable_file |= other.has_unreadable_file;
  const std::vector<audit::Holding> known_holdings = result.holdings;
  std::ranges::copy_if(other.holdings, std::back_inserter(result.holdings),
                       [&](const audit::Holding& holding) {
                         return std::ranges::none_of(known_holdings, [&](const audit::Holding& known) {
                           return audit::get_holding_key(known) == audit::get_holding_key(holding);
                         });
                       });
  if (result.warnings.empty() && result.holdings.size() != known_holdings.size())
    result.warnings.emplace_back("this host has the trails of several groups; --directory selects one");
}

// The answer with the fewest warnings, preferring a readable trail that has reached the query's time. Of
// uncertain listings, the longest. Of other uncertain answers, one from such a trail that names a holder.
audit::LookupResult look_up_in_directories(const TrailDirectories& directories,
                                           const audit::LookupQuery& query, const TrailOwners& owners = {}) {
  if (directories.empty()) return {.warnings = {"its audit trail is not on this host"}};
  const auto get_rank = [&](const GroupAnswer& answer) {
    const audit::LookupResult& result = answer.result;
    return std::tuple(result.has_unreadable_file, !result.warnings.empty(), answer.owner,
                      query.is_listing() ? -std::ssize(result.holdings) : 0,
                      result.holdings.empty() || result.is_after_end, result.warnings.size(),
                      result.is_after_end);
  };
  std::map<std::optional<audit::GroupId>, GroupAnswer> answers;
  for (const std::filesystem::path& directory : directories) {
    const auto [entry, is_new] = answers.try_emplace(find_group_id(directory));
    GroupAnswer& best = entry->second;
    if (!is_new && best.result.warnings.empty()) continue;
    GroupAnswer answer{audit::look_up_in_directory(directory, query), directory};
    if (answer.result.warnings.empty() && !answer.result.holdings.empty() && !query.is_listing())
      return answer.result;
    if (is_new || get_rank(answer) < get_rank(best)) best = std::move(answer);
  }
  if (!owners.empty()) {
    for (auto& [id, answer] : answers) answer.owner = TrailOwner::kOtherGroup;
    for (const auto& [directory, owner] : owners) {
      if (const auto entry = answers.find(find_group_id(directory)); entry != answers.end())
        entry->second.owner = std::min(entry->second.owner, owner);
    }
  }
  const auto& [best_id, best] =
      *std::ranges::min_element(answers, {}, [&](const auto& entry) { return get_rank(entry.second); });
  audit::LookupResult result = best.result;
  if (!result.warnings.empty()) {
    // The query may span the end of one group and the start of the next.
    for (const auto& [id, other] : answers) {
      if (id && id != best_id && other.owner != TrailOwner::kOtherGroup &&
          !other.result.has_unreadable_file && !other.result.holdings.empty() &&
          other.result.source.recorded_time.overlaps(query.time))
        add_other_groups_answer(other.result, result);
    }
    return result;
  }
  if (best.owner != TrailOwner::kConfiguredNode) {
    result.warnings.push_back(fmt::format(
        "{} {}, so it may be another group's; --directory reads it all the same", best.directory.string(),
        best.owner == TrailOwner::kUnknown ? "names no owner"
                                           : "was written with another key or node address than the file's"));
  }
  for (const auto& [id, other] : answers) {
    // A trail without a label may be of any group.
    if (id && id != best_id && may_have_served(other, best, /*is_shard=*/owners.empty()))
      add_other_groups_answer(other.result, result);
  }
  return result;
}

audit::LookupResult wait_for_answer(const TrailDirectories& directories, const audit::LookupQuery& query,
                                    const TrailOwners& owners = {}) {
  audit::LookupResult result = look_up_in_directories(directories, query, owners);
  while (result.is_after_end && audit::wait_for_recent_records(query))
    result = look_up_in_directories(directories, query, owners);
  return result;
}

// Why a shard that `catalog` lacks may have served at the time of the query.
std::optional<std::string> explain_unknown_shards(const fleet::Fleet& fleet,
                                                  const fleet::ShardCatalog& catalog,
                                                  const audit::LookupQuery& query) {
  if (catalog.complete_until_ms == INT64_MIN)
    return fmt::format("no agent on this host has stored the list of the fleet's shards ({})",
                       fleet::kShardCatalogName);
  const auto is_listed = [&](const auto& shard) { return catalog.removal_times_ms.contains(shard.first); };
  const auto is_running = [](const auto& entry) {
    return entry.second == fleet::ShardCatalog::kNotRemovedMs;
  };
  if (!fleet.shards.empty() && std::ranges::any_of(catalog.removal_times_ms, is_running) &&
      std::ranges::none_of(fleet.shards, is_listed))
    return "this host's list of shards has none of the file's, so it may be of another fleet";
  if (query.time.last_ms > catalog.complete_until_ms)
    return "this host's list of the fleet's shards ends at " +
           audit::format_wall_time(catalog.complete_until_ms);
  const WallTimeMs complete_from_ms = std::max(catalog.complete_from_ms, catalog.gap_end_ms);
  if (query.time.first_ms < complete_from_ms)
    return "the list of the fleet's shards lacks any that was removed before " +
           audit::format_wall_time(complete_from_ms);
  return std::nullopt;
}

// A shard that neither `catalog` nor the file has was removed before the catalog became complete.
WallTimeMs get_latest_removal_ms(const fleet::Fleet& fleet, const fleet::ShardCatalog& catalog,
                                 const std::string& shard) {
  if (const auto removal = catalog.removal_times_ms.find(shard); removal != catalog.removal_times_ms.end())
    return removal->second;
  const WallTimeMs complete_from_ms = std::max(catalog.complete_from_ms, catalog.gap_end_ms);
  return fleet.shards.contains(shard) || complete_from_ms == INT64_MIN ? fleet::ShardCatalog::kNotRemovedMs
                                                                       : complete_from_ms;
}

ShardResults look_up_in_fleet(const LookupArguments& options, const audit::LookupQuery& query) {
  const fleet::Fleet fleet = fleet::load_fleet(options.fleet_path, fleet::FileUse::kInUse);
  const std::filesystem::path data_directory =
      options.directory.empty() ? fleet.local.data_directory : options.directory;
  fleet::ShardCatalog catalog = read_shard_catalogs(fleet, data_directory);
  while (catalog.complete_until_ms < query.time.last_ms && audit::wait_for_recent_records(query))
    catalog = read_shard_catalogs(fleet, data_directory);
  std::map<std::string, TrailDirectories> trails = find_shard_trails(fleet, data_directory);
  for (const auto& [shard, removal_ms] : catalog.removal_times_ms) trails.try_emplace(shard);
  ShardResults results;
  for (const auto& [shard, directories] : trails) {
    const bool was_removed =
        get_latest_removal_ms(fleet, catalog, shard) < query.time.first_ms - kShardRemovalMarginMs;
    const auto addition = catalog.addition_times_ms.find(shard);
    const bool is_newer = addition != catalog.addition_times_ms.end() &&
                          addition->second > query.time.last_ms + kShardRemovalMarginMs;
    audit::LookupResult result =
        was_removed ? look_up_in_directories(directories, query) : wait_for_answer(directories, query);
    if (is_newer && result.holdings.empty()) continue;
    if (!was_removed || (!directories.empty() && !result.is_after_end)) results[shard] = std::move(result);
  }
  // An outdated file makes this fleet's machines seem foreign too. A port's holder is true in either fleet.
  for (const auto& [shard, directories] : find_shard_trails(fleet, data_directory, /*is_other_fleet=*/true)) {
    const auto known = results.find(shard);
    if (known != results.end() && known->second.warnings.empty()) continue;
    audit::LookupResult result = wait_for_answer(directories, query);
    if (query.is_listing())
      result.warnings.emplace_back("its audit trail on this host may be of another fleet");
    const bool is_better = known == results.end() ? !result.is_after_end
                                                  : result.warnings.empty() || known->second.holdings.empty();
    if (is_better && !result.holdings.empty()) results[shard] = std::move(result);
  }
  if (const auto warning = explain_unknown_shards(fleet, catalog, query)) results[""].warnings = {*warning};
  // An agent that is late lets a recovered shard allocate on a moved address for any length of time.
  for (auto& [name, result] : results) {
    const auto shard = fleet.shards.find(name);
    const bool has_address =
        shard != fleet.shards.end() && AddressSet(shard->second.config.nat.external_prefixes)
                                           .contains(AddressSet({{query.external.address, 32}}));
    if (result.source.recovery_ms && !has_address) result.source.recovery_ms = query.time.last_ms;
  }
  return results;
}

ShardResults look_up_in_trails(const LookupArguments& options, const audit::LookupQuery& query) {
  if (!options.fleet_path.empty()) return look_up_in_fleet(options, query);
  if (!options.directory.empty()) {
    const std::filesystem::path trail = options.directory / audit::kAuditDirectoryName;
    if (std::error_code error;
        std::filesystem::is_directory(trail, error) && audit::list_audit_files(options.directory).empty()) {
      throw InputError(
          fmt::format("--directory: {} has no audit file; expected an audit directory, such as {}",
                      options.directory.string(), trail.string()));
    }
    return {{"", wait_for_answer({options.directory}, query)}};
  }
  const config::Config config = config::load_node_list(options.common.config_path);
  const TrailDirectories directories = find_node_trails(config, options.common.node_name);
  TrailOwners owners;
  for (const std::filesystem::path& directory : directories)
    owners[directory] = identify_trail_owner(config, directory);
  return {{"", wait_for_answer(directories, query, owners)}};
}

// An address is in one shard's pool at a time, so a certain holder for the whole time of the query makes the
// warnings of the shards that name nobody irrelevant. But a recovery can restore the holdings of an address
// that has moved to another shard.
audit::LookupResult combine_shard_results(const ShardResults& results, const audit::LookupQuery& query) {
  audit::LookupResult combined;
  std::vector<const audit::LookupResult*> matches;
  for (const auto& [shard, result] : results) {
    if (!result.holdings.empty()) matches.push_back(&result);
    std::ranges::copy(result.holdings, std::back_inserter(combined.holdings));
    for (const std::string& warning : result.warnings)
      combined.warnings.push_back(shard.empty() ? warning : fmt::format("shard {}: {}", shard, warning));
    combined.has_unreadable_file |= result.has_unreadable_file;
  }
  if (query.is_listing() || matches.empty()) return combined;
  const auto covers_query = [&](const audit::Holding& holding) {
    const std::optional<WallTimeMs>& recovery_ms = matches[0]->source.recovery_ms;
    return audit::WallTimeRange{holding.start_ms, holding.end_ms}.contains(query.time) &&
           (!recovery_ms || holding.start_ms > *recovery_ms + kPoolCorrectionMarginMs);
  };
  if (matches.size() > 1) {
    combined.warnings.emplace_back("several shards name a subscriber");
  } else if (matches[0]->warnings.empty() && std::ranges::any_of(combined.holdings, covers_query)) {
    return *matches[0];
  }
  return combined;
}

nlohmann::json describe_holdings(const ShardResults& results) {
  nlohmann::json holdings = nlohmann::json::array();
  for (const auto& [shard, result] : results) {
    for (const audit::Holding& holding : result.holdings) {
      holdings.push_back(audit::describe_holding(holding));
      if (!shard.empty()) holdings.back()["shard"] = shard;
    }
  }
  return holdings;
}

void print_result(const audit::LookupResult& result, const nlohmann::json& holdings,
                  const audit::LookupQuery& query, const LookupArguments& options) {
  if (options.common.is_json) return print_json(audit::describe_answer(result, holdings, query));
  if (!holdings.empty()) {
    std::vector<std::string> keys = {"subscriber", "external_address", "first_port", "last_port",
                                     "protocol",   "allocated_at",     "released_at"};
    if (std::ranges::any_of(holdings,
                            [](const nlohmann::json& holding) { return holding.contains("remote_address"); }))
      keys.emplace_back("remote_address");
    if (!options.fleet_path.empty()) keys.emplace_back("shard");
    print_table(holdings, keys);
  } else if (!result.has_unreadable_file) {
    fmt::print("No {} is on record for {} at {}{}\n", options.subscriber.empty() ? "subscriber" : "port",
               options.endpoint + options.subscriber, audit::format_wall_time(query.time.first_ms),
               options.end_time ? " until " + audit::format_wall_time(query.time.last_ms) : "");
  }
  for (const std::string& warning : result.warnings) fmt::print("Uncertain: {}\n", warning);
}

// Returns the exit code.
int run_connection_lookup(const LookupArguments& options) {
  const nlohmann::json answer =
      look_up_connections(options.common, options.directory, options, options.connection_request);
  flush_standard_output();
  if (answer.at("is_certain") == false) return kUncertainExitCode;
  return answer.at("connections").empty() ? kNoHolderExitCode : 0;
}

// Likewise.
int run_lookup(const LookupArguments& options) {
  if (options.connection_request.contains("remote")) return run_connection_lookup(options);
  if (!options.endpoint.empty() && !options.subscriber.empty())
    throw InputError("--subscriber excludes EXTERNAL, except with --remote");
  const audit::LookupQuery query = audit::parse_lookup_query(options);
  const ShardResults results = look_up_in_trails(options, query);
  const audit::LookupResult result = combine_shard_results(results, query);
  print_result(result, describe_holdings(results), query, options);
  flush_standard_output();
  for (const auto& [shard, shard_result] : results) {
    if (result.has_unreadable_file && shard_result.has_unreadable_file)
      throw std::runtime_error("the audit trail is unreadable: " + shard_result.warnings.back());
  }
  if (!result.warnings.empty()) return kUncertainExitCode;
  return result.holdings.empty() ? kNoHolderExitCode : 0;
}

// main() would give any other failure the exit code of "no subscriber".
int run_lookup_and_report_failure(const LookupArguments& options) try {
  return run_lookup(options);
} catch (const InputError&) {
  throw;
} catch (const std::exception& error) {
  print_error(error.what());
  return kUnreadableExitCode;
}

const CommandRegistration kLookupCommand([](CLI::App& app) {
  CLI::App* command = app.add_subcommand(
      "lookup", "Find the subscriber that held an external port, or reached a server, at a time");
  const auto options = std::make_shared<LookupArguments>();
  command->add_option("EXTERNAL", options->endpoint, "ADDRESS:PORT, or ADDRESS for all of its ports");
  command->add_option("--subscriber", options->subscriber,
                      "List the ports of this inside address, or IPv6 prefix");
  command
      ->add_option("--at", options->time,
                   "A date and time with a zone, as in a mail or a log; Unix time; or now")
      ->required();
  command->add_option("--until", options->end_time, "List every holding from --at until this time");
  add_protocol_option(*command, options->protocol);
  command
      ->add_option("--directory", options->directory,
                   "Read this audit directory instead of the nodes', or with --fleet this data directory")
      ->check(CLI::ExistingDirectory);
  add_node_options(*command, options->common);
  command->add_option("--fleet", options->fleet_path, "Search every shard of this fleet file")
      ->excludes("--node");
  const auto add_member = [&]<class Value>(const std::string& name, Value /*type*/, const char* description) {
    return command->add_option_function<Value>(
        "--" + name, [options, name](const Value& value) { options->connection_request[name] = value; },
        description);
  };
  add_member("remote", std::string(),
             "List the logged connections with this ADDRESS or PREFIX, :PORT, or both")
      ->excludes("--fleet");
  add_member("lookback", std::uint64_t{0},
             "With --remote: also those opened this many seconds earlier. Default: 300")
      ->needs("--remote");
  add_member("limit", std::uint64_t{0}, "With --remote: list at most this many. Default: 1000")
      ->needs("--remote");
  command->footer("Exit code: 0 found, 1 none, 2 invalid input, 3 uncertain, 4 unreadable trail.");
  command->callback([options] {
    if (const int exit_code = run_lookup_and_report_failure(*options)) throw CLI::RuntimeError(exit_code);
  });
});

}  // namespace
}  // namespace ftnat::cli
