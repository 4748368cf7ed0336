// A copy replaces a directory of each running node, as when an operator moves it to another disk.
#include <fcntl.h>

#include <csignal>

#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

class OperationsReplacedDirectory : public RunningGroup {
 protected:
  void replace_directories(const std::string& name) {
    for (const config::NodeConfig& node : config_.nodes) {
      const std::filesystem::path original = node.data_directory / name;
      const std::filesystem::path copy = node.data_directory / "copy";
      std::filesystem::create_directory(copy);
      std::error_code error;  // The node may remove a file meanwhile.
      for (const auto& entry : std::filesystem::directory_iterator(original))
        std::filesystem::copy(entry, copy, error);
      ASSERT_EQ(renameat2(AT_FDCWD, copy.c_str(), AT_FDCWD, original.c_str(), RENAME_EXCHANGE), 0);
    }
  }

  Endpoint open_connection() {
    std::map<std::size_t, Datagram> emitted;
    wait_until([&] { return !(emitted = send_datagrams(make_requests(1, 1), Side::kInside, 200)).empty(); });
    return emitted.at(0).source;
  }
};

TEST_F(OperationsReplacedDirectory, TheStateIsWrittenAgain) {
  config_.replication.disk_snapshot_interval_s = 3600;
  start_group();
  replace_directories("state");
  const auto has_new_snapshot = [](const config::NodeConfig& node) {
    const auto is_new_snapshot = [&](const std::filesystem::path& path) {
      return path.extension() == ".snapshot" &&
             !std::filesystem::exists(node.data_directory / "copy" / path.filename());
    };
    return std::any_of(std::filesystem::directory_iterator(node.data_directory / "state"), {},
                       is_new_snapshot);
  };
  EXPECT_TRUE(wait_until([&] { return std::ranges::all_of(config_.nodes, has_new_snapshot); }));
}

TEST_F(OperationsReplacedDirectory, TheAuditTrailContinuesInTheCopy) {
  start_group();
  replace_directories("audit");
  const std::string external = to_string(open_connection());
  const auto names_subscriber = [&](const config::NodeConfig& node) {
    const CommandResult result = run_command({"lookup", external, "--at", "now", "--node", node.name});
    return result.exit_code == 0 && result.output.find("100.64.0.1") != std::string::npos;
  };
  EXPECT_TRUE(wait_until([&] { return std::ranges::all_of(config_.nodes, names_subscriber); }));
}

}  // namespace
}  // namespace ftnat
