#include "fleet/fleet_file.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/errors.h"
#include "fleet/member_config.h"
#include "fleet/size_limits.h"

namespace ftnat::fleet {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::string_view kFile = R"([nat]
port_block_size = 128
[[machine]]
name = "m1"
host = "192.0.2.1"
[[machine]]
name = "m2"
host = "192.0.2.2"
[[machine]]
name = "m3"
host = "192.0.2.3"
slot = [{worker_cpus = [1]}, {worker_cpus = [2]}]
[[shard]]
name = "north"
nat.inside_prefixes = ["100.64.0.0/16"]
nat.external_prefixes = ["198.18.0.0/24"]
[[shard]]
name = "south"
nat.inside_prefixes = ["100.65.0.0/16"]
nat.external_prefixes = ["198.18.1.0/24"]
nat.port_block_size = 32
tunnel.gateway = "192.0.2.9:7471"
)";

Fleet parse_edited_file(std::string_view original, std::string_view replacement) {
  std::string text(kFile);
  text.replace(text.find(original), original.size(), replacement);
  return parse_fleet(text, "/etc/ftnat/fleet.toml");
}

Fleet parse_original_file() { return parse_edited_file("", ""); }

ShardPlacement make_shard_placement() { return {.members = {{{1, "m2", 0}, {2, "m3", 1}, {7, "m1", 3}}}}; }

struct RejectedEdit {
  std::string_view original;
  std::string replacement;
  std::string_view message;
};

TEST(FleetFile, ATopLevelClassTakesItsAbsentKeysFromEachShard) {
  std::string text(kFile);
  text.insert(text.find("[[machine]]"),
              "filtering = 'endpoint_independent'\n"
              "class = [{name = 'c', subscribers = ['100.64.0.0/15'], max_ports_per_subscriber = 256}]\n");
  text += "nat.filtering = 'address_dependent'\nnat.max_ports_per_subscriber = 64\nnat.timeouts.udp = 7\n";
  const Fleet fleet = parse_fleet(text, "fleet.toml");
  EXPECT_EQ(fleet.shards.at("north").config.nat.classes.at(0).filtering,
            nat::Filtering::kEndpointIndependent);
  const nat::SubscriberClass& south_class = fleet.shards.at("south").config.nat.classes.at(0);
  EXPECT_EQ(south_class.filtering, nat::Filtering::kAddressDependent);
  EXPECT_EQ(south_class.timeouts.udp_ms, 7000U);
  EXPECT_EQ(south_class.max_ports_per_subscriber, 256U);
}

TEST(FleetFile, ATopLevelPoolTakesItsAbsentKeysFromItsShard) {
  std::string text(kFile);
  text.insert(text.find("[[machine]]"), "pool = [{name = 'p', prefixes = '198.18.2.0/24'}]\n");
  text.insert(text.find("nat.inside_prefixes"), "nat.pool = []\nnat.port_block_size = 16\n");
  const Fleet fleet = parse_fleet(text, "fleet.toml");
  EXPECT_TRUE(fleet.shards.at("north").config.nat.pools.empty());
  EXPECT_EQ(fleet.shards.at("south").config.nat.pools.at(0).port_block_size, 32U);
}

