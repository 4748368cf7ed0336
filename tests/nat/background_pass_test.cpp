// The passes over all subscribers and hosts end in a time that neither reloads nor free slots prolong.
#include "nat/translate/host_binder.h"
#include "tests/nat/pool_fixture.h"

namespace ftnat::nat::pool_test {
namespace {

using BackgroundPass = PoolTest;

// A pass over 2,048 subscribers and 256 addresses takes 12 ms.
TEST_F(BackgroundPass, ReachesTheLastSubscriberWhileEveryMillisecondHasAReload) {
  settings_.external_prefixes = {{Ipv4Address{kFirstExternal}, 24}};
  start_nat();
  for (int step = 0; step < 40; ++step) {
    nat_->reload(settings_);
    run_idle(1, 1);
  }
  EXPECT_EQ(count_subscriber_blocks(2047), 1);
}

TEST_F(BackgroundPass, FreesAHostOfALargeTableWithinTwoSeconds) {
  const Ipv6Prefix inside_prefix = parse_ipv6_prefix("2001:db8::/32").value();
  settings_.nat64 = {.prefix = parse_ipv6_prefix("64:ff9b::/96").value(),
                     .inside_prefixes = {inside_prefix},
                     .max_subscribers = 2'300'000};
  start_nat();
  BindingSweeper sweeper(nat_->get_executor());
  for (std::uint64_t host = 1; host <= 3; ++host) {
    {
      HostPin pin;
      ASSERT_EQ(bind_host(nat_->get_executor(), {inside_prefix.address.high, host}, now_, pin),
                packet::DropReason::kNone);
      sweeper.sweep_step(1, now_);
    }
    for (int step = 0; step < 1001; ++step) sweeper.sweep_step(2, now_ += 2);
    EXPECT_EQ(nat_->get_state().bindings.get_used_hosts().get_count(), 0) << "host " << host;
  }
}

}  // namespace
}  // namespace ftnat::nat::pool_test
