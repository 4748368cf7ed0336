#include <fmt/format.h>

#include <thread>

#include "base/clock.h"
#include "base/errors.h"
#include "base/logging/service_logger.h"
#include "base/stop_signal.h"
#include "cli/command_line.h"
#include "cli/operator_options.h"
#include "config/rule_warnings.h"
#include "fleet/agent.h"
#include "fleet/apply.h"
#include "fleet/fleet_file.h"
#include "fleet/local_fleet.h"
#include "fleet/shard_gateway.h"
#include "fleet/status.h"
#include "fleet/upgrade.h"
#include "gateway/gateway_service.h"
#include "node/port_factory.h"
#include "peer/shared_key.h"

namespace ftnat::cli {
namespace {

using fleet::FleetStatus;
using nlohmann::json;

struct FleetArguments {
  std::filesystem::path path;
  std::string machine;
  std::string shard;
  std::string gateway_address;
  bool is_json = false;
  bool is_forced = false;
  bool may_restart = false;
  std::uint32_t wait_s = 0;
  std::optional<std::uint32_t> apply_wait_s;
};

// After an election in etcd, this waits until each agent has renewed its lease or has missed that.
FleetStatus wait_for_renewals(fleet::FleetStore& store) {
  constexpr std::int64_t kMaxLeaseExtensionS = 60;  // etcd's election timeout is at most 50 s.
  const MonotonicNs start_ns = get_monotonic_ns();
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(100))) {
    if (const std::optional<FleetStatus> status = fleet::read_fleet_status(store)) return *status;
    const std::int64_t timeout_s =
        kMaxLeaseExtensionS + fleet::get_silence_timeout_s(store.get_fleet().local);
    if (get_monotonic_ns() - start_ns > convert_s_to_ns(timeout_s))
      throw fleet::EtcdError(
          fmt::format("etcd has kept electing leaders for {} s, so no report can be trusted", timeout_s));
  }
}

// Returns the first status that satisfies is_done, or the last one after wait_s.
FleetStatus wait_for_status(fleet::FleetStore& store, std::uint32_t wait_s,
                            const std::function<bool(const FleetStatus&)>& is_done) {
  const MonotonicNs deadline_ns = get_monotonic_ns() + convert_s_to_ns(wait_s);
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(200))) {
    const bool is_last_attempt = get_monotonic_ns() >= deadline_ns;
    try {
      if (FleetStatus status = wait_for_renewals(store); is_last_attempt || is_done(status)) return status;
    } catch (const std::runtime_error&) {
      if (is_last_attempt) throw;
    }
  }
}

void print_fleet_status(const FleetStatus& status) {
  fmt::print("Fleet {}: {}, controller {}\n\n", status.name,
             status.is_protected ? "protected" : "NOT PROTECTED",
             status.controller.empty() ? "none" : status.controller);
  json machine_rows = status.machines;
  for (const auto& [name, machine] : status.machines) machine_rows[name]["machine"] = name;
  print_table(machine_rows,
              {"machine", "state", "host", "failure_domain", "slot_count", "member_count", "primary_count"});
  json shard_rows = status.shards;
  for (const auto& [name, shard] : status.shards) {
    std::vector<std::string> machines(shard.members.size());
    std::ranges::transform(shard.members, machines.begin(), &fleet::PlacedMemberStatus::machine);
    shard_rows[name].update({{"shard", name}, {"members", fmt::format("{}", fmt::join(machines, " "))}});
  }
  fmt::print("\n");
  print_table(shard_rows, {"shard", "state", "epoch", "primary", "members", "reason"});
}

void show_status(const fleet::Fleet& fleet, const FleetArguments& arguments) {
  fleet::FleetStore store(fleet);
  const FleetStatus status = wait_for_status(store, arguments.wait_s, &FleetStatus::is_protected);
  arguments.is_json ? print_json(status) : print_fleet_status(status);
  if (arguments.wait_s != 0 && !status.is_protected) throw CLI::RuntimeError(1);
}

// Shards often share their rules, so each warning is printed once, with the shards that have it.
void print_rule_warnings(const fleet::Fleet& fleet) {
  std::vector<std::string> warnings;
  std::map<std::string, std::vector<std::string>> shard_names;  // By warning.
  for (const auto& [name, shard] : fleet.shards) {
    for (const std::string& warning : config::find_warnings(shard.config)) {
      if (!shard_names.contains(warning)) warnings.push_back(warning);
      shard_names[warning].push_back(name);
    }
  }
  for (const std::string& warning : warnings)
    print_error(fmt::format("warning: in shard {}: {}", fmt::join(shard_names[warning], ", "), warning));
}

