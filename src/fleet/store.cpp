#include "fleet/store.h"

#include <fmt/format.h>

#include <random>

#include "base/errors.h"
#include "fleet/fleet_file.h"

namespace ftnat {
namespace {

using nlohmann::json;

constexpr const char* kFileKey = "desired/file";
constexpr const char* kPlacementKey = "desired/placement";
constexpr const char* kControllerKey = "live/controller";

std::string make_random_token() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}", random(), random());
}

}  // namespace

FleetStore::FleetStore(const Fleet& local_fleet)
    : path_(local_fleet.path),
      prefix_(fmt::format("/ftnat/{}/v1/", local_fleet.local.name)),
      lease_timeout_s_(local_fleet.local.machine_timeout_s),
      claim_token_(make_random_token()),
      client_(local_fleet.local) {}

bool FleetStore::refresh() {
  auto entries = client_.get_entries(prefix_ + "desired/", false);
  if (entries["file"].revision == file_revision_ && entries["placement"].revision == placement_revision_) {
    return false;
  }
  entries = client_.get_entries(prefix_ + "desired/");
  const EtcdEntry& file = entries["file"];
  const EtcdEntry& placement = entries["placement"];
  DesiredState desired{.fleet = desired_.fleet};
  if (file.revision != file_revision_) {
    desired.fleet = file.revision == 0 ? nullptr : std::make_shared<Fleet>(parse_fleet(file.value, path_));
  }
  if (placement.revision != 0) desired.placement = json::parse(placement.value);
  desired_ = std::move(desired);
  file_revision_ = file.revision;
  placement_revision_ = placement.revision;
  return true;
}

const Fleet& FleetStore::get_fleet() const {
  if (desired_.fleet) return *desired_.fleet;
  throw InputError(
      fmt::format("etcd has no fleet under {}; start an agent or run `ftnat fleet apply`", prefix_));
}

FleetState FleetStore::read_state() {
  FleetState state{.placement = desired_.placement};
  for (const auto& [key, entry] : client_.get_entries(prefix_ + "live/")) {
    const std::string machine = key.substr(key.find('/') + 1);
    if (key.starts_with("machines/")) {
      json::parse(entry.value).get_to(state.reports[machine]);
    } else if (key.starts_with("drains/")) {
      state.drains[machine] = entry.value == "forced" ? Drain::kForced : Drain::kSafe;
    }
  }
  return state;
}

ControllerTerm FleetStore::read_controller() {
  const EtcdEntry entry = read_entry(kControllerKey);
  return {entry.value, entry.revision};
}

bool FleetStore::commit_desired_state(EtcdTransaction transaction) {
  transaction.expected_revisions[prefix_ + kFileKey] = file_revision_;
  transaction.expected_revisions[prefix_ + kPlacementKey] = placement_revision_;
  return client_.commit(transaction);
}

bool FleetStore::write_file(const Fleet& fleet) {
  return commit_desired_state({.puts = {{prefix_ + kFileKey, fleet.text}}});
}

bool FleetStore::write_placement(const Placement& placement, const ControllerTerm& term) {
  return commit_desired_state({.expected_revisions = {{prefix_ + kControllerKey, term.revision}},
                               .puts = {{prefix_ + kPlacementKey, json(placement).dump()}}});
}

bool FleetStore::restore_desired_state(const DesiredState& desired) {
  return commit_desired_state({.puts = {{prefix_ + kFileKey, desired.fleet->text},
                                        {prefix_ + kPlacementKey, json(desired.placement).dump()}}});
}

void FleetStore::set_drain(const std::string& machine, std::optional<Drain> drain) {
  const std::string key = prefix_ + "live/drains/" + machine;
  client_.commit(drain ? EtcdTransaction{.puts = {{key, *drain == Drain::kForced ? "forced" : "safe"}}}
                       : EtcdTransaction{.deletes = {key}});
}

bool FleetStore::renew_lease() {
  if (lease_ != 0 && client_.renew_lease(lease_)) return true;
  lease_ = client_.grant_lease(lease_timeout_s_);
  return false;
}

void FleetStore::write_report(const std::string& machine, const MachineReport& report) {
  const std::string value = json(report).dump(-1, ' ', false, json::error_handler_t::replace);
  client_.commit({.puts = {{prefix_ + "live/machines/" + machine, value}}, .lease = lease_});
}

EtcdEntry FleetStore::read_entry(const std::string& key) { return client_.get_entries(prefix_ + key)[""]; }

// Returns the entry, whoever created it. Reading it back gives the right answer after a lost reply too.
EtcdEntry FleetStore::create_entry(const std::string& key, const std::string& value, EtcdLease lease) {
  if (EtcdEntry entry = read_entry(key); entry.revision != 0) return entry;
  client_.commit(
      {.expected_revisions = {{prefix_ + key, 0}}, .puts = {{prefix_ + key, value}}, .lease = lease});
  return read_entry(key);
}

std::optional<ControllerTerm> FleetStore::campaign(const std::string& machine) {
  const EtcdEntry entry = create_entry(kControllerKey, machine, lease_);
  if (entry.lease != lease_) return std::nullopt;
  return ControllerTerm{machine, entry.revision};
}

bool FleetStore::claim_bootstrap(MemberId member) {
  return create_entry(fmt::format("bootstraps/{}", member), claim_token_, 0).value == claim_token_;
}

}  // namespace ftnat
