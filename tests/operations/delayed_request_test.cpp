// Node c forwards a command to the primary, node a, and its request or its reply is delayed.
#include <fmt/format.h>

#include <fstream>
#include <list>

#include "base/files.h"
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

class OperationsDelayedRequest : public RunningGroup {
 protected:
  static constexpr std::uint32_t kInitialQuota = 1000;
  static constexpr std::uint32_t kDelayedQuota = 2000;

  void SetUp() override {
    config_.replication.lease_ms = 2000;
    config_.nat.max_connections_per_subscriber = kInitialQuota;
    start_group();
    ASSERT_EQ(nodes_[2]->stop(60'000), 0);
    nodes_[2] =
        std::make_unique<ChildProcess>(std::vector<std::string>{FTNAT_DELAYING_NODE, config_.path, "c"},
                                       directory_.get_path() / "nodes.log");
    wait_until_protected();
  }

  // `delay` is for the file of delaying_node.
  void start_delayed_command(const std::string& delay = "reload_settings request",
                             std::vector<std::string> arguments = {"reload"}) {
    arguments.insert(arguments.begin(), FTNAT_PROGRAM);
    arguments.insert(arguments.end(), {"--node", "c", "--config", config_.path});
    // After a false alarm, node c may be the primary, and then forwards nothing.
    for (int attempt = 0; attempt < 5 && !is_held(); ++attempt) {
      std::filesystem::remove(get_hold_path());
      reload_quota(kInitialQuota, "a");
      switch_over_to("a");
      write_quota(kDelayedQuota);
      std::ofstream(get_hold_path()) << delay;
      client_ = std::make_unique<ChildProcess>(arguments, directory_.get_path() / "client.log");
      ASSERT_TRUE(wait_until([&] { return is_held() || !client_->is_running(); }, 60));
    }
    ASSERT_TRUE(is_held());
  }

  [[nodiscard]] std::string get_hold_path() const { return config_.path.string() + ".hold"; }
  [[nodiscard]] bool is_held() const { return std::filesystem::exists(config_.path.string() + ".held"); }
  void write_quota(std::uint32_t quota) {
    config_.nat.max_connections_per_subscriber = quota;
    write_config();
  }
  void reload_quota(std::uint32_t quota, const std::string& node) {
    write_quota(quota);
    const CommandResult result = run_command({"reload", "--node", node});
    EXPECT_EQ(result.exit_code, 0) << result.output;
  }
  void switch_over_to(const std::string& node) {
    EXPECT_TRUE(wait_until([&] { return run_command({"switchover", "--to", node}).exit_code == 0; }, 60));
  }
  // Returns once node c has the primary's reply.
  void deliver_request() {
    std::filesystem::remove(get_hold_path());
    EXPECT_TRUE(wait_until([&] { return !is_held(); }, 60));
  }
  // Node a fails after node b has become the primary and run later_command, and its reply is lost.
  void interrupt_command(const std::function<void()>& later_command) {
    std::ofstream(get_hold_path()) << "none reply";  // The repetition is not delayed.
    switch_over_to("b");
    later_command();
    nodes_[0].reset();
    EXPECT_EQ(client_->wait_for_exit(120'000), 1);
    EXPECT_THAT(read_input_file(directory_.get_path() / "client.log", 1 << 20),
                testing::HasSubstr("may or may not have taken effect"));
  }
  [[nodiscard]] bool has_output(const std::vector<std::string>& arguments, const std::string& text) const {
    return run_command(arguments).output.find(text) != std::string::npos;
  }
  void expect_quota(std::uint32_t quota) {
    EXPECT_THAT(run_command({"show-config"}).output,
                testing::HasSubstr(fmt::format("max_connections_per_subscriber = {}\n", quota)));
  }

  std::unique_ptr<ChildProcess> client_;
};

TEST_F(OperationsDelayedRequest, AReloadListsTheChangeOfAnotherOneThatItUndoes) {
  start_delayed_command();
  config::Config other = config_;
  other.nat.max_connections_per_subscriber = kInitialQuota;
  other.nat.max_ports_per_subscriber = 77;
  admin::send_admin_request(
      config_.nodes[0].admin_socket,
      {{"command", "reload"}, {"text", config::format_config(other)}, {"should_forward", true}}, 60'000);
  deliver_request();
  ASSERT_TRUE(wait_until([&] { return !client_->is_running(); }, 60));
  expect_quota(kDelayedQuota);
  EXPECT_THAT(read_input_file(directory_.get_path() / "client.log", 1 << 20),
              testing::HasSubstr("nat.max_ports_per_subscriber: 77 -> 4096"));
}

TEST_F(OperationsDelayedRequest, AnAbandonedReloadDoesNotUndoALaterOne) {
  start_delayed_command();
  client_.reset();
  reload_quota(3000, "a");
  deliver_request();
  expect_quota(3000);
}

TEST_F(OperationsDelayedRequest, AnAbandonedReloadDoesNotUndoALaterOneThatChangedNothing) {
  start_delayed_command();
  client_.reset();
  reload_quota(kInitialQuota, "a");
  deliver_request();
  expect_quota(kInitialQuota);
}

TEST_F(OperationsDelayedRequest, AnAbandonedReloadDoesNotUndoThatOfAnotherPrimary) {
  start_delayed_command();
  client_.reset();
  switch_over_to("b");
  reload_quota(3000, "b");
  switch_over_to("a");
  deliver_request();
  expect_quota(3000);
}

TEST_F(OperationsDelayedRequest, AReloadWhoseClientStillWaitsIsRepeated) {
  start_delayed_command();
  reload_quota(3000, "a");
  write_quota(kDelayedQuota);
  deliver_request();
  EXPECT_EQ(client_->wait_for_exit(60'000), 0);
  expect_quota(kDelayedQuota);
}

TEST_F(OperationsDelayedRequest, AReloadIsNotRepeatedOnceItsFileHasChanged) {
  start_delayed_command();
  reload_quota(3000, "a");
  deliver_request();
  EXPECT_EQ(client_->wait_for_exit(60'000), 1);
  expect_quota(3000);
}

TEST_F(OperationsDelayedRequest, AnInterruptedReloadDoesNotUndoALaterRollback) {
  start_delayed_command("reload_settings reply");
  ASSERT_TRUE(
      wait_until([&] { return has_output({"show-config"}, "max_connections_per_subscriber = 2000\n"); }));
  interrupt_command([&] {
    config::Config earlier = config_;
    earlier.nat.max_connections_per_subscriber = kInitialQuota;
    admin::send_admin_request(
        config_.nodes[1].admin_socket,
        {{"command", "reload"}, {"text", config::format_config(earlier)}, {"should_forward", true}}, 60'000);
  });
  expect_quota(kInitialQuota);
}

TEST_F(OperationsDelayedRequest, AnInterruptedAdditionDoesNotUndoALaterRemoval) {
  start_delayed_command("add_mapping reply", {"mapping", "add", "udp", "100.64.0.1:5000", "203.0.113.1:500"});
  ASSERT_TRUE(wait_until([&] { return has_output({"mapping", "list"}, "203.0.113.1:500"); }));
  interrupt_command([&] {
    EXPECT_EQ(run_command({"mapping", "remove", "udp", "203.0.113.1:500", "--node", "b"}).exit_code, 0);
  });
  EXPECT_FALSE(has_output({"mapping", "list"}, "203.0.113.1:500"));
}

TEST_F(OperationsDelayedRequest, AnInterruptedRemovalDoesNotUndoALaterAddition) {
  const auto add_forward = [&](const std::string& inside) {
    EXPECT_EQ(run_command({"mapping", "add", "udp", inside, "203.0.113.1:500", "--node", "b"}).exit_code, 0);
  };
  add_forward("100.64.0.1:5000");
  start_delayed_command("remove_mapping reply", {"mapping", "remove", "udp", "203.0.113.1:500"});
  ASSERT_TRUE(wait_until([&] { return !has_output({"mapping", "list"}, "203.0.113.1:500"); }));
  interrupt_command([&] { add_forward("100.64.0.2:5000"); });
  EXPECT_TRUE(has_output({"mapping", "list"}, "100.64.0.2:5000"));
}

TEST_F(OperationsDelayedRequest, ConcurrentReloadsOfOneFileAllSucceed) {
  write_quota(kDelayedQuota);
  std::list<ChildProcess> clients;
  for (int index = 0; index < 12; ++index) {
    clients.emplace_back(
        std::vector<std::string>{FTNAT_PROGRAM, "reload", "--node", config_.nodes[index % kGroupSize].name,
                                 "--config", config_.path},
        directory_.get_path() / "client.log");
  }
  for (ChildProcess& client : clients) EXPECT_EQ(client.wait_for_exit(120'000), 0);
  expect_quota(kDelayedQuota);
}

TEST_F(OperationsDelayedRequest, AnAbandonedTerminationEndsNoLaterConnection) {
  start_delayed_command("connections request", {"connections", "--inside", "100.64.0.1", "--end"});
  client_.reset();
  ASSERT_EQ(send_datagrams(make_requests(1, 1), Side::kInside).size(), 1U);
  deliver_request();
  EXPECT_THAT(run_command({"connections"}).output, testing::HasSubstr("100.64.0.1:5000"));
}

TEST_F(OperationsDelayedRequest, AnAbandonedSwitchoverDoesNotUndoALaterOne) {
  start_delayed_command("switchover request", {"switchover", "--to", "c"});
  client_.reset();
  switch_over_to("b");
  switch_over_to("a");
  deliver_request();
  EXPECT_NE(wait_until_protected(), 2);
}

TEST_F(OperationsDelayedRequest, AnIncompleteRequestDoesNotPreventThePrimarysStop) {
  start_delayed_command();
  client_.reset();
  EXPECT_EQ(nodes_[0]->stop(60'000), 0);
  deliver_request();
  start_node(0);
  wait_until_protected();
}

TEST_F(OperationsDelayedRequest, AMissingReplyDoesNotPreventTheSendersStop) {
  start_delayed_command("reload_settings reply");
  EXPECT_EQ(nodes_[2]->stop(60'000), 0);
  start_node(2);
  wait_until_protected();
}

}  // namespace
}  // namespace ftnat
