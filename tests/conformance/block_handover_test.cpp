// Blocks that pass between groups: those that a group gives up, and those that a new group inherits.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "nat/pool/block_reclaimer.h"
#include "tests/conformance/fixture.h"

namespace ftnat::test {
namespace {

class BlockHandover : public Conformance {
 protected:
  static constexpr std::uint16_t kInheritedEndPort = nat::kFirstDynamicPort + 40 * 1024;
  static constexpr std::uint32_t kHolderOffset = 50;

  // The address has 63 blocks, of which the previous group held a part of the first 40, in blocks of its own
  // size.
  void start_new_group() {
    settings.port_block_size = 1024;
    settings.external_prefixes = {{kFirstExternal, 32}};
    start_nat();
    std::vector<nat::NatEvent> holdings;
    for (std::uint16_t port = nat::kFirstDynamicPort + 1000; port < kInheritedEndPort; port += 2048)
      holdings.push_back({0,
                          {kSubscriberA.address.value + kHolderOffset},
                          kFirstExternal,
                          port,
                          static_cast<std::uint16_t>(port + 63)});
    get_state().pool.inherit_holdings(holdings);
  }

  // Each subscriber takes a block. None may be refused.
  std::size_t count_inherited_blocks(std::uint32_t first_subscriber, std::uint32_t subscriber_count) {
    std::size_t count = 0;
    for (std::uint32_t index = first_subscriber; index < first_subscriber + subscriber_count; ++index) {
      const Endpoint source{{kSubscriberA.address.value + index}, 5000};
      count += deliver(make_udp(source, kServer)).source.port < kInheritedEndPort ? 1 : 0;
    }
    return count;
  }

  std::size_t revoke_all_blocks() {
    std::size_t count = 0;
    for (std::uint32_t block = 0; block < get_state().pool.get_block_count(); ++block) {
      const bool is_allocated =
          get_state().pool.get_owner(block) != nat::kNoIndex && !get_state().pool.is_spare(block);
      count += nat::revoke_block(get_nat().get_executor(), block, get_time()) && is_allocated ? 1 : 0;
    }
    return count;
  }

