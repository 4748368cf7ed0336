// Policies of tens of megabytes. reload_benchmark.cpp measures their outages.
#include <future>

#include "tests/nat/large_rules.h"
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

// TSan stops all threads while it resets its shadow memory. After the full file that takes longer than the
// election timeout (journal/bugs/k47-largest-reload-under-sanitizers.md).
#ifdef FTNAT_HAS_TSAN
constexpr std::size_t kLosslessElementCount = 12;
#else
constexpr std::size_t kLosslessElementCount = 80;
#endif

// Under a sanitizer on a busy host, a reload has taken over kHangTimeoutS.
constexpr std::int64_t kReloadTimeoutS = 400;

class OperationsLargePolicy : public RunningGroup, public testing::WithParamInterface<config::Standby> {
 protected:
  OperationsLargePolicy() {
    config_.replication.standby = GetParam();
    protection_timeout_s_ = kReloadTimeoutS;
    // For the nodes. The thread that fills ASan's quarantine empties it, which after so large a file takes
    // longer than the election timeout.
    if (const char* options = std::getenv("ASAN_OPTIONS"))
      setenv("ASAN_OPTIONS", fmt::format("{} quarantine_size_mb=16", options).c_str(), 1);
  }

  [[nodiscard]] Datagram get_denied_request(std::uint32_t subscriber) const {
    return {make_requests(subscriber, 1)[0].source,
            {kServer.address, config_.nat.firewall_rules.back().destination_ports.back().first}};
  }

  void reload_node(NodeIndex node) const {
    const nlohmann::json request = {{"command", "reload"}, {"should_forward", true}};
    EXPECT_EQ(admin::send_admin_request(config_.nodes[node].admin_socket, request,
                                        kReloadTimeoutS * 1000)["is_applied"],
              true);
  }

  void expect_last_rule_in_force() {
    const Datagram denied = get_denied_request(60'000);
    const Endpoint source = denied.source;
    ASSERT_TRUE(wait_until([&] {
      return send_datagrams({{source, kServer}}, Side::kInside, 100).size() == 1;
    }));
    EXPECT_THAT(send_datagrams({denied, {source, kServer}}, Side::kInside, 300, /*min_count=*/1),
                testing::ElementsAre(testing::Key(1)));
  }
};

TEST_P(OperationsLargePolicy, AReloadLosesNoPacketAndSurvivesACrash) {
  start_group();
  const NodeIndex primary = wait_until_protected();
  const std::filesystem::path socket = config_.nodes[primary].admin_socket;
  const Epoch epoch = admin::get_node_status(socket).epoch;
  config_.nat.firewall_rules =
      make_large_rules(RuleShape::kPorts, nat::kMaxFirewallRuleCount, kLosslessElementCount);
  write_config();
  run_under_load([&] { reload_node(primary); });
  EXPECT_TRUE(admin::get_node_status(socket).epoch == epoch || !is_quiet_host());
  nodes_[wait_until_protected()].reset();
  expect_last_rule_in_force();
}

TEST_P(OperationsLargePolicy, ACrashWhileTheRulesTravelAppliesNothingAndTheReloadCanBeRepeated) {
  start_group();
  const NodeIndex primary = wait_until_protected();
  const std::filesystem::path socket = config_.nodes[primary].admin_socket;
  config_.nat.firewall_rules = make_large_rules(RuleShape::kPorts, nat::kMaxFirewallRuleCount, 80);
  write_config();
  auto reload = std::async(std::launch::async, [&] {
    admin::send_admin_request(socket, {{"command", "reload"}}, kReloadTimeoutS * 1000);
  });
  ASSERT_TRUE(
      wait_until([&] { return admin::get_node_status(socket).log_bytes > 2'000'000; }, kReloadTimeoutS));
  nodes_[primary].reset();
  EXPECT_THROW(reload.get(), std::runtime_error);
  EXPECT_TRUE(
      wait_until([&] { return send_datagrams({get_denied_request(1)}, Side::kInside, 100).size() == 1; }));
  auto repeated_reload = std::async(std::launch::async, [&] { reload_node((primary + 1) % kGroupSize); });
  // So that TSan sees the full reload under load too.
  for (std::uint32_t round = 0;
       repeated_reload.wait_for(std::chrono::milliseconds(10)) != std::future_status::ready; ++round)
    send_datagrams(make_requests(round, 10), Side::kInside, 100);
  repeated_reload.get();
  expect_last_rule_in_force();
}

TEST_P(OperationsLargePolicy, AGroupIsBootstrappedWithIt) {
  config_.nat.firewall_rules = make_large_rules(RuleShape::kPorts, nat::kMaxFirewallRuleCount, 80);
  start_group();
  expect_last_rule_in_force();
}

INSTANTIATE_TEST_SUITE_P(, OperationsLargePolicy,
                         testing::Values(config::Standby::kHot, config::Standby::kCold), get_standby_name);

}  // namespace
}  // namespace ftnat
