#include "attach/segment/neighbour_table.h"

#include <utility>

namespace ftnat::attach {

NeighbourTable::Lookup NeighbourTable::look_up(const port::NextHop& hop, MonotonicNs now) {
  if (const auto entry = entries_.find(hop); entry != entries_.end()) {
    entry->second.use_time = now;
    return {.mac = entry->second.mac};
  }
  return {.needs_request = unresolved_.size() < kMaxUnresolvedCount && unresolved_.emplace(hop, now).second};
}

void NeighbourTable::learn(const port::NextHop& hop, const port::MacAddress& mac, bool may_create,
                           MonotonicNs now) {
  if (const auto entry = entries_.find(hop); entry != entries_.end()) {
    entry->second.answer_time = now;
    if (std::exchange(entry->second.mac, mac) != mac) ++version_;
    return;
  }
  // Unrequested entries leave room for requested ones.
  const bool is_requested = unresolved_.erase(hop) != 0;
  if (entries_.size() >= (is_requested ? kMaxEntryCount : may_create ? kMaxEntryCount / 2 : 0)) return;
  entries_.emplace(hop, Entry{mac, now, now, now});
  ++version_;
}

std::vector<port::NextHop> NeighbourTable::run_timers(MonotonicNs now) {
  const std::size_t expired_count =
      std::erase_if(unresolved_, [now](const auto& item) { return now - item.second > kResolveTimeoutNs; }) +
      std::erase_if(entries_,
                    [now](const auto& item) { return now - item.second.use_time > kIdleTimeoutNs; });
  if (expired_count != 0 || now >= next_invalidation_time_) {
    next_invalidation_time_ = now + kRefreshIntervalNs;
    ++version_;
  }
  std::vector<port::NextHop> requests;
  requests.reserve(unresolved_.size());
  for (const auto& [hop, request_time] : unresolved_) requests.push_back(hop);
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
