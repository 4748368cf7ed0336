// Reloads of the inside prefixes, the filtering, the block size, the pools and the classes, on running nodes.
#include "audit/wall_time.h"
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

using testing::HasSubstr;

constexpr Ipv4Prefix kAddedPrefix{{0x0A000000}, 16};     // 10.0.0.0
constexpr Ipv4Prefix kBusinessPrefix{{0xC6336400}, 28};  // 198.51.100.0
constexpr Endpoint kAddedSubscriber{{0x0A000001}, 5000};
constexpr Endpoint kStranger{{0xC6130002}, 443};

class OperationsClasses : public RunningGroup {
 protected:
  void reload_config() const {
    write_config();
    const CommandResult result = run_command({"reload"});
    EXPECT_EQ(result.exit_code, 0) << result.output;
  }
  void add_business_class(Ipv4Prefix subscribers) {
    nat::NatSettings& settings = config_.nat;
    std::vector<Ipv4Prefix> default_prefixes = list_default_prefixes(settings);
    settings.pools = {{.name = "business", .prefixes = {kBusinessPrefix}, .port_block_size = 512}};
    set_external_prefixes(settings, std::move(default_prefixes));
    nat::SubscriberClass& keys = settings.classes.emplace_back(make_class(settings));
    keys.name = keys.pool = "business";
    keys.subscribers = {subscribers};
    keys.filtering = nat::Filtering::kEndpointIndependent;
  }
  Endpoint open_mapping(Endpoint inside) {
    return send_datagrams({{inside, kServer}}, Side::kInside).at(0).source;
  }
  bool is_delivered(Datagram datagram, bool is_expected) {
    return !send_datagrams({datagram}, Side::kOutside, is_expected ? kEmitTimeoutMs : 200).empty();
  }
  [[nodiscard]] nlohmann::json find_holding(Endpoint external, WallTimeMs time_ms) const {
    const nlohmann::json holdings =
        run_json_command({"lookup", to_string(external), "--at", audit::format_wall_time(time_ms)})
            .at("holdings");
    EXPECT_EQ(holdings.size(), 1);
    return holdings.at(0);
  }
  [[nodiscard]] metrics::PoolStatus get_pool_status(NodeIndex node) const {
    return admin::get_node_status(config_.nodes[node].admin_socket).pool.value();
  }
  // With three running nodes afterwards.
  void crash_primary() {
    const NodeIndex primary = wait_until_protected();
    nodes_[primary]->send_signal(SIGKILL);
    nodes_[primary].reset();
    start_node(primary);
    wait_until_protected();
  }
};

TEST_F(OperationsClasses, NoReloadLosesAPacket) {
  start_group();
  nat::NatSettings& settings = config_.nat;
  run_under_load([&] {
    settings.inside_prefixes.insert(settings.inside_prefixes.begin(), kAddedPrefix);
    reload_config();
    for (const auto filtering : {nat::Filtering::kEndpointIndependent, nat::Filtering::kAddressDependent,
                                 nat::Filtering::kAddressAndPortDependent}) {
      settings.filtering = filtering;
      reload_config();
    }
    settings.port_block_size = 256;
    settings.external_prefixes.push_back(parse_prefix("192.0.2.0/26").value());
    write_config();
    EXPECT_THAT(run_command({"reload", "--dry-run"}).output,
                HasSubstr("pool default: port_block_size = 256 does not apply to 64 of its addresses"));
    reload_config();
    add_business_class(parse_prefix("100.64.0.0/22").value());
    reload_config();
    settings.excluded_addresses = {parse_prefix("203.0.113.0/26").value()};
    reload_config();
    settings.classes.clear();
    // The subscribers of the old connections are removed too.
    settings.inside_prefixes = {parse_prefix("100.64.1.0/24").value(), parse_prefix("100.64.2.0/23").value()};
    for (std::uint8_t length = 22; length > 16; --length)
      settings.inside_prefixes.push_back({{0x64400000 + (1U << (32 - length))}, length});
    reload_config();
  });
}

