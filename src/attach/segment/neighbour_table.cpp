#include "attach/segment/neighbour_table.h"

#include <algorithm>
#include <utility>

namespace ftnat::attach {

NeighbourTable::Lookup NeighbourTable::look_up(const port::NextHop& hop, MonotonicNs now) {
  if (const auto entry = entries_.find(hop); entry != entries_.end()) {
    entry->second.use_time = now;
    return {.mac = entry->second.mac};
  }
  if (const auto silent = silent_.find(hop); silent != silent_.end()) {
    SilentEntry& entry = silent->second;
    if (now <= entry.resolve_end_time) return {};
    entry.resolve_end_time = now + kResolveTimeoutNs;
    if (repeated_request_count_ == kMaxUnresolvedCount / 4) return {};
    ++repeated_request_count_;
    entry.request_time = now;
    return {.needs_request = true};
  }
  has_refused_request_ |= unresolved_.size() == kMaxUnresolvedCount;
  return {.needs_request = unresolved_.size() < kMaxUnresolvedCount && unresolved_.emplace(hop, now).second};
}

std::optional<port::VlanTags> NeighbourTable::find_vlan(Ipv4Address address) const {
  const auto end = entries_.upper_bound({address, {UINT32_MAX, UINT32_MAX}});
  const auto newest = std::ranges::max_element(entries_.lower_bound({address}), end, {},
                                               [](const auto& item) { return item.second.answer_time; });
  return newest == end ? std::nullopt : std::optional(newest->first.tags);
}

void NeighbourTable::expire_first_requests(MonotonicNs now) {
  if (now < next_expiry_time_) return;
  next_expiry_time_ = now + kFirstReplyTimeoutNs / 5;
  const std::size_t expired_count = std::erase_if(unresolved_, [&](const auto& item) {
    const MonotonicNs request_time = item.second;
    if (silent_.size() == kMaxEntryCount) return now - request_time > kResolveTimeoutNs;
    return now - request_time >= kFirstReplyTimeoutNs &&
           silent_.emplace(item.first, SilentEntry{request_time + kResolveTimeoutNs, request_time}).second;
  });
  if (expired_count != 0 && (std::exchange(has_refused_request_, false) || silent_.size() == kMaxEntryCount))
    ++version_;
}

void NeighbourTable::learn(const port::NextHop& hop, const port::MacAddress& mac, bool may_create,
                           MonotonicNs now) {
  if (const auto entry = entries_.find(hop); entry != entries_.end()) {
    entry->second.answer_time = now;
    if (std::exchange(entry->second.mac, mac) == mac) return;
    entry->second.next_share_time = 0;
    ++version_;
    return;
  }
  // Unrequested entries leave room for requested ones.
  const bool is_requested = unresolved_.erase(hop) + silent_.erase(hop) != 0;
  if (entries_.size() >= (is_requested ? kMaxEntryCount : may_create ? kMaxEntryCount / 2 : 0)) return;
  entries_.emplace(hop, Entry{mac, now, is_requested ? now : 0, now, now + kIdleTimeoutNs});
  ++version_;
}

std::vector<NeighbourTable::SharedEntry> NeighbourTable::take_entries_to_share(MonotonicNs now) {
  constexpr std::size_t kMaxSharedCount = 4096;
  std::vector<SharedEntry> shared_entries;
  for (auto& [hop, entry] : entries_) {
    if (now < entry.next_share_time || !entry.is_in_use(now)) continue;
    entry.next_share_time = now + kRefreshIntervalNs;
    shared_entries.emplace_back(hop, entry.mac);
    if (shared_entries.size() == kMaxSharedCount) break;
  }
  return shared_entries;
}

void NeighbourTable::repeat_shared_entries() {
  for (auto& [hop, entry] : entries_) entry.next_share_time = 0;
}

void NeighbourTable::add_shared_entry(const SharedEntry& shared, MonotonicNs now) {
  const auto& [hop, mac] = shared;
  const auto entry = entries_.find(hop);
  if (entry == entries_.end()) return learn(hop, mac, true, now);
  entry->second.expiry_time = now + kIdleTimeoutNs;
  // Either node may have the outdated address. So the entry is requested again as soon as it is used.
  if (entry->second.mac == mac) return;
  if (!entry->second.is_in_use(now)) learn(hop, mac, false, now);
  entry->second.answer_time = entry->second.request_time = now - 2 * kRefreshIntervalNs;
}

std::vector<port::NextHop> NeighbourTable::run_timers(MonotonicNs now) {
  expire_first_requests(now);
  repeated_request_count_ = 0;
  std::size_t expired_count = std::erase_if(entries_, [now](const auto& item) {
    return now > std::max(item.second.use_time + kIdleTimeoutNs, item.second.expiry_time);
  });
  std::erase_if(silent_, [now](const auto& item) {
    return item.second.resolve_end_time == 0 && now - item.second.request_time > kRefreshIntervalNs;
  });
  std::vector<decltype(silent_)::value_type*> retries;
  for (auto& item : silent_) {
    if (now <= item.second.resolve_end_time) {
      retries.push_back(&item);
    } else {
      expired_count += std::exchange(item.second.resolve_end_time, {}) != 0;
    }
  }
  if (expired_count != 0 || now >= next_invalidation_time_) {
    next_invalidation_time_ = now + kRefreshIntervalNs;
    ++version_;
  }
  std::vector<port::NextHop> requests;
  // Those that have waited longest.
  const std::size_t retry_count = std::min(retries.size(), kMaxUnresolvedCount);
  std::ranges::nth_element(retries, retries.begin() + retry_count, {},
                           [](const auto* item) { return item->second.request_time; });
  for (auto* item : std::span(retries).first(retry_count)) {
    item->second.request_time = now;
    requests.push_back(item->first);
  }
  for (auto& [hop, entry] : entries_) {
    const bool is_stale =
        entry.use_time - std::max(entry.answer_time, entry.request_time) > kRefreshIntervalNs;
    if (!is_stale || requests.size() >= 2 * kMaxUnresolvedCount) continue;
    entry.request_time = now;
    requests.push_back(hop);
  }
  return requests;
}

}  // namespace ftnat::attach
