// One thread of the primary stops running, as when a hypervisor preempts its CPU.
#include <fmt/format.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <fstream>
#include <future>

#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

// Stops one thread of a process, for the lifetime of this object.
class ThreadStall {
 public:
  ThreadStall(const ChildProcess& process, std::string_view thread_name) {
    for (const auto& task :
         std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process.get_pid()))) {
      std::string name;
      std::ifstream(task.path() / "comm") >> name;
      if (name == thread_name) thread_id_ = std::min(thread_id_, std::stoi(task.path().filename()));
    }
    EXPECT_EQ(ptrace(PTRACE_SEIZE, thread_id_, 0, 0), 0);
    EXPECT_EQ(ptrace(PTRACE_INTERRUPT, thread_id_, 0, 0), 0);
    EXPECT_EQ(waitpid(thread_id_, nullptr, __WALL), thread_id_);
  }
  ~ThreadStall() { EXPECT_EQ(ptrace(PTRACE_DETACH, thread_id_, 0, 0), 0); }

 private:
  pid_t thread_id_ = INT32_MAX;
};

class OperationsLinkStall : public RunningGroup {
 protected:
  OperationsLinkStall() { config_.replication.lease_ms = 400; }

  void stall_link_thread(NodeIndex node, int duration_ms) {
    const ThreadStall stall(*nodes_[node], "link");
    std::this_thread::sleep_for(std::chrono::milliseconds(duration_ms));
  }

  Epoch get_epoch(NodeIndex node) { return admin::get_node_status(config_.nodes[node].admin_socket).epoch; }
};

TEST_F(OperationsLinkStall, AShortOneCausesNoTakeoverAndALongOneDoes) {
  start_group();
  const auto mappings = send_datagrams(make_requests(0, 16), Side::kInside);

  // The host can lengthen a stall, but not shorten it.
  const auto keeps_role = [&] {
    const NodeIndex node = wait_until_protected();
    const Epoch epoch = get_epoch(node);
    stall_link_thread(node, 200);
    return wait_until_protected() == node && get_epoch(node) == epoch;
  };
  const std::array results = {keeps_role(), keeps_role(), keeps_role()};
  EXPECT_GE(std::ranges::count(results, true), 2);

  const NodeIndex primary = wait_until_protected();
  stall_link_thread(primary, 2000);
  EXPECT_NE(wait_until_protected(), primary);
  const auto later_mappings = send_datagrams(make_requests(0, 16), Side::kInside);
  ASSERT_EQ(later_mappings.size(), 16U);
  for (const auto& [index, datagram] : later_mappings) EXPECT_EQ(datagram.source, mappings.at(index).source);
}

TEST_F(OperationsLinkStall, OneBeyondTheElectionTimeoutLosesNoPacket) {
  config_.replication.lease_ms = 50;
  start_group();
  const NodeIndex primary = wait_until_protected();
  run_under_load([&] { stall_link_thread(primary, 80); });
}

// That thread adds up the traffic counts.
TEST_F(OperationsLinkStall, AReplicasLateDispatcherGivesNoReadingBelowThePrimarys) {
  start_group();
  const NodeIndex primary = wait_until_protected();
  const NodeIndex replica = (primary + 1) % kGroupSize;
  const auto read_packet_count = [&](NodeIndex node, const char* command) {
    std::uint64_t count = 0;
    const auto add_count = [&](const nlohmann::json& line) {
      count += line.value("/outbound/packets"_json_pointer, 0U);
    };
    add_count(admin::send_admin_request(
        config_.nodes[node].admin_socket,
        {{"command", command}, {"address", "100.64.0.1"}, {"should_forward", true}}, kHangTimeoutS * 1000,
        [&](std::string_view line) { add_count(admin::parse_admin_line(line)); }));
    return count;
  };
  std::vector<std::future<std::uint64_t>> readings;
  {
    const ThreadStall stall(*nodes_[replica], "dispatch");
    ASSERT_TRUE(wait_until([&] {
      send_datagrams(make_requests(1, 1), Side::kInside);
      return read_packet_count(primary, "counters") != 0;
    }));
    for (const char* command : {"counters", "subscriber"})
      readings.push_back(std::async(std::launch::async, read_packet_count, replica, command));
    for (const auto& reading : readings) reading.wait_for(std::chrono::milliseconds(300));
  }
  for (auto& reading : readings) EXPECT_NE(reading.get(), 0U);
}

