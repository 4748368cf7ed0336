// The steady packets of IPv6 hosts through one worker (datapath/ipv6_group.h).
#include <gtest/gtest.h>

#include "nat/policy/policy_change.h"
#include "nat/translate/ipv6_route.h"
#include "tests/base/manual_clock.h"
#include "tests/datapath/worker_node.h"
#include "tests/packet/ipv6_packet_builder.h"
#include "tests/port/memory_port.h"

namespace ftnat::datapath {
namespace {

using packet::DropReason;
using test::PacketSpec;

class Ipv6Worker : public testing::Test {
 protected:
  static constexpr std::uint64_t kFirstHostBits = 0x2001'0DB8'0100'0000;

  struct Flow {
    std::optional<Ipv6Address> host;
    PacketSpec outbound;  // With a host, the source's address is unused.
    Endpoint external;
  };

  Ipv6Worker() {
    sequencer_.open_batch(1);
    node_.controller.set_durable_batch(kMaxBatchIndex);
    const auto policy = nat::derive_policy(state_, settings_, {});
    nat::append_policy(state_, sequencer_, log_, header_, policy, nat::encode_policy(policy->get_data()));
    node_.commit_batches(log_.get_last_batch());
    node_.controller.set_writable_epoch(3);
    run_burst({});
  }

  std::vector<TestFrame> run_burst(const std::vector<TestFrame>& frames) {
    for (const TestFrame& frame : frames) queue_.add_input(frame);
    for (int round = 0; round < 4; ++round) {
      ++clock_.now_ns;
      node_.renew_lease();
      node_.run_until_idle();
      if (sequencer_.seal_batch(header_, log_)) node_.commit_batches(log_.get_last_batch());
    }
    return queue_.take_output();
  }
  [[nodiscard]] Ipv6Address embed_address(Ipv4Address address) const {
    return embed_ipv4_address(settings_.nat64.prefix, address);
  }
  [[nodiscard]] TestFrame build_outbound(const Flow& flow, const PacketSpec& spec) const {
    if (!flow.host) return {test::build_frame(spec)};
    return {
        test::build_frame(test::make_ipv6_spec(spec, *flow.host, embed_address(spec.destination.address)))};
  }
  static PacketSpec make_reply(const Flow& flow, PacketSpec spec) {
    spec.source = std::exchange(spec.destination, flow.external);
    return spec;
  }

  Flow open_flow(std::optional<Ipv6Address> host, packet::Protocol protocol, std::uint16_t port) {
    Flow flow{host,
              {.protocol = protocol, .source = {{0x64400001}, port}, .destination = {{0xC0000201}, 443}}};
    const test::ByteVector opening = run_burst({build_outbound(flow, flow.outbound)}).at(0).bytes;
    flow.external = {{test::read_be(opening, 26, 4)},
                     static_cast<std::uint16_t>(test::read_be(opening, 34, 2))};
    PacketSpec& spec = flow.outbound;
    spec.acknowledgment = spec.sequence + 1;
    spec.tcp_flags = packet::kTcpSyn | packet::kTcpAck;
    run_burst({{test::build_frame(make_reply(flow, spec)), Side::kOutside}});
    ++spec.sequence;
    spec.tcp_flags = packet::kTcpAck;
    spec.payload = test::make_payload(20);
    run_burst({build_outbound(flow, spec)});
    return flow;
  }
  Flow open_udp_flow() { return open_flow(Ipv6Address{kFirstHostBits, 1}, packet::Protocol::kUdp, 1000); }

