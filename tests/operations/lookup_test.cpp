// The forms of `ftnat lookup`, on the trails of a fleet in which 203.0.113.0 moves from shard north to south.
#include <fmt/format.h>

#include "audit/audit_trail.h"
#include "base/files.h"
#include "config/node_owner.h"
#include "fleet/shard_catalog.h"
#include "peer/shared_key.h"
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

class LookupCommand : public testing::Test {
 protected:
  LookupCommand() {
    replace_file(directory_.get_path() / "fleet.toml", R"(
machine = [{name = "m1", host = "127.0.0.1"}, {name = "m2", host = "127.0.0.2"}, {name = "m3", host = "127.0.0.3"}]
fleet.etcd_endpoints = ["http://127.0.0.1:1"]
[[shard]]
name = "north"
nat = {inside_prefixes = "100.64.0.0/24", external_prefixes = "203.0.113.1"}
tunnel.gateway = "127.0.0.4:1"
[[shard]]
name = "south"
nat = {inside_prefixes = "100.64.1.0/24", external_prefixes = "203.0.113.0"}
tunnel.gateway = "127.0.0.4:2"
)");
    write_trail("m1/north/retired", 0x64400000, 0, 5);
    write_trail("m2/north/member-4", 0x64400000, 0, 60);
    write_trail("m1/south/member-1", 0x64400100, 30, 60);
    write_catalog();
  }

  void write_catalog() const {
    fleet::save_shard_catalog(data_directory_ / "m1" / fleet::kShardCatalogName, catalog_);
  }

  // From start_s, two consecutive subscribers each hold ports 1024 to 1087 for 10 s. The trail covers
  // first_s to end_s.
  void write_trail(const std::string& member, std::uint32_t first_subscriber, std::uint32_t start_s,
                   std::uint32_t end_s, std::uint32_t first_s = 0) const {
    audit::AuditTrail trail({.directory = data_directory_ / member / "audit",
                             .owner = describe_owner_(member),
                             .retention_ms = WallTimeMs{INT64_MAX / 4},
                             .reserve_bytes = 0});
    trail.skip_to(first_s == 0 ? LogPosition() : LogPosition{1, BatchIndex{first_s}});
    trail.set_group({.id = first_subscriber}, false);
    for (std::uint32_t time_s = first_s; time_s <= end_s; ++time_s) {
      log::BatchHeader header{};
      header.position = {Epoch{time_s < recovery_s_ ? 1U : 2U}, BatchIndex{time_s + 1}};
      if (time_s == recovery_s_) header.flags = log::BatchHeader::kFollowsRecovery;
      header.group_time_ms = GroupTimeMs{time_s * 1000UL};
      header.wall_time_ms = WallTimeMs{bootstrap_ms_ + time_s * 1000L};
      std::vector<nat::NatEvent> events;
      for (const std::uint32_t index : {0, 1}) {
        const std::uint32_t allocation_s = start_s + 10 * index;
        if (time_s != allocation_s && time_s != allocation_s + 10) continue;
        events.push_back({header.wall_time_ms,
                          {first_subscriber + index},
                          external_address_,
                          1024,
                          1087,
                          time_s == allocation_s ? nat::NatEventKind::kPortsAllocated
                                                 : nat::NatEventKind::kPortsReleased});
      }
      trail.append(header, events);
    }
  }

  [[nodiscard]] CommandResult run_lookup(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(),
                     {FTNAT_PROGRAM, "lookup", file_option_, directory_.get_path() / "fleet.toml"});
    return run_program(arguments);
  }

  // "EXIT_CODE SHARD:SUBSCRIBER...".
  [[nodiscard]] std::string summarize_lookup(std::vector<std::string> arguments) const {
    arguments.emplace_back("--json");
    const CommandResult result = run_lookup(arguments);
    if (!result.output.starts_with('{')) return result.output;
    const nlohmann::json reply = nlohmann::json::parse(result.output);
    std::string summary = std::to_string(result.exit_code);
    for (const nlohmann::json& holding : reply.at("holdings"))
      summary += fmt::format(" {}:{}", holding.value("shard", ""), holding.value("subscriber", ""));
    return summary;
  }

  std::string file_option_ = "--fleet";
  // Of the next trail.
  std::int64_t bootstrap_ms_ = 1'700'000'000'000;
  std::function<std::optional<DirectoryOwner>(const std::string& member)> describe_owner_ =
      [](const std::string&) { return std::nullopt; };
  std::uint32_t recovery_s_ = UINT32_MAX;
  Ipv4Address external_address_{0xCB007100};
  TemporaryDirectory directory_;
  std::filesystem::path data_directory_ = directory_.get_path() / "fleet-data";
  fleet::ShardCatalog catalog_{.complete_from_ms = WallTimeMs{INT64_MIN},
                               .complete_until_ms = WallTimeMs{1'700'000'060'000}};
};

