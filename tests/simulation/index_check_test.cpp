// A node whose index or traffic counter has a memory error fetches the state.
#include <gtest/gtest-spi.h>

#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {
namespace {

enum class Corruption : std::uint8_t {
  kInsideKey,
  kOutsideKey,
  kMapping,
  kPort,
  kPermission,
  kCounter,
  kReferenceCount,
  kConnectionCount,
  kPortCount,
  kTcpPort,
  kAddressBlockCount,
  kTableCount,
  kHostIndex,
  kHostReferenceCount,
  kNonzeroHostReferenceCount,
  kPrefixIndex
};

// The parameters are also the node, of which 0 is the primary, and whether the standbys are cold.
class IndexCheckTest : public MemberTest,
                       public testing::WithParamInterface<std::tuple<Corruption, NodeIndex, bool>> {
 protected:
  static void flip_bits(const void* data, std::size_t offset, std::uint8_t bits) {
    static_cast<std::uint8_t*>(const_cast<void*>(data))[offset] ^=
        bits;  // NOLINT(*-const-cast): a memory error.
  }
  // The table has one mapping, which is first in its bucket. Its count starts at bit 45.
  static void flip_reference_count(nat::NatState& state, const nat::Connection& row) {
    const nat::MappingKey key = nat::get_mapping_key(row);
    flip_bits(state.mappings.locate(state.mappings.get_home(key)), 5, 0x40);
    ASSERT_EQ(state.mappings.count_references(key), 3U);
  }
  static void corrupt_state(nat::NatState& state, Corruption corruption) {
    ASSERT_EQ(state.slots.get_used_count(), 1U);
    std::uint32_t slot = 1;
    while (state.connections.load(slot).row.protocol == packet::Protocol::kNone) ++slot;
    const auto version = state.connections.load(slot);
    const nat::Connection& row = version.row;
    const Endpoint external = row.get_local_endpoint(Side::kOutside);
    const std::uint32_t host_slot = nat::get_host_slot(row.get_local_endpoint(Side::kInside).address);
    const std::uint32_t prefix_slot = state.get_policy().find_prefix_slot(row.subscriber);
    switch (corruption) {
      case Corruption::kInsideKey:
      case Corruption::kOutsideKey: {
        const Side side = corruption == Corruption::kInsideKey ? Side::kInside : Side::kOutside;
        return state.flow_index.erase(state.flow_index.compute_hash(row.get_key(side)), slot);
      }
      case Corruption::kMapping:
        state.mappings.remove_reference(nat::get_mapping_key(row));
        state.mappings.add_reference(nat::get_mapping_key(row), {external.address, 1});
        return;
      case Corruption::kPort:
        state.pool.unlink_port(state.subscribers.get_derived(row.subscriber),
                               state.get_policy().find_block(external), row.protocol, external.port);
        return;
      case Corruption::kPermission:
        state.permissions.remove_reference(
            nat::MappingKey::for_permission(state.get_policy().find_address_index(external.address).value(),
                                            row.protocol, external.port, {}));
        return;
      case Corruption::kReferenceCount:
        return flip_reference_count(state, row);
      case Corruption::kConnectionCount:
        return state.subscribers.get_derived(row.subscriber).connection_count.add();
      case Corruption::kPortCount:
        return state.subscribers.get_derived(row.subscriber).port_count.add(row.protocol, -1);
      case Corruption::kTcpPort:
        return flip_bits(state.pool.locate_tcp_bitmap(state.pool.get_port_group(
                             state.get_policy().find_block(external), external.port)),
                         0, 1);
      case Corruption::kAddressBlockCount: {
        const std::uint32_t address_index = state.get_policy().find_address_index(external.address).value();
        return flip_bits(&state.pool.addresses.get_derived(address_index).owned_block_count, 0, 0x10);
      }
      case Corruption::kTableCount:
        state.slots.record_change(0, slot, /*is_used=*/true);
        ASSERT_EQ(state.slots.get_used_count(), 2U);
        return;
      case Corruption::kNonzeroHostReferenceCount:
        state.bindings.get_reference_count(host_slot) += 2;
        return;
      case Corruption::kHostIndex:
        state.bindings.prefixes.get_derived(prefix_slot).host_count.add();
        return state.bindings.unlink_host(host_slot, state.bindings.hosts.load(host_slot).row, prefix_slot);
      case Corruption::kHostReferenceCount:
        state.bindings.get_reference_count(host_slot) = 0;
        return;
      case Corruption::kPrefixIndex:
        return state.bindings.unlink_prefix(prefix_slot, state.bindings.prefixes.load(prefix_slot).row);
      case Corruption::kCounter: {
        const void* total = state.counters.locate(nat::get_traffic_counter(row.subscriber, Side::kInside));
        flip_bits(total, 12, 4);
      }
    }
  }
  // Starts the group of the parameters, whose only connection is then kFlow's.
  void open_connection() {
    const auto [corruption, node, is_cold] = GetParam();
    WorldSettings world_settings{.max_replay_ns = is_cold ? 16 * kMillisecondNs : 0};
    world_settings.filtering = nat::Filtering::kEndpointIndependent;
    world_settings.has_ipv6 = corruption >= Corruption::kHostIndex;
    world_settings.row_check_interval_ms = 100;
    world_settings.compares_digests = false;  // That checker would report the corruption first.
    start_group(world_settings);
    world_.is_traffic_paused = true;
    world_.scheduler.run_for(4 * kSecondNs);  // No other row then changes the corrupted index.
    nat::NatSettings settings = get_process(0).get_components().state.get_policy().get_settings();
    settings.timeouts.udp_ms = 100'000;
    get_process(0).change_settings(settings, [](const auto& refusal) { EXPECT_EQ(refusal, std::nullopt); });
    world_.scheduler.run_for(kSecondNs);
    world_.stray_node = 0;
    Flow flow = kFlow;
    if (world_settings.has_ipv6) flow.inside.address = make_alias(1, 1);
    world_.send_packet({flow,
                        Side::kInside,
                        {.protocol = flow.protocol, .source = flow.inside, .destination = flow.remote}});
    world_.scheduler.run_for(3 * kSecondNs);
  }

  static constexpr Flow kFlow{packet::Protocol::kUdp, {kInsidePrefix.address, 6000}, {{0xC6130001}, 80}};
};

TEST_P(IndexCheckTest, OnlyTheCorruptedNodeFetches) {
  const NodeIndex node = std::get<NodeIndex>(GetParam());
  open_connection();
  auto expected_counts = world_.fetch_counts;
  ++expected_counts[node];
  world_.corrupted_node = node;
  corrupt_state(get_process(node).get_components().state, std::get<Corruption>(GetParam()));
  ASSERT_TRUE(world_.run_until([&] { return world_.fetch_counts == expected_counts; }, 5 * kSecondNs,
                               kMillisecondNs));
  ASSERT_TRUE(world_.run_until([&] { return world_.is_protected(); }, 5 * kSecondNs));
  world_.scheduler.run_for(kSecondNs);
  EXPECT_EQ(world_.fetch_counts, expected_counts);
  check_traffic_counts(world_);
}

INSTANTIATE_TEST_SUITE_P(
    Hot, IndexCheckTest,
    testing::Combine(testing::Values(Corruption::kInsideKey, Corruption::kOutsideKey, Corruption::kMapping,
                                     Corruption::kPort, Corruption::kPermission, Corruption::kCounter,
                                     Corruption::kReferenceCount, Corruption::kConnectionCount,
                                     Corruption::kPortCount, Corruption::kTcpPort),
                     testing::Values(0, 1), testing::Values(false)));
INSTANTIATE_TEST_SUITE_P(Nat64, IndexCheckTest,
                         testing::Combine(testing::Values(Corruption::kHostIndex,
                                                          Corruption::kHostReferenceCount,
                                                          Corruption::kPrefixIndex),
                                          testing::Values(1), testing::Values(false)));
INSTANTIATE_TEST_SUITE_P(Cold, IndexCheckTest,
                         testing::Combine(testing::Values(Corruption::kMapping), testing::Values(0, 1),
                                          testing::Values(true)));

using UncheckedCountTest = IndexCheckTest;

TEST_P(UncheckedCountTest, ExpectedFailureTheCorruptedNodeDoesNotFetch) {
  const NodeIndex node = std::get<NodeIndex>(GetParam());
  open_connection();
  const auto initial_counts = world_.fetch_counts;
  world_.corrupted_node = node;
  corrupt_state(get_process(node).get_components().state, std::get<Corruption>(GetParam()));
  const bool has_fetched =
      world_.run_until([&] { return world_.fetch_counts != initial_counts; }, 5 * kSecondNs, kMillisecondNs);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_fetched), "has_fetched");
}

INSTANTIATE_TEST_SUITE_P(Hot, UncheckedCountTest,
                         testing::Combine(testing::Values(Corruption::kAddressBlockCount,
                                                          Corruption::kTableCount,
                                                          Corruption::kNonzeroHostReferenceCount),
                                          testing::Values(1), testing::Values(false)));

}  // namespace
}  // namespace ftnat::simulation
