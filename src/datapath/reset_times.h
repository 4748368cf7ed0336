// When the latest RST of each recently reset connection passed. Another connection's RST may replace an
// entry. Any thread may use it.
#pragma once

#include <atomic>
#include <vector>

#include "base/memory.h"
#include "base/types.h"
#include "packet/flow.h"

namespace ftnat::datapath {

class ResetTimeTable {
 public:
  // A RST with the very number that a segment announced is taken to follow it, within this error of the
  // clocks. A challenge ACK never has that number, since its sender would have accepted the RST.
  static constexpr MonotonicNs kMaxClockErrorNs = 50 * kMillisecondNs;

  // The line that record_reset() writes.
  void prefetch_entry(std::uint32_t slot) const { prefetch_for_write(&entries_[slot % kEntryCount]); }
  void record_reset(std::uint32_t slot, const packet::FlowInput& reset, MonotonicNs time_ns) {
    Entry& entry = entries_[slot % kEntryCount];
    // Release: these three keep their order. A sequentially consistent store would wait for the line, which
    // another core usually has, and no later load of the caller depends on it.
    entry.sequence.store(reset.tcp.sequence, std::memory_order_release);
    entry.side.store(reset.key.side, std::memory_order_release);
    entry.time_and_slot.store(encode_entry(slot, time_ns), std::memory_order_release);
  }
  // Whether a RST followed `segment`, which passed another node no later than time_ns. False if that is
  // unknown.
  [[nodiscard]] bool has_reset_after(std::uint32_t slot, const packet::FlowInput& segment,
                                     MonotonicNs time_ns) const {
    const Entry& entry = entries_[slot % kEntryCount];
    const std::uint32_t next_sequence = segment.key.side == entry.side
                                            ? segment.tcp.sequence + segment.tcp.payload_length
                                            : segment.tcp.acknowledgment;
    return has_reset_after(slot, next_sequence == entry.sequence ? time_ns - kMaxClockErrorNs : time_ns);
  }
  // False if that is unknown.
  [[nodiscard]] bool has_reset_after(std::uint32_t slot, MonotonicNs time_ns) const {
    const std::uint64_t time_and_slot = entries_[slot % kEntryCount].time_and_slot;
    const auto difference = static_cast<std::int64_t>(time_and_slot - encode_entry(slot, time_ns));
    return time_and_slot != 0 && difference % (1 << 16) == 0 && difference > 0;
  }

 private:
  static constexpr std::size_t kEntryCount = 1U << 16;

  struct Entry {
    std::atomic<std::uint64_t> time_and_slot;
    std::atomic<std::uint32_t> sequence;
    std::atomic<Side> side;
  };

  // 48 bits of microseconds, and the bits of the slot that the entry's index lacks.
  static std::uint64_t encode_entry(std::uint32_t slot, MonotonicNs time_ns) {
    return static_cast<std::uint64_t>(time_ns / kMicrosecondNs) << 16 | slot >> 16;
  }

  std::vector<Entry> entries_ = std::vector<Entry>(kEntryCount);
};

// One for each node.
struct ResetTimes {
  ResetTimeTable emitted;  // By this node, on its own clock.
  ResetTimeTable judged;   // By this node as the primary, on the group clock.
};

}  // namespace ftnat::datapath
