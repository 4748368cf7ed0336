// Clean restarts that resume without `ftnat recover`, with every connection.
#include "base/files.h"
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

constexpr std::uint32_t kExitTimeoutMs = 30'000;

class OperationsRestart : public RunningGroup {
 protected:
  void SetUp() override {
    start_group();
    translations_ = send_datagrams(make_requests(0, 100), Side::kInside);
    ASSERT_EQ(translations_.size(), 100);
  }

  void check_connections() {
    ASSERT_TRUE(wait_until([&] { return !send_datagrams(make_requests(0, 1), Side::kInside, 100).empty(); }));
    std::vector<Datagram> replies;
    replies.reserve(translations_.size());
    for (const auto& [index, datagram] : translations_) replies.push_back({kServer, datagram.source});
    EXPECT_EQ(send_datagrams(replies, Side::kOutside).size(), replies.size());
  }

  void stop_group() {
    for (const auto& node : nodes_) ASSERT_EQ(node->stop(kExitTimeoutMs), 0);
  }

  void expect_refused_start() {
    for (NodeIndex index = 0; index < kGroupSize; ++index) start_node(index);
    for (const auto& node : nodes_)
      EXPECT_THAT(node->wait_for_exit(kExitTimeoutMs), testing::Optional(testing::AnyOf(1, 2)));
  }

  void wait_for_load(NodeIndex index) {
    ASSERT_TRUE(wait_until(
        [&] { return admin::try_get_node_status(config_.nodes[index].admin_socket).has_value(); }));
  }

  void restart_group() {
    write_config();
    for (NodeIndex index = 0; index < kGroupSize; ++index) start_node(index);
    wait_until_protected();
  }

  std::map<std::size_t, Datagram> translations_;
};

TEST_F(OperationsRestart, TwoNodesResumeWhileTheThirdIsDown) {
  const NodeIndex primary = wait_until_protected();
  nodes_[(primary + 1) % kGroupSize].reset();
  for (const NodeIndex index : {(primary + 2) % kGroupSize, primary}) {
    ASSERT_EQ(nodes_[index]->stop(kExitTimeoutMs), 0);
    start_node(index);
    // A primary without a replica still passes old connections until its lease ends.
    ASSERT_TRUE(wait_until(
        [&] { return !send_datagrams(make_requests(200 + index, 1), Side::kInside, 100).empty(); }));
    ASSERT_NO_FATAL_FAILURE(check_connections());
  }
  start_node((primary + 1) % kGroupSize);
  wait_until_protected();
}

TEST_F(OperationsRestart, GroupResumesWithItsOwnSettingsUnderAFileWithOthers) {
  stop_group();
  config_.nat.port_block_size *= 2;
  config_.nat.inside_prefixes = {{{0x0A000000}, 24}};
  restart_group();
  check_connections();
}

// A node opens that socket after it has joined the group.
TEST_F(OperationsRestart, GroupResumesAfterItsAdminSocketsCouldNotBeOpened) {
  stop_group();
  const std::vector<config::NodeConfig> nodes = config_.nodes;
  for (config::NodeConfig& node : config_.nodes) node.admin_socket = config_.path / node.name;
  write_config();
  expect_refused_start();
  config_.nodes = nodes;
  restart_group();
  check_connections();
}

TEST_F(OperationsRestart, AReplicaLoadsItsDiskAgainWhenTheFirstPrimaryCrashes) {
  for (const NodeIndex index : {2, 1, 0}) {
    ASSERT_EQ(nodes_[index]->stop(kExitTimeoutMs), 0);
    send_datagrams(make_requests(200 + index, 1), Side::kInside, 300);  // Extends the remaining logs.
  }
  start_node(0);
  wait_for_load(0);
  for (const NodeIndex index : {1, 2}) {
    nodes_[index] = std::make_unique<ChildProcess>(
        std::vector<std::string>{FTNAT_BULKLESS_NODE, config_.path, config_.nodes[index].name},
        directory_.get_path() / "nodes.log");
  }
  ASSERT_TRUE(wait_until([&] {
    const auto status = admin::try_get_node_status(config_.nodes[2].admin_socket);
    const auto other = admin::try_get_node_status(config_.nodes[1].admin_socket);
    return status && status->snapshot_fetches > 0 && other && other->role != group::Role::kWaiting;
  }));
  nodes_[0].reset();
  start_node(0);
  ASSERT_TRUE(wait_until([&] { return !send_datagrams(make_requests(0, 1), Side::kInside, 100).empty(); }));
  check_connections();
}