  // The replica inherits nothing.
  void check_replay() {
    const auto digest = get_state().compute_digest();
    takeover = Takeover::kReplay;
    take_over();
    EXPECT_EQ(get_state().compute_digest(), digest);
  }
};
FTNAT_INSTANTIATE_PATHS(BlockHandover);

TEST_P(BlockHandover, ANewGroupGivesAnInheritedBlockOnlyToItsHolder) {
  start_new_group();
  // The spare blocks of other subscribers have to give way first.
  for (std::uint32_t subscriber = 100; subscriber < 160; ++subscriber)
    get_nat().get_executor().reserve_ports(subscriber, get_time());
  ASSERT_EQ(get_state().pool.count_spare_blocks(0), 16U) << "a tenth of the address stays free for mappings";
  EXPECT_EQ(count_inherited_blocks(0, 5), 0U);
  EXPECT_EQ(get_state().pool.count_spare_blocks(0), 11U) << "each mapping restores that tenth";
  EXPECT_EQ(count_inherited_blocks(5, 18), 0U);
  EXPECT_EQ(send(make_udp({{kSubscriberA.address.value + 23}, 5000}, kServer)), "pool_exhausted+icmp");
  EXPECT_EQ(count_inherited_blocks(kHolderOffset, 1), 1U);
  advance_seconds(120);
  EXPECT_EQ(count_inherited_blocks(23, 10), 10U);
  check_replay();
}

TEST_P(BlockHandover, EachHolderOfAFullPoolGetsItsOwnBlockAgain) {
  constexpr std::uint32_t kAddressCount = 8;
  constexpr std::uint16_t kBlockSize = 16'128;
  settings.port_block_size = kBlockSize;
  settings.external_prefixes = {{kFirstExternal, 29}};
  start_nat();
  std::vector<nat::NatEvent> holdings;
  for (std::uint32_t index = 0; index < 4 * kAddressCount; ++index) {
    const auto first_port = static_cast<std::uint16_t>(nat::kFirstDynamicPort + index % 4 * kBlockSize);
    holdings.push_back({0,
                        {kSubscriberA.address.value + index},
                        {kFirstExternal.value + index / 4},
                        first_port,
                        static_cast<std::uint16_t>(first_port + kBlockSize - 1)});
  }
  get_state().pool.inherit_holdings(holdings);
  EXPECT_EQ(send(make_udp({{kSubscriberA.address.value + 40}, 5000}, kServer)), "pool_exhausted+icmp");
  for (const nat::NatEvent& holding : holdings) {
    const Endpoint external = deliver(make_udp({holding.inside_address, 5000}, kServer)).source;
    EXPECT_EQ(external.address, holding.external_address);
    EXPECT_THAT(external.port,
                testing::AllOf(testing::Ge(holding.first_port), testing::Le(holding.last_port)));
  }
  check_replay();
}

// Only the last of 64 addresses has blocks that the previous group did not hold, enough for every subscriber.
TEST_P(BlockHandover, ExpectedFailureASubscriberIsRefusedWhileAnotherAddressHasAFreeBlock) {
  constexpr std::uint32_t kAddressCount = 64;
  constexpr std::uint32_t kSubscriberCount = 20;
  settings.port_block_size = 1024;
  settings.external_prefixes = {{kFirstExternal, 26}};
  start_nat();
  std::vector<nat::NatEvent> holdings;
  for (std::uint32_t index = 0; index + 1 < kAddressCount; ++index) {
    holdings.push_back({0,
                        {kSubscriberA.address.value + kHolderOffset + index},
                        {kFirstExternal.value + index},
                        nat::kFirstDynamicPort,
                        65535});
  }
  get_state().pool.inherit_holdings(holdings);
  std::uint32_t refusal_count = 0;
  for (std::uint32_t index = 0; index < kSubscriberCount; ++index) {
    const Endpoint source{{kSubscriberA.address.value + index}, 5000};
    refusal_count += send(make_udp(source, kServer)) == "pool_exhausted+icmp" ? 1 : 0;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refusal_count, 0U), "refusal_count");
}

// The address has 63 blocks. Every second holder takes a spare block before its first mapping.
TEST_P(BlockHandover, ReturningHoldersLeaveOthersHalfOfTheAddressOrAllOtherBlocks) {
  settings.port_block_size = 1024;
  settings.external_prefixes = {{kFirstExternal, 32}};
  for (const std::uint32_t holder_count : {15, 16, 33}) {
    SCOPED_TRACE(holder_count);
    start_nat();
    std::vector<nat::NatEvent> holdings;
    for (std::uint32_t index = 0; index < holder_count; ++index) {
      const auto first_port = static_cast<std::uint16_t>(nat::kFirstDynamicPort + index * 1024);
      holdings.push_back({0,
                          {kSubscriberA.address.value + index},
                          kFirstExternal,
                          first_port,
                          static_cast<std::uint16_t>(first_port + 1023)});
    }
    get_state().pool.inherit_holdings(holdings);
    for (std::uint32_t index = 0; index < holder_count; index += 2) {
      get_nat().get_executor().reserve_ports(
          get_state().find_subscriber(holdings[index].inside_address).value(), get_time());
    }
    std::uint32_t own_count = 0;
    for (const nat::NatEvent& holding : holdings) {
      const std::uint16_t port = deliver(make_udp({holding.inside_address, 5000}, kServer)).source.port;
      own_count += port >= holding.first_port && port <= holding.last_port ? 1 : 0;
    }
    EXPECT_EQ(own_count, holder_count > 15 ? holder_count : 0);
    for (std::uint32_t index = 0; index < 63 - 2 * holder_count + own_count; ++index) {
      const Endpoint source{{kSubscriberA.address.value + 100 + index}, 5000};
      ASSERT_GT(deliver(make_udp(source, kServer)).source.port, holdings.back().last_port);
    }
  }
  check_replay();
}

TEST_P(BlockHandover, TheInheritanceEndsWithTheQuarantine) {
  start_new_group();
  advance_seconds(119);
  EXPECT_EQ(count_inherited_blocks(0, 5), 0U);
  advance_seconds(1);
  EXPECT_EQ(count_inherited_blocks(5, 5), 5U);
  check_replay();
}

TEST_P(BlockHandover, OnlyARemovedAddressGivesUpItsQuarantinedBlocks) {
  deliver(make_udp(kSubscriberA, kServer));
  deliver(make_udp(kSubscriberB, kServer));
  get_nat().start_recovery_quarantine();
  end_connection(
      {kSubscriberA.address, kServer.address, kSubscriberA.port, kServer.port, packet::Protocol::kUdp});
  advance_seconds(5);
  EXPECT_EQ(revoke_all_blocks(), 0U);
  settings.external_prefixes.clear();
  reload_settings();
  EXPECT_EQ(revoke_all_blocks(), 1U) << "the other block has a mapping";
  EXPECT_EQ(send(make_udp(kSubscriberA, kServer)), "pool_exhausted+icmp");
  EXPECT_THAT(get_events(), testing::Contains(testing::AllOf(
                                testing::Field(&nat::NatEvent::kind, nat::NatEventKind::kPortsReleased),
                                testing::Field(&nat::NatEvent::inside_address, kSubscriberA.address))));
  check_replay();
}

}  // namespace
}  // namespace ftnat::test
