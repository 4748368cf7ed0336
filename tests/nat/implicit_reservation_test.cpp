// The unbound ports of a nearly full group need no sync, and a recovery quarantines them
// (journal/implicit-reservations.md).
#include <gtest/gtest-spi.h>

#include "nat/pool/recovery_quarantine.h"
#include "tests/nat/pool_fixture.h"

namespace ftnat::nat::pool_test {
namespace {

class ImplicitReservations : public PoolTest {
 protected:
  static constexpr std::uint16_t kFullBlockCount = 8;
  static constexpr std::uint16_t kUdpQuota = kFullBlockCount * 64;

  ImplicitReservations() {
    settings_.inside_prefixes = {{Ipv4Address{kFirstInside}, 31}};
    settings_.external_prefixes = {{Ipv4Address{kFirstExternal}, 32}};
    settings_.max_ports_per_subscriber = kUdpQuota * 16 / 15;  // UDP leaves a sixteenth to the others.
    settings_.timeouts = {.udp_ms = 300'000, .dns_ms = 2000};
  }

  // Subscriber 0 fills its blocks, and free_count mappings of each expire. The disks lack those expiries.
  // Returns the freed endpoints.
  std::set<Endpoint> fill_blocks_and_free_ports(std::uint16_t free_count) {
    now_ = 1;
    start_nat();
    run_idle(100);
    std::set<Endpoint> freed_endpoints;
    for (std::uint16_t port = 0; port < kUdpQuota; ++port) {
      const bool expires = port % 64 < free_count;
      const Decision decision = send(0, port, expires ? 53 : 80);
      EXPECT_EQ(decision.drop_reason, packet::DropReason::kNone);
      if (expires) freed_endpoints.insert(decision.translated);
      sync_disks();
    }
    now_ += 4000;
    EXPECT_TRUE(sweeper_->sweep_all(now_));
    seal_batch();
    for (std::uint32_t block = 0; block < kBlockCount; ++block) {
      if (!get_pool().is_allocated(block)) continue;
      EXPECT_EQ(get_pool().count_bound_ports(block), 64 - free_count);
    }
    next_port_ = kUdpQuota;
    return freed_endpoints;
  }

  // Subscriber 0 opens mapping_count mappings within one sync.
  std::uint64_t count_waits(int mapping_count) {
    const std::uint64_t old_count = nat_->get_executor().get_disk_wait_count();
    for (int index = 0; index < mapping_count; ++index) {
      EXPECT_THAT(send(0, next_port_++).drop_reason,
                  testing::AnyOf(packet::DropReason::kNone, packet::DropReason::kDiskWait));
    }
    return nat_->get_executor().get_disk_wait_count() - old_count;
  }

  // Leaves out a set in a spare block.
  int count_set_ports() {
    int count = 0;
    for (const ReservedPorts& set : nat_->get_state().load_reservations(0).row.sets)
      count += get_pool().is_allocated(set.group) ? std::popcount(set.bits) : 0;
    return count;
  }

  std::size_t count_quarantined_ports(const std::set<Endpoint>& endpoints) {
    return std::ranges::count_if(endpoints, [this](Endpoint endpoint) {
      const std::uint32_t group = nat_->get_state().get_policy().find_block(endpoint);
      const std::uint64_t bits = get_quarantined_ports(nat_->get_state(), group, QuarantineScope::kTcpPorts);
      return (bits >> endpoint.port % 64 & 1) != 0;
    });
  }

  std::uint16_t next_port_ = 0;
};

TEST_F(ImplicitReservations, TheLastPortsOfAllBlocksNeedNoSyncAndNoOtherBlock) {
  for (const std::uint16_t free_count : {1, 8}) {
    SCOPED_TRACE(free_count);
    fill_blocks_and_free_ports(free_count);
    sync_disks();
    EXPECT_EQ(count_waits(kFullBlockCount * free_count), 0);
    EXPECT_EQ(get_pool().count_allocated_blocks(0), kFullBlockCount);
  }
}

// A recovery by release 0.5.0 would quarantine only the two sets.
TEST_F(ImplicitReservations, FormatLevelZeroHasNone) {
  layout_.format_level = 0;
  const std::set<Endpoint> endpoints = fill_blocks_and_free_ports(1);
  sync_disks();
  const int reserved_count = count_set_ports();
  EXPECT_EQ(count_waits(kFullBlockCount), kFullBlockCount - reserved_count);

  fill_blocks_and_free_ports(1);
  start_recovery();
  EXPECT_EQ(count_quarantined_ports(endpoints), reserved_count);
}

// A recovery that lacks the expiry restores the old mapping of the port.
TEST_F(ImplicitReservations, APortWaitsForTheExpiryThatFreedIt) {
  for (const std::uint16_t free_count : {1, 8}) {
    fill_blocks_and_free_ports(free_count);
    EXPECT_EQ(count_waits(kFullBlockCount * free_count), kFullBlockCount * free_count);
  }
}

TEST_F(ImplicitReservations, APortWaitsForTheMappingThatMadeItsGroupNearlyFull) {
  fill_blocks_and_free_ports(9);
  sync_disks();
  const int reserved_count = count_set_ports();
  EXPECT_EQ(count_waits(kFullBlockCount * 9), kFullBlockCount * 9 - reserved_count);
}

// A loaded snapshot does not show when a port was freed.
TEST_F(ImplicitReservations, APortWaitsForTheLastLoadedSnapshot) {
  fill_blocks_and_free_ports(1);
  sync_disks();
  nat_->get_state().bindings.snapshot_batch.set(nat_->get_log().get_last_batch() + 1);
  const int reserved_count = count_set_ports();
  EXPECT_EQ(count_waits(kFullBlockCount), kFullBlockCount - reserved_count);
}

TEST_F(ImplicitReservations, ARecoveryQuarantinesThemAndNoOtherUnboundPort) {
  std::set<Endpoint> endpoints = fill_blocks_and_free_ports(8);
  start_recovery();
  EXPECT_EQ(count_quarantined_ports(endpoints), endpoints.size());
  EXPECT_EQ(count_common(open_mappings(0, kUdpQuota, 64), endpoints), 0);
  EXPECT_EQ(count_quarantined_ports(endpoints), endpoints.size());

  endpoints = fill_blocks_and_free_ports(9);
  const int reserved_count = count_set_ports();
  start_recovery();
  EXPECT_EQ(count_quarantined_ports(endpoints), reserved_count);
}

// Its only unbound ports have unsynced expiries.
TEST_F(ImplicitReservations, ExpectedFailureASubscriberAtItsQuotaWaitsAfterAnExpiry) {
  fill_blocks_and_free_ports(1);
  const std::uint64_t wait_count = count_waits(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(wait_count, 0), "wait_count");
}

}  // namespace
}  // namespace ftnat::nat::pool_test
