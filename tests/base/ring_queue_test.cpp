#include "base/ring_queue.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace ftnat {
namespace {

// It grows while its elements wrap around, and is emptied at times.
TEST(RingQueue, HasTheElementsOfADeque) {
  std::mt19937 random(1);
  RingQueue<int> queue;
  std::deque<int> expected;
  for (int step = 0; step < 20'000; ++step) {
    if (expected.empty() || random() % 10 < (step / 2000 % 2 == 0 ? 6U : 3U)) {
      queue.push_back(step);
      expected.push_back(step);
    } else {
      ASSERT_EQ(queue.front(), expected.front());
      queue.pop_front();
      expected.pop_front();
    }
    ASSERT_EQ(queue.size(), expected.size());
    ASSERT_EQ(queue.empty(), expected.empty());
    for (std::size_t index = 0; index < expected.size(); index += 7) ASSERT_EQ(queue[index], expected[index]);
  }
}

}  // namespace
}  // namespace ftnat