  // `output` tells the identification, which the translator generates.
  [[nodiscard]] TestFrame predict_output(const Flow& flow, PacketSpec spec, Side side,
                                         const TestFrame& output) const {
    --spec.ttl;
    if (side == Side::kInside) {
      spec.source = flow.external;
      if (flow.host) {
        spec.identification = test::read_be(output.bytes, spec.get_ip_offset() + 4, 2);
        spec.dont_fragment = output.bytes.size() - spec.get_ip_offset() > 1260;
      }
      return {test::build_frame(spec), Side::kOutside};
    }
    std::swap(spec.source, spec.destination);
    if (!flow.host) return {test::build_frame(spec)};
    spec.has_udp_checksum = true;
    return {test::build_frame(test::make_ipv6_spec(spec, embed_address(spec.source.address), *flow.host))};
  }
  [[nodiscard]] std::uint64_t count_drops(DropReason reason) const {
    return node_.workers.get_statistics().drop_counts[static_cast<std::size_t>(reason)];
  }
  // Changes the row as replay would, but leaves the index and the connections as a reader has seen them.
  void replace_host(const Flow& flow, Ipv6Address address, BatchIndex batch) {
    const std::uint32_t slot = state_.bindings.find_host(*flow.host);
    nat::HostRow row = state_.bindings.hosts.load(slot).row;
    row.address = address;
    state_.bindings.hosts.restore(slot, row, batch);
  }
  // What leaves in the step that receives `frame`, without an answer of the primary.
  std::size_t count_steady_output(const TestFrame& frame) {
    node_.controller.set_writable_epoch(0);
    queue_.add_input(frame);
    node_.run_step();
    return queue_.take_output().size();
  }

