#include "fleet/address_planner.h"

#include <fmt/format.h>

#include "fleet/member_pool.h"
#include "fleet/size_limits.h"

namespace ftnat::fleet {
namespace {

AddressSet get_file_addresses(const Fleet& fleet, const std::string& shard) {
  return AddressSet(fleet.shards.at(shard).config.nat.external_prefixes);
}

// Answers questions about state.ledger.
class LedgerView {
 public:
  explicit LedgerView(const FleetState& state) : state_(state), digest_(state.ledger.compute_digest()) {
    for (const auto& [id, claim] : state.ledger.claims)
      claims_[{claim.shard, claim.group_id}].push_back(&claim);
    has_majority_ = !state.ledger.voter_sets.empty();
    for (const auto& [id, machines] : state.ledger.voter_sets) {
      std::size_t voter_count = 0;
      std::size_t vote_count = 0;
      for (const std::string& machine : machines) {
        if (state.is_declared_dead(machine)) continue;
        ++voter_count;
        if (has_stored_ledger(machine)) {
          ++vote_count;
        } else {
          missing_voters_.insert(machine);
        }
      }
      has_majority_ = has_majority_ && (voter_count == 0 || 2 * vote_count > voter_count);
    }
  }

  // Whether a majority of each voter set has stored this ledger.
  [[nodiscard]] bool has_majority() const { return has_majority_; }
  [[nodiscard]] const std::set<std::string>& get_missing_voters() const { return missing_voters_; }

  // The shard's group, or a value that no claim has if the shard is not placed.
  [[nodiscard]] GroupId get_group_id(const std::string& shard) const {
    const auto placed = state_.placement.shards.find(shard);
    return placed != state_.placement.shards.end() ? placed->second.group_id : UINT64_MAX;
  }
  [[nodiscard]] bool is_placed(const AddressClaim& claim) const {
    return get_group_id(claim.shard) == claim.group_id;
  }

  [[nodiscard]] std::span<const AddressClaim* const> get_claims(const std::string& shard) const {
    const auto claims = claims_.find({shard, get_group_id(shard)});
    return claims != claims_.end() ? std::span(claims->second) : std::span<const AddressClaim* const>();
  }

  [[nodiscard]] AddressSet get_granted_addresses(const std::string& shard) const {
    AddressSet granted;
    for (const AddressClaim* claim : get_claims(shard)) {
      if (claim->is_granted) granted = granted | claim->usable;
    }
    return granted;
  }

  // The groups of one name share a key, so a new one could take an old member for its peer.
  [[nodiscard]] bool has_earlier_group(const std::string& shard) const {
    const auto claims = claims_.lower_bound({shard, 0});
    return claims != claims_.end() && claims->first.first == shard &&
           !state_.placement.shards.contains(shard);
  }

  // A claim of another group than the shard's that holds one of `addresses`, or null.
  [[nodiscard]] const AddressClaim* find_conflict(const std::string& shard,
                                                  const AddressSet& addresses) const {
    const GroupId group_id = get_group_id(shard);
    for (const auto& [id, claim] : state_.ledger.claims) {
      if (!claim.is_of_group(shard, group_id) && claim.held.overlaps(addresses)) return &claim;
    }
    return nullptr;
  }

  // The whole prefixes of `addresses` that no other group holds a part of.
  [[nodiscard]] AddressSet select_free_prefixes(const std::string& shard, const AddressSet& addresses,
                                                std::vector<Ipv4Prefix> prefixes) const {
    if (addresses.is_empty() || !find_conflict(shard, addresses)) return addresses;
    std::erase_if(prefixes,
                  [&](const Ipv4Prefix& prefix) { return find_conflict(shard, AddressSet({prefix})); });
    return addresses & AddressSet(prefixes);
  }

  // A plan that etcd refuses as too large would stop every shard's repairs.
  [[nodiscard]] bool has_space_for(std::size_t claim_bytes) const {
    if (!plan_bytes_) plan_bytes_ = get_plan_bytes(state_.placement, state_.ledger);
    return *plan_bytes_ + claim_bytes <= kMaxStoredBytes;
  }

  // Whether every machine has stored this ledger, and none runs a member that `is_counted` selects.
  [[nodiscard]] bool is_absent_everywhere(
      const std::function<bool(const std::string& shard, const MemberReport&)>& is_counted) const {
    for (const auto& [machine, report] : state_.reports) {
      for (const auto& [shard, member] : report) {
        if (is_counted(shard, member)) return false;
      }
    }
    return has_majority_ && missing_voters_.empty();
  }

