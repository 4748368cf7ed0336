// Integer types and byte views that every layer shares.
#pragma once

#include <algorithm>
#include <cmath>
#include <compare>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <type_traits>

#include "base/strong_integer.h"

namespace ftnat {

using Bytes = std::span<const std::uint8_t>;
using MutableBytes = std::span<std::uint8_t>;

// The term of one primary. Epochs rise, but not always by one. 0 precedes the first.
using Epoch = StrongInteger<struct EpochTag, std::uint64_t>;
// The number of a log batch. The first batch is 1.
using BatchIndex = StrongInteger<struct BatchIndexTag, std::uint64_t>;
// Streams and rows keep a batch index in 46 bits: 22 years at 100,000 batches a second.
constexpr BatchIndex kMaxBatchIndex{(std::uint64_t{1} << 46) - 2};
// A node's position in the configuration's node list.
using NodeIndex = std::uint32_t;
// Milliseconds on the group clock, which is monotonic across epochs.
using GroupTimeMs = StrongInteger<struct GroupTimeMsTag, std::uint64_t>;
// Nanoseconds on one machine's monotonic clock.
using MonotonicNs = StrongInteger<struct MonotonicNsTag, std::int64_t>;
// Milliseconds since 1970-01-01 UTC. Each of the three time types also holds a difference of its times.
using WallTimeMs = StrongInteger<struct WallTimeMsTag, std::int64_t>;

// std::max for the packet path. On a class type, g++ 12 compiles std::max to a branch, not a conditional
// move.
constexpr BatchIndex get_later_batch(BatchIndex left, BatchIndex right) {
  return BatchIndex{std::max(left.get_value(), right.get_value())};
}

constexpr MonotonicNs kMicrosecondNs = 1000;
constexpr MonotonicNs kMillisecondNs = 1000 * kMicrosecondNs;
constexpr MonotonicNs kSecondNs = 1000 * kMillisecondNs;

constexpr MonotonicNs convert_us_to_ns(PlainInteger auto time_us) { return time_us * kMicrosecondNs; }
constexpr MonotonicNs convert_ms_to_ns(PlainInteger auto time_ms) { return time_ms * kMillisecondNs; }
constexpr MonotonicNs convert_s_to_ns(PlainInteger auto time_s) { return time_s * kSecondNs; }
inline MonotonicNs convert_s_to_ns(double time_s) { return MonotonicNs{std::llround(time_s * 1e9)}; }

// Whole units are rounded toward zero.
constexpr std::int64_t convert_to_whole_us(MonotonicNs time_ns) { return time_ns / kMicrosecondNs; }
constexpr std::int64_t convert_to_whole_ms(MonotonicNs time_ns) { return time_ns / kMillisecondNs; }
constexpr double convert_to_s(MonotonicNs time_ns) { return static_cast<double>(time_ns.get_value()) / 1e9; }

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
