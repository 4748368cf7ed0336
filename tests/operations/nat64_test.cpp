// IPv6 subscribers on running nodes: crashes, restarts and the operator's commands.
#include "audit/wall_time.h"
#include "tests/operations/running_group.h"
#include "tests/packet/ipv6_packet_builder.h"

namespace ftnat {
namespace {

using testing::HasSubstr;

constexpr Ipv6Prefix kNat64Prefix{{0x2001'0DB8'0064'0000, 0}, 96};
constexpr std::array<Ipv6Address, 2> kHosts{{{0x2001'0DB8'0100'0A00, 1}, {0x2001'0DB8'0100'0A01, 2}}};
constexpr std::uint16_t kHostPort = 5000;

class OperationsNat64 : public RunningGroup, public testing::WithParamInterface<config::Standby> {
 protected:
  struct Flow {
    Ipv6Address host;
    packet::Protocol protocol;
    Endpoint external;
  };

  // Repeats `bytes`, as a client would, until a frame leaves by the other side with its marker.
  test::ByteVector exchange_frame(const test::ByteVector& bytes, Side side) {
    test::ByteVector output;
    std::size_t poll = 0;
    EXPECT_TRUE(wait_until([&] {
      for (std::size_t index = 0; index < config_.datapath.worker_count; ++index) {
        for (const port::EmittedFrame& emitted : network_->get_link(index).receive()) {
          const Bytes frame(emitted.frame.data, emitted.frame.length);
          if (emitted.frame.side != side && frame.back() == bytes.back())
            output.assign(frame.begin(), frame.end());
        }
      }
      if (!output.empty() || poll++ % 100 != 0) return !output.empty();
      port::OfferedFrame offered{{.length = static_cast<std::uint16_t>(bytes.size()), .side = side}, 0};
      network_->get_link(0).acquire({&offered, 1});
      if (offered.frame.data != nullptr) std::ranges::copy(bytes, offered.frame.data);
      network_->get_link(0).send({&offered, 1});
      return false;
    }));
    return output;
  }

  // One packet each way. The first two of TCP are the SYN and its answer.
  void expect_round_trip(Flow& flow) {
    const bool is_new = flow.external == Endpoint();
    const test::PacketSpec request{.protocol = flow.protocol,
                                   .source = {{}, kHostPort},
                                   .destination = kServer,
                                   .tcp_flags = is_new ? packet::kTcpSyn : packet::kTcpAck,
                                   .sequence = is_new ? 1000U : 1001U,
                                   .acknowledgment = is_new ? 0U : 5001U,
                                   .payload = {++marker_}};
    const Ipv6Address server = embed_ipv4_address(kNat64Prefix, kServer.address);
    const test::ByteVector frame =
        exchange_frame(build_frame(make_ipv6_spec(request, flow.host, server)), Side::kInside);
    ASSERT_FALSE(frame.empty());
    const Endpoint external = read_translation(request, frame).source;
    if (is_new) flow.external = external;
    EXPECT_EQ(external, flow.external);
    test::PacketSpec reply{.protocol = flow.protocol,
                           .source = kServer,
                           .destination = flow.external,
                           .tcp_flags = static_cast<std::uint8_t>(request.tcp_flags | packet::kTcpAck),
                           .sequence = is_new ? 5000U : 5001U,
                           .acknowledgment = 1001,
                           .payload = {++marker_}};
    const test::ByteVector delivered = exchange_frame(build_frame(reply), Side::kOutside);
    reply.destination.port = kHostPort;
    --reply.ttl;
    const test::ByteVector expected = build_frame(make_ipv6_spec(reply, server, flow.host));
    EXPECT_THAT(delivered, testing::ElementsAreArray(expected));
  }

 private:
  std::uint8_t marker_ = 0;
};

TEST_P(OperationsNat64, FlowsSurviveCrashAndRestartAndCommandsNameThePrefix) {
  config_.replication.standby = GetParam();
  start_group();
  config_.nat.nat64 = {.prefix = kNat64Prefix,
                       .inside_prefixes = {parse_ipv6_prefix("2001:db8:100::/40").value()},
                       .subscriber_prefix_length = 56};
  write_config();
  const CommandResult reload = run_command({"reload"});
  ASSERT_EQ(reload.exit_code, 0) << reload.output;
  std::vector<Flow> flows = {{kHosts[0], packet::Protocol::kTcp},
                             {kHosts[0], packet::Protocol::kUdp},
                             {kHosts[1], packet::Protocol::kUdp}};
  const auto expect_round_trips = [&] {
    for (Flow& flow : flows) expect_round_trip(flow);
  };
  expect_round_trips();
  expect_round_trips();
  EXPECT_NE(flows[1].external, flows[2].external);
  const WallTimeMs use_time_ms = get_wall_time_ms();

  const NodeIndex primary = wait_until_protected();
  nodes_[primary]->send_signal(SIGKILL);
  nodes_[primary].reset();
  expect_round_trips();
  start_node(primary);
  wait_until_protected();
  for (const auto& node : nodes_) node->send_signal(SIGTERM);
  for (const auto& node : nodes_) EXPECT_EQ(node->wait_for_exit(kHangTimeoutS * 1000), 0);
  for (NodeIndex index = 0; index < kGroupSize; ++index) start_node(index);
  wait_until_protected();
  expect_round_trips();

  const std::string prefix = "2001:db8:100:a00::/56";
  const nlohmann::json subscriber = run_json_command({"subscriber", to_string(kHosts[1])});
  EXPECT_EQ(subscriber.at("address"), prefix);
  EXPECT_EQ(subscriber.at("hosts"), 2);
  EXPECT_EQ(subscriber.at("connections"), 3);
  EXPECT_GE(subscriber.at("inbound").at("packets"), 3);
  const std::string time = audit::format_wall_time(use_time_ms);
  EXPECT_EQ(run_json_command({"lookup", to_string(flows[2].external), "--at", time})
                .at("holdings")
                .at(0)
                .at("subscriber"),
            prefix);
  EXPECT_EQ(run_json_command({"lookup", "--subscriber", to_string(kHosts[0]), "--at", time})
                .at("holdings")
                .at(0)
                .at("external_address"),
            to_string(flows[0].external.address));
  EXPECT_THAT(run_command({"connections", "--inside", prefix}).output, HasSubstr("Connections: 3"));
  EXPECT_THAT(run_command({"connections", "--inside", "224.0.0.0/4"}).output, HasSubstr("Connections: 0"));
  EXPECT_THAT(run_command({"connections", "--inside", "[2001:db8:100:a01::2]:5000", "--end"}).output,
              testing::AllOf(HasSubstr("[2001:db8:100:a01::2]:5000 "), HasSubstr("Connections ended: 1")));
  EXPECT_THAT(send_datagrams({{kServer, flows[2].external}}, Side::kOutside, 200), testing::IsEmpty());
  EXPECT_THAT(run_command({"connections"}).output, HasSubstr("Connections: 2"));
}

TEST_P(OperationsNat64, AFullTableShowsInTheMetricsAndIsNoInputError) {
  config_.replication.standby = GetParam();
  config_.nat.nat64 = {.prefix = kNat64Prefix,
                       .inside_prefixes = {parse_ipv6_prefix("2001:db8:100::/40").value()},
                       .subscriber_prefix_length = 64,
                       .max_subscribers = 1};
  start_group();
  Flow flow{kHosts[0], packet::Protocol::kUdp};
  expect_round_trip(flow);
  const test::ByteVector bytes =
      build_frame(test::make_ipv6_spec({.source = {{}, kHostPort}, .destination = kServer}, kHosts[1],
                                       embed_ipv4_address(kNat64Prefix, kServer.address)));
  CommandResult result;
  EXPECT_TRUE(wait_until([&] {
    port::OfferedFrame offered{{.length = static_cast<std::uint16_t>(bytes.size()), .side = Side::kInside},
                               0};
    network_->get_link(0).receive();
    network_->get_link(0).acquire({&offered, 1});
    if (offered.frame.data != nullptr) std::ranges::copy(bytes, offered.frame.data);
    network_->get_link(0).send({&offered, 1});
    result = run_command({"subscriber", to_string(kHosts[1])});
    return result.output.find("nat64_table_full") != std::string::npos;
  }));
  EXPECT_EQ(result.exit_code, 1);
  std::string metrics;
  wait_until([&] {
    metrics = run_program({"curl", "--silent", "--noproxy", "*",
                           config_.nodes[wait_until_protected()].metrics_address + "/metrics"})
                  .output;
    return metrics.find("ftnat_nat64") != std::string::npos;
  });
  EXPECT_THAT(metrics, testing::AllOf(HasSubstr("\nftnat_nat64_subscribers 1\n"),
                                      HasSubstr("\nftnat_nat64_max_subscribers 1\n"),
                                      HasSubstr("\nftnat_nat64_max_hosts 4\n")));
}

INSTANTIATE_TEST_SUITE_P(Standbys, OperationsNat64,
                         testing::Values(config::Standby::kHot, config::Standby::kCold), get_standby_name);

}  // namespace
}  // namespace ftnat
