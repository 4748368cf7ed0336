// The test is the gateway's only node, on sockets of its own, so it sees and controls what is on the wire.
#include <gtest/gtest.h>

#include <algorithm>

#include "base/clock.h"
#include "port/tunnel/gateway.h"
#include "tests/base/free_port.h"
#include "tests/peer/handshake_pair.h"
#include "tests/port/memory_port.h"

namespace ftnat::port {
namespace {

using Buffer = std::vector<std::uint8_t>;

constexpr MonotonicNs kTimeoutNs = 20 * kSecondNs;

class TunnelSessionTest : public testing::Test {
 protected:
  TunnelSessionTest() { start_gateway(); }

  void start_gateway() {
    gateway_.reset();
    gateway_ = std::make_unique<Gateway>(GatewayOptions{options_}, TrafficPort{network_, network_});
  }

  // Returns once the gateway has acted on the handshake. Calls `before_hello` between the gateway's hello and
  // the node's.
  peer::PendingConnection run_handshake(
      SessionId current_id, const std::function<void()>& before_hello = [] {}) {
    const auto create_hello = [&](NodeIndex) {
      before_hello();
      return create_tunnel_hello(options_, 0,
                                 {current_id,
                                  {get_local_endpoint(data_socket_).port},
                                  get_local_endpoint(control_socket_).port,
                                  1500,
                                  OtherMachine::kNone,
                                  0,
                                  member_epoch_});
    };
    peer::HandshakeSet handshakes;
    handshakes.dial_peer(source_address_, endpoint_, {tls_options_, create_hello, kGatewayIndex});
    std::optional<peer::PendingConnection> connection;
    while (!connection && !handshakes.is_empty()) connection = handshakes.advance_handshakes(kTimeoutNs);
    if (!connection) throw std::runtime_error("the handshake with the gateway failed");
    pollfd end_of_file{connection->socket.get(), POLLIN};
    EXPECT_TRUE(wait_for_events({&end_of_file, 1}, kTimeoutNs));
    return std::move(*connection);
  }

  TunnelSession start_session() { return create_tunnel_session(run_handshake(kNoSession)).value(); }

  Buffer wait_for_datagram(const FileDescriptor& socket) {
    Buffer buffer(2000);
    for (const MonotonicNs end_ns = get_monotonic_ns() + kTimeoutNs; get_monotonic_ns() < end_ns;) {
      gateway_->poll(0, 100);
      if (const auto datagram = receive_datagram(socket, buffer))
        return {datagram->bytes.begin(), datagram->bytes.end()};
    }
    throw std::runtime_error("the gateway sent no datagram");
  }

  // Returns the gateway's answer to `report`.
  GatewayStatus exchange_report(TunnelSession& session, NodeReport report) {
    report.counter = ++report_counter_;
    session.send_message(control_socket_, 0, get_object_bytes(report));
    while (true) {
      Buffer datagram = wait_for_datagram(control_socket_);
      EXPECT_FALSE(peer::contains_bytes(datagram, get_object_bytes(kEpoch)));
      const auto status = session.open_message<GatewayStatus>(datagram);
      if (status && status->counter == report.counter) return *status;
    }
  }

  static constexpr Epoch kEpoch{0x0123456789ABCDEF};
  static constexpr NodeReport kPrimaryReport{.primary_epoch = kEpoch, .health = Health::kHealthy};