  // The addresses that the claim's group still has in its pool. Empty unless the reports prove that no member
  // can add one that the claim no longer allows, or bring one back through a recovery.
  [[nodiscard]] std::optional<AddressSet> find_final_pool(const AddressClaim& claim) const {
    if (!is_placed(claim)) {
      const bool has_stopped =
          is_absent_everywhere([&](const std::string& shard, const MemberReport& member) {
            return claim.is_of_group(shard, member.group_id);
          });
      return has_stopped ? std::optional(AddressSet()) : std::nullopt;
    }
    const ShardPlacement& placement = state_.placement.shards.at(claim.shard);
    const MemberId generation = placement.get_generation();
    const ShardHealth health = get_shard_health(state_, claim.shard);
    // The old member of a move has an old pool, and may return.
    if (generation < claim.generation || placement.move.has_started() || !health.primary) return std::nullopt;
    const BatchIndex policy_batch = health.reports[*health.primary]->synced_policy_batch;
    // With one epoch in all reports, no member can have served between the primary's report and its own.
    for (NodeIndex index = 0; index < kGroupSize; ++index) {
      if (state_.is_declared_dead(placement.members[index].machine)) continue;
      const MemberReport* report = health.reports[index];
      if (!report || report->generation != generation || report->epoch != health.epoch ||
          report->ledger_digest != digest_ || policy_batch == 0 ||
          report->synced_policy_batch != policy_batch) {
        return std::nullopt;
      }
    }
    return health.find_pool();
  }

 private:
  [[nodiscard]] bool has_stored_ledger(const std::string& machine) const {
    const auto digest = state_.ledger_digests.find(machine);
    return digest != state_.ledger_digests.end() && digest->second == digest_;
  }

  const FleetState& state_;
  const std::string digest_;
  std::map<std::pair<std::string, GroupId>, std::vector<const AddressClaim*>> claims_;
  bool has_majority_ = false;
  std::set<std::string> missing_voters_;
  mutable std::optional<std::size_t> plan_bytes_;
};

// Decides from state.ledger, which is what the machines have confirmed, and changes a copy.
class AddressPlanner {
 public:
  AddressPlanner(const Fleet& fleet, const FleetState& state,
                 const std::function<LedgerEntryId()>& generate_id,
                 const std::set<LedgerEntryId>& rested_claims)
      : fleet_(fleet),
        state_(state),
        generate_id_(generate_id),
        rested_claims_(rested_claims),
        view_(state),
        next_(state.ledger) {}

  AddressLedger plan() {
    update_voter_sets();
    if (!state_.ledger.is_complete) {
      import_pools();
      return next_;
    }
    for (const auto& [id, claim] : state_.ledger.claims) {
      if (claim.is_resting()) {
        if (rested_claims_.contains(id)) next_.close_entry(id);
        continue;
      }
      AddressClaim& next_claim = next_.claims.at(id);
      revoke_addresses(next_claim);
      grant_claim(next_claim);
      next_claim.held = claim.held - find_released_addresses(claim);
      if (!next_claim.held.is_empty()) continue;
      next_.close_entry(id);
      if (must_rest(claim)) next_.claims[generate_id_()] = {.held = claim.held};
    }
    for (const auto& [name, shard] : state_.placement.shards) {
      if (!fleet_.shards.contains(name)) continue;
      hold_recovered_addresses(name);
      claim_new_addresses(name);
    }
    return next_;
  }

 private:
  void update_voter_sets() {
    std::set<std::string> machines;
    for (const auto& [name, machine] : fleet_.machines) machines.insert(name);
    const auto& voter_sets = state_.ledger.voter_sets;
    const auto current =
        std::ranges::find_if(voter_sets, [&](const auto& set) { return set.second == machines; });
    if (current == voter_sets.end()) {
      next_.voter_sets[generate_id_()] = machines;
      return;
    }
    // A removed group may still run on a removed machine.
    const bool is_group_stopping = std::ranges::any_of(state_.ledger.claims, [&](const auto& entry) {
      return !entry.second.is_resting() && is_of_removed_group(entry.second);
    });
    if (!view_.has_majority() || is_group_stopping) return;
    for (const auto& [id, voters] : voter_sets) {
      if (id != current->first) next_.close_entry(id);
    }
  }

