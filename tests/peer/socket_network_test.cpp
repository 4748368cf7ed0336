#include "peer/socket_network.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sched.h>

#include <future>
#include <numeric>

#include "base/clock.h"
#include "base/files.h"
#include "peer/blocking_channel.h"
#include "tests/base/free_port.h"
#include "tests/peer/recording_relay.h"

namespace ftnat::peer {
namespace {

using Message = std::vector<std::uint8_t>;
using testing::ElementsAre;
using testing::HasSubstr;

Message create_message(std::size_t size, std::uint8_t first_byte) {
  Message message(size);
  std::iota(message.begin(), message.end(), first_byte);
  return message;
}

struct TestNode final : group::PeerListener {
  void handle_datagram(NodeIndex, Bytes payload) override {
    datagrams.emplace_back(payload.begin(), payload.end());
  }
  void handle_message(NodeIndex, Bytes payload) override {
    messages.emplace_back(payload.begin(), payload.end());
  }
  void handle_connection_reset(NodeIndex) override { ++reset_count; }

  std::unique_ptr<group::PeerNetwork> network;
  bool is_paused = false;
  std::vector<Message> datagrams;
  std::vector<Message> messages;
  int reset_count = 0;
};

// Nodes 0 and 1 of a group. The test's thread is the link thread of both.
class SocketNetworkTest : public testing::Test {
 protected:
  void start_node(TestNode& node, NodeIndex index) {
    options_.self = index;
    node.network = create_socket_network(options_);
  }

  void start_pair() {
    start_node(acceptor_, 1);
    start_node(dialer_, 0);
    wait_for_link(dialer_, acceptor_);
  }

  bool poll_until(const std::function<bool()>& condition, MonotonicNs timeout_ns = 20'000 * kMillisecondNs) {
    for (const MonotonicNs end_ns = get_monotonic_ns() + timeout_ns; get_monotonic_ns() < end_ns;) {
      if (condition()) return true;
      for (TestNode* node : {&dialer_, &acceptor_, &other_}) {
        if (node->network && !node->is_paused) node->network->poll(*node, 100);
      }
    }
    return false;
  }

  void poll_for_ms(int duration_ms) {
    poll_until([] { return false; }, duration_ms * kMillisecondNs);
  }

  // Exchanges empty messages until both ends have one, and then a final one to drain the connection.
  void wait_for_link(TestNode& dialer, TestNode& acceptor) {
    dialer.messages = acceptor.messages = {};
    for (const Message& probe : {Message{0}, Message{1}}) {
      const auto has_probe = [&](TestNode& node) {
        return !node.messages.empty() && node.messages.back() == probe;
      };
      ASSERT_TRUE(poll_until([&] {
        if (has_probe(dialer) && has_probe(acceptor)) return true;
        dialer.network->send_message(1, {}, probe);
        acceptor.network->send_message(0, {}, probe);
        return false;
      }));
    }
    poll_for_ms(5);
    dialer.messages = acceptor.messages = {};
  }

  void expect_refusals(const std::string& dialer_reason, const std::string& acceptor_reason) {
    ASSERT_TRUE(
        poll_until([&] { return dialer_.network->get_refusal(1) && acceptor_.network->get_refusal(0); }));
    EXPECT_THAT(dialer_.network->get_refusal(1).value_or(""), HasSubstr(dialer_reason));
    EXPECT_THAT(acceptor_.network->get_refusal(0).value_or(""), HasSubstr(acceptor_reason));
    EXPECT_EQ(dialer_.reset_count + acceptor_.reset_count, 0);
    EXPECT_THROW(BlockingBulkChannel(dialer_.network->open_bulk_channel(1)), std::runtime_error);
  }

