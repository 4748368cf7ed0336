#include "datapath/drop_table.h"

namespace ftnat::datapath {
namespace {

bool has_same_key(const DropEntry& left, const DropEntry& right) {
  return left.address == right.address && left.reason == right.reason && left.is_inbound == right.is_inbound;
}

}  // namespace

std::uint32_t hash_rule_name(const nat::FirewallRule& rule) { return std::hash<std::string>()(rule.name); }

DropTable::DropTable(std::size_t entry_count, std::uint64_t hash_key)
    : hash_(std::mt19937_64(hash_key)), sets_(entry_count / Set().entries.size()) {
  sets_.prefault();
}

DropTable::Set& DropTable::find_set(nat::SubscriberId address, packet::DropReason reason,
                                    bool is_inbound) const {
  const std::uint64_t hash = hash_(address.value, 2 * static_cast<unsigned>(reason) + unsigned{is_inbound});
  return sets_[reduce_hash(hash, sets_.size())];
}

void DropTable::add_drop(const DropEntry& drop) {
  constexpr int kMaxAttemptCount = 256;
  Set& set = find_set(drop.address, drop.reason, drop.is_inbound);
  for (int attempt = 0; !set.lock.try_lock(); _mm_pause()) {
    if (++attempt == kMaxAttemptCount) return;
  }
  const std::lock_guard guard(set.lock, std::adopt_lock);
  for (DropEntry& entry : set.entries) {
    if (!has_same_key(entry, drop)) continue;
    const DropEntry earlier = std::exchange(entry, drop);
    entry.packet_count += earlier.packet_count;
    entry.first_ns = earlier.first_ns;
    entry.is_estimate |= earlier.is_estimate;
    return;
  }
  const auto get_rank = [this](const DropEntry& entry) {
    return std::tuple(entry.packet_count != 0, ~get_entry_count(entry).load(std::memory_order_relaxed),
                      entry.last_ns);
  };
  DropEntry& replaced = *std::ranges::min_element(set.entries, {}, get_rank);
  if (replaced.reason != drop.reason) {
    if (replaced.packet_count != 0) {
      if (std::get<1>(get_rank(replaced)) > std::get<1>(get_rank(drop))) return;
      get_entry_count(replaced).fetch_sub(1, std::memory_order_relaxed);
    }
    get_entry_count(drop).fetch_add(1, std::memory_order_relaxed);
  }
  replaced = drop;
}

decltype(DropTable::Set::entries) DropTable::copy_entries(Set& set) {
  const std::lock_guard guard(set.lock);
  return set.entries;
}

std::vector<DropEntry> DropTable::find_entries(nat::SubscriberId address) const {
  std::vector<DropEntry> entries;
  for (std::size_t reason = 1; reason < packet::kDropReasonCount; ++reason) {
    for (const bool is_inbound : {false, true}) {
      const DropEntry key{
          .address = address, .reason = static_cast<packet::DropReason>(reason), .is_inbound = is_inbound};
      for (const DropEntry& entry : copy_entries(find_set(address, key.reason, is_inbound))) {
        if (has_same_key(entry, key)) entries.push_back(entry);
      }
    }
  }
  return entries;
}

void DropTable::visit_entries(const std::function<void(const DropEntry&)>& visit) const {
  for (std::size_t index = 0; index < sets_.size(); ++index) {
    for (const DropEntry& entry : copy_entries(sets_[index])) {
      if (entry.packet_count != 0) visit(entry);
    }
  }
}

}  // namespace ftnat::datapath