TEST_F(LookupCommand, FindsPortsAddressesAndSubscribersInEveryShard) {
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000015"}), "0 north:100.64.0.1");
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000025"}), "1");
  EXPECT_EQ(summarize_lookup({"203.0.113.0", "--at", "@1700000035"}), "0 south:100.64.1.0");
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000005", "--until", "@1700000030"}),
            "0 north:100.64.0.0 north:100.64.0.1 south:100.64.1.0");
  EXPECT_EQ(summarize_lookup({"--subscriber", "100.64.1.1", "--at", "@1700000005", "--until", "@1700000055"}),
            "0 south:100.64.1.1");
}

TEST_F(LookupCommand, AnErrorShowsInvisibleBytesAndAMistakenDirectory) {
  EXPECT_THAT(run_lookup({"203.0.113.0:1030\r", "--at", "now"}).output,
              testing::HasSubstr(R"("203.0.113.0:1030\r")"));
  EXPECT_THAT(run_lookup({"203.0.113.0:1030", "--at", "\uFEFFnow"}).output,
              testing::HasSubstr(R"("\ufeffnow")"));
  const std::filesystem::path member = data_directory_ / "m2/north/member-4";
  const CommandResult result = run_program(
      {FTNAT_PROGRAM, "lookup", "203.0.113.0:1030", "--at", "@1700000015", "--directory", member});
  EXPECT_EQ(result.exit_code, 2);
  EXPECT_THAT(result.output, testing::HasSubstr((member / "audit").string()));
}

TEST_F(LookupCommand, AMissingShardMakesEveryAnswerUncertainExceptAHolder) {
  std::filesystem::remove_all(data_directory_ / "m1/south");
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000015"}), "0 north:100.64.0.1");
  EXPECT_EQ(summarize_lookup({"203.0.113.0", "--at", "@1700000015"}), "3 north:100.64.0.1");
  EXPECT_THAT(run_lookup({"203.0.113.0:1030", "--at", "@1700000035"}).output,
              testing::HasSubstr("Uncertain: shard south: its audit trail is not on this host"));
}

TEST_F(LookupCommand, AHolderThatARecoveryHasRestoredNeedsTheOtherShards) {
  std::filesystem::remove_all(data_directory_ / "m1/north");
  std::filesystem::remove_all(data_directory_ / "m2/north");
  recovery_s_ = 14;
  write_trail("m2/north/member-4", 0x64400000, 0, 60);
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000017"}), "0 north:100.64.0.1");
  std::filesystem::remove_all(data_directory_ / "m1/south");
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000017"}), "3 north:100.64.0.1");
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000005"}), "0 north:100.64.0.0");

  std::filesystem::remove_all(data_directory_ / "m2/north");
  write_trail("m2/north/member-4", 0x64400000, 80, 110);
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000085"}), "3 north:100.64.0.0");

  std::filesystem::remove_all(data_directory_ / "m2/north");
  ++external_address_.value;  // The file gives this one to north.
  write_trail("m2/north/member-4", 0x64400000, 80, 110);
  EXPECT_EQ(summarize_lookup({"203.0.113.1:1030", "--at", "@1700000085"}), "0 north:100.64.0.0");
}

TEST_F(LookupCommand, ARemovedShardMattersOnlyUntilItsRemoval) {
  catalog_.removal_times_ms["removed"] = WallTimeMs{1'700'000'026'000};
  write_catalog();
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000025"}), "3");
  EXPECT_EQ(summarize_lookup({"--subscriber", "100.64.2.0", "--at", "@1700000025"}), "3");
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000055"}), "1");
  write_trail("m3/removed/retired", 0x64400200, 22, 26);
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000025"}), "0 removed:100.64.2.0");
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000035"}), "0 south:100.64.1.0");
}

