// Integer types and byte views that every layer shares.
#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <type_traits>

namespace ftnat {

using Bytes = std::span<const std::uint8_t>;
using MutableBytes = std::span<std::uint8_t>;

// The term of one primary. Epochs rise, but not always by one. 0 precedes the first.
using Epoch = std::uint64_t;
// The number of a log batch. The first batch is 1.
using BatchIndex = std::uint64_t;
// Streams and rows keep a batch index in 46 bits: 22 years at 100,000 batches a second.
constexpr BatchIndex kMaxBatchIndex = (BatchIndex{1} << 46) - 2;
// A node's position in the configuration's node list.
using NodeIndex = std::uint32_t;
// Milliseconds on the group clock, which is monotonic across epochs.
using GroupTimeMs = std::uint64_t;
// Nanoseconds on one machine's monotonic clock.
using MonotonicNs = std::int64_t;

constexpr NodeIndex kGroupSize = 3;
constexpr std::size_t kCacheLineBytes = 64;

// The end of a log: the epoch and the index of its last batch. A greater position is a newer log.
struct LogPosition {
  Epoch epoch = 0;
  BatchIndex batch = 0;
  auto operator<=>(const LogPosition&) const = default;
};

// The interface that a frame arrived on or leaves by. A frame from the inside is outbound.
enum class Side : std::uint8_t { kInside = 0, kOutside = 1 };

constexpr std::uint32_t to_index(Side side) { return static_cast<std::uint32_t>(side); }
constexpr Side get_opposite(Side side) { return static_cast<Side>(to_index(side) ^ 1); }

template <class Value>
Bytes get_object_bytes(const Value& value) {
  static_assert(std::is_trivially_copyable_v<Value>);
  return {reinterpret_cast<const std::uint8_t*>(&value), sizeof value};
}

// Reads a Value from memory of any alignment. The caller has checked the length.
template <class Value>
Value load_unaligned(const std::uint8_t* data) {
  static_assert(std::is_trivially_copyable_v<Value>);
  Value value;
  std::memcpy(static_cast<void*>(&value), data, sizeof value);
  return value;
}

}  // namespace ftnat
