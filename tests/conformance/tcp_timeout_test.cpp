// The timeout of each TCP state, and what refreshes it.
#include "tests/conformance/tcp_fixture.h"

namespace ftnat::test {
namespace {

TEST_P(Tcp, EstablishedAndHalfClosedLast7440Seconds) {
  run_after_handshake({{kServerSide, packet::kTcpAck, 501, 101, "pass", 7440},
                       {kClientSide, kFinAck, 101, 501, "pass", 7440},
                       {kServerSide, packet::kTcpAck, 501, 102, "pass", 7440},
                       {kServerSide, packet::kTcpAck, 501, 102, "unsolicited", 7440 * 1.125}});
}

TEST_P(Tcp, SimultaneousOpenIsEstablishedInEveryOrder) {
  run_each_way([&](Side client, Side server) {
    Exchange handshake = {{client, packet::kTcpSyn, 100, 0},
                          {server, packet::kTcpSyn, 500, 0},
                          {client, kTcpSynAck, 100, 501},
                          {server, kTcpSynAck, 500, 101},
                          {client, packet::kTcpAck, 101, 501, "pass", 7440}};
    run_exchange(handshake);
    restart();
    std::swap(handshake[2], handshake[3]);
    run_exchange(handshake);
  });
}

// A traceroute of 30 hops with three probes each. The last SYN's ISN is beyond the budget of recorded ones.
TEST_P(Tcp, UnansweredSynsPassAtAnyRateAndTheLastOneConnects) {
  takeover = Takeover::kNone;
  constexpr std::uint32_t kIsnStep = 40'000'000;
  for (std::uint32_t index = 1; index <= 90; ++index)
    run_exchange({{kClientSide, packet::kTcpSyn, index * kIsnStep, 0}});
  takeover = GetParam().takeover;
  constexpr std::uint32_t kNext = 90 * kIsnStep + 1;
  run_exchange({{kServerSide, kTcpSynAck, 500, kNext},
                {kClientSide, packet::kTcpAck, kNext, 501},
                {kServerSide, packet::kTcpAck, 501, kNext, "pass", 7440}});
}

TEST_P(Tcp, OpeningLasts240Seconds) {
  run_exchange({{kClientSide, packet::kTcpSyn, 100, 0}, {kServerSide, kTcpSynAck, 500, 101, "pass", 240}});
  restart();
  run_exchange(
      {{kClientSide, packet::kTcpSyn, 100, 0}, {kServerSide, kTcpSynAck, 500, 101, "unsolicited", 270}});
}

TEST_P(Tcp, IncompleteHandshakeGetsTheTransitoryTimeout) {
  run_each_way([&](Side client, Side server) {
    const Segment syn = {client, packet::kTcpSyn, 100, 0};
    const Segment syn_ack = {server, kTcpSynAck, 500, 101};
    const Exchange handshakes[] = {
        {syn, syn_ack},
        {syn, syn_ack, {server, packet::kTcpAck, 501, 101}},
        {syn, {server, kTcpSynAck, 500, kFar}, {client, packet::kTcpAck, 101, 501}},
        {syn, {client, packet::kTcpAck, 101, 501}},
        {syn, {server, packet::kTcpSyn, 500, 0}}};
    for (const Exchange& handshake : handshakes) {
      restart();
      run_exchange(handshake);
      run_exchange({{client, packet::kTcpAck, 101, 501, "tcp_no_state", 270}});
    }
    // An ACK outside the windows completes the handshake only if it is the subscriber's.
    for (const Exchange& handshake : {Exchange{syn,
                                               syn_ack,
                                               {client, packet::kTcpAck, 101, kFar},
                                               {server, packet::kTcpAck, 501, 101,
                                                client == Side::kInside ? "tcp_out_of_window" : "pass"}},
                                      Exchange{syn, syn_ack, {client, packet::kTcpAck, kFar, 501}}}) {
      restart();
      run_exchange(handshake);
      run_exchange(
          {{client, packet::kTcpAck, 101, 501, client == Side::kInside ? "pass" : "tcp_no_state", 270}});
    }
    restart();
    run_exchange({syn,
                  syn_ack,
                  {client, packet::kTcpAck, 101, 501, "pass", 240},
                  {server, packet::kTcpAck, 501, 101, "pass", 7440}});
  });
}

TEST_P(Tcp, ClosingHasItsOwnTimeout) {
  settings.timeouts.tcp_closed_ms = 8000;
  run_after_handshake({{kClientSide, kFinAck, 101, 501},
                       {kServerSide, kFinAck, 501, 102},
                       {kClientSide, packet::kTcpAck, 102, 502, "pass", 8},
                       {kClientSide, packet::kTcpAck, 102, 502, "tcp_no_state", 9}});
  run_after_handshake({{kServerSide, kFinAck, 501, 101},
                       {kClientSide, kFinAck, 101, 502},
                       {kServerSide, packet::kTcpAck, 502, 102, "pass", 8},
                       {kClientSide, packet::kTcpAck, 102, 502, "tcp_no_state", 1}});
}

TEST_P(Tcp, DataAfterAResetRevivesTheConnection) {
  run_after_handshake({{kServerSide, packet::kTcpRst, 9000, 0},
                       {kClientSide, packet::kTcpAck, 101, 501, "pass", 120},
                       {kServerSide, packet::kTcpAck, 501, 101, "pass", 7440}});
}

TEST_P(Tcp, UploadThatTheServerAbortsExpires) {
  const Segment data = {.side = kClientSide,
                        .flags = packet::kTcpAck,
                        .sequence = 101,
                        .acknowledgment = 501,
                        .payload_length = 1000};
  const Segment reset = {kServerSide, packet::kTcpRst, 501, 0};
  // The server answers each segment in flight with a RST. The last answer may be lost.
  for (const Segment& last : {reset, data}) {
    run_after_handshake({});
    for (int count = 0; count < 12; ++count) run_exchange({reset, data});
    run_exchange({last, {kClientSide, packet::kTcpAck, 1101, 501, "tcp_no_state", 270}});
  }
}

TEST_P(Tcp, DownloadThatTheServerAbortsExpires) {
  run_after_handshake({});
  for (int count = 0; count < 12; ++count)
    run_exchange({{kClientSide, packet::kTcpAck, 101, 501}, {kServerSide, packet::kTcpRst, 501, 0}});
  run_exchange({{kClientSide, packet::kTcpAck, 101, 501, "tcp_no_state", 270}});
}

TEST_P(Tcp, ConnectionClosesAfterALateSynCookieOfTheSubscriber) {
  settings.static_mappings = {{packet::Protocol::kTcp, kSubscriberA, {kFirstExternal, 80}}};
  run_after_handshake({{Side::kInside, kTcpSynAck, 9000, 101},
                       {Side::kOutside, kFinAck, 101, 501},
                       {Side::kInside, kFinAck, 501, 102},
                       {Side::kInside, packet::kTcpAck, 502, 102, "tcp_no_state", 135}},
                      Side::kOutside);
}

TEST_P(Tcp, ConnectionThatIgnoresAnInboundResetHasFourMinutes) {
  run_after_handshake({{kServerSide, packet::kTcpRst, 9000, 0},
                       {kServerSide, packet::kTcpAck, 501, 101, "pass", 240},
                       {kServerSide, packet::kTcpAck, 501, 101, "pass", 7440}});
}

TEST_P(Tcp, RetransmissionsAfterBothFinsKeepTheConnection) {
  run_after_handshake({{kServerSide, kFinAck, 501, 101}, {kClientSide, kFinAck, 5101, 502}});
  run_exchange(Exchange(4, {.side = kClientSide,
                            .flags = packet::kTcpAck,
                            .sequence = 101,
                            .acknowledgment = 502,
                            .delay_s = 120,
                            .payload_length = 1000}));
  run_exchange({{kServerSide, packet::kTcpAck, 502, 5102},
                {kClientSide, packet::kTcpAck, 5102, 502, "tcp_no_state", 135}});
}

// The last ACK never reaches the tracker: its sender is forged, or a node with the old row has passed it.
TEST_P(Tcp, AnsweredReopeningIsEstablishedOnlyWhileAStaleRowCanPassItsLastAck) {
  const Exchange fins = {{Side::kOutside, kFinAck, 101, 501}, {Side::kInside, kFinAck, 501, 102}};
  settings.static_mappings = {{packet::Protocol::kTcp, kSubscriberA, {kFirstExternal, 80}}};
  for (const Exchange& ending : {fins, Exchange{{Side::kOutside, packet::kTcpRst, 101, 0}},
                                 Exchange{{Side::kInside, packet::kTcpRst, 501, 0}}}) {
    for (const auto& [delay_s, verdict] : {std::pair(0.0, "pass"), {2.9, "pass"}, {3.1, "tcp_no_state"}}) {
      run_after_handshake(ending, Side::kOutside);
      run_exchange({{Side::kOutside, packet::kTcpSyn, 1000, 0, "pass", delay_s},
                    {Side::kInside, kTcpSynAck, 5000, 1001},
                    {Side::kInside, packet::kTcpAck, 5001, 1001, verdict, 270}});
    }
  }
}

TEST_P(Tcp, RefusedSegmentsRefreshNothing) {
  run_after_handshake({{kServerSide, packet::kTcpAck, 501 + kFar, 101, "tcp_out_of_window", 7000},
                       {kClientSide, packet::kTcpSyn | packet::kTcpFin, 101, 0, "tcp_invalid_flags"},
                       {kClientSide, 0, 101, 0, "tcp_invalid_flags"},
                       {kClientSide, packet::kTcpAck, 101, 501, "tcp_no_state", 1370}});
}

TEST_P(Tcp, NeitherAResetNorAnInboundSynExtendsADeadline) {
  const Segment expired = {kServerSide, packet::kTcpAck, 501, 101, "unsolicited", 20};
  run_exchange({{kClientSide, packet::kTcpSyn, 100, 0},
                {kClientSide, packet::kTcpRst, kFar, 0, "pass", 250},
                expired});
  restart();
  run_exchange(
      {{kClientSide, packet::kTcpSyn, 100, 0}, {kClientSide, packet::kTcpRst, 101, 0, "pass", 250}, expired});
  restart();
  run_exchange({{kClientSide, packet::kTcpSyn, 100, 0},
                {kServerSide, kTcpSynAck, 500, 101},
                {kServerSide, packet::kTcpRst, 501, 0, "pass", 250},
                {kServerSide, kTcpSynAck, 500, 101},
                expired});
  run_after_handshake({{kClientSide, packet::kTcpRst, 101, 0, "pass", 8350}, expired});
  run_after_handshake({{kServerSide, packet::kTcpSyn, kFar, 0, "pass", 8350}, expired});
  run_after_handshake({{kClientSide, packet::kTcpRst, 101, 0},
                       {kServerSide, packet::kTcpAck, 501, 101, "pass", 115},
                       {kClientSide, packet::kTcpRst, 101, 0},
                       expired});
}

}  // namespace
}  // namespace ftnat::test