TEST_F(LookupCommand, AShardThatWasRemovedBeforeTheListBeganDoesNotMatterAfterwards) {
  write_trail("m3/removed/retired", 0x64400200, 22, 26);
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000055"}), "3 removed:100.64.2.0")
      << "the list denies a removal";
  catalog_.complete_from_ms = WallTimeMs{1'700'000'027'000};
  write_catalog();
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000055"}), "1");
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000025"}), "0 removed:100.64.2.0");
}

TEST_F(LookupCommand, AnAddedShardMattersOnlyFromItsAddition) {
  catalog_.removal_times_ms["north"] = catalog_.removal_times_ms["added"] =
      fleet::ShardCatalog::kNotRemovedMs;
  catalog_.addition_times_ms["added"] = WallTimeMs{1'700'000'040'000};
  write_catalog();
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000025"}), "1");
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000055"}), "3");
}

TEST_F(LookupCommand, TheListOfAnotherFleetsShardsProvesNothing) {
  catalog_.removal_times_ms["other"] = fleet::ShardCatalog::kNotRemovedMs;
  write_trail("m3/other/member-1", 0x64400200, 50, 60);
  write_catalog();
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000025"}), "3");
}

TEST_F(LookupCommand, TheListOfAnAgentInAnotherFleetProvesNothing) {
  const auto other =
      std::make_shared<fleet::Fleet>(fleet::Fleet{.text = "machine = [{name = 'm1', host = 'h'}]"});
  fleet::save_desired_state(data_directory_ / "m1/.desired.json", {.fleet = other});
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000025"}), "3");
}

TEST_F(LookupCommand, TheTrailsOfAMachineInAnotherFleetProveNothing) {
  std::filesystem::remove_all(data_directory_ / "m2");
  write_trail("m8/north/retired", 0x64400200, 100, 60);
  const auto other =
      std::make_shared<fleet::Fleet>(fleet::Fleet{.text = "machine = [{name = 'm8', host = 'h'}]"});
  fleet::save_desired_state(data_directory_ / "m8/.desired.json", {.fleet = other});
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000015"}), "3 north:100.64.0.0");
}

TEST_F(LookupCommand, AMachineThatSeemsToBeOfAnotherFleetStillNamesAHolder) {
  const auto outdated =
      std::make_shared<fleet::Fleet>(fleet::Fleet{.text = "machine = [{name = 'm2', host = 'h'}]"});
  fleet::save_desired_state(data_directory_ / "m2/.desired.json", {.fleet = outdated});
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000015"}), "0 north:100.64.0.1");
}

TEST_F(LookupCommand, AnUnwritableStandardErrorChangesNoExitCode) {
  for (const auto& [arguments, exit_code] :
       {std::pair("--version", 1), std::pair(R"(lookup --fleet "$1" 203.0.113.0:1 --at @1700000015)", 4)}) {
    EXPECT_EQ(run_program({"sh", "-c", fmt::format(R"("$0" {} >/dev/full 2>&1)", arguments), FTNAT_PROGRAM,
                           directory_.get_path() / "fleet.toml"})
                  .exit_code,
              exit_code);
  }
}

TEST_F(LookupCommand, OnlyAHolderIsCertainWhereTheListOfShardsMayBeIncomplete) {
  const WallTimeMs query_ms{1'700'000'025'000};
  for (const fleet::ShardCatalog& catalog : std::vector<fleet::ShardCatalog>{
           {}, {{}, WallTimeMs{INT64_MIN}, query_ms - 20'000}, {{}, query_ms + 1, query_ms + 20'000}}) {
    catalog_ = catalog;
    write_catalog();
    EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000025"}), "3");
    EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000015"}), "0 north:100.64.0.1");
  }
}

TEST_F(LookupCommand, ATrailOfAnotherTimeHidesNoUncertainHolder) {
  write_trail("m0/north/member-9", 0x64400000, 0, 60, 55);
  // That minute ends with second 39 of the trails.
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "2023-11-14 22:13 +0000"}),
            "3 north:100.64.0.0 north:100.64.0.1 south:100.64.1.0");
}

TEST_F(LookupCommand, TheTrailOfAMachinesEarlierGroupDeniesNoHolder) {
  write_trail("m0/north/member-9", 0x64400200, 100, 60);
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000015"}), "0 north:100.64.0.1");
  EXPECT_EQ(summarize_lookup({"203.0.113.0", "--at", "@1700000015"}), "0 north:100.64.0.1");
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000025"}), "1");
  // The shard's own trail has a gap from second 5 to 55.
  std::filesystem::remove_all(data_directory_ / "m2");
  write_trail("m1/north/retired", 0x64400000, 0, 60, 55);
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000008"}), "3 north:100.64.0.0");
}