  [[nodiscard]] bool is_of_removed_group(const AddressClaim& claim) const {
    return !view_.is_placed(claim) || !fleet_.shards.contains(claim.shard);
  }

  // An agent of release 0.5.0 would enter a resting claim in the ShardCatalog.
  [[nodiscard]] bool must_rest(const AddressClaim& claim) const {
    return claim.is_granted && is_of_removed_group(claim) && get_rest_duration_ns(fleet_) != 0 &&
           std::ranges::none_of(state_.releases,
                                [](const auto& entry) { return entry.second.newest_level == 0; });
  }

  AddressClaim& add_claim(const std::string& shard, const AddressSet& addresses) {
    const ShardPlacement& placement = state_.placement.shards.at(shard);
    return next_.claims[generate_id_()] = {.shard = shard,
                                           .group_id = placement.group_id,
                                           .generation = placement.get_generation(),
                                           .held = addresses,
                                           .usable = addresses};
  }

  // Groups that are older than the ledger get claims for what they already use.
  void import_pools() {
    bool has_all_pools = true;
    for (const auto& [name, shard] : state_.placement.shards) {
      if (shard.group_id != 0 || !view_.get_claims(name).empty()) continue;
      has_all_pools = false;
      if (const auto pool = get_shard_health(state_, name).find_pool()) add_claim(name, *pool);
    }
    if (!view_.has_majority()) return;
    for (const auto& [id, claim] : state_.ledger.claims) next_.claims.at(id).is_granted = true;
    const auto is_unplaced = [&](const std::string& shard, const MemberReport& /*member*/) {
      return !state_.placement.shards.contains(shard);
    };
    next_.is_complete =
        has_all_pools && (state_.placement.last_member_id == 0 || view_.is_absent_everywhere(is_unplaced));
  }

  void revoke_addresses(AddressClaim& claim) const {
    if (is_of_removed_group(claim)) {
      claim.usable = {};
      return;
    }
    const nat::NatSettings& settings = fleet_.shards.at(claim.shard).config.nat;
    if (!claim.is_granted || !awaits_pool_addresses(settings, view_.get_granted_addresses(claim.shard)))
      claim.usable = claim.usable & get_file_addresses(fleet_, claim.shard);
  }

  void grant_claim(AddressClaim& claim) const {
    if (claim.is_granted || claim.usable.is_empty()) return;
    claim.is_granted = view_.has_majority() && !view_.find_conflict(claim.shard, claim.usable);
  }

  [[nodiscard]] AddressSet find_released_addresses(const AddressClaim& claim) const {
    const AddressSet revoked = claim.held - claim.usable;
    const std::optional<AddressSet> pool = revoked.is_empty() ? std::nullopt : view_.find_final_pool(claim);
    if (!pool) return {};
    const AddressSet retired = revoked - *pool;
    // Every agent reads each change, so addresses that drain one by one are released together if possible.
    const bool is_needed = retired == revoked || std::ranges::any_of(fleet_.shards, [&](const auto& entry) {
                             return retired.overlaps(get_file_addresses(fleet_, entry.first));
                           });
    return is_needed ? retired : AddressSet();
  }

  // A recovery from a backup can bring back released addresses. No other group gets them until they have
  // drained again. If one has them already, the primary's agent ends their connections instead.
  void hold_recovered_addresses(const std::string& shard) {
    AddressSet addresses = get_shard_health(state_, shard).find_pool().value_or(AddressSet());
    for (const AddressClaim* claim : view_.get_claims(shard)) addresses = addresses - claim->held;
    if (addresses.is_empty()) return;
    addresses = addresses - find_foreign_addresses(next_, shard, view_.get_group_id(shard), addresses);
    if (!addresses.is_empty()) add_claim(shard, addresses).usable = {};
  }

  void claim_new_addresses(const std::string& shard) {
    const ShardHealth health = get_shard_health(state_, shard);
    const std::optional<AddressSet> pool = health.find_pool();
    AddressSet missing = get_file_addresses(fleet_, shard);
    for (const AddressClaim* claim : view_.get_claims(shard)) {
      const bool is_primary_too_new = pool && health.reports[*health.primary]->id > claim->generation;
      missing = missing - (is_primary_too_new ? claim->usable & *pool : claim->usable);
    }
    missing =
        view_.select_free_prefixes(shard, missing, fleet_.shards.at(shard).config.nat.external_prefixes);
    if (missing.is_empty()) return;
    const std::size_t claim_bytes = get_claim_bytes(shard, missing);
    if (!view_.has_space_for(new_claim_bytes_ + claim_bytes)) return;
    new_claim_bytes_ += claim_bytes;
    add_claim(shard, missing);
  }

