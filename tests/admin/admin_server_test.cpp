#include "admin/admin_server.h"

#include <gmock/gmock.h>

#include "admin/admin_client.h"
#include "tests/base/test_support.h"

namespace ftnat::admin {
namespace {

using nlohmann::json;
using testing::HasSubstr;
using testing::ThrowsMessage;

json handle_request(const json& request, const AdminLineSink& write_line) {
  const int line_count = request.value("line_count", 0);
  for (int index = 0; index < line_count; ++index) write_line(json{{"index", index}, {"value", "ok"}}.dump());
  if (request["command"] != "status") throw std::runtime_error("unknown command");
  if (line_count == 0) return metrics::NodeStatus();
  return {{"line_count", line_count}};
}

class AdminServerTest : public testing::Test {
 protected:
  void expect_error(const json& request, const std::string& text) {
    EXPECT_THAT([&] { send_admin_request(path_, request); },
                ThrowsMessage<std::runtime_error>(HasSubstr(text)));
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / std::string(200, 'x') / "admin.sock";
  AdminServer server_{path_, handle_request};
};

TEST_F(AdminServerTest, StreamsLinesOnLongPathWithRestrictedMode) {
  int expected_index = 0;
  const json reply = send_admin_request(
      path_, {{"command", "status"}, {"line_count", 20'000}}, 30'000,
      [&](std::string_view line) { ASSERT_EQ(json::parse(line)["index"], expected_index++); });
  EXPECT_EQ(reply, json({{"line_count", expected_index}}));
  EXPECT_EQ(std::filesystem::status(path_).permissions(), std::filesystem::perms(0660));
}

TEST_F(AdminServerTest, ListensAgainAfterItsDirectoryIsRemoved) {
  std::filesystem::rename(path_.parent_path(), directory_.get_path() / "failed-disk");
  EXPECT_TRUE(wait_until([&] { return try_get_node_status(path_).has_value(); }));
}

TEST_F(AdminServerTest, ListensAgainAfterACopyHasReplacedItsSocketFile) {
  const std::filesystem::path copy = directory_.get_path() / "copy.sock";
  listen_on_admin_socket(copy);
  std::filesystem::rename(copy, path_);
  EXPECT_TRUE(wait_until([&] { return try_get_node_status(path_).has_value(); }));
}

TEST_F(AdminServerTest, StopsServingWithoutAWriteToTheDisk) {
  server_.stop_serving();
  EXPECT_FALSE(try_get_node_status(path_));
  EXPECT_TRUE(std::filesystem::exists(path_));
}

TEST_F(AdminServerTest, AHandlerLearnsThatItsClientIsGone) {
  std::atomic<int> phase = 0;
  const AdminServer server(directory_.get_path() / "other.sock", [&](const auto&...) {
    if (!has_client_disconnected()) phase = 1;
    if (wait_until(has_client_disconnected)) phase = 2;
    return json();
  });
  {
    AdminConnection client = AdminConnection::connect(directory_.get_path() / "other.sock", 30'000);
    client.write_line(R"({"command": "reload"})");
    client.flush();
    ASSERT_TRUE(wait_until([&] { return phase == 1; }));
  }
  EXPECT_TRUE(wait_until([&] { return phase == 2; }));
}

TEST_F(AdminServerTest, RejectsInvalidRequests) {
  expect_error({{"command", "other"}}, "unknown command");
  expect_error({{"command", 1}}, "no string \"command\"");
  expect_error(json::array(), "not a JSON object");
  expect_error({{"command", std::string(kMaxAdminRequestBytes + (1 << 20), 'x')}}, "longer than the limit");
  expect_error({{"a", json::parse(std::string(100, '[') + std::string(100, ']'))}}, "nested too deeply");
}

TEST_F(AdminServerTest, AnswersARequestWithManyObjects) {
  const json request = {
      {"command", "status"}, {"line_count", 1}, {"objects", std::vector(500'000, json::object())}};
  EXPECT_EQ(send_admin_request(path_, request, 60'000), json({{"line_count", 1}}));
}

TEST_F(AdminServerTest, ServesOthersWhileClientsStallUpToTheLimit) {
  std::vector<AdminConnection> clients;
  for (std::size_t index = 0; index < kMaxAdminClientCount; ++index) {
    ASSERT_TRUE(wait_until([&] { return try_get_node_status(path_).has_value(); }));
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
    clients.push_back(AdminConnection::connect(path_, 1000));
    clients.back().write_line(R"({"command": "status", "line_count": 2000000000})");
    clients.back().flush();
  }
  // A finished client can still count against the limit, and so may have displaced a stalled one.
  EXPECT_TRUE(wait_until([&] {
    clients.push_back(AdminConnection::connect(path_, 1000));
    return !try_get_node_status(path_);
  }));
  expect_error({{"command", "status"}}, "limit of 32 admin clients");
}

TEST_F(AdminServerTest, KeepsLiveSocketAndReplacesStaleSocket) {
  EXPECT_THROW(AdminServer(path_, handle_request), std::system_error);
  EXPECT_TRUE(try_get_node_status(path_));
  const std::filesystem::path other_path = directory_.get_path() / "other.sock";
  {
    const FileDescriptor silent_listener = listen_on_admin_socket(other_path);
    EXPECT_FALSE(try_get_node_status(other_path, 20));
  }
  const AdminServer other_server(other_path, handle_request);
  EXPECT_TRUE(try_get_node_status(other_path));
}

}  // namespace
}  // namespace ftnat::admin
