// What the three nodes do with the ports of TCP connections that a power loss has erased.
#include "nat/pool/recovery_quarantine.h"
#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {
namespace {

// The parameter is the format level.
class PortQuarantineTest : public MemberTest, public testing::WithParamInterface<nat::FormatLevel> {
 protected:
  static constexpr std::uint32_t kEstablishedMs = 6000;

  void start_idle_group(bool has_deterministic_pool) {
    for (Machine& machine : world_.machines) machine.newest_level = GetParam();
    start_group({.executes_records = true});
    world_.is_traffic_paused = true;
    nat::NatSettings settings = create_nat_settings(0);
    settings.timeouts.tcp_established_ms = kEstablishedMs;
    if (has_deterministic_pool) {
      settings.pools = {{.name = "fixed",
                         .prefixes = {{kAssignedAddress, 32}},
                         .port_block_size = kAssignedBlockSize,
                         .allocation = nat::Allocation::kDeterministic}};
      set_external_prefixes(settings, {kExternalPrefix});
      nat::SubscriberClass& keys = settings.classes.emplace_back(make_class(settings));
      keys.name = keys.pool = "fixed";
      keys.subscribers = {kAssignedSubscribers};
    }
    get_process(0).change_settings(settings, [](const auto& refusal) { EXPECT_EQ(refusal, std::nullopt); });
    run_rounds(160);  // The earlier connections expire.
  }

  // Sends a SYN from a new inside port, and returns its external endpoint if it is emitted.
  std::optional<Endpoint> open_connection(Ipv4Address inside_address) {
    const Flow flow{packet::Protocol::kTcp, {inside_address, ++last_port_}, {{0xC6130001}, 80}};
    const std::uint64_t emitted_count = world_.packet_checker.get_emitted_count();
    world_.stray_node = world_.find_primary()->get_node();
    world_.send_packet({flow,
                        Side::kInside,
                        {.protocol = flow.protocol,
                         .source = flow.inside,
                         .destination = flow.remote,
                         .tcp_flags = packet::kTcpSyn}});
    if (!world_.run_until([&] { return world_.packet_checker.get_emitted_count() > emitted_count; },
                          kRoundNs))
      return std::nullopt;
    return find_row(flow).get_local_endpoint(Side::kOutside);
  }

  // Each of the subscribers opens a connection that no disk gets. Returns their external endpoints.
  std::set<Endpoint> lose_connections(std::span<const Ipv4Address> inside_addresses) {
    const std::uint64_t synced_count = get_state(0).slots.get_used_count();
    for (Machine& machine : world_.machines) machine.process->stall_disk(kSecondNs);
    std::set<Endpoint> endpoints;
    for (const Ipv4Address address : inside_addresses) {
      if (const auto endpoint = open_connection(address)) endpoints.insert(*endpoint);
    }
    for (NodeIndex node = 0; node < kGroupSize; ++node) get_process(node).crash();
    for (NodeIndex node = 0; node < kGroupSize; ++node) world_.start_process(node);
    run_rounds(2);
    RunResult result;
    EXPECT_EQ(request_recovery(world_, get_process(0), result, Loss::kConnections), std::nullopt);
    EXPECT_TRUE(world_.run_until([&] { return world_.is_protected(); }, kSecondNs));
    EXPECT_EQ(get_state(0).slots.get_used_count(), synced_count);
    return endpoints;
  }

  nat::NatState& get_state(NodeIndex node) { return get_process(node).get_components().state; }
  nat::Connection find_row(const Flow& flow) {
    return get_state(*world_.stray_node).find_connection(flow.get_outbound_key()).version.row;
  }

  std::uint16_t last_port_ = 6000;
};

TEST_P(PortQuarantineTest, AnAssignedBlockGivesThemToTcpOnlyAfterTheEstablishedTimeout) {
  start_idle_group(/*has_deterministic_pool=*/true);
  const Ipv4Address address = kAssignedSubscribers.address;
  const std::set<Endpoint> lost_endpoints = lose_connections(std::array{address, address});
  ASSERT_EQ(lost_endpoints.size(), kAssignedBlockSize);
  for (std::uint32_t time_ms = 0; time_ms < kEstablishedMs; time_ms += 500) {
    EXPECT_FALSE(lost_endpoints.contains(open_connection(address).value())) << time_ms << " ms";
    run_rounds(20);
  }
  run_rounds(200);
  std::set<Endpoint> endpoints;
  for (int count = 0; count < 8; ++count) endpoints.insert(open_connection(address).value());
  EXPECT_TRUE(std::ranges::includes(endpoints, lost_endpoints));
}

// Level 0 can give the other subscribers a block only by ending the quarantine.
TEST_P(PortQuarantineTest, AFullAddressServesOtherSubscribersAndKeepsThemFromLevelOne) {
  start_idle_group(/*has_deterministic_pool=*/false);
  std::vector<Ipv4Address> addresses;
  for (std::uint32_t index = 0; index < 6; ++index) {
    addresses.push_back({kInsidePrefix.address.value + index});
    ASSERT_TRUE(open_connection(addresses.back()));
  }
  run_rounds(4);
  const std::set<Endpoint> lost_endpoints = lose_connections(addresses);
  ASSERT_EQ(lost_endpoints.size(), 6);
  run_rounds(160);
  for (const std::uint32_t index : {6, 7})
    EXPECT_TRUE(open_connection({kInsidePrefix.address.value + index}));
  run_rounds(2);
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    const nat::NatState& state = get_state(node);
    const auto is_quarantined = [&](Endpoint endpoint) {
      const std::uint32_t block = state.get_policy().find_block(endpoint);
      const std::uint64_t bits = nat::get_quarantined_ports(
          state, state.pool.get_port_group(block, endpoint.port), nat::QuarantineScope::kTcpPorts);
      return (bits >> (endpoint.port - state.pool.get_first_port(block)) % 64 & 1) != 0;
    };
    EXPECT_EQ(std::ranges::count_if(lost_endpoints, is_quarantined), GetParam() == 0 ? 0 : 6)
        << "node " << +node;
  }
}

INSTANTIATE_TEST_SUITE_P(Level, PortQuarantineTest, testing::Values(0, 1));

}  // namespace
}  // namespace ftnat::simulation
