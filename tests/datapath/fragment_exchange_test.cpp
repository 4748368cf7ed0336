// Fragments of one datagram on three nodes, step by step. The nodes share the rows and the log.
#include <gtest/gtest.h>

#include "nat/policy/policy_change.h"
#include "tests/base/manual_clock.h"
#include "tests/datapath/worker_node.h"
#include "tests/packet/packet_builder.h"
#include "tests/port/memory_port.h"

namespace ftnat::datapath {
namespace {

class FragmentExchangeTest : public testing::Test {
 protected:
  static constexpr Ipv4Address kFirstSubscriber{0x64400000};
  static constexpr Endpoint kServer{{0xC0000201}, 4500};
  static constexpr Endpoint kOtherServer{{0xC0000202}, 4500};
  static constexpr std::size_t kFragmentCount = 3;
  static constexpr std::size_t kFragmentBytes = 16;
  static constexpr MonotonicNs kReportTimeoutNs =
      convert_ms_to_ns(nat::FragmentCache::kReportTimeoutMs.get_value());

  FragmentExchangeTest() {
    const auto policy = nat::derive_policy(
        state_, {.inside_prefixes = {{kFirstSubscriber, 28}}, .external_prefixes = {{{0xCB007101}, 32}}}, {});
    sequencer_.open_batch(1);
    nat::append_policy(state_, sequencer_, log_, header_, policy, nat::encode_policy(policy->get_data()));
    nodes_[0].controller.set_writable_epoch(3);
    nodes_[0].controller.set_durable_batch(kMaxBatchIndex);
    run_nodes();
    for (std::uint32_t subscriber = 0; subscriber < externals_.size(); ++subscriber) {
      for (const Endpoint server : {kServer, kOtherServer}) {
        get_queue(0).add_input(
            {test::build_frame({.source = get_inside(subscriber), .destination = server})});
        run_nodes();
        externals_[subscriber] = test::read_translation({}, take_output().at(0)).source;
      }
    }
  }

  static Endpoint get_inside(std::uint32_t subscriber) {
    return {{kFirstSubscriber.value + subscriber}, 4500};
  }
  static test::ByteVector build_fragment(const test::PacketSpec& spec, std::size_t index) {
    return test::build_fragment_frame(spec, index * kFragmentBytes, (index + 1) * kFragmentBytes);
  }
  // Each call has a payload of its own.
  test::PacketSpec create_inbound(std::uint32_t subscriber, std::uint16_t identification = 1,
                                  bool has_checksum = false) {
    return {.source = kServer,
            .destination = externals_[subscriber],
            .identification = identification,
            .has_udp_checksum = has_checksum,
            .payload = test::ByteVector(kFragmentCount * kFragmentBytes - 8, ++payload_byte_)};
  }
  static std::vector<test::ByteVector> build_output(test::PacketSpec translated) {
    --translated.ttl;
    std::vector frames = {build_fragment(translated, 0), build_fragment(translated, 1),
                          build_fragment(translated, 2)};
    std::ranges::sort(frames);
    return frames;
  }
  static std::vector<test::ByteVector> build_output(const test::PacketSpec& spec, std::uint32_t subscriber) {
    return build_output(spec.with(&test::PacketSpec::destination, get_inside(subscriber)));
  }

  MemoryQueue& get_queue(NodeIndex node) { return ports_[node].get_queue(0); }
  void add_fragment(NodeIndex node, const test::PacketSpec& spec, std::size_t index,
                    Side side = Side::kOutside) {
    get_queue(node).add_input({build_fragment(spec, index), side});
  }
  void add_datagram(const test::PacketSpec& spec, std::array<NodeIndex, kFragmentCount> nodes,
                    Side side = Side::kOutside) {
    for (std::size_t index = kFragmentCount; index-- > 0;) add_fragment(nodes[index], spec, index, side);
  }
  // Of all nodes, sorted.
  std::vector<test::ByteVector> take_output() {
    std::vector<test::ByteVector> frames;
    for (MemoryPort& port : ports_) {
      for (TestFrame& frame : port.get_queue(0).take_output()) frames.push_back(std::move(frame.bytes));
    }
    std::ranges::sort(frames);
    return frames;
  }

