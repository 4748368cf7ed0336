#include <map>
#include <random>
#include <set>

#include "nat/pool/port_transaction.h"
#include "tests/nat/pool_fixture.h"

namespace ftnat::nat::pool_test {
namespace {

using PortReservations = PoolTest;

TEST_F(PortReservations, OnlyAMappingThatEmptiesASetWritesTheSecondRow) {
  start_nat();
  ASSERT_EQ(count_refusals(0, 1, 1), 0U);
  const NatState& state = nat_->get_state();
  std::uint32_t write_count = 0;
  for (std::uint16_t port = 1; port <= 2 * Reservations::kMinSetSize; ++port) {
    sync_disks();
    const BatchIndex batch = state.subscriber_details.get_batch(0);
    ASSERT_EQ(send(0, port).drop_reason, packet::DropReason::kNone);
    write_count += state.subscriber_details.get_batch(0) != batch ? 1 : 0;
    EXPECT_TRUE(state.subscribers.load(0).row.has_second_set);
  }
  EXPECT_EQ(write_count, 2U);
}

TEST_F(PortReservations, NothingUsesAPortBeforeTheDisksKnowIt) {
  start_nat();
  const Decision first = send(0, 1000);
  ASSERT_EQ(first.drop_reason, packet::DropReason::kDiskWait);
  const packet::FlowKey inbound{first.translated.address, {0xC6130002},  first.translated.port, 9,
                                packet::Protocol::kUdp,   Side::kOutside};
  EXPECT_EQ(send(0, 1000).drop_reason, packet::DropReason::kDiskWait);      // The same connection.
  EXPECT_EQ(send(0, 1000, 81).drop_reason, packet::DropReason::kDiskWait);  // The same mapping.
  EXPECT_EQ(send(0, 1001).drop_reason,
            packet::DropReason::kDiskWait);  // A port whose reservation is not synced.
  EXPECT_EQ(nat_->get_executor().process({inbound}, now_, true).drop_reason,
            packet::DropReason::kUnsolicited);
  sync_disks();
  EXPECT_EQ(send(0, 1000).drop_reason, packet::DropReason::kNone);
  EXPECT_EQ(send(0, 1000).translated, first.translated);
  EXPECT_EQ(send(0, 1000, 82).drop_reason, packet::DropReason::kNone);
  EXPECT_EQ(send(0, 1002).drop_reason, packet::DropReason::kNone);
  EXPECT_EQ(nat_->get_executor().process({inbound}, now_, true).drop_reason, packet::DropReason::kNone);
  EXPECT_EQ(nat_->get_executor().get_disk_wait_count(), 3);
}

TEST_F(PortReservations, ANewStaticMappingWaitsForItsReload) {
  start_nat();
  settings_.static_mappings = {{packet::Protocol::kUdp, {{kFirstInside}, 53}, {{kFirstExternal}, 53}}};
  nat_->reload(settings_);
  EXPECT_EQ(send(0, 53).drop_reason, packet::DropReason::kDiskWait);
  sync_disks();
  EXPECT_EQ(send(0, 53).drop_reason, packet::DropReason::kNone);
}

TEST_F(PortReservations, AStaticMappingWaitsOnlyForTheReloadThatAddedIt) {
  const auto add_mapping = [&](std::uint16_t port) {
    settings_.static_mappings.push_back(
        {packet::Protocol::kUdp, {{kFirstInside}, port}, {{kFirstExternal}, port}});
  };
  for (const std::uint16_t port : {50, 51, 52}) add_mapping(port);
  start_nat();
  add_mapping(53);
  nat_->reload(settings_);
  sync_disks();

  add_mapping(54);
  settings_.static_mappings[2].inside.port = 62;
  nat_->reload(settings_);
  EXPECT_EQ(send(0, 50).drop_reason, packet::DropReason::kNone);
  --settings_.outside_mtu;
  nat_->reload(settings_);
  add_mapping(55);
  nat_->reload(settings_);
  for (const std::uint16_t port : {51, 53})
    EXPECT_EQ(send(0, port).drop_reason, packet::DropReason::kNone) << port;
  for (const std::uint16_t port : {54, 55, 62})
    EXPECT_EQ(send(0, port).drop_reason, packet::DropReason::kDiskWait) << port;
}

TEST_F(PortReservations, IdleSubscribersDoNotWaitBeforeOrAfterTheirBlockIsReleased) {
  start_nat();
  run_idle(100);
  std::set<Endpoint> externals;
  for (int round = 0; round < 2; ++round) {
    for (std::uint32_t subscriber = 0; subscriber < 2048; ++subscriber) {
      for (std::uint16_t port = 0; port < 2 * Reservations::kMinSetSize; ++port) {
        const Decision decision = send(subscriber, port);
        ASSERT_EQ(decision.drop_reason, packet::DropReason::kNone);
        externals.insert(decision.translated);
      }
    }
    run_idle(3000);
    EXPECT_EQ(nat_->get_state().slots.get_used_count(), 0);
  }
  EXPECT_GT(externals.size(), 2048 * 3 * Reservations::kMinSetSize);
}

TEST_F(PortReservations, TheirNumberFollowsTheRate) {
  start_nat();
  run_idle(100);
  // 1,000 new mappings a second, with a sync every 20 ms.
  for (std::uint16_t port = 0; port < 3000; ++port, ++now_) {
    if (port % 20 == 0) sync_disks();
    const packet::DropReason reason = send(0, port).drop_reason;
    ASSERT_TRUE(port < 200 || reason == packet::DropReason::kNone) << port << " " << packet::get_name(reason);
  }
}

TEST_F(PortReservations, SpareBlocksGiveWaySoThatEveryPortIsUsable) {
  settings_.external_prefixes = {{Ipv4Address{kFirstExternal}, 32}};
  settings_.max_ports_per_subscriber = 128;
  start_nat();
  run_idle(100);
  EXPECT_EQ(get_pool().count_spare_blocks(0), kBlockCount * 88 / 100);
  for (std::uint32_t subscriber = 1000; subscriber < 1000 + kBlockCount; ++subscriber) {
    for (std::uint16_t port = 0; port < 64; ++port)
      ASSERT_EQ(send_with_sync(subscriber, port).drop_reason, packet::DropReason::kNone) << subscriber;
  }
  EXPECT_EQ(send(0, 0).drop_reason, packet::DropReason::kPoolExhausted);
}

TEST_F(PortReservations, TheyCountTowardNoQuota) {
  settings_.max_ports_per_subscriber = 100;
  start_nat();
  run_idle(100);
  for (std::uint16_t port = 0; port < 100; ++port)
    ASSERT_EQ(send_with_sync(0, port).drop_reason, packet::DropReason::kNone);
  EXPECT_EQ(send(0, 100).drop_reason, packet::DropReason::kPortQuota);
  EXPECT_EQ(count_subscriber_blocks(0), 2);
}

TEST_F(PortReservations, TheyLeaveADrainingAddress) {
  start_nat();
  run_idle(100);
  settings_.external_prefixes = {{Ipv4Address{kFirstExternal + 8}, 29}};
  nat_->reload(settings_);
  run_idle(100);
  for (std::uint32_t index = 0; index < 8; ++index) EXPECT_EQ(count_owned_blocks(index), 0);
  for (std::uint32_t subscriber = 0; subscriber < 2048; ++subscriber) {
    const Decision decision = send(subscriber, 1);
    ASSERT_EQ(decision.drop_reason, packet::DropReason::kNone);
    ASSERT_GE(decision.translated.address.value, kFirstExternal + 8);
  }
}

TEST_F(PortReservations, SpareBlocksGiveWayToStaticMappings) {
  start_nat();
  run_idle(100);
  for (std::uint16_t index = 0; index < 200; ++index) {
    settings_.static_mappings.push_back({packet::Protocol::kUdp,
                                         {{kFirstInside + index}, 53},
                                         {{kFirstExternal}, static_cast<std::uint16_t>(2000 + 64 * index)}});
  }
  nat_->reload(settings_);
  sync_disks();
  for (std::uint32_t subscriber = 0; subscriber < 200; ++subscriber) {
    EXPECT_EQ(send(subscriber, 53).translated, settings_.static_mappings[subscriber].external);
    EXPECT_EQ(send_with_sync(subscriber, 1).translated.address.value, kFirstExternal);
  }
}

TEST_F(PortReservations, NewSubscribersSpreadEvenlyWhicheverPrefixAReloadRemoves) {
  settings_.inside_prefixes = {{Ipv4Address{kFirstInside}, 19}};
  const std::vector<Ipv4Prefix> prefixes = {{Ipv4Address{kFirstExternal}, 24},
                                            {Ipv4Address{kFirstExternal + 512}, 24},
                                            {Ipv4Address{kFirstExternal + 1024}, 28}};
  for (const auto& kept :
       {std::vector{prefixes[0]}, {prefixes[1]}, {prefixes[2]}, {prefixes[0], prefixes[2]}}) {
    settings_.external_prefixes = prefixes;
    start_nat();
    settings_.external_prefixes = kept;
    nat_->reload(settings_);
    std::map<Ipv4Address, std::uint32_t> counts;
    for (std::uint32_t subscriber = 0; subscriber < 8192; ++subscriber) {
      const Decision decision = send_with_sync(subscriber, 1);
      ASSERT_EQ(decision.drop_reason, packet::DropReason::kNone);
      ++counts[decision.translated.address];
    }
    const std::uint32_t address_count = AddressNumbering(kept).get_count();
    EXPECT_EQ(counts.size(), address_count);
    for (const auto& [address, count] : counts)
      EXPECT_LE(count, 8192 / address_count + 5) << to_string(address);
  }
}

TEST(ChooseBit, SelectsTheSetBitWithTheHashsRank) {
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    std::uint64_t bits = UINT64_MAX;
    for (int count = iteration % 6; count > 0; --count) bits &= random();
    std::vector<std::uint32_t> indexes;
    for (std::uint64_t rest = bits; rest != 0; rest &= rest - 1) indexes.push_back(std::countr_zero(rest));
    if (indexes.empty()) continue;
    const std::uint64_t hash = random();
    ASSERT_EQ(choose_bit(bits, hash), indexes[reduce_hash(hash << 32, indexes.size())])
        << bits << " " << hash;
  }
}

}  // namespace
}  // namespace ftnat::nat::pool_test
