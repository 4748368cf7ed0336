// `ftnat mapping` and static addresses, on running nodes.
#include <future>

#include "audit/wall_time.h"
#include "nat/policy/static_mappings.h"
#include "tests/operations/stop_deadline.h"

namespace ftnat {
namespace {

using testing::HasSubstr;

constexpr Endpoint kForwardedEndpoint{{0x64400001}, 5000};  // 100.64.0.1

class OperationsMappings : public RunningGroup {
 protected:
  [[nodiscard]] std::string run_mapping_command(std::vector<std::string> arguments, int exit_code = 0) const {
    arguments.insert(arguments.begin(), "mapping");
    const CommandResult result = run_command(arguments);
    EXPECT_EQ(result.exit_code, exit_code) << result.output;
    return result.output;
  }
  std::optional<Endpoint> find_receiver(Endpoint external, bool is_expected) {
    const auto emitted =
        send_datagrams({{kServer, external}}, Side::kOutside, is_expected ? kEmitTimeoutMs : 200);
    return emitted.empty() ? std::nullopt : std::optional(emitted.at(0).destination);
  }
  [[nodiscard]] std::string find_holder(const std::string& external, WallTimeMs time_ms) const {
    return run_json_command({"lookup", external, "--at", audit::format_wall_time(time_ms)})
        .at("holdings")
        .at(0)
        .at("subscriber");
  }
};

// Without replicas, the removal would wait for 20 s.
TEST_F(OperationsMappings, ARunningRemovalDoesNotDelayAStop) {
  start_group();
  std::uint16_t port = 500;
  expect_prompt_stop([&] {
    for (NodeIndex index = 0; index < kGroupSize; ++index) {
      if (!nodes_[index]->is_running()) start_node(index);
    }
    wait_until_protected();
    const Endpoint external{parse_address("203.0.113.1").value(), ++port};
    const Endpoint inside{kForwardedEndpoint.address, port};
    EXPECT_THAT(run_mapping_command({"add", "udp", to_string(inside), to_string(external)}),
                HasSubstr("Added"));
    EXPECT_EQ(find_receiver(external, true), inside);
    const auto removal = std::async(std::launch::async, [&] {
      return run_command({"mapping", "remove", "udp", to_string(external)});
    });
    EXPECT_TRUE(wait_until([&] { return !find_receiver(external, false); }));
    return measure_stop_ns(config_, nodes_, {0, 1, 2});
  });
}

// The paused replicas confirm nothing, so the removal fails with an unknown outcome.
TEST_F(OperationsMappings, TheRepetitionOfAFailedRemovalSucceedsOnce) {
  start_group();
  EXPECT_THAT(run_mapping_command({"add", "udp", "100.64.0.1:5000", "203.0.113.1:500"}), HasSubstr("Added"));
  const NodeIndex primary = wait_until_protected();
  const std::vector<std::string> arguments = {"remove", "udp", "203.0.113.1:500", "--node",
                                              config_.nodes[primary].name};
  for (const NodeIndex offset : {1, 2}) nodes_[(primary + offset) % kGroupSize]->send_signal(SIGSTOP);
  EXPECT_THAT(run_mapping_command(arguments, 1), testing::Not(HasSubstr("Removed")));
  for (const auto& node : nodes_) node->send_signal(SIGCONT);
  wait_until_protected();
  EXPECT_THAT(run_mapping_command(arguments),
              testing::AnyOf("No port forward has udp 203.0.113.1:500 now\n", HasSubstr("Removed")));
  EXPECT_THAT(run_mapping_command(arguments, 2), HasSubstr("no port forward has"));
}

TEST_F(OperationsMappings, AForwardIsAddedListedKeptAndRemoved) {
  start_group();
  const Endpoint dynamic = send_datagrams({{kForwardedEndpoint, kServer}}, Side::kInside).at(0).source;
  EXPECT_THAT(run_mapping_command({"add", "udp", "100.64.0.1:5000-5009"}, 2),
              HasSubstr("add --end-connections"));
  EXPECT_EQ(find_receiver(dynamic, true), kForwardedEndpoint);
  const std::string range =
      run_json_command({"mapping", "add", "udp", "100.64.0.1:5000-5009", "--end-connections"})
          .at("mapping")
          .at("external");
  const std::string description = "udp " + range + " -> 100.64.0.1:5000-5009\n";
  const WallTimeMs added_ms = get_wall_time_ms();
  EXPECT_EQ(find_receiver(dynamic, false), std::nullopt);
  const Endpoint external = nat::parse_endpoint_range(range).value().first;
  EXPECT_EQ(external.address, dynamic.address);
  EXPECT_EQ(find_receiver(external, true), kForwardedEndpoint);

  EXPECT_THAT(run_command({"subscriber", "100.64.0.1"}).output, HasSubstr("Mapping      " + description));
  EXPECT_EQ(run_json_command({"subscriber", "100.64.0.2"}).at("mapping_count"), 0);

  // A replica forwards the command, and repeating it changes nothing.
  const std::string replica = config_.nodes[(wait_until_protected() + 1) % kGroupSize].name;
  EXPECT_EQ(run_mapping_command({"add", "udp", "100.64.0.1:5000-5009", "--node", replica}),
            "Kept " + description);
  EXPECT_THAT(run_mapping_command({"add", "udp", "100.64.0.2:1", to_string(external), "--node", replica}, 2),
              HasSubstr("has an external port in common with udp " + range));
  config_.nat.static_mappings = {{packet::Protocol::kTcp, kForwardedEndpoint, {dynamic.address, 80}}};
  write_config();
  EXPECT_THAT(run_command({"reload"}).output, HasSubstr("nat.static_mapping[0]"));
  EXPECT_THAT(run_mapping_command({"list"}),
              testing::ContainsRegex("tcp .*:80 .* file\nudp .*-5009 +command\n"));
  EXPECT_EQ(run_json_command({"mapping", "list", "--inside", ":5009"}).at("external"), range);
  EXPECT_THAT(run_mapping_command({"remove", "tcp", to_string(dynamic.address) + ":80"}, 2),
              HasSubstr("is in the configuration file"));
  EXPECT_THAT(run_mapping_command({"remove", "udp", to_string(external)}, 2),
              HasSubstr("name its whole external range"));
  config_.nat.external_prefixes = {parse_prefix("198.51.100.0/24").value()};
  config_.nat.static_mappings.clear();
  write_config();
  EXPECT_THAT(run_command({"reload", "--dry-run"}).output, HasSubstr("the port forward udp " + range));

  EXPECT_EQ(run_mapping_command({"remove", "udp", range, "--node", replica}), "Removed " + description);
  EXPECT_EQ(find_receiver(external, false), std::nullopt);
  EXPECT_THAT(run_mapping_command({"remove", "udp", range}, 2),
              HasSubstr("no port forward has udp " + range));
  EXPECT_EQ(find_holder(fmt::format("{}:{}", to_string(external.address), external.port + 4), added_ms),
            "100.64.0.1");
}

TEST_F(OperationsMappings, ConcurrentForwardsLoseNoPacketAndSurviveAPowerLoss) {
  constexpr std::uint32_t kForwardCount = 12;
  start_group();
  std::vector<Endpoint> externals;
  run_under_load([&] {
    std::vector<std::future<nlohmann::json>> replies;
    for (std::uint32_t index = 0; index < kForwardCount; ++index) {
      replies.push_back(std::async(std::launch::async, [this, index] {
        return run_json_command({"mapping", "add", "udp", fmt::format("100.64.0.{}:80", index), "203.0.113.9",
                                 "--node", config_.nodes[index % kGroupSize].name});
      }));
    }
    for (auto& reply : replies)
      externals.push_back(
          parse_endpoint(reply.get().at("mapping").at("external").get<std::string>()).value());
  });
  ASSERT_NO_FATAL_FAILURE(recover_from_power_loss());
  for (std::uint32_t index = 0; index < kForwardCount; ++index)
    EXPECT_EQ(find_receiver(externals.at(index), true), (Endpoint{{0x64400000 + index}, 80}));
}

TEST_F(OperationsMappings, AStaticAddressReplacesItsSubscribersConnections) {
  const Endpoint external{parse_address("198.51.100.5").value(), kForwardedEndpoint.port};
  start_group();
  const Endpoint dynamic = send_datagrams({{kForwardedEndpoint, kServer}}, Side::kInside).at(0).source;
  const WallTimeMs dynamic_ms = get_wall_time_ms();
  config_.nat.external_prefixes.push_back({external.address, 32});
  config_.nat.static_mappings = {nat::make_static_address(kForwardedEndpoint.address, external.address)};
  write_config();
  EXPECT_THAT(run_command({"reload"}).output, HasSubstr(R"(nat.static_address[0])"));
  const WallTimeMs static_ms = get_wall_time_ms();
  EXPECT_EQ(find_receiver(dynamic, false), std::nullopt);
  EXPECT_EQ(send_datagrams({{kForwardedEndpoint, kServer}}, Side::kInside).at(0).source, external);
  const nlohmann::json holders = run_json_command({"subscribers", "--external", "198.51.100.5"}).at("items");
  ASSERT_EQ(holders.size(), 1U);
  EXPECT_EQ(holders[0].at("address"), "100.64.0.1");
  EXPECT_EQ(holders[0].at("external_address"), "198.51.100.5");
  config_.nat.static_mappings[0].inside.address.value += 1;
  write_config();
  EXPECT_EQ(run_command({"reload"}).exit_code, 0);
  EXPECT_EQ(find_receiver(external, true), (Endpoint{{0x64400002}, external.port}));
  EXPECT_EQ(find_holder(to_string(dynamic), dynamic_ms), "100.64.0.1");
  EXPECT_EQ(find_holder("198.51.100.5:80", static_ms), "100.64.0.1");
  EXPECT_EQ(find_holder("198.51.100.5:40000", get_wall_time_ms()), "100.64.0.2");
}

TEST_F(OperationsMappings, ThePoolTellsAStaticAddressFromAnExcludedOne) {
  const Ipv4Prefix prefix = parse_prefix("198.51.100.4/31").value();
  config_.nat.external_prefixes.push_back(prefix);
  config_.nat.excluded_addresses = {parse_prefix("198.51.100.5/32").value()};
  config_.nat.static_mappings = {nat::make_static_address(kForwardedEndpoint.address, prefix.address)};
  start_group();
  const auto get_state = [&](const std::string& address) {
    return run_json_command({"pool", address}).at("items").at(0).at("state").get<std::string>();
  };
  EXPECT_EQ(get_state("198.51.100.4"), "static");
  EXPECT_EQ(get_state("198.51.100.5"), "excluded");
  EXPECT_EQ(run_json_command({"status"}).at("pool").at("excluded_addresses"), 1);
  config_.nat.static_mappings.clear();
  write_config();
  ASSERT_EQ(run_command({"reload"}).exit_code, 0);
  EXPECT_EQ(get_state("198.51.100.4"), "quarantined");
  EXPECT_EQ(run_json_command({"status"}).at("pool").at("excluded_addresses"), 1);
}

}  // namespace
}  // namespace ftnat
