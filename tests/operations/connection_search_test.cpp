// A search of the connection records that takes minutes.
#include "audit/connection_store.h"
#include "base/clock.h"
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

class OperationsConnectionSearch : public RunningGroup {
 protected:
  // Each node gets 500 million blocks without records, as links to one file. Returns the time of all of them.
  WallTimeMs write_old_records() {
    constexpr std::uint64_t kBlockCount = 25'000;
    constexpr std::int64_t kLinkCount = 20'000;
    const WallTimeMs start_ms = get_wall_time_ms() - WallTimeMs{86'400'000};
    const std::filesystem::path source_directory = directory_.get_path() / "old-records";
    audit::ConnectionStore store({.directory = source_directory});
    for (std::uint64_t batch = 1; batch <= kBlockCount; ++batch) {
      store.add_batch({.position = {1, BatchIndex{batch}}, .wall_time_ms = start_ms},
                      std::array{nat::ConnectionEvent{start_ms}});
      store.write_blocks(/*is_final=*/batch == kBlockCount);
    }
    audit::ConnectionFileName name = audit::list_connection_files(source_directory).at(0);
    const std::filesystem::path source = source_directory / name.format();
    const std::filesystem::path links = directory_.get_path() / "links";
    std::filesystem::create_directory(links);
    for (std::int64_t index = 0; index < kLinkCount; ++index, name.start_ms = name.start_ms - 1)
      std::filesystem::create_symlink(source, links / name.format());
    for (const config::NodeConfig& node : config_.nodes) {
      std::filesystem::create_directories(node.data_directory);
      std::filesystem::create_directory_symlink(links, node.data_directory / audit::kConnectionDirectoryName);
    }
    return start_ms;
  }

  // The search reads one file at a time, so a node is briefly without one.
  [[nodiscard]] bool is_searching(NodeIndex node) const {
    std::error_code error;
    return std::ranges::any_of(
        std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", nodes_[node]->get_pid())),
        [&](const auto& entry) {
          return std::filesystem::read_symlink(entry, error).extension() == ".records";
        });
  }

  // Returns the client's connection, once every node searches.
  admin::AdminConnection start_search(WallTimeMs time_ms) {
    admin::AdminConnection connection =
        admin::AdminConnection::connect(config_.nodes[0].admin_socket, 10'000);
    connection.write_line(admin::format_admin_line(make_request(time_ms)));
    connection.flush();
    for (NodeIndex node = 0; node < kGroupSize; ++node)
      EXPECT_TRUE(wait_until([&] { return is_searching(node); }));
    return connection;
  }

  static nlohmann::json make_request(WallTimeMs time_ms) {
    return {{"command", "lookup"}, {"remote", "192.0.2.1"}, {"at", audit::format_wall_time(time_ms)}};
  }
};

TEST_F(OperationsConnectionSearch, EndsWithItsClientAndDelaysNoStop) {
  constexpr std::uint32_t kTimeoutMs = 60'000;
  start_group();
  const WallTimeMs time_ms = write_old_records();
  start_search(time_ms).shut_down();
  // Each node runs one search at a time.
  const nlohmann::json answer = admin::send_admin_request(
      config_.nodes[0].admin_socket, make_request(time_ms - WallTimeMs{3'600'000}), kTimeoutMs);
  EXPECT_THAT(answer.at("absent_nodes"), testing::IsEmpty());

  const admin::AdminConnection connection = start_search(time_ms);
  for (const NodeIndex node : {1, 0}) EXPECT_EQ(nodes_[node]->stop(kTimeoutMs), 0);
}

}  // namespace
}  // namespace ftnat
