// Policies of tens of megabytes. reload_benchmark.cpp measures their outages.
#include "tests/nat/large_rules.h"
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

class OperationsLargePolicy : public RunningGroup, public testing::WithParamInterface<Standby> {
 protected:
  OperationsLargePolicy() { config_.replication.standby = GetParam(); }

  void expect_last_rule_in_force() {
    const Endpoint source = make_requests(60'000, 1)[0].source;
    const Endpoint denied{kServer.address, config_.nat.firewall_rules.back().destination_ports.back().first};
    ASSERT_TRUE(wait_until([&] {
      return send_datagrams({{source, kServer}}, Side::kInside, 100).size() == 1;
    }));
    EXPECT_THAT(send_datagrams({{source, denied}, {source, kServer}}, Side::kInside, 300),
                testing::ElementsAre(testing::Key(1)));
  }
};

TEST_P(OperationsLargePolicy, AReloadLosesNoPacketAndSurvivesACrash) {
  start_group();
  const NodeIndex primary = wait_until_protected();
  const std::filesystem::path socket = config_.nodes[primary].admin_socket;
  const Epoch epoch = try_get_node_status(socket).value()["epoch"];
  config_.nat.firewall_rules = make_large_rules(RuleShape::kPorts, kMaxFirewallRuleCount, 80);
  write_config();
  run_under_load([&] {
    EXPECT_EQ(send_admin_request(socket, {{"command", "reload"}}, 120'000)["is_applied"], true);
  });
  EXPECT_EQ(try_get_node_status(socket).value()["epoch"], epoch);
  nodes_[primary].reset();
  expect_last_rule_in_force();
}

TEST_P(OperationsLargePolicy, AGroupIsBootstrappedWithIt) {
  config_.nat.firewall_rules = make_large_rules(RuleShape::kPorts, kMaxFirewallRuleCount, 80);
  start_group();
  expect_last_rule_in_force();
}

INSTANTIATE_TEST_SUITE_P(, OperationsLargePolicy, testing::Values(Standby::kHot, Standby::kCold),
                         [](const auto& test) { return test.param == Standby::kHot ? "Hot" : "Cold"; });

}  // namespace
}  // namespace ftnat
