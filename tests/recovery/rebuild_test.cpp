// NatState::rebuild_derived_state() on a table with several slices, partitions and tasks.
#include <gtest/gtest.h>

#include "nat/translate/standalone.h"
#include "recovery/snapshot_loader.h"
#include "tests/recovery/concurrent_nat.h"

namespace ftnat::recovery {
namespace {

constexpr std::uint32_t kRebuiltRowCount = 150'000;

// The parameter is the length of the external prefix.
class RebuildTest : public testing::TestWithParam<std::uint8_t> {
 protected:
  static packet::FlowKey get_key(std::uint32_t index) {
    return {{0x64400000 + index % 200},
            {0xC6130000 + index / 5000},
            static_cast<std::uint16_t>(index / 200 % 25),
            80,
            index % 3 == 0 ? packet::Protocol::kIcmp : packet::Protocol::kUdp};
  }
  void SetUp() override {
    for (std::uint32_t index = 0; index < kRebuiltRowCount; ++index) {
      nat_.advance_time(0);
      nat_.get_executor().process({get_key(index)}, 0, true);
    }
    nat_.seal_batch();
    ASSERT_EQ(nat_.get_state().slots.get_used_count(), kRebuiltRowCount);
  }
  void load_rows(nat::NatState& state) {
    SnapshotScanner scanner(nat_.get_state(), 0, {.position = nat_.get_log().get_position()});
    SnapshotLoader(state).load_snapshot(scan_snapshot(scanner));
  }
  void expect_same_derived_state(nat::NatState& state) {
    const nat::NatState& original = nat_.get_state();
    EXPECT_EQ(state.compute_digest(), original.compute_digest());
    EXPECT_EQ(state.slots.get_used_count(), kRebuiltRowCount);
    for (std::uint32_t slot = 1; slot < original.get_connection_end_slot(); ++slot) {
      const nat::Connection row = original.connections.load(slot).row;
      if (row.protocol == packet::Protocol::kNone) continue;
      const packet::FlowKey inbound_key = row.get_key(Side::kOutside);
      ASSERT_EQ(state.find_connection(row.get_key(Side::kInside)).slot, slot);
      ASSERT_EQ(state.find_connection(inbound_key).slot, slot);
      ASSERT_EQ(state.mappings.count_references(nat::get_mapping_key(row)),
                original.mappings.count_references(nat::get_mapping_key(row)));
      ASSERT_EQ(state.find_permitted_endpoint(row.subscriber, inbound_key),
                original.find_permitted_endpoint(row.subscriber, inbound_key));
    }
  }

  nat::StandaloneNat nat_{{.max_connections = kRebuiltRowCount},
                          {.inside_prefixes = {{Ipv4Address{0x64400000}, 24}},
                           .external_prefixes = {{Ipv4Address{0xC6120000}, GetParam()}},
                           .filtering = nat::Filtering::kAddressDependent},
                          1};
};

TEST_P(RebuildTest, GivesTheDerivedStateThatTheTransactionsBuilt) {
  nat::NatState state({.max_connections = kRebuiltRowCount}, 1);
  load_rows(state);
  ASSERT_TRUE(state.rebuild_derived_state(3));
  expect_same_derived_state(state);
}

TEST_P(RebuildTest, RefusesTwoInsideEndpointsOnOnePortAndAWrongSubscriber) {
  nat::NatState state({.max_connections = kRebuiltRowCount}, 1);
  const std::uint32_t slot = nat_.get_state().find_connection(get_key(kRebuiltRowCount - 1)).slot;
  for (const bool changes_port : {true, false}) {
    load_rows(state);
    nat::Connection row = state.connections.load(slot).row;
    changes_port ? void(row.local_ports[to_index(Side::kInside)] = 999) : void(row.subscriber ^= 1);
    state.connections.restore(slot, row, 1);
    EXPECT_FALSE(state.rebuild_derived_state(3));
    EXPECT_TRUE(std::ranges::all_of(state.flow_index.get_unused_bytes(), std::logical_not()));
  }
  load_rows(state);  // Nothing of the failed attempts is left.
  ASSERT_TRUE(state.rebuild_derived_state(3));
  expect_same_derived_state(state);
}

INSTANTIATE_TEST_SUITE_P(Pools, RebuildTest, testing::Values(32, 26));

}  // namespace
}  // namespace ftnat::recovery