void check_local_settings_and_rules(const fleet::Fleet& fleet) {
  peer::check_key_file_mode(fleet.local.key_file);
  std::ranges::for_each(fleet.local.accepted_key_files, peer::check_key_file_mode);
  print_rule_warnings(fleet);
}

void print_fleet_summary(const fleet::Fleet& fleet) {
  std::size_t slot_count = 0;
  for (const auto& [name, machine] : fleet.machines) slot_count += machine.slot_count;
  fmt::print("{}: {} machines, {} shards, {} spare slots\n", fleet.path.string(), fleet.machines.size(),
             fleet.shards.size(), slot_count - kGroupSize * fleet.shards.size());
}

void check_fleet(const fleet::Fleet& fleet, const FleetArguments& /*arguments*/) {
  check_local_settings_and_rules(fleet);
  print_fleet_summary(fleet);
}

void apply_fleet(const fleet::Fleet& fleet, const FleetArguments& arguments) {
  check_local_settings_and_rules(fleet);
  fleet::FleetStore store(fleet);
  fleet::apply_file(store, fleet, arguments.may_restart, arguments.apply_wait_s);
  print_fleet_summary(fleet);
}

void write_drain(fleet::FleetStore& store, const std::string& machine, std::optional<fleet::Drain> drain) {
  store.refresh();
  // A removed machine that never confirmed its removal can still be declared dead.
  const bool is_voter =
      std::ranges::any_of(store.get_desired_state().ledger.voter_sets,
                          [&](const auto& entry) { return entry.second.contains(machine); });
  if (!is_voter) fleet::get_machine(store.get_fleet(), machine);
  store.set_drain(machine, drain);
}

void drain_machine(const fleet::Fleet& fleet, const FleetArguments& arguments) {
  fleet::FleetStore store(fleet);
  write_drain(store, arguments.machine, arguments.is_forced ? fleet::Drain::kForced : fleet::Drain::kSafe);
  const auto get_state = [&](const FleetStatus& status) -> std::string {
    const auto machine = status.machines.find(arguments.machine);
    return machine == status.machines.end() ? "drained" : machine->second.state;
  };
  const std::string state = get_state(wait_for_status(
      store, arguments.wait_s, [&](const FleetStatus& status) { return get_state(status) == "drained"; }));
  fmt::print("Machine {} is {}.\n", arguments.machine, state);
  if (arguments.wait_s != 0 && state != "drained") {
    throw std::runtime_error(
        "a member moves only if its shard is protected and a machine outside the other two "
        "members' failure domains has a free slot; the drain continues");
  }
}

void undrain_machine(const fleet::Fleet& fleet, const FleetArguments& arguments) {
  fleet::FleetStore store(fleet);
  write_drain(store, arguments.machine, std::nullopt);
}

void run_shard_gateway(const fleet::Fleet& fleet, const FleetArguments& arguments) {
  block_stop_signals();
  block_hangup_signal();
  install_service_logger("gateway");
  for (bool is_stopped = false; !is_stopped;) {
    fleet::ShardGateway shard_gateway(fleet, arguments.shard, node::create_gateway_port,
                                      arguments.gateway_address);
    is_stopped = gateway::log_counters_until_stopped(shard_gateway.get_gateway(),
                                                     [&] { return shard_gateway.needs_restart(); });
  }
}

nlohmann::json read_upgrade_status(fleet::FleetStore& store) {
  store.refresh();
  return fleet::describe_upgrade(store.get_fleet(), store.read_state());
}

void show_fleet_upgrade(const fleet::Fleet& fleet, const FleetArguments& arguments) {
  fleet::FleetStore store(fleet);
  const nlohmann::json status = read_upgrade_status(store);
  if (arguments.is_json) return print_json(status);
  const std::vector<std::string> shards = status.at("pending_shards");
  fmt::print("Format level {}{}{}\n\n", format_cell(status.at("format_level")),
             shards.empty() ? "" : ", not yet on shard ", fmt::join(shards, ", "));
  print_table(status.at("machines"), {"machine", "version", "newest_level"});
}

void finalize_fleet_upgrade(const fleet::Fleet& fleet, const FleetArguments& arguments) {
  constexpr std::uint32_t kDefaultWaitS = 30;
  fleet::FleetStore store(fleet);
  const nat::FormatLevel level = fleet::raise_format_level(store);
  const std::uint32_t wait_s = arguments.apply_wait_s.value_or(kDefaultWaitS);
  const MonotonicNs deadline_ns = get_monotonic_ns() + convert_s_to_ns(wait_s);
  for (; wait_s != 0; std::this_thread::sleep_for(std::chrono::milliseconds(fleet.local.poll_interval_ms))) {
    const std::vector<std::string> shards = read_upgrade_status(store).at("pending_shards");
    if (shards.empty()) break;
    if (get_monotonic_ns() < deadline_ns) continue;
    throw std::runtime_error(
        fmt::format("format level {} is stored, but not yet in force on {}; see `ftnat fleet status`", level,
                    fmt::join(shards, ", ")));
  }
  fmt::print("The fleet has format level {}\n", level);
}

