#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>

#include <fstream>
#include <random>
#include <set>

#include "audit/audit_store.h"
#include "base/files.h"
#include "base/threads.h"
#include "tests/base/free_port.h"
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

constexpr std::size_t kSampleCount = 10'000;
constexpr std::uint32_t kBlockSize = 16;
constexpr WallTimeMs kHourMs = 3'600'000;

// A packet that was emitted at time_ms or shortly before.
struct Observation {
  Ipv4Address subscriber;
  Endpoint external;
  WallTimeMs time_ms;
};

void copy_to_file(const std::stop_token& stop_token, const FileDescriptor& connection,
                  const std::filesystem::path& path) {
  std::ofstream file(path, std::ios::binary);
  std::array<char, 4096> buffer;
  pollfd descriptor{.fd = connection.get(), .events = POLLIN};
  for (bool is_readable = true; is_readable || !stop_token.stop_requested();) {
    is_readable = wait_for_events({&descriptor, 1}, 10'000'000);
    if (!is_readable) continue;
    const ssize_t length = read(connection.get(), buffer.data(), buffer.size());
    if (length <= 0) return;
    file.write(buffer.data(), length);
  }
}

// Stores each TCP connection's data in a file of `directory`.
void collect_ipfix(const std::stop_token& stop_token, const Endpoint& address,
                   const std::filesystem::path& directory) {
  const FileDescriptor listener = create_bound_socket(SOCK_STREAM, address);
  listen(listener.get(), 8);
  std::vector<std::jthread> readers;
  while (!stop_token.stop_requested()) {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
    FileDescriptor connection(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!connection.is_open()) continue;
    readers.emplace_back(copy_to_file, std::move(connection), directory / std::to_string(readers.size()));
  }
}

// "SUBSCRIBER ADDRESS FIRST_PORT" for each block allocation that ipfixDump decodes.
std::set<std::string> decode_allocations(const std::filesystem::path& directory) {
  std::set<std::string> allocations;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    std::istringstream words(run_program({"ipfixDump", "--data", "--in", entry.path()}).output);
    std::map<std::string, std::string> fields;
    for (std::string name, word; words >> word; name = word) {
      if (word != ":") continue;
      words >> fields[name];
      if (name != "natEvent" || fields[name] != "16") continue;
      allocations.insert(fmt::format("{} {} {}", fields["sourceIPv4Address"],
                                     fields["postNATSourceIPv4Address"], fields["portRangeStart"]));
    }
  }
  return allocations;
}

class OperationsAudit : public RunningGroup {
 protected:
  OperationsAudit() {
    config_.nat.port_block_size = kBlockSize;
    config_.nat.external_prefixes = {parse_prefix("203.0.113.0/31").value()};
    config_.nat.timeouts.udp_ms = 200;
    config_.nat.timeouts.port_block_quarantine_ms = 100;
  }

  // Opens connections from ever new subscribers, so that blocks change hands, until `is_done`.
  void run_traffic(const std::function<bool()>& is_done) {
    ASSERT_TRUE(wait_until([&] {
      const std::vector<Datagram> requests = make_requests(next_subscriber_, 32);
      next_subscriber_ = (next_subscriber_ + 32) % 65536;
      const WallTimeMs start_ms = get_wall_time_ms();
      const auto emitted = send_datagrams(requests, Side::kInside, 50);
      const WallTimeMs end_ms = get_wall_time_ms();
      // After a stall of this process the block may already have been released.
      if (end_ms - start_ms > config_.nat.timeouts.udp_ms) return false;
      for (const auto& [index, datagram] : emitted)
        observations_.push_back({requests[index].source.address, datagram.source, end_ms});
      return is_done();
    }));
  }

  void observe_packets(std::size_t count) {
    run_traffic([&, end = observations_.size() + count] { return observations_.size() >= end; });
  }

  void wait_until_trails_are_complete() {
    for (const config::NodeConfig& node : config_.nodes) {
      EXPECT_TRUE(wait_until([&] {
        const audit::AuditCoverage coverage = audit::compute_coverage(audit::read_audit_directory(
            node.data_directory / audit::kAuditDirectoryName, audit::kNoAddresses));
        return !coverage.get_spans().empty() && coverage.count_gaps() == 0 &&
               coverage.get_spans().back().last_time.wall_ms > observations_.back().time_ms;
      })) << node.name;
    }
  }

