#include "fleet/removed_shard_exporter.h"

#include <gtest/gtest.h>

#include "base/files.h"
#include "base/socket.h"
#include "fleet/other_fleet_archive.h"
#include "recovery/snapshot_format.h"
#include "tests/base/test_support.h"

namespace ftnat::fleet {
namespace {

class RemovedShardExporterTest : public testing::Test {
 protected:
  // The member's node saves event_count events, which it has not sent, and its shard is removed.
  void remove_shard(std::size_t event_count) {
    const config::Config config = config::parse_config(
        fmt::format("nat.inside_prefixes = ['100.64.0.0/24']\nnat.external_prefixes = ['203.0.113.1']\n"
                    "replication.enabled = false\n"
                    "telemetry = {{syslog_collector = ['{}'], syslog_transport = 'udp'}}\n"
                    "node = [{{name = 'a', address = '127.0.0.1:7000', data_directory = 'member-7'}}]",
                    to_string(get_local_endpoint(collector_))),
        shard_directory_ / "ftnat.toml");
    std::filesystem::create_directories(config.nodes[0].data_directory);
    const nat::NatEvent allocation{WallTimeMs{1'700'000'000'000}, {0x64400001}, {0xCB007101}, 1024, 1087};
    const log::BatchHeader header{.position = {1, 1}, .wall_time_ms = allocation.wall_time_ms};
    {
      audit::EventExporter(config.telemetry, {.data_directory = config.nodes[0].data_directory})
          .append(header.position, {});
      audit::AuditTrail trail(
          {.directory = config.nodes[0].data_directory / audit::kAuditDirectoryName, .reserve_bytes = 0});
      trail.set_group({.id = 1}, false);
      trail.append(header, std::vector(event_count, allocation));
    }
    hand_over_exports(config, 0, 7);
  }
  // Empty after 30 s.
  std::string receive_message() {
    pollfd descriptor{.fd = collector_.get(), .events = POLLIN};
    if (!wait_for_events({&descriptor, 1}, 30 * kSecondNs)) return "";
    std::string message(2000, '\0');
    message.resize(std::max<ssize_t>(0, recv(collector_.get(), message.data(), message.size(), 0)));
    return message;
  }

  const TemporaryDirectory directory_;
  const std::filesystem::path shard_directory_ = directory_.get_path() / "north";
  const FileDescriptor collector_ = create_bound_socket(SOCK_DGRAM, *parse_endpoint("127.0.0.1:0"));
};

TEST_F(RemovedShardExporterTest, EachAgentRepeatsTheUnsettledEventsUntilTheOperatorGivesThemUp) {
  remove_shard(1);
  std::optional<RemovedShardExporter> exporter;
  for (int start_count = 0; start_count < 2; ++start_count) {
    exporter.emplace(directory_.get_path()).run_step();
    EXPECT_NE(receive_message().find("100.64.0.1"), std::string::npos);
    EXPECT_FALSE(std::filesystem::exists(shard_directory_ / "retired"));
  }
  ASSERT_TRUE(std::filesystem::remove(shard_directory_ / "exporting-7/export.toml"));
  exporter->run_step();
  EXPECT_TRUE(std::filesystem::exists(shard_directory_ / "retired"));
}

TEST_F(RemovedShardExporterTest, ContinuesAfterItsMachineHasJoinedAnotherFleet) {
  remove_shard(1);
  replace_file(shard_directory_ / "ftnat.toml", "");
  archive_other_fleet(directory_.get_path(), {.fleet = std::make_shared<Fleet>()});
  ASSERT_FALSE(std::filesystem::exists(shard_directory_));
  RemovedShardExporter exporter(directory_.get_path());
  exporter.run_step();
  EXPECT_NE(receive_message().find("100.64.0.1"), std::string::npos);
}

// The node crashed, and no later process has loaded its log.
TEST_F(RemovedShardExporterTest, ExportsTheEventsThatAreOnlyInTheLog) {
  remove_shard(0);
  std::filesystem::copy(fmt::format("{}/version{}/state", FTNAT_FIXTURES, recovery::kSnapshotFormatVersion),
                        shard_directory_ / "exporting-7/state");
  RemovedShardExporter exporter(directory_.get_path());
  exporter.run_step();
  ASSERT_FALSE(std::filesystem::exists(shard_directory_ / "retired"));
  EXPECT_NE(receive_message().find("external_address=198.18.0."), std::string::npos);
}

TEST_F(RemovedShardExporterTest, ExportsTheDueConnectionRecords) {
  remove_shard(0);
  {
    audit::ConnectionStore store(
        {.directory = shard_directory_ / "exporting-7" / audit::kConnectionDirectoryName});
    store.add_batch({.position = {1, 1}, .wall_time_ms = WallTimeMs{1'700'000'000'000}},
                    std::array{nat::ConnectionEvent()});
    store.write_blocks();
  }
  RemovedShardExporter exporter(directory_.get_path());
  exporter.run_step();
  ASSERT_FALSE(std::filesystem::exists(shard_directory_ / "retired"));
  EXPECT_NE(receive_message().find("CONNECTION_OPENED"), std::string::npos);
}

TEST_F(RemovedShardExporterTest, RetiresADirectoryWithoutDueEvents) {
  remove_shard(0);
  RemovedShardExporter(directory_.get_path()).run_step();
  EXPECT_TRUE(std::filesystem::exists(shard_directory_ / "retired"));
}

}  // namespace
}  // namespace ftnat::fleet
