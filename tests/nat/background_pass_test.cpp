// The passes over all subscribers and hosts end in a time that neither reloads nor free slots prolong.
#include <gtest/gtest-spi.h>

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

// The first primary has taken blocks for 150 of the 165 ms that its pass needs.
TEST_F(BackgroundPass, ANewPrimarySoonReachesTheSubscribersWithoutReservedPorts) {
  settings_.inside_prefixes = {{Ipv4Address{kFirstInside}, 17}};
  settings_.external_prefixes = {{Ipv4Address{kFirstExternal}, 24}};
  start_nat();
  run_idle(150, 1);
  ASSERT_EQ(count_subscriber_blocks(32'767), 0);
  reserver_.emplace(nat_->get_executor(), 0, 1);
  run_idle(30, 1);
  EXPECT_EQ(count_subscriber_blocks(32'767), 1);
}

// The rates are 3,200 and 200 subscribers a millisecond. With unknown ports each takes a block.
TEST_F(BackgroundPass, RenewsReservedPortsAfterARecoveryFasterThanItTakesBlocks) {
  constexpr std::uint32_t kSubscriberCount = 32'768;
  settings_.inside_prefixes = {{Ipv4Address{kFirstInside}, 17}};
  settings_.external_prefixes = {{Ipv4Address{kFirstExternal}, 24}};
  for (const bool has_unknown_ports : {false, true}) {
    start_nat();
    run_idle(200);
    start_recovery(has_unknown_ports);
    events_.clear();
    run_idle(15, 1);
    const auto event_count = static_cast<std::uint32_t>(events_.size());
    EXPECT_NEAR(event_count, has_unknown_ports ? 4000 : 0, 1000);
    EXPECT_EQ(count_refusals(0, kSubscriberCount, 1), 0);
    EXPECT_EQ(nat_->get_executor().get_disk_wait_count(),
              has_unknown_ports ? kSubscriberCount - event_count : 0);
  }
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

// A step has a fixed number of visits. So 20,000 used slots with steps of 500 ms model 5M with steps of 2 ms.
TEST_F(BackgroundPass, ExpectedFailureManyUsedSlotsDelayTheReleaseOfAHost) {
  const Ipv6Prefix inside_prefix = parse_ipv6_prefix("2001:db8::/32").value();
  settings_.nat64 = {.prefix = parse_ipv6_prefix("64:ff9b::/96").value(),
                     .inside_prefixes = {inside_prefix},
                     .subscriber_prefix_length = 64,
                     .max_subscribers = 16'000};
  const auto measure_longest_release_ms = [&](std::size_t host_count) {
    start_nat();
    BindingSweeper sweeper(nat_->get_executor());
    std::vector<HostPin> pins(host_count);  // Each host has its own subscriber, and so uses two slots.
    for (std::uint64_t index = 0; index < host_count; ++index) {
      if (index % 64 == 0) nat_->seal_batch();
      EXPECT_EQ(bind_host(nat_->get_executor(), {inside_prefix.address.high + index, 1}, now_, pins[index]),
                packet::DropReason::kNone);
    }
    int longest_ms = 0;
    for (int round = 0; round < 3; ++round) {
      pins.pop_back();
      int elapsed_ms = 0;
      for (; elapsed_ms < 10'000 && nat_->get_state().bindings.get_used_hosts().get_count() > pins.size();
           elapsed_ms += 500)
        sweeper.sweep_step(500, now_ += 500);
      EXPECT_LT(elapsed_ms, 10'000);
      longest_ms = std::max(longest_ms, elapsed_ms);
    }
    return longest_ms;
  };
  EXPECT_LE(measure_longest_release_ms(1000), 2000);
  const int release_ms = measure_longest_release_ms(10'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(release_ms, 2000), "release_ms");
}

class OutdatedPrefixes : public PoolTest {
 protected:
  static constexpr std::uint64_t kFirstBits = 0x2001'0DB8'0000'0000;

  OutdatedPrefixes() {
    settings_.nat64 = {.prefix = parse_ipv6_prefix("64:ff9b::/96").value(),
                       .inside_prefixes = {{{kFirstBits, 0}, 48}, {{kFirstBits + 0x1'0000, 0}, 48}},
                       .subscriber_prefix_length = 56,
                       .max_subscribers = 64};
    start_nat();
  }
  // Binds the subscriber of the /56 with that index, which is then idle and has a spare block.
  std::uint32_t bind_subscriber(std::uint64_t index) {
    HostPin pin;
    EXPECT_EQ(bind_host(nat_->get_executor(), {kFirstBits + (index << 8), 1}, now_, pin),
              packet::DropReason::kNone);
    const std::uint32_t subscriber = nat_->get_state().find_subscriber(pin.get_id()).value();
    nat_->get_executor().reserve_ports(subscriber, now_);
    return subscriber;
  }
  bool is_bound(std::uint64_t index, std::uint8_t length) {
    const Bindings& bindings = nat_->get_state().bindings;
    const std::lock_guard guard(bindings.lock);
    return bindings.find_prefix({{kFirstBits + (index << 8), 0}, length}) != kNoSlot;
  }
};

// The row has the bases of the subscriber's counters.
TEST_F(OutdatedPrefixes, KeepTheirRowsButNoBlock) {
  const std::uint32_t subscriber = bind_subscriber(0);
  std::array changed_settings{settings_, settings_, settings_};
  changed_settings[0].nat64.inside_prefixes.erase(changed_settings[0].nat64.inside_prefixes.begin());
  changed_settings[1].nat64.subscriber_prefix_length = 64;
  changed_settings[2].nat64 = {};
  for (const NatSettings& settings : changed_settings) {
    nat_->reload(settings);
    run_idle(100);
    const std::size_t event_count = events_.size();
    run_idle(70'000, 100);
    EXPECT_TRUE(is_bound(0, 56));
    EXPECT_EQ(count_subscriber_blocks(subscriber), 0);
    EXPECT_EQ(std::ranges::count_if(std::span(events_).subspan(event_count),
                                    [](const NatEvent& event) { return event.get_subscriber().is_ipv6(); }),
              0);
    nat_->reload(settings_);
    EXPECT_EQ(bind_subscriber(0), subscriber);
  }
}

TEST_F(OutdatedPrefixes, GiveWayBeforeOtherIdleOnes) {
  for (std::uint64_t index = 0; index < 50; ++index) bind_subscriber(index);
  settings_.nat64.subscriber_prefix_length = 64;
  nat_->reload(settings_);
  for (std::uint64_t index = 0; index < 50; ++index) {
    run_idle(20);
    bind_subscriber(index);
  }
  run_idle(20);
  for (std::uint64_t index = 0; index < 50; ++index) EXPECT_TRUE(is_bound(index, 64)) << index;
}

}  // namespace
}  // namespace ftnat::nat::pool_test
