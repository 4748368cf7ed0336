// What the systemd unit relies on.
#include <sys/socket.h>
#include <sys/un.h>

#include "base/socket.h"
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

using OperationsService = RunningGroup;

// `systemctl start` must not wait for the peers, which the operator may start afterwards.
TEST_F(OperationsService, ALoneNodeReportsItsStartOnceItAnswersCommands) {
  const std::string path = directory_.get_path() / "notify";
  const FileDescriptor manager(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  ASSERT_EQ(bind(manager.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
  start_group();
  wait_until_protected();
  nodes_ = {};
  nodes_[0] = std::make_unique<ChildProcess>(
      std::vector<std::string>{"env", "NOTIFY_SOCKET=" + path, FTNAT_PROGRAM, "run", "--config", config_.path,
                               "--node", config_.nodes[0].name},
      directory_.get_path() / "nodes.log");
  pollfd descriptor{.fd = manager.get(), .events = POLLIN};
  ASSERT_TRUE(wait_for_events({&descriptor, 1}, kHangTimeoutS * kSecondNs));
  std::array<char, 64> message{};
  recv(manager.get(), message.data(), message.size() - 1, 0);
  EXPECT_STREQ(message.data(), "READY=1");
  EXPECT_THAT(run_command({"status", "--json"}).output, testing::HasSubstr(R"("role")"));
}

}  // namespace
}  // namespace ftnat
