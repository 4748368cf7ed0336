#include "datapath/hold_queue.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

namespace ftnat::datapath {
namespace {

// The 12 flows share 6 buckets.
TEST(HoldQueue, ReleasesExactlyTheDecidedPrefixOfEachFlowInOrder) {
  constexpr std::size_t kCapacity = 40;
  std::mt19937 random(1);
  HoldQueue queue(kCapacity);
  std::map<std::uint64_t, std::deque<std::uint32_t>> handles_by_flow;
  std::vector<std::uint64_t> flows_by_handle;
  std::vector<HeldFrame*> undecided_frames;
  std::set<std::uint32_t> decided_handles;
  std::size_t refusal_count = 0;
  for (int round = 0; round < 50'000; ++round) {
    if (undecided_frames.empty() || random() % 10 < (round / 500 % 2 == 0 ? 6U : 3U)) {
      const std::uint64_t flow = random() % 3 + (random() % 2 << 12) + (random() % 2 << 32);
      HeldFrame* const held = queue.add_frame(flow);
      ASSERT_EQ(held == nullptr, undecided_frames.size() + decided_handles.size() == kCapacity);
      refusal_count += held == nullptr ? 1 : 0;
      if (held == nullptr) continue;
      held->frame.handle = flows_by_handle.size();
      flows_by_handle.push_back(flow);
      handles_by_flow[flow].push_back(held->frame.handle);
      undecided_frames.push_back(held);
    } else {
      std::swap(undecided_frames[random() % undecided_frames.size()], undecided_frames.back());
      decided_handles.insert(undecided_frames.back()->frame.handle);
      queue.mark_decided(*undecided_frames.back());
      undecided_frames.pop_back();
    }
    if (random() % 2 == 0) continue;
    for (; queue.get_releasable() != nullptr; queue.pop_releasable()) {
      const std::uint32_t handle = queue.get_releasable()->frame.handle;
      std::deque<std::uint32_t>& handles = handles_by_flow[flows_by_handle[handle]];
      ASSERT_EQ(decided_handles.erase(handle), 1U);
      ASSERT_EQ(handles.front(), handle);
      handles.pop_front();
    }
    for (const auto& [flow, handles] : handles_by_flow) {
      ASSERT_EQ(queue.has_flow(flow), !handles.empty());
      ASSERT_EQ(queue.may_have_flow(flow), !handles.empty() || queue.has_flow(flow ^ 1ULL << 32));
      ASSERT_TRUE(handles.empty() || !decided_handles.contains(handles.front()));
    }
  }
  EXPECT_GT(refusal_count, 0U);
}

}  // namespace
}  // namespace ftnat::datapath
