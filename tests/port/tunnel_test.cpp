#include <dlfcn.h>
#include <gmock/gmock.h>
#include <linux/filter.h>
#include <netdb.h>

#include <numeric>

#include "port/socket_drops.h"
#include "port/tunnel/gateway.h"
#include "port/tunnel/tunnel_port.h"
#include "tests/base/free_port.h"
#include "tests/peer/recording_relay.h"
#include "tests/port/heartbeats.h"
#include "tests/port/memory_port.h"

namespace {

constexpr std::string_view kGatewayName = "gateway.invalid";
std::atomic<std::uint32_t> gateway_name_address;  // 0: DNS is down.

}  // namespace

// Replaces the C library's function in this program, so that kGatewayName never reaches a server.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** results) {
  static const auto resolve = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (name != kGatewayName) return resolve(name, service, hints, results);
  const ftnat::Ipv4Address address{gateway_name_address};
  return address.value == 0 ? EAI_AGAIN : resolve(to_string(address).c_str(), service, hints, results);
}

namespace ftnat::port {
namespace {

using testing::ElementsAre;

// Frames of different sizes have different IP addresses.
TestFrame create_frame(std::size_t size) {
  TestFrame frame{std::vector<std::uint8_t>(size), size % 2 == 0 ? Side::kInside : Side::kOutside};
  std::iota(frame.bytes.begin(), frame.bytes.end(), size);
  return frame;
}

// Gateways on two threads each, and the ports of three nodes. The test's thread is their link thread and
// workers.
class TunnelTest : public testing::Test {
 protected:
  struct TestGateway {
    const std::shared_ptr<MemoryPort> network = std::make_shared<MemoryPort>();
    SideMtus max_mtus = kUnlimitedMtus;
    std::atomic<SideMtus> probe_mtus{};
    std::unique_ptr<Gateway> gateway;
    std::vector<std::jthread> threads;
  };
  struct TestNode {
    TrafficPort port;
    SteeringHeartbeat heartbeat;
    bool is_paused = false;
    std::array<std::vector<Frame>, 2> held_frames;  // By queue.
  };

  void start_gateway(NodeIndex index = 0) {
    TestGateway& gateway = gateways_.at(index);
    gateway.threads.clear();
    gateway.gateway.reset();
    const TrafficPort network{.queues = gateway.network,
                              .steering = gateway.network,
                              .get_max_mtus = [&gateway] { return gateway.max_mtus; },
                              .set_mtus = [&gateway](SideMtus mtus) { gateway.probe_mtus = mtus; }};
    gateway.gateway =
        std::make_unique<Gateway>(GatewayOptions{.tunnel = options_,
                                                 .thread_count = 2,
                                                 .busy_poll_us = 0,
                                                 .steering = steering_,
                                                 .gateway_index = index,
                                                 // A descheduled gateway thread must drop no frame.
                                                 .limits = {.hold_limit_ns = 200 * kSecondNs}},
                                  network);
    gateway.threads = gateway.gateway->start_threads();
  }

  void start_node(NodeIndex node, Epoch primary_epoch = 0) {
    nodes_.at(node) = {create_tunnel_port(options_, node),
                       create_heartbeat(node, Health::kHealthy, primary_epoch)};
  }

  // Node 0 is the primary, in epoch 3.
  void start_group() {
    for (NodeIndex index = 0; index < options_.gateways.size(); ++index) start_gateway(index);
    for (NodeIndex node = 0; node < kGroupSize; ++node) start_node(node, Epoch{node == 0 ? 3 : 0});
    for (NodeIndex node = 0; node < kGroupSize; ++node) {
      ASSERT_TRUE(run_until(
          [&] { return nodes_[node].port.steering->get_fence_epoch() == 3 && get_fault(node).empty(); }));
    }
    for (NodeIndex index = 0; index < options_.gateways.size(); ++index)
      ASSERT_TRUE(wait_for_steering(0, index));
  }

  void run_nodes() {
    for (TestNode& node : nodes_) {
      if (!node.port.steering || node.is_paused) continue;
      node.port.steering->send_heartbeat(node.heartbeat, get_monotonic_ns());
      for (std::size_t queue = 0; queue < options_.queue_count; ++queue) {
        std::array<Frame, 64> frames;
        std::copy_n(frames.begin(), node.port.queues->get_queue(queue).receive(frames),
                    std::back_inserter(node.held_frames.at(queue)));
      }
    }
  }

