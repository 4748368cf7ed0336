#include "node/socket_lock.h"

#include <gtest/gtest.h>

#include "base/hash.h"

namespace ftnat::node {
namespace {

class SocketLockTest : public testing::Test {
 protected:
  static constexpr MonotonicNs kStepNs = 100 * kMillisecondNs;

  const std::string name_ = std::to_string(generate_random_word());
  std::optional<SocketLock> holder_{name_};
  SocketLock waiter_{name_};
};

TEST_F(SocketLockTest, ARunningHolderExcludesOthersUntilItUnlocks) {
  MonotonicNs now_ns = 0;
  for (; now_ns < 3 * SocketLock::kHolderTimeoutNs; now_ns += kStepNs) {
    ASSERT_TRUE(holder_->try_lock(now_ns));
    ASSERT_FALSE(waiter_.try_lock(now_ns));
  }
  EXPECT_TRUE(SocketLock(name_ + "-other").try_lock(now_ns));
  holder_->unlock();
  EXPECT_TRUE(waiter_.try_lock(now_ns));
  EXPECT_FALSE(holder_->try_lock(now_ns));
}

TEST_F(SocketLockTest, TheLockEndsWithItsHolder) {
  ASSERT_TRUE(holder_->try_lock(0));
  ASSERT_FALSE(waiter_.try_lock(0));
  holder_.reset();
  EXPECT_TRUE(waiter_.try_lock(0));
}

TEST_F(SocketLockTest, APausedHolderIsIgnoredAfterTheTimeout) {
  ASSERT_TRUE(holder_->try_lock(0));
  for (MonotonicNs now_ns = 0; now_ns < SocketLock::kHolderTimeoutNs; now_ns += kStepNs)
    ASSERT_FALSE(waiter_.try_lock(now_ns));
  EXPECT_TRUE(waiter_.try_lock(SocketLock::kHolderTimeoutNs));
}

TEST(MachineBudgetTest, OnlyTheMembersOfOneMachineShareALock) {
  const std::filesystem::path directory = std::to_string(generate_random_word());
  const auto create_lock = [&](const char* member_path, std::string_view name) {
    config::Config config;
    config.nodes.resize(1);
    config.nodes[0].data_directory = directory / member_path;
    return create_machine_budget(config, 0).create_lock(name);
  };
  const auto holder = create_lock("machine-1/shard-1/member-1", "fetch");
  ASSERT_TRUE(holder->try_lock(0));
  EXPECT_FALSE(create_lock("machine-1/shard-2/member-2", "fetch")->try_lock(0));
  EXPECT_TRUE(create_lock("machine-1/shard-2/member-2", "send")->try_lock(0));
  EXPECT_TRUE(create_lock("machine-2/shard-1/member-3", "fetch")->try_lock(0));
}

}  // namespace
}  // namespace ftnat::node