TEST(FleetFile, RejectsInvalidFilesWithLineAndKey) {
  const std::string xdp_segments =
      "datapath.xdp.inside = {interface = 'a', address = '10.0.0.1/24'}\n"
      "datapath.xdp.outside = {interface = 'b', address = '10.0.1.1/24'}\n";
  const std::string routed_shard =
      "datapath.port = 'xdp'\n"
      "datapath.xdp = {attachment = 'routed', inside.interface = 'a', outside.interface = 'b'}\n";
  const std::vector<RejectedEdit> edits = {
      {"100.65.0.0/16", "100.64.128.0/17",
       ":19: shard[1].nat.inside_prefixes: 100.64.128.0/17 of shard south overlaps 100.64.0.0/16 of shard "
       "north"},
      {"198.18.1.0/24\"]", "198.18.0.255\"]\nvlan = 7",
       ":20: shard[1].nat.external_prefixes: 198.18.0.255/32"},
      {"name = \"m2\"", "name = \"m2\"\nfailure_domain = \"m1\"", "2 failure domains fit 0 of the 2 shards"},
      {"name = \"m2\"", "name = \"m2\"\nslot_count = 1", "3 failure domains fit 1 of the 2 shards"},
      {"192.0.2.2", "192.0.2.1", "machine[1].first_port: 192.0.2.1:7000-7003 of machine m2 overlaps"},
      {"192.0.2.2", "192.0.2.2:7000", ":8: machine[1].host: expected a host name"},
      {"\"m2\"", "\"m1\"", ":7: machine[1].name: \"m1\" is used twice"},
      {"\"south\"", "\"../south\"", ":18: shard[1].name: expected a name"},
      {"nat.port_block_size", "nat.block_size", ":21: shard[1].nat.block_size: unknown key"},
      {"nat.port_block_size = 32", "vlan = 4095", ":21: shard[1].vlan: expected an integer from 1 to 4094"},
      {"nat.port_block_size = 32", "replication.enabled = false", ":21: shard[1].replication.enabled"},
      {"nat.inside_prefixes = [\"100.65.0.0/16\"]", "", "shard[1].nat.inside_prefixes: expected 1 to"},
      {"192.0.2.9:7471", "127.0.0.1:7470", "tunnel.gateway: 127.0.0.1:7470 of shard south overlaps"},
      {"nat.port_block_size = 32", "vlan = 5\ndatapath.xdp.vlans = [6]", "conflicts with the shard's vlan"},
      {"[nat]", "gateway.port = 'xdp'\n" + xdp_segments + "[nat]",
       "group_id: 1 of shard south overlaps 1 of shard north"},
      {"nat.port_block_size = 32", xdp_segments + "datapath.port = 'xdp'", "machine[0].slot: datapath.port"},
      {"nat.port_block_size = 32", routed_shard, "machine[0].slot_count: expected 1, since a shard has"},
      {"nat.port_block_size = 32", routed_shard + "vlan = 5", "shard[1].vlan: a routed shard has none"},
      {"nat.port_block_size = 32", "telemetry.shard = 'x'", "shard[1].telemetry.shard: a fleet sets it"},
      {"nat.port_block_size = 32",
       "nat.pool = [{name = 'p', prefixes = '198.18.2.1', allocation = 'deterministic', ports_per_subscriber "
       "= 64}]\n"
       "nat.class = [{name = 'c', pool = 'p', subscribers = '100.65.0.0/28'}]",
       "shard[1].nat.pool: a fleet's shard cannot have a pool with"},
      {"slot =", "slot_count = 3\nslot =", ":12: machine[2].slot_count: expected 2"},
      {"[nat]", "[fleet]\netcd_endpoints = [\"etcd:2379\"]\n[nat]",
       ":2: fleet.etcd_endpoints[0]: expected a URL"},
  };
  for (const RejectedEdit& edit : edits) {
    EXPECT_THAT([&] { parse_edited_file(edit.original, edit.replacement); },
                ThrowsMessage<InputError>(HasSubstr(edit.message)));
  }
}

