// Two ports and two raw hosts on two bridges, in a network namespace of the test's own.
#include <arpa/inet.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <netinet/if_ether.h>
#include <netinet/ip.h>
#include <sched.h>

#include <thread>

#include "attach/segment/control_frame.h"
#include "attach/segment/control_socket.h"
#include "attach/segment/switch_filter.h"
#include "base/clock.h"
#include "base/errors.h"
#include "base/files.h"
#include "node/port_factory.h"

namespace ftnat::attach {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr int kTimeoutMs = 5000;
constexpr int kSilenceMs = 100;
constexpr std::uint8_t kGroupId = 7;
constexpr Ipv4Address kOutsideAddress{0xC6336401};  // 198.51.100.1
constexpr Ipv4Address kGateway{0xC6336402};
constexpr Ipv4Address kOnLinkServer{0xC6336403};
constexpr Ipv4Address kOnLinkPoolAddress{0xC6336440};
constexpr Ipv4Address kRemoteServer{0xC0000201};  // 192.0.2.1
const std::vector<std::string> kNodePorts = {"to-a-in", "to-a-out", "to-b-in", "to-b-out"};

void run_shell(const std::string& script) {
  ASSERT_EQ(std::system(("set -e; " + script).c_str()), 0) << script;
}

template <class Condition>
bool wait_until(Condition is_met, int timeout_ms = kTimeoutMs) {
  const MonotonicNs deadline = get_monotonic_ns() + convert_ms_to_ns(timeout_ms);
  while (!is_met()) {
    if (get_monotonic_ns() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::microseconds(200));
  }
  return true;
}

port::Interface find_interface(const std::string& name) { return port::inspect_interface(name, {}, 1, 1500); }

// An endpoint that sends and receives raw frames.
struct Host {
  explicit Host(const std::string& name) : interface(find_interface(name)), socket(interface) {}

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
      socket.wait_for_frame(1'000'000);
      const std::optional<port::EthernetFrame> frame = socket.receive();
      if (frame && is_match(*frame)) return frame;
    }
    return std::nullopt;
  }
  std::optional<port::EthernetFrame> receive_ip(int timeout_ms = kTimeoutMs) {
    return receive_matching([](const auto& frame) { return frame.header.ether_type == ETHERTYPE_IP; },
                            timeout_ms);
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

class XdpPortTest : public testing::Test {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "AF_XDP and network namespaces need root";
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
    // Three queues inside and two outside: the counts need not match each other or the worker count.
    run_shell(R"(
      sysctl --quiet --ignore net.bridge.bridge-nf-call-iptables=0  # It drops the test's minimal IP headers.
      for side in in out; do
        queues=2; [ $side = in ] && queues=3
        ip link add bridge-$side up type bridge mcast_snooping 0
        for name in a b host; do
          ip link add $name-$side up numrxqueues $queues numtxqueues $queues type veth \
            peer name to-$name-$side numrxqueues $queues numtxqueues $queues
          ip link set to-$name-$side master bridge-$side up
          ethtool -K to-$name-$side txvlan off tx-vlan-stag-hw-insert off > /dev/null
        done
      done
      until [ $(bridge link | grep -c 'state forwarding') = 6 ]; do sleep 0.01; done)");
    client = std::make_unique<Host>("host-in");
    server = std::make_unique<Host>("host-out");
    attach_switch_filter(kGroupId, kNodePorts);
  }

  // For the later tests of this process.
  void TearDown() override { setns(original_namespace.get(), CLONE_NEWNET); }

  const FileDescriptor original_namespace = open_file("/proc/thread-self/ns/net", O_RDONLY);

  port::TrafficPort open_port(const std::string& node, std::uint32_t worker_count = 1) {
    settings.segments[0].interface = node + "-in";
    settings.segments[1].interface = node + "-out";
    return node::open_xdp_port(settings, nat, worker_count);
  }

  port::TrafficPort open_primary(const std::string& node, Epoch epoch, std::uint32_t worker_count = 1) {
    port::TrafficPort port = open_port(node, worker_count);
    EXPECT_TRUE(wait_until([&] { return port.fence->raise_fence(epoch); }));
    server->send_arp(true, kGateway, kOutsideAddress, settings.vlans[0]);
    EXPECT_EQ(server->receive_arp(false, kOutsideAddress, kGateway, kTimeoutMs, settings.vlans[0]),
              find_interface(node + "-out").mac);
    return port;
  }

  // Sends frames from the client to `node`, and returns them from the queue, ready to leave by the outside.
  std::vector<Frame> inject_frames(port::PortQueue& queue, const std::string& node, Ipv4Address destination,
                                   std::size_t count = 1, port::VlanTags tags = {}) {
    const port::MacAddress mac = find_interface(node + "-in").mac;
    for (std::size_t id = 0; id < count; ++id) client->send_ip(mac, destination, id, tags);
    std::vector<Frame> frames(count);
    std::size_t received_count = 0;
    EXPECT_TRUE(wait_until([&] {
      received_count += queue.receive(std::span(frames).subspan(received_count));
      return received_count == count;
    }));
    frames.resize(received_count);
    for (Frame& frame : frames) EXPECT_EQ(std::exchange(frame.side, Side::kOutside), Side::kInside);
    return frames;
  }

  port::XdpSettings settings{.segments = {{{"", {0x64400001}, {{0x64400000}, 24}},
                                           {"", kOutsideAddress, {{0xC6336400}, 24}, kGateway}}},
                             .group_id = kGroupId};
  nat::NatSettings nat{.external_prefixes = {{kOnLinkPoolAddress, 31}, {{0xCB007100}, 24}}};
  std::unique_ptr<Host> client;
  std::unique_ptr<Host> server;
};

