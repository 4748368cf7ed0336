#include "transfer/index_checker.h"

#include <fmt/format.h>

#include "nat/records.h"
#include "nat/state/usage_check.h"

namespace ftnat::transfer {

std::optional<std::uint32_t> IndexChecker::check_connections(const nat::Policy& policy, std::uint32_t first,
                                                             std::uint32_t end, BatchIndex cut) const {
  constexpr std::uint32_t kPrefetchDistance = 8;
  end = std::min(end, rows_.get_connection_end_slot());
  // A row with another subscriber is left to the comparison.
  const auto is_checked = [&](const nat::ConnectionTable::Version& version) {
    return version.batch <= cut && version.row.protocol != packet::Protocol::kNone &&
           version.row.subscriber < policy.get_numbering().get_count();
  };
  for (std::uint32_t slot = std::max(first, 1U); slot < end; ++slot) {
    // A worker that needs the subscriber's lock then waits for few cache misses.
    if (const auto next = rows_.connections.load(std::min(slot + kPrefetchDistance, end - 1));
        is_checked(next)) {
      prefetch_for_read(rows_.subscribers.locate(next.row.subscriber));
      prefetch_for_read(rows_.mappings.locate(rows_.mappings.get_home(nat::get_mapping_key(next.row))));
      for (const Side side : {Side::kInside, Side::kOutside})
        prefetch_for_read(rows_.flow_index.locate(rows_.flow_index.compute_hash(next.row.get_key(side))));
    }
    const auto version = rows_.connections.load(slot);
    if (!is_checked(version)) continue;
    const std::unique_lock lock(rows_.subscribers.get_derived(version.row.subscriber).lock, std::try_to_lock);
    if (!lock) continue;
    bool is_valid = rows_.has_index_entries(policy, slot, version.row);
    if (is_valid && version.row.has_flag(nat::Connection::kExtended)) {
      // Only tried, since its other holders take a subscriber's lock second.
      const std::unique_lock bindings_lock(rows_.bindings.lock, std::try_to_lock);
      is_valid = !bindings_lock || nat::has_host_entry(rows_, policy, version.row);
    }
    if (!is_valid && rows_.connections.get_batch(slot) == version.batch) return slot;
  }
  return std::nullopt;
}

std::optional<std::uint32_t> IndexChecker::check_subscribers(const nat::Policy& policy, std::uint32_t first,
                                                             std::uint32_t end, BatchIndex cut) const {
  for (std::uint32_t index = first; index < std::min(end, policy.get_numbering().get_count()); ++index) {
    // A lock would commit the page of an address that was never used.
    if (rows_.subscribers.get_batch(index) == 0) continue;
    const std::unique_lock lock(rows_.subscribers.get_derived(index).lock, std::try_to_lock);
    if (!lock) continue;
    if (!nat::has_consistent_usage(rows_, policy, index)) return index;
    const std::uint32_t slot = policy.find_prefix_slot(index);
    if (slot == nat::kNoSlot || slot >= policy.get_prefix_end_slot() ||
        rows_.bindings.prefixes.get_batch(slot) > cut)
      continue;
    const std::unique_lock bindings_lock(rows_.bindings.lock, std::try_to_lock);
    if (bindings_lock && !nat::has_prefix_entry(rows_, policy, index)) return index;
  }
  return std::nullopt;
}

std::optional<std::uint32_t> IndexChecker::check_items(Kind kind, const nat::Policy& policy,
                                                       std::uint32_t first, std::uint32_t end,
                                                       BatchIndex cut) const {
  if (kind == Kind::kCounter) return check_counters(first, end);
  return kind == Kind::kSubscriber ? check_subscribers(policy, first, end, cut)
                                   : check_connections(policy, first, end, cut);
}

std::optional<std::uint32_t> IndexChecker::check_counters(std::size_t first, std::size_t end) const {
  for (std::size_t index = first; index < std::min(end, rows_.counters.get_slot_count()); ++index) {
    if (!rows_.counters.has_valid_parity(index)) return index;
  }
  return std::nullopt;
}

std::optional<std::string> IndexChecker::check_range(const DigestRequest& range, std::uint64_t pass_count) {
  const replica::StateIdentity identity = follower_.state.get_identity();
  const BatchIndex cut = reader_.find_cut();
  const std::shared_ptr<const nat::Policy> policy = rows_.share_policy();
  if (suspect_ && suspect_->log_id != identity.log_id) suspect_.reset();
  if (cut == 0 || !policy || (suspect_ && cut <= suspect_->cut)) return std::nullopt;
  const std::optional<Suspect> suspect = std::exchange(suspect_, std::nullopt);
  bool is_confirmed = false;
  follower_.state.read_rows(identity, [&] {
    is_confirmed =
        suspect && check_items(suspect->kind, *policy, suspect->index, suspect->index + 1, suspect->cut);
    const auto check = [&](Kind kind, std::uint32_t first, std::uint32_t end) {
      // The next cut must follow whatever was running during this check.
      if (const auto index = check_items(kind, *policy, first, end, cut))
        suspect_ = {kind, *index, std::max(cut, reader_.find_cut()), identity.log_id};
    };
    if (range.slot_count == 0) return;
    const std::uint32_t end_slot = range.first_slot + range.slot_count;
    const std::uint32_t part_count = (range.slot_count - 1) / kMaxCheckedSlotCount + 1;
    const std::uint32_t first = range.first_slot + pass_count % part_count * kMaxCheckedSlotCount;
    const std::uint32_t end = std::min(first + kMaxCheckedSlotCount, end_slot);
    if (range.table_index == nat::kConnectionTable) check(Kind::kConnection, first, end);
    if (range.table_index != nat::kSubscriberTable) return;
    check(Kind::kSubscriber, first, end);
    check(Kind::kCounter,
          range.first_slot == 0 ? 0 : nat::get_traffic_counter(range.first_slot, Side::kInside),
          nat::get_traffic_counter(end_slot, Side::kInside));
  });
  if (!is_confirmed || !suspect || reader_.find_cut() == 0) return std::nullopt;
  if (suspect->kind == Kind::kCounter) return fmt::format("counter {} has the wrong parity", suspect->index);
  return fmt::format("row {} of the {} differs from the indexes or the counts", suspect->index,
                     suspect->kind == Kind::kSubscriber ? "subscribers" : "connections");
}

}  // namespace ftnat::transfer
