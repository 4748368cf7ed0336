#include "attach/segment/vlan_prober.h"

#include <gtest/gtest.h>

#include <deque>
#include <set>

namespace ftnat::attach {
namespace {

// Three probers and a gateway on a switch, in simulated time.
class VlanProberTest : public testing::TestWithParam<std::size_t> {
 protected:
  using NodeSet = std::set<NodeIndex>;

  VlanProberTest() {
    settings_.segments[0].gateway = Ipv4Address{1};
    while (settings_.vlans.size() < GetParam())
      settings_.vlans.push_back({port::make_vlan_tag(port::kEtherTypeVlan, settings_.vlans.size())});
    for (NodeIndex node = 0; node < kGroupSize; ++node) start_node(node);
  }

  static port::MacAddress get_mac(NodeIndex node) { return {2, static_cast<std::uint8_t>(node)}; }

  void start_node(NodeIndex node) {
    probers_[node] = std::make_unique<VlanProber>(
        settings_, Side::kInside, node, get_mac(node), key_, reply_counts_[node],
        [this, node](const ControlFrame& frame, bool is_full_size) {
          frames_.push_back({node, frame, is_full_size});
        },
        [] { return Ipv4Address{}; });
  }

  void deliver_frame(NodeIndex source, const ControlFrame& bytes, bool is_full_size) {
    const port::EthernetFrame frame = port::parse_ethernet(bytes).value();
    const std::size_t vlan_id = frame.header.tags[0] & 0xFFF;
    if (!passes_port_(source, vlan_id, is_full_size)) return;
    broadcast_count_ += frame.header.destination == kBroadcastMac;
    if (parse_arp(frame)) return reply_counts_[source].at(vlan_id).add(has_gateway_);
    for (NodeIndex node = 0; node < kGroupSize; ++node) {
      if (node != source && probers_[node] && passes_port_(node, vlan_id, is_full_size) &&
          (vlan_id == 0 || !are_ports_isolated_) &&
          (frame.header.destination == kBroadcastMac || frame.header.destination == get_mac(node)))
        probers_[node]->handle_frame(frame);
    }
  }

  // Returns the nodes that had a missing VLAN at any time.
  NodeSet run_probers(int duration_ms) {
    NodeSet nodes;
    for (int step = 0; step < duration_ms / 5; ++step) {
      now_ns_ += 5 * kMillisecondNs;
      for (NodeIndex node = 0; node < kGroupSize; ++node) {
        if (!probers_[node]) continue;
        probers_[node]->send_due_probes(now_ns_);
        if (probers_[node]->has_missing_vlan()) nodes.insert(node);
      }
      for (; !frames_.empty(); frames_.pop_front())
        std::apply(std::bind_front(&VlanProberTest::deliver_frame, this), frames_.front());
    }
    return nodes;
  }

  void expect_detection_and_repair(
      const std::function<bool(std::size_t vlan_id, bool is_full_size)>& is_lost) {
    EXPECT_EQ(run_probers(600), NodeSet());
    passes_port_ = [&](NodeIndex node, std::size_t vlan_id, bool is_full_size) {
      return node != 1 || !is_lost(vlan_id, is_full_size);
    };
    EXPECT_EQ(run_probers(850), NodeSet{1});
    for (int index = 0; index < 10; ++index) EXPECT_EQ(run_probers(50), NodeSet{1});
    passes_port_ = [](auto...) { return true; };
    run_probers(250);
    EXPECT_EQ(run_probers(600), NodeSet());
  }

  port::XdpSettings settings_;
  const peer::SharedKey key_ = peer::generate_shared_key();
  std::array<std::array<Counter, port::kMaxVlanCount>, kGroupSize> reply_counts_;
  std::array<std::unique_ptr<VlanProber>, kGroupSize> probers_;
  std::deque<std::tuple<NodeIndex, ControlFrame, bool>> frames_;
  std::function<bool(NodeIndex, std::size_t, bool)> passes_port_ = [](auto...) { return true; };
  bool has_gateway_ = false;
  bool are_ports_isolated_ = false;
  std::size_t broadcast_count_ = 0;
  MonotonicNs now_ns_ = 0;
};

TEST_P(VlanProberTest, BlamesOnlyThePortThatLacksAVlan) {
  expect_detection_and_repair([](std::size_t vlan_id, bool) { return vlan_id == GetParam() - 1; });
  expect_detection_and_repair([](std::size_t vlan_id, bool) { return vlan_id == 0; });
  expect_detection_and_repair([](std::size_t vlan_id, bool) { return vlan_id != 0; });
}

TEST_P(VlanProberTest, FindsAnMtuWithoutRoomForTheTag) {
  has_gateway_ = true;
  expect_detection_and_repair(
      [](std::size_t vlan_id, bool is_full_size) { return vlan_id != 0 && is_full_size; });
}

TEST_P(VlanProberTest, TheGatewayDecidesBetweenTwoNodes) {
  probers_[2].reset();
  has_gateway_ = true;
  expect_detection_and_repair([](std::size_t vlan_id, bool) { return vlan_id == GetParam() - 1; });
}

TEST_P(VlanProberTest, NoNodeIsBlamedWithoutEvidence) {
  EXPECT_EQ(run_probers(600), NodeSet());
  probers_[2].reset();
  EXPECT_EQ(run_probers(1000), NodeSet());
  passes_port_ = [](NodeIndex node, std::size_t vlan_id, bool) { return node != 1 || vlan_id != 1; };
  EXPECT_EQ(run_probers(1000), NodeSet());
  passes_port_ = [](NodeIndex, std::size_t vlan_id, bool) { return vlan_id != 1; };
  start_node(2);
  EXPECT_EQ(run_probers(1000), NodeSet());
  std::ranges::reverse(settings_.vlans);
  start_node(0);
  EXPECT_EQ(run_probers(1000), NodeSet());
}

TEST_P(VlanProberTest, IsolatedPortsAreNotImpairedAndSendFewBroadcasts) {
  has_gateway_ = are_ports_isolated_ = true;
  EXPECT_EQ(run_probers(1000), NodeSet());
  constexpr int kDurationS = 30;  // Every VLAN has its turn, whichever the random first round selects.
  for (int second = 0; second < kDurationS; ++second) {
    broadcast_count_ = 0;
    EXPECT_EQ(run_probers(1000), NodeSet());
    EXPECT_LE(broadcast_count_, 20 * kGroupSize) << "second " << second;
  }
}

INSTANTIATE_TEST_SUITE_P(, VlanProberTest, testing::Values(2, port::kMaxVlanCount));

}  // namespace
}  // namespace ftnat::attach