TEST_F(OperationsRestart, ACrashDuringARollingRestartNeedsNoOperator) {
  const auto passes_packet = [&] { return !send_datagrams(make_requests(0, 1), Side::kInside, 100).empty(); };
  // A stall can hide node 0 from the stopping node, which then names node 1 as its only witness.
  for (int attempt = 0;; ++attempt) {
    ASSERT_EQ(nodes_[2]->stop(kExitTimeoutMs), 0);
    nodes_[1].reset();
    std::this_thread::sleep_for(std::chrono::nanoseconds(ForwardingLimits().read_lease_ns.get_value()));
    start_node(2);
    if (wait_until(passes_packet, 10)) break;
    ASSERT_LT(attempt, 2);
    start_node(1);
    wait_until_protected();
  }
  check_connections();
}

TEST_F(OperationsRestart, CopiedDirectoriesOpenWholeThroughARecovery) {
  stop_group();
  for (const config::NodeConfig& node : config_.nodes) {
    std::filesystem::rename(node.data_directory / "state", node.data_directory / "original");
    std::filesystem::copy(node.data_directory / "original", node.data_directory / "state");
  }
  for (NodeIndex index = 0; index < kGroupSize; ++index) start_node(index);
  ASSERT_TRUE(
      wait_until([&] { return run_command({"status"}).output.find("is a copy") != std::string::npos; }, 60));
  ASSERT_TRUE(wait_until([&] { return run_command({"recover"}).exit_code == 0; }, 60));
  check_connections();
}

class OperationsForeignDisk : public OperationsRestart {
 protected:
  // Stops the group, renames each state/ to `name`, and doubles the block size.
  void archive_group(const std::string& name) {
    stop_group();
    for (const config::NodeConfig& node : config_.nodes)
      std::filesystem::rename(node.data_directory / "state", node.data_directory / name);
    config_.nat.port_block_size *= 2;
  }
  void SetUp() override {
    start_group();
    archive_group("older");
    restart_group();
    translations_ = send_datagrams(make_requests(0, 100), Side::kInside);
    ASSERT_EQ(translations_.size(), 100);
    archive_group("newer");
  }
  void start_from(const std::string& own_name, const std::string& foreign_name) {
    write_config();
    for (const NodeIndex index : {2, 1, 0}) {
      const std::filesystem::path& directory = config_.nodes[index].data_directory;
      std::filesystem::rename(directory / (index == 0 ? foreign_name : own_name), directory / "state");
      start_node(index);
      if (index != 0) wait_for_load(index);
    }
  }
};

TEST_F(OperationsForeignDisk, AnOlderStateOfAnotherLayoutIsReplaced) {
  config_.nat.port_block_size /= 2;
  start_from("newer", "older");
  wait_until_protected();
  check_connections();
  stop_group();
  restart_group();
  check_connections();
}

TEST_F(OperationsForeignDisk, AnOlderStateOfAnotherLayoutIsReplacedWhileThePeersServe) {
  config_.nat.port_block_size /= 2;
  start_from("newer", "newer");
  wait_until_protected();
  ASSERT_EQ(nodes_[0]->stop(kExitTimeoutMs), 0);
  const std::filesystem::path& directory = config_.nodes[0].data_directory;
  std::filesystem::remove_all(directory / "state");
  std::filesystem::rename(directory / "older", directory / "state");
  start_node(0);
  wait_until_protected();
  check_connections();
}

TEST_F(OperationsForeignDisk, ACopyOfALaterGroupWithAnotherLayoutIsSetAsideAlthoughItsNodeStartsFirst) {
  config_.nat.port_block_size /= 4;
  write_config();
  create_ring();  // The fence has seen the later group's epochs.
  const std::filesystem::path& directory = config_.nodes[0].data_directory;
  std::filesystem::copy(directory / "newer", directory / "state");
  start_node(0);
  wait_for_load(0);
  for (const NodeIndex index : {1, 2})
    std::filesystem::rename(config_.nodes[index].data_directory / "older",
                            config_.nodes[index].data_directory / "state");
  start_node(1);
  start_node(2);
  wait_until_protected();
  EXPECT_TRUE(wait_until(
      [&] {
        return std::ranges::any_of(std::filesystem::directory_iterator(directory / "state"),
                                   [](const auto& entry) {
                                     return entry.path().filename().string().starts_with("foreign-") &&
                                            std::filesystem::exists(entry.path() / "owner.json");
                                   });
      },
      60));
}

TEST_F(OperationsForeignDisk, ANewerStateOfAnotherLayoutIsKept) {
  config_.nat.port_block_size /= 4;
  start_from("older", "newer");
  wait_for_load(0);
  ASSERT_TRUE(
      wait_until([&] { return run_command({"status"}).output.find("ftnat recover") != std::string::npos; }));
  EXPECT_EQ(run_json_command({"status"})["is_serving"], false);
  EXPECT_EQ(admin::try_get_node_status(config_.nodes[0].admin_socket).value().table_entries,
            translations_.size());
}

using OperationsSingleNode = RunningGroup;