  void run_nodes(MonotonicNs duration_ns = 4 * kMillisecondNs) {
    for (const MonotonicNs end_ns = clock_.now_ns + duration_ns; clock_.now_ns < end_ns;
         clock_.now_ns += 250 * kMicrosecondNs) {
      if (sequencer_.has_records()) FTNAT_ASSERT(sequencer_.seal_batch(header_, log_));
      for (test::WorkerNode& node : nodes_) run_node(node);
    }
  }
  void run_node(test::WorkerNode& node) {
    node.commit_batches(log_.get_last_batch());
    node.renew_lease();
    if (node.self == node_without_lease_) node.controller.set_read_barrier(std::nullopt);
    node.run_until_idle();
    nodes_[0].receive_requests(node);
    if (!delivers_reports_) return;
    for (const auto& [peer, reports] : std::exchange(node.network.fragment_reports, {})) {
      nodes_[peer].relay.handle_fragment_reports(node.self, reports);
      report_count_ += reports.size() / sizeof(nat::FragmentReport);
    }
  }
  test::WorkerNode create_node(NodeIndex node) {
    return {node, state_, sequencer_, log_, ports_[node], clock_};
  }

  const log::BatchHeader header_{.position = {3, 0}};
  nat::NatState state_{{.max_connections = 1000}, 1};
  log::BatchLog log_{std::size_t{16} << 20};
  log::Sequencer sequencer_{1, std::size_t{512} << 10};
  std::array<MemoryPort, kGroupSize> ports_;
  ManualClock clock_;
  std::array<test::WorkerNode, kGroupSize> nodes_{create_node(0), create_node(1), create_node(2)};
  std::array<Endpoint, 2> externals_;
  std::uint8_t payload_byte_ = 0;
  bool delivers_reports_ = true;
  std::optional<NodeIndex> node_without_lease_;
  std::size_t report_count_ = 0;  // One report counts once for each peer.
};

TEST_F(FragmentExchangeTest, AReportWaitsForSpaceInTheConnection) {
  const test::PacketSpec spec = create_inbound(0);
  nodes_[0].network.is_full = true;
  add_datagram(spec, {0, 1, 2});
  run_nodes();
  nodes_[0].network.is_full = false;
  run_nodes();
  EXPECT_EQ(take_output(), build_output(spec, 0));
}

// The datagrams have one identification and no checksum, so a leftover on any node would splice two.
TEST_F(FragmentExchangeTest, EveryPlacementAndOrderIsDeliveredAndLeavesNothingBehind) {
  std::uint32_t subscriber = 0;
  for (const MonotonicNs gap_ns : {MonotonicNs{0}, 2 * kMillisecondNs}) {
    for (NodeIndex placement = 0; placement < 27; ++placement) {
      const std::array<NodeIndex, kFragmentCount> nodes = {placement % 3, placement / 3 % 3, placement / 9};
      std::array<std::size_t, kFragmentCount> order = {0, 1, 2};
      do {
        const test::PacketSpec spec = create_inbound(subscriber ^= 1);
        for (const std::size_t index : order) {
          add_fragment(nodes[index], spec, index);
          run_nodes(gap_ns);
        }
        run_nodes();
        ASSERT_EQ(take_output(), build_output(spec, subscriber)) << "placement " << placement;
      } while (std::ranges::next_permutation(order).found);
    }
  }
}

TEST_F(FragmentExchangeTest, OutboundFragmentsLeaveWithOneIdentification) {
  test::PacketSpec spec = create_inbound(0, 1, true);
  spec.source = get_inside(0);
  spec.destination = kServer;
  add_datagram(spec, {1, 2, 0}, Side::kInside);
  run_nodes();
  const auto frames = take_output();
  spec.source = externals_[0];
  spec.identification = test::read_be(frames.at(0), 18, 2);
  EXPECT_NE(spec.identification, 1);
  EXPECT_EQ(frames, build_output(spec));
}

TEST_F(FragmentExchangeTest, NothingIsSentForADatagramOnOneNodeOrARefusedOne) {
  add_datagram(create_inbound(0), {1, 1, 1});
  test::PacketSpec unsolicited = create_inbound(0, 2);
  unsolicited.destination.port ^= 1;
  add_datagram(unsolicited, {0, 1, 2});
  run_nodes();
  EXPECT_EQ(take_output().size(), kFragmentCount);
  EXPECT_EQ(report_count_, 0U);
}

TEST_F(FragmentExchangeTest, ANodeWithoutALeaseWaitsForOne) {
  const test::PacketSpec spec = create_inbound(0);
  add_datagram(spec, {0, 1, 1});
  run_nodes(FragmentExchange::kReportDelayNs / 2);
  node_without_lease_ = 1;
  run_nodes();
  EXPECT_TRUE(get_queue(1).get_output().empty());
  node_without_lease_.reset();
  run_nodes();
  EXPECT_EQ(take_output(), build_output(spec, 0));
}

TEST_F(FragmentExchangeTest, ALateReportDoesNotRouteTheNextDatagram) {
  for (const bool has_checksum : {false, true}) {
    delivers_reports_ = false;
    add_datagram(create_inbound(0, has_checksum ? 1 : 2, has_checksum), {0, 1, 1});
    run_nodes();
    EXPECT_EQ(take_output().size(), 1U);
    const test::PacketSpec next = create_inbound(1, has_checksum ? 1 : 2, has_checksum);
    add_datagram(next, {2, 1, 1});
    run_nodes();
    delivers_reports_ = true;
    run_nodes();
    if (has_checksum) {
      EXPECT_EQ(take_output(), build_output(next, 1));
    } else {
      EXPECT_EQ(take_output().size(), 1U);
    }
  }
}

TEST_F(FragmentExchangeTest, AReportTimesOutInTransitAndInTheCache) {
  for (const bool is_delayed : {false, true}) {
    delivers_reports_ = !is_delayed;
    add_fragment(0, create_inbound(0, is_delayed ? 1 : 2), 0);
    run_nodes(kReportTimeoutNs + 4 * kMillisecondNs);
    take_output();
    delivers_reports_ = true;
    const test::PacketSpec next = create_inbound(1, is_delayed ? 1 : 2);
    add_datagram(next, {2, 1, 1});
    run_nodes();
    EXPECT_EQ(take_output(), build_output(next, 1));
  }
}

TEST_F(FragmentExchangeTest, SlowFragmentsPassOnAnyNodes) {
  for (NodeIndex placement = 0; placement < 9; ++placement) {
    const test::PacketSpec spec = create_inbound(0, placement, placement % 2 == 0);
    const std::array<NodeIndex, kFragmentCount> nodes = {0, placement % 3, placement / 3};
    for (std::size_t index = 0; index < kFragmentCount; ++index) {
      add_fragment(nodes[index], spec, index);
      run_nodes(3 * kReportTimeoutNs);
    }
    EXPECT_EQ(take_output(), build_output(spec, 0)) << "placement " << placement;
  }
}

TEST_F(FragmentExchangeTest, AReportIsNotLateByAGroupTimeFromBeforeAnOutage) {
  const test::PacketSpec spec = create_inbound(0);
  delivers_reports_ = false;
  add_datagram(spec, {0, 1, 1});
  run_nodes();
  nodes_[1].controller.set_read_barrier(group::ReadBarrier{clock_.now_ns - 300 * kMillisecondNs,
                                                           nodes_[1].group_clock.get_time_ns(clock_.now_ns)});
  nodes_[1].relay.handle_fragment_reports(0,
                                          std::exchange(nodes_[0].network.fragment_reports, {}).at(0).second);
  nodes_[1].run_until_idle();
  run_nodes();
  EXPECT_EQ(take_output(), build_output(spec, 0));
}

TEST_F(FragmentExchangeTest, ATerminationEndsTheCachedRoutesOfItsConnection) {
  const std::array specs = {create_inbound(0, 1), create_inbound(0, 2), create_inbound(1, 3)};
  for (const test::PacketSpec& spec : specs) add_fragment(0, spec, 0);
  run_nodes();
  EXPECT_EQ(take_output().size(), specs.size());
  nodes_[0].worker.get_server().get_executor().execute(
      {.type = nat::RecordType::kTermination,
       .subscriber = 0,
       .input = {packet::make_flow_key(get_inside(0), kServer, packet::Protocol::kUdp, Side::kInside)},
       .time_ms = nodes_[0].group_clock.get_time(clock_.now_ns)});
  run_nodes(2 * kReportTimeoutNs);
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    for (const std::size_t index : {1, 2}) add_fragment(node, specs[node], index);
  }
  run_nodes(2 * kReportTimeoutNs);
  EXPECT_EQ(get_queue(2).take_output().size(), 2U);
  EXPECT_TRUE(take_output().empty());
}

TEST_F(FragmentExchangeTest, NoPacketOvertakesOneThatWaitsForBuffers) {
  get_queue(1).max_allocation_count = 1;
  const test::PacketSpec inbound = create_inbound(0);
  add_datagram(inbound, {1, 1, 1});
  get_queue(1).add_input({test::build_frame(inbound), Side::kOutside});
  for (const Side side : {Side::kOutside, Side::kInside}) {
    run_nodes();
    const std::vector<TestFrame> frames = get_queue(1).take_output();
    ASSERT_EQ(frames.size(), side == Side::kOutside ? 4U : 3U);
    EXPECT_FALSE(packet::is_ip_fragment(&frames.back().bytes[packet::kEthernetHeaderBytes]));
    for (const std::size_t payload_bytes : {1600, 8}) {
      get_queue(1).add_input({test::build_frame(
          {.source = get_inside(0), .destination = kServer, .payload = test::make_payload(payload_bytes)})});
    }
  }
}

TEST_F(FragmentExchangeTest, CachedFragmentsAndOversizedPacketsWaitForBuffers) {
  constexpr std::uint16_t kDatagramCount = 500;
  get_queue(1).max_allocation_count = 127;
  delivers_reports_ = false;
  for (std::uint16_t count = 0; count < kDatagramCount; ++count)
    add_datagram(create_inbound(0, count), {0, 1, 1});
  run_nodes(20 * kMillisecondNs);
  delivers_reports_ = true;
  run_nodes();
  EXPECT_EQ(take_output().size(), kDatagramCount * kFragmentCount);

  for (std::uint16_t count = 0; count < kDatagramCount; ++count) {
    get_queue(1).add_input({test::build_frame(
        {.source = get_inside(0), .destination = kServer, .payload = test::make_payload(1600)})});
  }
  run_nodes();
  EXPECT_EQ(take_output().size(), kDatagramCount * 2U);
}

TEST_F(FragmentExchangeTest, AFloodOfFirstFragmentsSendsBoundedReportsAndStarvesNoOtherSender) {
  for (std::uint16_t count = 0; count < 12'000; ++count)
    add_fragment(0, create_inbound(0, count).with(&test::PacketSpec::source, kOtherServer), 0);
  run_nodes();
  EXPECT_EQ(take_output().size(), 12'000U);
  EXPECT_EQ(report_count_ / 2, FragmentExchange::kMaxReportsPerInterval / 2);
  const test::PacketSpec spec = create_inbound(1);
  add_datagram(spec, {0, 1, 2});
  run_nodes();
  EXPECT_EQ(take_output(), build_output(spec, 1));
}

TEST_F(FragmentExchangeTest, AReportWithASubscriberOutOfRangeIsIgnored) {
  delivers_reports_ = false;
  add_datagram(create_inbound(0), {0, 1, 1});
  run_nodes();
  auto report = load_unaligned<nat::FragmentReport>(nodes_[0].network.fragment_reports.at(0).second.data());
  for (const std::uint32_t subscriber : {16, 15}) {
    report.inbound.subscriber = subscriber;
    nodes_[1].relay.handle_fragment_reports(0, get_object_bytes(report));
    run_nodes();
    EXPECT_EQ(get_queue(1).get_output().size(), subscriber == 15 ? 2U : 0U);
  }
}

}  // namespace
}  // namespace ftnat::datapath
