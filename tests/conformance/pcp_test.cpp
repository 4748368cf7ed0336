// The Port Control Protocol (RFC 6887).
#include <gtest/gtest-spi.h>

#include <random>

#include "nat/policy/policy_change.h"
#include "nat/translate/pcp_server.h"
#include "tests/conformance/fixture.h"
#include "tests/packet/pcp_builder.h"

namespace ftnat::test {
namespace {

constexpr std::uint32_t kNotAuthorized = 2;
constexpr std::uint32_t kMalformedRequest = 3;
constexpr std::uint32_t kUnsupportedOption = 5;
constexpr std::uint32_t kMalformedOption = 6;
constexpr std::uint32_t kNoResources = 8;
constexpr std::uint32_t kUserExceededQuota = 10;
constexpr std::uint32_t kCannotProvideExternal = 11;
constexpr std::uint32_t kNoResponse = 256;

class Pcp : public Stateful {
 protected:
  Pcp() { settings.pcp = true; }

  // Checks the response's headers and checksums, and leaves its message in `response`.
  PcpReply exchange_message(const PacketSpec& request) {
    take_over();
    send_frame(build_frame(request), Side::kInside);
    if (result.frames.empty()) return {.result = kNoResponse};
    EXPECT_EQ(result.frames.size(), 1);
    const auto& frame = result.frames[0];
    EXPECT_EQ(frame.side, Side::kInside);
    const Bytes bytes = Bytes(frame.bytes).first(14 + read_be(frame.bytes, 16, 2));
    response.assign(bytes.begin() + kUdpPayloadOffset, bytes.end());
    const ByteVector expected = build_frame({.source = request.destination,
                                             .destination = request.source,
                                             .identification = 0,
                                             .dont_fragment = true,
                                             .payload = response});
    EXPECT_TRUE(std::ranges::equal(bytes.subspan(12), Bytes(expected).subspan(12)));
    EXPECT_EQ(std::pair(response[0], response[1]),
              std::pair(std::uint8_t{2}, std::uint8_t(request.payload[1] | 0x80)));
    EXPECT_EQ(response.size() % 4, 0);
    const PcpReply reply = read_pcp_reply(bytes);
    EXPECT_EQ(result.drops.size(), reply.result == 0 ? 0 : 1);
    return reply;
  }
  PcpReply send_request(const PcpSpec& spec) { return exchange_message(make_pcp_request(spec)); }
  Endpoint map_port(const PcpSpec& spec) {
    const PcpReply reply = send_request(spec);
    EXPECT_EQ(reply.result, 0);
    return reply.external;
  }
  // From a remote endpoint that no earlier call had.
  std::string send_inbound(Endpoint external, packet::Protocol protocol = packet::Protocol::kUdp) {
    return send(make_request(protocol, {kServer.address, ++remote_port_}, external));
  }
  void pass_time(double seconds) {
    advance_seconds(seconds);
    get_nat().advance_time(get_time());
  }

  ByteVector response;