TEST_F(OperationsSingleNode, ANodeWithoutReplicationForwardsAfterARestart) {
  config_.replication.enabled = false;
  write_config();
  network_ = std::make_unique<port::RingNetwork>(config_.datapath.ring_file,
                                                 port::RingLayout{.queue_count = 2, .link_count = 2});
  const std::vector<Datagram> requests = make_requests(0, 1);
  std::optional<Endpoint> external;
  for (const int signal : {SIGTERM, SIGKILL, SIGTERM}) {
    start_node(0);
    ASSERT_TRUE(wait_until([&] { return !send_datagrams(make_requests(1, 1), Side::kInside, 100).empty(); }));
    const Endpoint destination = external ? *external : send_datagrams(requests, Side::kInside).at(0).source;
    external = destination;
    EXPECT_EQ(send_datagrams({{kServer, destination}}, Side::kOutside).at(0).destination, requests[0].source);
    nodes_[0]->send_signal(signal);
    ASSERT_TRUE(nodes_[0]->wait_for_exit(30'000));
  }
  EXPECT_THAT(read_input_file(directory_.get_path() / "nodes.log", 1 << 20),
              testing::HasSubstr("saved the state"));
}

TEST_F(OperationsSingleNode, ANodeWithoutReplicationDoesNotReplaceAStateThatItCannotRead) {
  config_.replication.enabled = false;
  write_config();
  network_ = std::make_unique<port::RingNetwork>(config_.datapath.ring_file,
                                                 port::RingLayout{.queue_count = 2, .link_count = 2});
  // Reading a directory fails.
  std::filesystem::create_directories(config_.nodes[0].data_directory / "state/1-0000000000000001.snapshot");
  start_node(0);
  EXPECT_EQ(nodes_[0]->wait_for_exit(30'000), 1);
  EXPECT_THAT(read_input_file(directory_.get_path() / "nodes.log", 1 << 20),
              testing::HasSubstr("cannot read the saved state"));
}

TEST_F(OperationsSingleNode, ANodeWithoutReplicationReplacesACorruptStateOnlyWithBootstrap) {
  config_.replication.enabled = false;
  write_config();
  network_ = std::make_unique<port::RingNetwork>(config_.datapath.ring_file,
                                                 port::RingLayout{.queue_count = 2, .link_count = 2});
  const std::filesystem::path path = config_.nodes[0].data_directory / "state/1-0000000000000001.snapshot";
  std::filesystem::create_directories(path.parent_path());
  replace_file(path, "corrupt");
  ChildProcess node({FTNAT_PROGRAM, "run", "--config", config_.path, "--node", config_.nodes[0].name},
                    directory_.get_path() / "nodes.log");
  ASSERT_EQ(node.wait_for_exit(30'000), 1);
  EXPECT_TRUE(std::filesystem::exists(path));
  start_node(0);
  EXPECT_TRUE(wait_until([&] { return !send_datagrams(make_requests(1, 1), Side::kInside, 100).empty(); }));
}

// The procedure of docs/operate/recovery.md.
TEST_F(OperationsSingleNode, ASurvivorRunsAloneAndThenRestoresTheGroup) {
  constexpr NodeIndex kSurvivor = 2;
  std::vector<Datagram> replies;
  const auto open_connection = [&] {
    const auto emitted = send_datagrams(make_requests(replies.size(), 1), Side::kInside, 200);
    if (!emitted.empty()) replies.push_back({kServer, emitted.at(0).source});
    return !emitted.empty();
  };
  const auto has_every_connection = [&] {
    return send_datagrams(replies, Side::kOutside, 200).size() == replies.size();
  };
  const auto get_last_batch = [&](NodeIndex node) {
    return admin::get_node_status(config_.nodes[node].admin_socket).last_batch;
  };
  start_group();
  ASSERT_TRUE(wait_until(open_connection));
  const BatchIndex batch = get_last_batch(wait_until_protected());
  ASSERT_TRUE(wait_until([&] { return get_last_batch(kSurvivor) >= batch; }));
  for (const NodeIndex node : {0, 1}) nodes_[node].reset();

  ASSERT_EQ(nodes_[kSurvivor]->stop(60'000), 0);
  config_.replication.enabled = false;
  std::swap(config_.nodes[0], config_.nodes[kSurvivor]);
  write_config();
  start_node(0);
  ASSERT_TRUE(wait_until(has_every_connection));
  ASSERT_TRUE(wait_until(open_connection));

  ASSERT_EQ(nodes_[0]->stop(60'000), 0);
  config_.replication.enabled = true;
  write_config();
  for (const NodeIndex node : {1, 2})
    std::filesystem::remove_all(config_.nodes[node].data_directory / "state");
  for (NodeIndex node = 0; node < kGroupSize; ++node) start_node(node);
  const auto recover_group = [&] {
    std::ignore = run_command({"recover", "--node", config_.nodes[0].name});
    return has_every_connection();
  };
  ASSERT_TRUE(wait_until(recover_group));
  wait_until_protected();
}

}  // namespace
}  // namespace ftnat
