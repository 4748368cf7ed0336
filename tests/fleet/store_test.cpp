// FleetStore, EtcdClient and ShardGateway against a real etcd.
#include "fleet/store.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <httplib.h>

#include <thread>

#include "base/background_loop.h"
#include "base/child_process.h"
#include "base/errors.h"
#include "base/files.h"
#include "base/socket.h"
#include "config/host_check.h"
#include "fleet/apply.h"
#include "fleet/etcd_client.h"
#include "fleet/fleet_file.h"
#include "fleet/shard_gateway.h"
#include "tests/base/free_port.h"
#include "tests/port/memory_port.h"

namespace ftnat::fleet {
namespace {

std::string get_url(const FileDescriptor& socket) {
  return "http://" + to_string(get_local_endpoint(socket));
}

FileDescriptor reserve_port() { return create_bound_socket(SOCK_STREAM, *parse_endpoint("127.0.0.1:0")); }

// Returns false after 20 s. An EtcdError counts as not yet.
bool wait_until(const std::function<bool()>& condition) {
  for (int attempt = 0; attempt < 400; ++attempt) {
    try {
      if (condition()) return true;
    } catch (const EtcdError&) {
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  return false;
}

class FleetStoreTest : public testing::Test {
 protected:
  void SetUp() override {
    std::filesystem::create_directories(directory_);
    start_etcd();
    // Half of the clients start with an endpoint that refuses connections.
    fleet_ = parse_fleet(fmt::format("machine = [{{name = 'm1', host = 'h1'}}]\n"
                                     "[fleet]\nmachine_timeout_s = 60\netcd_endpoints = ['{}', '{}']",
                                     get_url(unused_port_), url_),
                         "fleet.toml");
    ASSERT_TRUE(wait_until([&] {
      FleetStore store(fleet_);
      store.refresh();  // An attempt that timed out may have taken effect.
      return store.write_file(fleet_, 0);
    }));
  }
  // Kills a running one.
  void start_etcd() {
    etcd_.emplace(
        std::vector<std::string>{"etcd", "--data-dir=" + (directory_ / "data").string(), "--unsafe-no-fsync",
                                 "--heartbeat-interval=20", "--election-timeout=200",
                                 "--listen-client-urls=" + url_, "--advertise-client-urls=" + url_,
                                 "--listen-peer-urls=" + peer_url_},
        directory_ / "etcd.log");
  }
  void TearDown() override {
    etcd_.reset();
    std::filesystem::remove_all(directory_);
  }

  const std::filesystem::path directory_ = testing::TempDir() + fmt::format("ftnat-etcd-{}", getpid());
  const FileDescriptor unused_port_ = reserve_port();
  const std::string url_ = get_url(reserve_port());
  const std::string peer_url_ = get_url(reserve_port());
  std::optional<ChildProcess> etcd_;
  Fleet fleet_;
};

// Each transaction writes one value to the first key and to the last, which are on different pages.
TEST_F(FleetStoreTest, ReadsTheRangeOfSeveralPagesAtOneRevision) {
  constexpr std::size_t kKeyCount = 3 * kEtcdPageKeyCount;
  const auto get_key = [](std::size_t index) { return fmt::format("/pages/{:04}", index); };
  EtcdClient reader(fleet_.local);
  for (std::size_t first = 0; first < kKeyCount; first += 64) {
    EtcdTransaction transaction;
    for (std::size_t index = first; index < first + 64; ++index) transaction.puts[get_key(index)] = "0";
    ASSERT_TRUE(reader.commit(transaction));
  }
  const std::jthread writer([&](const std::stop_token& stop_token) {
    EtcdClient client(fleet_.local);
    for (int count = 1; !stop_token.stop_requested(); ++count) {
      const std::string value = std::to_string(count);
      client.commit({.puts = {{get_key(0), value}, {get_key(kKeyCount - 1), value}}});
    }
  });
  for (std::set<std::string> values; values.size() < 10;) {
    const std::map<std::string, EtcdEntry> entries = reader.get_entries("/pages/");
    ASSERT_EQ(entries.size(), kKeyCount);
    ASSERT_EQ(entries.begin()->second.value, entries.rbegin()->second.value);
    values.insert(entries.begin()->second.value);
  }
}

TEST_F(FleetStoreTest, RefusesAControllerWhoseLeaseHasExpired) {
  Fleet short_lease_fleet = fleet_;
  short_lease_fleet.local.machine_timeout_s = 2;  // Each request times out after a third of it.
  FleetStore first(short_lease_fleet);
  FleetStore second(fleet_);
  first.refresh();
  second.refresh();
  first.renew_lease();
  first.write_report("m1", {.members = {{"north", {.id = 4}}}});
  const std::optional<ControllerTerm> first_term = first.campaign("m1");
  ASSERT_TRUE(first_term);
  second.renew_lease();
  EXPECT_FALSE(second.campaign("m2"));
  EXPECT_EQ(second.read_state().reports.at("m1").at("north").id, 4);

  std::optional<ControllerTerm> second_term;
  ASSERT_TRUE(wait_until([&] { return second.renew_lease() && (second_term = second.campaign("m2")); }));
  EXPECT_TRUE(second.read_state().reports.empty());
  EXPECT_FALSE(first.renew_lease());
  EXPECT_FALSE(first.write_plan({.last_member_id = 1}, {}, *first_term));
  EXPECT_TRUE(second.write_plan({.last_member_id = 2}, {}, *second_term));
  EXPECT_FALSE(first.write_file(fleet_, 1)) << "it was validated against an older placement";
  EXPECT_TRUE(first.refresh());
  EXPECT_FALSE(first.refresh());
  EXPECT_EQ(first.get_desired_state().placement.last_member_id, 2);
}

TEST_F(FleetStoreTest, FindsAMachineThatStopsRenewingAlsoAfterARestartOfEtcd) {
  fleet_.local.machine_timeout_s = 600;
  FleetStore store(fleet_);
  store.renew_lease();
  store.write_report("m1",
                     {.members = {{"north", {.silence_timeout_s = get_silence_timeout_s(fleet_.local)}}}});
  using Machines = std::set<std::string>;
  EXPECT_TRUE(wait_until([&] { return store.find_silent_machines() == Machines{"m1"}; }));

  // The new leader renews the lease.
  start_etcd();
  EXPECT_TRUE(wait_until([&] {
    const std::optional<Machines> machines = store.find_silent_machines();
    EXPECT_NE(machines, Machines());
    return machines.has_value();
  }));
  EXPECT_TRUE(wait_until([&] { return store.renew_lease() && store.find_silent_machines() == Machines(); }));
}

class FleetGatewayTest : public FleetStoreTest {
 protected:
  // `gateways` is the value of tunnel.gateway.
  Fleet create_fleet(const std::string& gateways) {
    Fleet fleet = parse_fleet(R"(
        machine = [{name = 'm1', host = 'h1'}, {name = 'm2', host = 'h2'}, {name = 'm3', host = 'h3'}]
        [[shard]]
        name = 'north'
        nat = {inside_prefixes = ['100.64.0.0/24'], external_prefixes = ['198.18.0.0/32'], inside_mtu = 1600}
        datapath.worker_count = 1
        tunnel.gateway = )" + gateways,
                              directory_ / "fleet.toml");
    fleet.local.etcd_endpoints = fleet_.local.etcd_endpoints;
    replace_file(fleet.local.key_file, peer::format_shared_key(peer::generate_shared_key()), 0600);
    return fleet;
  }

  // claim_id identifies the fleet.
  static void store_fleet(const Fleet& fleet, std::int64_t file_version, LedgerEntryId claim_id = 1,
                          GroupId group_id = 0) {
    const DesiredState desired{
        std::make_shared<Fleet>(fleet),
        file_version,
        {3,
         {{"north", {.members = {{{1, "m1"}, {2, "m2"}, {3, "m3"}}}, .group_id = group_id, .poll_id = 7}}}},
        {.claims = {{claim_id, {.shard = "north", .is_granted = true}}}}};
    FleetStore store(fleet);
    ASSERT_TRUE(wait_until([&] {
      store.refresh();
      return store.restore_desired_state(desired);
    }));
  }

  static port::TrafficPort create_port(const config::Config& /*config*/,
                                       const port::GatewayOptions& /*options*/) {
    const auto network = std::make_shared<MemoryPort>();
    return {network, network};
  }
};

// TunnelTest has the check against the MTUs in force.
TEST_F(FleetGatewayTest, StartsBelowTheStoredFilesMtuWithoutAnyReport) {
  const Fleet fleet = create_fleet(fmt::format("'{}'", to_string(find_free_address())));
  store_fleet(fleet, 2);
  port::SideMtus probe_mtus{};
  const ShardGateway gateway(fleet, "north", [&](const config::Config& config, const auto& options) {
    EXPECT_LE(config.nat.inside_mtu, 1500);
    port::TrafficPort network = create_port(config, options);
    network.get_max_mtus = [] { return port::SideMtus{1500, 9000}; };
    network.set_mtus = [&](port::SideMtus mtus) { probe_mtus = mtus; };
    return network;
  });
  EXPECT_EQ(probe_mtus, (port::SideMtus{1500, 1500}));
}

TEST_F(FleetGatewayTest, RestartsForARebuiltFleetWithALowerFileVersion) {
  const Fleet fleet = create_fleet(fmt::format("'{}'", to_string(find_free_address())));
  store_fleet(fleet, 2);
  const ShardGateway gateway(fleet, "north", create_port);
  FleetStore store(fleet);
  ASSERT_TRUE(wait_until([&] {
    store.refresh();
    return store.have_gateways_answered_poll("north");
  }));
  EXPECT_FALSE(gateway.needs_restart());
  store_fleet(fleet, 0, 2);
  EXPECT_TRUE(wait_until([&] { return gateway.needs_restart(); }));
}

TEST_F(FleetGatewayTest, RestartsForANewGroupOfItsShardWithoutHavingSeenTheRemoval) {
  Fleet fleet = create_fleet(fmt::format("'{}'", to_string(find_free_address())));
  store_fleet(fleet, 2, 1, /*group_id=*/5);
  const ShardGateway gateway(fleet, "north", create_port);
  fleet.text += "\n# Version 3";
  store_fleet(fleet, 3, 1, /*group_id=*/5);
  const std::filesystem::path copy_path = fleet.local.data_directory / ".gateways/north.json";
  ASSERT_TRUE(wait_until([&] { return load_desired_state(copy_path, fleet.path).file_version == 3; }));
  EXPECT_FALSE(gateway.needs_restart());
  fleet.text += "\n# Version 4";
  store_fleet(fleet, 4, 1, /*group_id=*/6);
  EXPECT_TRUE(wait_until([&] { return gateway.needs_restart(); }));
}

TEST_F(FleetGatewayTest, OneOfSeveralDoesNotAnswerAPollForAll) {
  const Fleet fleet = create_fleet("['h4:7500', 'h5:7500', 'h6:7500']");
  store_fleet(fleet, 2);
  FleetStore store(fleet);
  for (const NodeIndex gateway_index : {0, 0, 2}) {
    bool have_answered = false;
    ASSERT_TRUE(wait_until([&] {
      store.refresh();
      store.answer_gateway_poll("north", gateway_index);
      have_answered = store.have_gateways_answered_poll("north");
      return true;
    }));
    EXPECT_EQ(have_answered, gateway_index == 2);
  }
}

TEST_F(FleetStoreTest, ADelayedDrainDoesNotUndoALaterUndrain) {
  const auto post_to_etcd = [&](const std::string& path, const std::string& body) {
    return httplib::Client(fleet_.local.etcd_endpoints.back()).Post(path.c_str(), body, "application/json");
  };
  // It forwards the reads, and keeps the write.
  SharedValue<std::string> delayed_body;
  httplib::Server proxy;
  proxy.Post(".*", [&](const httplib::Request& request, httplib::Response& response) {
    response.status = 503;
    if (request.path == "/v3/kv/txn") return delayed_body.set(request.body);
    if (const httplib::Result result = post_to_etcd(request.path, request.body)) {
      response.status = result->status;
      response.set_content(result->body, "application/json");
    }
  });
  Fleet proxied_fleet = fleet_;
  proxied_fleet.local.machine_timeout_s = 60;
  proxied_fleet.local.etcd_endpoints = {
      fmt::format("http://127.0.0.1:{}", proxy.bind_to_any_port("127.0.0.1"))};
  std::jthread proxy_thread([&] { proxy.listen_after_bind(); });
  EXPECT_THROW(FleetStore(proxied_fleet).set_drain("m1", Drain::kForced), EtcdError);
  proxy.stop();

  fleet_.local.machine_timeout_s = 60;
  FleetStore store(fleet_);
  store.set_drain("m1", std::nullopt);
  const httplib::Result result = post_to_etcd("/v3/kv/txn", delayed_body.get());
  ASSERT_TRUE(result && result->status == 200 && !delayed_body.get().empty());
  EXPECT_TRUE(store.read_state().drains.empty());
}

TEST_F(FleetStoreTest, AnAddedMachineDoesNotInheritTheDrainOfARemovedOne) {
  fleet_.local.machine_timeout_s = 60;
  FleetStore store(fleet_);
  for (const char* machine : {"m1", "m2", "m3"}) store.set_drain(machine, Drain::kForced);
  apply_file(store,
             parse_fleet("machine = [{name = 'm1', host = 'h1'}, {name = 'm2', host = 'h2'}]", "fleet.toml"),
             /*may_restart=*/false, /*wait_s=*/0);
  const std::map<std::string, Drain> expected = {{"m1", Drain::kForced}, {"m3", Drain::kForced}};
  EXPECT_EQ(store.read_state().drains, expected);
}

// Each of three machines has a member of both shards.
class FleetMemoryTest : public FleetStoreTest {
 protected:
  Fleet create_fleet(const std::string& north_setting) {
    std::string text =
        "machine = [{name = 'm1', host = 'h1'}, {name = 'm2', host = 'h2'}, {name = 'm3', host = 'h3'}]\n"
        "fleet.machine_timeout_s = 60\n";
    for (const int index : {0, 1}) {
      text += fmt::format(
          "[[shard]]\nname = '{0}'\nnat.inside_prefixes = '100.64.{1}.0/24'\n"
          "nat.external_prefixes = '198.18.0.{1}'\ntunnel.gateway = 'h4:750{1}'\n",
          index == 0 ? "south" : "north", index);
    }
    Fleet fleet = parse_fleet(text + north_setting, directory_ / "fleet.toml");
    fleet.local.etcd_endpoints = fleet_.local.etcd_endpoints;
    return fleet;
  }

  // Machine m2 has memory for member_count members with the default settings, and for one start. Returns the
  // refusal, or "".
  std::string apply_setting(double member_count, const std::string& north_setting) {
    const Fleet current = create_fleet("");
    const ShardPlacement north{.members = {{{1, "m1"}, {2, "m2"}, {3, "m3"}}}};
    const ShardPlacement south{.members = {{{4, "m1", 1}, {5, "m2", 1}, {6, "m3", 1}}}};
    FleetStore store(current);
    store.refresh();
    EXPECT_TRUE(store.restore_desired_state(
        {std::make_shared<Fleet>(current), 1, {6, {{"north", north}, {"south", south}}}}));
    store.renew_lease();
    const auto member_bytes =
        static_cast<double>(config::estimate_memory_bytes(current.shards.at("north").config));
    const std::uint64_t memory_bytes =
        member_count == 0
            ? 0
            : static_cast<std::uint64_t>(member_count * member_bytes) + config::kLoadBufferBytes;
    store.write_report("m2", {.members = {{"north", {.id = 2, .memory_bytes = memory_bytes}}}});
    try {
      apply_file(store, create_fleet(north_setting), /*may_restart=*/true, /*wait_s=*/0);
    } catch (const InputError& error) {
      return error.what();
    }
    return "";
  }
};

TEST_F(FleetMemoryTest, ApplyRefusesSettingsThatExceedAMachinesMemory) {
  for (const char* setting : {"nat.max_connections = 100000000", "replication.log_buffer_mb = 128"})
    EXPECT_THAT(apply_setting(2.01, setting), testing::HasSubstr("members on m2 would need")) << setting;
}

TEST_F(FleetMemoryTest, ApplyAcceptsSettingsThatFitOrNeedNoMore) {
  EXPECT_EQ(apply_setting(3, "replication.log_buffer_mb = 128"), "");
  EXPECT_EQ(apply_setting(0, "replication.log_buffer_mb = 128"), "") << "the memory is unknown";
  EXPECT_EQ(apply_setting(1, "replication.log_buffer_mb = 32"), "");
  EXPECT_EQ(apply_setting(1, "nat.inside_mtu = 1400"), "");
}

TEST_F(FleetStoreTest, AWriteBackRevokesTheBackupsDeclarationsOfDeath) {
  FleetStore store(fleet_);
  store.refresh();
  store.set_drain("m1", Drain::kForced);
  EXPECT_TRUE(store.restore_desired_state({.fleet = std::make_shared<Fleet>(fleet_)}));
  EXPECT_EQ(store.read_state().drains.at("m1"), Drain::kSafe);
  etcd_.reset();
  EXPECT_THROW(store.read_state(), EtcdError);
}

}  // namespace
}  // namespace ftnat::fleet