  [[nodiscard]] CommandResult look_up(const Observation& observation, const config::NodeConfig& node) const {
    const std::string time =
        fmt::format("{}.{:03}", observation.time_ms / 1000, observation.time_ms.get_value() % 1000);
    return run_command({"lookup", to_string(observation.external), "--at", time, "--node", node.name});
  }

  void check_lookup(const Observation& observation, const config::NodeConfig& node) const {
    const CommandResult result = look_up(observation, node);
    EXPECT_EQ(result.exit_code, 0) << result.output;
    EXPECT_THAT(result.output, testing::HasSubstr("\n" + to_string(observation.subscriber) + " "))
        << observation.time_ms;
  }

  // Expects a certain and right answer from each node for a sample of the observations.
  void check_sampled_lookups() {
    wait_until_trails_are_complete();
    for (std::size_t index = 0; index < 60 && !HasFailure(); ++index)
      check_lookup(observations_[index * observations_.size() / 60], config_.nodes[index % kGroupSize]);
  }

  void expect_no_wrong_answer(NodeIndex node_index) const {
    for (std::size_t index = 0; index < 30 && !HasFailure(); ++index) {
      const Observation& observation = observations_[index * observations_.size() / 30];
      if (look_up(observation, config_.nodes[node_index]).exit_code != 3)
        check_lookup(observation, config_.nodes[node_index]);
    }
  }