TEST_F(XdpPortTest, ForwardsToTheGatewayFromTheEpochMacAndRecyclesBuffers) {
  const auto port = open_primary("a", 4);
  port::PortQueue& queue = port.queues->get_queue(0);
  constexpr std::size_t kBurstSize = 100;
  for (std::size_t total = 0; total < queue.get_buffer_count() + kBurstSize; total += kBurstSize) {
    ASSERT_EQ(queue.transmit(inject_frames(queue, "a", kRemoteServer, kBurstSize), 4), kBurstSize);
    for (std::size_t id = 0; id < kBurstSize; ++id) {
      const port::EthernetFrame frame = server->receive_ip().value();
      ASSERT_EQ(frame.header.destination, server->interface.mac);
      ASSERT_EQ(frame.header.source, (port::MacAddress{0x0E, kGroupId, 0, 0, 0, 4}));
      ASSERT_EQ(load_unaligned<iphdr>(frame.payload.data()).id, id);
    }
  }
}

TEST_F(XdpPortTest, EveryQueueReachesAWorker) {
  const auto port = open_primary("a", 1, 2);
  const port::MacAddress mac = find_interface("a-in").mac;
  constexpr std::uint32_t kFlowCount = 200;
  for (std::uint32_t flow = 0; flow < kFlowCount; ++flow) {
    const iphdr header{.ihl = 5, .version = 4, .tot_len = htons(20), .ttl = 1, .saddr = flow, .daddr = 1};
    client->socket.send(
        build_control_frame({mac, client->interface.mac, {}, ETHERTYPE_IP}, get_object_bytes(header)));
  }
  std::array<std::size_t, 2> counts{};
  std::array<Frame, 64> frames;
  EXPECT_TRUE(wait_until([&] {
    for (std::size_t worker = 0; worker < 2; ++worker)
      counts.at(worker) += port.queues->get_queue(worker).receive(frames);
    return counts[0] + counts[1] == kFlowCount;
  }));
  EXPECT_THAT(counts, testing::Each(testing::Gt(0)));
}

TEST_F(XdpPortTest, IgnoresFramesForAnotherMac) {
  const auto port = open_primary("a", 1);
  client->send_ip({2, 0, 0, 0, 0, 99}, kRemoteServer, 1);  // Unknown to the bridge, so flooded.
  client->send_ip(kBroadcastMac, kRemoteServer, 2);
  std::array<Frame, 1> frames;
  EXPECT_FALSE(wait_until([&] { return port.queues->get_queue(0).receive(frames) != 0; }, kSilenceMs));
}

