// `ftnat upgrade`, with tests/next_release as the other release.
#include <fstream>

#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

using testing::HasSubstr;

class OperationsUpgrade : public RunningGroup {
 protected:
  void stop_node(NodeIndex index) {
    nodes_[index]->send_signal(SIGTERM);
    ASSERT_EQ(nodes_[index]->wait_for_exit(60'000), 0);
  }

  void start_next_release(NodeIndex index) {
    nodes_[index] = std::make_unique<ChildProcess>(
        std::vector<std::string>{FTNAT_NEXT_PROGRAM, "run", "--config", config_.path, "--node",
                                 config_.nodes[index].name},
        directory_.get_path() / (config_.nodes[index].name + ".log"));
    wait_until_protected();
  }

  void upgrade_node(NodeIndex index) {
    stop_node(index);
    start_next_release(index);
  }

  std::string get_state() { return run_json_command({"upgrade", "status"})["state"]; }

  CommandResult reload_with_new_key() {
    std::string text = config::format_config(config_);
    std::ofstream(config_.path) << text.insert(text.find("[nat]\n") + 6, "high_connection_rate = 1500000\n");
    CommandResult result = run_program({FTNAT_NEXT_PROGRAM, "reload", "--config", config_.path});
    write_config();
    return result;
  }
};

TEST_F(OperationsUpgrade, FinalizeNeedsEveryNodeAndEndsTheTimeForARollback) {
  start_group();
  const Datagram reply{kServer, send_datagrams(make_requests(0, 1), Side::kInside).at(0).source};
  EXPECT_EQ(get_state(), "final");
  EXPECT_EQ(run_json_command({"upgrade", "finalize"})["format_level"], 1);
  upgrade_node(0);
  upgrade_node(1);
  EXPECT_EQ(get_state(), "mixed");
  EXPECT_THAT(run_command({"upgrade", "finalize"}).output,
              HasSubstr("node c does not support format level 2"));
  stop_node(2);
  EXPECT_THAT(run_command({"upgrade", "finalize"}).output, HasSubstr("node c cannot"));
  start_next_release(2);
  EXPECT_EQ(get_state(), "ready");
  EXPECT_THAT(reload_with_new_key().output, HasSubstr("needs format level 2"));

  stop_node(0);  // The refused commands have left the rollback possible.
  start_node(0);
  wait_until_protected();
  upgrade_node(0);
  EXPECT_EQ(run_json_command({"upgrade", "finalize"})["format_level"], 2);
  EXPECT_EQ(get_state(), "final");
  EXPECT_EQ(reload_with_new_key().exit_code, 0);
  EXPECT_EQ(run_command({"reload"}).exit_code, 0);

  stop_node(0);
  for (const char* subject : {"the data directory", "the saved state", "the group"}) {
    const CommandResult result = run_command({"run", "--node", "a"});
    EXPECT_EQ(result.exit_code, 2);
    EXPECT_THAT(result.output, HasSubstr(std::string(subject) +
                                         " has format level 2, and this release supports levels up to 1"));
    const std::filesystem::path state_directory = config_.nodes[0].data_directory / "state";
    if (!std::filesystem::remove(state_directory / "minimum-level"))
      std::filesystem::remove_all(state_directory);
  }
  start_next_release(0);
  EXPECT_EQ(run_command({"switchover", "--to", "a"}).exit_code, 0);
  upgrade_node(1);
  EXPECT_EQ(send_datagrams({reply}, Side::kOutside).size(), 1U);
  EXPECT_EQ(run_json_command({"status"})["state_divergences"], 0);
}

}  // namespace
}  // namespace ftnat