fleet::Fleet load_local_fleet(const FleetArguments& arguments, fleet::FileUse use, std::string_view command) {
  if (command != "agent" && command != "gateway") return fleet::load_fleet(arguments.path, use);
  fleet::Fleet fleet = fleet::load_fleet_or_copy(
      arguments.path, command == "agent" ? std::filesystem::path(arguments.machine) / fleet::kDesiredStateName
                                         : fleet::get_gateway_copy_name(arguments.shard));
  if (!fleet.local_file_error.empty())
    print_error(fmt::format("warning: {}; starting with only its [fleet]", fleet.local_file_error));
  return fleet;
}

void add_fleet_command(CLI::App& app) {
  CLI::App& parent =
      *app.add_subcommand("fleet", "Run many groups on shared machines")->require_subcommand(1);
  const auto arguments = std::make_shared<FleetArguments>();
  const auto add_command = [&](const char* name, const char* description,
                               void (*run)(const fleet::Fleet&, const FleetArguments&),
                               fleet::FileUse use = fleet::FileUse::kInUse, CLI::App* group = nullptr) {
    CLI::App* command = (group != nullptr ? *group : parent).add_subcommand(name, description);
    command->add_option("--config", arguments->path, "The fleet file")->required();
    return command->callback([=] { run(load_local_fleet(*arguments, use, name), *arguments); });
  };
  add_command("check", "Validate the fleet file", check_fleet, fleet::FileUse::kNew);
  add_command(
      "up", "Run etcd and every machine's agent on this host",
      [](const fleet::Fleet& fleet, const FleetArguments&) { fleet::run_local_fleet(fleet); },
      fleet::FileUse::kNew);
  add_command(
      "agent", "Run the members that are placed on one machine",
      [](const fleet::Fleet& fleet, const FleetArguments& given) { fleet::run_agent(fleet, given.machine); })
      ->add_option("--machine", arguments->machine, "This machine's name")
      ->required();
  CLI::App* gateway =
      add_command("gateway", "Run one shard's gateway, following its members", run_shard_gateway);
  gateway->add_option("--shard", arguments->shard, "The shard's name")->required();
  gateway->add_option("--address", arguments->gateway_address,
                      "This gateway's element of tunnel.gateway, if there are several");
  CLI::App* apply =
      add_command("apply", "Store the fleet file in etcd: add or remove machines and shards, change settings",
                  apply_fleet, fleet::FileUse::kNew);
  apply->add_flag("--restart", arguments->may_restart,
                  "Allow changes that interrupt a shard's traffic for a restart");
  apply->add_option("--wait", arguments->apply_wait_s,
                    "Seconds to wait until every shard enforces the file; exits 1 if not. Default: 30, for "
                    "the shards that have members");
  CLI::App* status = add_command("status", "Show the machines and the shards", show_status);
  status->add_flag("--json", arguments->is_json, "Print JSON");
  status->add_option("--wait", arguments->wait_s,
                     "Seconds to wait until every shard is protected; exits 1 if not");
  CLI::App* drain = add_command("drain", "Move every member off a machine", drain_machine);
  drain->add_option("machine", arguments->machine, "The machine's name")->required();
  drain->add_option("--wait", arguments->wait_s, "Seconds to wait until it is empty; exits 1 if not");
  drain->add_flag("--force", arguments->is_forced,
                  "Replace a lost machine's members even in groups that have lost another member");
  CLI::App* upgrade =
      parent.add_subcommand("upgrade", "Follow or finish an upgrade of the machines")->require_subcommand(1);
  add_command("status", "Show the format level and each agent's release", show_fleet_upgrade,
              fleet::FileUse::kInUse, upgrade)
      ->add_flag("--json", arguments->is_json, "Print JSON");
  add_command("finalize", "Raise the format level, which ends the time for a rollback",
              finalize_fleet_upgrade, fleet::FileUse::kInUse, upgrade)
      ->add_option("--wait", arguments->apply_wait_s,
                   "Seconds to wait until every shard has it; exits 1 if not. Default: 30");
  add_command("undrain", "Allow members on a drained machine again", undrain_machine)
      ->add_option("machine", arguments->machine, "The machine's name")
      ->required();
}

const CommandRegistration kFleetCommand(add_fleet_command);

}  // namespace
}  // namespace ftnat::cli