  void stop_group() {
    for (const auto& node : nodes_) node->send_signal(SIGTERM);
    for (const auto& node : nodes_) node->wait_for_exit(60'000);
  }

  // Takes effect at once on a node that start_skewed_node() has started.
  void set_clock_offset(NodeIndex index, WallTimeMs offset_ms) const {
    const std::filesystem::path path = directory_.get_path() / std::to_string(index);
    write_all(open_file(path, O_WRONLY | O_CREAT), get_object_bytes(offset_ms), path);
  }

  void start_skewed_node(NodeIndex index, WallTimeMs offset_ms) {
    nodes_[index].reset();
    set_clock_offset(index, offset_ms);
    nodes_[index] = std::make_unique<ChildProcess>(
        std::vector<std::string>{FTNAT_SKEWED_NODE, config_.path, config_.nodes[index].name,
                                 directory_.get_path() / std::to_string(index)},
        directory_.get_path() / "nodes.log");
  }

  void make_primary(NodeIndex index) {
    ASSERT_TRUE(wait_until([&] {
      if (wait_until_protected() == index) return true;
      std::ignore = run_command({"switchover", "--to", config_.nodes[index].name});
      return false;
    }));
  }

  // Removes every node's state, so that the next start is a bootstrap.
  void discard_group() {
    stop_group();
    for (const config::NodeConfig& node : config_.nodes)
      std::filesystem::remove_all(node.data_directory / "state");
  }

  [[nodiscard]] std::filesystem::path get_audit_directory(NodeIndex index) const {
    return config_.nodes[index].data_directory / audit::kAuditDirectoryName;
  }
  // A regular file has the path of each one.
  void start_without_audit_directories() {
    start_group();
    discard_group();
    for (NodeIndex index = 0; index < kGroupSize; ++index) {
      std::filesystem::remove_all(get_audit_directory(index));
      std::ofstream(get_audit_directory(index)) << "not a directory";
      start_node(index);
    }
  }

  std::vector<Observation> observations_;
  std::uint32_t next_subscriber_ = 0;
};

TEST_F(OperationsAudit, LookupAndIpfixAreRightAfterTwoCrashes) {
  const Endpoint collector_address = resolve_endpoint(find_free_address()).value();
  const TemporaryDirectory ipfix_directory;
  config_.telemetry.ipfix_collectors = {to_string(collector_address)};
  {
    const std::jthread collector(collect_ipfix, collector_address, ipfix_directory.get_path());
    start_group();
    for (const bool is_disk_replaced : {true, false}) {
      const NodeIndex primary = wait_until_protected();
      observe_packets(5000);
      nodes_[primary].reset();
      if (is_disk_replaced) std::filesystem::remove_all(config_.nodes[primary].data_directory);
      observe_packets(2000);
      start_node(primary);
      observe_packets(2000);
    }
    wait_until_trails_are_complete();
    stop_group();
  }

  const std::set<std::string> allocations = decode_allocations(ipfix_directory.get_path());
  std::set<Endpoint> blocks;
  for (const auto& [subscriber, external, time_ms] : observations_) {
    const std::uint16_t first_port = external.port / kBlockSize * kBlockSize;
    ASSERT_TRUE(allocations.contains(
        fmt::format("{} {} {}", to_string(subscriber), to_string(external.address), first_port)));
    blocks.insert({external.address, first_port});
  }
  EXPECT_LT(blocks.size(), observations_.size() / 2) << "blocks must change hands";

  std::ranges::shuffle(observations_, std::mt19937(1));
  const std::size_t thread_count = std::clamp(std::thread::hardware_concurrency() / 2, 2U, 16U);
  run_on_threads(thread_count, [&](std::size_t thread_index) {
    for (std::size_t index = thread_index; index < kSampleCount && !HasFailure(); index += thread_count) {
      check_lookup(observations_.at(index), config_.nodes[index % kGroupSize]);
    }
  });
}

TEST_F(OperationsAudit, WrongClockOfARestartedPrimaryIsOutvoted) {
  start_group();
  observe_packets(1000);
  const NodeIndex skewed = (wait_until_protected() + 1) % kGroupSize;
  start_skewed_node(skewed, kHourMs);
  make_primary(skewed);
  observe_packets(3000);
  EXPECT_THAT(
      run_command({"status"}).output,
      testing::ContainsRegex(config_.nodes[skewed].name + ": its wall clock differs .* by \\+3(599|600)"));
  set_clock_offset(skewed, -kHourMs);
  observe_packets(3000);
  check_sampled_lookups();
}

TEST_F(OperationsAudit, WrongClockAtABootstrapIsOutvoted) {
  start_group();
  const NodeIndex skewed = wait_until_protected();
  discard_group();
  start_skewed_node(skewed, -kHourMs);
  for (const NodeIndex offset : {1, 2}) start_node((skewed + offset) % kGroupSize);
  make_primary(skewed);
  observe_packets(3000);
  check_sampled_lookups();
}

TEST_F(OperationsAudit, TwoClocksThatDisagreeAfterARecoveryGiveNoWrongAnswer) {
  start_group();
  observe_packets(1000);
  stop_group();
  start_skewed_node(0, -kHourMs);
  start_node(1);
  ASSERT_TRUE(wait_until([&] {
    std::ignore = run_command({"recover"});
    return !send_datagrams(make_requests(0, 1), Side::kInside, 50).empty();
  }));
  observe_packets(1000);
  const Observation disputed = observations_.back();
  start_node(2);
  wait_until_protected();
  observations_.clear();
  observe_packets(3000);
  for (const config::NodeConfig& node : config_.nodes) {
    const CommandResult result = look_up(disputed, node);
    EXPECT_EQ(result.exit_code, 3) << result.output;
    EXPECT_THAT(result.output, testing::HasSubstr("clocks disagreed"));
    EXPECT_THAT(result.output, testing::HasSubstr(to_string(disputed.subscriber)));
  }
}

TEST_F(OperationsAudit, OutageAndCleanStopAreNoClockSteps) {
  start_group();
  observe_packets(3000);
  const NodeIndex primary = wait_until_protected();
  for (const auto& node : nodes_) node->send_signal(SIGSTOP);
  nodes_[primary].reset();
  std::this_thread::sleep_for(std::chrono::seconds(2));
  for (const NodeIndex offset : {1, 2}) nodes_[(primary + offset) % kGroupSize]->send_signal(SIGCONT);
  observe_packets(3000);
  start_node(primary);
  check_sampled_lookups();

  // The clocks show that the stop took an hour, and one disk was replaced in that time.
  wait_until_protected();
  stop_group();
  std::filesystem::remove_all(config_.nodes[primary].data_directory);
  for (NodeIndex index = 0; index < kGroupSize; ++index) start_skewed_node(index, kHourMs);
  wait_until_protected();
  const std::size_t first_index = observations_.size();
  observe_packets(3000);
  for (Observation& observation : std::span(observations_).subspan(first_index))
    observation.time_ms += kHourMs;
  check_sampled_lookups();
}

TEST_F(OperationsAudit, OutageWithinOneEpochIsNoClockStep) {
  start_group();
  observe_packets(1000);
  const NodeIndex primary = wait_until_protected();
  for (const NodeIndex offset : {1, 2}) nodes_[(primary + offset) % kGroupSize]->send_signal(SIGSTOP);
  std::this_thread::sleep_for(std::chrono::milliseconds(2500));
  for (const NodeIndex offset : {1, 2}) nodes_[(primary + offset) % kGroupSize]->send_signal(SIGCONT);
  observe_packets(1000);
  check_sampled_lookups();
}

TEST_F(OperationsAudit, ReplacedNodeAnswersForAnEarlierGroup) {
  start_group();
  observe_packets(100);
  check_sampled_lookups();
  const Observation earlier = observations_.front();
  EXPECT_EQ(look_up({{}, earlier.external, earlier.time_ms - kHourMs}, config_.nodes[0]).exit_code, 3);
  discard_group();
  std::filesystem::remove_all(config_.nodes[0].data_directory);
  for (NodeIndex index = 0; index < kGroupSize; ++index) start_node(index);
  observe_packets(100);
  ASSERT_TRUE(wait_until([&] {
    const int exit_code = look_up(earlier, config_.nodes[0]).exit_code;
    EXPECT_NE(exit_code, 1);
    return exit_code != 3;
  }));
  check_sampled_lookups();
}

TEST_F(OperationsAudit, CutOffPrimaryThatIsStoppedLaterClaimsNoTimeAfterTheTakeover) {
  start_group();
  observe_packets(100);
  const NodeIndex primary = wait_until_protected();
  nodes_[primary]->send_signal(SIGSTOP);
  observe_packets(3000);
  for (const NodeIndex offset : {1, 2}) nodes_[(primary + offset) % kGroupSize]->send_signal(SIGSTOP);
  nodes_[primary]->send_signal(SIGCONT);
  nodes_[primary]->stop(60'000);
  expect_no_wrong_answer(primary);
  for (const NodeIndex offset : {1, 2}) nodes_[(primary + offset) % kGroupSize]->send_signal(SIGCONT);
  start_node(primary);
  check_sampled_lookups();
}

TEST_F(OperationsAudit, StateThatIsMovedBackClaimsNoTimeOfAnotherGroup) {
  start_group();
  const auto restart_group = [&](const std::function<void(const std::filesystem::path&)>& change_directory) {
    wait_until_trails_are_complete();
    wait_until_protected();
    stop_group();
    for (const config::NodeConfig& node : config_.nodes) change_directory(node.data_directory);
    // For this long, a node of the stopped group could still have emitted packets.
    std::this_thread::sleep_for(std::chrono::milliseconds(1250));
    for (NodeIndex index = 0; index < kGroupSize; ++index) start_node(index);
    ASSERT_TRUE(wait_until([&] {
      std::ignore = run_command({"recover"});
      return !send_datagrams(make_requests(0, 1), Side::kInside, 50).empty();
    }));
  };
  observe_packets(1000);
  restart_group(
      [](const auto& directory) { std::filesystem::rename(directory / "state", directory / "saved"); });
  observe_packets(2000);
  restart_group([](const auto& directory) {
    std::filesystem::remove_all(directory / "state");
    std::filesystem::rename(directory / "saved", directory / "state");
  });
  wait_until_protected();
  check_sampled_lookups();
}

TEST_F(OperationsAudit, MachinesThatAreReplacedInTurnKeepEveryArchiveFile) {
  constexpr std::uint32_t kFileCount = 1000;
  std::vector<audit::AuditFile> files;
  for (BatchIndex batch = 1; batch <= kFileCount; ++batch)
    files.push_back({.spans = {{{1, batch - 1}, {1, batch}}}});
  audit::AuditStore(get_audit_directory(0)).add_files(7, files);
  for (const NodeIndex index : {1, 2}) {
    std::filesystem::create_directories(get_audit_directory(index));
    std::filesystem::copy(get_audit_directory(0), get_audit_directory(index),
                          std::filesystem::copy_options::recursive);
  }
  start_group();
  for (NodeIndex index = 0; index < kGroupSize; ++index) {
    wait_until_protected();
    nodes_[index].reset();
    std::filesystem::remove_all(config_.nodes[index].data_directory);
    start_node(index);
  }
  EXPECT_TRUE(wait_until([&] {
    return audit::list_audit_files(audit::list_group_directories(get_audit_directory(2)).back()).size() ==
           kFileCount;
  }));
}

TEST_F(OperationsAudit, StartWithoutStateKeepsTheTrailInPlace) {
  config_.replication.standby = config::Standby::kCold;
  start_group();
  observe_packets(100);
  check_sampled_lookups();
  const NodeIndex replica = (wait_until_protected() + 1) % kGroupSize;
  nodes_[replica].reset();
  std::filesystem::remove_all(config_.nodes[replica].data_directory / "state");
  const std::vector<std::filesystem::path> paths = audit::list_audit_files(get_audit_directory(replica));
  start_node(replica);
  wait_until_protected();
  observe_packets(100);
  check_sampled_lookups();
  EXPECT_THAT(audit::list_audit_files(get_audit_directory(replica)), testing::IsSupersetOf(paths));
  for (const auto& entry : std::filesystem::directory_iterator(get_audit_directory(replica)))
    EXPECT_FALSE(entry.is_directory()) << entry.path();
}

TEST_F(OperationsAudit, NodeWithVeryManyFilesIsBackfilled) {
  start_group();
  observe_packets(100);
  wait_until_trails_are_complete();
  const NodeIndex replica = (wait_until_protected() + 1) % kGroupSize;
  nodes_[replica]->stop(60'000);
  // As after a crash, it will fetch a snapshot, and skip the batches before that.
  ASSERT_TRUE(std::filesystem::remove(config_.nodes[replica].data_directory / "state" / "clean-stop"));
  audit::AuditFile file = audit::read_audit_file(audit::list_audit_files(get_audit_directory(replica)).at(0),
                                                 audit::kAllAddresses);
  for (int index = 0; index < 150'000; ++index) {
    const std::filesystem::path path = get_audit_directory(replica) / fmt::format("{}.audit", index);
    // A file system limits the count of links to one file.
    if (index % 10'000 == 0) {
      file.path = path;
      audit::write_sealed_audit_file(file);
    } else {
      std::filesystem::create_hard_link(file.path, path);
    }
  }
  observations_.clear();
  observe_packets(100);
  start_node(replica);
  wait_until_protected();
  wait_until_trails_are_complete();
  check_lookup(observations_.front(), config_.nodes[replica]);
}

TEST_F(OperationsAudit, UnreadableFileHasItsOwnExitCode) {
  start_group();
  observe_packets(100);
  wait_until_trails_are_complete();
  stop_group();
  const Observation observation = observations_.front();
  for (const std::filesystem::path& path : audit::list_audit_files(get_audit_directory(0))) {
    std::filesystem::remove(path);
    std::filesystem::create_symlink(path, path);
  }
  const CommandResult result = look_up(observation, config_.nodes[0]);
  EXPECT_EQ(result.exit_code, 4);
  EXPECT_THAT(result.output, testing::HasSubstr("cannot open"));
  // Without --node, another node's trail answers.
  const std::string time = fmt::format("{:.3f}", static_cast<double>(observation.time_ms.get_value()) / 1000);
  EXPECT_EQ(run_command({"lookup", to_string(observation.external), "--at", time}).exit_code, 0);
}

TEST_F(OperationsAudit, AStartRestoresTheRecordsOfARetainedLog) {
  start_without_audit_directories();
  observe_packets(1000);
  stop_group();
  for (NodeIndex index = 0; index < kGroupSize; ++index) {
    std::filesystem::remove(get_audit_directory(index));
    start_node(index);
  }
  wait_until_protected();
  const Observation& last = observations_.back();
  EXPECT_THAT(look_up(last, config_.nodes[0]).output, testing::HasSubstr(to_string(last.subscriber)));
}

TEST_F(OperationsAudit, FailedDiskAtAStartDoesNotStopServiceAndItsBacklogIsWritten) {
  start_without_audit_directories();
  observe_packets(1000);
  EXPECT_TRUE(
      wait_until([&] { return run_command({"status"}).output.find("degraded") != std::string::npos; }));
  for (NodeIndex index = 0; index < kGroupSize; ++index) std::filesystem::remove(get_audit_directory(index));
  check_sampled_lookups();
  wait_until_protected();
}

}  // namespace
}  // namespace ftnat
