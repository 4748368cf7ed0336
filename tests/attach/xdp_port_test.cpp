// Three ports and two raw hosts on two bridges, in a network namespace of the test's own.
#include "node/xdp_port.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <netinet/if_ether.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <sched.h>

#include <fstream>
#include <mutex>
#include <set>

#include "attach/routed/kernel_routes.h"
#include "attach/routed/routed_attachment.h"
#include "attach/segment/control_frame.h"
#include "attach/segment/control_socket.h"
#include "attach/segment/segment_prober.h"
#include "attach/segment/switch_filter.h"
#include "base/background_loop.h"
#include "base/clock.h"
#include "base/errors.h"
#include "base/files.h"
#include "port/ethernet/ethernet_queue.h"
#include "port/ethernet/source_mac.h"
#include "port/xdp/xdp_sockets.h"
#include "tests/attach/network_namespace.h"
#include "tests/port/heartbeats.h"

namespace ftnat::attach {
namespace {

using port::poll_until;
using port::read_interface;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr int kTimeoutMs = 5000;
constexpr int kSilenceMs = 100;
constexpr std::uint8_t kGroupId = 7;
constexpr Ipv4Address kOutsideAddress{0xC6336401};  // 198.51.100.1
constexpr Ipv4Address kGateway{0xC6336402};
constexpr Ipv4Address kOnLinkServer{0xC6336403};
constexpr Ipv4Address kOnLinkPoolAddress{0xC6336440};
constexpr port::MacAddress kVirtualMac = {0x16, kGroupId, 0, 0, 0, 0};
constexpr Ipv4Address kRemoteServer{0xC0000201};  // 192.0.2.1
const std::vector<std::string> kNodePorts = {"to-a-in",  "to-a-out", "to-b-in",
                                             "to-b-out", "to-c-in",  "to-c-out"};

// A port, and a link thread that sends its heartbeats. The node is cut from the peer network.
class TestNode {
 public:
  TestNode(port::TrafficPort port, NodeIndex index)
      : port_(std::move(port)),
        index_(index),
        heartbeat_(port::create_heartbeat(index, Health::kWithdrawn, 0, 150 * kMillisecondNs)) {
    resume();
  }

  void set_state(Health health, Epoch primary_epoch = 0) {
    const std::lock_guard lock(mutex_);
    heartbeat_.nodes.at(index_) = {.health = health, .primary_epoch = primary_epoch};
    heartbeat_.durable_epoch = primary_epoch;
  }
  // From now on the peer network says that `node` is the healthy primary.
  void set_peer_primary(NodeIndex node, Epoch epoch) {
    const std::lock_guard lock(mutex_);
    heartbeat_.nodes.at(node) = {.health = Health::kHealthy, .primary_epoch = epoch};
  }
  // From now on the peer network says that another node could forward.
  void add_cold_replica() {
    const std::lock_guard lock(mutex_);
    heartbeat_.can_peer_forward = true;
  }
  void set_only_gateway(bool is_only_gateway) {
    const std::lock_guard lock(mutex_);
    heartbeat_.is_only_gateway = is_only_gateway;
  }
  void adopt_epoch(Epoch epoch) {
    const std::lock_guard lock(mutex_);
    heartbeat_.adopted_epoch = epoch;
  }
  void pause() { thread_ = {}; }
  void resume() {
    thread_ = std::jthread([this](const std::stop_token& stop) {
      for (; !stop.stop_requested(); std::this_thread::sleep_for(std::chrono::milliseconds(1))) {
        const std::lock_guard lock(mutex_);
        port_.steering->send_heartbeat(heartbeat_, get_monotonic_ns());
      }
    });
  }
  std::string get_fault() {
    const std::lock_guard lock(mutex_);
    return std::string(port_.steering->get_path_fault(get_monotonic_ns()));
  }
  bool wait_for_fault(const std::string& text) {
    return poll_until([&] { return get_fault().find(text) != std::string::npos; });
  }
  bool wait_for_working_path() {
    return poll_until([&] { return get_fault().empty(); });
  }
  Epoch get_fence_epoch() {
    const std::lock_guard lock(mutex_);
    return port_.steering->get_fence_epoch();
  }
  void refresh_port() const { port_.refresh_port(); }
  void set_pool(const std::vector<Ipv4Prefix>& pool) const { port_.set_pool(AddressSet(pool)); }
  [[nodiscard]] port::PortQueue& get_queue(std::size_t index = 0) const {
    return port_.queues->get_queue(index);
  }

 private:
  const port::TrafficPort port_;
  const NodeIndex index_;
  std::mutex mutex_;
  SteeringHeartbeat heartbeat_;
  std::jthread thread_;
};

// An endpoint that sends and receives raw frames.
struct Host {
  explicit Host(const std::string& name)
      : interface(read_interface(name)), socket(interface, FrameClass::kOther) {}

  void send_ip(const port::MacAddress& destination_mac, Ipv4Address destination, std::uint16_t id,
               port::VlanTags tags = {}) {
    const iphdr header{.id = id, .daddr = htonl(destination.value)};
    socket.send(
        build_control_frame({destination_mac, interface.mac, tags, ETHERTYPE_IP}, get_object_bytes(header)));
  }
  void send_arp(bool is_request, Ipv4Address sender, Ipv4Address target, port::VlanTags tags = {}) {
    socket.send(build_arp_frame({kBroadcastMac, interface.mac, tags},
                                {is_request, interface.mac, sender, {}, target}));
  }
  // Discards frames until one matches.
  template <class Predicate>
  std::optional<port::EthernetFrame> receive_matching(Predicate is_match, int timeout_ms) {
    const MonotonicNs deadline = get_monotonic_ns() + convert_ms_to_ns(timeout_ms);
    while (get_monotonic_ns() < deadline) {
      pollfd descriptor = socket.create_poll_entry();
      wait_for_events({&descriptor, 1}, kMillisecondNs);
      const std::optional<port::EthernetFrame> frame = socket.receive();
      if (frame && is_match(*frame)) return frame;
    }
    return std::nullopt;
  }
  std::optional<port::EthernetFrame> receive_ip(int timeout_ms = kTimeoutMs) {
    const auto is_traffic = [](const port::EthernetFrame& frame) {
      return frame.header.ether_type == ETHERTYPE_IP &&
             load_unaligned<iphdr>(frame.payload.data()).ttl != kProbeTtl;
    };
    return receive_matching(is_traffic, timeout_ms);
  }
  // The sender's MAC address in the next ARP packet of this kind.
  std::optional<port::MacAddress> receive_arp(bool is_request, Ipv4Address sender, Ipv4Address target,
                                              int timeout_ms = kTimeoutMs, port::VlanTags tags = {}) {
    std::optional<ArpPacket> packet;
    const auto is_match = [&](const port::EthernetFrame& frame) {
      packet = parse_arp(frame);
      return packet && packet->is_request == is_request && packet->sender_address == sender &&
             packet->target_address == target && frame.header.tags == tags;
    };
    if (!receive_matching(is_match, timeout_ms) || !packet) return std::nullopt;
    return packet->sender_mac;
  }

