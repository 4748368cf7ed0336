#include "fleet/store.h"

#include <fmt/format.h>

#include <cmath>
#include <random>

#include "base/errors.h"
#include "fleet/etcd_client.h"
#include "fleet/fleet_file.h"

namespace ftnat::fleet {
namespace {

using nlohmann::json;

constexpr const char* kDesiredPrefix = "desired/";
// Under kDesiredPrefix.
constexpr const char* kFileKey = "file";
constexpr const char* kFileVersionKey = "file_version";
constexpr const char* kPlacementKey = "placement";
constexpr const char* kLedgerKey = "ledger";
constexpr const char* kWriteKeyPrefix = "write-";

constexpr const char* kGatewayPrefix = "live/gateways/";
constexpr const char* kControllerKey = "live/controller";

constexpr EtcdLease kReferenceLease = 0x66746e6174;  // "ftnat" in ASCII.
constexpr std::uint32_t kReferenceLeaseTimeoutS = UINT32_MAX;

std::string make_random_token() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}", random(), random());
}

std::map<std::string, EtcdRevision> get_revisions(const std::map<std::string, EtcdEntry>& entries) {
  std::map<std::string, EtcdRevision> revisions;
  for (const auto& [key, entry] : entries) revisions[key] = entry.revision;
  return revisions;
}

// 0 if the file was replaced without its version.
std::int64_t parse_file_version(const EtcdEntry& version, const EtcdEntry& file) {
  if (version.revision == 0) return 0;
  const json value = json::parse(version.value);
  return value.at("digest") == compute_text_digest(file.value) ? value.at("version").get<std::int64_t>() : 0;
}

std::string format_members(const MachineReport& members) {
  return json(members).dump(-1, ' ', false, json::error_handler_t::replace);
}

}  // namespace

MonotonicNs get_renewal_interval_ns(const LocalSettings& local) {
  return std::min(convert_s_to_ns(local.machine_timeout_s) / 5,
                  std::max(kSecondNs, convert_ms_to_ns(5 * local.poll_interval_ms)));
}

std::int64_t get_silence_timeout_s(const LocalSettings& local) {
  return std::llround(std::ceil(convert_to_s(get_renewal_interval_ns(local)) +
                                std::max(1.0, local.poll_interval_ms / 500.0)));
}

FleetStore::FleetStore(const Fleet& local_fleet)
    : FleetStore(local_fleet, std::make_unique<EtcdClient>(local_fleet.local)) {}

FleetStore::FleetStore(const Fleet& local_fleet, std::unique_ptr<Etcd> etcd)
    : path_(local_fleet.path),
      prefix_(fmt::format("/ftnat/{}/v1/", local_fleet.local.name)),
      lease_timeout_s_(local_fleet.local.machine_timeout_s),
      etcd_(std::move(etcd)) {}

bool FleetStore::refresh() {
  if (get_revisions(etcd_->read_range(prefix_ + kDesiredPrefix, false)) == revisions_) return false;
  auto entries = etcd_->get_entries(prefix_ + kDesiredPrefix);
  auto revisions = get_revisions(entries);
  const EtcdEntry& file = entries[kFileKey];
  DesiredState desired{.file_version = parse_file_version(entries[kFileVersionKey], file)};
  // First, since the file of a later format level may have unknown keys.
  if (revisions.contains(kPlacementKey)) desired.placement = json::parse(entries[kPlacementKey].value);
  if (desired_.fleet && desired_.fleet->text == file.value) {
    desired.fleet = desired_.fleet;
  } else if (file.revision != 0) {
    desired.fleet = std::make_shared<Fleet>(parse_fleet(file.value, path_, FileUse::kStored));
  }
  if (revisions.contains(kLedgerKey)) desired.ledger = json::parse(entries[kLedgerKey].value);
  desired_ = std::move(desired);
  revisions_ = std::move(revisions);
  return true;
}

const Fleet& FleetStore::get_fleet() const {
  if (desired_.fleet) return *desired_.fleet;
  throw InputError(
      fmt::format("etcd has no fleet under {}; start an agent or run `ftnat fleet apply`", prefix_));
}