TEST_F(LookupCommand, AnotherGroupsTrailDeniesNoHolderAfterTheOwnTrailsEnd) {
  std::filesystem::remove_all(data_directory_ / "m2");
  write_trail("m0/north/member-9", 0x64400200, 100, 60);
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000015"}), "3 north:100.64.0.0");
  EXPECT_EQ(summarize_lookup({"--subscriber", "100.64.0.1", "--at", "@1700000015"}), "3");
}

TEST_F(LookupCommand, AShardsEarlierGroupDoesNotMatterAfterTheNextOnesStart) {
  bootstrap_ms_ -= 100'000;
  write_trail("m1/north/retired-1", 0x64400200, 0, 5);
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000025"}), "1");
  EXPECT_EQ(summarize_lookup({"203.0.113.1:1030", "--at", "@1700000025"}), "1");
}

TEST_F(LookupCommand, AnUncertainListingHasTheHoldingsOfEachGroupOfAShard) {
  bootstrap_ms_ -= 100'000;
  write_trail("m1/north/retired-1", 0x64400200, 0, 5);
  EXPECT_EQ(summarize_lookup({"203.0.113.0", "--at", "@1699999901", "--until", "@1700000015"}),
            "3 north:100.64.0.0 north:100.64.0.1 north:100.64.2.0");
}

// A host outside a fleet, with the data directories of nodes a and c. The file's pool is 203.0.113.0/31.
class LookupWithoutFleet : public LookupCommand {
 protected:
  LookupWithoutFleet() {
    file_option_ = "--config";
    std::string text = "nat = {inside_prefixes = '100.64.0.0/16', external_prefixes = '203.0.113.0/31'}\n";
    for (const char name : {'a', 'b', 'c'}) {
      text += fmt::format("[[node]]\nname = '{0}'\naddress = '127.0.0.1:{1}'\ndata_directory = '{2}/{0}'\n",
                          name, int{name}, data_directory_.string());
    }
    replace_file(directory_.get_path() / "fleet.toml", text);
    const config::Config config = config::load_node_list(directory_.get_path() / "fleet.toml");
    peer::create_shared_key_file(config.replication.key_file);
    describe_owner_ = [this, config](const std::string& node) {
      DirectoryOwner owner = config::read_node_owner(config, config::find_node(config, node));
      change_owner_(owner);
      return owner;
    };
  }

  void write_other_pools_trail(std::uint32_t end_s) {
    external_address_ = {0xC6336400};
    change_owner_ = [](DirectoryOwner& owner) { owner.key_id = "other"; };
    write_trail("a", 0x64400200, 0, end_s);
  }

  std::function<void(DirectoryOwner&)> change_owner_ = [](DirectoryOwner&) {};  // Of the next trail.
};

TEST_F(LookupWithoutFleet, TheTrailOfAnotherPoolDeniesNoHolder) {
  write_other_pools_trail(60);
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000015"}), "3");
  EXPECT_EQ(summarize_lookup({"203.0.113.0", "--at", "@1700000015"}), "3");
  EXPECT_EQ(summarize_lookup({"--subscriber", "100.64.0.1", "--at", "@1700000015"}), "3");
  EXPECT_EQ(summarize_lookup({"198.51.100.0:1030", "--at", "@1700000015"}), "0 :100.64.2.1");
  EXPECT_EQ(summarize_lookup({"198.51.100.0:1030", "--at", "@1700000025"}), "3");
  EXPECT_EQ(summarize_lookup(
                {"198.51.100.0:1030", "--at", "@1700000025", "--directory", data_directory_ / "a/audit"}),
            "1");
}

TEST_F(LookupWithoutFleet, TheEndOfAnotherPoolsTrailLeavesAnswersCertain) {
  write_trail("c", 0x64400000, 0, 60);
  write_other_pools_trail(5);
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000025"}), "1");
  EXPECT_EQ(summarize_lookup({"203.0.113.1:1030", "--at", "@1700000025"}), "1");
  EXPECT_EQ(summarize_lookup({"--subscriber", "100.64.0.1", "--at", "@1700000015"}), "0 :100.64.0.1");
}

