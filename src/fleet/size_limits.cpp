#include "fleet/size_limits.h"

#include <fmt/format.h>

#include "base/errors.h"
#include "fleet/route_hook.h"

namespace ftnat::fleet {
namespace {

constexpr std::size_t kMaxArgumentBytes = (std::size_t{128} << 10) - 1;  // Linux's MAX_ARG_STRLEN.
constexpr MemberId kLargeMemberId = 999'999;

// Has at least the size of any placement of `fleet` without a move.
Placement make_largest_placement(const Fleet& fleet) {
  MemberPlacement member{.id = kLargeMemberId, .slot = kMaxSlotCount - 1};
  for (const auto& [name, machine] : fleet.machines) {
    if (name.size() > member.machine.size()) member.machine = name;
  }
  Placement placement;
  for (const auto& [name, shard] : fleet.shards) {
    placement.shards[name] = {
        .members = {member, member, member}, .group_id = UINT64_MAX, .poll_id = kLargeMemberId};
  }
  return placement;
}

void check_hook_argument(const Fleet& fleet, const std::string& shard, std::string_view key,
                         const std::vector<Ipv4Prefix>& prefixes) {
  const std::size_t byte_count = join_prefixes(prefixes).size();
  if (fleet.local.route_hook.empty() || byte_count <= kMaxArgumentBytes) return;
  throw InputError(
      fmt::format("{}: the {} of shard {} take {} bytes, and an argument of fleet.route_hook may have {}; "
                  "use fewer, larger prefixes",
                  fleet.path.string(), key, shard, byte_count, kMaxArgumentBytes));
}

}  // namespace

std::size_t get_plan_bytes(const Placement& placement, const AddressLedger& ledger) {
  return nlohmann::json(placement).dump().size() + nlohmann::json(ledger).dump().size();
}

std::size_t get_claim_bytes(const std::string& shard, const AddressSet& addresses) {
  const AddressClaim claim{shard, UINT64_MAX, kLargeMemberId, false, addresses, addresses};
  return nlohmann::json(std::pair(UINT64_MAX, claim)).dump().size() + 1;
}

void check_size_limits(const Fleet& fleet, const AddressLedger& ledger) {
  std::map<std::string, AddressClaim> claimed;  // By shard name, the union of its claims.
  for (const auto& [id, claim] : ledger.claims) {
    AddressClaim& sum = claimed[claim.shard];
    sum = {.held = sum.held | claim.held, .usable = sum.usable | claim.usable};
  }
  std::size_t new_claim_bytes = 0;
  for (const auto& [name, shard] : fleet.shards) {
    const AddressSet pool(shard.config.nat.external_prefixes);
    check_hook_argument(fleet, name, "nat.inside_prefixes", shard.config.nat.inside_prefixes);
    check_hook_argument(fleet, name, "nat.external_prefixes", shard.config.nat.external_prefixes);
    check_hook_argument(fleet, name, "active and draining prefixes",
                        (pool | claimed[name].held).get_prefixes());
    if (const AddressSet added = pool - claimed[name].usable; !added.is_empty())
      new_claim_bytes += get_claim_bytes(name, added);
  }
  // A fleet that is too large already must be able to shrink.
  if (new_claim_bytes == 0) return;
  AddressLedger next_ledger = ledger;
  for (const auto& [name, machine] : fleet.machines) next_ledger.voter_sets[UINT64_MAX].insert(name);
  const std::size_t byte_count =
      fleet.text.size() + get_plan_bytes(make_largest_placement(fleet), next_ledger) + new_claim_bytes;
  if (byte_count <= kMaxStoredBytes) return;
  throw InputError(fmt::format(
      "{}: the file, its placement and the ledger of its external prefixes take {} bytes in etcd, and the "
      "limit is {}; use fewer, larger prefixes{}",
      fleet.path.string(), byte_count, kMaxStoredBytes,
      ledger.claims.empty() ? "" : ", or add them once the removed ones have drained"));
}

}  // namespace ftnat::fleet