  port::Interface interface;
  ControlSocket socket;
};

void answer_gateway_probes(const std::stop_token& stop) {
  Host gateway("host-out");
  while (!stop.stop_requested()) {
    gateway.receive_matching(
        [&](const port::EthernetFrame& frame) {
          const std::optional<ArpPacket> request = parse_arp(frame);
          if (!request || !request->is_request || request->target_address != kGateway) return false;
          gateway.socket.send(build_arp_frame(
              {request->sender_mac, gateway.interface.mac, frame.header.tags},
              {false, gateway.interface.mac, kGateway, request->sender_mac, request->sender_address}));
          return true;
        },
        10);
  }
}

class XdpPortTest : public NetworkNamespaceTest {
 protected:
  void SetUp() override {
    NetworkNamespaceTest::SetUp();
    if (IsSkipped()) return;
    // Three queues inside and two outside: the counts need not match each other or the worker count.
    run_shell(R"(
      sysctl --quiet --ignore net.bridge.bridge-nf-call-iptables=0  # It drops the test's minimal IP headers.
      index=0
      for side in in out; do
        queues=2; [ $side = in ] && queues=3
        ip link add bridge-$side up type bridge mcast_snooping 0
        for name in a b c host; do
          index=$((index + 1))  # A random MAC address could start like the group's token MACs.
          ip link add $name-$side up address 02:00:00:00:01:0$index \
            numrxqueues $queues numtxqueues $queues type veth \
            peer name to-$name-$side numrxqueues $queues numtxqueues $queues
          ip link set to-$name-$side master bridge-$side up
          ethtool -K to-$name-$side txvlan off tx-vlan-stag-hw-insert off > /dev/null
        done
      done
      until [ $(bridge link | grep -c 'state forwarding') = 8 ]; do sleep 0.01; done)");
    client = std::make_unique<Host>("host-in");
    server = std::make_unique<Host>("host-out");
    attach_switch_filter(kGroupId, kNodePorts);
    gateway_thread = std::jthread(answer_gateway_probes);
  }

  std::unique_ptr<TestNode> open_port(const std::string& node, std::uint32_t worker_count = 1,
                                      std::optional<NodeIndex> node_index = {}) {
    settings.segments[0].interface = node + "-in";
    settings.segments[1].interface = node + "-out";
    const NodeIndex index = node_index.value_or(node[0] - 'a');
    config::DatapathConfig datapath;
    datapath.worker_count = worker_count;
    datapath.steering = steering;
    datapath.xdp = settings;
    return std::make_unique<TestNode>(node::open_xdp_port(datapath, nat, index, key), index);
  }

  // The MAC address of the next announcement on the outside.
  std::optional<port::MacAddress> receive_announcement(int timeout_ms = kTimeoutMs) {
    return server->receive_arp(true, kOutsideAddress, kOutsideAddress, timeout_ms, settings.vlans[0]);
  }

  bool wait_for_announcement(const std::string& node, int timeout_ms = kTimeoutMs) {
    const port::MacAddress mac = read_interface(node + "-out").mac;
    return poll_until([&] { return receive_announcement(10) == mac; }, timeout_ms);
  }

  // Whether `node` announces the address, is the last to do so, and alone answers for it.
  testing::AssertionResult wait_for_sole_claim(const std::string& node) {
    if (!wait_for_announcement(node)) return testing::AssertionFailure() << "it does not announce";
    const port::MacAddress mac = read_interface(node + "-out").mac;
    port::MacAddress last_mac = mac;
    while (const auto announced_mac = receive_announcement(kSilenceMs)) last_mac = *announced_mac;
    if (last_mac != mac) return testing::AssertionFailure() << "another node announced last";
    // A node answers no request while it gets no CPU, or while it waits for a silent gateway's lease.
    std::optional<port::MacAddress> reply_mac;
    poll_until([&] {
      server->send_arp(true, kGateway, kOutsideAddress);
      reply_mac = server->receive_arp(false, kOutsideAddress, kGateway, kSilenceMs);
      return reply_mac.has_value();
    });
    if (!reply_mac) return testing::AssertionFailure() << "no node answers";
    for (; reply_mac; reply_mac = server->receive_arp(false, kOutsideAddress, kGateway, kSilenceMs)) {
      if (reply_mac != mac) return testing::AssertionFailure() << "another node answers";
    }
    return testing::AssertionSuccess();
  }

  // Whether the node names[i] alone answers for the outside address i.
  bool wait_for_owners(std::string_view names) {
    const std::vector<Ipv4Address>& addresses = settings.segments[1].addresses;
    return poll_until([&] {
      for (std::size_t index = 0; index < addresses.size(); ++index) {
        server->send_arp(true, kGateway, addresses[index]);
        std::vector<port::MacAddress> macs;
        while (const auto mac = server->receive_arp(false, addresses[index], kGateway, 30))
          macs.push_back(*mac);
        if (macs != std::vector{read_interface(fmt::format("{}-out", names[index])).mac}) return false;
      }
      return true;
    });
  }

  std::unique_ptr<TestNode> open_replica(const std::string& node) {
    auto port = open_port(node);
    // Like a real node, it is withdrawn while it finds the others.
    EXPECT_FALSE(wait_for_announcement(node, kSilenceMs));
    port->set_state(Health::kHealthy);
    return port;
  }

  std::unique_ptr<TestNode> open_primary(const std::string& node, Epoch epoch,
                                         std::uint32_t worker_count = 1) {
    auto port = open_port(node, worker_count);
    port->set_state(Health::kHealthy, epoch);
    EXPECT_TRUE(wait_for_announcement(node));
    server->send_arp(true, kGateway, kOutsideAddress, settings.vlans[0]);
    EXPECT_EQ(server->receive_arp(false, kOutsideAddress, kGateway, kTimeoutMs, settings.vlans[0]),
              read_interface(node + "-out").mac);
    return port;
  }

  // Sends frames from the client to `node`, and returns them from the queue, ready to leave by the outside.
  std::vector<Frame> inject_frames(port::PortQueue& queue, const std::string& node, Ipv4Address destination,
                                   std::size_t count = 1, port::VlanTags tags = {}) {
    const port::MacAddress mac = read_interface(node + "-in").mac;
    for (std::size_t id = 0; id < count; ++id) client->send_ip(mac, destination, id, tags);
    std::vector<Frame> frames(count);
    std::size_t received_count = 0;
    EXPECT_TRUE(poll_until([&] {
      received_count += queue.receive(std::span(frames).subspan(received_count));
      return received_count == count;
    }));
    frames.resize(received_count);
    for (Frame& frame : frames) EXPECT_EQ(std::exchange(frame.side, Side::kOutside), Side::kInside);
    return frames;
  }

