// The primary's link thread alone stops running, as when a hypervisor preempts its CPU.
#include <fmt/format.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <fstream>

#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

class OperationsLinkStall : public RunningGroup {
 protected:
  OperationsLinkStall() { config_.replication.lease_ms = 400; }

  void stall_link_thread(NodeIndex node, int duration_ms) {
    pid_t thread_id = 0;
    for (const auto& task :
         std::filesystem::directory_iterator(fmt::format("/proc/{}/task", nodes_[node]->get_pid()))) {
      std::string name;
      std::ifstream(task.path() / "comm") >> name;
      if (name == "link") thread_id = std::stoi(task.path().filename());
    }
    ASSERT_EQ(ptrace(PTRACE_SEIZE, thread_id, 0, 0), 0);
    ASSERT_EQ(ptrace(PTRACE_INTERRUPT, thread_id, 0, 0), 0);
    ASSERT_EQ(waitpid(thread_id, nullptr, __WALL), thread_id);
    std::this_thread::sleep_for(std::chrono::milliseconds(duration_ms));
    ASSERT_EQ(ptrace(PTRACE_DETACH, thread_id, 0, 0), 0);
  }

  Epoch get_epoch(NodeIndex node) { return admin::get_node_status(config_.nodes[node].admin_socket).epoch; }
};

TEST_F(OperationsLinkStall, AShortOneCausesNoTakeoverAndALongOneDoes) {
  start_group();
  const NodeIndex primary = wait_until_protected();
  const Epoch epoch = get_epoch(primary);
  const auto mappings = send_datagrams(make_requests(0, 16), Side::kInside);

  stall_link_thread(primary, 200);
  EXPECT_EQ(wait_until_protected(), primary);
  EXPECT_EQ(get_epoch(primary), epoch);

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

}  // namespace
}  // namespace ftnat
