// Peers that are known by a host name, while DNS blocks or fails.
#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>

#include <atomic>
#include <future>

#include "peer/blocking_channel.h"
#include "peer/socket_network.h"
#include "tests/base/free_port.h"
#include "tests/base/test_support.h"

namespace {

constexpr std::string_view kHostName = "peer.invalid";
enum class Dns : std::uint8_t { kWorking, kBlocked, kFailing };
std::atomic<Dns> dns_state = Dns::kWorking;

}  // namespace

// Replaces the C library's function in this program. kHostName is 127.0.0.1, and never reaches a server.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** results) {
  static const auto resolve = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (name != kHostName) return resolve(name, service, hints, results);
  dns_state.wait(Dns::kBlocked);
  return dns_state == Dns::kFailing ? EAI_AGAIN : resolve("127.0.0.1", service, hints, results);
}

namespace ftnat::peer {
namespace {

struct MessageCounter final : group::PeerListener {
  void handle_datagram(NodeIndex /*peer*/, Bytes /*payload*/) override {}
  void handle_message(NodeIndex /*peer*/, Bytes /*payload*/) override { ++message_count; }
  void handle_connection_reset(NodeIndex /*peer*/) override {}
  int message_count = 0;
};

class NameResolution : public testing::TestWithParam<Dns> {
 protected:
  NameResolution() {
    PeerNetworkOptions options{.addresses = {find_free_address(), find_free_address(), find_free_address()},
                               .key = generate_shared_key()};
    options.addresses[1] = {std::string(kHostName), find_free_wildcard_port()};
    dialer_ = create_socket_network(options);
    options.self = 1;
    acceptor_ = create_socket_network(options);
  }

  void TearDown() override {
    dns_state = Dns::kWorking;
    dns_state.notify_all();
  }

  bool deliver_message() {
    MessageCounter counter;
    return wait_until(
        [&] {
          dialer_->poll(counter, 0);
          dialer_->send_message(1, get_object_bytes(counter.message_count), {});
          acceptor_->poll(counter, 0);
          return counter.message_count >= 10;
        },
        10);
  }

  std::unique_ptr<group::PeerNetwork> dialer_;
  std::unique_ptr<group::PeerNetwork> acceptor_;
  std::future<void> bulk_task_;
};

TEST_P(NameResolution, ReconnectsAndOpensBulkChannelsWithoutDns) {
  ASSERT_TRUE(deliver_message());
  dns_state = GetParam();
  dialer_->reset_connection(1);
  EXPECT_TRUE(deliver_message());
  bulk_task_ = std::async(std::launch::async,
                          [this] { const BlockingBulkChannel channel(dialer_->open_bulk_channel(1)); });
  ASSERT_EQ(bulk_task_.wait_for(std::chrono::seconds(10)), std::future_status::ready);
  EXPECT_NO_THROW(bulk_task_.get());
}

INSTANTIATE_TEST_SUITE_P(, NameResolution, testing::Values(Dns::kBlocked, Dns::kFailing));

}  // namespace
}  // namespace ftnat::peer