FleetState FleetStore::read_state() {
  FleetState state{.placement = desired_.placement, .ledger = desired_.ledger};
  for (const auto& [key, entry] : etcd_->get_entries(prefix_ + "live/")) {
    const std::string machine = key.substr(key.find('/') + 1);
    if (key.starts_with("machines/")) {
      const MachineReport& report = json::parse(entry.value).get_to(state.reports[machine]);
      // Release 0.5.0 reports it only there.
      if (!report.empty() && report.begin()->second.memory_bytes != 0)
        state.memory_bytes[machine] = report.begin()->second.memory_bytes;
    } else if (key.starts_with("memory/") && entry.value != "0") {
      json::parse(entry.value).get_to(state.memory_bytes[machine]);
    } else if (key.starts_with("ledgers/")) {
      state.ledger_digests[machine] = entry.value;
    } else if (key.starts_with("releases/")) {
      json::parse(entry.value).get_to(state.releases[machine]);
    } else if (key.starts_with("stranded_records/")) {
      json::parse(entry.value).get_to(state.stranded_record_shards[machine]);
    } else if (key.starts_with("drains/")) {
      state.drains[machine] = entry.value == "forced" ? Drain::kForced : Drain::kSafe;
    }
  }
  return state;
}

std::optional<std::set<std::string>> FleetStore::find_silent_machines() {
  const auto get_age_s = [&](EtcdLease lease) { return etcd_->get_lease_age_s(lease).value_or(INT64_MAX); };
  const std::int64_t reference_age_s = get_age_s(kReferenceLease);
  std::optional<std::int64_t> max_trusted_age_s;
  std::set<std::string> machines;
  for (const auto& [machine, entry] : etcd_->get_entries(prefix_ + "live/machines/")) {
    const MachineReport members = json::parse(entry.value);
    const std::int64_t timeout_s = members.empty() ? 0 : members.begin()->second.silence_timeout_s;
    if (timeout_s == 0) continue;
    if (const std::int64_t age_s = get_age_s(entry.lease); age_s >= timeout_s) {
      machines.insert(machine);
    } else {
      max_trusted_age_s = std::max(age_s, max_trusted_age_s.value_or(age_s));
    }
  }
  // The second read detects an election during the loop.
  if (max_trusted_age_s && *max_trusted_age_s >= std::min(reference_age_s, get_age_s(kReferenceLease)))
    return std::nullopt;
  return machines;
}

ControllerTerm FleetStore::read_controller() {
  const EtcdEntry entry = read_entry(kControllerKey);
  return {entry.value, entry.revision};
}

void FleetStore::add_file(EtcdTransaction& transaction, const Fleet& fleet, std::int64_t version) const {
  transaction.puts[prefix_ + kDesiredPrefix + kFileKey] = fleet.text;
  transaction.puts[prefix_ + kDesiredPrefix + kFileVersionKey] =
      json{{"version", version}, {"digest", compute_text_digest(fleet.text)}}.dump();
}

void FleetStore::add_plan(EtcdTransaction& transaction, const Placement& placement,
                          const AddressLedger& ledger) const {
  transaction.puts[prefix_ + kDesiredPrefix + kPlacementKey] = json(placement).dump();
  transaction.puts[prefix_ + kDesiredPrefix + kLedgerKey] = json(ledger).dump();
}

bool FleetStore::commit_desired_state(EtcdTransaction transaction) {
  const std::string prefix = prefix_ + kDesiredPrefix;
  for (const char* key : {kFileKey, kPlacementKey}) transaction.expected_revisions[prefix + key] = 0;
  for (const auto& [key, revision] : revisions_) {
    transaction.expected_revisions[prefix + key] = revision;
    if (key.starts_with(kWriteKeyPrefix)) transaction.deletes.push_back(prefix + key);
  }
  transaction.puts[prefix + kWriteKeyPrefix + make_random_token()] = "";
  return etcd_->commit(transaction);
}

bool FleetStore::write_file(const Fleet& fleet, std::int64_t version) {
  EtcdTransaction transaction;
  add_file(transaction, fleet, version);
  return commit_desired_state(std::move(transaction));
}

bool FleetStore::write_plan(const Placement& placement, const AddressLedger& ledger,
                            const ControllerTerm& term) {
  EtcdTransaction transaction{.expected_revisions = {{prefix_ + kControllerKey, term.revision}}};
  add_plan(transaction, placement, ledger);
  return commit_desired_state(std::move(transaction));
}

bool FleetStore::write_placement(const Placement& placement) {
  EtcdTransaction transaction;
  add_plan(transaction, placement, desired_.ledger);
  return commit_desired_state(std::move(transaction));
}

