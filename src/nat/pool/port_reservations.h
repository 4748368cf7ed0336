// The ports that a subscriber's next mappings will take (journal/power-loss.md).
//
// No packet leaves from a port until two disks have a record that sets the port aside for its subscriber. So
// whatever a power loss erases, the recovered state knows every port that may be in use, and who has it. The
// record is written ahead of the need, so that a packet almost never waits for it.
//
// Example: a subscriber has two sets of 8 ports. Its next 8 mappings empty the first set. The second moves
// up, and a new one is reserved behind it, which has the time of 8 mappings to reach the disks.
#pragma once

#include "nat/state/subscriber.h"

namespace ftnat::nat {

// Stored in the two rows of a subscriber (subscriber.h).
struct Reservations {
  static constexpr std::uint32_t kMinSetSize = 8;  // In blocks of at least 64 ports.
  static constexpr std::uint32_t kMaxSetSize = 64;

  std::array<ReservedPorts, 2> sets;  // The older one first.
  // The last batch that bound a port before its reservation was on the disks, or with none.
  BatchIndex unsynced_batch;
  // About when the subscriber last had a mapping, or kNoTick. The spare blocks with the oldest go first.
  Tick active_tick;
  // Not 0 if version 0.2.0 took the subscriber's spare blocks, and so reported them as allocated.
  std::uint32_t has_reported_spare_blocks;

  // A mapping lasts for many seconds, so the subscriber's port_count also bounds its steady rate. A recovery
  // withholds reserved ports, so the two sets of an idle subscriber take at most a quarter of a block, or two
  // ports.
  static std::uint32_t get_set_size(std::uint32_t port_count, std::uint32_t block_size) {
    return std::clamp(std::bit_floor(port_count / 4), std::clamp(block_size / 8, 1U, kMinSetSize),
                      kMaxSetSize);
  }
  [[nodiscard]] bool has_empty_set() const { return sets[1].bits == 0; }
  [[nodiscard]] std::uint32_t count_ports() const {
    return std::popcount(sets[0].bits) + std::popcount(sets[1].bits);
  }
  [[nodiscard]] std::uint64_t get_ports(std::uint32_t group) const {
    return (sets[0].group == group ? sets[0].bits : 0) | (sets[1].group == group ? sets[1].bits : 0);
  }
  // For hashes and digests. Like a row's own batch, these batches only tell a primary what to wait for.
  [[nodiscard]] Reservations copy_without_batches() const {
    return {{{{sets[0].bits, sets[0].group}, {sets[1].bits, sets[1].group}}},
            0,
            active_tick,
            has_reported_spare_blocks};
  }
  void remove_empty_sets() {
    if (sets[1].bits == 0) sets[1] = {};
    if (sets[0].bits == 0) sets[0] = std::exchange(sets[1], {});
  }
};

}  // namespace ftnat::nat
