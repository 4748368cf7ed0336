#include "nat/translate/fragment_cache.h"

#include <xxhash.h>

#include <algorithm>
#include <utility>

#include "packet/checksum.h"

namespace ftnat::nat {

bool FragmentCache::Datagram::add_range(packet::FragmentRange range) {
  if (total_bytes != 0 && range.end > total_bytes) return false;
  packet::FragmentRange* adjacent = nullptr;
  for (packet::FragmentRange& seen : std::span(ranges).first(range_count)) {
    if (range.begin < seen.end && (seen.begin < range.end || range.is_last)) return false;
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
  if (range.is_last) total_bytes = range.end;
  return true;
}

bool FragmentCache::Datagram::add_fragment(const Fragment& fragment) {
  if (!add_range(fragment.range)) {
    const auto seen = std::span(digests).first(std::min(fragment_count, kDigestCount));
    return std::ranges::find(seen, fragment.digest) != seen.end();
  }
  if (fragment_count == 0) has_only_duplicates = fragment.is_duplicate;
  digests[fragment_count++ % kDigestCount] = fragment.digest;
  sum = sum && fragment.sum ? std::optional(*sum + *fragment.sum) : std::nullopt;
  if (sum && received_bytes == total_bytes) return packet::fold_sum(*sum) == 0xFFFF;
  return fragment.is_duplicate || !has_only_duplicates;
}

bool FragmentCache::Arrival::is_close_to(Arrival earlier) const {
  const std::uint32_t max_distance =
      time_ms < earlier.time_ms + kReorderingTimeoutMs ? kMaxDistance : kMaxDistanceAfterReordering;
  return time_ms < earlier.time_ms + kTimeoutMs && host_pair_count - earlier.host_pair_count <= max_distance;
}

bool FragmentCache::Shard::record_digest(std::uint32_t digest, Arrival arrival) {
  const bool is_recent = std::ranges::any_of(recent_digests, [&](const auto& recent) {
    return recent.first == digest && arrival.is_close_to(recent.second);
  });
  recent_digests[digest_count++ % kDigestCount] = {digest, arrival};
  return is_recent;
}

FragmentCache::Shard::Shard() {
  for (std::size_t index = 0; index < slots.size(); ++index) slots[index].datagram_index = index;
}

void FragmentCache::set_held_bytes(Shard& shard, std::size_t position, std::size_t size_bytes) {
  const std::size_t change = size_bytes - std::exchange(shard.get_datagram(position).held_bytes, size_bytes);
  shard.held_bytes += change;
  if (change != 0) usage_->add_bytes(shard.slots[position].account, static_cast<std::int32_t>(change));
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
      shards_(shard_count),
      host_pair_counts_(shard_count * kHostPairCountersPerShard),
      identifications_(seed, node_index, shard_count * kOriginalIdentificationsPerShard) {}

FragmentCache::Result FragmentCache::add_fragment(const Frame& frame, const packet::Packet& packet,
                                                  const std::optional<Route>& first_route,
                                                  GroupTimeMs now_ms) {
  packet::FlowKey key = packet.flow.key;
  key.local_port = key.remote_port = 0;
  auto& host_pair_count =
      host_pair_counts_[XXH3_64bits_withSeed(&key, sizeof key, seed_) % host_pair_counts_.size()];
  key.local_port = packet::load_be16(frame.data + packet.ip_offset + packet::kIpIdentificationOffset);
  const std::uint64_t key_hash = XXH3_64bits_withSeed(&key, sizeof key, seed_);
  Fragment fragment{.range = packet::get_fragment_range(frame, packet),
                    .sum = packet::sum_fragment(frame, packet)};
  fragment.digest = XXH3_64bits_withSeed(frame.data + packet.transport_offset, packet.get_transport_length(),
                                         key_hash + fragment.range.begin + fragment.range.is_last);
  Shard& shard = shards_[key_hash % shards_.size()];
  Result result;

  const std::scoped_lock lock(shard.mutex);
  const Arrival arrival{now_ms, host_pair_count.load(std::memory_order_relaxed)};
  fragment.is_duplicate = shard.record_digest(fragment.digest, arrival);
  while (shard.used_count > 0 && shard.slots[0].first_arrival.time_ms + kTimeoutMs <= now_ms)
    result.expired_count += remove_slot(shard, 0);
  const auto used_slots = std::span(shard.slots).first(shard.used_count);
  std::size_t position = std::ranges::find(used_slots, key, &Slot::key) - used_slots.begin();
  if (position < shard.used_count && (!arrival.is_close_to(shard.slots[position].first_arrival) ||
                                      !shard.get_datagram(position).add_fragment(fragment))) {
    result.evicted_count += remove_slot(shard, position);
    position = shard.used_count;
  }
  if (position == shard.used_count) {
    if (shard.used_count == kDatagramsPerShard) result.evicted_count += evict_datagram(shard, false);
    position = shard.used_count++;
    Slot& slot = shard.slots[position];
    host_pair_count.fetch_add(1, std::memory_order_relaxed);
    slot = {key, arrival, slot.datagram_index, usage_->find_account(key)};
    usage_->add_bytes(slot.account, FragmentUsage::kDatagramBytes);
    shard.get_datagram(position).add_fragment(fragment);
  }

  Datagram& datagram = shard.get_datagram(position);
  if (first_route && datagram.route && datagram.route->drop_reason == packet::DropReason::kNone) {
    // A duplicate has its own verdict, but all fragments of a datagram leave with one identification.
    result.route = first_route;
    result.route->identification = datagram.route->identification;
    return result;
  }
  if (first_route) {
    datagram.route = first_route;
    result.released.swap(datagram.held);
    shard.slots[position].is_admitted = first_route->drop_reason == packet::DropReason::kNone;
    set_held_bytes(shard, position, 0);
  }
  result.route = datagram.route;
  if (!datagram.route) {
    datagram.held.push_back({packet, {frame.data, frame.data + packet.ip_offset + packet.ip_length}});
    set_held_bytes(shard, position,
                   datagram.held_bytes + sizeof(HeldFragment) + datagram.held.back().bytes.size());
    while (shard.held_bytes > kHeldBytesPerShard) result.evicted_count += evict_datagram(shard, true);
  } else if (datagram.received_bytes == datagram.total_bytes) {
    remove_slot(shard, position);
  }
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