  bool run_until(const std::function<bool()>& condition, int timeout_ms = 20'000) {
    return poll_until(
        [&] {
          run_nodes();
          return condition();
        },
        timeout_ms);
  }

  std::string_view get_fault(NodeIndex node) {
    return nodes_.at(node).port.steering->get_path_fault(get_monotonic_ns());
  }
  PortQueue& get_queue(NodeIndex node, std::size_t queue = 0) {
    return nodes_.at(node).port.queues->get_queue(queue);
  }

  bool wait_for_steering(NodeIndex node, std::size_t gateway_index = 0) {
    return run_until([&] { return gateways_.at(gateway_index).gateway->get_forwarders().contains(node); });
  }

  std::vector<Frame> receive_frames(NodeIndex node, std::size_t count, std::size_t queue = 0) {
    std::vector<Frame>& frames = nodes_.at(node).held_frames.at(queue);
    EXPECT_TRUE(run_until([&] { return frames.size() == count; }));
    return std::exchange(frames, {});
  }

  std::vector<TestFrame> wait_for_output(MemoryQueue& queue, std::size_t count) {
    EXPECT_TRUE(run_until([&] { return queue.get_output().size() >= count; }));
    return queue.take_output();
  }

  bool wait_for_counter(const std::string& name) {
    return run_until([&] { return gateways_[0].gateway->get_counters().at(name) != 0; });
  }

