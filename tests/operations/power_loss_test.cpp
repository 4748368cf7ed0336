// All three nodes lose their memory, and a recovery resumes from their disks.
#include "audit/wall_time.h"
#include "node/run_record_file.h"
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

using testing::HasSubstr;

class OperationsPowerLoss : public RunningGroup {
 protected:
  OperationsPowerLoss() {
    config_.nat.external_prefixes = {parse_prefix("203.0.113.1/32").value()};
    config_.replication.automatic_recovery = false;
  }

  void start_group_and_wait_for_snapshots() {
    start_group();
    for (const config::NodeConfig& node : config_.nodes) {
      ASSERT_TRUE(
          wait_until([&] { return admin::get_node_status(node.admin_socket).snapshot_age_s.has_value(); }));
    }
  }

  // Opens a connection from `port` of each subscriber. Returns the inside endpoint of each external one.
  std::map<Endpoint, Endpoint> open_connections(std::uint32_t first_subscriber, std::uint32_t count,
                                                std::uint16_t port) {
    std::vector<Datagram> requests = make_requests(first_subscriber, count);
    for (Datagram& request : requests) request.source.port = port;
    std::map<Endpoint, Endpoint> mappings;
    for (const auto& [index, datagram] : send_datagrams(requests, Side::kInside))
      mappings[datagram.source] = requests[index].source;
    EXPECT_EQ(mappings.size(), count);
    return mappings;
  }

  void check_replies(const std::map<Endpoint, Endpoint>& mappings) {
    std::vector<Datagram> replies;
    replies.reserve(mappings.size());
    for (const auto& [external, inside] : mappings) replies.push_back({kServer, external});
    const auto emitted = send_datagrams(replies, Side::kOutside);
    EXPECT_EQ(emitted.size(), replies.size());
    for (const auto& [index, datagram] : emitted)
      EXPECT_EQ(datagram.destination, mappings.at(replies[index].destination));
  }

  // Returns the output of `ftnat recover`.
  std::string restart_and_recover() {
    for (NodeIndex index = 0; index < kGroupSize; ++index) start_node(index);
    for (const config::NodeConfig& node : config_.nodes) {
      EXPECT_TRUE(wait_until([&] {
        const auto status = admin::try_get_node_status(node.admin_socket);
        return status && status->peers[0].is_reachable && status->peers[1].is_reachable;
      }));
    }
    EXPECT_THAT(run_command({"status"}).output, HasSubstr("ftnat recover"));
    const CommandResult result = run_command({"recover"});
    EXPECT_EQ(result.exit_code, 0) << result.output;
    wait_until_protected();
    return result.output;
  }

  [[nodiscard]] CommandResult look_up(Endpoint external, WallTimeMs time_ms) const {
    return run_command({"lookup", to_string(external), "--at", audit::format_wall_time(time_ms)});
  }
};

// The nodes keep a second of log in memory, so SIGKILL loses what a power loss would.
TEST_F(OperationsPowerLoss, ACrowdedAddressBindsNoLostPortAgainAndLosesNoAuditRecord) {
  config_.replication.disk_sync_interval_ms = 1000;
  start_group_and_wait_for_snapshots();
  const auto kept = open_connections(0, 250, 5000);
  for (const std::uint32_t first_subscriber : {250, 500}) open_connections(first_subscriber, 250, 5000);
  const WallTimeMs kept_time_ms = get_wall_time_ms();
  ASSERT_EQ(look_up(kept.begin()->first, kept_time_ms + 500).exit_code, 0);  // Waits until that time.
  // These subscribers have no reserved ports, so their packets leave only once the disks have the log.
  std::map<Endpoint, Endpoint> lost = open_connections(900, 100, 5000);
  const auto new_holders = lost;
  for (std::uint16_t port = 6000; port < 6006; ++port) lost.merge(open_connections(0, 250, port));
  const WallTimeMs lost_time_ms = get_wall_time_ms();
  kill_group();

  EXPECT_THAT(
      restart_and_recover(),
      testing::ContainsRegex("Resumed from batch [0-9]+ of epoch [0-9]+, which has every change until 2"));
  EXPECT_THAT(run_command({"status"}).output, HasSubstr("Quarantine   83"));
  check_replies(kept);
  for (std::uint16_t port = 7000; port < 7010; ++port) {
    for (const auto& [external, inside] : open_connections(0, 250, port))
      EXPECT_FALSE(lost.contains(external)) << to_string(external);
  }
  // A tenth of the address is neither allocated nor spare.
  for (const auto& [external, inside] : open_connections(1000, 100, 5000))
    EXPECT_FALSE(lost.contains(external)) << to_string(external);
  for (const auto& [external, inside] : {*new_holders.begin(), *new_holders.rbegin(), *lost.begin()}) {
    const CommandResult result = look_up(external, lost_time_ms);
    EXPECT_EQ(result.exit_code, 3);
    EXPECT_THAT(result.output, HasSubstr("until the recovery at"));
    EXPECT_THAT(result.output, HasSubstr(to_string(inside.address) + " "));
  }
  EXPECT_EQ(look_up(kept.begin()->first, kept_time_ms).exit_code, 0);
  EXPECT_EQ(look_up(kept.begin()->first, get_wall_time_ms()).exit_code, 0);
  // The replicas have replayed the quarantine's decisions.
  const auto newest = open_connections(0, 250, 8000);
  nodes_[wait_until_protected()].reset();
  ASSERT_TRUE(wait_until([&] { return !send_datagrams(make_requests(0, 1), Side::kInside, 50).empty(); }));
  check_replies(newest);
}

