// Segments that TCP tracking refuses or survives: unsolicited, forged, or outside the window.
#include "tests/conformance/tcp_fixture.h"

namespace ftnat::test {
namespace {

TEST_P(Tcp, UnsolicitedSynIsNeverAnswered) {
  const Endpoint mapped = deliver(make_request(packet::Protocol::kTcp, kSubscriberA, kServer)).source;
  for (const Endpoint destination : {mapped, Endpoint{kFirstExternal, 80}}) {
    const PacketSpec syn = make_request(packet::Protocol::kTcp, kOtherServer, destination);
    EXPECT_EQ(send(syn), "unsolicited");
    EXPECT_EQ(send(syn.with(&PacketSpec::ttl, 1)), "unsolicited");
    EXPECT_EQ(send(syn.with(&PacketSpec::payload, make_payload(2000)).with(&PacketSpec::dont_fragment, true)),
              "unsolicited");
  }
}

TEST_P(Tcp, ResetCountsOnlyInTheWindow) {
  run_after_handshake({{kServerSide, packet::kTcpRst, 501 + kFar, 0, "tcp_out_of_window"},
                       {kServerSide, packet::kTcpRst, 501, 0, "pass", 1000},
                       {kClientSide, packet::kTcpAck, 101, 501, "tcp_no_state", 270}});
}

TEST_P(Tcp, ResetOfAnOpeningConnectionMustAcknowledgeTheSyn) {
  settings.timeouts.tcp_closed_ms = 8000;
  run_exchange({{kClientSide, packet::kTcpSyn, 100, 0},
                {kServerSide, kRstAck, 0, 101 + kFar},
                {kServerSide, kRstAck, 0, 101, "pass", 100},
                {kServerSide, kTcpSynAck, 500, 101, "unsolicited", 9}});
}

TEST_P(Tcp, SynBeyondTheBudgetDoesNotEvadeTheFirewall) {
  run_each_way([&](Side client, Side /*server*/) {
    run_after_handshake({});
    for (std::uint32_t index = 0; index < nat::ChangeBudget::kHandshakeLimits[0]; ++index)
      run_exchange({{Side::kInside, packet::kTcpSyn, kFar + index, 0}});
    run_exchange({{Side::kInside, packet::kTcpAck, kFar + 100, 501}});
    reload_rules({{.is_allowed = false}});
    run_exchange({{client, packet::kTcpSyn, 2 * kFar, 0, "tcp_syn_rate"}});
  });
}

TEST_P(Tcp, SegmentsWithoutStateAreDropped) {
  for (const std::uint8_t flags : {kFinAck, packet::kTcpAck, packet::kTcpRst, kTcpSynAck}) {
    run_exchange(
        {{kClientSide, flags, 101, 501, "tcp_no_state"}, {kServerSide, flags, 501, 101, "unsolicited"}});
  }
}

TEST_P(Tcp, ResetOfANewInboundSynPassesOnlyAfterTheSynAck) {
  const Exchange syns = {{kServerSide, packet::kTcpSyn, kFar, 0},
                         {kServerSide, packet::kTcpSyn, 2 * kFar, 0}};
  run_after_handshake(syns);
  run_exchange({{kServerSide, packet::kTcpRst, kFar + 1, 0, "tcp_out_of_window"},
                {kServerSide, packet::kTcpRst, 501, 0}});
  run_exchange(syns);
  run_exchange({{kClientSide, kTcpSynAck, 9000, kFar + 1}, {kServerSide, packet::kTcpRst, kFar + 1, 0}});
}

// The forger claims the largest window, guesses the subscriber's ISN to within 1 MB, and causes a challenge
// ACK.
TEST_P(Tcp, ChallengeAckDoesNotCompleteAForgedHandshake) {
  settings.static_mappings = {{packet::Protocol::kTcp, kSubscriberA, {kFirstExternal, 80}}};
  restart();
  run_exchange({{Side::kOutside, packet::kTcpSyn, 100, 0, "pass", 0, 14},
                {Side::kInside, kTcpSynAck, kFar, 101},
                {Side::kOutside, packet::kTcpAck, 101, kFar - 1'000'000},
                {Side::kInside, packet::kTcpAck, kFar + 1, 101},
                {Side::kInside, packet::kTcpAck, kFar + 1, 101, "tcp_no_state", 300}});
}

TEST_P(Tcp, SynOnAUsedTupleIsJudgedByTheFirewall) {
  run_each_way([&](Side client, Side server) {
    const Segment fin = {client, kFinAck, 101, 501};
    const Segment reset = {client, packet::kTcpRst, 101, 0};
    const Exchange endings[] = {{fin, {server, kFinAck, 501, 102}},
                                {fin},
                                {reset},
                                {{server, packet::kTcpRst, 501, 0}},
                                {reset, {client, packet::kTcpAck, 101, 501}},
                                {reset, {client, packet::kTcpSyn, kFar, 0}, {server, kRstAck, 0, kFar + 1}}};
    for (const Exchange& ending : endings) {
      run_after_handshake(ending, client);
      reload_rules({{.is_allowed = false}});
      run_exchange({{client, packet::kTcpSyn, 100, 0, "firewall_denied"},
                    {client, packet::kTcpSyn, kFar, 0, "firewall_denied"},
                    {server, packet::kTcpSyn, 500, 0, "firewall_denied"}});
      EXPECT_EQ(get_counter(0).packet_count, 3U);
    }
    // The connection itself keeps its verdict, open or opening.
    run_after_handshake({}, client);
    reload_rules({{.is_allowed = false}});
    run_exchange({{client, packet::kTcpSyn, kFar, 0, "firewall_denied"},
                  {server, packet::kTcpSyn, 500, 0, "firewall_denied"},
                  {client, packet::kTcpSyn, 100, 0},
                  {client, packet::kTcpRst, 101, 0},
                  {client, packet::kTcpAck, 101, 501},
                  {server, packet::kTcpAck, 501, 101, "pass", 7440}});
    restart();
    run_exchange({{client, packet::kTcpSyn, 100, 0}});
    reload_rules({{.is_allowed = false}});
    run_exchange({{client, packet::kTcpSyn, kFar, 0, "firewall_denied"},
                  {client, packet::kTcpSyn, 100, 0},
                  {server, kTcpSynAck, 500, 101}});
  });
}

TEST_P(Tcp, RemoteHostCannotReopenAnOutboundTupleAgainstAnInboundRule) {
  settings.firewall_rules = {{.direction = nat::RuleDirection::kInbound}};
  run_after_handshake({{kClientSide, packet::kTcpRst, 101, 0},
                       {kServerSide, packet::kTcpSyn, kFar, 0, "firewall_denied"},
                       {kClientSide, packet::kTcpSyn, kFar, 0}});
}

TEST_P(Tcp, SynOnAUsedTupleIsChargedToTheConnectionRate) {
  settings.max_connection_rate_per_subscriber = 2;
  run_each_way([&](Side client, Side server) {
    run_after_handshake({{client, packet::kTcpRst, 101, 0},
                         {client, packet::kTcpSyn, kFar, 0},
                         {server, kTcpSynAck, 500, kFar + 1},
                         {client, packet::kTcpSyn, kFar, 0},  // A retransmission is free.
                         {client, packet::kTcpAck, kFar + 1, 501},
                         {client, packet::kTcpSyn, 100, 0,
                          client == Side::kInside ? "connection_rate+icmp" : "connection_rate"},
                         {client, packet::kTcpSyn, 100, 0, "pass", 0.5}},
                        client);
  });
}

TEST_P(Tcp, HandshakeCompletesAfterAForgedReset) {
  run_exchange({{kClientSide, packet::kTcpSyn, 100, 0},
                {kServerSide, kRstAck, 0, 5000},
                {kServerSide, kTcpSynAck, 500, 101},
                {kClientSide, packet::kTcpAck, 101, 501},
                {kServerSide, packet::kTcpAck, 501, 101, "pass", 7440}});
}

TEST_P(Tcp, ForgedSynOrSynAckLeavesTheConnectionIntact) {
  run_after_handshake({{kServerSide, packet::kTcpSyn, kFar, 0},
                       {kServerSide, packet::kTcpAck, 501, 101},
                       {kServerSide, kTcpSynAck, kFar, 30'000},
                       {kServerSide, packet::kTcpAck, 501, 101}});
}

TEST_P(Tcp, ScaledWindowPassesAndASegmentFarOutsideItIsDropped) {
  // The last drop shows that no segment of the subscriber was outside the window and ended the check.
  run_each_way([&](Side client, Side server) {
    run_after_handshake({{client, packet::kTcpAck, 500'101, 501},
                         {client, packet::kTcpAck, 1'000'101, 501},
                         {client, packet::kTcpAck, 1'001'561, 501},
                         {Side::kOutside, packet::kTcpAck, kFar, 501, "tcp_out_of_window"},
                         {client, packet::kTcpAck, 1'001'561 + (65535 << 7), 501},
                         {client, packet::kTcpAck, 1'001'561, 501},
                         {server, packet::kTcpAck, 501, 1'001'561},
                         {Side::kOutside, packet::kTcpAck, kFar, 501, "tcp_out_of_window"},
                         {Side::kInside, packet::kTcpAck, kFar, 501}},
                        client);
  });
}

TEST_P(Tcp, AReusedTupleHasTheSequenceCheck) {
  run_each_way([&](Side client, Side server) {
    for (const Exchange& ending : {Exchange{{client, kFinAck, 101, 501}, {server, kFinAck, 501, 102}},
                                   Exchange{{client, packet::kTcpRst, 101, 0}}, Exchange{}}) {
      run_after_handshake(ending, client);
      run_exchange({{client, packet::kTcpSyn, kFar, 0},
                    {server, kTcpSynAck, kFar, kFar + 1},
                    {client, packet::kTcpAck, kFar + 1, kFar + 1},
                    {Side::kOutside, packet::kTcpAck, 3 * kFar, kFar + 1, "tcp_out_of_window"},
                    {Side::kOutside, packet::kTcpRst, 3 * kFar, 0, "tcp_out_of_window"},
                    {Side::kOutside, packet::kTcpAck, kFar + 1, kFar + 1}});
    }
  });
}

TEST_P(Tcp, TheSequenceCheckResumesAnEighthOfATimeoutAfterAReanchoring) {
  run_after_handshake({{kClientSide, packet::kTcpAck, kFar, kFar, "pass", 920},
                       {kClientSide, packet::kTcpAck, kFar, kFar, "pass", 20},
                       {kServerSide, packet::kTcpAck, 3 * kFar, kFar},
                       {kClientSide, packet::kTcpAck, kFar, kFar, "pass", 920},
                       {kServerSide, packet::kTcpAck, 3 * kFar, kFar, "tcp_out_of_window"}});
}

TEST_P(Tcp, ADuplicateSynDoesNotEndAHalfClosedConnection) {
  run_after_handshake({{kClientSide, kFinAck, 101, 501},
                       {kClientSide, packet::kTcpSyn, 100, 0},
                       {kServerSide, packet::kTcpAck, 501, 102},
                       {kServerSide, packet::kTcpAck, 501, 102, "pass", 300}});
}

TEST_P(Tcp, ANewConnectionWithANearbyIsnDoesNotInheritTheRemoteFin) {
  run_after_handshake({{kClientSide, kFinAck, 101, 501},
                       {kServerSide, kFinAck, 501, 102},
                       {Side::kOutside, packet::kTcpSyn, 6000, 0},
                       {Side::kInside, kTcpSynAck, kFar, 6001},
                       {Side::kOutside, packet::kTcpAck, 6001, kFar + 1},
                       {Side::kInside, kFinAck, kFar + 1, 6001},
                       {Side::kOutside, packet::kTcpAck, 6001, kFar + 2, "pass", 300}});
}

TEST_P(Tcp, ASynToAStaticMappingKeepsItsClosedRowForTheAnswer) {
  settings.static_mappings = {{packet::Protocol::kTcp, kSubscriberA, {kFirstExternal, 80}}};
  restart();
  run_exchange({{Side::kOutside, packet::kTcpSyn, 1, 0},
                {Side::kInside, kRstAck, 0, 2},
                {Side::kOutside, packet::kTcpSyn, kFar, 0, "pass", 134.9},
                {Side::kInside, kTcpSynAck, 5, kFar + 1, "pass", 0.2}});
}

TEST_P(Tcp, HandshakesAtTheWrapOfTheBudgetsPeriodDoNotAddUp) {
  restart();
  for (std::uint32_t index = 0; index < 70; ++index)
    run_exchange({{kClientSide, packet::kTcpSyn, index << 24, 0, "pass", 32.768}});
}

TEST_P(Tcp, NoExemptionAdmitsAReservedDestination) {
  settings.exempt_destinations = {{{0}, 0}};
  for (const std::uint32_t address : {0xE00000FBU, 0xFFFFFFFFU, 0x7F000009U, 0xA9FE0A14U})
    EXPECT_EQ(send(make_request(packet::Protocol::kTcp, kSubscriberA, {{address}, 9})),
              "invalid_destination");
}

TEST_P(Tcp, SequenceNumbersWrapInBothDirections) {
  std::uint32_t sequence = UINT32_MAX - 20'000'000;
  run_exchange(
      {{kClientSide, packet::kTcpSyn, sequence, 0}, {kServerSide, kTcpSynAck, sequence, sequence + 1}});
  for (int step = 0; step < 6; ++step) {
    sequence += 8'000'000;
    run_exchange({{kClientSide, packet::kTcpAck, sequence, sequence - 8'000'000},
                  {kServerSide, packet::kTcpAck, sequence, sequence}});
  }
}

}  // namespace
}  // namespace ftnat::test
