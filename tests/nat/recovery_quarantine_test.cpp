// What a recovery withholds from new mappings, and for how long.
#include <gtest/gtest-spi.h>

#include <array>

#include "base/errors.h"
#include "nat/policy/policy_change.h"
#include "nat/policy/port_forwards.h"
#include "nat/translate/host_binder.h"
#include "tests/nat/pool_fixture.h"

namespace ftnat::nat::pool_test {
namespace {

constexpr GroupTimeMs kShortQuarantineMs = 4500;
constexpr GroupTimeMs kLongQuarantineMs = 112'500;

constexpr std::uint16_t kPortCount =
    3584;  // For each of 18 subscribers, so that together they need a whole address.

using packet::Protocol;

class PortQuarantine : public PoolTest {
 protected:
  PortQuarantine() {
    settings_.inside_prefixes = {{Ipv4Address{kFirstInside}, 26}};
    settings_.external_prefixes = {{Ipv4Address{kFirstExternal}, 32}};
    settings_.pairing = Pairing::kPreferred;  // Any subscriber may then fill the only address.
    settings_.timeouts = {100'000, 4000, 4000, 4000, 4000, 4000, 500};
    protocol_ = Protocol::kTcp;
  }

  // Eighteen subscribers take every port that they can get.
  std::set<Endpoint> fill_address(Protocol protocol) {
    protocol_ = protocol;
    std::set<Endpoint> endpoints;
    for (std::uint32_t subscriber = 32; subscriber < 50; ++subscriber)
      endpoints.merge(open_mappings(subscriber, 0, kPortCount));
    return endpoints;
  }
  // Until every mapping has expired, and its block has been released.
  void wait_for_releases() { run_idle(kShortQuarantineMs + 1500, 250); }
  // Subscriber 0 has 1,000 TCP mappings at the recovery, and subscriber 1 has 2,000 of UDP.
  void recover_with_mappings() {
    start_nat();
    run_idle(100);
    tcp_endpoints_ = open_mappings(0, 0, 1000);
    protocol_ = Protocol::kUdp;
    udp_endpoints_ = open_mappings(1, 0, 2000);
    for (std::uint32_t subscriber = 0; subscriber < 64; ++subscriber) {
      for (const ReservedPorts& set : nat_->get_state().load_reservations(subscriber).row.sets) {
        for (std::uint64_t bits = set.bits; bits != 0; bits &= bits - 1)
          tcp_endpoints_.insert({{kFirstExternal}, get_pool().get_port(set.group, std::countr_zero(bits))});
      }
    }
    start_recovery();
  }
  // 200 subscribers arrive at a table of 64. The first 56 are idle at a recovery. Each later one keeps its
  // host for 32 arrivals, so the 8 slots that were free do not suffice.
  std::size_t count_refused_ipv6_subscribers() {
    const Ipv6Prefix prefix = parse_ipv6_prefix("2001:db8::/48").value();
    settings_.nat64 = {.prefix = parse_ipv6_prefix("64:ff9b::/96").value(),
                       .inside_prefixes = {prefix},
                       .subscriber_prefix_length = 64,
                       .max_subscribers = 64};
    start_nat();
    std::size_t refused_count = 0;
    std::array<HostPin, 32> active_hosts;
    for (std::uint64_t index = 0; index < 200; ++index) {
      if (index == 56) start_recovery();
      run_idle(index == 56 ? GroupTimeMs{2500} : GroupTimeMs{20});
      HostPin pin;
      const auto reason = bind_host(nat_->get_executor(), {prefix.address.high + index, 1}, now_, pin);
      if (reason == packet::DropReason::kNone) {
        nat_->get_executor().reserve_ports(nat_->get_state().find_subscriber(pin.get_id()).value(), now_);
      } else {
        EXPECT_EQ(reason, packet::DropReason::kNat64TableFull) << "subscriber " << index;
        ++refused_count;
      }
      if (index >= 56) active_hosts[index % active_hosts.size()] = std::move(pin);
    }
    return refused_count;
  }

  std::set<Endpoint> tcp_endpoints_;  // Also the reserved ones.
  std::set<Endpoint> udp_endpoints_;
};

TEST_F(PortQuarantine, AFullAddressRefusesTcpExactlyThePortsThatALostTcpConnectionCanHave) {
  for (const std::uint32_t block_size : {2, 64, 200}) {
    SCOPED_TRACE(block_size);
    settings_.port_block_size = block_size;
    protocol_ = Protocol::kTcp;
    tcp_endpoints_.clear();
    recover_with_mappings();
    const std::size_t port_count = kDynamicPortCount / block_size * block_size;
    for (int round = 0; round < 2; ++round) {
      wait_for_releases();
      const std::set<Endpoint> endpoints = fill_address(Protocol::kTcp);
      EXPECT_EQ(count_common(endpoints, tcp_endpoints_), 0);
      // Each subscriber's last block may have free ports.
      EXPECT_GT(endpoints.size() + 18 * block_size, port_count - tcp_endpoints_.size());
      wait_for_releases();
      EXPECT_GT(count_common(fill_address(Protocol::kUdp), tcp_endpoints_), 0);
    }
    run_idle(kLongQuarantineMs, 1000);
    EXPECT_GT(fill_address(Protocol::kTcp).size() + 18 * block_size, port_count);
  }
}

TEST_F(PortQuarantine, TheShortOneWithholdsEveryUsedPortFromEveryProtocol) {
  settings_.timeouts.icmp_ms = 20'000;
  recover_with_mappings();
  wait_for_releases();
  EXPECT_EQ(get_pool().count_allocated_blocks(0), 0);
  const std::set<Endpoint> endpoints = fill_address(Protocol::kUdp);
  EXPECT_EQ(count_common(endpoints, tcp_endpoints_) + count_common(endpoints, udp_endpoints_), 0);
  EXPECT_GT(endpoints.size() + 18 * 64, kDynamicPortCount - tcp_endpoints_.size() - udp_endpoints_.size());
}

TEST_F(PortQuarantine, AReservedPortRestsAsLongAsAnUnusedBlock) {
  settings_.timeouts.port_block_quarantine_ms = 20'000;
  recover_with_mappings();
  run_idle(19'000, 250);
  EXPECT_EQ(count_common(fill_address(Protocol::kUdp), tcp_endpoints_), 0);
}

TEST_F(PortQuarantine, ASecondRecoveryKeepsOnlyThePortsWhoseQuarantineHasNotEnded) {
  settings_.timeouts.icmp_ms = 20'000;
  recover_with_mappings();
  run_idle(23'000, 100);
  start_recovery();
  run_idle(2500, 100);
  std::set<Endpoint> endpoints = fill_address(Protocol::kTcp);
  EXPECT_EQ(count_common(endpoints, tcp_endpoints_), 0);
  EXPECT_GT(count_common(endpoints, udp_endpoints_), 1500);
  run_idle(kLongQuarantineMs, 1000);
  start_recovery();
  run_idle(2500, 100);
  endpoints = fill_address(Protocol::kTcp);
  EXPECT_GT(count_common(endpoints, tcp_endpoints_), tcp_endpoints_.size() * 3 / 4);
}

TEST_F(PortQuarantine, OneThatBeganAtLevelZeroLastsAfterAFinalization) {
  layout_.format_level = 0;
  recover_with_mappings();
  wait_for_releases();
  NatState& state = nat_->get_state();
  layout_.format_level = 1;
  state.install_policy(
      state.get_policy().copy_with(layout_, [](PolicyData& data) { data.format_level = 1; }));
  for (int round = 0; round < 2; ++round) {
    const std::set<Endpoint> endpoints = fill_address(Protocol::kTcp);
    EXPECT_EQ(count_common(endpoints, tcp_endpoints_), 0);
    EXPECT_GT(endpoints.size(), 55'000);
    wait_for_releases();
  }
}

TEST_F(PortQuarantine, OtherProtocolsLeaveTheLastUnquarantinedPortsToTcp) {
  use_deterministic_pool(26, 1008);
  start_nat();
  ASSERT_EQ(open_mappings(0, 0, 500).size(), 500);
  start_recovery();
  wait_for_releases();
  ASSERT_EQ(open_mappings(0, 0, 300).size(), 300);
  protocol_ = Protocol::kUdp;
  EXPECT_EQ(open_mappings(0, 1000, 500).size(), 500);
  protocol_ = Protocol::kTcp;
  EXPECT_GT(open_mappings(0, 2000, 100).size(), 0);
}

TEST_F(PortQuarantine, AnAssignedBlockWithoutAPortForTcpStillServesUdp) {
  use_deterministic_pool(26, 1008);
  start_nat();
  ASSERT_EQ(open_mappings(0, 0, 1008).size(), 1008);
  start_recovery();
  wait_for_releases();
  EXPECT_EQ(count_subscriber_blocks(0), 0);
  EXPECT_EQ(open_mappings(0, 0, 10).size(), 0);
  protocol_ = Protocol::kUdp;
  EXPECT_EQ(open_mappings(0, 0, 1008).size(), 1008);
}

TEST_F(PortQuarantine, NewSubscribersFindTheOneAddressThatHasPortsForTcp) {
  settings_.port_block_size = 32'256;
  settings_.max_ports_per_subscriber = settings_.max_connections_per_subscriber = 32'256;
  settings_.external_prefixes = {{Ipv4Address{kFirstExternal}, 31}};
  start_nat();
  for (std::uint32_t subscriber = 0; subscriber < 4; ++subscriber)
    ASSERT_EQ(open_mappings(subscriber, 0, 32'256).size(), 32'256);
  start_recovery();
  wait_for_releases();
  EXPECT_EQ(send(10, 1).drop_reason, packet::DropReason::kPoolExhausted);
  settings_.external_prefixes.push_back({Ipv4Address{kFirstExternal + 2}, 32});
  nat_->reload(settings_);
  EXPECT_EQ(count_refusals(10, 2, 1), 0);
}

TEST_F(PortQuarantine, ASpareBlockKeepsItsOwnerOnlyWhileLostPacketsMayLeave) {
  recover_with_mappings();
  const std::uint32_t block = get_pool().get_block(nat_->get_state().load_reservations(5).row.sets[0].group);
  EXPECT_FALSE(nat_->get_executor().release_block(block, now_ + kRecoveryOverlapMs));
  EXPECT_TRUE(nat_->get_executor().release_block(block, now_ + kRecoveryOverlapMs + 3 * kTickMs));
}

// The lost tail may have given each spare block a mapping.
TEST_F(PortQuarantine, TheBlockOfALostMappingRestsLikeAnUnusedOne) {
  settings_.inside_prefixes = {{Ipv4Address{kFirstInside}, 20}};
  settings_.timeouts.port_block_quarantine_ms = 20'000;
  start_nat();
  run_idle(100);
  const std::uint32_t spare_count = get_pool().count_spare_blocks(0);
  start_recovery();
  run_idle(19'900, 100);
  EXPECT_EQ(count_refusals(3000, kBlockCount, 1), spare_count);
  run_idle(500, 100);
  EXPECT_EQ(count_refusals(3000, kBlockCount, 1), 0);
}

TEST_F(PortQuarantine, SmallSpareBlocksKeepMostPortsForTcp) {
  for (const std::uint32_t block_size : {4, 8, 16, 32}) {
    settings_.inside_prefixes = {{Ipv4Address{kFirstInside}, 18}};
    settings_.port_block_size = block_size;
    start_nat();
    run_idle(200);
    ASSERT_EQ(count_refusals(0, 1000, 1), 0);
    start_recovery();
    wait_for_releases();
    EXPECT_EQ(count_refusals(0, kDynamicPortCount / block_size, 1, 1), 0) << "port_block_size " << block_size;
  }
}

// Release 0.5.0 reserved 16 ports in a block of any size.
TEST_F(PortQuarantine, TheReserverShrinksTheLargerSetsOfAnIdleSubscriber) {
  settings_.port_block_size = 16;
  start_nat();
  run_idle(100);
  NatState& state = nat_->get_state();
  auto [row, batch] = state.subscribers.load(0);
  SubscriberDetailRow details = state.subscriber_details.load(0).row;
  row.first_set.bits = 0x00FF;
  details.second_set.bits = 0xFF00;
  state.subscribers.store(0, row, batch, 0);
  state.subscriber_details.store(0, details, batch, 0);
  run_idle(61'000, 100);
  EXPECT_EQ(state.load_reservations(0).row.count_ports(), 4);
}

TEST_F(PortQuarantine, IdleIpv6SubscribersGiveWayToNewOnes) {
  EXPECT_EQ(count_refused_ipv6_subscribers(), 0);
}

TEST_F(PortQuarantine, ExpectedFailureAtLevelZeroIdleIpv6SubscribersKeepTheirSlots) {
  layout_.format_level = 0;
  const std::size_t refused_count = count_refused_ipv6_subscribers();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused_count, 0), "refused_count");
}

TEST_F(PortQuarantine, AStaticMappingGetsNoQuarantinedPortOfAFreeBlock) {
  recover_with_mappings();
  wait_for_releases();
  const auto is_free = [&](Endpoint endpoint) {
    return get_pool().get_owner(nat_->get_state().get_policy().find_block(endpoint)) == kNoIndex;
  };
  const Endpoint external = *std::ranges::find_if(tcp_endpoints_, is_free);
  settings_.static_mappings = {{Protocol::kTcp, {{kFirstInside + 9}, 80}, external}};
  nat_->advance_time(now_);
  EXPECT_THAT([&] { nat_->reload(settings_); }, testing::ThrowsMessage<InputError>(testing::HasSubstr(
                                                    "recovery lost may have " + to_string(external))));
  settings_.static_mappings[0].protocol = Protocol::kUdp;
  EXPECT_NO_THROW(nat_->reload(settings_));
}

TEST_F(PortQuarantine, AForwardWithoutAPortSkipsTheQuarantinedOnes) {
  start_nat();
  ASSERT_EQ(fill_address(Protocol::kTcp).size(), kDynamicPortCount);
  start_recovery();
  wait_for_releases();
  const StaticMapping forward{Protocol::kTcp, {{kFirstInside}, 80}};
  EXPECT_THROW(choose_external_endpoint(nat_->get_state(), forward, now_), InputError);
  EXPECT_NO_THROW(choose_external_endpoint(nat_->get_state(), forward, now_ + kLongQuarantineMs));
}

// The parameter is the format level.
class QuarantineAtLevel : public PortQuarantine, public testing::WithParamInterface<FormatLevel> {
 protected:
  QuarantineAtLevel() { layout_.format_level = GetParam(); }
};

// Another group, or this one under a new index, would not know them.
TEST_P(QuarantineAtLevel, ARemovedAddressDrainsUntilItsPortsAreNoLongerQuarantined) {
  recover_with_mappings();
  settings_.external_prefixes = {{Ipv4Address{kFirstExternal + 1}, 32}};
  nat_->reload(settings_);
  run_idle(kLongQuarantineMs - 2000, 100);
  EXPECT_FALSE(has_drained_address(nat_->get_state(), nat_->get_state().get_policy(), now_));
  run_idle(6000, 100);
  EXPECT_TRUE(has_drained_address(nat_->get_state(), nat_->get_state().get_policy(), now_));
}

TEST_P(QuarantineAtLevel, RepeatedRecoveriesLeaveMostPortsOfAnIdleBlock) {
  use_deterministic_pool(26, 1008);
  start_nat();
  for (int count = 0; count < 20; ++count) {
    run_idle(100);
    start_recovery();
  }
  EXPECT_EQ(open_mappings(0, 0, 1008).size(), 1008 - 2 * 16 - 18 * 4);
}

TEST_P(QuarantineAtLevel, AFullAssignedBlockEndsNoQuarantineOfItsNeighbors) {
  use_deterministic_pool(26, 1008);
  start_nat();
  const std::set<Endpoint> old_endpoints = open_mappings(0, 0, 100);
  start_recovery();
  run_idle(kShortQuarantineMs + 2000, 100);
  ASSERT_LT(open_mappings(1, 0, 1100).size(), 1100);
  const std::set<Endpoint> new_endpoints = open_mappings(0, 1000, 800);
  EXPECT_EQ(new_endpoints.size(), 800);
  EXPECT_EQ(count_common(old_endpoints, new_endpoints), 0);
}

INSTANTIATE_TEST_SUITE_P(Level, QuarantineAtLevel, testing::Values(0, 1));

}  // namespace
}  // namespace ftnat::nat::pool_test