 private:
  std::uint16_t remote_port_ = 2000;
};
FTNAT_INSTANTIATE_STATEFUL(Pcp);

TEST_P(Pcp, AMappingAdmitsAnyHostToItsPortAlone) {
  for (const packet::Protocol protocol : {packet::Protocol::kTcp, packet::Protocol::kUdp}) {
    const PcpReply reply = send_request({kSubscriberA, protocol});
    EXPECT_EQ(std::tuple(reply.result, reply.lifetime_s, reply.last_nonce_byte, reply.inside_port),
              std::tuple(0, 600, 1, kSubscriberA.port));
    EXPECT_EQ(send_inbound(reply.external, protocol), "pass");
    EXPECT_EQ(received.destination, kSubscriberA);
    EXPECT_EQ(deliver(make_reply(received)).source, reply.external);
    EXPECT_EQ(deliver(make_request(protocol, kSubscriberA, kOtherServer)).source, reply.external);
    EXPECT_EQ(deliver(make_request(protocol, kSubscriberB, reply.external)).destination, kSubscriberA);
    const Endpoint other = deliver(make_request(protocol, {kSubscriberA.address, 5}, kServer)).source;
    EXPECT_EQ(send_inbound(other, protocol), "unsolicited");
  }
}

TEST_P(Pcp, AMappingIsAuditedWithItsBlock) {
  const Endpoint external = map_port({kSubscriberA});
  EXPECT_TRUE(std::ranges::any_of(get_events(), [&](const nat::NatEvent& event) {
    return event.kind == nat::NatEventKind::kPortsAllocated && event.inside_address == kSubscriberA.address &&
           event.external_address == external.address && event.first_port <= external.port &&
           external.port <= event.last_port;
  }));
}

TEST_P(Pcp, AMappingSharesThePortOfConnectionsAndOutlivesThem) {
  const Endpoint external = deliver(make_udp(kSubscriberA, kServer)).source;
  EXPECT_EQ(map_port({kSubscriberA}), external);
  pass_time(599);
  EXPECT_EQ(send_inbound(external), "pass");
  const PacketSpec outbound = make_reply(received);
  pass_time(6);
  EXPECT_EQ(send_inbound(external), "unsolicited");
  EXPECT_EQ(deliver(outbound).source, external);
  pass_time(400);
  EXPECT_EQ(get_state().slots.get_used_count(), 0);
}

TEST_P(Pcp, OnlyItsNonceRenewsShortensOrDeletesAMapping) {
  const Endpoint external = map_port({kSubscriberA});
  pass_time(500);
  for (const std::uint32_t lifetime_s : {600, 0}) {
    const PcpReply reply =
        send_request({.inside = kSubscriberA, .lifetime_s = lifetime_s, .last_nonce_byte = 2});
    EXPECT_EQ(std::pair(reply.result, reply.lifetime_s), std::pair(kNotAuthorized, 102U));
  }
  EXPECT_EQ(send_request({.inside = kSubscriberA, .lifetime_s = UINT32_MAX}).lifetime_s, 7200);
  pass_time(7000);
  EXPECT_EQ(send_inbound(external), "pass");
  EXPECT_EQ(send_request({.inside = kSubscriberA, .lifetime_s = 1}).lifetime_s, 120);
  pass_time(126);
  EXPECT_EQ(send_inbound(external), "unsolicited");

  EXPECT_EQ(map_port({.inside = kSubscriberA, .last_nonce_byte = 2}),
            external);  // The connection kept the port.
  for (int count = 0; count < 2; ++count) {
    const PcpReply reply = send_request({.inside = kSubscriberA, .lifetime_s = 0, .last_nonce_byte = 2});
    EXPECT_EQ(std::tuple(reply.result, reply.lifetime_s, reply.external), std::tuple(0, 0, Endpoint{}));
    EXPECT_EQ(send_inbound(external), "unsolicited");
  }
  EXPECT_EQ(map_port({.inside = kSubscriberA, .last_nonce_byte = 3}), external);
  EXPECT_EQ(send_inbound(external), "pass");
}

TEST_P(Pcp, NoPacketPassesByTheMappingsOwnRow) {
  for (const packet::Protocol protocol : {packet::Protocol::kTcp, packet::Protocol::kUdp}) {
    const Endpoint external = map_port({kSubscriberA, protocol});
    EXPECT_EQ(send(make_request(protocol, {}, external)), "unsolicited");
    EXPECT_EQ(send(make_request(protocol, kSubscriberA, {})), "invalid_destination");
    EXPECT_EQ(send(make_icmp_error(kRouter, 3, 3, make_request(protocol, external, {}))), "icmp_no_state");
    EXPECT_EQ(send_inbound(external, protocol), "pass");
  }
}

TEST_P(Pcp, NeitherTheResponseNorAnInboundPacketPrecedesTheDisks) {
  start_nat();
  nat::Executor& executor = get_nat().get_executor();
  const auto request_mapping = [&](std::uint32_t lifetime_s) {
    const packet::PcpRequest message{.opcode = packet::PcpOpcode::kMap,
                                     .lifetime_s = lifetime_s,
                                     .protocol = packet::Protocol::kUdp,
                                     .internal_port = kSubscriberA.port};
    return nat::decide_pcp_route(
        executor, {nat::make_pcp_input(message, kSubscriberA.address), {}, nat::RouteRequest::kMayCreate},
        get_time());
  };
  for (const std::uint16_t lifetime_s : {600, 900, 0}) {
    executor.set_durable_batch(get_nat().get_log().get_last_batch());
    const nat::Route waiting = request_mapping(lifetime_s);
    EXPECT_EQ(waiting.drop_reason, packet::DropReason::kDiskWait);
    EXPECT_FALSE(waiting.pcp);
    const packet::FlowKey key =
        packet::make_flow_key(kSubscriberA, {}, packet::Protocol::kUdp, Side::kInside);
    const Endpoint external = get_state().find_connection(key).version.row.get_local_endpoint(Side::kOutside);
    const packet::FlowKey inbound_key =
        packet::make_flow_key(external, {kServer.address, lifetime_s}, key.protocol, Side::kOutside);
    EXPECT_EQ(executor.process({inbound_key}, get_time(), /*may_create=*/true).drop_reason,
              lifetime_s == 0 ? packet::DropReason::kUnsolicited : packet::DropReason::kDiskWait);
    get_nat().seal_batch();
    std::vector<std::uint8_t> disk_batch;
    EXPECT_TRUE(nat::append_disk_batch(get_nat().get_log().get_batch(waiting.required_batch), disk_batch));
    executor.set_durable_batch(waiting.required_batch);
    const nat::Route route = request_mapping(lifetime_s);
    ASSERT_TRUE(route.pcp);
    EXPECT_EQ(std::pair(route.pcp->result, route.pcp->lifetime_s),
              std::pair(packet::PcpResult::kSuccess, lifetime_s));
  }
}

TEST_P(Pcp, ARepeatedDeletionWaitsForTheDisksAlsoAfterItsRowIsRemoved) {
  start_nat();
  nat::Executor& executor = get_nat().get_executor();
  const auto request_mapping = [&](std::uint32_t lifetime_s) {
    const packet::PcpRequest message{.opcode = packet::PcpOpcode::kMap,
                                     .lifetime_s = lifetime_s,
                                     .protocol = packet::Protocol::kUdp,
                                     .internal_port = kSubscriberA.port};
    return nat::decide_pcp_route(
        executor, {nat::make_pcp_input(message, kSubscriberA.address), {}, nat::RouteRequest::kMayCreate},
        get_time());
  };
  const auto delete_mapping = [&] { return request_mapping(0); };
  request_mapping(600);
  ASSERT_EQ(get_state().slots.get_used_count(), 1);
  get_nat().seal_batch();
  executor.set_durable_batch(get_nat().get_log().get_last_batch());
  const BatchIndex deletion_batch = delete_mapping().required_batch;
  pass_time(3);
  ASSERT_EQ(get_state().slots.get_used_count(), 0);
  const nat::Route repeated = delete_mapping();
  EXPECT_EQ(repeated.drop_reason, packet::DropReason::kDiskWait);
  EXPECT_GE(repeated.required_batch, deletion_batch);
  executor.set_durable_batch(repeated.required_batch);
  EXPECT_TRUE(delete_mapping().pcp);
}

TEST_P(Pcp, TheEpochRestartsOnlyWithARecovery) {
  PacketSpec announce = make_pcp_request({kSubscriberA});
  announce.payload.resize(24);
  announce.payload[1] = 0;
  start_nat();
  pass_time(100);
  const PcpReply reply = exchange_message(announce);
  EXPECT_EQ(std::tuple(reply.result, reply.lifetime_s, reply.epoch_s, response.size()),
            std::tuple(0, 0, 100, 24));
  get_nat().start_recovery_quarantine();
  pass_time(7.5);
  settings.max_ports_per_subscriber = 100;
  reload_settings();
  EXPECT_EQ(exchange_message(announce).epoch_s, 7);
}

TEST_P(Pcp, ARequestDoesNotRefreshAConnectionFromBeforePcpWasEnabled) {
  settings.pcp = false;
  EXPECT_EQ(send(make_pcp_request({kSubscriberA})), "pass");
  settings.pcp = true;
  reload_settings();
  pass_time(40);  // Until an eighth of the timeout has passed, the steady path forwards the request.
  EXPECT_EQ(send_inbound(map_port({kSubscriberA})), "pass");
}

TEST_P(Pcp, TheClassDecidesAndAReloadChangesIt) {
  settings.pcp = false;
  EXPECT_EQ(send(make_pcp_request({{kSubscriberA.address}}).with(&PacketSpec::source, kSubscriberA)), "pass");
  nat::SubscriberClass keys = make_class(settings);
  keys.name = "gamers";
  keys.subscribers = {{kSubscriberA.address, 32}};
  keys.pcp = true;
  settings.classes = {keys};
  settings.pcp_address = kRouter;
  reload_settings();
  const auto make_own_request = [](Endpoint inside) {
    return make_pcp_request({inside}).with(&PacketSpec::destination, Endpoint{kRouter, kPcpServer.port});
  };
  const Endpoint external = exchange_message(make_own_request(kSubscriberA)).external;
  EXPECT_EQ(exchange_message(make_own_request(kSubscriberB)).result, kNotAuthorized);
  EXPECT_EQ(exchange_message(make_own_request({kOtherServer})).result, kNoResponse);
  EXPECT_EQ(send_inbound(external), "pass");
  settings.classes[0].pcp = false;
  reload_settings();
  EXPECT_EQ(send_inbound(external), "unsolicited");
}

TEST_P(Pcp, RulesAndQuotasApply) {
  settings.max_ports_per_subscriber = 1;
  settings.max_connection_rate_per_subscriber = 2;
  const Endpoint external = map_port({kSubscriberA});
  const PcpReply reply = send_request({{kSubscriberA.address, 7}});
  EXPECT_EQ(std::pair(reply.result, reply.lifetime_s), std::pair(kUserExceededQuota, 30U));
  map_port({.inside = kSubscriberA, .lifetime_s = 700});
  EXPECT_EQ(send_request({.inside = kSubscriberA, .lifetime_s = 800}).result, kUserExceededQuota);
  settings.firewall_rules = {{.protocol = packet::Protocol::kUdp}};
  reload_settings();
  EXPECT_EQ(send_inbound(external), "firewall_denied");
  EXPECT_EQ(send_request({.inside = kSubscriberB, .remote = kServer}).result, kNotAuthorized);
}

TEST_P(Pcp, ADrainingAddressRenewsNothing) {
  const Endpoint external = map_port({kSubscriberA});
  settings.external_prefixes = {make_prefix("198.51.100.1/32")};
  reload_settings();
  pass_time(300);
  EXPECT_EQ(send_request({kSubscriberA}).result, kNoResources);
  EXPECT_EQ(send_inbound(external), "pass");
  pass_time(345);
  EXPECT_EQ(map_port({kSubscriberA}).address, make_address("198.51.100.1"));
}

TEST_P(Pcp, AStaticMappingIsReportedAndStays) {
  const Endpoint external{kFirstExternal, 80};
  settings.static_mappings = {{packet::Protocol::kUdp, kSubscriberA, external}};
  EXPECT_EQ(map_port({kSubscriberA}), external);
  EXPECT_EQ(send_request({.inside = kSubscriberA, .lifetime_s = 0}).result, kNotAuthorized);
  EXPECT_EQ(send_inbound(external), "pass");
}

TEST_P(Pcp, PeerOpensOneConnectionAndKeepsItAlive) {
  for (const packet::Protocol protocol : {packet::Protocol::kTcp, packet::Protocol::kUdp}) {
    const PcpSpec peer{.inside = kSubscriberA, .protocol = protocol, .lifetime_s = 10'000, .remote = kServer};
    const Endpoint external = map_port(peer);
    EXPECT_EQ(send_inbound(external, protocol), "unsolicited");
    const PacketSpec request = make_request(protocol, kSubscriberA, kServer);
    const PacketSpec sent = deliver(request);
    EXPECT_EQ(sent.source, external);
    const PacketSpec reply = make_reply(sent);
    deliver(reply);
    deliver(make_next_segment(request, packet::kTcpAck, reply));
    const std::uint32_t timeout_s = protocol == packet::Protocol::kTcp ? 7440 : 300;
    for (int count = 0; count < 3; ++count) {
      pass_time(timeout_s - 1);
      EXPECT_GE(send_request(peer).lifetime_s, timeout_s);
    }
    pass_time(timeout_s - 1);
    // It shortens nothing, and tells what remains.
    EXPECT_EQ(send_request({.inside = kSubscriberA, .protocol = protocol, .lifetime_s = 0, .remote = kServer})
                  .lifetime_s,
              timeout_s / 8 + 1);
    deliver(make_next_segment(reply, packet::kTcpAck, request));
  }
}

TEST_P(Pcp, PeerRefreshesATcpConnectionBeforeItsHandshake) {
  const PcpSpec peer{.inside = kSubscriberA, .protocol = packet::Protocol::kTcp, .remote = kServer};
  for (int count = 0; count < 3; ++count) {
    EXPECT_GE(send_request(peer).lifetime_s, 240);
    pass_time(135);
  }
}

TEST_P(Pcp, ASynToAMappedPortProlongsAClosedConnectionForItsAnswer) {
  const PacketSpec syn =
      make_request(packet::Protocol::kTcp, kServer, map_port({kSubscriberA, packet::Protocol::kTcp}));
  deliver(make_reply(deliver(syn)).with(&PacketSpec::tcp_flags, packet::kTcpRst | packet::kTcpAck));
  pass_time(settings.timeouts.tcp_closed_ms / 1000.0 * 1.125 - 0.05);
  const PacketSpec syn_ack = make_reply(deliver(syn.with(&PacketSpec::sequence, syn.sequence + 9'000'000)));
  pass_time(0.1);
  EXPECT_EQ(send(syn_ack), "pass");
}

TEST_P(Pcp, ARequestWithAWrongIpChecksumIsNotExecuted) {
  const PacketSpec request = make_pcp_request({kSubscriberA});
  ByteVector frame = build_frame(request);
  frame[request.get_ip_offset() + 1] ^= 0x40;  // The type of service.
  send_frame(frame, Side::kInside);
  EXPECT_TRUE(result.frames.empty());
  EXPECT_EQ(get_state().slots.get_used_count(), 0);
}

TEST_P(Pcp, PeerAdmitsTheRemoteHostsFirstPacket) {
  for (const packet::Protocol protocol : {packet::Protocol::kTcp, packet::Protocol::kUdp}) {
    const Endpoint external = map_port({.inside = kSubscriberA, .protocol = protocol, .remote = kServer});
    const PacketSpec request = make_request(protocol, kServer, external);
    const PacketSpec reply = make_reply(deliver(request));
    deliver(reply);
    deliver(make_next_segment(request, packet::kTcpAck, reply));
    EXPECT_GE(send_request({.inside = kSubscriberA, .protocol = protocol, .remote = kServer}).lifetime_s,
              protocol == packet::Protocol::kTcp ? 7440 : 300);
  }
}

TEST_P(Pcp, PeerFollowsASuggestionOrFails) {
  const Endpoint external = map_port({kSubscriberA});
  const Endpoint other{external.address, static_cast<std::uint16_t>(external.port ^ 1)};
  EXPECT_EQ(send_request({.inside = kSubscriberA, .remote = kServer, .suggested = other}).result,
            kCannotProvideExternal);
  EXPECT_EQ(get_state().slots.get_used_count(), 1);
  EXPECT_EQ(map_port({.inside = kSubscriberA, .remote = kServer, .suggested = external}), external);
  EXPECT_EQ(send_request({.inside = kSubscriberB, .remote = external}).result, kNotAuthorized);
}

// RFC 6887, section 11.3.
TEST_P(Pcp, ANonceMismatchInTheLastSecondHasAShortErrorLifetime) {
  map_port({kSubscriberA});
  pass_time(601.5);
  const PcpReply reply = send_request({.inside = kSubscriberA, .last_nonce_byte = 2});
  EXPECT_EQ(std::pair(reply.result, reply.lifetime_s), std::pair(kNotAuthorized, 1U));
}

// Section 12.3.
TEST_P(Pcp, PeerIgnoresTheSuggestionForAnExistingConnection) {
  const Endpoint external = deliver(make_udp(kSubscriberA, kServer)).source;
  const PcpSpec peer{.inside = kSubscriberA,
                     .remote = kServer,
                     .suggested = {external.address, static_cast<std::uint16_t>(external.port ^ 1)}};
  EXPECT_EQ(map_port(peer), external);
  advance_seconds(400);  // The connection has expired, but its row remains.
  EXPECT_EQ(send_request(peer).result, kCannotProvideExternal);
}

// Section 12.3.
TEST_P(Pcp, APeerWithAnotherNonceIsNotAuthorizedUntilTheConnectionEnds) {
  const Endpoint external = map_port({.inside = kSubscriberA, .remote = kServer});
  const PcpSpec other{.inside = kSubscriberA, .last_nonce_byte = 2, .remote = kServer};
  const PcpReply reply = send_request(other);
  EXPECT_EQ(std::pair(reply.result, reply.lifetime_s), std::pair(kNotAuthorized, 337U));
  EXPECT_EQ(map_port({.inside = kSubscriberA, .remote = kServer}), external);
  advance_seconds(338);
  EXPECT_EQ(send_request(other).result, 0U);
}

TEST_P(Pcp, ExpectedFailureAtLevelZeroAPeerWithAnotherNonceSucceeds) {
  layout.format_level = 0;
  map_port({.inside = kSubscriberA, .remote = kServer});
  const PcpReply reply = send_request({.inside = kSubscriberA, .last_nonce_byte = 2, .remote = kServer});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(reply.result, kNotAuthorized), "kNotAuthorized");
}

// The endpoints' handshake preceded the PEER, so the row has not seen their window scale.
TEST_P(Pcp, ExpectedFailureAConnectionThatAPeerOpensInMidStreamHasTheSmallestWindow) {
  const Endpoint external =
      map_port({.inside = kSubscriberA, .protocol = packet::Protocol::kTcp, .remote = kServer});
  const PacketSpec syn = make_request(packet::Protocol::kTcp, kSubscriberA, kServer);
  const PacketSpec syn_ack = make_reply(syn.with(&PacketSpec::source, external));
  const PacketSpec inbound = make_next_segment(syn_ack, packet::kTcpAck, syn);
  for (int round = 0; round < 2; ++round) {
    deliver(make_next_segment(syn, packet::kTcpAck, syn_ack));
    deliver(inbound);
  }
  const std::string verdict = send(inbound.with(&PacketSpec::sequence, inbound.sequence + (8 << 20)));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(verdict, "pass"), "tcp_out_of_window");
}

TEST_P(Pcp, TheFirstPeerOfAnExistingConnectionSetsItsNonce) {
  const Endpoint external = deliver(make_udp(kSubscriberA, kServer)).source;
  EXPECT_EQ(map_port({.inside = kSubscriberA, .last_nonce_byte = 2, .remote = kServer}), external);
  EXPECT_EQ(send_request({.inside = kSubscriberA, .remote = kServer}).result, kNotAuthorized);
}

// Sections 11.3 and 12.1.
TEST_P(Pcp, ASuggestedIpv6AddressFailsAPeerButNoMap) {
  const auto send_ipv6_suggestion = [&](std::optional<Endpoint> remote) {
    PacketSpec request = make_pcp_request({.inside = kSubscriberA, .remote = remote});
    request.payload[44] = 0x20;
    return exchange_message(request).result;
  };
  EXPECT_EQ(send_ipv6_suggestion(kServer), kCannotProvideExternal);
  EXPECT_EQ(get_state().slots.get_used_count(), 0);
  EXPECT_EQ(send_ipv6_suggestion(std::nullopt), 0);
  EXPECT_EQ(send_ipv6_suggestion(kServer), kCannotProvideExternal);
}

// Section 15.1.
TEST_P(Pcp, DeletingAnUnsupportedMappingSucceedsAndChangesNothing) {
  const Endpoint external = map_port({kSubscriberA});
  for (const auto& [protocol, port] : {std::pair<packet::Protocol, std::uint16_t>{packet::Protocol::kNone, 0},
                                       {packet::Protocol::kUdp, 0},
                                       {packet::Protocol::kGre, kSubscriberA.port}}) {
    const PcpReply reply =
        send_request({.inside = {kSubscriberA.address, port}, .protocol = protocol, .lifetime_s = 0});
    EXPECT_EQ(std::tuple(reply.result, reply.lifetime_s, reply.inside_port, response[36]),
              std::tuple(0, 0, port, static_cast<std::uint8_t>(protocol)));
  }
  EXPECT_EQ(
      send_request({.inside = kSubscriberA, .protocol = packet::Protocol::kNone, .lifetime_s = 0}).result,
      kMalformedRequest);
  EXPECT_EQ(send_inbound(external), "pass");
}

// Section 15.1.
TEST_P(Pcp, ADeletionsResponseCopiesTheSuggestion) {
  map_port({kSubscriberA});
  PacketSpec request = make_pcp_request({.inside = kSubscriberA, .lifetime_s = 0});
  std::fill(request.payload.begin() + 44, request.payload.end(), 0);  // The IPv6 address "::".
  EXPECT_EQ(exchange_message(request).result, 0);
  EXPECT_TRUE(std::ranges::equal(Bytes(response).subspan(24), Bytes(request.payload).subspan(24)));
}

// Sections 7.3 and 12.1.
TEST_P(Pcp, OptionsAreParsedBeforeTheyAreProcessed) {
  const auto send_options = [&](std::optional<Endpoint> remote, const ByteVector& options) {
    PacketSpec request = make_pcp_request({.inside = kSubscriberA, .remote = remote});
    append_bytes(request.payload, options);
    return exchange_message(request).result;
  };
  EXPECT_EQ(send_options(std::nullopt, {100, 0, 0, 0, 200, 0, 0, 1}), kMalformedOption);
  EXPECT_EQ(send_options(kServer, {2, 0, 0, 0}), kMalformedRequest);  // PREFER_FAILURE.
  EXPECT_EQ(send_options(kServer, {100, 0, 0, 0, 2, 0, 0, 0}), kUnsupportedOption);
}

// Section 7.2.
TEST_P(Pcp, OnlyAnUnparsedRequestsClientAddressIsCopied) {
  const auto get_reserved_word = [&](std::uint8_t opcode, const ByteVector& options) {
    PacketSpec request = make_pcp_request({kSubscriberA});
    request.payload[1] = opcode;
    append_bytes(request.payload, options);
    exchange_message(request);
    return read_be(response, 20, 4);
  };
  EXPECT_EQ(get_reserved_word(100, {}), kSubscriberA.address.value);
  EXPECT_EQ(get_reserved_word(1, {200, 0, 0, 1}), kSubscriberA.address.value);
  EXPECT_EQ(get_reserved_word(1, {100, 0, 0, 0}), 0);
}

TEST_P(Pcp, EachFaultOfAMessageHasItsResult) {
  const PacketSpec valid = make_pcp_request({kSubscriberA});
  const auto change_byte = [&](std::size_t offset, std::uint8_t value) {
    PacketSpec request = valid;
    request.payload[offset] = value;
    return request;
  };
  const auto resize_payload = [&](std::size_t size_bytes, PacketSpec request) {
    request.payload.resize(size_bytes);
    return request;
  };
  const auto add_option = [&](const ByteVector& option) {
    PacketSpec request = valid;
    append_bytes(request.payload, option);
    return request;
  };
  const std::vector<std::pair<PacketSpec, std::uint32_t>> cases = {
      {resize_payload(1, valid), kNoResponse},
      {resize_payload(20, valid), kNoResponse},
      {change_byte(1, 0x81), kNoResponse},
      {resize_payload(2, change_byte(0, 0)), 1},  // NAT-PMP.
      {change_byte(0, 3), 1},
      {resize_payload(56, valid), 3},
      {resize_payload(61, valid), 3},
      {resize_payload(1104, valid), 3},
      {change_byte(36, 0), 3},
      {make_pcp_request({.inside = kSubscriberA, .remote = Endpoint{kServer.address}}), 3},
      {make_pcp_request({.inside = kSubscriberA, .remote = kSubscriberB}), 3},
      {change_byte(1, 3), 4},
      {add_option({2, 0, 0, 0}), 5},  // PREFER_FAILURE.
      {add_option({200, 0, 0, 1}), 6},
      {change_byte(36, 47), 9},
      {make_pcp_request({{kSubscriberA.address}}), 9},
      {change_byte(23, 2), 12}};
  for (std::size_t index = 0; index < cases.size(); ++index) {
    const auto& [request, expected_result] = cases[index];
    EXPECT_EQ(exchange_message(request).result, expected_result) << "case " << index;
    if (expected_result == kNoResponse || request.payload.size() < 60) continue;
    EXPECT_TRUE(std::equal(response.begin() + 24, response.begin() + 60, &request.payload[24]))
        << "case " << index;
  }
  ByteVector corrupted = build_frame(valid);
  corrupted[kUdpPayloadOffset + 41] ^= 1;
  send_frame(corrupted, Side::kInside);
  EXPECT_TRUE(result.frames.empty());
  EXPECT_EQ(get_state().slots.get_used_count(), 0);
  EXPECT_EQ(exchange_message(add_option({200, 0, 0, 1, 7, 0, 0, 0})).result, 0);
  EXPECT_EQ(response.size(), 60);
  EXPECT_EQ(
      exchange_message(valid.with(&PacketSpec::has_udp_checksum, false).with(&PacketSpec::ttl, 1)).result, 0);
}

TEST_P(Pcp, MutatedRequestsGetValidResponses) {
  const Takeover final_takeover = std::exchange(takeover, Takeover::kNone);
  std::mt19937 random(1);
  for (int count = 0; count < 2000; ++count) {
    PacketSpec request = make_pcp_request(
        {.inside = kSubscriberA, .remote = count % 2 == 0 ? std::optional(kServer) : std::nullopt});
    if (random() % 4 == 0) request.payload.resize(2 + random() % 120);
    for (int change = 0; change < 2; ++change) request.payload[random() % request.payload.size()] = random();
    exchange_message(request);
  }
  takeover = final_takeover;
  take_over();
}

}  // namespace
}  // namespace ftnat::test
