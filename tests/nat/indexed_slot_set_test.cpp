#include "nat/state/indexed_slot_set.h"

#include <gtest/gtest.h>

#include <random>
#include <thread>

namespace ftnat::nat {
namespace {

class IndexedSlotSetTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kEndSlot = 100'000;  // Copying them takes several steps.

  IndexedSlotSetTest() {
    slots_.extend_index(kEndSlot, lock_, compute_hash);
    toggle_slots(kEndSlot);
  }

  static std::uint64_t compute_hash(std::uint32_t slot) { return slot * 0x9E3779B97F4A7C15; }

  void toggle_slots(std::uint32_t count) {
    for (; count > 0; --count) {
      const std::uint32_t slot = 1 + random_() % (kEndSlot - 1);
      const std::lock_guard guard(lock_);
      if (slots_.contains(slot)) {
        slots_.remove_slot(compute_hash(slot), slot);
      } else {
        slots_.add_slot(compute_hash(slot), slot);
      }
    }
  }
  void expect_exact_index() const {
    for (std::uint32_t slot = 1; slot < kEndSlot; ++slot) {
      int match_count = 0;
      std::ignore = slots_.get_index().find(compute_hash(slot), [&](std::uint32_t candidate) {
        match_count += candidate == slot ? 1 : 0;
        return false;
      });
      ASSERT_EQ(match_count, slots_.contains(slot) ? 1 : 0) << "slot " << slot;
    }
  }

  std::mt19937 random_{1};
  SpinLock lock_;
  IndexedSlotSet slots_{4 * kEndSlot};
};

TEST_F(IndexedSlotSetTest, APreparedIndexFollowsChangesAndLeavesNoWorkToTheExtension) {
  int step_count = 0;
  for (; !slots_.prepare_index(2 * kEndSlot, lock_, compute_hash); ++step_count) toggle_slots(10'000);
  EXPECT_GT(step_count, 1);
  toggle_slots(10'000);
  expect_exact_index();
  const std::size_t old_size_bytes = slots_.get_index().get_size_bytes();
  int hash_count = 0;
  slots_.extend_index(2 * kEndSlot, lock_, [&](std::uint32_t slot) {
    ++hash_count;
    return compute_hash(slot);
  });
  EXPECT_EQ(hash_count, 0);
  EXPECT_GT(slots_.get_index().get_size_bytes(), old_size_bytes);
  expect_exact_index();
}

TEST_F(IndexedSlotSetTest, AnotherThreadMayChangeSlotsDuringThePreparation) {
  std::thread writer([this] { toggle_slots(100'000); });
  for (std::uint32_t end_slot = kEndSlot + 1; end_slot <= kEndSlot + 5; ++end_slot) {
    while (!slots_.prepare_index(end_slot, lock_, compute_hash)) {
    }
  }
  writer.join();
  slots_.extend_index(kEndSlot + 5, lock_, compute_hash);
  expect_exact_index();
}

TEST_F(IndexedSlotSetTest, AnAbandonedPreparationAffectsNoLaterExtension) {
  for (const std::uint32_t end_slot : {kEndSlot, 2 * kEndSlot, 3 * kEndSlot}) {
    ASSERT_FALSE(slots_.prepare_index(3 * kEndSlot, lock_, compute_hash));
    toggle_slots(10'000);
    slots_.extend_index(end_slot, lock_, compute_hash);
    expect_exact_index();
  }
  ASSERT_FALSE(slots_.prepare_index(4 * kEndSlot, lock_, compute_hash));
  ASSERT_FALSE(slots_.prepare_index(4 * kEndSlot, lock_, compute_hash));
  ASSERT_FALSE(slots_.prepare_index(4 * kEndSlot, lock_, compute_hash));
  slots_.clear();
  slots_.extend_index(4 * kEndSlot, lock_, compute_hash);
  expect_exact_index();
}

}  // namespace
}  // namespace ftnat::nat