  FileDescriptor connect_to_acceptor(int type) {
    FileDescriptor socket(::socket(AF_INET, type, 0));
    const sockaddr_in address = to_socket_address(get_listen_endpoint(options_.addresses[1]));
    EXPECT_EQ(connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
    return socket;
  }

  // A stall of the test's thread silences both ends. With the default timeout it would reset their link.
  PeerNetworkOptions options_{.addresses = {find_free_address(), find_free_address(), find_free_address()},
                              .key = generate_shared_key(),
                              .compatibility_items = {{"port_block_size", "64"}},
                              .silence_timeout_ns = 60'000 * kMillisecondNs};
  TestNode dialer_;
  TestNode acceptor_;
  TestNode other_;
};

TEST_F(SocketNetworkTest, DeliversMessagesInOrderAndDatagrams) {
  options_.addresses[1] = {"localhost", find_free_wildcard_port()};
  start_pair();
  std::vector<Message> expected;
  for (const std::size_t size : {0, 1, 200, 30'000, 300'000, 5'000'000, 7, 3'000'000, 3'000'000}) {
    expected.push_back(create_message(size, expected.size()));
    const Bytes message = expected.back();
    ASSERT_TRUE(poll_until([&] {
      return dialer_.network->send_message(1, message.first(size / 3), message.subspan(size / 3));
    }));
  }
  const Message datagram = create_message(group::kMaxDatagramBytes, 3);
  acceptor_.network->send_datagram(0, datagram);
  ASSERT_TRUE(
      poll_until([&] { return acceptor_.messages.size() == expected.size() && !dialer_.datagrams.empty(); }));
  EXPECT_TRUE(acceptor_.messages == expected);
  EXPECT_THAT(dialer_.datagrams, ElementsAre(datagram));
}

TEST_F(SocketNetworkTest, RefusesMessagesWhenTheQueueIsFullAndDeliversDatagramsFirst) {
  start_pair();
  const Message message = create_message(30'000, 0);
  std::size_t sent_count = 0;
  while (dialer_.network->send_message(1, {}, message)) ASSERT_LT(++sent_count, 3000U);
  dialer_.network->send_datagram(1, Message{9});
  while (acceptor_.datagrams.empty()) ASSERT_TRUE(acceptor_.network->poll(acceptor_, 20'000));
  EXPECT_LT(acceptor_.messages.size(), sent_count / 2);
  EXPECT_TRUE(poll_until([&] { return acceptor_.messages.size() == sent_count; }));
}

TEST_F(SocketNetworkTest, ARelaySeesNoPlaintextOfMessagesBulkChannelsOrDatagrams) {
  const auto addresses = options_.addresses;
  std::array<RecordingRelay, 2> relays = {RecordingRelay(addresses[0]), RecordingRelay(addresses[1])};
  // Each node knows the other by a relay's address. Of two items with one name, only the first is compared.
  options_.compatibility_items = {{"the address of node 0", "relayed"}, {"the address of node 1", "relayed"}};
  options_.addresses = {relays[0].get_address(), addresses[1], addresses[2]};
  start_node(acceptor_, 1);
  options_.addresses = {addresses[0], relays[1].get_address(), addresses[2]};
  start_node(dialer_, 0);

  const Message secret(group::kMaxDatagramBytes, 's');
  ASSERT_TRUE(poll_until([&] {
    for (const auto& [node, peer] : {std::pair{&dialer_, 1}, {&acceptor_, 0}}) {
      node->network->send_message(peer, {}, secret);
      node->network->send_datagram(peer, secret);
    }
    poll_for_ms(10);  // A backlog would block the relay once the nodes are no longer polled.
    return !dialer_.messages.empty() && !dialer_.datagrams.empty() && !acceptor_.messages.empty() &&
           !acceptor_.datagrams.empty();
  }));
  BlockingBulkChannel sender(dialer_.network->open_bulk_channel(1));
  sender.send(secret);
  BlockingBulkChannel receiver(acceptor_.network->accept_bulk_channel(20'000));
  EXPECT_TRUE(std::ranges::equal(receiver.receive(), secret));
  EXPECT_TRUE(acceptor_.messages[0] == secret && dialer_.datagrams[0] == secret);

  const std::string recording = relays[0].finish_recording() + relays[1].finish_recording();
  EXPECT_GT(recording.size(), 5 * secret.size());
  for (const char* plaintext : {"ssssssss", "the address of"})
    EXPECT_EQ(recording.find(plaintext), std::string::npos);
}

TEST_F(SocketNetworkTest, NamesTheItemThatDiffers) {
  start_node(acceptor_, 1);
  options_.compatibility_items[0].value = "128";
  start_node(dialer_, 0);
  expect_refusals(R"(port_block_size is "128" on this node and "64" on the peer)",
                  R"(port_block_size is "64" on this node and "128" on the peer)");
}

TEST_F(SocketNetworkTest, RefusesAWrongKeyUntilItIsCorrected) {
  start_node(acceptor_, 1);
  const KeyRing key = std::exchange(options_.key, generate_shared_key());
  start_node(dialer_, 0);
  expect_refusals("key_file differs", "key_file differs");
  dialer_.network.reset();
  options_.key = key;
  start_node(dialer_, 0);
  wait_for_link(dialer_, acceptor_);
  EXPECT_EQ(acceptor_.network->get_refusal(0), std::nullopt);
}

TEST_F(SocketNetworkTest, LinksNodesWithAnyKeyInCommon) {
  const std::array keys{generate_shared_key(), generate_shared_key(), generate_shared_key()};
  using Keys = std::vector<SharedKey>;
  for (const auto& [dialer_keys, acceptor_keys] : {std::pair<Keys, Keys>{{keys[0]}, {keys[1], keys[0]}},
                                                   {{keys[1], keys[0]}, {keys[0]}},
                                                   {{keys[1], keys[0]}, {keys[2], keys[0]}}}) {
    dialer_.network.reset();
    acceptor_.network.reset();
    options_.key.keys = acceptor_keys;
    start_node(acceptor_, 1);
    options_.key.keys = dialer_keys;
    start_node(dialer_, 0);
    wait_for_link(dialer_, acceptor_);
    EXPECT_EQ(dialer_.network->get_refusal(1), std::nullopt);
  }
}

TEST_F(SocketNetworkTest, KeepalivesKeepAnIdleLinkOpen) {
  options_.silence_timeout_ns = PeerNetworkOptions().silence_timeout_ns;
  start_pair();
  // A stall of this thread may reset the link in some periods. Without keepalives, every period has a reset.
  EXPECT_TRUE(poll_until([&] {
    wait_for_link(dialer_, acceptor_);
    const int reset_count = dialer_.reset_count + acceptor_.reset_count;
    return !poll_until([&] { return dialer_.reset_count + acceptor_.reset_count > reset_count; },
                       3 * options_.silence_timeout_ns);
  }));
}

TEST_F(SocketNetworkTest, ReconnectsAfterResetRestartAndSilence) {
  options_.silence_timeout_ns = PeerNetworkOptions().silence_timeout_ns;
  start_pair();
  int reset_count = dialer_.reset_count;
  acceptor_.network->reset_connection(0);
  EXPECT_FALSE(acceptor_.network->send_message(0, {}, {}));
  wait_for_link(dialer_, acceptor_);
  EXPECT_GT(dialer_.reset_count, reset_count);

  acceptor_.network.reset();
  start_node(acceptor_, 1);
  wait_for_link(dialer_, acceptor_);

  reset_count = dialer_.reset_count;
  acceptor_.is_paused = true;
  EXPECT_TRUE(poll_until([&] { return dialer_.reset_count > reset_count; }));
  acceptor_.is_paused = false;
  wait_for_link(dialer_, acceptor_);
}

TEST_F(SocketNetworkTest, IgnoresGarbageAndIdleStrangers) {
  start_pair();
  const int reset_count = acceptor_.reset_count;
  std::vector<FileDescriptor> strangers;
  for (std::size_t index = 0; index < 200; ++index) {
    Message garbage(index * 3 + 1);
    fill_random_bytes(garbage);
    if (garbage.size() >= 32) std::fill_n(garbage.begin() + 24, 8, 0);  // A datagram's source: node 0.
    strangers.push_back(connect_to_acceptor(SOCK_STREAM));
    send(strangers.back().get(), garbage.data(), garbage.size(), MSG_NOSIGNAL);
    send(connect_to_acceptor(SOCK_DGRAM).get(), garbage.data(), garbage.size(), 0);
    poll_for_ms(1);
  }
  EXPECT_EQ(acceptor_.reset_count, reset_count);
  EXPECT_TRUE(acceptor_.datagrams.empty() && acceptor_.messages.empty());
  dialer_.network->reset_connection(1);
  wait_for_link(dialer_, acceptor_);
}

TEST_F(SocketNetworkTest, RefusesTheOldAddressOfAReplacedNode) {
  start_pair();
  options_.addresses[0] = find_free_address();
  acceptor_.network->set_peer_address(0, options_.addresses[0].host, options_.addresses[0].port);
  start_node(other_, 0);
  wait_for_link(other_, acceptor_);
  const int reset_count = acceptor_.reset_count;
  for (int round = 0; round < 20; ++round) {
    dialer_.network->send_datagram(1, Message{1});
    dialer_.network->send_message(1, {}, Message{1});
    poll_for_ms(10);
  }
  other_.network->send_datagram(1, Message{2});
  EXPECT_TRUE(poll_until([&] { return !acceptor_.datagrams.empty(); }));
  EXPECT_THAT(acceptor_.datagrams, ElementsAre(Message{2}));
  EXPECT_TRUE(acceptor_.messages.empty());
  EXPECT_EQ(acceptor_.reset_count, reset_count);
  EXPECT_EQ(acceptor_.network->get_refusal(0), std::nullopt);
}

TEST_F(SocketNetworkTest, AReplacedMachineLearnsWhyItIsRefused) {
  const HostPort old_address = std::exchange(options_.addresses[0], find_free_address());
  start_node(acceptor_, 1);
  options_.addresses[0] = old_address;
  start_node(dialer_, 0);
  expect_refusals("the address of node 0", "the address of node 0");
}

TEST_F(SocketNetworkTest, NoOtherSocketCanBindTheDatagramPort) {
  start_node(acceptor_, 1);
  const FileDescriptor socket = create_socket(SOCK_DGRAM);
  set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  const sockaddr_in address = to_socket_address(get_listen_endpoint(options_.addresses[1]));
  EXPECT_NE(bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address), 0);
}

// The nodes have addresses that are not loopback ones, in a network namespace of the test's own.
class SocketNetworkNamespaceTest : public SocketNetworkTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "network namespaces need root";
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    ASSERT_EQ(
        std::system(
            "set -e; ip link set lo up; for host in 1 2 3; do ip address add 198.18.0.$host dev lo; done"),
        0);
    options_.addresses = {{{"198.18.0.1", 7001}, {"198.18.0.2", 7002}, {"198.18.0.3", 7003}}};
  }
  void TearDown() override { setns(original_namespace_.get(), CLONE_NEWNET); }

  const FileDescriptor original_namespace_ = open_file("/proc/thread-self/ns/net", O_RDONLY);
};

TEST_F(SocketNetworkNamespaceTest, DatagramsThatWaitForADeadPeersArpReplyDoNotBlockThoseToTheOther) {
  start_pair();
  start_node(other_, 2);
  ASSERT_TRUE(poll_until([&] {
    dialer_.network->send_datagram(2, Message{1});
    return !other_.datagrams.empty();
  }));
  ASSERT_EQ(std::system(R"(set -e
    ip link add peers up type veth peer name switch && ip link set switch up
    ip ntable change name arp_cache dev peers queue 100000 retrans 60000
    ip route add 198.18.0.0/24 dev peers && ip address delete 198.18.0.3/32 dev lo)"),
            0);
  for (int index = 0; index < 20'000; ++index) dialer_.network->send_datagram(2, Message{1});
  dialer_.network->send_datagram(1, Message{2});
  EXPECT_TRUE(poll_until([&] { return !acceptor_.datagrams.empty(); }));
}

TEST_F(SocketNetworkNamespaceTest, ALinkedPeerMayDialFromAnotherAddress) {
  ASSERT_EQ(std::system("ip route replace local 198.18.0.1 dev lo src 198.18.0.3 table local"), 0);
  start_pair();
  EXPECT_NO_THROW(BlockingBulkChannel(acceptor_.network->open_bulk_channel(0)));
}

TEST_F(SocketNetworkTest, CarriesBulkMessagesUntilTheChannelCloses) {
  start_node(dialer_, 0);
  EXPECT_THROW(BlockingBulkChannel(dialer_.network->open_bulk_channel(1)), std::runtime_error);
  start_node(acceptor_, 1);
  EXPECT_EQ(dialer_.network->accept_bulk_channel(1), nullptr);
  const Message message = create_message(20'000'000, 5);
  auto echo = std::async([&] {
    BlockingBulkChannel channel(dialer_.network->accept_bulk_channel(20'000));
    channel.send(channel.receive());
  });
  BlockingBulkChannel channel(acceptor_.network->open_bulk_channel(0));
  EXPECT_THROW(channel.send(Message(group::kMaxMessageBytes + 1)), std::runtime_error);
  channel.send(message);
  EXPECT_TRUE(std::ranges::equal(channel.receive(), message));
  echo.get();
  EXPECT_THROW(channel.receive(), std::runtime_error);
}

}  // namespace
}  // namespace ftnat::peer