bool FleetStore::restore_desired_state(const DesiredState& desired) {
  EtcdTransaction transaction;
  add_file(transaction, *desired.fleet, desired.file_version);
  add_plan(transaction, desired.placement, desired.ledger);
  for (const auto& [machine, drain] : read_state().drains) {
    if (drain == Drain::kForced) set_drain(machine, Drain::kSafe);
  }
  return commit_desired_state(std::move(transaction));
}

void FleetStore::answer_gateway_poll(const std::string& shard, NodeIndex gateway_index) {
  etcd_->commit({.puts = {{fmt::format("{}{}{}/{}", prefix_, kGatewayPrefix, shard, gateway_index),
                           std::to_string(desired_.placement.shards.at(shard).poll_id)}}});
}

bool FleetStore::have_gateways_answered_poll(const std::string& shard) {
  const std::string poll_id = std::to_string(desired_.placement.shards.at(shard).poll_id);
  const std::size_t answer_count =
      std::ranges::count_if(etcd_->get_entries(prefix_ + kGatewayPrefix + shard + "/"),
                            [&](const auto& entry) { return entry.second.value == poll_id; });
  return answer_count >= std::min<std::size_t>(2, get_fleet().shards.at(shard).config.tunnel.gateways.size());
}

// A request that has timed out may reach etcd after a later command. The drain's own key cannot tell, since
// `undrain` deletes it, so each change also writes one that stays.
void FleetStore::set_drain(const std::string& machine, std::optional<Drain> drain) {
  const std::string key = prefix_ + "live/drains/" + machine;
  const std::string guard_key = "drain_writes/" + machine;
  EtcdTransaction transaction =
      drain ? EtcdTransaction{.puts = {{key, *drain == Drain::kForced ? "forced" : "safe"}}}
            : EtcdTransaction{.deletes = {key}};
  transaction.puts[prefix_ + guard_key] = "";
  do {
    transaction.expected_revisions[prefix_ + guard_key] = read_entry(guard_key).revision;
  } while (!etcd_->commit(transaction));
}

bool FleetStore::renew_lease() {
  if (lease_ != 0 && etcd_->renew_lease(lease_)) return true;
  create_reference_lease();
  lease_ = etcd_->grant_lease(lease_timeout_s_, 0);
  return false;
}

void FleetStore::create_reference_lease() try {
  if (!etcd_->get_lease_age_s(kReferenceLease)) etcd_->grant_lease(kReferenceLeaseTimeoutS, kReferenceLease);
} catch (const EtcdError&) {
  if (!etcd_->get_lease_age_s(kReferenceLease)) throw;  // Otherwise another agent has granted it.
}

void FleetStore::write_report(const std::string& machine, const AgentReport& report) {
  if (lease_ == 0) throw EtcdError("etcd has refused this agent's reports, and has granted no new lease");
  etcd_->commit(
      {.puts = {{prefix_ + "live/machines/" + machine, format_members(report.members)},
                {prefix_ + "live/ledgers/" + machine, report.ledger_digest},
                {prefix_ + "live/memory/" + machine, std::to_string(report.memory_bytes)},
                {prefix_ + "live/stranded_records/" + machine, json(report.stranded_record_shards).dump()},
                {prefix_ + "live/releases/" + machine,
                 json(AgentRelease{FTNAT_VERSION, nat::get_release_format_level()}).dump()}},
       .lease = lease_});
}

bool FleetStore::has_report(const std::string& machine, const AgentReport& report) {
  return read_entry("live/machines/" + machine).value == format_members(report.members) &&
         read_entry("live/ledgers/" + machine).value == report.ledger_digest;
}

EtcdEntry FleetStore::read_entry(const std::string& key) { return etcd_->get_entries(prefix_ + key)[""]; }

// Returns the entry, whoever created it. Reading it back gives the right answer after a lost reply too.
EtcdEntry FleetStore::create_entry(const std::string& key, const std::string& value, EtcdLease lease) {
  if (EtcdEntry entry = read_entry(key); entry.revision != 0) return entry;
  etcd_->commit(
      {.expected_revisions = {{prefix_ + key, 0}}, .puts = {{prefix_ + key, value}}, .lease = lease});
  return read_entry(key);
}

std::optional<ControllerTerm> FleetStore::campaign(const std::string& machine) {
  const EtcdEntry entry = create_entry(kControllerKey, machine, lease_);
  if (entry.lease != lease_) return std::nullopt;
  return ControllerTerm{machine, entry.revision};
}

}  // namespace ftnat::fleet