TEST_F(OperationsClasses, ClassesAndTheirAuditTrailSurviveACrashAndAPowerLoss) {
  config_.replication.wait_for_disk = true;
  start_group();
  const Endpoint inside = make_requests(1, 1)[0].source;
  const Endpoint old_external = open_mapping(inside);
  const WallTimeMs before_reload_ms = get_wall_time_ms();
  config_.nat.inside_prefixes.insert(config_.nat.inside_prefixes.begin(), kAddedPrefix);
  add_business_class({inside.address, 32});
  reload_config();
  const Endpoint new_external = open_mapping({inside.address, 5001});
  const Endpoint added_external = open_mapping(kAddedSubscriber);
  const WallTimeMs after_reload_ms = get_wall_time_ms();
  EXPECT_TRUE(kBusinessPrefix.contains(new_external.address));
  // A restarted node follows the log, and not the changes that wait in its file.
  config_.nat.inside_prefixes.erase(config_.nat.inside_prefixes.begin());
  config_.nat.classes.clear();
  config_.nat.port_block_size = 100;
  write_config();
  for (std::uint16_t round = 0; round < 3; ++round) {
    SCOPED_TRACE(round);
    if (round == 1) crash_primary();
    if (round == 2) recover_from_power_loss();
    const Endpoint stranger{kStranger.address, static_cast<std::uint16_t>(1000 + round)};
    EXPECT_TRUE(is_delivered({kServer, old_external}, true));
    EXPECT_TRUE(is_delivered({kServer, added_external}, true));
    EXPECT_TRUE(is_delivered({stranger, new_external}, true));
    EXPECT_FALSE(is_delivered({stranger, added_external}, false));
    const nlohmann::json subscriber = run_json_command({"subscriber", to_string(inside.address)});
    EXPECT_EQ(subscriber.at("class"), "business");
    EXPECT_EQ(subscriber.at("pool"), "business");
    for (const auto& [external, time_ms, address, block_size] :
         {std::tuple(old_external, before_reload_ms, inside.address, 64),
          {new_external, after_reload_ms, inside.address, 512},
          {added_external, after_reload_ms, kAddedSubscriber.address, 64}}) {
      const nlohmann::json holding = find_holding(external, time_ms);
      EXPECT_EQ(holding.at("subscriber"), to_string(address));
      EXPECT_EQ(holding.at("last_port").get<int>() - holding.at("first_port").get<int>() + 1, block_size);
    }
    const metrics::PoolStatus status = get_pool_status(wait_until_protected());
    ASSERT_EQ(status.pools.size(), 2);
    EXPECT_EQ(std::tuple(status.pools[1].name, status.pools[1].total_blocks, status.pools[1].used_blocks),
              std::tuple("business", 16 * 126, 1));
  }
}

TEST_F(OperationsClasses, ARemovedPrefixRetiresAfterItsLastConnectionUnderAnotherPrimary) {
  config_.nat.inside_prefixes.insert(config_.nat.inside_prefixes.begin(), kAddedPrefix);
  config_.nat.timeouts.port_block_quarantine_ms = 0;
  start_group();
  const Endpoint external = open_mapping(kAddedSubscriber);
  const WallTimeMs use_ms = get_wall_time_ms();
  config_.nat.inside_prefixes.erase(config_.nat.inside_prefixes.begin());
  reload_config();
  crash_primary();
  const NodeIndex primary = wait_until_protected();
  EXPECT_TRUE(is_delivered({kServer, external}, true));
  EXPECT_GT(get_pool_status(primary).draining_subscribers, 0);
  EXPECT_EQ(run_json_command({"subscriber", to_string(kAddedSubscriber.address)}).at("is_draining"), true);
  ASSERT_EQ(run_command({"connections", "--all", "--end"}).exit_code, 0);
  EXPECT_TRUE(wait_until([&] { return get_pool_status(primary).draining_subscribers == 0; }));
  EXPECT_THAT(run_command({"subscriber", to_string(kAddedSubscriber.address)}).output,
              HasSubstr("is not in nat.inside_prefixes"));
  EXPECT_EQ(find_holding(external, use_ms).at("subscriber"), to_string(kAddedSubscriber.address));
}

TEST_F(OperationsClasses, ARulesHitsAreCountedUnderItsName) {
  config_.nat.firewall_rules = {
      {.protocol = packet::Protocol::kUdp, .notifies_sender = true, .name = "no-udp"}};
  start_group();
  EXPECT_TRUE(wait_until([&] {
    send_datagrams(make_requests(1, 1), Side::kInside, 10);
    return run_command({"status"}).output.find("no-udp") != std::string::npos;
  }));
  EXPECT_THAT(run_command({"status"}).output, HasSubstr("firewall_rejected"));
}

}  // namespace
}  // namespace ftnat
