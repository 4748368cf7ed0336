#include "bench/workload_file.h"

#include <algorithm>
#include <cmath>

#include "base/errors.h"
#include "bench/faults/fault_record.h"
#include "bench/traffic/traffic_run.h"
#include "config/config.h"
#include "config/toml_table.h"

namespace ftnat::bench {
namespace {

constexpr std::uint32_t kMaxLiveConnectionCount = 400'000'000;
constexpr std::uint32_t kMaxWorkloadExternalCount = 65'536;
constexpr double kMaxRate = 1e9;
constexpr double kMaxSkew = 5;
constexpr double kMinTimeS = 0.001;
constexpr double kMaxTimeoutS = 604'800;
constexpr double kMaxDelayMs = 60'000;
constexpr double kMaxClockOffsetS = 1e9;
constexpr double kShareSumTolerance = 0.002;  // Accepts three shares of 0.333.
constexpr std::size_t kMaxFaultCount = 1000;
constexpr double kMaxFaultIntervalS = 60;

const config::EnumNames<FaultAction> kActionNames = {{"crash", FaultAction::kCrash},
                                                     {"kill", FaultAction::kKill},
                                                     {"pause", FaultAction::kPause},
                                                     {"intermittent_pause", FaultAction::kIntermittentPause},
                                                     {"force_election", FaultAction::kForceElection},
                                                     {"partition", FaultAction::kPartition},
                                                     {"partition_one_way", FaultAction::kPartitionOneWay},
                                                     {"partition_inbound", FaultAction::kPartitionInbound},
                                                     {"slow_link", FaultAction::kSlowLink},
                                                     {"lossy_link", FaultAction::kLossyLink},
                                                     {"small_mtu", FaultAction::kSmallMtu},
                                                     {"blocked_tcp", FaultAction::kBlockedTcp},
                                                     {"throttled_link", FaultAction::kThrottledLink},
                                                     {"switchover", FaultAction::kSwitchover},
                                                     {"stop", FaultAction::kStop},
                                                     {"finalize", FaultAction::kFinalize},
                                                     {"reload", FaultAction::kReload},
                                                     {"full_disk", FaultAction::kFullDisk},
                                                     {"slow_disk", FaultAction::kSlowDisk},
                                                     {"blocked_log", FaultAction::kBlockedLog},
                                                     {"clock_jump", FaultAction::kClockJump},
                                                     {"stall_worker", FaultAction::kStallWorker},
                                                     {"slow_workers", FaultAction::kSlowWorkers}};
const config::EnumNames<FaultTarget> kTargetNames = {{"primary", FaultTarget::kPrimary},
                                                     {"replica", FaultTarget::kReplica},
                                                     {"other", FaultTarget::kOther},
                                                     {"all", FaultTarget::kAll},
                                                     {"gateway", FaultTarget::kGateway}};
const config::EnumNames<FaultDisk> kDiskNames = {{"kept", FaultDisk::kKept},
                                                 {"empty", FaultDisk::kEmpty},
                                                 {"stale", FaultDisk::kStale},
                                                 {"corrupt", FaultDisk::kCorrupt}};
const config::EnumNames<FaultChange> kChangeNames = {{"none", FaultChange::kNone},
                                                     {"upgrade", FaultChange::kUpgrade},
                                                     {"rollback", FaultChange::kRollback},
                                                     {"grow_table", FaultChange::kGrowTable},
                                                     {"add_key", FaultChange::kAddKey},
                                                     {"remove_key", FaultChange::kRemoveKey},
                                                     {"add_prefix", FaultChange::kAddPrefix},
                                                     {"remove_prefix", FaultChange::kRemovePrefix},
                                                     {"toggle_filtering", FaultChange::kToggleFiltering},
                                                     {"double_block_size", FaultChange::kDoubleBlockSize},
                                                     {"lower_limit", FaultChange::kLowerLimit}};
const config::EnumNames<FaultPhase> kPhaseNames = {
    {"any", FaultPhase::kAny},           {"transmit", FaultPhase::kTransmit},
    {"snapshot", FaultPhase::kSnapshot}, {"catch_up", FaultPhase::kCatchUp},
    {"takeover", FaultPhase::kTakeover}, {"blocked_log", FaultPhase::kBlockedLog}};

template <class Enum>
std::string find_name(const config::EnumNames<Enum>& names, Enum value) {
  return std::ranges::find(names, value, &std::pair<std::string, Enum>::second)->first;
}

template <class Value>
void bind_optional(config::TomlTable& table, const std::string& key, std::optional<Value>& target,
                   const config::TomlType<Value>& type) {
  Value value{};
  table.bind(key, value, type);
  if (table.has_key(key)) target = value;
}

config::TomlType<FrameSize> make_frame_size_type() {
  const auto parse = [](const toml::node& node) -> std::optional<FrameSize> {
    const toml::array* pair = node.as_array();
    if (pair == nullptr || pair->size() != 2) return std::nullopt;
    const auto bytes =
        config::make_integer_type<std::uint32_t>(kMinFrameBytes, kMaxFrameBytes).parse(pair->at(0));
    const auto weight = config::make_number_type(0, kMaxRate).parse(pair->at(1));
    return bytes && weight ? std::optional(FrameSize{*bytes, *weight}) : std::nullopt;
  };
  return {fmt::format("[bytes, weight] with bytes from {} to {} and a weight of 0 or more", kMinFrameBytes,
                      kMaxFrameBytes),
          parse, nullptr};
}

enum class ShareSum : std::uint8_t { kExactlyOne, kAtMostOne };

// A table of shares. The check of their sum is deferred, so that a misspelled key is reported first.
struct ShareTable {
  std::string name;
  ShareSum sum_rule;
  std::vector<std::pair<std::string, double*>> shares;
};

std::vector<ShareTable> get_share_tables(Workload& workload) {
  auto& [tcp, udp, dns, icmp_echo] = workload.mix;
  auto& [fin, rst, silent] = workload.tcp_close;
  auto& [mapping_reuse, hairpin, denied] = workload.connection_extras;
  auto& [unsolicited, icmp_error, fragmented, malformed] = workload.packet_extras;
  return {{"mix",
           ShareSum::kExactlyOne,
           {{"tcp", &tcp}, {"udp", &udp}, {"dns", &dns}, {"icmp_echo", &icmp_echo}}},
          {"tcp_close", ShareSum::kExactlyOne, {{"fin", &fin}, {"rst", &rst}, {"silent", &silent}}},
          {"connection_extras",
           ShareSum::kAtMostOne,
           {{"mapping_reuse", &mapping_reuse}, {"hairpin", &hairpin}, {"denied", &denied}}},
          {"packet_extras",
           ShareSum::kAtMostOne,
           {{"unsolicited", &unsolicited},
            {"icmp_error", &icmp_error},
            {"fragmented", &fragmented},
            {"malformed", &malformed}}}};
}

void check_share_sum(const config::TomlTable& root, const ShareTable& table) {
  double sum = 0;
  std::vector<std::string> terms;
  for (const auto& [key, share] : table.shares) {
    sum += *share;
    terms.push_back(fmt::format("{} = {}", key, *share));
  }
  const bool is_exact = table.sum_rule == ShareSum::kExactlyOne;
  if (sum <= 1 + kShareSumTolerance && (!is_exact || sum >= 1 - kShareSumTolerance)) return;
  root.reject(table.name, fmt::format("expected shares that sum to {}1, found {:.6g} ({}); a key that is "
                                      "left out keeps its default",
                                      is_exact ? "" : "at most ", sum, fmt::join(terms, ", ")));
}

void bind_nat(config::TomlTable& table, WorkloadNat& nat) {
  table.bind_integer("worker_count", nat.worker_count, 1, config::kMaxWorkerCount);
  table.bind_integer("external_address_count", nat.external_address_count, 1, kMaxWorkloadExternalCount);
  table.bind_integer("max_ports_per_subscriber", nat.max_ports_per_subscriber, 1, 65'536);
  table.bind_integer("port_block_size", nat.port_block_size, 1, nat::kDynamicPortCount);
  table.bind_integer("class_count", nat.class_count, 1, nat::kMaxClassCount);
  table.bind_integer("pool_count", nat.pool_count, 1, nat::kMaxPoolCount);
  table.bind_integer("firewall_rule_count", nat.firewall_rule_count, 1, nat::kMaxFirewallRuleCount);
  table.bind_integer("exempt_prefix_count", nat.exempt_prefix_count, 0, 65'536);
  table.bind_bool("log_connections", nat.log_connections);
  table.bind_enum("filtering", nat.filtering,
                  {{"address_and_port_dependent", FilteringMode::kAddressAndPortDependent},
                   {"address_dependent", FilteringMode::kAddressDependent},
                   {"endpoint_independent", FilteringMode::kEndpointIndependent}});
  config::TomlTable& timeouts = table.bind_table("timeouts");
  timeouts.bind_number("tcp_established", nat.timeouts.tcp_established, kMinTimeS, kMaxTimeoutS);
  timeouts.bind_number("tcp_transitory", nat.timeouts.tcp_transitory, kMinTimeS, kMaxTimeoutS);
  timeouts.bind_number("tcp_closed", nat.timeouts.tcp_closed, kMinTimeS, kMaxTimeoutS);
  timeouts.bind_number("udp", nat.timeouts.udp, kMinTimeS, kMaxTimeoutS);
  timeouts.bind_number("dns", nat.timeouts.dns, kMinTimeS, kMaxTimeoutS);
  timeouts.bind_number("icmp", nat.timeouts.icmp, kMinTimeS, kMaxTimeoutS);
  timeouts.bind_number("port_block_quarantine", nat.timeouts.port_block_quarantine, 0, kMaxTimeoutS);
}

void bind_burst(config::TomlTable& table, Burst& burst) {
  table.require_keys({"at_s", "duration_s", "kind", "rate"});
  table.bind_number("at_s", burst.at_s, 0, kMaxWorkloadDurationS);
  table.bind_number("duration_s", burst.duration_s, kMinTimeS, kMaxWorkloadDurationS);
  table.bind_enum("kind", burst.kind,
                  {{"packets", BurstKind::kPackets},
                   {"connections", BurstKind::kConnections},
                   {"syn_flood", BurstKind::kSynFlood},
                   {"scan", BurstKind::kScan}});
  table.bind_number("rate", burst.rate, 0, kMaxRate);
  bind_optional(table, "subscriber_count", burst.subscriber_count,
                config::make_integer_type<std::uint32_t>(1, kMaxWorkloadSubscriberCount));
}

void check_action_keys(config::TomlTable& table, const Fault& fault) {
  using enum FaultAction;
  const auto check_key = [&](const std::string& key, const std::vector<FaultAction>& actions) {
    const bool is_applicable = std::ranges::count(actions, fault.action) != 0;
    if (table.has_key(key) && table.has_key("action") && !is_applicable) {
      table.reject(key, fmt::format("has no meaning with action \"{}\"", get_name(fault.action)));
    }
    return is_applicable;
  };
  check_key("disk", {kCrash, kKill, kStop});
  check_key("change", {fault.change >= FaultChange::kAddPrefix ? kReload : kStop});
  if (fault.action == kReload) table.require_keys({"change"});
  if (fault.change == FaultChange::kUpgrade) {
    table.require_keys({"program"});
  } else if (table.has_key("program") && !fault.program.empty()) {
    table.reject("program", R"(has no meaning without change = "upgrade")");
  }
  check_key("during", {kCrash, kKill, kPause});
  check_key("cuts_one_peer", {kSlowLink, kLossyLink, kSmallMtu, kBlockedTcp, kThrottledLink});
  if (check_key("delay_ms", {kSlowLink, kSlowDisk, kSlowWorkers})) table.require_keys({"delay_ms"});
  for (const auto& [key, action] :
       {std::pair("loss_percent", kLossyLink), std::pair("mtu_bytes", kSmallMtu),
        std::pair("rate_mbit_s", kThrottledLink), std::pair("offset_s", kClockJump),
        std::pair("pause_ms", kIntermittentPause), std::pair("period_ms", kIntermittentPause)}) {
    if (check_key(key, {action})) table.require_keys({key});
  }
  if (table.has_key("period_ms") && fault.period_ms <= fault.pause_ms) {
    table.reject("period_ms", fmt::format("expected a time above pause_ms = {}, found {}", fault.pause_ms,
                                          fault.period_ms));
  }
}

void check_target(const config::TomlTable& table, const Fault& fault) {
  if (fault.target != FaultTarget::kPrimary) {
    if (fault.during == FaultPhase::kTakeover)
      table.reject("target", R"(expected "primary" with during = "takeover")");
    if (fault.action == FaultAction::kForceElection)
      table.reject("target", R"(expected "primary" with action = "force_election")");
  }
  if (fault.action == FaultAction::kStop && fault.change != FaultChange::kNone &&
      fault.target != FaultTarget::kOther)
    table.reject("target", R"(expected "other" with `change`)");
  if (fault.target == FaultTarget::kGateway &&
      (!is_crash(fault.action) || fault.during != FaultPhase::kAny)) {
    table.reject("action", R"(expected "kill" or "crash", without `during`, with target = "gateway")");
  }
  if (fault.target == FaultTarget::kAll &&
      (fault.during != FaultPhase::kAny || fault.action == FaultAction::kSwitchover)) {
    table.reject("target", R"(expected "primary" or "replica" with "switchover" or with `during`)");
  }
}

void bind_fault(config::TomlTable& table, Fault& fault) {
  table.require_keys({"target", "action"});
  table.bind_enum("target", fault.target, kTargetNames);
  table.bind_enum("action", fault.action, kActionNames);
  bind_optional(table, "duration_s", fault.duration_s, config::make_number_type(0, kMaxWorkloadDurationS));
  table.bind_enum("disk", fault.disk, kDiskNames);
  table.bind_enum("during", fault.during, kPhaseNames);
  table.bind_number("delay_ms", fault.delay_ms, 0, kMaxDelayMs);
  table.bind_number("loss_percent", fault.loss_percent, 0, 100);
  table.bind_integer("mtu_bytes", fault.mtu_bytes, 68, 1500);
  table.bind_number("rate_mbit_s", fault.rate_mbit_s, 0.001, kMaxRate);
  table.bind_number("offset_s", fault.offset_s, -kMaxClockOffsetS, kMaxClockOffsetS);
  table.bind_number("pause_ms", fault.pause_ms, 0.1, kMaxDelayMs);
  table.bind_number("period_ms", fault.period_ms, 0.1, kMaxDelayMs);
  table.bind_bool("cuts_one_peer", fault.cuts_one_peer);
  table.bind_enum("change", fault.change, kChangeNames);
  table.bind("program", fault.program, config::make_string_type());
  check_action_keys(table, fault);
  check_target(table, fault);
}

void bind_scheduled_fault(config::TomlTable& table, Fault& fault) {
  table.require_keys({"at_s"});
  table.bind_number("at_s", fault.at_s, 0, kMaxWorkloadDurationS);
  bind_fault(table, fault);
}

void bind_sequential_fault(config::TomlTable& table, Fault& fault) {
  bind_fault(table, fault);
  table.bind_integer("count", fault.count, 1, kMaxFaultCount);
  bind_optional(table, "after_s", fault.after_s, config::make_number_type(0, kMaxFaultIntervalS));
  if (has_duration(fault.action)) table.require_keys({"duration_s"});
}

void bind_random_faults(config::TomlTable& table, RandomFaults& faults) {
  table.bind_integer("count", faults.count, 0, kMaxFaultCount);
  bind_optional(table, "seed", faults.seed, config::make_integer_type<std::uint64_t>(0, INT64_MAX));
  table.bind_list("actions", faults.actions, config::make_enum_type(kActionNames));
}

void bind_workload(config::TomlTable& root, Workload& workload) {
  root.bind_integer("seed", workload.seed, 0, INT64_MAX);
  root.bind_number("duration_s", workload.duration_s, kMinTimeS, kMaxWorkloadDurationS);
  root.bind_integer("subscriber_count", workload.subscriber_count, 1, kMaxWorkloadSubscriberCount);
  root.bind_number("ipv6_share", workload.ipv6_share, 0, 1);
  root.bind_integer("live_connections", workload.live_connections, 0, kMaxLiveConnectionCount);
  root.bind_bool("prefill_waiting_entries", workload.prefill_waiting_entries);
  root.bind_number("packets_per_second", workload.packets_per_second, 0, kMaxRate);
  root.bind_number("connections_per_second", workload.connections_per_second, 0, kMaxRate);
  root.bind_bool("is_overload", workload.is_overload);
  root.bind_bool("is_strict", workload.is_strict);
  root.bind_bool("hashes_fragment_ports", workload.hashes_fragment_ports);
  root.bind_number("subscriber_skew", workload.subscriber_skew, 0, kMaxSkew);
  root.bind_integer("max_connections_per_subscriber", workload.max_connections_per_subscriber, 1,
                    nat::kMaxConnectionsPerSubscriber);
  root.bind_number("flow_skew", workload.flow_skew, 0, kMaxSkew);
  root.bind_integer("server_count", workload.server_count, 1, kMaxWorkloadServerCount);
  root.bind_number("server_skew", workload.server_skew, 0, kMaxSkew);
  root.bind_number("inbound_share", workload.inbound_share, 0, 1);
  root.bind_list("frame_sizes", workload.frame_sizes, make_frame_size_type());
  root.bind_number("round_trip_ms", workload.round_trip_ms, 0, kMaxDelayMs);
  root.bind_path("trace", workload.trace);
  for (const ShareTable& table : get_share_tables(workload)) {
    for (const auto& [key, share] : table.shares) root.bind_table(table.name).bind_number(key, *share, 0, 1);
  }
  bind_nat(root.bind_table("nat"), workload.nat);
  root.bind_tables("burst", workload.bursts, bind_burst);
  root.bind_tables("fault", workload.faults, bind_scheduled_fault);
  root.bind_tables("fault_sequence", workload.fault_sequence, bind_sequential_fault);
  root.bind_number("fault_interval_s", workload.fault_interval_s, 0, kMaxFaultIntervalS);
  root.bind_integer("fault_sequence_count", workload.fault_sequence_count, 1, kMaxFaultCount);
  bind_random_faults(root.bind_table("random_faults"), workload.random_faults);
}

std::uint64_t get_connection_capacity(const Workload& workload) {
  return std::uint64_t{workload.subscriber_count} * workload.max_connections_per_subscriber;
}

void validate_workload(const config::TomlTable& root, Workload& workload) {
  for (const ShareTable& table : get_share_tables(workload)) check_share_sum(root, table);
  if (std::ranges::none_of(workload.frame_sizes, [](const FrameSize& size) { return size.weight > 0; })) {
    root.reject("frame_sizes", "expected at least one size with a weight above 0");
  }
  if (workload.trace.empty() && workload.live_connections > get_connection_capacity(workload)) {
    root.reject("live_connections",
                fmt::format("expected at most subscriber_count * max_connections_per_subscriber = {}, "
                            "found {}",
                            get_connection_capacity(workload), workload.live_connections));
  }
  const auto check_start_times = [&](const std::string& key, const auto& events) {
    if (events.size() > kMaxFaultCount) root.reject(key, fmt::format("expected at most {}", kMaxFaultCount));
    for (std::size_t index = 0; index < events.size(); ++index) {
      if (events[index].at_s < workload.duration_s) continue;
      root.reject(fmt::format("{}[{}].at_s", key, index),
                  fmt::format("expected a time below duration_s = {}, found {}", workload.duration_s,
                              events[index].at_s));
    }
  };
  if (workload.fault_sequence.size() > kMaxFaultCount)
    root.reject("fault_sequence", fmt::format("expected at most {}", kMaxFaultCount));
  for (const Fault& fault : workload.fault_sequence) {
    if (std::size_t{fault.count} * workload.fault_sequence_count <= kMaxFaultCount) continue;
    root.reject("fault_sequence_count", fmt::format("expected at most {} with a fault whose count is {}",
                                                    kMaxFaultCount / fault.count, fault.count));
  }
  check_start_times("burst", workload.bursts);
  check_start_times("fault", workload.faults);
  for (Burst& burst : workload.bursts) {
    if (burst.subscriber_count > workload.subscriber_count)
      burst.subscriber_count = workload.subscriber_count;
  }
}

Workload read_workload(config::TomlDocument& document) {
  Workload workload;
  bind_workload(document.get_root(), workload);
  document.check_keys();
  validate_workload(document.get_root(), workload);
  return workload;
}

}  // namespace

Workload load_workload(const std::filesystem::path& path, std::span<const std::string> overrides) {
  config::TomlDocument document(path, overrides);
  return read_workload(document);
}

Workload parse_workload(std::string_view text, const std::filesystem::path& path,
                        std::span<const std::string> overrides) {
  config::TomlDocument document(text, path, overrides);
  return read_workload(document);
}

Workload scale_workload(Workload workload, double factor) {
  if (!(factor > 0)) throw InputError(fmt::format("--scale {}: expected a number above 0", factor));
  const auto scale_value = [factor](std::string_view key, double value, double maximum) {
    if (value * factor <= maximum) return value * factor;
    throw InputError(
        fmt::format("--scale {}: {} would be {:.0f}; the limit is {}", factor, key, value * factor, maximum));
  };
  const auto scale_count = [&](std::string_view key, std::uint32_t& count, std::uint32_t maximum) {
    if (count > 0) count = std::max(1L, std::lround(scale_value(key, count, maximum)));
  };
  scale_count("subscriber_count", workload.subscriber_count, kMaxWorkloadSubscriberCount);
  scale_count("live_connections", workload.live_connections, kMaxLiveConnectionCount);
  scale_count("external_address_count", workload.nat.external_address_count, kMaxWorkloadExternalCount);
  workload.packets_per_second = scale_value("packets_per_second", workload.packets_per_second, kMaxRate);
  workload.connections_per_second =
      scale_value("connections_per_second", workload.connections_per_second, kMaxRate);
  for (Burst& burst : workload.bursts) {
    burst.rate = scale_value("rate", burst.rate, kMaxRate);
    if (burst.subscriber_count) {
      scale_count("subscriber_count", *burst.subscriber_count, kMaxWorkloadSubscriberCount);
    }
  }
  for (std::vector<Fault>* faults : {&workload.faults, &workload.fault_sequence}) {
    for (Fault& fault : *faults) fault.rate_mbit_s *= factor;
  }
  // Rounding subscriber_count down must not leave more connections than the subscribers may hold.
  workload.live_connections =
      std::min<std::uint64_t>(workload.live_connections, get_connection_capacity(workload));
  return workload;
}

std::string get_name(FaultAction action) { return find_name(kActionNames, action); }
std::string get_name(FaultTarget target) { return find_name(kTargetNames, target); }
std::string get_name(FaultChange change) { return find_name(kChangeNames, change); }
std::string get_name(FaultDisk disk) { return find_name(kDiskNames, disk); }
std::string get_name(FaultPhase phase) { return find_name(kPhaseNames, phase); }

}  // namespace ftnat::bench