TEST_F(LookupWithoutFleet, AConcurrentGroupWithTheSameAddressDeniesNoHolder) {
  write_trail("c", 0x64400000, 0, 5);
  write_trail("a", 0x64400200, 30, 60);
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000015"}), "3 :100.64.0.0");
}

TEST_F(LookupWithoutFleet, ALaterGroupAnswersOnlyForAnAddressThatItHasUsed) {
  write_trail("c", 0x64400000, 0, 5);
  bootstrap_ms_ += 10'000;
  write_trail("a", 0x64400200, 0, 60);
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000045"}), "1");
  EXPECT_EQ(summarize_lookup({"203.0.113.1:1030", "--at", "@1700000045"}), "3");
}

TEST_F(LookupWithoutFleet, AWarningOfTwoGroupsAppearsOnce) {
  write_trail("c", 0x64400000, 0, 60);
  write_trail("a", 0x64400200, 0, 60);
  const CommandResult result =
      run_lookup({"203.0.113.0", "--at", "@1700000015", "--until", "@1700000100", "--json"});
  EXPECT_EQ(nlohmann::json::parse(result.output).at("warnings").size(), 1) << result.output;
}

TEST_F(LookupWithoutFleet, AnotherOwnersTrailDeniesNoHolderAlthoughItHasTheFilesPool) {
  const auto look_up_in_new_trail = [&] {
    std::filesystem::remove_all(data_directory_ / "c");
    write_trail("c", 0x64400200, 30, 60);
    return summarize_lookup({"203.0.113.0:1030", "--at", "@1700000015"});
  };
  ASSERT_EQ(look_up_in_new_trail(), "1");
  change_owner_ = [](DirectoryOwner& owner) { owner.key_id = "other"; };
  EXPECT_EQ(look_up_in_new_trail(), "3");
  // The machine was node c of a group with the same key, and is node a now.
  change_owner_ = [](DirectoryOwner& owner) { std::swap(owner.nodes[0].address, owner.nodes[2].address); };
  EXPECT_EQ(look_up_in_new_trail(), "3");
  describe_owner_ = [](const std::string&) { return std::nullopt; };
  EXPECT_EQ(look_up_in_new_trail(), "3");
}

TEST_F(LookupWithoutFleet, TheOwnTrailAnswersAfterAReloadHasReplacedThePool) {
  external_address_ = {0xC6336400};
  write_trail("c", 0x64400000, 0, 60);
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000015"}), "1");
}

TEST_F(LookupCommand, TwoShardsThatClaimAPortAreUncertain) {
  write_trail("m3/removed/retired-1", 0x64400200, 0, 60);
  EXPECT_EQ(summarize_lookup({"203.0.113.0:1030", "--at", "@1700000015"}),
            "3 north:100.64.0.1 removed:100.64.2.1");
}

TEST_F(LookupCommand, CommandsFailIfTheirOutputCannotBeWritten) {
  const auto run_with_full_output = [&](const std::string& arguments) {
    const CommandResult result = run_program({"sh", "-c", R"("$0" )" + arguments + " >/dev/full",
                                              FTNAT_PROGRAM, directory_.get_path() / "fleet.toml"});
    EXPECT_THAT(result.output, testing::HasSubstr("cannot write to standard output"));
    return result.exit_code;
  };
  EXPECT_EQ(run_with_full_output("--version"), 1);
  EXPECT_EQ(run_with_full_output(R"(lookup --fleet "$1" 203.0.113.0:1030 --at @1700000015)"), 4);
  EXPECT_EQ(run_with_full_output(R"(lookup --fleet "$1" 203.0.113.0:1030 --at @1700000025)"), 4);
}

TEST_F(LookupCommand, RejectsInvalidQueries) {
  for (std::vector<std::string> arguments :
       std::vector<std::vector<std::string>>{{},
                                             {"203.0.113"},
                                             {"203.0.113.0", "--subscriber", "100.64.0.1"},
                                             {"--subscriber", "100.64.0.1:80"},
                                             {"203.0.113.0", "--until", "@1700000014"}}) {
    arguments.insert(arguments.end(), {"--at", "@1700000015"});
    EXPECT_EQ(run_lookup(arguments).exit_code, 2) << arguments[0];
  }
}

}  // namespace
}  // namespace ftnat