TEST_F(XdpPortTest, AnswersArpOnlyWhilePrimary) {
  const auto port = open_port("a");
  const auto request_mac = [&](Ipv4Address address, int timeout_ms) {
    server->send_arp(true, kGateway, address);
    return server->receive_arp(false, address, kGateway, timeout_ms);
  };
  EXPECT_FALSE(request_mac(kOutsideAddress, kSilenceMs));
  ASSERT_TRUE(wait_until([&] { return port.fence->raise_fence(1); }));
  const port::MacAddress mac = find_interface("a-out").mac;
  EXPECT_EQ(server->receive_arp(true, kOutsideAddress, kOutsideAddress), mac);
  EXPECT_EQ(server->receive_arp(true, kOnLinkPoolAddress, kOnLinkPoolAddress), mac);
  EXPECT_EQ(request_mac(kOutsideAddress, kTimeoutMs), mac);
  EXPECT_EQ(request_mac(kOnLinkPoolAddress, kTimeoutMs), mac);
  EXPECT_FALSE(request_mac(kOnLinkServer, kSilenceMs));
  port.steering->withdraw();
  EXPECT_FALSE(request_mac(kOutsideAddress, kSilenceMs));
}

TEST_F(XdpPortTest, FramesWaitInOrderForAnOnLinkNeighbour) {
  const auto port = open_primary("a", 1);
  port::PortQueue& queue = port.queues->get_queue(0);
  const std::vector<Frame> frames = inject_frames(queue, "a", kOnLinkServer, 3);
  EXPECT_EQ(queue.transmit(std::span(frames).first(2), 1), 2);
  ASSERT_TRUE(server->receive_arp(true, kOutsideAddress, kOnLinkServer));
  server->send_arp(true, kOnLinkServer, kOutsideAddress);
  ASSERT_TRUE(server->receive_arp(false, kOutsideAddress, kOnLinkServer));
  EXPECT_EQ(queue.transmit(std::span(frames).last(1), 1), 1);
  for (std::uint16_t id = 0; id < 3; ++id) {
    EXPECT_EQ(load_unaligned<iphdr>(server->receive_ip().value().payload.data()).id, id);
  }
}

TEST_F(XdpPortTest, FrameForASilentNeighbourIsCountedAsRefused) {
  const auto port = open_primary("a", 1);
  port::PortQueue& queue = port.queues->get_queue(0);
  queue.transmit(inject_frames(queue, "a", kOnLinkServer), 1);
  EXPECT_FALSE(server->receive_ip(kSilenceMs));
  EXPECT_EQ(queue.transmit(inject_frames(queue, "a", kRemoteServer, 5), 1), 4);
}

TEST_F(XdpPortTest, KeepsVlanAndQinqTags) {
  run_shell("ethtool -K a-in rxvlan off; ethtool -K a-out rxvlan off");
  const port::VlanTags vlan = {port::make_vlan_tag(port::kEtherTypeVlan, 100)};
  for (const port::VlanTags& tags :
       {vlan, port::VlanTags{port::make_vlan_tag(port::kEtherTypeServiceVlan, 10), vlan[0]}}) {
    settings.vlans = {tags};
    const auto port = open_primary("a", 1);
    port::PortQueue& queue = port.queues->get_queue(0);
    queue.transmit(inject_frames(queue, "a", kRemoteServer, 1, tags), 1);
    EXPECT_EQ(server->receive_ip().value().header.tags, tags);
  }
}

TEST_F(XdpPortTest, FilterDropsTheFramesAndAnnouncementsOfAnOldEpoch) {
  const auto old_port = open_primary("a", 3);
  port::PortQueue& queue = old_port.queues->get_queue(0);
  const std::vector<Frame> frames = inject_frames(queue, "a", kRemoteServer, 2);
  const auto new_port = open_primary("b", 4);
  const ControlSocket old_socket(find_interface("a-out"));
  const ControlFrame old_announcement =
      build_arp_frame({kBroadcastMac, port::make_epoch_mac(kGroupId, 3)},
                      {true, {2, 0, 0, 0, 0, 1}, kOnLinkServer, {}, kOnLinkServer});
  queue.transmit(std::span(frames).first(1), 3);
  EXPECT_FALSE(server->receive_ip(kSilenceMs));
  old_socket.send(old_announcement);
  EXPECT_FALSE(server->receive_arp(true, kOnLinkServer, kOnLinkServer, kSilenceMs));
  EXPECT_FALSE(old_port.fence->raise_fence(3));
  EXPECT_EQ(old_port.fence->get_fence_epoch(), 4);

  detach_switch_filter(kGroupId, kNodePorts);
  queue.transmit(std::span(frames).last(1), 3);
  EXPECT_TRUE(server->receive_ip());
  old_socket.send(old_announcement);
  EXPECT_TRUE(server->receive_arp(true, kOnLinkServer, kOnLinkServer));
}

