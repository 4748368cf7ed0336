#include "tests/nat/pool_fixture.h"

namespace ftnat::nat::pool_test {
namespace {

class AddedAddresses : public PoolTest {
 protected:
  void add_deferred_prefix(std::uint32_t offset) {
    const auto previous = nat_->get_state().share_policy();
    settings_.external_prefixes.push_back({Ipv4Address{kFirstExternal + offset}, 24});
    nat_->reload(settings_);
    get_pool().defer_added_addresses(*previous, now_, now_ + 1000);
  }
  // Of `count` new subscribers.
  std::uint32_t count_users_of_added_addresses(std::uint32_t count) {
    std::uint32_t user_count = 0;
    for (; count > 0; --count) {
      const Decision decision = send_with_sync(next_subscriber_++, 1);
      EXPECT_EQ(decision.drop_reason, packet::DropReason::kNone);
      user_count += decision.translated.address.value >= kFirstExternal + 256 ? 1 : 0;
    }
    return user_count;
  }

  std::uint32_t next_subscriber_ = 0;
};

TEST_F(AddedAddresses, AreUsedOnlyAfterTheirDeferral) {
  start_nat();
  add_deferred_prefix(256);
  run_idle(500);
  add_deferred_prefix(512);
  EXPECT_EQ(count_users_of_added_addresses(100), 0);
  run_idle(1100);
  EXPECT_GT(count_users_of_added_addresses(100), 90);
}

TEST_F(AddedAddresses, AreUsedAtOnceIfTheOthersAreFull) {
  settings_.port_block_size = kDynamicPortCount;
  start_nat();
  EXPECT_EQ(count_users_of_added_addresses(8), 0);
  add_deferred_prefix(256);
  EXPECT_EQ(count_users_of_added_addresses(8), 8);
}

}  // namespace
}  // namespace ftnat::nat::pool_test
