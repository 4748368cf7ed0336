#include "nat/state/row_links.h"
#include "tests/nat/pool_fixture.h"

namespace ftnat::nat::pool_test {
namespace {

using PortBlocks = PoolTest;

TEST_F(PortBlocks, AreReleasedIfAnUndoRemovesTheirOnlyMapping) {
  start_nat();
  send_with_sync(0, 1);
  run_idle(1500);
  const Endpoint external = send_with_sync(0, 2).translated;
  run_idle(500);  // The block's quarantine ends while it is in use.
  NatState& state = nat_->get_state();
  const auto [slot, version] =
      state.find_connection({{kFirstInside}, {0xC6130001}, 2, 80, packet::Protocol::kUdp});
  ASSERT_TRUE(unlink_row(state, slot, version.row, {}));
  state.connections.restore(slot, {}, version.batch);
  run_idle(1000);
  EXPECT_FALSE(get_pool().is_allocated(state.get_policy().find_block(external)));
}

TEST_F(PortBlocks, OfferThePortsOfAnEndedQuarantineAfterTheNextRecovery) {
  settings_ = {.inside_prefixes = settings_.inside_prefixes,
               .external_prefixes = {{Ipv4Address{kFirstExternal}, 32}},
               .port_block_size = kDynamicPortCount,
               .max_ports_per_subscriber = kDynamicPortCount,
               .max_connections_per_subscriber = kDynamicPortCount,
               .timeouts = {4000, 4000, 4000, 4000, 4000, 4000, 500}};
  settings_.protocol_quotas[to_quota_index(packet::Protocol::kUdp)] = {kDynamicPortCount, kDynamicPortCount};
  start_nat();
  ASSERT_EQ(count_refusals(0, 1, kDynamicPortCount), 0);
  run_idle(2000, 500);
  start_recovery();
  for (int round = 0; round < 6; ++round) {
    ASSERT_EQ(count_refusals(0, 1, 1), 0);
    run_idle(1000, 500);
  }
  start_recovery();
  EXPECT_EQ(count_refusals(0, 1, 100), 0);
}

// An expected failure: it asserts today's result, which is a known issue. Random ports would be in 8 groups.
TEST_F(PortBlocks, GiveSuccessiveMappingsPortsOfOneGroup) {
  settings_.port_block_size = 32'256;
  start_nat();
  run_idle(100);
  const std::uint16_t first_port = send_with_sync(0, 0).translated.port;
  for (std::uint16_t port = 1; port < 8; ++port)
    EXPECT_EQ(send_with_sync(0, port).translated.port / 64, first_port / 64);
}

}  // namespace
}  // namespace ftnat::nat::pool_test