TEST(FleetFile, AllowsTheSameSubscriberAddressesOnAnotherVlan) {
  const Fleet fleet = parse_edited_file("100.65.0.0/16\"]", "100.64.0.0/16\"]\nvlan = 7");
  EXPECT_EQ(fleet.shards.at("south").config.datapath.xdp.vlans, std::vector{port::VlanTags{0x8100'0007}});
}

TEST(FleetFile, GeneratesAGroupFileFromDefaultsOverridesAndSlots) {
  const Fleet fleet = parse_original_file();
  const auto generate = [&](const std::string& shard) {
    return config::parse_config(
        config::format_config(make_group_config(fleet.local, fleet, shard, make_shard_placement())),
        "/group/ftnat.toml");
  };
  EXPECT_EQ(generate("north").nat.port_block_size, 128);
  const config::Config config = generate("south");
  EXPECT_EQ(config.nat.port_block_size, 32);
  EXPECT_EQ(config.replication.key_file, "/group/ftnat.key");
  EXPECT_EQ(config.nodes[1].worker_cpus, std::vector{2});
  EXPECT_EQ(fmt::format("{}:{}", config.nodes[2].host, config.nodes[2].port), "192.0.2.1:7003");
  EXPECT_EQ(config.nodes[2].data_directory, "/etc/ftnat/fleet-data/m1/south/member-7");
}

TEST(FleetFile, GivesAShardItsPoolsAndClasses) {
  const auto parse_with_pool = [](const std::string& prefix) {
    return parse_edited_file(
        "nat.port_block_size = 32",
        "nat.pool = [{name = 'business', prefixes = '" + prefix +
            "'}]\n"
            "nat.class = [{name = 'business', pool = 'business', subscribers = '100.65.1.0/24'}]");
  };
  const nat::NatSettings settings = parse_with_pool("198.18.2.0/24").shards.at("south").config.nat;
  EXPECT_EQ(settings.pools.at(0).port_block_size, 128);
  EXPECT_EQ(settings.external_prefixes.size(), 2);
  EXPECT_EQ(settings.classes.at(0).pool, "business");
  EXPECT_THAT([&] { parse_with_pool("198.18.0.7"); },
              ThrowsMessage<InputError>(HasSubstr("198.18.0.7/32 of shard south overlaps")));
}

TEST(FleetFile, RejectsChangesThatRunningMembersCannotFollow) {
  const Fleet current = parse_original_file();
  const Placement placement{.shards = {{"south", make_shard_placement()}}};
  const std::vector<RejectedEdit> edits = {
      {"\"m2\"", "\"m4\"", "run `ftnat fleet drain m2` first"},
      {"192.0.2.1", "192.0.2.9", "machine m1 runs a member in slot 3"},
      {"name = \"m1\"", "name = \"m1\"\nslot_count = 3", "machine m1 runs a member in slot 3"},
      {"nat.port_block_size = 32", "nat.port_block_size = 32\nvlan = 9",
       "its datapath.xdp.vlans cannot change"},
      {"\"north\"", "\"east\"", "198.18.0.0/24 of shard east is still used by shard north"},
  };
  for (const RejectedEdit& edit : edits) {
    const Fleet next = parse_edited_file(edit.original, edit.replacement);
    EXPECT_THAT([&] { check_fleet_change(current, placement, next); },
                ThrowsMessage<InputError>(HasSubstr(edit.message)));
  }
  const Fleet grown = parse_edited_file("[[shard]]", "[[machine]]\nname = \"m4\"\nhost = \"h4\"\n[[shard]]");
  EXPECT_NO_THROW(check_fleet_change(current, placement, grown));
}

TEST(FleetFile, KeepsAStoredFileThatWouldBeRefusedAsANewOne) {
  for (const char* text : {"[[firewall.rule]]\naction = 'deny'\nsources = []\n",
                           "[replication]\nlog_buffer_mb = 1\n[datapath]\nworker_count = 16\n"}) {
    const std::string file = std::string(kFile) + text;
    EXPECT_THROW(parse_fleet(file, "fleet.toml", FileUse::kNew), InputError);
    EXPECT_NO_THROW(parse_fleet(file, "fleet.toml", FileUse::kInUse));
  }
}

void expect_refusal_as_new_file(const std::string& text, const std::string& message) {
  EXPECT_THAT([&] { parse_fleet(text, "fleet.toml"); }, ThrowsMessage<InputError>(HasSubstr(message)));
  EXPECT_NO_THROW(parse_fleet(text, "fleet.toml", FileUse::kInUse));
}

TEST(FleetFile, RejectsNat64) {
  EXPECT_THAT(
      [] { parse_edited_file("nat.port_block_size = 32", "nat64.inside_prefixes = ['2001:db8::/32']"); },
      ThrowsMessage<InputError>(HasSubstr("a fleet has no NAT64")));
}

TEST(FleetFile, RejectsAnIpv6Collector) {
  expect_refusal_as_new_file(
      std::string(kFile) + "telemetry.syslog_collector = ['192.0.2.7:514', '[::1]:514']",
      "telemetry.syslog_collector: expected an IPv4 address or a host name, found [::1]");
}

TEST(FleetFile, RejectsTwoShardsThatAnswerArpForOneAddress) {
  const auto make_file = [](const char* inside, const char* outside) {
    return fmt::format(
        "gateway.port = 'xdp'\ndatapath.xdp.inside = {{interface = 'a', address = '10.0.0.1/24'}}\n"
        "datapath.xdp.outside = {{interface = 'b', address = '198.18.9.1/16'}}\n{}datapath.xdp.group_id = 2\n"
        "datapath.xdp.inside.address = '{}'\ndatapath.xdp.outside.address = '{}'\n",
        kFile, inside, outside);
  };
  expect_refusal_as_new_file(make_file("10.0.0.1/24", "198.18.9.2/16"),
                             "inside.address: 10.0.0.1/32 of shard");
  expect_refusal_as_new_file(make_file("10.0.0.2/24", "198.18.9.1/16"), "outside.address: 198.18.9.1/32 of");
  expect_refusal_as_new_file(make_file("10.0.0.2/24", "198.18.0.7/16"),
                             "overlaps 198.18.0.0/24 of shard north");
  EXPECT_NO_THROW(parse_fleet(make_file("10.0.0.2/24", "198.18.9.2/16"), "fleet.toml"));
  EXPECT_NO_THROW(parse_fleet(make_file("10.0.0.1/24", "198.18.9.1/16") + "vlan = 7", "fleet.toml"));
}

TEST(FleetFile, RejectsAShardThatCouldNotRunInEverySlot) {
  EXPECT_THAT([] { parse_edited_file("192.0.2.9:7471", "192.0.2.3:7001"); },
              ThrowsMessage<InputError>(HasSubstr("is the address of slot 1 of machine m3")));
  EXPECT_NO_THROW(parse_edited_file("192.0.2.9:7471", "192.0.2.3:7002"));
  expect_refusal_as_new_file(
      "machine = [{name = 'a', host = 'a', slot_count = 1}, {name = 'b', host = 'b', slot_count = 1},\n"
      "  {name = 'c', host = 'c', slot = [{inside_interface = 'eth1'}]}]\n"
      "[[shard]]\nname = 'north'\nnat = {inside_prefixes = ['100.64.0.0/16'], external_prefixes = "
      "['198.18.0.1']}\n"
      "datapath.port = 'xdp'\ndatapath.xdp.inside = {interface = 'eth0', address = '10.0.0.1/24'}\n"
      "datapath.xdp.outside = {interface = 'eth1', address = '10.0.1.1/24'}\n",
      "interfaces are both eth1");
}

// The machines of kFile, and a shard with separate addresses.
std::string make_large_file(int inside_count, int external_count) {
  std::string text = std::string(kFile.substr(0, kFile.find("[[shard]]"))) +
                     "[[shard]]\nname = 'large'\ntunnel.gateway = 'g:1'\n";
  for (const auto& [key, network, count] :
       {std::tuple("inside", "100.70", inside_count), std::tuple("external", "198.19", external_count)}) {
    text += fmt::format("nat.{}_prefixes = [", key);
    for (int index = 0; index < count; ++index)
      text += fmt::format("'{}.{}.{}',\n", network, index / 128, index % 128 * 2);
    text += "]\n";
  }
  return text + "nat.port_block_size = 16128\n";
}

TEST(FleetFile, RejectsAFileWhoseStateExceedsOneRequestOfEtcd) {
  expect_refusal_as_new_file(make_large_file(1, 32'000), "bytes in etcd");
  const Fleet fleet = parse_fleet(make_large_file(1, 25'000), "fleet.toml");
  const AddressSet pool(fleet.shards.at("large").config.nat.external_prefixes);
  EXPECT_NO_THROW(
      check_size_limits(fleet, {.claims = {{1, {.shard = "large", .held = pool, .usable = pool}}}}));
  EXPECT_THROW(check_size_limits(fleet, {.claims = {{1, {.shard = "draining", .held = pool}}}}), InputError);
}

TEST(FleetFile, RejectsPrefixesThatExceedAnArgumentOfTheHook) {
  const std::string hook = "[fleet]\nroute_hook = ['true']";
  expect_refusal_as_new_file(make_large_file(8192, 1) + hook, "nat.inside_prefixes of shard large take");
  expect_refusal_as_new_file(make_large_file(1, 8192) + hook, "nat.external_prefixes of shard large take");
  EXPECT_NO_THROW(parse_fleet(make_large_file(4096, 4096) + hook, "fleet.toml"));
}

TEST(FleetKeys, DependOnTheShardAndTheFleetKey) {
  const peer::SharedKey fleet_key = peer::generate_shared_key();
  EXPECT_EQ(derive_shard_key(fleet_key, "north"), derive_shard_key(fleet_key, "north"));
  EXPECT_NE(derive_shard_key(fleet_key, "north"), derive_shard_key(fleet_key, "south"));
  EXPECT_NE(derive_shard_key(fleet_key, "north"), derive_shard_key(peer::generate_shared_key(), "north"));
}

}  // namespace
}  // namespace ftnat::fleet