  const Fleet& fleet_;
  const FleetState& state_;
  const std::function<LedgerEntryId()>& generate_id_;
  const std::set<LedgerEntryId>& rested_claims_;
  const LedgerView view_;
  AddressLedger next_;
  std::size_t new_claim_bytes_ = 0;
};

std::string describe_missing_voters(const LedgerView& view) {
  constexpr std::size_t kMaxNameCount = 8;
  std::vector<std::string> names(view.get_missing_voters().begin(), view.get_missing_voters().end());
  if (names.empty()) return "";
  if (names.size() > kMaxNameCount) {
    names.resize(kMaxNameCount);
    names.emplace_back("...");
  }
  return fmt::format(" (no confirmation from {})", fmt::join(names, ", "));
}

std::string explain_wait(const FleetState& state, const LedgerView& view, const std::string& shard,
                         const AddressSet& missing) {
  if (view.has_majority() && !state.ledger.is_complete) {
    return "every shard and machine has reported its addresses" + describe_missing_voters(view);
  }
  if (view.has_earlier_group(shard))
    return fmt::format("the removed shard {} has stopped on every machine{}", shard,
                       describe_missing_voters(view));
  const AddressClaim* conflict = view.find_conflict(shard, missing);
  if (!conflict && view.has_majority() && !view.has_space_for(get_claim_bytes(shard, missing)))
    return "the ledger has space for it; `ftnat fleet check` gives the limit";
  if (!conflict) return "a majority of the machines has stored its claim" + describe_missing_voters(view);
  if (conflict->is_resting()) return "the ports of its removed shard have rested for port_block_quarantine";
  if (view.is_placed(*conflict)) return fmt::format("shard {} has retired it", conflict->shard);
  return fmt::format("the removed shard {} has stopped on every machine{}", conflict->shard,
                     describe_missing_voters(view));
}

}  // namespace

MonotonicNs get_rest_duration_ns(const Fleet& fleet) {
  std::uint32_t duration_ms = fleet.shards.empty() ? nat::Timeouts().port_block_quarantine_ms : 0;
  for (const auto& [name, shard] : fleet.shards)
    duration_ms = std::max(duration_ms, shard.config.nat.timeouts.port_block_quarantine_ms);
  return convert_ms_to_ns(duration_ms);
}

AddressLedger plan_addresses(const Fleet& fleet, const FleetState& state,
                             const std::function<LedgerEntryId()>& generate_id,
                             const std::set<LedgerEntryId>& rested_claims) {
  return AddressPlanner(fleet, state, generate_id, rested_claims).plan();
}

std::set<std::string> find_blocked_shards(const Fleet& fleet, const FleetState& state) {
  const LedgerView view(state);
  std::set<std::string> shards;
  for (const auto& [name, shard] : fleet.shards) {
    if (state.placement.shards.contains(name)) continue;
    const std::vector<Ipv4Prefix>& prefixes = shard.config.nat.external_prefixes;
    if (!view.has_majority() || !state.ledger.is_complete || view.has_earlier_group(name) ||
        view.select_free_prefixes(name, AddressSet(prefixes), prefixes).is_empty()) {
      shards.insert(name);
    }
  }
  return shards;
}

std::map<std::string, std::string> explain_missing_addresses(const Fleet& fleet, const FleetState& state) {
  const LedgerView view(state);
  const std::set<std::string> blocked_shards = find_blocked_shards(fleet, state);
  std::map<std::string, std::string> reasons;
  for (const auto& [name, shard] : fleet.shards) {
    if (!state.placement.shards.contains(name) && !blocked_shards.contains(name)) continue;
    // Such a group uses its addresses already, and nothing is known about them yet.
    if (view.get_group_id(name) == 0 && !state.ledger.is_complete &&
        view.get_granted_addresses(name).is_empty())
      continue;
    const AddressSet missing = get_file_addresses(fleet, name) - view.get_granted_addresses(name);
    if (missing.is_empty()) continue;
    reasons[name] = fmt::format("{:.1000} is not used until {}", to_string(missing),
                                explain_wait(state, view, name, missing));
  }
  return reasons;
}

}  // namespace ftnat::fleet
