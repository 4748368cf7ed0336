#include "bench/traffic/binding_table.h"

#include <mutex>

#include "bench/traffic/sampling.h"

namespace ftnat::bench {
namespace {

constexpr std::size_t kSegmentSize = 2048;
constexpr std::size_t kIndexMask = kSegmentSize - 1;
// A binding that reaches this count stays at it, and so stays in force.
constexpr std::uint64_t kMaxConnectionCount = (1U << 13) - 1;

std::size_t get_segment_count(std::uint64_t binding_count) {
  return binding_count * 3 / 2 / kSegmentSize + 1;
}

std::uint64_t pack_endpoint(const Endpoint& endpoint) {
  return std::uint64_t{endpoint.address.value} << 16 | endpoint.port;
}

std::uint64_t get_key(const Binding& binding) {
  return pack_endpoint(binding.external) << 2 | binding.protocol;
}
std::uint32_t get_owner(const Binding& binding) { return mix_bits(pack_endpoint(binding.inside)); }

}  // namespace

BindingTable::BindingTable(std::uint64_t binding_count)
    : locks_(get_segment_count(binding_count)), entries_(locks_.size() * kSegmentSize) {
  locks_.prefault();
  entries_.prefault();
}

std::uint64_t BindingTable::estimate_memory_bytes(std::uint64_t binding_count) {
  return get_segment_count(binding_count) * kSegmentSize * sizeof(Entry);
}

BindingTable::Position BindingTable::locate(std::uint64_t key) const {
  const std::uint64_t hash = mix_bits(key);
  return {key, scale_bits(hash >> 32, locks_.size()), hash & kIndexMask};
}

void BindingTable::add_prefetches(const Binding& binding, PrefetchList& list) const {
  const Position position = locate(get_key(binding));
  const Entry* entry = &entries_[position.segment * kSegmentSize + position.index];
  list.add_write(&locks_[position.segment]);
  list.add_write(entry);
  list.add_read(entry + kCacheLineBytes / sizeof(Entry));
}

// Erases the expired entries that it passes, so the table needs no sweep.
BindingTable::Claim BindingTable::acquire(const Binding& binding, WrappingMs now_ms) {
  auto [key, segment_index, index] = locate(get_key(binding));
  Entry* segment = &entries_[segment_index * kSegmentSize];
  const std::lock_guard lock(locks_[segment_index]);
  const std::size_t first_index = index;
  // In a full segment the loop ends at the first entry again, which is then overwritten.
  for (std::size_t probe_count = 0; segment[index].key != 0 && probe_count < kSegmentSize;) {
    const Entry& entry = segment[index];
    if (entry.connection_count == 0 && subtract_times(entry.expiry_ms, now_ms) <= 0) {
      erase(segment, index);
      // In a full segment the shift can wrap around and leave the hole among the entries already probed.
      index = first_index;
      probe_count = 0;
    } else if (entry.key == key) {
      break;
    } else {
      index = (index + 1) & kIndexMask;
      ++probe_count;
    }
  }
  Entry& entry = segment[index];
  const bool is_in_force = entry.key == key;
  if (is_in_force && entry.owner == get_owner(binding)) {
    if (entry.connection_count < kMaxConnectionCount) ++entry.connection_count;
    return Claim::kShared;
  }
  entry = {key, 1, 1, get_owner(binding), now_ms};
  return is_in_force ? Claim::kConflict : Claim::kNew;
}

std::optional<WrappingMs> BindingTable::release(const Binding& binding, WrappingMs expiry_ms) {
  auto [key, segment_index, index] = locate(get_key(binding));
  Entry* segment = &entries_[segment_index * kSegmentSize];
  const std::lock_guard lock(locks_[segment_index]);
  for (std::size_t probe_count = 0; segment[index].key != key; index = (index + 1) & kIndexMask) {
    if (segment[index].key == 0 || ++probe_count == kSegmentSize) return std::nullopt;
  }
  Entry& entry = segment[index];
  if (entry.owner != get_owner(binding) || entry.connection_count % kMaxConnectionCount == 0)
    return std::nullopt;
  if (subtract_times(expiry_ms, entry.expiry_ms) > 0) entry.expiry_ms = expiry_ms;
  if (--entry.connection_count != 0 || !entry.is_counted) return std::nullopt;
  entry.is_counted = 0;
  return entry.expiry_ms;
}

// Backward-shift deletion.
void BindingTable::erase(Entry* segment, std::size_t index) const {
  segment[index].key = 0;
  for (std::size_t next = (index + 1) & kIndexMask; segment[next].key != 0; next = (next + 1) & kIndexMask) {
    const std::size_t displacement = (next - locate(segment[next].key).index) & kIndexMask;
    if (displacement < ((next - index) & kIndexMask)) continue;
    segment[index] = segment[next];
    segment[next].key = 0;
    index = next;
  }
}

}  // namespace ftnat::bench