using OperationsOperatorStall = OperationsLinkStall;

TEST_F(OperationsOperatorStall, AReloadRunsOnTheNextPrimary) {
  start_group();
  const NodeIndex primary = wait_until_protected();
  const ThreadStall stall(*nodes_[primary], "operator");
  config_.nat.max_connections_per_subscriber = 4321;
  write_config();
  const CommandResult result = run_command({"reload", "--node", config_.nodes[primary].name});
  EXPECT_EQ(result.exit_code, 0) << result.output;
  EXPECT_THAT(run_command({"show-config"}).output, testing::HasSubstr("= 4321"));
}

TEST_F(OperationsOperatorStall, AForwardedTerminationRunsOnTheNextPrimary) {
  start_group();
  ASSERT_EQ(send_datagrams(make_requests(1, 1), Side::kInside).size(), 1U);
  const NodeIndex primary = wait_until_protected();
  const ThreadStall stall(*nodes_[primary], "operator");
  const CommandResult result = run_command({"connections", "--inside", "100.64.0.1", "--end", "--node",
                                            config_.nodes[(primary + 1) % kGroupSize].name});
  EXPECT_EQ(result.exit_code, 0);
  EXPECT_THAT(result.output, testing::HasSubstr("100.64.0.1:5000"));
  EXPECT_THAT(run_command({"connections"}).output, testing::Not(testing::HasSubstr("100.64.0.1:5000")));
}

TEST_F(OperationsOperatorStall, AFailedReloadDoesNotUndoTheRestoredFile) {
  config_.replication.enabled = false;
  write_config();
  network_ = std::make_unique<port::RingNetwork>(config_.datapath.ring_file,
                                                 port::RingLayout{.queue_count = 2, .link_count = 2});
  start_node(0);
  const auto reload_file = [&] {
    try {
      return admin::send_admin_request(config_.nodes[0].admin_socket, {{"command", "reload"}}, 60'000)
          .value("is_applied", false);
    } catch (const std::runtime_error&) {
      return false;
    }
  };
  ASSERT_TRUE(wait_until(reload_file));
  {
    const ThreadStall stall(*nodes_[0], "operator");
    // So many that the next reload starts while they are logged and compiled.
    config_.nat.firewall_rules.resize(5000, {.is_allowed = false});
    for (std::uint32_t index = 0; index < 5000; ++index)
      config_.nat.firewall_rules[index].destinations = {{{0x0A000000 + 2 * index}, 32}};
    write_config();
    ASSERT_FALSE(reload_file());
    config_.nat.firewall_rules.clear();
    write_config();
  }
  ASSERT_TRUE(wait_until(reload_file));
  EXPECT_EQ(run_command({"show-config"}).output.find("[[firewall.rule]]"), std::string::npos);
}

// The last attempt of a forwarded `--end --limit` can have this limit, and must wait for the disks too.
TEST_F(OperationsOperatorStall, ATerminationWithLimitZeroNeedsAConfirmation) {
  start_group();
  const NodeIndex primary = wait_until_protected();
  const ThreadStall stall(*nodes_[primary], "operator");
  const nlohmann::json request = {{"command", "connections"}, {"end", true}, {"limit", 0}};
  EXPECT_THROW(admin::send_admin_request(config_.nodes[primary].admin_socket, request, 60'000),
               std::runtime_error);
}

}  // namespace
}  // namespace ftnat
