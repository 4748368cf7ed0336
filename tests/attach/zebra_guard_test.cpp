#include "attach/routed/zebra_guard.h"

#include <linux/netlink.h>
#include <poll.h>
#include <sys/un.h>

#include "attach/routed/bgp_connections.h"
#include "base/errors.h"
#include "tests/attach/network_namespace.h"

namespace ftnat::attach {
namespace {

// Sockets stand for the daemons and the router.
class ZebraGuardTest : public NetworkNamespaceTest {
 protected:
  static constexpr Ipv4Address kNodeAddress{0x7F000001};

  void SetUp() override {
    NetworkNamespaceTest::SetUp();
    if (IsSkipped()) return;
    run_shell("ip link set lo up");
    start_guard();
    start_zebra();
    start_bgpd();
    run_guard();
    ASSERT_FALSE(guard_->is_blocking_bgp());
  }

  static FileDescriptor open_bound_socket(int type, const auto& address) {
    const auto* generic_address = reinterpret_cast<const sockaddr*>(&address);
    FileDescriptor result(socket(generic_address->sa_family, type, 0));
    check_system_call(bind(result.get(), generic_address, sizeof address), "bind");
    return result;
  }
  void start_guard() {
    std::array<port::Interface, 2> interfaces{};
    interfaces[0].addresses = {kNodeAddress};
    guard_ = std::make_unique<ZebraGuard>(interfaces);
    guard_->set_node_need(NodeNeed::kReplaceable);
  }
  void start_zebra() {
    zebra_ = open_bound_socket(SOCK_RAW, sockaddr_nl{.nl_family = AF_NETLINK, .nl_groups = 0x5F5});
  }
  static FileDescriptor open_vty_socket(std::string_view suffix) {
    sockaddr_un address{.sun_family = AF_UNIX};  // An abstract name, which fills sun_path.
    std::fill(std::begin(address.sun_path) + 1, std::end(address.sun_path), 'x');
    std::ranges::copy(suffix, std::end(address.sun_path) - suffix.size());
    FileDescriptor result = open_bound_socket(SOCK_STREAM, address);
    check_system_call(listen(result.get(), 1), "listen");
    return result;
  }
  void start_bgpd() {
    bgpd_ = {};
    bgpd_ = open_vty_socket("/bgpd.vty");
  }
  // For two seconds.
  void run_guard(bool is_zebra_reading = true) {
    for (int step = 0; step < 40; ++step) {
      while (is_zebra_reading && recv(zebra_.get(), nullptr, 0, MSG_DONTWAIT) >= 0) continue;
      guard_->check_zebra(false, now_ns_ += 50 * kMillisecondNs);
    }
  }

  FileDescriptor zebra_;
  FileDescriptor bgpd_;
  std::unique_ptr<ZebraGuard> guard_;
  MonotonicNs now_ns_ = 0;
};

TEST_F(ZebraGuardTest, BgpStaysBlockedUntilTheBgpdOfAnEndedZebraRestarts) {
  zebra_ = {};
  run_guard();
  EXPECT_TRUE(guard_->is_blocking_bgp());
  start_zebra();
  run_guard();
  EXPECT_TRUE(guard_->is_blocking_bgp());
  start_bgpd();
  run_guard();
  EXPECT_FALSE(guard_->is_blocking_bgp());
  EXPECT_FALSE(guard_->is_stalled());
}

TEST_F(ZebraGuardTest, ANewProcessBlocksABgpdWhoseZebraHasEndedBeforeIt) {
  zebra_ = {};
  start_guard();
  run_guard();
  EXPECT_TRUE(guard_->is_blocking_bgp());
  start_zebra();
  start_bgpd();
  run_guard();
  EXPECT_FALSE(guard_->is_blocking_bgp());
}

TEST_F(ZebraGuardTest, AZebraWithAnUnknownNetlinkSocketDoesNotCountAsEnded) {
  zebra_ = open_vty_socket("/zebra.vty");
  start_guard();
  run_guard(false);
  EXPECT_FALSE(guard_->is_stalled());
  EXPECT_FALSE(guard_->is_blocking_bgp());
}

TEST_F(ZebraGuardTest, TheRouterLearnsOfTheBlockWithoutATimeout) {
  const sockaddr_in router_address{AF_INET, htons(kBgpPort), {htonl(0x7F000002)}};
  const FileDescriptor listener = open_bound_socket(SOCK_STREAM, router_address);
  check_system_call(listen(listener.get(), 1), "listen");
  const FileDescriptor node =
      open_bound_socket(SOCK_STREAM, sockaddr_in{AF_INET, 0, {htonl(INADDR_LOOPBACK)}});
  check_system_call(
      connect(node.get(), reinterpret_cast<const sockaddr*>(&router_address), sizeof router_address),
      "connect");
  const FileDescriptor router(accept(listener.get(), nullptr, nullptr));
  run_guard(false);
  ASSERT_TRUE(guard_->is_blocking_bgp());
  pollfd descriptor{router.get(), POLLIN, 0};
  ASSERT_EQ(poll(&descriptor, 1, 20'000), 1);
  EXPECT_EQ(recv(router.get(), nullptr, 0, 0), -1);
  EXPECT_EQ(errno, ECONNRESET);
}

}  // namespace
}  // namespace ftnat::attach
