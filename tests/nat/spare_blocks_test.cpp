// Reservations are invisible: spare blocks cause no allocation event and no refusal, and pair no subscriber.
#include <gtest/gtest-spi.h>

#include <map>
#include <random>

#include "nat/state/row_links.h"
#include "nat/translate/host_binder.h"
#include "tests/nat/pool_fixture.h"

namespace ftnat::nat::pool_test {
namespace {

constexpr GroupTimeMs kEarlyEndMs = 337'500;  // Of a recovery quarantine with the default timeouts.

class SpareBlocks : public PoolTest {
 protected:
  SpareBlocks() {
    settings_.external_prefixes = {{Ipv4Address{kFirstExternal}, 32}};
    settings_.timeouts = {};
  }

  void add_addresses() {
    settings_.external_prefixes.push_back({Ipv4Address{kFirstExternal + 256}, 24});
    nat_->reload(settings_);
    run_idle(100);
  }
  [[nodiscard]] auto count_events(NatEventKind kind) const {
    return std::ranges::count(events_, kind, &NatEvent::kind);
  }
};

TEST_F(SpareBlocks, AreAllocatedByTheirFirstMapping) {
  start_nat();
  run_idle(100);
  EXPECT_EQ(count_events(NatEventKind::kPortsReserved), get_pool().count_spare_blocks(0));
  EXPECT_EQ(count_events(NatEventKind::kPortsAllocated), 0);
  EXPECT_EQ(count_refusals(500, 1000, 2), 0);
  run_idle(500'000, 1000);
  EXPECT_EQ(count_events(NatEventKind::kPortsAllocated), 1000);
  EXPECT_EQ(count_events(NatEventKind::kPortsReleased), 1000);
}

TEST_F(SpareBlocks, AreSpareAgainWhenTheirFirstMappingIsUndone) {
  start_nat();
  run_idle(100);
  const std::uint32_t spare_count = get_pool().count_spare_blocks(0);
  EXPECT_EQ(count_refusals(0, 1, 1), 0);
  EXPECT_EQ(get_pool().count_spare_blocks(0), spare_count - 1);
  const auto [slot, version] =
      nat_->get_state().find_connection({{kFirstInside}, {0xC6130001}, 0, 80, packet::Protocol::kUdp});
  ASSERT_TRUE(unlink_row(nat_->get_state(), slot, version.row, {}));
  EXPECT_EQ(get_pool().count_spare_blocks(0), spare_count);
}

TEST_F(SpareBlocks, ThatAnEarlierVersionReportedAreReleasedOnce) {
  start_nat();
  run_idle(100);
  auto [row, batch] = nat_->get_state().subscriber_details.load(0);
  row.has_reported_spare_blocks = 8;
  nat_->get_state().subscriber_details.store(0, row, batch, 0);
  run_idle(200'000, 100);
  EXPECT_EQ(count_events(NatEventKind::kPortsReleased), 1);
  EXPECT_EQ(send(0, 1).drop_reason, packet::DropReason::kNone);
}

TEST_F(SpareBlocks, GoToNoSubscriberWithAStaticAddress) {
  settings_.external_prefixes = {{Ipv4Address{kFirstExternal}, 31}};
  settings_.static_mappings = {make_static_address({kFirstInside}, {kFirstExternal})};
  start_nat();
  run_idle(100);
  EXPECT_EQ(count_subscriber_blocks(0), 0);
  EXPECT_EQ(count_subscriber_blocks(1), 1);
}

// The subscriber has no row, and so no reserved port, before its first packet.
TEST_F(SpareBlocks, ExpectedFailureANewIpv6SubscriberWaitsForTheDisks) {
  const Ipv6Prefix prefix = parse_ipv6_prefix("2001:db8::/48").value();
  settings_.nat64 = {.prefix = parse_ipv6_prefix("2001:db8:64::/96").value(),
                     .inside_prefixes = {prefix},
                     .max_subscribers = 64};
  start_nat();
  run_idle(100);
  HostPin pin;
  ASSERT_EQ(bind_host(nat_->get_executor(), {prefix.address.high, 1}, now_, pin), packet::DropReason::kNone);
  nat_->get_executor().process({{pin.get_id(), {0xC6130001}, 1, 80, packet::Protocol::kUdp}}, now_, true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(nat_->get_executor().get_disk_wait_count(), 0), "get_disk_wait_count");
}

TEST_F(SpareBlocks, KeepAPoolThatIs85PercentFullFromWaiting) {
  start_nat();
  run_idle(100);
  EXPECT_EQ(count_refusals(0, kBlockCount * 85 / 100, 4), 0);
  EXPECT_EQ(nat_->get_executor().get_disk_wait_count(), 0);
}

// Each subscriber has about 250 mappings, so its fifth block drains and fills again and again.
TEST_F(SpareBlocks, ADrainingBlockKeepsItsSyncedReservations) {
  constexpr std::uint32_t kSubscriberCount = 32;
  constexpr int kConnectionCount = 100'000;
  settings_.timeouts = {.udp_ms = 35'000, .port_block_quarantine_ms = 120'000};
  start_nat();
  run_idle(100);
  std::mt19937 random(1);
  for (int index = 0; index < kConnectionCount; ++index) {
    const std::uint32_t subscriber = random() % kSubscriberCount;
    send(subscriber, random());
    if (index % 2 == 0) continue;
    sync_disks();
    now_ += 10;
    while (!sweeper_->sweep_all(now_)) seal_batch();
  }
  EXPECT_LT(nat_->get_executor().get_disk_wait_count(), kConnectionCount / 10'000);
  EXPECT_LE(get_pool().count_allocated_blocks(0), 5 * kSubscriberCount);
}

TEST_F(SpareBlocks, GoFirstToSubscribersThatHaveBeenActive) {
  start_nat();
  run_idle(100);
  EXPECT_EQ(count_refusals(1300, 600, 1), 0);
  EXPECT_EQ(nat_->get_executor().get_disk_wait_count(), 600);
  run_idle(500'000, 100);
  EXPECT_EQ(count_refusals(1000, 200, 1), 0);
  run_idle(200'000, 100);
  EXPECT_EQ(count_refusals(1300, 600, 1), 0);
  EXPECT_LE(nat_->get_executor().get_disk_wait_count(), 800 + 6);
}

TEST_F(SpareBlocks, DoNotKeepSubscribersFromAddedAddresses) {
  start_nat();
  run_idle(100);
  add_addresses();
  EXPECT_EQ(count_refusals(0, 700, 1), 0);
  EXPECT_LE(count_owned_blocks(0) - get_pool().count_spare_blocks(0), kBlockCount * 11 / 100);
  EXPECT_EQ(count_refusals(0, 700, 200), 0);
}

TEST_F(SpareBlocks, LeaveEveryLargeBlockToMappings) {
  settings_.inside_prefixes = {{Ipv4Address{kFirstInside}, 25}};
  settings_.port_block_size = 512;
  start_nat();
  for (const std::uint32_t first_subscriber : {0, 21, 42, 63, 84, 105}) {
    for (std::uint16_t port = 0; port < 500; ++port, now_ += 90)
      ASSERT_EQ(count_refusals(first_subscriber, 21, 1, port), 0);
  }
}

TEST_F(SpareBlocks, ARecoveryLeavesFreePortsInEachSubscribersBlock) {
  start_nat();
  run_idle(100);
  EXPECT_EQ(count_refusals(0, 700, 30), 0);
  start_recovery();
  run_idle(100);
  EXPECT_EQ(count_refusals(0, 700, 16, 1000), 0);
}

TEST_F(SpareBlocks, QuarantinedBlocksDoNotKeepSubscribersFromAddedAddresses) {
  settings_.timeouts.udp_ms = 1000;
  start_nat();
  EXPECT_EQ(count_refusals(0, 700, 60), 0);
  start_recovery();
  run_idle(3000);
  add_addresses();
  EXPECT_EQ(count_refusals(0, 700, 60, 1000), 0);
}

TEST_F(SpareBlocks, OnlyAnAddressThatWouldRefuseEndsItsQuarantineEarly) {
  layout_.format_level = 0;
  start_nat();
  std::map<Endpoint, std::uint32_t> old_holders;
  for (std::uint32_t index = 0; index < 700 * 60; ++index)
    old_holders[send_with_sync(index / 60, index % 60).translated] = index / 60;
  start_recovery();
  run_idle(kEarlyEndMs + 1000, 500);
  std::size_t reused_count = 0;
  for (std::uint32_t index = 0; index < 700 * 60; ++index) {
    const bool is_full = !get_pool().is_available(0);
    const Decision decision = send_with_sync(index / 60, 1000 + index % 60);
    ASSERT_EQ(decision.drop_reason, packet::DropReason::kNone);
    if (!old_holders.contains(decision.translated)) continue;
    ASSERT_TRUE(is_full || reused_count > 0);
    ++reused_count;
  }
  EXPECT_GT(reused_count, 0);
}

class SpareBlocksOfSize : public SpareBlocks, public testing::WithParamInterface<std::uint32_t> {
 protected:
  SpareBlocksOfSize() { settings_.port_block_size = GetParam(); }
};

TEST_P(SpareBlocksOfSize, CauseRefusalsOnlyUntilTheEarlyEndOfARecoveryQuarantine) {
  layout_.format_level = 0;
  settings_.inside_prefixes = {{Ipv4Address{kFirstInside}, 16}};
  const std::uint32_t block_count = kDynamicPortCount / GetParam();
  for (const std::uint32_t established_ms : {4000, 1'000'000}) {
    settings_.timeouts = {established_ms, 500, 500, 4000, 500, 500, 200};
    start_nat();
    run_idle(1000);
    const std::uint32_t spare_count = get_pool().count_spare_blocks(0);
    EXPECT_NEAR(spare_count, block_count * 0.88, block_count * 0.02);
    start_recovery();
    for (int round = 0; round < 3; ++round) {
      EXPECT_EQ(count_refusals(65'536 - block_count, block_count, 1), spare_count);
      run_idle(round < 2 ? GroupTimeMs{2240} : GroupTimeMs{150});
    }
    EXPECT_EQ(count_refusals(65'536 - block_count, block_count, 1), 0);
  }
}

INSTANTIATE_TEST_SUITE_P(BlockSize, SpareBlocksOfSize, testing::Values(2, 8, 16, 64));

// A pool without reservations, with the blocks that the events have allocated, takes a block exactly when the
// subscriber's are full, and refuses exactly when there is none to take.
class PoolWithoutReservations : public SpareBlocksOfSize {
 protected:
  void apply_events() {
    seal_batch();
    for (const NatEvent& event : std::exchange(events_, {})) {
      if (event.kind != NatEventKind::kPortsAllocated && event.kind != NatEventKind::kPortsReleased) continue;
      const int change = event.kind == NatEventKind::kPortsAllocated ? 1 : -1;
      std::uint32_t& own_count =
          subscriber_blocks_[{event.inside_address.value - kFirstInside, event.external_address}];
      if (own_count == 0 || own_count + change == 0) holder_counts_[event.external_address] += change;
      own_count += change;
      address_blocks_[event.external_address] += change;
      block_count_ += change;
    }
  }

  // The last sixteenth is for the holders with less than an equal share.
  std::uint32_t count_obtainable_blocks(Ipv4Address address, std::uint32_t port_count) {
    const std::uint32_t block_count = kDynamicPortCount / GetParam();
    const bool is_heavy = port_count * holder_counts_[address] >= block_count * GetParam();
    return is_heavy ? block_count - block_count / 16 : block_count;
  }

  void check_new_mapping(std::uint32_t subscriber, std::uint16_t port) {
    apply_events();
    const std::uint32_t port_count = nat_->get_state().subscribers.get_derived(subscriber).port_count.get();
    Ipv4Address& address = addresses_[subscriber];
    const bool has_port = port_count < subscriber_blocks_[{subscriber, address}] * GetParam();
    const bool has_block = port_count == 0
                               ? block_count_ < get_pool().get_block_count()
                               : address_blocks_[address] < count_obtainable_blocks(address, port_count);
    const Decision decision = send_with_sync(subscriber, port);
    const bool is_accepted = decision.drop_reason == packet::DropReason::kNone;
    ASSERT_EQ(is_accepted, has_port || has_block) << packet::get_name(decision.drop_reason);
    ++(is_accepted ? accepted_count_ : refused_count_);
    if (!is_accepted) return;
    const bool has_moved = std::exchange(address, decision.translated.address) != decision.translated.address;
    ASSERT_TRUE(port_count == 0 || !has_moved);
    const std::uint32_t expected_count = block_count_ + (has_port && !has_moved ? 0 : 1);
    apply_events();
    ASSERT_EQ(block_count_, expected_count);
  }

  std::map<std::pair<std::uint32_t, Ipv4Address>, std::uint32_t> subscriber_blocks_;
  std::map<Ipv4Address, std::uint32_t> address_blocks_;
  std::map<Ipv4Address, std::uint32_t> holder_counts_;
  std::map<std::uint32_t, Ipv4Address> addresses_;
  std::uint32_t block_count_ = 0;
  std::size_t accepted_count_ = 0;
  std::size_t refused_count_ = 0;
};

// The load rises beyond the pool's capacity and falls again, while the active subscribers drift.
TEST_P(PoolWithoutReservations, AcceptsTheSameMappings) {
  const std::uint32_t block_count = 2 * (kDynamicPortCount / GetParam());
  settings_ = {.inside_prefixes = {{Ipv4Address{kFirstInside}, 18}},
               .external_prefixes = {{Ipv4Address{kFirstExternal}, 31}},
               .port_block_size = GetParam(),
               .filtering = Filtering::kEndpointIndependent,
               .max_ports_per_subscriber = kDynamicPortCount,
               .max_connections_per_subscriber = kDynamicPortCount,
               .timeouts = {.udp_ms = 2000, .port_block_quarantine_ms = 500}};
  start_nat();
  std::mt19937 random(GetParam());
  std::map<std::uint32_t, std::uint16_t> next_ports;
  for (std::uint32_t step = 0; step < 120; ++step) {
    run_idle(100);
    for (std::uint32_t count = 50 * (step % 60); count > 0; --count) {
      const std::uint32_t rank = random() % (1 + random() % (block_count * (step % 60) / 50 + 1));
      const std::uint32_t subscriber = (rank + step * block_count / 60) * 7 % 16'384;
      ASSERT_NO_FATAL_FAILURE(check_new_mapping(subscriber, next_ports[subscriber]++)) << "step " << step;
    }
  }
  EXPECT_GT(accepted_count_, 10'000);
  EXPECT_GT(refused_count_, 100);
}

INSTANTIATE_TEST_SUITE_P(BlockSize, PoolWithoutReservations,
                         testing::Values(16, 20, 64, 200, 512, 4032, 32'256));

// Subscribers join one after another until their mappings need nine tenths of the address. The early ones
// take a further block for their reserved ports.
TEST(ReservedPortsOfACrowdedAddress, LeaveTheBlocksThatTheMappingsDoNotNeed) {
  constexpr GroupTimeMs kStepMs = 100;
  constexpr GroupTimeMs kLifetimeMs = 11'500;  // Of a mapping, with the slack and the sweeper's delay.
  constexpr GroupTimeMs kRampMs = 200'000;
  for (const std::uint32_t port_count : {40, 100}) {
    const std::uint32_t subscriber_count = kDynamicPortCount / 64 / (port_count / 64 + 1) * 9 / 10;
    StandaloneNat nat({.max_connections = 100'000},
                      {.inside_prefixes = {{Ipv4Address{kFirstInside}, 22}},
                       .external_prefixes = {{Ipv4Address{0xC6120001}, 32}},
                       .timeouts = {.udp_ms = 10'000, .port_block_quarantine_ms = 30'000}},
                      1);
    std::size_t refused_count = 0;
    for (GroupTimeMs now = kStepMs; now < kRampMs + kLifetimeMs; now += kStepMs) {
      const auto port = static_cast<std::uint16_t>(now * port_count / kLifetimeMs);
      if (port == (now - kStepMs) * port_count / kLifetimeMs) continue;
      for (std::uint32_t index = 0; index < subscriber_count * std::min(now, kRampMs) / kRampMs; ++index) {
        nat.advance_time(now);
        const packet::FlowKey key{{kFirstInside + index}, {0xC6130001}, port, 80, packet::Protocol::kUdp};
        refused_count +=
            nat.get_executor().process({key}, now, true).drop_reason != packet::DropReason::kNone ? 1 : 0;
      }
    }
    EXPECT_EQ(refused_count, 0) << port_count;
  }
}

}  // namespace
}  // namespace ftnat::nat::pool_test