  nat::NatSettings settings_{.inside_prefixes = {{{0x64400000}, 24}},
                             .external_prefixes = {{{0xCB007100}, 30}},
                             .nat64 = {.prefix = {{0x2001'0DB8'0064'0000, 0}, 48},
                                       .inside_prefixes = {{{kFirstHostBits, 0}, 40}},
                                       .max_subscribers = 64}};
  const log::BatchHeader header_{.position = {3, 0}};
  nat::NatState state_{{.max_connections = 1000}, 1};
  log::BatchLog log_{std::size_t{16} << 20};
  log::Sequencer sequencer_{1, std::size_t{512} << 10};
  MemoryPort port_;
  MemoryQueue& queue_ = port_.get_queue(0);
  ManualClock clock_;
  test::WorkerNode node_{0, state_, sequencer_, log_, port_, clock_};
};

TEST_F(Ipv6Worker, TranslatesMixedBurstsInTheirOrder) {
  std::mt19937 random(1);
  std::vector<Flow> flows;
  for (std::uint16_t index = 0; index < 60; ++index) {
    const Ipv6Address host{kFirstHostBits + index % 7, index};
    flows.push_back(open_flow(index % 3 == 0 ? std::nullopt : std::optional(host),
                              index % 2 == 0 ? packet::Protocol::kTcp : packet::Protocol::kUdp,
                              index % 3 == 0 ? 1000 + index : 1000));
  }
  for (const std::size_t size : {1, 7, 63, 64, 65, 130, 256, 256, 256}) {
    std::vector<std::pair<const Flow*, PacketSpec>> packets;
    std::vector<TestFrame> frames;
    while (frames.size() < size) {
      const Flow& flow = flows[random() % flows.size()];
      PacketSpec spec = flow.outbound;
      spec.ttl = 2 + random() % 254;
      spec.type_of_service = random();
      spec.dont_fragment = true;
      spec.payload = test::make_payload(random() % 4 == 0 ? random() % 16 : random() % 1441);
      spec.vlan_ether_types.resize(random() % 4 == 0 ? 1 + random() % 2 : 0, 0x8100);
      const bool is_inbound = random() % 2 == 0;
      spec.has_udp_checksum = !is_inbound || random() % 8 != 0;
      frames.push_back(is_inbound ? TestFrame{test::build_frame(make_reply(flow, spec)), Side::kOutside}
                                  : build_outbound(flow, spec));
      packets.emplace_back(&flow, spec);
    }
    const std::vector<TestFrame> output = run_burst(frames);
    ASSERT_EQ(output.size(), size);
    for (std::size_t index = 0; index < size; ++index) {
      const auto& [flow, spec] = packets[index];
      ASSERT_EQ(output[index], predict_output(*flow, spec, frames[index].side, output[index]))
          << "frame " << index << " of " << size;
    }
  }
}

TEST_F(Ipv6Worker, RefusesWhatTheGeneralPathRefuses) {
  const Flow flow = open_udp_flow();
  const PacketSpec& spec = flow.outbound;
  const auto expect_drop = [&](const TestFrame& frame, DropReason reason) {
    const std::uint64_t previous_count = count_drops(reason);
    run_burst({frame});
    EXPECT_EQ(count_drops(reason), previous_count + 1) << packet::get_name(reason);
  };
  const auto change_byte = [&](std::size_t offset, std::uint8_t mask) {
    TestFrame frame = build_outbound(flow, spec);
    frame.bytes.at(packet::kEthernetHeaderBytes + offset) ^= mask;
    return frame;
  };
  expect_drop(build_outbound(flow, spec.with(&PacketSpec::ttl, 1)), DropReason::kTtlExpired);
  expect_drop(build_outbound(flow, spec.with(&PacketSpec::has_udp_checksum, false)), DropReason::kMalformed);
  expect_drop(build_outbound(flow, spec.with(&PacketSpec::payload, test::make_payload(1473))),
              DropReason::kTooBig);
  TestFrame short_segment = build_outbound(flow, spec.with(&PacketSpec::payload, test::ByteVector()));
  short_segment.bytes.at(packet::kEthernetHeaderBytes + packet::kIpv6NextHeaderOffset) = 6;
  expect_drop(short_segment, DropReason::kMalformed);
  expect_drop(change_byte(0, 0x20), DropReason::kMalformed);
  expect_drop(change_byte(packet::kIpv6PayloadLengthOffset + 1, 1), DropReason::kMalformed);
  expect_drop(change_byte(packet::kIpv6DestinationOffset + 5, 1), DropReason::kIpv6);
  expect_drop({build_outbound(flow, spec).bytes, Side::kOutside}, DropReason::kIpv6);
  const Endpoint host_id = {nat::get_host_id(state_.bindings.find_host(*flow.host)), spec.source.port};
  expect_drop({test::build_frame(spec.with(&PacketSpec::source, host_id))}, DropReason::kSourceNotInside);
  const PacketSpec long_reply = make_reply(flow, spec).with(&PacketSpec::payload, test::make_payload(1453));
  expect_drop({test::build_frame(long_reply.with(&PacketSpec::dont_fragment, true)), Side::kOutside},
              DropReason::kTooBig);
  EXPECT_EQ(run_burst({{test::build_frame(long_reply), Side::kOutside}}).size(), 2U) << "fragments";
}

TEST_F(Ipv6Worker, APacketFollowsTheHeldOnesOfItsFlow) {
  const Flow flow = open_flow(Ipv6Address{kFirstHostBits, 1}, packet::Protocol::kTcp, 1000);
  const PacketSpec fin = flow.outbound.with(&PacketSpec::tcp_flags, packet::kTcpFin | packet::kTcpAck);
  EXPECT_EQ(count_steady_output(build_outbound(flow, flow.outbound)), 1U);
  EXPECT_EQ(count_steady_output(build_outbound(flow, fin)), 0U);
  EXPECT_EQ(count_steady_output(build_outbound(flow, flow.outbound)), 0U);
}

TEST_F(Ipv6Worker, AnOutboundPacketDoesNotPassByAnotherHostsConnection) {
  const Flow flow = open_udp_flow();
  EXPECT_EQ(count_steady_output(build_outbound(flow, flow.outbound)), 1U);
  replace_host(flow, {kFirstHostBits + 1, 1}, log_.get_last_batch());
  EXPECT_EQ(count_steady_output(build_outbound(flow, flow.outbound)), 0U);
}

TEST_F(Ipv6Worker, AnInboundPacketDoesNotReachALaterHostOfTheSlot) {
  const Flow flow = open_udp_flow();
  const TestFrame reply{test::build_frame(make_reply(flow, flow.outbound)), Side::kOutside};
  EXPECT_EQ(count_steady_output(reply), 1U);
  replace_host(flow, {kFirstHostBits + 1, 1}, log_.get_last_batch() + 1);
  EXPECT_EQ(count_steady_output(reply), 0U);
}

}  // namespace
}  // namespace ftnat::datapath
