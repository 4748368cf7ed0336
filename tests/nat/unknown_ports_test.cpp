// A recovery from the state of one node, which lacks the ports that the other two reserved without it.
#include <gtest/gtest-spi.h>

#include <set>

#include "nat/policy/port_forwards.h"
#include "tests/nat/pool_fixture.h"

namespace ftnat::nat::pool_test {
namespace {

class UnknownPorts : public PoolTest {
 protected:
  // Each subscriber opens port_count mappings, none of which may be refused.
  std::set<Endpoint> bind_ports(std::uint32_t subscriber_count, std::uint16_t first_port,
                                std::uint16_t port_count) {
    std::set<Endpoint> endpoints;
    for (std::uint32_t index = 0; index < subscriber_count * port_count; ++index) {
      const Decision decision =
          send_with_sync(index % subscriber_count, first_port + index / subscriber_count);
      if (decision.drop_reason == packet::DropReason::kNone) endpoints.insert(decision.translated);
    }
    EXPECT_EQ(endpoints.size(), subscriber_count * port_count);
    return endpoints;
  }

  // How many ports of the lost tail the survivor binds again. Both runs are equal until the cut. The survivor
  // opens further_count more mappings for each subscriber.
  std::size_t count_double_bindings(std::uint32_t subscriber_count, std::uint16_t port_count,
                                    bool has_upper_blocks = false, std::uint16_t further_count = 0) {
    std::array<std::set<Endpoint>, 2> endpoints;
    for (const bool is_survivor : {false, true}) {
      now_ = 1;
      start_nat();
      run_idle(100);
      bind_ports(subscriber_count, 0, 5);
      if (has_upper_blocks) {
        start_recovery(/*has_unknown_ports=*/true);
        bind_ports(subscriber_count, 100, 5);
      }
      if (is_survivor) {
        start_recovery(/*has_unknown_ports=*/true);
        start_recovery();  // It inherits them.
        run_idle(100);
      }
      endpoints.at(is_survivor ? 1 : 0) = bind_ports(subscriber_count, is_survivor ? 2000 : 1000,
                                                     port_count + (is_survivor ? further_count : 0));
    }
    return std::ranges::count_if(endpoints[1],
                                 [&](Endpoint endpoint) { return endpoints[0].contains(endpoint); });
  }