  port::XdpSettings settings{.segments = {{{"", {{0x64400001}}, {{0x64400000}, 24}},
                                           {"", {kOutsideAddress}, {{0xC6336400}, 24}, kGateway}}},
                             .group_id = kGroupId};
  SteeringMode steering = SteeringMode::kSpread;
  nat::NatSettings nat{.external_prefixes = {{kOnLinkPoolAddress, 31}, {{0xCB007100}, 24}}};
  std::unique_ptr<Host> client;
  std::unique_ptr<Host> server;
  peer::SharedKey key = peer::generate_shared_key();
  std::jthread gateway_thread;
};

TEST_F(XdpPortTest, ForwardsToTheGatewayWithoutTheTokenAndRecyclesBuffers) {
  const auto port = open_primary("a", 4);
  port::PortQueue& queue = port->get_queue();
  constexpr std::size_t kBurstSize = 100;
  for (std::size_t total = 0; total < queue.get_buffer_count() + kBurstSize; total += kBurstSize) {
    ASSERT_EQ(transmit_frames(queue, inject_frames(queue, "a", kRemoteServer, kBurstSize)), kBurstSize);
    for (std::size_t id = 0; id < kBurstSize; ++id) {
      const port::EthernetFrame frame = server->receive_ip().value();
      ASSERT_EQ(frame.header.destination, server->interface.mac);
      ASSERT_EQ(frame.header.source, (port::MacAddress{0x0E, kGroupId, 0, 0, 0, 0}));
      ASSERT_EQ(load_unaligned<iphdr>(frame.payload.data()).id, id);
    }
  }
}

TEST_F(XdpPortTest, EveryQueueReachesAWorker) {
  const auto port = open_primary("a", 1, 2);
  const port::MacAddress mac = read_interface("a-in").mac;
  constexpr std::uint32_t kFlowCount = 200;
  for (std::uint32_t flow = 0; flow < kFlowCount; ++flow) {
    const iphdr header{.ihl = 5, .version = 4, .tot_len = htons(20), .ttl = 1, .saddr = flow, .daddr = 1};
    client->socket.send(
        build_control_frame({mac, client->interface.mac, {}, ETHERTYPE_IP}, get_object_bytes(header)));
  }
  std::array<std::size_t, 2> counts{};
  std::array<Frame, 64> frames;
  EXPECT_TRUE(poll_until([&] {
    for (std::size_t worker = 0; worker < 2; ++worker)
      counts.at(worker) += port->get_queue(worker).receive(frames);
    return counts[0] + counts[1] == kFlowCount;
  }));
  EXPECT_THAT(counts, testing::Each(testing::Gt(0)));
}

TEST_F(XdpPortTest, IgnoresFramesForAnotherMac) {
  const auto port = open_primary("a", 1);
  client->send_ip({2, 0, 0, 0, 0, 99}, kRemoteServer, 1);  // Unknown to the bridge, so flooded.
  client->send_ip(kBroadcastMac, kRemoteServer, 2);
  std::array<Frame, 1> frames;
  EXPECT_FALSE(poll_until([&] { return port->get_queue().receive(frames) != 0; }, kSilenceMs));
}

TEST_F(XdpPortTest, AnswersArpOnlyWhileItClaims) {
  const auto port = open_port("a");
  const auto request_mac = [&](Ipv4Address address, int timeout_ms) {
    server->send_arp(true, kGateway, address);
    return server->receive_arp(false, address, kGateway, timeout_ms);
  };
  EXPECT_FALSE(request_mac(kOutsideAddress, kSilenceMs));
  port->set_state(Health::kHealthy, 1);
  const port::MacAddress mac = read_interface("a-out").mac;
  EXPECT_EQ(server->receive_arp(true, kOutsideAddress, kOutsideAddress), mac);
  EXPECT_EQ(server->receive_arp(true, kOnLinkPoolAddress, kOnLinkPoolAddress), kVirtualMac);
  EXPECT_EQ(request_mac(kOutsideAddress, kTimeoutMs), mac);
  EXPECT_EQ(request_mac(kOnLinkPoolAddress, kTimeoutMs), kVirtualMac);
  EXPECT_FALSE(request_mac(kOnLinkServer, kSilenceMs));
  port->pause();
  poll_until([] { return false; }, 100);  // The claim expires.
  EXPECT_FALSE(request_mac(kOutsideAddress, kSilenceMs));
}

TEST_F(XdpPortTest, FramesWaitInOrderForAnOnLinkNeighbour) {
  const auto port = open_primary("a", 1);
  port::PortQueue& queue = port->get_queue();
  const std::vector<Frame> frames = inject_frames(queue, "a", kOnLinkServer, 3);
  EXPECT_EQ(transmit_frames(queue, std::span(frames).first(2)), 2);
  ASSERT_TRUE(server->receive_arp(true, kOutsideAddress, kOnLinkServer));
  server->send_arp(true, kOnLinkServer, kOutsideAddress);
  ASSERT_TRUE(server->receive_arp(false, kOutsideAddress, kOnLinkServer));
  EXPECT_EQ(transmit_frames(queue, std::span(frames).last(1)), 1);
  for (std::uint16_t id = 0; id < 3; ++id) {
    EXPECT_EQ(load_unaligned<iphdr>(server->receive_ip().value().payload.data()).id, id);
  }
}

TEST_F(XdpPortTest, ANodeNeedsNoArpReplyFromANeighbourThatAnotherUses) {
  const auto owner = open_primary("a", 1);
  server->send_arp(true, kOnLinkServer, kOutsideAddress);
  const auto can_deliver = [&](const TestNode& node, const std::string& name) {
    while (server->receive_ip(kSilenceMs)) continue;
    return poll_until([&] {
      transmit_frames(node.get_queue(), inject_frames(node.get_queue(), name, kOnLinkServer));
      return server->receive_ip(kSilenceMs).has_value();
    });
  };
  ASSERT_TRUE(can_deliver(*owner, "a"));
  EXPECT_TRUE(can_deliver(*open_replica("b"), "b"));
}

TEST_F(XdpPortTest, FrameForASilentNeighbourIsCountedAsUnresolved) {
  const auto port = open_primary("a", 1);
  port::PortQueue& queue = port->get_queue();
  transmit_frames(queue, inject_frames(queue, "a", kOnLinkServer));
  EXPECT_FALSE(server->receive_ip(kSilenceMs));
  EXPECT_EQ(transmit_frames(queue, inject_frames(queue, "a", kRemoteServer, 5)), 5);
  EXPECT_EQ(queue.get_unresolved_frame_count(), 1);
}

TEST_F(XdpPortTest, KeepsVlanAndQinqTags) {
  run_shell("for name in a-in a-out b-in b-out; do ethtool -K $name rxvlan off; done");
  const port::VlanTags vlan = {port::make_vlan_tag(port::kEtherTypeVlan, 100)};
  for (const port::VlanTags& tags :
       {vlan, port::VlanTags{port::make_vlan_tag(port::kEtherTypeServiceVlan, 10), vlan[0]}}) {
    settings.vlans = {tags};
    const auto port = open_primary("a", 1);
    port::PortQueue& queue = port->get_queue();
    transmit_frames(queue, inject_frames(queue, "a", kRemoteServer, 1, tags));
    EXPECT_EQ(server->receive_ip().value().header.tags, tags);
    const auto replica = open_replica("b");
    EXPECT_FALSE(wait_for_announcement("b", kSilenceMs)) << "the tagged heartbeats do not arrive";
  }
}

TEST_F(XdpPortTest, FilterDropsFramesAndAnnouncementsWithAnExpiredToken) {
  const auto port = open_primary("a", 3);
  port::PortQueue& queue = port->get_queue();
  const std::vector<Frame> frames = inject_frames(queue, "a", kRemoteServer, 3);
  const port::FenceToken token = queue.take_fence_token(get_monotonic_ns());
  const port::MacAddress source =
      port::SourceMac({}, settings, 0).make_address(static_cast<std::uint32_t>(token));
  const ControlFrame announcement =
      build_arp_frame({kBroadcastMac, source}, {true, {2, 0, 0, 0, 0, 1}, kOnLinkServer, {}, kOnLinkServer});
  const ControlSocket socket(read_interface("a-out"), FrameClass::kOther);
  const auto transmit_with_old_token = [&](const Frame& frame) {
    std::ignore = queue.take_fence_token(get_monotonic_ns());  // Passes the queue's own check.
    EXPECT_EQ(queue.transmit({&frame, 1}, token), 1);
  };
  poll_until([] { return false; }, 500);
  transmit_with_old_token(frames[0]);
  transmit_frames(queue, std::span(frames).subspan(1, 1));
  EXPECT_EQ(load_unaligned<iphdr>(server->receive_ip().value().payload.data()).id, 1);
  socket.send(announcement);
  EXPECT_FALSE(server->receive_arp(true, kOnLinkServer, kOnLinkServer, kSilenceMs));

  detach_switch_filter(kGroupId, kNodePorts);
  transmit_with_old_token(frames[2]);
  EXPECT_TRUE(server->receive_ip());
  socket.send(announcement);
  EXPECT_TRUE(server->receive_arp(true, kOnLinkServer, kOnLinkServer));
}

TEST_F(XdpPortTest, WithoutTheFilterTheQueueDropsFramesWhoseTokenExpires) {
  settings.requires_switch_filter = false;
  const auto port = open_primary("a", 3);
  port::PortQueue& queue = port->get_queue();
  const std::vector<Frame> frames = inject_frames(queue, "a", kRemoteServer, 3);
  run_shell("ip link set a-out down");
  const port::FenceToken token = queue.take_fence_token(get_monotonic_ns());
  EXPECT_EQ(queue.transmit({&frames[0], 1}, token), 1);  // It stays in the transmit ring.
  poll_until([] { return false; }, 500);
  run_shell(
      "ip link set a-out up; until bridge link show dev to-a-out | grep -q forwarding; do sleep 0.01; done");
  ASSERT_TRUE(port->wait_for_working_path());
  EXPECT_EQ(queue.transmit({&frames[1], 1}, token), 0);
  queue.wait_for_frames(1);
  transmit_frames(queue, {&frames[2], 1});
  EXPECT_EQ(load_unaligned<iphdr>(server->receive_ip().value().payload.data()).id, 2);
}

TEST_F(XdpPortTest, AGatewayUsesTheFilterWhileItAnswers) {
  settings.requires_switch_filter = false;
  settings.is_switch_filter_optional = true;
  const auto port = open_primary("a", 3);
  port::PortQueue& queue = port->get_queue();
  const auto does_stale_frame_pass = [&] {
    const std::vector<Frame> frames = inject_frames(queue, "a", kRemoteServer, 2);
    const port::FenceToken token = queue.take_fence_token(get_monotonic_ns() - 500 * kMillisecondNs);
    transmit_frames(queue, {&frames[0], 1});
    queue.transmit({&frames[1], 1}, token);
    EXPECT_TRUE(server->receive_ip());
    return server->receive_ip(kSilenceMs).has_value();
  };
  EXPECT_TRUE(poll_until(std::not_fn(does_stale_frame_pass)));
  detach_switch_filter(kGroupId, kNodePorts);
  EXPECT_TRUE(poll_until(does_stale_frame_pass));
  EXPECT_EQ(port->get_fault(), "");
}

TEST_F(XdpPortTest, ANodeTakesNoTokenAfterItsClockHasStopped) {
  const auto port = open_primary("a", 3);
  port->pause();
  detach_switch_filter(kGroupId, {"to-a-in"});
  ControlSocket filter(read_interface("to-a-in"), FrameClass::kProbes);
  const auto get_token = [&] {
    return static_cast<std::uint32_t>(port->get_queue().take_fence_token(get_monotonic_ns()));
  };
  constexpr std::uint32_t kSuspensionTicks = 100'000;
  const std::uint32_t old_token = get_token();
  port->resume();
  EXPECT_TRUE(poll_until([&] {
    const std::optional<port::EthernetFrame> frame = filter.receive();
    if (!frame || load_unaligned<ProbeHeader>(frame->payload.data()).operation != kFenceRequest) return false;
    std::vector<std::uint8_t> payload(frame->payload.begin(), frame->payload.begin() + 32);
    const FenceProbe reply{{kProbeVersion, kFenceReply, kGroupId}, htonl(old_token + kSuspensionTicks)};
    std::ranges::copy(get_object_bytes(reply), payload.begin());
    filter.send(
        build_control_frame({frame->header.source, client->interface.mac, {}, kEtherTypeProbe}, payload));
    return true;
  }));
  EXPECT_TRUE(port->wait_for_fault("suspended"));
  EXPECT_LT(get_token(), old_token + kSuspensionTicks / 2);
  attach_switch_filter(kGroupId, kNodePorts);
  EXPECT_TRUE(port->wait_for_working_path());
}

TEST_F(XdpPortTest, TheRoutedFenceSeesTheTokenOfAFrameThatWaitedForItsNextHop) {
  struct Resolver : port::NextHopResolver {
    [[nodiscard]] std::shared_ptr<const port::RouteTable> get_routes() const override {
      return std::make_shared<port::RouteTable>(port::Routes{{Ipv4Prefix{}, {kGateway}}});
    }
    std::optional<port::MacAddress> resolve_neighbour(const port::NextHop& /*hop*/) override {
      return resolve ? std::optional(resolve()) : std::nullopt;
    }
    [[nodiscard]] std::uint64_t get_version() const override { return resolve ? 2 : 1; }
    port::SourceMac& get_source_mac() override { return source_mac; }

    std::function<port::MacAddress()> resolve;
    port::SourceMac source_mac{{}, {}, 0};
  } resolver;
  const port::XdpDevices devices({read_interface("a-in"), read_interface("a-out")});
  port::EthernetQueue queue(std::make_unique<port::XdpSockets>(devices, 0, 1, port::SocketSettings{}),
                            {&resolver, &resolver});
  std::optional<MonotonicNs> published_ns;
  MonotonicNs token_ns = 0;
  ASSERT_TRUE(poll_until([&] {
    resolver.resolve = {};
    const std::vector<Frame> frames = inject_frames(queue, "a", kRemoteServer);
    token_ns = get_monotonic_ns();
    queue.transmit(frames, queue.take_fence_token(token_ns));
    resolver.resolve = [&] {
      published_ns = queue.get_token_ns();
      return server->interface.mac;
    };
    queue.receive({});
    return published_ns.has_value();
  }));
  EXPECT_EQ(published_ns, token_ns);
}

TEST_F(XdpPortTest, ARoutedNodePrefersItsOldRouterUntilTheFenceOfANewOneIsOpen) {
  run_shell(R"(
    ip address add 198.51.100.9/24 dev a-out
    for host in 2 3; do ip neighbour add 198.51.100.$host dev a-out lladdr 02:00:00:00:00:0$host; done
    ip route add default table 102 via 198.51.100.2)");
  KernelRoutes routes(read_interface("a-out"), 102, {});
  routes.step(kSecondNs);
  run_shell("ip route replace default table 102 nexthop via 198.51.100.2 nexthop via 198.51.100.3");
  for (const auto& [time_ms, expected] :
       {std::pair(1100, kGateway), std::pair(2599, kGateway), std::pair(2600, kOnLinkServer)}) {
    routes.step(convert_ms_to_ns(time_ms));
    EXPECT_EQ(routes.get_routes()->find_next_hop(kRemoteServer, UINT32_MAX), expected) << time_ms;
  }
}

TEST_F(XdpPortTest, ARoutersBgpHasEndedOnlyWithItsLastSession) {
  constexpr std::uint8_t kNotification = 3;
  constexpr std::uint8_t kKeepalive = 4;
  run_shell("ip address add 198.51.100.1/24 dev a-out; ip address add 198.51.100.3/24 dev a-out");
  const port::XdpDevices devices({read_interface("a-in"), read_interface("a-out")});
  const auto has_ended = [&] { return devices.has_bgp_session_ended(kGateway); };
  const auto send_message = [&](Ipv4Address destination, std::uint8_t type) {
    struct {
      iphdr ip;
      tcphdr tcp;
      std::array<std::uint8_t, 20> message;
    } packet{{.ihl = 5,
              .protocol = IPPROTO_TCP,
              .saddr = htonl(kGateway.value),
              .daddr = htonl(destination.value)}};
    packet.tcp.source = htons(179);
    packet.tcp.doff = 5;
    packet.message.fill(0xFF);
    packet.message[18] = type;
    server->socket.send(
        build_control_frame({devices.get_interfaces()[1].mac, server->interface.mac, {}, ETHERTYPE_IP},
                            get_object_bytes(packet)));
  };
  ASSERT_FALSE(has_ended());
  for (const Ipv4Address address : {kOutsideAddress, kOnLinkServer}) send_message(address, kKeepalive);
  send_message(kOnLinkServer, kNotification);
  poll_until([] { return false; }, kSilenceMs);
  EXPECT_FALSE(has_ended());
  EXPECT_TRUE(poll_until([&] {
    for (const Ipv4Address address : {kOutsideAddress, kOnLinkServer}) send_message(address, kNotification);
    return has_ended();
  }));
}

TEST_F(XdpPortTest, ALargePoolProlongsARoutedNodesDrain) {
  const port::XdpDevices devices({read_interface("a-in"), read_interface("a-out")});
  RoutedAttachment attachment(devices, {}, {}, 0, [] { return port::EthernetQueue::kNoTokenNs; });
  const auto is_announcing = [&](Health health, MonotonicNs now_ns) {
    attachment.send_heartbeat(port::create_heartbeat(0, health), now_ns);
    return attachment.get_path_quality().is_announcing_routes;
  };
  attachment.set_announced_prefixes(std::vector<Ipv4Prefix>(16'384));
  EXPECT_TRUE(is_announcing(Health::kHealthy, 10 * kSecondNs));
  EXPECT_TRUE(is_announcing(Health::kWithdrawn, 14 * kSecondNs));
  EXPECT_FALSE(is_announcing(Health::kWithdrawn, 15 * kSecondNs));
}

TEST_F(XdpPortTest, ThousandsOfFramesWaitForTheirNeighbours) {
  constexpr int kBurstCount = 20;
  const auto port = open_primary("a", 1);
  port::PortQueue& queue = port->get_queue();
  std::vector<Frame> frames;
  for (int burst = 0; burst < kBurstCount; ++burst)
    std::ranges::copy(inject_frames(queue, "a", kOnLinkServer, 100), std::back_inserter(frames));
  EXPECT_EQ(transmit_frames(queue, frames), frames.size());
  EXPECT_EQ(queue.get_unresolved_frame_count(), 0);
}

TEST_F(XdpPortTest, NewPortLearnsTheHighestEpochFromTheFilter) {
  open_primary("a", 9);
  EXPECT_EQ(open_port("a")->get_fence_epoch(), 9);
}

TEST_F(XdpPortTest, AGroupWithOtherAddressesHasItsOwnEpochInTheFilter) {
  open_primary("a", 9);
  ASSERT_EQ(open_primary("b", 9)->get_fence_epoch(), 9);
  ++settings.segments[0].addresses[0].value;
  const auto port = open_port("c");
  ASSERT_TRUE(port->wait_for_working_path());
  EXPECT_EQ(port->get_fence_epoch(), 0);
}

TEST_F(XdpPortTest, AMissingFilterIsAPathFaultUnlessItIsOptional) {
  auto port = open_port("a");
  EXPECT_TRUE(port->wait_for_working_path());
  detach_switch_filter(kGroupId, {"to-a-out"});
  EXPECT_TRUE(port->wait_for_fault("no switch filter answers"));
  port->set_state(Health::kHealthy, 1);
  EXPECT_FALSE(receive_announcement(kSilenceMs));
  port.reset();
  settings.requires_switch_filter = false;
  port = open_primary("a", 1);
  transmit_frames(port->get_queue(), inject_frames(port->get_queue(), "a", kRemoteServer));
  EXPECT_EQ(server->receive_ip().value().header.source, read_interface("a-out").mac);
}

TEST_F(XdpPortTest, WakeEndsAWait) { EXPECT_TRUE(can_wake_queue(open_port("a")->get_queue())); }

TEST_F(XdpPortTest, ANewPrimaryTakesTheAddressesWhileTheOldOneStillEmits) {
  const auto old_primary = open_primary("a", 3);
  const auto new_primary = open_replica("b");
  new_primary->set_state(Health::kHealthy, 4);
  EXPECT_TRUE(wait_for_sole_claim("b"));
  port::PortQueue& queue = old_primary->get_queue();
  transmit_frames(queue, inject_frames(queue, "a", kRemoteServer));
  EXPECT_TRUE(server->receive_ip());
}

TEST_F(XdpPortTest, OneReplicaClaimsWithoutAnElectionAndTheResumedPrimaryReclaims) {
  const std::array nodes = {open_primary("a", 3), open_replica("b"), open_replica("c")};
  nodes[0]->pause();
  EXPECT_TRUE(wait_for_sole_claim("b"));
  nodes[0]->resume();
  EXPECT_TRUE(wait_for_sole_claim("a"));
  for (const auto& node : nodes) EXPECT_EQ(node->get_fault(), "");
}

TEST_F(XdpPortTest, TheOwnerKeepsTheAddressesWhenEveryNodeIsWithdrawn) {
  const std::array nodes = {open_primary("a", 3), open_replica("b")};
  nodes[0]->set_state(Health::kWithdrawn, 3);
  ASSERT_TRUE(wait_for_sole_claim("b"));  // Node a may not have yielded by the first announcement.
  nodes[1]->set_state(Health::kWithdrawn);
  EXPECT_TRUE(wait_for_sole_claim("b"));
}

TEST_F(XdpPortTest, APortThatPassesNothingIsAPathFaultOfItsNodeAlone) {
  const std::array nodes = {open_primary("a", 3), open_replica("b"), open_replica("c")};
  run_shell("ip link set to-a-in nomaster");  // The filter on that port still answers.
  EXPECT_TRUE(nodes[0]->wait_for_fault("exchanges no frame"));
  EXPECT_TRUE(wait_for_sole_claim("b"));
  nodes[1]->pause();  // Node c is left with no echo inside.
  EXPECT_TRUE(wait_for_sole_claim("c"));
  EXPECT_EQ(nodes[2]->get_fault(), "");
  run_shell("ip link set to-a-in master bridge-in");
  EXPECT_TRUE(wait_for_sole_claim("a"));
  run_shell("ip link set to-a-in down");
  EXPECT_TRUE(nodes[0]->wait_for_fault("no carrier"));
}

TEST_F(XdpPortTest, ADeadPortIsAPathFaultBesideColdReplicas) {
  const std::array nodes = {open_primary("a", 3), open_port("b"), open_port("c")};
  nodes[0]->add_cold_replica();
  run_shell("ip link set to-a-in nomaster");
  EXPECT_TRUE(nodes[0]->wait_for_fault("exchanges no frame"));
}

TEST_F(XdpPortTest, ANeighbourDecidesWhichOfTwoNodesHasTheFaultyPort) {
  const std::array nodes = {open_primary("a", 3), open_replica("b")};
  run_shell("ip link set to-a-out nomaster");
  EXPECT_TRUE(nodes[0]->wait_for_fault("exchanges no frame"));
  EXPECT_TRUE(wait_for_sole_claim("b"));
  EXPECT_EQ(nodes[1]->get_fault(), "");
}

TEST_F(XdpPortTest, AnArpReplyFromBeforeAFaultDoesNotDelayItsDetection) {
  settings.requires_switch_filter = false;
  const port::Interface interface = read_interface("a-out");
  Segment segment(interface, settings, Side::kOutside, 0, key, {kSystemClock});
  SegmentProber prober(interface, settings, Side::kOutside, 0, 1, key, segment, {kSystemClock});
  ASSERT_TRUE(poll_until([&] {
    segment.step(get_monotonic_ns());
    return segment.get_arp_reply_count() != 0;
  }));
  for (int time_ms = 0; time_ms <= 35; ++time_ms)
    prober.update_fault(true, kMillisecondNs, convert_ms_to_ns(time_ms));
  EXPECT_THAT(std::string(prober.get_fault()), HasSubstr("exchanges no frame"));
}

TEST_F(XdpPortTest, AnyNeighbourThatTheOwnerHasHeardDecidesWhichPortIsFaulty) {
  constexpr Ipv4Address kLiveSubscriber{0x6440000A};
  constexpr Ipv4Address kSilentSubscriber{0x6440000B};
  const std::array nodes = {open_primary("a", 3), open_replica("b")};
  for (const Ipv4Address subscriber : {kLiveSubscriber, kSilentSubscriber}) {
    client->socket.send(
        build_arp_frame({read_interface("a-in").mac, client->interface.mac},
                        {true, client->interface.mac, subscriber, {}, settings.segments[0].addresses[0]}));
  }
  ControlSocket tap(read_interface("b-in"), FrameClass::kProbes);
  for (const Ipv4Address subscriber : {kSilentSubscriber, kLiveSubscriber}) {
    ASSERT_TRUE(poll_until([&] {
      const std::optional<port::EthernetFrame> frame = tap.receive();
      const auto heartbeat = frame ? parse_segment_heartbeat(*frame, kGroupId, key) : std::nullopt;
      return heartbeat && heartbeat->neighbour.address == subscriber;
    }));
  }
  run_shell("ip link set to-a-in nomaster");
  nodes[1]->add_cold_replica();  // It expects an echo even if node a withdraws first.
  const port::MacAddress mac = read_interface("b-in").mac;
  EXPECT_TRUE(client->receive_matching(
      [&](const port::EthernetFrame& frame) {
        const std::optional<ArpPacket> request = parse_arp(frame);
        return request && request->sender_mac == mac && request->target_address == kLiveSubscriber;
      },
      kTimeoutMs));
}

TEST_F(XdpPortTest, AReplacedMemberLeavesTheAddressesToItsReplacement) {
  const auto replaced = open_primary("a", 3);
  replaced->adopt_epoch(3);
  replaced->set_state(Health::kWithdrawn);
  const auto replacement = open_port("b", 1, 0);
  replacement->set_state(Health::kHealthy, 6);
  EXPECT_TRUE(wait_for_sole_claim("b"));
}

TEST_F(XdpPortTest, ThePrimaryTakesACrashedOwnersAddressesWhileTheGatewayIsDeadForAll) {
  const std::array nodes = {open_primary("a", 3), open_port("b")};
  gateway_thread = {};
  for (const auto& node : nodes) ASSERT_TRUE(node->wait_for_fault("does not answer ARP"));
  nodes[0]->pause();
  nodes[1]->set_state(Health::kWithdrawn, 4);
  EXPECT_TRUE(wait_for_sole_claim("b"));
}

TEST_F(XdpPortTest, AStalledArpThreadIsAPathFault) {
  settings.requires_switch_filter = false;
  const port::Interface interface = read_interface("a-in");
  Segment segment(interface, settings, Side::kInside, 0, key, {kSystemClock});
  SegmentProber prober(interface, settings, Side::kInside, 0, 1, key, segment, {kSystemClock});
  for (int time_ms = 0; time_ms < 2000; ++time_ms) {
    if (time_ms <= 1000 || time_ms >= 1800) segment.step(convert_ms_to_ns(time_ms));
    prober.update_fault(false, kMillisecondNs, convert_ms_to_ns(time_ms));
    ASSERT_EQ(prober.get_fault(), time_ms > 1500 && time_ms < 1800 ? "the ARP thread is stalled" : "")
        << time_ms;
  }
}

TEST_F(XdpPortTest, ANodeThatOnlySendsDoesNotTakeTheAddresses) {
  settings.requires_switch_filter = false;
  const std::array nodes = {open_primary("a", 3), open_replica("b"), open_replica("c")};
  nodes[1]->set_peer_primary(0, 3);
  run_shell(R"(
    nft add table bridge faults
    nft add chain bridge faults forward '{ type filter hook forward priority 0; }'
    nft add rule bridge faults forward oifname '{ to-b-in, to-b-out }' drop)");
  EXPECT_TRUE(nodes[1]->wait_for_fault("exchanges no frame"));
  EXPECT_FALSE(wait_for_announcement("b", kSilenceMs));
}

TEST_F(XdpPortTest, AnOwnerThatOnlySendsStopsAnnouncingTheAddresses) {
  settings.requires_switch_filter = false;
  const std::array nodes = {open_primary("a", 3), open_replica("b")};
  nodes[1]->set_state(Health::kHealthy, 4);
  ASSERT_TRUE(wait_for_sole_claim("b"));
  run_shell(R"(
    nft add table bridge faults
    nft add chain bridge faults forward '{ type filter hook forward priority 0; }'
    nft add rule bridge faults forward oifname '{ to-b-in, to-b-out }' drop)");
  EXPECT_TRUE(nodes[1]->wait_for_fault("exchanges no frame"));
  EXPECT_TRUE(wait_for_sole_claim("a"));
  EXPECT_FALSE(wait_for_announcement("b", 2000));
}

TEST_F(XdpPortTest, AGatewayThatHasNeverReceivedAFrameDoesNotAnnounceTheAddresses) {
  settings.requires_switch_filter = false;
  settings.has_other_gateways = true;
  run_shell(R"(
    nft add table bridge faults
    nft add chain bridge faults output '{ type filter hook postrouting priority 0; }'
    nft add rule bridge faults output oifname '{ to-b-in, to-b-out }' drop)");
  const auto gateway = open_port("b");
  gateway->set_state(Health::kHealthy, 3);
  EXPECT_FALSE(wait_for_announcement("b", 1000));
  run_shell("nft delete table bridge faults");
  EXPECT_TRUE(wait_for_sole_claim("b"));
}

TEST_F(XdpPortTest, TheOnlyGatewayThatCanForwardAnnouncesWithoutAnArpReply) {
  settings.requires_switch_filter = false;
  settings.has_other_gateways = true;
  gateway_thread = {};
  const auto gateway = open_port("b");
  gateway->set_state(Health::kHealthy, 3);
  EXPECT_FALSE(wait_for_announcement("b", kSilenceMs));
  gateway->set_only_gateway(true);
  EXPECT_TRUE(wait_for_announcement("b"));
}

TEST_F(XdpPortTest, AGatewayRepeatsItsAnnouncementsWhenItsWithdrawalEnds) {
  settings.has_other_gateways = true;
  const auto gateway = open_primary("a", 3);
  gateway->set_state(Health::kWithdrawn, 3);
  ASSERT_TRUE(poll_until([&] { return !receive_announcement(300); }));
  gateway->set_state(Health::kHealthy, 3);
  // Without a restart, the third interval is 2 s.
  for (int index = 0; index < 4; ++index) ASSERT_TRUE(receive_announcement(1800)) << index;
}

TEST_F(XdpPortTest, EachSourceAddressBelongsToOneNodeAndDiffersFromTheDestination) {
  std::vector<std::pair<char, ControlSocket>> taps;
  for (const char node : {'a', 'b'}) {
    const port::Interface interface { .index = port::find_interface_index(fmt::format("to-{}-out", node)) };
    for (const FrameClass frame_class : {FrameClass::kProbes, FrameClass::kOther})
      taps.emplace_back(node, ControlSocket(interface, frame_class));
  }
  const std::array nodes = {open_primary("a", 3), open_replica("b")};
  for (const auto& node : nodes) node->pause();
  std::map<port::MacAddress, char> senders;
  for (auto& [node, socket] : taps) {
    while (const std::optional<port::EthernetFrame> frame = socket.receive()) {
      EXPECT_NE(frame->header.source, frame->header.destination);
      EXPECT_EQ(senders.emplace(frame->header.source, node).first->second, node);
    }
  }
  EXPECT_GE(senders.size(), 3);
}

TEST_F(XdpPortTest, TheLossOfANodeMovesOnlyItsOwnAddress) {
  settings.segments[1].addresses = {kOutsideAddress, {0xC6336405}, {0xC6336406}};
  const std::array nodes = {open_primary("a", 3), open_replica("b"), open_replica("c")};
  EXPECT_TRUE(wait_for_owners("abc"));
  nodes[1]->pause();
  EXPECT_TRUE(wait_for_owners("acc"));
  nodes[1]->resume();
  nodes[2]->set_state(Health::kDegraded);
  EXPECT_TRUE(wait_for_owners("aba"));
}

TEST_F(XdpPortTest, ThePrimaryClaimsEveryAddressWhileTheNodesSteeringDiffers) {
  settings.segments[1].addresses = {kOutsideAddress, {0xC6336405}, {0xC6336406}};
  const std::array nodes = {open_primary("b", 3), open_replica("c")};
  steering = SteeringMode::kPrimary;
  auto restarted_node = open_replica("a");
  EXPECT_TRUE(wait_for_owners("bbb"));
  restarted_node.reset();
  EXPECT_TRUE(wait_for_owners("cbc"));
}

TEST_F(XdpPortTest, ThePrimaryClaimsEveryAddressWhileTheirOrderDiffers) {
  settings.segments[1].addresses = {kOutsideAddress, {0xC6336405}, {0xC6336406}};
  const std::array nodes = {open_primary("a", 3), open_replica("b")};
  std::swap(settings.segments[1].addresses[1], settings.segments[1].addresses[2]);
  const auto restarted_node = open_replica("c");
  EXPECT_TRUE(wait_for_owners("aaa"));
}

TEST_F(XdpPortTest, IgnoresHeartbeatsWithAnotherKeyAndFenceRepliesWithAnotherNonce) {
  settings.requires_switch_filter = false;
  const auto port = open_primary("a", 1);
  const port::EthernetHeader header{kBroadcastMac, client->interface.mac, {}, kEtherTypeProbe};
  const FenceProbe reply{{kProbeVersion, kFenceReply, kGroupId}, 0, htobe64(9)};
  client->socket.send(build_control_frame(header, get_object_bytes(reply)));
  ControlSocket tap(client->interface, FrameClass::kProbes);
  EXPECT_TRUE(poll_until([&] {
    const std::optional<port::EthernetFrame> frame = tap.receive();
    if (const auto received = frame ? parse_segment_heartbeat(*frame, kGroupId, key) : std::nullopt) {
      for (const auto& [epoch, sender_key] :
           {std::pair(Epoch{8}, peer::generate_shared_key()), std::pair(Epoch{7}, key)}) {
        client->socket.send(
            build_segment_heartbeat(header,
                                    {.header = {kProbeVersion, kSegmentHeartbeat, kGroupId, 1},
                                     .sequences = received->sequences,
                                     .primary_epoch = epoch},
                                    sender_key));
      }
    }
    return port->get_fence_epoch() == 7;
  }));
  EXPECT_FALSE(poll_until([&] { return port->get_fence_epoch() != 7; }, kSilenceMs));
}

TEST_F(XdpPortTest, AReplayedHeartbeatDoesNotKeepADeadNodesAddress) {
  ControlSocket tap(client->interface, FrameClass::kProbes);
  auto primary = open_primary("a", 3);
  auto replica = open_replica("b");
  ControlFrame recording{};
  ASSERT_TRUE(poll_until([&] {
    const std::optional<port::EthernetFrame> frame = tap.receive();
    if (!frame) return false;
    const std::optional<SegmentHeartbeat> heartbeat = parse_segment_heartbeat(*frame, kGroupId, key);
    if (!heartbeat || heartbeat->primary_epoch != 3 || heartbeat->health != Health::kHealthy) return false;
    recording = build_control_frame(frame->header, get_object_bytes(*heartbeat));
    return true;
  }));
  const std::jthread replay_thread = start_background_loop(1, [&] { tap.send(recording); });
  primary.reset();
  EXPECT_TRUE(wait_for_sole_claim("b"));
  replica.reset();
  replica = open_replica("c");  // It has never received the original.
  EXPECT_TRUE(wait_for_sole_claim("c"));
}

TEST_F(XdpPortTest, TheVirtualMacFollowsTheClaimAndTheFilterDropsAStaleOne) {
  const auto is_virtual_mac_at = [](const std::string& node) {
    const std::string command =
        fmt::format("bridge fdb show dev to-{}-out | grep -q ^16:07:00:00:00:00", node);
    return std::system(command.c_str()) == 0;
  };
  const std::array nodes = {open_primary("a", 3), open_replica("b")};
  ASSERT_TRUE(poll_until([&] { return is_virtual_mac_at("a"); }));
  const auto token = static_cast<std::uint32_t>(nodes[0]->get_queue().take_fence_token(get_monotonic_ns()));
  nodes[0]->pause();
  ASSERT_TRUE(poll_until([&] { return is_virtual_mac_at("b"); }));
  server->send_ip({0x16, kGroupId + 1, 0, 0, 0, 0}, kOnLinkPoolAddress, 1);  // Another group's is flooded.
  server->send_ip(kVirtualMac, kOnLinkPoolAddress, 2);
  Frame frame{};
  ASSERT_TRUE(poll_until([&] { return nodes[1]->get_queue().receive({&frame, 1}) == 1; }));
  EXPECT_EQ(load_unaligned<iphdr>(frame.data + ETH_HLEN).id, 2);

  nodes[1]->pause();
  poll_until([] { return false; }, 500);
  const port::MacAddress source = port::SourceMac({}, settings, 0).make_virtual_address(0, token);
  ControlSocket(read_interface("a-out"), FrameClass::kOther)
      .send(build_control_frame({kBroadcastMac, source, {}, kEtherTypeProbe}, {}));
  EXPECT_FALSE(poll_until([&] { return is_virtual_mac_at("a"); }, kSilenceMs));
}

// The paused node does not learn that its claim has moved, so it still takes frames for the virtual MAC.
class FloodedFrameTest : public XdpPortTest {
 protected:
  // How many nodes receive a frame that the switch floods after a takeover.
  int count_receivers() {
    const std::array nodes = {open_primary("a", 3), open_replica("b")};
    const auto is_virtual_mac_at = [](const std::string& node) {
      return std::system(fmt::format("bridge fdb show dev to-{}-out | grep -q ^16:07", node).c_str()) == 0;
    };
    EXPECT_TRUE(poll_until([&] { return is_virtual_mac_at("a"); }));
    nodes[0]->pause();
    EXPECT_TRUE(poll_until([&] { return is_virtual_mac_at("b"); }));
    run_shell("ip link set bridge-out type bridge ageing_time 0");
    server->send_ip(kVirtualMac, kOnLinkPoolAddress, 1);
    for (const char* name : {"a-out", "b-out"})
      server->send_ip(read_interface(name).mac, kOnLinkPoolAddress, 2);
    int receiver_count = 0;
    for (const auto& node : nodes) {
      Frame frame{};
      EXPECT_TRUE(poll_until([&] { return node->get_queue().receive({&frame, 1}) == 1; }));
      const bool has_received = frame.data != nullptr && load_unaligned<iphdr>(frame.data + ETH_HLEN).id == 1;
      EXPECT_TRUE(has_received || node == nodes[0]);
      receiver_count += has_received ? 1 : 0;
    }
    return receiver_count;
  }
};

TEST_F(FloodedFrameTest, TheFilterOnTheRoutersPortGivesItToOneNode) {
  std::vector<std::string> ports = kNodePorts;
  ports.emplace_back("to-host-out");
  attach_switch_filter(kGroupId, ports);
  EXPECT_EQ(count_receivers(), 1);
}

TEST_F(FloodedFrameTest, ExpectedFailureWithoutThatFilterAPausedNodeGetsItToo) {
  const int receiver_count = count_receivers();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(receiver_count, 1), "receiver_count");
}

class VirtualMacOwnerTest : public XdpPortTest {
 protected:
  // Without a group_address, as release 0.5.0 does.
  static void announce(Host& host, std::optional<std::uint32_t> group_address, port::VlanTags tags = {}) {
    VirtualMacAnnouncement announcement{};
    if (group_address) {
      announcement = {{kProbeVersion, kVirtualMacAnnouncement, kGroupId}, {*group_address, *group_address}};
      std::ranges::copy(host.interface.mac, announcement.owner_mac);
    }
    host.socket.send(build_control_frame({kBroadcastMac, kVirtualMac, tags, kEtherTypeProbe},
                                         get_object_bytes(announcement)));
  }
  // The timeout is shorter than an announcement's lifetime.
  bool is_addressed_to(Host& host, const port::MacAddress& mac) {
    return poll_until(
        [&] {
          server->send_ip(kVirtualMac, kOnLinkPoolAddress, 1);
          const auto frame = host.receive_ip(10);
          return frame && frame->header.destination == mac;
        },
        kTimeoutMs);
  }
};

TEST_F(VirtualMacOwnerTest, AnAnnouncementThatTheSwitchDropsMovesNoFrame) {
  Host node("a-out");
  Host other_node("b-out");
  attach_switch_filter(kGroupId, {"to-a-out", "to-b-out", "to-host-out"});
  announce(node, 1);
  run_shell("ip link set to-b-out nomaster");
  announce(other_node, 1);
  EXPECT_TRUE(is_addressed_to(node, node.interface.mac));
}

TEST_F(VirtualMacOwnerTest, APortWithAFilterOfItsOwnTakesTheFramesOver) {
  Host node("a-out");
  Host other_node("b-out");
  attach_switch_filter(kGroupId, {"to-a-out", "to-b-out", "to-host-out"});
  attach_switch_filter(kGroupId, {"to-b-out"});
  announce(node, 1);
  EXPECT_TRUE(is_addressed_to(node, node.interface.mac));
  announce(other_node, 1);
  EXPECT_TRUE(is_addressed_to(other_node, other_node.interface.mac));
}

TEST_F(VirtualMacOwnerTest, TheFilterKeepsAVirtualMacThatAnotherGroupOrAnOlderReleaseAnnounces) {
  Host node("a-out");
  Host other_node("b-out");
  node.socket.enable_promiscuous_mode();
  node.socket.accept_destination(kVirtualMac);
  for (const std::optional<std::uint32_t> other_address :
       {std::optional(2U), std::optional<std::uint32_t>()}) {
    attach_switch_filter(kGroupId, {"to-a-out", "to-b-out", "to-host-out"});
    announce(other_node, 1, {0x88A80005, 0x81000006});
    EXPECT_TRUE(is_addressed_to(other_node, other_node.interface.mac));
    announce(node, 1);
    EXPECT_TRUE(is_addressed_to(node, node.interface.mac));
    announce(other_node, other_address);
    announce(node, 1);
    EXPECT_TRUE(is_addressed_to(node, kVirtualMac));
  }
}

TEST_F(XdpPortTest, ANodeWithoutTheClaimDropsAFloodedFrameForTheVirtualMac) {
  const auto port = open_port("a");
  server->send_ip(kVirtualMac, kOnLinkPoolAddress, 1);
  server->send_ip(read_interface("a-out").mac, kOnLinkPoolAddress, 2);
  Frame frame{};
  ASSERT_TRUE(poll_until([&] { return port->get_queue().receive({&frame, 1}) == 1; }));
  EXPECT_EQ(load_unaligned<iphdr>(frame.data + ETH_HLEN).id, 2);
}

TEST_F(XdpPortTest, AnswersArpForTheCurrentPool) {
  const auto port = open_primary("a", 1);
  port->set_pool({{kOnLinkServer, 32}});
  EXPECT_TRUE(server->receive_arp(true, kOnLinkServer, kOnLinkServer));
  server->send_arp(true, kGateway, kOnLinkPoolAddress);
  EXPECT_FALSE(server->receive_arp(false, kOnLinkPoolAddress, kGateway, kSilenceMs));
}

TEST_F(XdpPortTest, CountsEveryFrameThatOverflowsAReceiveRing) {
  const auto port = open_primary("a", 1);
  const port::MacAddress mac = read_interface("a-in").mac;
  constexpr std::size_t kSentCount = 5000;
  for (std::size_t id = 0; id < kSentCount; ++id) {
    client->send_ip(mac, kRemoteServer, id);
    if (id % 100 == 0) poll_until([] { return false; }, 1);  // The veth's own ring has 256 entries.
  }
  std::array<Frame, 64> frames;
  std::size_t received_count = 0;
  EXPECT_TRUE(poll_until([&] {
    received_count += port->get_queue().receive(frames);
    return received_count + port->get_queue().count_overflow_frames() == kSentCount;
  }));
  EXPECT_LT(received_count, kSentCount);
}

TEST_F(XdpPortTest, AddedQueuesAndARecreatedInterfaceNeedARestart) {
  run_shell("ethtool -L a-in rx 2 tx 2; ethtool -L to-a-in rx 2 tx 2");
  const std::array nodes = {open_port("a"), open_port("b"), open_port("c")};
  run_shell(fmt::format(R"(
    ethtool -L a-in rx 3 tx 3
    ip link delete b-out
    ip link add b-out up address {:02x} numrxqueues 2 numtxqueues 2 type veth)",
                        fmt::join(read_interface("b-out").mac, ":")));
  poll_until([] { return false; }, 300);
  EXPECT_THAT([&] { nodes[0]->refresh_port(); },
              ThrowsMessage<std::runtime_error>(HasSubstr("a-in was re-")));
  EXPECT_THAT([&] { nodes[1]->refresh_port(); },
              ThrowsMessage<std::runtime_error>(HasSubstr("b-out was re-")));
  nodes[2]->refresh_port();
}

TEST_F(XdpPortTest, KernelForwardingStaysDisabledOnTheTrafficInterfacesAlone) {
  const std::string check =
      "test $(sysctl -n net.ipv4.conf.a-in.forwarding net.ipv4.conf.a-out.forwarding "
      "net.ipv4.conf.b-in.forwarding | paste -sd,) = 0,0,1";
  run_shell("sysctl --quiet net.ipv4.ip_forward=1");
  open_port("a");
  run_shell(check);
  const auto port = open_port("a");
  run_shell("sysctl --quiet net.ipv4.ip_forward=0; sysctl --quiet net.ipv4.ip_forward=1");
  poll_until([] { return false; }, 300);
  port->refresh_port();
  run_shell(check);
}

TEST_F(XdpPortTest, TheKernelAnswersNoArpForAnotherInterfacesAddress) {
  run_shell("sysctl --quiet net.ipv4.conf.a-in.arp_ignore=2 net.ipv4.conf.a-out.arp_ignore=0");
  open_port("a");
  run_shell(
      "test $(sysctl -n net.ipv4.conf.a-in.arp_ignore net.ipv4.conf.a-out.arp_ignore | paste -sd,) = 2,1");
}

TEST_F(XdpPortTest, StartUpErrorsSayWhatToChange) {
  // systemd does not restart a node after an InputError.
  const auto expect_error = [&](const std::string& node, std::uint32_t worker_count, const std::string& text,
                                bool is_input_error = true) {
    try {
      open_port(node, worker_count);
      ADD_FAILURE() << "no error with " << text;
    } catch (const std::runtime_error& error) {
      EXPECT_THAT(error.what(), HasSubstr(text));
      EXPECT_EQ(dynamic_cast<const InputError*>(&error) != nullptr, is_input_error) << text;
    }
  };
  expect_error("d", 1, "interface d-in does not exist", false);
  expect_error("a", 3, "ethtool -L a-out combined 3");
  run_shell("ip link set b-in mtu 1400");
  expect_error("b", 1, "ip link set b-in mtu 1500");
  run_shell("ip address add 192.0.2.9/24 dev b-in");
  expect_error("b", 1, "ip -4 address flush dev b-in");
  run_shell("ip link set b-in down");
  expect_error("b", 1, "ip link set b-in up", false);
  const auto port = open_port("a");
  expect_error("a", 1, "stop the process that uses it", false);
  settings.vlans = {{port::make_vlan_tag(port::kEtherTypeVlan, 5)}};
  expect_error("a", 1, "ethtool -K a-in rxvlan off");
}

}  // namespace
}  // namespace ftnat::attach