TEST_F(XdpPortTest, NewPortLearnsTheFenceFromTheFilter) {
  open_primary("a", 9);
  const auto port = open_port("a");
  EXPECT_EQ(port.fence->get_fence_epoch(), 9);
  EXPECT_FALSE(port.fence->raise_fence(6));
  EXPECT_FALSE(port.steering->advertise_next_hop(6));
}

TEST_F(XdpPortTest, FenceIsNotConfirmedWithoutTheFilterUnlessItIsOptional) {
  detach_switch_filter(kGroupId, {"to-a-out"});
  {
    const auto port = open_port("a");
    EXPECT_FALSE(wait_until([&] { return port.fence->raise_fence(1); }, kSilenceMs));
  }
  settings.requires_switch_filter = false;
  EXPECT_TRUE(open_port("a").fence->raise_fence(1));
}

TEST_F(XdpPortTest, SwitchoverSteersTrafficWhileThePrimaryStillEmits) {
  const auto primary = open_primary("a", 3);
  const auto target = open_port("b");
  EXPECT_FALSE(wait_until([&] { return target.steering->advertise_next_hop(3); },
                          kSilenceMs));  // No gateway answer yet.
  EXPECT_EQ(server->receive_arp(true, kOutsideAddress, kOutsideAddress), find_interface("b-out").mac);
  EXPECT_TRUE(wait_until([&] {
    server->send_arp(false, kGateway, {});
    return target.steering->advertise_next_hop(3);
  }));
  port::PortQueue& queue = primary.queues->get_queue(0);
  queue.transmit(inject_frames(queue, "a", kRemoteServer), 3);
  EXPECT_TRUE(server->receive_ip());
  server->send_arp(true, kGateway, kOutsideAddress);  // An answer would steer the traffic back.
  EXPECT_FALSE(server->receive_arp(false, kOutsideAddress, kGateway, kSilenceMs));

  EXPECT_TRUE(primary.fence->raise_fence(3));  // Cancelled.
  EXPECT_EQ(server->receive_arp(true, kOutsideAddress, kOutsideAddress), find_interface("a-out").mac);
}

TEST_F(XdpPortTest, StartUpErrorsSayWhatToChange) {
  const auto expect_error = [&](const std::string& node, std::uint32_t worker_count,
                                const std::string& text) {
    EXPECT_THAT([&] { open_port(node, worker_count); }, ThrowsMessage<InputError>(HasSubstr(text)));
  };
  expect_error("c", 1, "interface c-in does not exist");
  expect_error("a", 3, "ethtool -L a-out combined 3");
  run_shell("ip link set b-in mtu 1400");
  expect_error("b", 1, "ip link set b-in mtu 1500");
  run_shell("ip address add 192.0.2.9/24 dev b-in");
  expect_error("b", 1, "ip -4 address flush dev b-in");
  run_shell("ip link set b-in down");
  try {
    open_port("b");
    ADD_FAILURE() << "the port opened on an interface that is down";
  } catch (const std::runtime_error& error) {
    EXPECT_THAT(error.what(), HasSubstr("ip link set b-in up"));
    EXPECT_EQ(dynamic_cast<const InputError*>(&error), nullptr)
        << "systemd does not restart after exit code 2";
  }
  const auto port = open_port("a");
  expect_error("a", 1, "stop the process that uses it");
  settings.vlans = {{port::make_vlan_tag(port::kEtherTypeVlan, 5)}};
  expect_error("a", 1, "ethtool -K a-in rxvlan off");
}

}  // namespace
}  // namespace ftnat::attach
