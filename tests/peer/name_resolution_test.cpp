// Peers that are known by a host name, while DNS blocks, fails or changes.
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
std::atomic<std::uint32_t> host_address = INADDR_LOOPBACK;
std::atomic<int> query_count = 0;

}  // namespace

// Replaces the C library's function in this program. kHostName is host_address, and never reaches a server.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** results) {
  static const auto resolve = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (name != kHostName) return resolve(name, service, hints, results);
  ++query_count;
  dns_state.wait(Dns::kBlocked);
  return dns_state == Dns::kFailing
             ? EAI_AGAIN
             : resolve(to_string(ftnat::Ipv4Address{host_address}).c_str(), service, hints, results);
}

namespace ftnat::peer {
namespace {

struct MessageCounter final : group::PeerListener {
  void handle_datagram(NodeIndex /*peer*/, Bytes /*payload*/) override { ++datagram_count; }
  void handle_message(NodeIndex /*peer*/, Bytes /*payload*/) override { ++message_count; }
  void handle_connection_reset(NodeIndex /*peer*/) override { ++reset_count; }
  int message_count = 0;
  int datagram_count = 0;
  int reset_count = 0;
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

TEST_P(NameResolution, DoesNotDelayAStop) {
  dns_state = GetParam();
  const int earlier_count = query_count;
  dialer_->set_peer_address(1, std::string(kHostName), 1);
  ASSERT_TRUE(wait_until([&] { return query_count != earlier_count; }));
  bulk_task_ = std::async(std::launch::async, [this] { dialer_.reset(); });
  EXPECT_EQ(bulk_task_.wait_for(std::chrono::seconds(kHangTimeoutS)), std::future_status::ready);
}

INSTANTIATE_TEST_SUITE_P(, NameResolution, testing::Values(Dns::kBlocked, Dns::kFailing));

// Node 1 knows node 0 by kHostName. Two machines, with different loopback addresses, can be node 0.
class MovedHostName : public testing::Test {
 protected:
  struct Machine {
    HostPort address;
    std::unique_ptr<group::PeerNetwork> network;
    MessageCounter counter;
  };

  void SetUp() override {
    old_.address = {find_free_address().host, port_};
    new_.address = {find_free_address().host, port_};
    point_name_at(old_);
    options_.self = 1;
    acceptor_.network = create_socket_network(options_);
    start_machine(old_);
    ASSERT_TRUE(exchange_datagrams_until([&] { return old_.counter.datagram_count != 0; }));
  }
  void TearDown() override { host_address = INADDR_LOOPBACK; }

  static void point_name_at(const Machine& machine) {
    host_address = get_listen_endpoint(machine.address).address.value;
  }

  void start_machine(Machine& machine) {
    options_.self = 0;
    options_.addresses[0] = machine.address;
    machine.network = create_socket_network(options_);
  }

  bool exchange_datagrams_until(const std::function<bool()>& condition) {
    return wait_until(
        [&] {
          acceptor_.network->send_datagram(0, get_object_bytes(port_));
          for (Machine* machine : {&acceptor_, &old_, &new_}) {
            if (machine->network) machine->network->poll(machine->counter, 0);
          }
          return condition();
        },
        20);
  }

  const std::uint16_t port_ = find_free_wildcard_port();
  // Of two items with one name, only the first is compared.
  PeerNetworkOptions options_{
      .addresses = {HostPort{std::string(kHostName), port_}, find_free_address(), find_free_address()},
      .key = generate_shared_key(),
      .compatibility_items = {{"the address of node 0", "the same name"}},
      .silence_timeout_ns = 60 * kSecondNs};
  Machine acceptor_;
  Machine old_;
  Machine new_;
};

TEST_F(MovedHostName, DatagramsFollowANameThatChangesAfterTheNewMachineHasDialed) {
  old_.network.reset();
  start_machine(new_);
  ASSERT_TRUE(exchange_datagrams_until([&] { return new_.counter.reset_count != 0; }));
  point_name_at(new_);
  EXPECT_TRUE(exchange_datagrams_until([&] { return new_.counter.datagram_count != 0; }));
}

TEST_F(MovedHostName, OfTwoRunningMachinesTheOneWithTheNameKeepsTheLink) {
  const int reset_count = acceptor_.counter.reset_count;
  start_machine(new_);
  ASSERT_TRUE(exchange_datagrams_until(
      [&] { return new_.network->get_refusal(1) || acceptor_.counter.reset_count != reset_count; }));
  EXPECT_EQ(new_.network->get_refusal(1),
            "another machine, at " + old_.address.host + ", is connected as node 0");
  EXPECT_EQ(acceptor_.counter.reset_count, reset_count);
  point_name_at(new_);
  EXPECT_TRUE(exchange_datagrams_until(
      [&] { return new_.counter.datagram_count != 0 && old_.network->get_refusal(1); }));
}

}  // namespace
}  // namespace ftnat::peer