  // The long timeout keeps a descheduled gateway thread from causing a path fault.
  TunnelOptions options_{.gateways = {find_free_address()},
                         .key = peer::generate_shared_key(),
                         .nodes = {{"a", 1}, {"b", 1}, {"c", 1}},
                         .queue_count = 2,
                         .silence_timeout_ms = 200'000};
  SteeringMode steering_ = SteeringMode::kPrimary;
  std::array<TestGateway, 2> gateways_;
  MemoryQueue& network_ = gateways_[0].network->queues[0];
  std::array<TestNode, kGroupSize> nodes_;
};

TEST(DataSocket, SendsATrainWhereTheKernelRefusesSegmentation) {
  MemoryQueue buffers;
  const auto accept_datagram = [](const DataHeader&, MutableBytes) { return true; };
  DataSocket sender({"127.0.0.1", 1}, buffers, accept_datagram);
  DataSocket receiver({"127.0.0.1", 1}, buffers, accept_datagram);
  const int enabled = 1;  // UDP_SEGMENT needs checksums.
  ASSERT_EQ(setsockopt(sender.get_descriptor(), SOL_SOCKET, SO_NO_CHECK, &enabled, sizeof enabled), 0);
  DataChannel channel({.destination = {{INADDR_LOOPBACK}, receiver.get_port()}, .mtu = 1500}, false);
  TestFrame expected = create_frame(1514);
  sender.send_frames(std::vector(3, Frame{expected.bytes.data(), 0, 1514}), channel, {});
  ASSERT_EQ(sender.flush_frames(channel, {}), 0);
  std::array<Frame, 3> frames;
  std::size_t count = 0;
  ASSERT_TRUE(
      poll_until([&] { return (count += receiver.receive_frames(std::span(frames).subspan(count))) == 3; }));
  for (const Frame& frame : frames)
    EXPECT_EQ(std::vector(frame.data, frame.data + frame.length), expected.bytes);
}

TEST(DataSocket, OnlyAnOverflowExcusesLostProbes) {
  MemoryQueue buffers;
  DataSocket receiver({"127.0.0.1", 1}, buffers, [](const DataHeader&, MutableBytes) { return false; });
  const FileDescriptor socket(dup(receiver.get_descriptor()));
  const FileDescriptor sender = create_socket(SOCK_DGRAM);
  const std::vector<std::uint8_t> datagram(1400);
  const auto send_until_dropped = [&](std::uint32_t drop_count) {
    return poll_until([&] {
      send_datagram_to(sender, datagram, {{INADDR_LOOPBACK}, receiver.get_port()});
      return count_socket_drops(socket) > drop_count;
    });
  };
  set_socket_option(socket, SOL_SOCKET, SO_RCVBUF, 100'000);
  // A filter's drop has the same counter as a wrong checksum.
  sock_filter instruction = BPF_STMT(BPF_RET, 0);
  const sock_fprog program{1, &instruction};
  ASSERT_EQ(setsockopt(socket.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program), 0);
  ASSERT_TRUE(send_until_dropped(0));
  set_socket_option(socket, SOL_SOCKET, SO_DETACH_FILTER, 0);
  send_datagram_to(sender, datagram, {{INADDR_LOOPBACK}, receiver.get_port()});
  std::array<Frame, 1> frames;
  receiver.receive_frames(frames);
  EXPECT_EQ(receiver.count_drops(), 0U);
  ASSERT_TRUE(send_until_dropped(count_socket_drops(socket) + 10));
  receiver.receive_frames(frames);
  EXPECT_GT(receiver.count_drops(), 10U);
}

TEST_F(TunnelTest, AGatewayThatHasFallenBehindReturnsAsManyFramesAsItAcceptsInOnePoll) {
  constexpr std::size_t kFrameCount = 100;
  start_group();
  for (std::size_t index = 0; index < kFrameCount; ++index) network_.add_input(create_frame(64));
  const std::vector<Frame> frames = receive_frames(0, kFrameCount);
  gateways_[0].threads.clear();
  for (const Frame& frame : frames) ASSERT_EQ(transmit_frames(get_queue(0), {&frame, 1}), 1);
  gateways_[0].gateway->poll(0, 0);
  const std::map<std::string, std::uint64_t> counters = gateways_[0].gateway->get_counters();
  // A pause of this thread can expire their tokens.
  EXPECT_EQ(counters.at("frames_from_nodes") + counters.at("fenced_datagrams"), kFrameCount);
}

class TunnelMtuTest : public TunnelTest, public testing::WithParamInterface<std::tuple<int, bool>> {};

TEST_P(TunnelMtuTest, CarriesFramesOfAnySizeInOrderOnTheirQueue) {
  std::tie(options_.max_mtu, options_.encrypt_frames) = GetParam();
  start_group();
  MemoryQueue& network = gateways_[0].network->queues[1];
  std::vector<TestFrame> expected;
  for (std::size_t size = 1514; size > 14; size -= 15) expected.push_back(create_frame(size));
  for (const TestFrame& frame : expected) network.add_input(frame);
  EXPECT_EQ(transmit_frames(get_queue(0, 1), receive_frames(0, expected.size(), 1)), expected.size());
  EXPECT_TRUE(wait_for_output(network, expected.size()) == expected);
  EXPECT_TRUE(network_.get_output().empty());
}

INSTANTIATE_TEST_SUITE_P(Mtus, TunnelMtuTest,
                         testing::Combine(testing::Values(576, 1500, 9000, 65535), testing::Bool()));

TEST_F(TunnelTest, TheNetworkIsUnreachableWhileNoGatewaysPortWorks) {
  options_.gateways.push_back(find_free_address());
  start_group();
  const auto is_unreachable = [&] {
    return nodes_[0].port.steering->get_path_quality().is_network_unreachable;
  };
  ASSERT_TRUE(run_until(std::not_fn(is_unreachable)));
  for (TestGateway& gateway : gateways_) gateway.network->has_carrier = false;
  ASSERT_TRUE(run_until(is_unreachable));
  EXPECT_EQ(get_fault(0), "");
  gateways_[1].network->has_carrier = true;
  EXPECT_TRUE(run_until(std::not_fn(is_unreachable)));
}

TEST_F(TunnelTest, AGatewayLearnsFromForwardingNodesWhetherAnotherAnswers) {
  options_.gateways.push_back(find_free_address());
  start_gateway(0);
  start_node(0, 3);
  ASSERT_TRUE(run_until([&] { return gateways_[0].network->is_only_gateway.load(); }));
  gateways_[1].network->has_carrier = false;
  start_gateway(1);
  EXPECT_TRUE(run_until([&] { return !gateways_[0].network->is_only_gateway; }));
}

TEST_F(TunnelTest, AGatewayBelowThePolicysMtuYieldsAndProtectsNothing) {
  options_.gateways.push_back(find_free_address());
  gateways_[1].max_mtus = {1400, 1450};
  start_group();
  for (const SideMtus& mtus : {SideMtus{1401, 1450}, {1400, 1450}, {1400, 1451}, {1300, 1300}}) {
    for (TestNode& node : nodes_) node.port.set_mtus(mtus);
    const bool is_too_low = mtus[0] > 1400 || mtus[1] > 1450;
    ASSERT_TRUE(run_until([&] {
      return gateways_[0].network->health == Health::kHealthy && gateways_[0].probe_mtus.load() == mtus &&
             gateways_[1].network->health == (is_too_low ? Health::kDegraded : Health::kHealthy) &&
             gateways_[1].probe_mtus.load() == (is_too_low ? gateways_[1].max_mtus : mtus) &&
             nodes_[0].port.lacks_gateway() == is_too_low;
    })) << mtus[0]
        << " and " << mtus[1];
  }
}

TEST_F(TunnelTest, ANodeGetsTheLongestFrameThatAGatewaysInterfaceReceives) {
  start_group();
  network_.add_input(create_frame(3840));
  EXPECT_THAT(receive_frames(0, 1), ElementsAre(testing::Field(&Frame::length, 3840)));
}

TEST_F(TunnelTest, CountsTheFramesThatWaitedTooLongForANode) {
  start_group();
  network_.add_input(create_frame(100));
  ASSERT_TRUE(poll_until([&] { return gateways_[0].gateway->get_counters().at("frames_to_nodes") == 1; }));
  poll_until([] { return false; }, 2000);
  EXPECT_TRUE(
      run_until([&] { return get_queue(0).count_overflow_frames() + nodes_[0].held_frames[0].size() == 1; }));
}

TEST_F(TunnelTest, ANodeStartsWithoutDnsAndFollowsItsGatewaysName) {
  gateway_name_address = 0;
  options_.gateways[0] = {std::string(kGatewayName), find_free_wildcard_port()};
  start_node(0);
  EXPECT_TRUE(run_until([&] { return get_fault(0) == "the host name of tunnel.gateway does not resolve"; }));
  for (int index = 0; index < 2; ++index) {
    options_.gateways[0].host = find_free_address().host;
    start_gateway();
    gateway_name_address = get_listen_endpoint(options_.gateways[0]).address.value;
    EXPECT_TRUE(wait_for_steering(0));
  }
}

TEST_F(TunnelTest, FencesANodeThatPausedBetweenLeaseCheckAndTransmit) {
  start_group();
  for (const std::size_t size : {100, 200}) network_.add_input(create_frame(size));
  const std::vector<Frame> frames = receive_frames(0, 2);
  const FenceToken token = get_queue(0).take_fence_token(get_monotonic_ns());
  run_until([] { return false; }, 510);  // Heartbeats and probes must not renew the token.
  get_queue(0).transmit(std::span(frames).first(1), token);
  EXPECT_TRUE(wait_for_counter("fenced_datagrams"));
  transmit_frames(get_queue(0), std::span(frames).last(1));
  EXPECT_THAT(wait_for_output(network_, 1), ElementsAre(create_frame(200)));
}

TEST_F(TunnelTest, ASwitchoverLosesNoFrame) {
  start_group();
  network_.add_input(create_frame(100));
  const std::vector<Frame> old_frames = receive_frames(0, 1);
  nodes_[1].heartbeat = create_heartbeat(1, Health::kHealthy, 4);
  ASSERT_TRUE(wait_for_steering(1));
  network_.add_input(create_frame(200));
  transmit_frames(get_queue(1), receive_frames(1, 1));
  EXPECT_THAT(wait_for_output(network_, 1), ElementsAre(create_frame(200)));
  transmit_frames(get_queue(0), old_frames);
  EXPECT_THAT(wait_for_output(network_, 1), ElementsAre(create_frame(100)));
}

TEST_F(TunnelTest, ARestartedGatewayLearnsTheSteeringFromTheHeartbeats) {
  start_group();
  start_gateway();
  ASSERT_TRUE(wait_for_steering(0));
  network_.add_input(create_frame(200));
  transmit_frames(get_queue(0), receive_frames(0, 1));
  EXPECT_THAT(wait_for_output(network_, 1), ElementsAre(create_frame(200)));
}

TEST_F(TunnelTest, SpreadsFlowsAndMovesOnlyThoseOfASilentNode) {
  constexpr std::size_t kFlowCount = 90;
  steering_ = SteeringMode::kSpread;
  options_.max_mtu = 576;
  start_group();
  ASSERT_TRUE(wait_for_steering(1) && wait_for_steering(2));
  // Returns the node of each frame size.
  const auto forward_flows = [&] {
    std::map<std::size_t, NodeIndex> flow_nodes;
    for (std::size_t flow = 0; flow < kFlowCount; ++flow) network_.add_input(create_frame(600 + flow));
    EXPECT_TRUE(run_until([&] {
      for (NodeIndex node = 0; node < kGroupSize; ++node) {
        const std::vector<Frame> frames = std::exchange(nodes_[node].held_frames[0], {});
        for (const Frame& frame : frames) flow_nodes[frame.length] = node;
        transmit_frames(get_queue(node), frames);
      }
      return flow_nodes.size() == kFlowCount;
    }));
    for (const TestFrame& frame : wait_for_output(network_, kFlowCount))
      EXPECT_EQ(frame, create_frame(frame.bytes.size()));
    return flow_nodes;
  };
  nodes_[1].heartbeat.timeout_ns = 500 * kMillisecondNs;
  const auto old_nodes = forward_flows();
  nodes_[1].is_paused = true;
  ASSERT_TRUE(run_until([&] { return !gateways_[0].gateway->get_forwarders().contains(1); }));
  std::array<std::size_t, kGroupSize> flow_counts{};
  for (const auto& [size, node] : forward_flows()) {
    ++flow_counts.at(old_nodes.at(size));
    EXPECT_EQ(node != old_nodes.at(size), old_nodes.at(size) == 1);
  }
  EXPECT_THAT(flow_counts, testing::Each(testing::Gt(kFlowCount / 6)));
}

TEST_F(TunnelTest, AFrameReturnsByItsGatewayWhileThatAnswers) {
  options_.gateways.push_back(find_free_address());
  options_.silence_timeout_ms = 500;
  for (const NodeIndex index : {0, 1}) start_gateway(index);
  start_node(0, 3);
  ASSERT_TRUE(wait_for_steering(0, 0) && wait_for_steering(0, 1));
  for (const TestGateway& gateway : gateways_)
    ASSERT_TRUE(run_until([&] { return gateway.network->health == Health::kHealthy; }));
  MemoryQueue& second_network = gateways_[1].network->queues[0];
  network_.add_input(create_frame(100));
  second_network.add_input(create_frame(200));
  EXPECT_EQ(transmit_frames(get_queue(0), receive_frames(0, 2)), 2);
  EXPECT_THAT(wait_for_output(network_, 1), ElementsAre(create_frame(100)));
  EXPECT_THAT(wait_for_output(second_network, 1), ElementsAre(create_frame(200)));

  constexpr std::size_t kFrameCount = 200;
  for (std::size_t index = 0; index < kFrameCount; ++index) network_.add_input(create_frame(300));
  const std::vector<Frame> frames = receive_frames(0, kFrameCount);
  gateways_[0].threads.clear();
  EXPECT_TRUE(std::ranges::any_of(frames, [&](const Frame& frame) {
    transmit_frames(get_queue(0), {&frame, 1});
    return run_until([&] { return !second_network.get_output().empty(); }, 100);
  }));
  EXPECT_EQ(get_fault(0), "");
}

TEST_F(TunnelTest, ACopyReturnsByTheGatewayOfItsFreedOriginal) {
  options_.gateways.push_back(find_free_address());
  options_.silence_timeout_ms = 60'000;
  for (const NodeIndex index : {0, 1}) start_gateway(index);
  start_node(0, 3);
  ASSERT_TRUE(wait_for_steering(0, 0) && wait_for_steering(0, 1));
  std::vector<std::uint32_t> received_handles;
  for (const TestGateway& gateway : gateways_) {
    ASSERT_TRUE(run_until([&] { return gateway.network->health == Health::kHealthy; }));
    gateway.network->queues[0].add_input(create_frame(100));
    const std::vector<Frame> frames = receive_frames(0, 1);
    received_handles.push_back(frames.at(0).handle);
    get_queue(0).release(frames);
  }
  for (std::size_t index = 0; index < received_handles.size(); ++index) {
    const TestFrame expected = create_frame(200 + 2 * index);
    Frame copy = get_queue(0).allocate().value();
    get_queue(0).inherit_path(copy, received_handles[index]);
    std::ranges::copy(expected.bytes, copy.data);
    copy.length = expected.bytes.size();
    transmit_frames(get_queue(0), {&copy, 1});
    EXPECT_THAT(wait_for_output(gateways_[index].network->queues[0], 1), ElementsAre(expected));
  }
}

TEST_F(TunnelTest, EveryNodeReportsAMissingSessionAndASilentGateway) {
  options_.silence_timeout_ms = 50;
  start_node(1);
  EXPECT_THAT(std::string(get_fault(1)), testing::HasSubstr("no session"));
  EXPECT_TRUE(can_wake_queue(get_queue(1)));
  start_group();
  gateways_[0].threads.clear();
  for (NodeIndex node = 0; node < kGroupSize; ++node)
    EXPECT_TRUE(run_until([&] { return get_fault(node) == "the gateway does not answer"; }));
  start_gateway();
  for (NodeIndex node = 0; node < kGroupSize; ++node)
    EXPECT_TRUE(run_until([&] { return get_fault(node).empty(); }));
}

TEST_F(TunnelTest, ADataSocketThatPassesNothingIsAPathFault) {
  options_.silence_timeout_ms = 50;
  start_group();
  gateways_[0].threads.pop_back();  // Thread 0 still answers the reports and the probes of queue 0.
  EXPECT_TRUE(run_until([&] { return get_fault(2).starts_with("a data socket"); }));
  EXPECT_TRUE(run_until([&] { return gateways_[0].network->health == Health::kWithdrawn; }));
}

TEST_F(TunnelTest, ThreeNodesObtainSessionsOverARoundTripOf400Milliseconds) {
  start_gateway();
  // The datagrams bypass the relay, because it has the gateway's host.
  HostPort relay_address = options_.gateways[0];
  relay_address.port = find_free_address().port;
  if (relay_address == options_.gateways[0]) ++relay_address.port;
  const peer::RecordingRelay relay(std::exchange(options_.gateways[0], relay_address), relay_address,
                                   200'000'000);
  for (NodeIndex node = 0; node < kGroupSize; ++node) start_node(node);
  for (NodeIndex node = 0; node < kGroupSize; ++node)
    EXPECT_TRUE(run_until([&] { return get_fault(node).empty(); }));
}

TEST_F(TunnelTest, LearnsTheAddressOfANodeThatTheCurrentPrimaryAnswers) {
  start_gateway();
  start_node(0, 3);
  ASSERT_TRUE(run_until([&] { return nodes_[0].port.steering->get_fence_epoch() == 3; }));
  const auto start_replica = [&](const char* host, Epoch epoch) {
    options_.nodes[1] = {host, 1};
    start_node(1);
    nodes_[1].heartbeat.adopted_epoch = epoch;
    nodes_[1].heartbeat.nodes[0] = {.health = Health::kHealthy, .primary_epoch = epoch};
  };
  start_replica("d", 2);
  EXPECT_FALSE(run_until([&] { return get_fault(1).empty(); }, 100));
  start_replica("d", 3);
  ASSERT_TRUE(run_until([&] { return get_fault(1).empty(); }));
  nodes_[1].heartbeat = create_heartbeat(1, Health::kHealthy, 4);
  nodes_[0].heartbeat = create_heartbeat(0, Health::kWithdrawn);
  ASSERT_TRUE(wait_for_steering(1));
  start_replica("e", 4);
  EXPECT_FALSE(run_until([&] { return get_fault(1).empty(); }, 100)) << "node 1 forwards at d";
}

TEST_F(TunnelTest, AcceptsANodeThatAlsoHasANewKey) {
  start_group();
  options_.key.keys.insert(options_.key.keys.begin(), peer::generate_shared_key());
  start_node(2, 5);
  EXPECT_TRUE(wait_for_steering(2));
}

TEST_F(TunnelTest, RefusesAnotherKeyAndAReplacedNode) {
  start_group();
  const peer::KeyRing key = std::exchange(options_.key, peer::generate_shared_key());
  start_node(2, 5);
  options_.key = key;
  options_.nodes[1] = {"d", 1};
  gateways_[0].gateway->set_node_address(1, options_.nodes[1]);
  nodes_[1].heartbeat = create_heartbeat(1, Health::kHealthy, 4);
  EXPECT_FALSE(run_until([&] { return !gateways_[0].gateway->get_forwarders().contains(0); }, 50));
  EXPECT_TRUE(wait_for_counter("unauthenticated_datagrams"));
  const Frame frame = get_queue(1).allocate().value();
  EXPECT_EQ(transmit_frames(get_queue(1), {&frame, 1}), 1);

  start_node(1, 4);
  EXPECT_TRUE(wait_for_steering(1));
  EXPECT_TRUE(network_.get_output().empty());
}

}  // namespace
}  // namespace ftnat::port