  // The subscribers of one address open a mapping before and one after a recovery with unknown ports. Then
  // busy_count of them open 3,000 each, which is within their quota.
  std::size_t count_refusals_after_recovery(std::uint32_t subscriber_count, std::uint32_t busy_count) {
    settings_.external_prefixes = {{Ipv4Address{kFirstExternal}, 32}};
    start_nat();
    bind_ports(subscriber_count, 0, 1);
    start_recovery(/*has_unknown_ports=*/true);
    bind_ports(subscriber_count, 1, 1);
    return count_refusals(0, busy_count, 3000, 1000);
  }
};

TEST_F(UnknownPorts, AnAddressUnderTwoFifthsFullBindsNoneOfThemAgain) {
  for (const std::uint32_t block_size : {1, 8, 64, 80}) {
    settings_.port_block_size = block_size;
    EXPECT_EQ(count_double_bindings(300, 150), 0U) << "port_block_size " << block_size;
  }
}

TEST_F(UnknownPorts, TheBlocksOfAnEarlierSuchRecoveryAreAvoidedToo) {
  settings_.inside_prefixes = {{Ipv4Address{kFirstInside}, 24}};
  EXPECT_EQ(count_double_bindings(256, 40, /*has_upper_blocks=*/true), 0U);
}

// With 64 subscribers, the address has no overflow block.
TEST_F(UnknownPorts, AnAssignedBlockUnderTwoFifthsFullBindsNoneOfThemAgain) {
  for (const FormatLevel level : {0, 1}) {
    layout_.format_level = level;
    for (const std::uint32_t block_size : {100, 1008}) {
      use_deterministic_pool(26, block_size);
      EXPECT_EQ(count_double_bindings(64, block_size * 3 / 10), 0U) << "ports_per_subscriber " << block_size;
    }
  }
}

TEST_F(UnknownPorts, OverflowBlocksComeBeforeTheLowerHalfOfAnAssignedBlock) {
  use_deterministic_pool(29, 64);
  EXPECT_EQ(count_double_bindings(8, 12, /*has_upper_blocks=*/false, /*further_count=*/150), 0U);
}

TEST_F(UnknownPorts, AnAssignedBlockWithoutOverflowRefusesOnlyItsQuarantinedPorts) {
  use_deterministic_pool(26, 1008);
  start_nat();
  run_idle(100);
  start_recovery(/*has_unknown_ports=*/true);
  EXPECT_EQ(open_mappings(0, 0, 1008).size(), 1008 - 2 * Reservations::kMinSetSize);
}

TEST_F(UnknownPorts, AForwardAvoidsThePortsOfLostForwardsAndTheLowerHalf) {
  for (const bool is_deterministic : {false, true}) {
    if (is_deterministic) use_deterministic_pool(26, 900);
    start_nat();
    const Ipv4Address address{kFirstExternal + (is_deterministic ? 256 : 0)};
    const StaticMapping forward{packet::Protocol::kUdp, {{kFirstInside}, 1000}, {address}, 499};
    const Endpoint lost_endpoint = choose_external_endpoint(nat_->get_state(), forward, now_).external;
    start_recovery(/*has_unknown_ports=*/true);
    const StaticMapping chosen = choose_external_endpoint(nat_->get_state(), forward, now_);
    EXPECT_LT(chosen.get_last_port(Side::kOutside), lost_endpoint.port);
    EXPECT_GT(chosen.external.port, 40'000);
  }
}

// The other two nodes may have added forwards, which take the highest free ports.
TEST_F(UnknownPorts, MappingsAvoidTheBlocksOfLostForwards) {
  settings_.inside_prefixes = {{Ipv4Address{kFirstInside}, 24}};
  settings_.external_prefixes = {{Ipv4Address{kFirstExternal}, 32}};
  start_nat();
  run_idle(100);
  const StaticMapping forward{packet::Protocol::kUdp, {{kFirstInside}, 1000}, {{kFirstExternal}}, 1999};
  const Endpoint lost_endpoint = choose_external_endpoint(nat_->get_state(), forward, now_).external;
  start_recovery(/*has_unknown_ports=*/true);
  run_idle(100);
  EXPECT_LT(bind_ports(256, 0, 20).rbegin()->port, lost_endpoint.port);
  // The rest of the upper half is then too small.
  EXPECT_LT(bind_ports(170, 100, 50).rbegin()->port, lost_endpoint.port);
}

TEST_F(UnknownPorts, AvoidingThemLeavesTwoFifthsOfAnAddressFree) {
  settings_.pairing = Pairing::kPreferred;  // The busy subscribers may then fill the only address.
  for (const std::uint32_t subscriber_count : {300, 390, 448, 600})
    EXPECT_EQ(count_refusals_after_recovery(subscriber_count, 8), 0U) << subscriber_count << " subscribers";
}

// Without the subscribers' second blocks, these mappings would need 806 of the 1,008 blocks.
TEST_F(UnknownPorts, ExpectedFailureAvoidingThemRefusesAGrowthOfHalfAnAddress) {
  const std::size_t refusal_count = count_refusals_after_recovery(300, 11);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refusal_count, 0U), "refusal_count");
}

TEST_F(UnknownPorts, ExpectedFailureAFullerAddressRefusesNothingButBindsSomeAgain) {
  settings_.external_prefixes = {{Ipv4Address{kFirstExternal}, 32}};
  const std::size_t double_count = count_double_bindings(900, 20);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(double_count, 0U), "double_count");
}

}  // namespace
}  // namespace ftnat::nat::pool_test
