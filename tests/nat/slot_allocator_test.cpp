#include "nat/state/slot_allocator.h"

#include <gtest/gtest.h>

#include <set>

#include "nat/policy/policy_change.h"
#include "nat/state/state.h"

namespace ftnat::nat {
namespace {

// The table of a state without a policy. A used row has only a protocol.
class SlotTable {
 public:
  explicit SlotTable(std::uint32_t capacity) : state_({.max_connections = capacity}, 2) {}

  std::uint32_t insert_row(std::uint32_t limit, std::size_t writer = 0) {
    const std::uint32_t slot = slots.allocate(writer, limit, batch);
    if (slot == kNoSlot) return slot;
    EXPECT_TRUE(log::is_unused_row(state_.connections.load(slot).row));
    EXPECT_FALSE(state_.connections.try_lock(slot));
    store_row(slot, true);
    state_.connections.unlock(slot);
    return slot;
  }
  void remove_row(std::uint32_t slot, std::size_t writer = 0) {
    store_row(slot, false);
    slots.release(writer, slot);
  }
  void replay_change(std::uint32_t slot, bool is_used) {
    store_row(slot, is_used);
    slots.record_change(slot % 2, slot, is_used);
  }

 private:
  void store_row(std::uint32_t slot, bool is_used) {
    state_.connections.restore(slot, {.protocol = is_used ? packet::Protocol::kUdp : packet::Protocol::kNone},
                               batch);
  }

  NatState state_;

 public:
  SlotAllocator& slots = state_.slots;
  BatchIndex batch = 1;
};

TEST(SlotAllocatorTest, ALowLimitIsExactInALargeTable) {
  constexpr std::uint32_t kLimit = 150;
  NatState state({.max_connections = 200'000}, 2);
  state.install_policy(derive_policy(state,
                                     {.inside_prefixes = {{{0x64400000}, 24}},
                                      .external_prefixes = {{{0xCB007100}, 32}},
                                      .max_connections = kLimit},
                                     {}));
  ASSERT_NE(state.slots.allocate(1, kLimit, 1), kNoSlot);
  std::uint32_t count = 1;
  while (state.slots.allocate(0, kLimit, 1) != kNoSlot) ++count;
  EXPECT_EQ(count, kLimit);
}

TEST(SlotAllocatorTest, SlotsThatReplayCountedDoNotExceedTheLimit) {
  constexpr std::uint32_t kLimit = 100'001;
  for (const std::uint32_t replayed_count : {kLimit - 1, kLimit + 1000}) {
    SlotTable table(2 * kLimit);
    for (std::uint32_t slot = 1; slot <= replayed_count; ++slot) table.replay_change(slot, true);
    for (std::uint32_t slot = 1; slot <= 2000; ++slot, ++table.batch) {
      table.remove_row(slot, slot % 2);
      while (table.insert_row(kLimit, 0) != kNoSlot || table.insert_row(kLimit, 1) != kNoSlot)
        ASSERT_LE(table.slots.get_used_count(), kLimit);
    }
    EXPECT_EQ(table.slots.get_used_count(), kLimit);
  }
}

TEST(SlotAllocatorTest, ReusesNoSlotInTheBatchThatFreedItAndStaysWithinTheLimitsSlots) {
  constexpr std::uint32_t kLimit = 100;
  SlotTable table(10 * kLimit);
  std::set<std::uint32_t> used_slots;
  for (std::uint32_t slot = 0; (slot = table.insert_row(kLimit)) != kNoSlot;) {
    ASSERT_TRUE(used_slots.insert(slot).second);
    table.remove_row(slot);
  }
  EXPECT_EQ(used_slots.size(), get_max_slot_count(kLimit) - 1);
  EXPECT_EQ(*used_slots.rbegin(), used_slots.size());
  ++table.batch;
  for (std::uint32_t count = 0; count < kLimit; ++count) ASSERT_NE(table.insert_row(kLimit), kNoSlot);
  EXPECT_EQ(table.insert_row(kLimit), kNoSlot);
}

// Twice, since the second time it has indexed the pages before.
TEST(SlotAllocatorTest, ANewPrimaryFindsEverySlotThatReplayFreed) {
  constexpr std::uint32_t kLimit = 3000;
  SlotTable table(kLimit);
  const std::uint32_t end_slot = get_max_slot_count(kLimit);
  for (std::uint32_t slot = 1; slot < end_slot; ++slot) table.replay_change(slot, true);
  for (const std::uint32_t first_slot : {1, 7}) {
    std::set<std::uint32_t> free_slots;
    for (std::uint32_t slot = first_slot; slot < end_slot; slot += 97) {
      table.replay_change(slot, false);
      free_slots.insert(slot);
    }
    ++table.batch;
    while (!free_slots.empty()) ASSERT_EQ(free_slots.erase(table.insert_row(end_slot)), 1U);
    EXPECT_EQ(table.insert_row(end_slot), kNoSlot);
  }
}

TEST(SlotAllocatorTest, TheEndSlotFollowsTheConnectionsAndNotTheirTurnover) {
  SlotTable table(100'000);
  std::vector<std::uint32_t> used_slots(1000);
  for (std::uint32_t& slot : used_slots) slot = table.insert_row(100'000);
  for (std::size_t count = 0; count < 50'000; ++count, ++table.batch) {
    std::uint32_t& slot = used_slots[count % used_slots.size()];
    table.remove_row(slot);
    slot = table.insert_row(100'000);
  }
  EXPECT_LT(table.slots.get_end_slot(), 1500U);
}

}  // namespace
}  // namespace ftnat::nat