  TunnelOptions options_{.gateways = {find_free_address()},
                         .key = peer::generate_shared_key(),
                         .nodes = {{"a", 1}},
                         .silence_timeout_ms = 200'000,
                         .encrypt_frames = true};
  const Endpoint endpoint_ = get_listen_endpoint(options_.gateways[0]);
  const std::shared_ptr<MemoryPort> network_ = std::make_shared<MemoryPort>();
  std::unique_ptr<Gateway> gateway_;
  const peer::TlsOptions tls_options_{options_.key, kTunnelService, 0};
  FileDescriptor control_socket_ = create_bound_socket(SOCK_DGRAM, {endpoint_.address, 0});
  const FileDescriptor data_socket_ = create_bound_socket(SOCK_DGRAM, {endpoint_.address, 0});
  Ipv4Address source_address_ = endpoint_.address;
  std::uint64_t report_counter_ = 0;
  Epoch member_epoch_ = 0;
};

TEST_F(TunnelSessionTest, EncryptsFramesOnRequest) {
  TunnelSession session = start_session();
  exchange_report(session, kPrimaryReport);
  const Buffer frame(16, 'x');
  network_->queues[0].add_input({frame});
  Buffer datagram = wait_for_datagram(data_socket_);
  EXPECT_FALSE(peer::contains_bytes(datagram, frame));
  EXPECT_TRUE(DataCipher(session.paths[0].keys, true).open_datagram(datagram));
  EXPECT_TRUE(peer::contains_bytes(datagram, frame));
}

TEST_F(TunnelSessionTest, ASecondHandshakeOfTheSameProcessesKeepsTheSession) {
  TunnelSession session = start_session();
  exchange_report(session, kPrimaryReport);
  EXPECT_FALSE(create_tunnel_session(run_handshake(session.id)));
  EXPECT_EQ(exchange_report(session, {}).fence_epoch, kEpoch);
}

TEST_F(TunnelSessionTest, ANodeWithAnotherSourceAddressGetsANewSession) {
  const TunnelSession old_session = start_session();
  source_address_.value ^= 0x100;  // Another loopback address.
  control_socket_ = create_bound_socket(SOCK_DGRAM, {source_address_, 0});
  TunnelSession session = create_tunnel_session(run_handshake(old_session.id)).value();
  EXPECT_EQ(exchange_report(session, kPrimaryReport).fence_epoch, kEpoch);
}

TEST_F(TunnelSessionTest, AnotherMachineDoesNotTakeTheSessionOfAMember) {
  // A cold replica is withdrawn.
  for (const NodeReport& report : {kPrimaryReport, NodeReport{.is_member = 1}}) {
    source_address_ = endpoint_.address;
    TunnelSession session = start_session();
    exchange_report(session, report);
    source_address_.value ^= 0x100;
    member_epoch_ = kEpoch;
    ASSERT_EQ(find_tunnel_refusal(run_handshake(kNoSession).handshake),
              "another machine is connected as the same node");
    exchange_report(session, report);
    EXPECT_TRUE(create_tunnel_session(run_handshake(session.id))) << "the same process may move";
  }
}

TEST_F(TunnelSessionTest, OnlyAMemberTakesTheSessionOfAnotherRunningMachine) {
  TunnelSession old_session = start_session();
  exchange_report(old_session, {});
  source_address_.value ^= 0x100;
  control_socket_ = create_bound_socket(SOCK_DGRAM, {source_address_, 0});
  EXPECT_FALSE(create_tunnel_session(run_handshake(kNoSession)));
  member_epoch_ = kEpoch;
  TunnelSession session = start_session();
  EXPECT_EQ(exchange_report(session, kPrimaryReport).fence_epoch, kEpoch);
}

TEST_F(TunnelSessionTest, IgnoresAReportThatIsNotTheLatest) {
  TunnelSession session = start_session();
  NodeReport stale_report = kPrimaryReport;
  stale_report.counter = ++report_counter_;
  exchange_report(session, {});
  session.send_message(control_socket_, 0, get_object_bytes(stale_report));
  EXPECT_EQ(exchange_report(session, {}).fence_epoch, 0U);
}

TEST_F(TunnelSessionTest, KeepsTheHighestDurableEpochApartFromThePrimarys) {
  TunnelSession session = start_session();
  exchange_report(session, {.primary_epoch = 7, .durable_epoch = 4});
  const GatewayStatus status = exchange_report(session, {.durable_epoch = 0});
  EXPECT_EQ(status.fence_epoch, 7U);
  EXPECT_EQ(status.durable_epoch, 4U);
}

TEST_F(TunnelSessionTest, CountsThePrimarysEpochAsDurableInAReportOfAnEarlierRelease) {
  TunnelSession session = start_session();
  const NodeReport report{.counter = ++report_counter_, .primary_epoch = 7, .durable_epoch = 0};
  session.send_message(control_socket_, 0,
                       get_object_bytes(report).first(offsetof(NodeReport, durable_epoch)));
  EXPECT_EQ(exchange_report(session, {.durable_epoch = 0}).durable_epoch, 7U);
}

TEST_F(TunnelSessionTest, TakesAReportThatALaterReleaseHasExtended) {
  TunnelSession session = start_session();
  struct {
    NodeReport report = kPrimaryReport;
    std::uint64_t addition = UINT64_MAX;
  } message;
  message.report.counter = ++report_counter_;
  session.send_message(control_socket_, 0, get_object_bytes(message));
  EXPECT_EQ(exchange_report(session, {}).fence_epoch, kEpoch);
}

TEST_F(TunnelSessionTest, ANewSessionInvalidatesTheOldReports) {
  TunnelSession old_session = start_session();
  exchange_report(old_session, {});
  TunnelSession session = start_session();
  NodeReport stale_report = kPrimaryReport;
  stale_report.counter = ++report_counter_;
  old_session.send_message(control_socket_, 0, get_object_bytes(stale_report));
  EXPECT_EQ(exchange_report(session, {}).fence_epoch, 0U);
}

TEST_F(TunnelSessionTest, ARestartedGatewayIgnoresTheReportsOfAnEarlierSession) {
  TunnelSession old_session = start_session();
  start_gateway();
  NodeReport stale_report = kPrimaryReport;
  stale_report.counter = ++report_counter_;
  old_session.send_message(control_socket_, 0, get_object_bytes(stale_report));
  gateway_->poll(0, 100'000);
  TunnelSession session = start_session();
  old_session.send_message(control_socket_, 0, get_object_bytes(stale_report));
  EXPECT_EQ(exchange_report(session, {}).fence_epoch, 0U);
}

TEST_F(TunnelSessionTest, ADelayedHandshakeDoesNotReplaceANewerSession) {
  std::vector<TunnelSession> sessions;
  run_handshake(kNoSession, [&] { sessions.push_back(start_session()); });
  EXPECT_EQ(exchange_report(sessions.at(0), kPrimaryReport).fence_epoch, kEpoch);
}

TEST_F(TunnelSessionTest, AMachineThatIsReplacedDuringItsHandshakeGetsNoSession) {
  run_handshake(kNoSession, [&] { gateway_->set_node_address(0, {"b", 1}); });
  const peer::PendingConnection connection = run_handshake(kNoSession);
  const peer::Hello& hello = connection.handshake.get_peer_hello();
  EXPECT_EQ(load_unaligned<TunnelParameters>(hello.parameters.data()).current_session_id, kNoSession);
  EXPECT_EQ(find_tunnel_refusal(connection.handshake),
            R"(the address of node 0 is "a:1" on this node and "b:1" on the peer)");
}

TEST_F(TunnelSessionTest, RefusesANodeThatWouldNotEncrypt) {
  options_.encrypt_frames = false;
  const peer::PendingConnection connection = run_handshake(kNoSession);
  EXPECT_FALSE(create_tunnel_session(connection));
  EXPECT_EQ(find_tunnel_refusal(connection.handshake),
            R"(tunnel.encrypt_frames is "false" on this node and "true" on the peer)");
}

}  // namespace
}  // namespace ftnat::port