TEST_F(OperationsPowerLoss, TheGroupRecoversByItselfAndBindsNoLostPortAgain) {
  config_.replication.automatic_recovery = true;
  config_.replication.disk_sync_interval_ms = 1000;
  start_group_and_wait_for_snapshots();
  const auto kept = open_connections(0, 250, 5000);
  // New subscribers' packets wait for a sync, which includes the earlier connections.
  std::map<Endpoint, Endpoint> lost = open_connections(900, 100, 5000);
  ASSERT_EQ(look_up(kept.begin()->first, get_wall_time_ms() + 1500).exit_code, 0);  // Waits until that time.
  for (std::uint16_t port = 6000; port < 6006; ++port) lost.merge(open_connections(0, 250, port));
  kill_group();
  for (NodeIndex index = 0; index < kGroupSize; ++index) {
    std::filesystem::remove(node::RunRecordFile::get_path(config_.nodes[index].data_directory));
    start_node(index);
  }
  // A stall of the host can cause an election just before the power loss, which the ring's fence remembers.
  const auto has_obstacle = [&] {
    return run_command({"status"}).output.find("the fence has") != std::string::npos;
  };
  ASSERT_TRUE(wait_until([&] { return run_command({"status"}).exit_code == 0 || has_obstacle(); }));
  if (has_obstacle()) GTEST_SKIP() << "an election preceded the power loss";
  const NodeIndex primary = wait_until_protected();
  check_replies(kept);
  for (std::uint16_t port = 7000; port < 7010; ++port) {
    for (const auto& [external, inside] : open_connections(0, 250, port))
      EXPECT_FALSE(lost.contains(external)) << to_string(external);
  }
  EXPECT_THAT(run_command({"status"}).output, testing::ContainsRegex("Recovered +2.*, automatically"));
  EXPECT_EQ(admin::get_node_status(config_.nodes[primary].admin_socket).recovery.value().automatic_count, 1);
  const CommandResult result = run_command({"recover"});
  EXPECT_EQ(result.exit_code, 0);
  EXPECT_THAT(result.output, HasSubstr("Recovered automatically"));
  EXPECT_EQ(run_command({"recover", "--from", "a"}).exit_code, 1);
}

TEST_F(OperationsPowerLoss, LookupNamesASpareBlocksSubscriberOnlyForTheLostTail) {
  config_.replication.disk_sync_interval_ms = 1000;
  start_group_and_wait_for_snapshots();
  const WallTimeMs idle_time_ms = get_wall_time_ms() + 1500;
  for (std::uint16_t port = 1024; port < 2048; port += 64)  // Waits until that time.
    EXPECT_EQ(look_up({config_.nat.external_prefixes[0].address, port}, idle_time_ms).exit_code, 1);
  const auto [external, inside] = *open_connections(0, 1, 5000).begin();
  const WallTimeMs lost_time_ms = get_wall_time_ms();
  kill_group();
  restart_and_recover();
  const CommandResult result = look_up(external, lost_time_ms);
  EXPECT_EQ(result.exit_code, 3);
  EXPECT_THAT(result.output, HasSubstr(to_string(inside.address) + " "));
  EXPECT_EQ(look_up(external, idle_time_ms - 100).exit_code, 1);
}

TEST_F(OperationsPowerLoss, WaitForDiskKeepsEveryConnection) {
  config_.replication.wait_for_disk = true;
  config_.replication.disk_sync_interval_ms = 1000;  // What would be lost without wait_for_disk.
  start_group_and_wait_for_snapshots();
  for (std::uint16_t port = 5000; port < 5002; ++port) {
    ASSERT_TRUE(
        wait_until([&] { return !send_datagrams(make_requests(300, 1), Side::kInside, 50).empty(); }));
    const auto mappings = open_connections(0, 200, port);
    kill_group();
    restart_and_recover();
    check_replies(mappings);
  }
}

}  // namespace
}  // namespace ftnat
