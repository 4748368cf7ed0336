#include "nat/translate/fragment_cache.h"

#include <xxhash.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "packet/checksum.h"

namespace ftnat::nat {

bool FragmentCache::Datagram::add_range(packet::FragmentRange range, std::uint16_t stated_total_bytes) {
  if (total_bytes != 0 &&
      (stated_total_bytes != 0 ? stated_total_bytes != total_bytes : range.end >= total_bytes))
    return false;
  packet::FragmentRange* adjacent = nullptr;
  for (packet::FragmentRange& seen : std::span(ranges).first(range_count)) {
    if (range.begin < seen.end && (seen.begin < range.end || range.is_last)) return false;
    // Without total_bytes, no fragment so far was the last one.
    if (total_bytes == 0 && stated_total_bytes != 0 && seen.end >= stated_total_bytes) return false;
    if (range.begin == seen.end || range.end == seen.begin) adjacent = &seen;
  }
  if (adjacent != nullptr) {
    *adjacent = {std::min(adjacent->begin, range.begin), std::max(adjacent->end, range.end)};
  } else if (range_count < kMaxRangeCount) {
    ranges[range_count++] = range;
  } else {
    return false;
  }
  received_bytes += range.end - range.begin;
  if (stated_total_bytes != 0) total_bytes = stated_total_bytes;
  return true;
}

bool FragmentCache::Datagram::add_fragment(const Fragment& fragment) {
  if (!add_range(fragment.range, fragment.total_bytes)) {
    const auto seen = std::span(digests).first(std::min(fragment_count, kDigestCount));
    return std::ranges::find(seen, fragment.digest) != seen.end();
  }
  if (fragment_count == 0) has_only_duplicates = fragment.is_duplicate;
  digests[fragment_count++ % kDigestCount] = fragment.digest;
  sum = sum && fragment.sum ? std::optional(*sum + *fragment.sum) : std::nullopt;
  if (fragment.range.begin > 0) later_sum += fragment.sum.value_or(0);
  if (sum && received_bytes == total_bytes) return packet::fold_sum(*sum) == 0xFFFF;
  return fragment.is_duplicate || !has_only_duplicates;
}

bool FragmentCache::Datagram::is_verified_by(const Fragment& fragment) const {
  return sum && fragment.sum && received_bytes + fragment.range.end - fragment.range.begin == total_bytes &&
         packet::fold_sum(*sum + *fragment.sum) == 0xFFFF;
}

std::uint32_t FragmentCache::Datagram::count_bytes() const {
  return std::accumulate(peer_bytes.begin(), peer_bytes.end(), received_bytes);
}

bool FragmentCache::Datagram::is_intact() const {
  return count_bytes() == total_bytes && total_bytes >= first.min_total_bytes &&
         (!sum || packet::fold_sum(std::accumulate(peer_sums.begin(), peer_sums.end(), *sum)) == 0xFFFF);
}

bool FragmentCache::Arrival::is_close_to(Arrival earlier) const {
  const std::uint32_t max_distance =
      time_ms < earlier.time_ms + kReorderingTimeoutMs ? kMaxDistance : kMaxDistanceAfterReordering;
  return time_ms < earlier.time_ms + kTimeoutMs && host_pair_count - earlier.host_pair_count <= max_distance;
}

bool FragmentCache::Shard::record_digest(std::uint32_t digest, Arrival arrival) {
  // A match is rare, and a loop without an exit is vectorized.
  std::uint32_t match_count = 0;
  for (const std::uint32_t recent : recent_digests) match_count += recent == digest ? 1 : 0;
  bool is_recent = false;
  for (std::size_t index = 0; match_count > 0 && index < kDigestCount; ++index)
    is_recent |= recent_digests[index] == digest && arrival.is_close_to(recent_arrivals[index]);
  recent_digests[digest_count % kDigestCount] = digest;
  recent_arrivals[digest_count++ % kDigestCount] = arrival;
  return is_recent;
}

std::size_t FragmentCache::Shard::find_position(const packet::FlowKey& key) const {
  const auto used_slots = std::span(slots).first(used_count);
  return std::ranges::find(used_slots, key, &Slot::key) - used_slots.begin();
}

FragmentCache::Shard::Shard() {
  for (std::size_t index = 0; index < slots.size(); ++index) slots[index].datagram_index = index;
}

void FragmentCache::set_held_bytes(Shard& shard, std::size_t position, std::size_t size_bytes) {
  const std::size_t change = size_bytes - std::exchange(shard.get_datagram(position).held_bytes, size_bytes);
  if (change == 0) return;
  shard.held_bytes += change;
  held_bytes_ += change;
  usage_->add_bytes(shard.slots[position].account, static_cast<std::int32_t>(change));
}

std::size_t FragmentCache::remove_slot(Shard& shard, std::size_t position) {
  set_held_bytes(shard, position, 0);
  usage_->add_bytes(shard.slots[position].account, -FragmentUsage::kDatagramBytes);
  Datagram& datagram = shard.get_datagram(position);
  const std::size_t fragment_count = datagram.held.size();
  datagram = {};
  const auto slots = std::span(shard.slots).first(shard.used_count--);
  std::rotate(slots.begin() + position, slots.begin() + position + 1, slots.end());
  return fragment_count;
}

std::size_t FragmentCache::evict_datagram(Shard& shard, bool needs_bytes) {
  std::size_t victim = 0;
  int victim_rank = -1;
  for (std::size_t position = 0; position < shard.used_count; ++position) {
    if (needs_bytes && shard.get_datagram(position).held_bytes == 0) continue;
    const Slot& slot = shard.slots[position];
    if (const int rank = usage_->compute_eviction_rank(slot.account, slot.is_admitted); rank > victim_rank) {
      victim = position;
      victim_rank = rank;
    }
  }
  return remove_slot(shard, victim);
}

FragmentCache::FragmentCache(std::uint64_t seed, NodeIndex node_index, std::size_t shard_count)
    : seed_(seed),
      node_index_(node_index),
      shards_(shard_count),
      host_pair_counts_(shard_count * kHostPairCountersPerShard),
      identifications_(seed, node_index, shard_count * kOriginalIdentificationsPerShard) {}

std::uint64_t FragmentCache::hash_key(const packet::FlowKey& key) const {
  return XXH3_64bits_withSeed(&key, sizeof key, seed_);
}

std::atomic<std::uint32_t>& FragmentCache::get_host_pair_count(packet::FlowKey key) {
  key.local_port = key.remote_port = 0;
  return host_pair_counts_[hash_key(key) % host_pair_counts_.size()];
}

std::size_t FragmentCache::find_slot(Shard& shard, const packet::FlowKey& key, GroupTimeMs now_ms,
                                     Result& result) {
  while (shard.used_count > 0 && shard.slots[0].first_arrival.time_ms + kTimeoutMs <= now_ms)
    result.expired_count += remove_slot(shard, 0);
  return shard.find_position(key);
}

void FragmentCache::extract_idle_route(Shard& shard, std::size_t position, const Route& route,
                                       GroupTimeMs now_ms, Result& result) {
  const Slot& slot = shard.slots[position];
  const Datagram& datagram = shard.get_datagram(position);
  const Arrival arrival{now_ms, get_host_pair_count(slot.key).load(std::memory_order_relaxed)};
  if (arrival.is_close_to({datagram.route_time_ms, slot.first_arrival.host_pair_count})) {
    FragmentReport report = create_report(shard, position, route);
    report.flags |= FragmentReport::kIsIdleRoute;
    report.sent_ms = datagram.route_time_ms;
    for (const NodeIndex peer : {(node_index_ + 1) % kGroupSize, (node_index_ + 2) % kGroupSize}) {
      report.later_bytes = datagram.peer_bytes.at(peer);
      report.later_sum = datagram.peer_sums.at(peer);
      result.idle_reports.emplace_back(peer, report);
    }
  }
  remove_slot(shard, position);
}

std::size_t FragmentCache::insert_fragment(Shard& shard, std::size_t position, const packet::FlowKey& key,
                                           Fragment fragment, GroupTimeMs now_ms, Result& result) {
  auto& host_pair_count = get_host_pair_count(key);
  const Arrival arrival{now_ms, host_pair_count.load(std::memory_order_relaxed)};
  fragment.is_duplicate = shard.record_digest(fragment.digest, arrival);
  bool is_ambiguous = false;
  if (position < shard.used_count) {
    Datagram& datagram = shard.get_datagram(position);
    const Arrival first_arrival = shard.slots[position].first_arrival;
    if (arrival.is_close_to(first_arrival) && datagram.add_fragment(fragment)) return position;
    is_ambiguous = !datagram.route && !datagram.has_only_duplicates &&
                   now_ms < first_arrival.time_ms + kReorderingTimeoutMs;
    result.evicted_count += remove_slot(shard, position);
  }
  if (shard.used_count == kDatagramsPerShard) result.evicted_count += evict_datagram(shard, false);
  position = shard.used_count++;
  Slot& slot = shard.slots[position];
  host_pair_count.fetch_add(1, std::memory_order_relaxed);
  slot = {key, arrival, slot.datagram_index, usage_->find_account(key)};
  usage_->add_bytes(slot.account, FragmentUsage::kDatagramBytes);
  shard.get_datagram(position).is_ambiguous = is_ambiguous;
  shard.get_datagram(position).add_fragment(fragment);
  return position;
}

void FragmentCache::set_route(Shard& shard, std::size_t position, const Fragment& first, const Route& route,
                              GroupTimeMs time_ms) {
  Datagram& datagram = shard.get_datagram(position);
  datagram.route = route;
  datagram.first = first;
  datagram.route_time_ms = time_ms;
  shard.slots[position].is_admitted = route.drop_reason == packet::DropReason::kNone;
}

void FragmentCache::release_fragments(Shard& shard, std::size_t position, GroupTimeMs now_ms,
                                      Result& result) {
  Datagram& datagram = shard.get_datagram(position);
  result.flow_key = shard.slots[position].key;
  result.flow_key.local_port = datagram.first.local_port;
  result.flow_key.remote_port = datagram.first.remote_port;
  result.route_age_ms = now_ms - std::min(now_ms, datagram.route_time_ms);
  if (datagram.may_release_fragments()) {
    result.released.swap(datagram.held);
    set_held_bytes(shard, position, 0);
  }
  if (datagram.is_complete() || datagram.is_verified_by_peer)
    result.evicted_count += remove_slot(shard, position);
}

FragmentReport FragmentCache::create_report(Shard& shard, std::size_t position, const Route& route) const {
  const Slot& slot = shard.slots[position];
  const Datagram& datagram = shard.get_datagram(position);
  const Fragment& first = datagram.first;
  FragmentReport report{.key = slot.key,
                        .first_digest = first.digest,
                        .first_bytes = first.range.end,
                        .first_sum = first.sum.value_or(0),
                        .later_bytes = static_cast<std::uint16_t>(datagram.received_bytes - first.range.end),
                        .later_sum = packet::fold_sum(datagram.later_sum),
                        .total_bytes = static_cast<std::uint16_t>(datagram.total_bytes),
                        .local_port = first.local_port,
                        .remote_port = first.remote_port,
                        .min_total_bytes = first.min_total_bytes};
  report.set_route(route);
  if (first.sum) report.flags |= FragmentReport::kHasSum;
  if (datagram.is_complete()) {
    report.flags |= FragmentReport::kIsComplete;
    if (datagram.is_intact()) {
      report.verified_bytes = datagram.peer_bytes;
      report.verified_sums = datagram.peer_sums;
    }
  } else if (usage_->is_heavy_sender(slot.account)) {
    report.flags |= FragmentReport::kHasHeavySender;
  }
  return report;
}

std::optional<FragmentReport> FragmentCache::share_route(const packet::FlowKey& key) {
  Shard& shard = shards_[hash_key(key) % shards_.size()];
  const std::scoped_lock lock(shard.mutex);
  const std::size_t position = shard.find_position(key);
  if (position == shard.used_count || !shard.slots[position].is_admitted) return std::nullopt;
  Datagram& datagram = shard.get_datagram(position);
  if (std::exchange(datagram.is_shared, true) || !datagram.route) return std::nullopt;
  return create_report(shard, position, *datagram.route);
}

bool FragmentCache::has_passing_route(const Frame& frame, const packet::Packet& packet) {
  const packet::FlowKey key = packet::get_datagram_key(frame, packet);
  Shard& shard = shards_[hash_key(key) % shards_.size()];
  const std::scoped_lock lock(shard.mutex);
  const std::size_t position = shard.find_position(key);
  if (position == shard.used_count) return false;
  const std::optional<Route>& route = shard.get_datagram(position).route;
  return route && route->drop_reason == packet::DropReason::kNone;
}

FragmentCache::Result FragmentCache::add_report(NodeIndex peer, const FragmentReport& report,
                                                GroupTimeMs now_ms) {
  Fragment first{.range = {.end = report.first_bytes},
                 .digest = report.first_digest,
                 .total_bytes = report.total_bytes,
                 .min_total_bytes = report.min_total_bytes,
                 .local_port = report.local_port,
                 .remote_port = report.remote_port};
  if (report.has_flag(FragmentReport::kHasSum)) first.sum = report.first_sum;
  const Route route = report.get_route();
  Shard& shard = shards_[hash_key(report.key) % shards_.size()];
  Result result{.route = route};

  const std::scoped_lock lock(shard.mutex);
  std::size_t position = find_slot(shard, report.key, now_ms, result);
  const Datagram* cached = position < shard.used_count ? &shard.get_datagram(position) : nullptr;
  const bool is_idle_route = report.has_flag(FragmentReport::kIsIdleRoute);
  if (is_idle_route && (cached == nullptr || (cached->route ? cached->first.digest != first.digest
                                                            : !Datagram(*cached).add_fragment(first))))
    return result;
  if (cached != nullptr && cached->has_idle_route(now_ms) && cached->first.digest != first.digest) {
    remove_slot(shard, position);
    position = shard.used_count;
    cached = nullptr;
  }
  const bool has_route = cached != nullptr && cached->route;
  const bool has_same_route = has_route && cached->first.digest == first.digest;
  if (report.has_flag(FragmentReport::kIsComplete)) {
    // The third node's report of this datagram may still arrive, and then counts as a late duplicate.
    shard.record_digest(first.digest,
                        {now_ms, get_host_pair_count(report.key).load(std::memory_order_relaxed)});
    if (!has_same_route) return result;
    if (cached->held.empty()) {
      remove_slot(shard, position);
      return result;
    }
  }
  if (has_route && !has_same_route) {
    // Either datagram may be the newer one, so neither route is safe.
    result.evicted_count += remove_slot(shard, position);
    return result;
  }
  if (!has_route) {
    if (cached != nullptr && cached->is_ambiguous && !cached->is_verified_by(first)) return result;
    position = insert_fragment(shard, position, report.key, first, now_ms, result);
    set_route(shard, position, first, route, is_idle_route ? report.sent_ms : now_ms);
  }

  Datagram& datagram = shard.get_datagram(position);
  datagram.is_shared = true;
  if (!has_route || datagram.peer_route_end_ms) datagram.peer_route_end_ms = now_ms + kReportTimeoutMs;
  if (report.later_bytes > datagram.peer_bytes.at(peer)) {
    datagram.peer_bytes.at(peer) = report.later_bytes;
    datagram.peer_sums.at(peer) = report.later_sum;
  }
  if (datagram.total_bytes == 0) datagram.total_bytes = report.total_bytes;
  const std::uint32_t later_bytes = datagram.received_bytes - datagram.first.range.end;
  // The fragments that this node reported may have been replaced since, by as many bytes of another datagram.
  datagram.is_verified_by_peer = later_bytes != 0 && later_bytes == report.verified_bytes.at(node_index_) &&
                                 packet::fold_sum(datagram.later_sum) == report.verified_sums.at(node_index_);
  const bool is_awaited_by_both_peers =
      route.inbound && datagram.is_intact() && std::ranges::count(datagram.peer_bytes, 0) == 1;
  if ((!has_route && !datagram.held.empty()) || is_awaited_by_both_peers)
    result.report = create_report(shard, position, route);
  release_fragments(shard, position, now_ms, result);
  return result;
}

FragmentCache::Result FragmentCache::add_fragment(const Frame& frame, const packet::Packet& packet,
                                                  const std::optional<Route>& first_route,
                                                  GroupTimeMs now_ms) {
  const packet::FlowKey key = packet::get_datagram_key(frame, packet);
  const std::uint64_t key_hash = hash_key(key);
  Fragment fragment{.range = packet::get_fragment_range(frame, packet),
                    .sum = packet::sum_fragment(frame, packet),
                    .local_port = packet.flow.key.local_port,
                    .remote_port = packet.flow.key.remote_port};
  if (fragment.range.is_last) {
    fragment.total_bytes = fragment.range.end;
  } else if (first_route && key.protocol == packet::Protocol::kUdp) {
    fragment.min_total_bytes =
        std::max(fragment.range.end,
                 packet::load_be16(frame.data + packet.transport_offset + packet::kUdpLengthOffset));
    // UDP options may follow. But without a checksum, only the length tells two subscribers' datagrams apart.
    if (!fragment.sum && first_route->inbound) fragment.total_bytes = fragment.min_total_bytes;
  }
  fragment.digest = XXH3_64bits_withSeed(frame.data + packet.transport_offset, packet.get_transport_length(),
                                         key_hash + fragment.range.begin + fragment.range.is_last);
  Shard& shard = shards_[key_hash % shards_.size()];
  Result result;

  const std::scoped_lock lock(shard.mutex);
  std::size_t position = find_slot(shard, key, now_ms, result);
  if (position < shard.used_count && shard.get_datagram(position).has_idle_route(now_ms)) {
    if (const auto& route = shard.get_datagram(position).route; route && !first_route) {
      extract_idle_route(shard, position, *route, now_ms, result);
    } else {
      remove_slot(shard, position);
    }
    position = shard.used_count;
  }
  position = insert_fragment(shard, position, key, fragment, now_ms, result);
  Datagram& datagram = shard.get_datagram(position);
  if (first_route && datagram.route && datagram.route->drop_reason == packet::DropReason::kNone) {
    // A duplicate has its own verdict, but all fragments of a datagram leave with one identification.
    result.route = first_route;
    result.route->identification = datagram.route->identification;
    return result;
  }
  if (first_route) set_route(shard, position, fragment, *first_route, now_ms);
  if (first_route || datagram.may_release_fragments()) {
    result.route = datagram.route;
  } else {
    datagram.held.push_back(
        {packet, {frame.data, frame.data + packet.ip_offset + packet.ip_length}, frame.handle});
    set_held_bytes(shard, position,
                   datagram.held_bytes + sizeof(HeldFragment) + datagram.held.back().bytes.size());
  }
  if (datagram.peer_route_end_ms) datagram.peer_route_end_ms = now_ms + kReportTimeoutMs;
  if (datagram.is_shared && datagram.route) result.report = create_report(shard, position, *datagram.route);
  if (first_route && shard.slots[position].is_admitted && !datagram.is_complete())
    result.incomplete_key = key;
  release_fragments(shard, position, now_ms, result);
  while (shard.held_bytes > kHeldBytesPerShard && held_bytes_ > kUnpartitionedHeldBytes)
    result.evicted_count += evict_datagram(shard, true);
  return result;
}

std::size_t FragmentCache::clear() {
  std::size_t fragment_count = 0;
  for (Shard& shard : shards_) {
    const std::scoped_lock lock(shard.mutex);
    while (shard.used_count > 0) fragment_count += remove_slot(shard, shard.used_count - 1);
  }
  return fragment_count;
}

}  // namespace ftnat::nat
