#include "tests/nat/pool_fixture.h"

namespace ftnat::nat::pool_test {
namespace {

using BlockBitmapDeathTest = PoolTest;

TEST_F(BlockBitmapDeathTest, AnOwnedBlockThatItShowsAsFreeGoesToNoOtherSubscriber) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  settings_.port_block_size = kDynamicPortCount;
  settings_.external_prefixes = {{Ipv4Address{kFirstExternal}, 32}};
  start_nat();
  ASSERT_EQ(count_refusals(0, 1, 1), 0U);
  NatState& state = nat_->get_state();
  state.pool.unlink_block(state.subscribers.get_derived(0), 0);  // As a memory error would.
  EXPECT_DEATH(send(1, 1), "get_owner");
}

}  // namespace
}  // namespace ftnat::nat::pool_test
