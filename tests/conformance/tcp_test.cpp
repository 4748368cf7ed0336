// TCP tracking: RFC 5382 and RFC 7857 section 2.
#include "tests/conformance/fixture.h"

namespace ftnat::test {
namespace {

constexpr Side kClientSide = Side::kInside;
constexpr Side kServerSide = Side::kOutside;
constexpr std::uint8_t kFinAck = kTcpFin | kTcpAck;
constexpr std::uint8_t kRstAck = kTcpRst | kTcpAck;
constexpr std::uint32_t kFar = 1U << 30;

struct Segment {
  Side side;
  std::uint8_t flags;
  std::uint32_t sequence;
  std::uint32_t acknowledgment;
  const char* verdict = "pass";
  double delay_s = 0;  // Before the segment.
};
using Exchange = std::vector<Segment>;

// One connection between subscriber A and the server. Every SYN has window scale 7.
class Tcp : public Stateful {
 protected:
  void run_exchange(const Exchange& segments) {
    for (const Segment& segment : segments) {
      SCOPED_TRACE(testing::Message() << "segment " << &segment - segments.data());
      if (segment.delay_s > 0) advance_seconds(segment.delay_s);
      const bool is_outbound = segment.side == kClientSide;
      PacketSpec spec = is_outbound ? make_request(Protocol::kTcp, kSubscriberA, kServer)
                                    : make_request(Protocol::kTcp, kServer,
                                                   external.value_or(Endpoint{kFirstExternal, 2000}));
      spec.tcp_flags = segment.flags;
      spec.sequence = segment.sequence;
      spec.acknowledgment = segment.acknowledgment;
      if (segment.flags & kTcpSyn) spec.tcp_options = {1, 3, 3, 7};
      const std::string verdict = send(spec);
      ASSERT_EQ(verdict, segment.verdict);
      if (verdict != "pass") continue;
      if (!external) external = received.source;
      EXPECT_EQ(is_outbound ? received.source : received.destination, is_outbound ? external : kSubscriberA);
    }
  }

  // Runs `segments` on a new connection whose next sequence numbers are 101 and 501.
  void run_after_handshake(const Exchange& segments) {
    start_nat();
    external.reset();
    run_exchange({{kClientSide, kTcpSyn, 100, 0},
                  {kServerSide, kTcpSynAck, 500, 101},
                  {kClientSide, kTcpAck, 101, 501}});
    run_exchange(segments);
  }

  std::optional<Endpoint> external;
};
FTNAT_INSTANTIATE_STATEFUL(Tcp);

TEST_P(Tcp, RetransmittedHandshakeAndCloseFromEitherSidePass) {
  run_after_handshake({{kClientSide, kTcpSyn, 100, 0},
                       {kServerSide, kTcpSynAck, 500, 101},
                       {kClientSide, kFinAck, 101, 501},
                       {kServerSide, kFinAck, 501, 102},
                       {kServerSide, kFinAck, 501, 102, "pass", 120},
                       {kClientSide, kTcpAck, 102, 502}});
  run_after_handshake(
      {{kServerSide, kFinAck, 501, 101}, {kClientSide, kFinAck, 101, 502}, {kServerSide, kTcpAck, 502, 102}});
}

TEST_P(Tcp, SimultaneousOpenEstablishes) {
  run_exchange({{kClientSide, kTcpSyn, 100, 0},
                {kServerSide, kTcpSyn, 500, 0},
                {kClientSide, kTcpSynAck, 100, 501},
                {kServerSide, kTcpSynAck, 500, 101},
                {kServerSide, kTcpAck, 501, 101, "pass", 7440}});
}

TEST_P(Tcp, UnsolicitedSynIsNeverAnswered) {
  const Endpoint mapped = deliver(make_request(Protocol::kTcp, kSubscriberA, kServer)).source;
  for (const Endpoint destination : {mapped, Endpoint{kFirstExternal, 80}}) {
    const PacketSpec syn = make_request(Protocol::kTcp, kOtherServer, destination);
    EXPECT_EQ(send(syn), "unsolicited");
    EXPECT_EQ(send(syn.with(&PacketSpec::ttl, 1)), "unsolicited");
    EXPECT_EQ(send(syn.with(&PacketSpec::payload, make_payload(2000)).with(&PacketSpec::dont_fragment, true)),
              "unsolicited");
  }
}

TEST_P(Tcp, EstablishedAndHalfClosedLast7440Seconds) {
  run_after_handshake({{kServerSide, kTcpAck, 501, 101, "pass", 7440},
                       {kClientSide, kFinAck, 101, 501, "pass", 7440},
                       {kServerSide, kTcpAck, 501, 102, "pass", 7440},
                       {kServerSide, kTcpAck, 501, 102, "unsolicited", 7440 * 1.125}});
}

TEST_P(Tcp, OpeningLasts240Seconds) {
  run_exchange({{kClientSide, kTcpSyn, 100, 0}, {kServerSide, kTcpSynAck, 500, 101, "pass", 240}});
  start_nat();
  external.reset();
  run_exchange({{kClientSide, kTcpSyn, 100, 0}, {kServerSide, kTcpSynAck, 500, 101, "unsolicited", 270}});
}

TEST_P(Tcp, ClosingHasItsOwnTimeout) {
  settings.timeouts.tcp_closed_ms = 8000;
  run_after_handshake({{kClientSide, kFinAck, 101, 501},
                       {kServerSide, kFinAck, 501, 102},
                       {kClientSide, kTcpAck, 102, 502, "pass", 8},
                       {kClientSide, kTcpAck, 102, 502, "tcp_no_state", 1}});
}

TEST_P(Tcp, ResetCountsOnlyInTheWindow) {
  run_after_handshake({{kServerSide, kTcpRst, 501 + kFar, 0, "tcp_out_of_window"},
                       {kServerSide, kTcpRst, 501, 0, "pass", 1000},
                       {kClientSide, kTcpAck, 101, 501, "tcp_no_state", 270}});
}

TEST_P(Tcp, ResetOfAnOpeningConnectionMustAcknowledgeTheSyn) {
  settings.timeouts.tcp_closed_ms = 8000;
  run_exchange({{kClientSide, kTcpSyn, 100, 0},
                {kServerSide, kRstAck, 0, 101 + kFar},
                {kServerSide, kRstAck, 0, 101, "pass", 100},
                {kServerSide, kTcpSynAck, 500, 101, "unsolicited", 9}});
}

TEST_P(Tcp, DataAfterAResetRevivesTheConnection) {
  run_after_handshake({{kServerSide, kTcpRst, 9000, 0},
                       {kClientSide, kTcpAck, 101, 501, "pass", 120},
                       {kServerSide, kTcpAck, 501, 101, "pass", 7440}});
}

TEST_P(Tcp, RefusedSegmentsRefreshNothing) {
  run_after_handshake({{kServerSide, kTcpAck, 501 + kFar, 101, "tcp_out_of_window", 7000},
                       {kClientSide, kTcpSyn | kTcpFin, 101, 0, "tcp_invalid_flags"},
                       {kClientSide, 0, 101, 0, "tcp_invalid_flags"},
                       {kClientSide, kTcpAck, 101, 501, "tcp_no_state", 1370}});
}

TEST_P(Tcp, SegmentsWithoutStateAreDropped) {
  for (const std::uint8_t flags : {kFinAck, kTcpAck, kTcpRst, kTcpSynAck}) {
    run_exchange(
        {{kClientSide, flags, 101, 501, "tcp_no_state"}, {kServerSide, flags, 501, 101, "unsolicited"}});
  }
}

TEST_P(Tcp, NewSynWithAnotherSequenceNumberCompletesItsHandshake) {
  const Exchange new_handshake = {{kClientSide, kTcpSyn, kFar, 0},
                                  {kServerSide, kTcpSynAck, 2 * kFar, kFar + 1},
                                  {kClientSide, kTcpAck, kFar + 1, 2 * kFar + 1},
                                  {kServerSide, kTcpAck, 2 * kFar + 1, kFar + 1, "pass", 7440}};
  run_exchange({{kClientSide, kTcpSyn, 100, 0}, {kServerSide, kTcpSynAck, 500, 101}});
  run_exchange(new_handshake);
  // The server still has the old connection, and its challenge ACK makes the client reset it.
  run_after_handshake(
      {{kClientSide, kTcpSyn, kFar, 0}, {kServerSide, kTcpAck, 501, 101}, {kClientSide, kTcpRst, 101, 0}});
  run_exchange(new_handshake);
  run_after_handshake({{kClientSide, kFinAck, 101, 501}, {kServerSide, kFinAck, 501, 102}});
  run_exchange(new_handshake);
}

TEST_P(Tcp, SecondSynAckMayHaveANewSequenceNumber) {
  run_exchange({{kClientSide, kTcpSyn, 100, 0},
                {kServerSide, kTcpSynAck, 500, 101},
                {kClientSide, kTcpSyn, 100, 0},
                {kServerSide, kTcpSynAck, kFar, 101},
                {kClientSide, kTcpAck, 101, kFar + 1},
                {kServerSide, kTcpAck, kFar + 1, 101}});
}

TEST_P(Tcp, ForgedSynOrSynAckLeavesTheConnectionIntact) {
  run_after_handshake({{kServerSide, kTcpSyn, kFar, 0},
                       {kServerSide, kTcpAck, 501, 101},
                       {kServerSide, kTcpSynAck, kFar, 30'000},
                       {kServerSide, kTcpAck, 501, 101}});
}

TEST_P(Tcp, DelayedSynAckLeavesADownloadIntact) {
  run_after_handshake({{kServerSide, kTcpAck, 8'000'000, 101},
                       {kServerSide, kTcpAck, 16'000'000, 101},
                       {kServerSide, kTcpSynAck, 500, 101},
                       {kServerSide, kTcpAck, 16'001'000, 101}});
}

TEST_P(Tcp, ScaledWindowPassesAndASegmentFarOutsideItIsDropped) {
  run_after_handshake({{kClientSide, kTcpAck, 500'101, 501},
                       {kClientSide, kTcpAck, 1'000'101, 501},
                       {kClientSide, kTcpAck, 1'001'561, 501},
                       {kClientSide, kTcpAck, kFar, 501, "tcp_out_of_window"},
                       {kClientSide, kTcpAck, 1'001'561 + (65535 << 7), 501},
                       {kClientSide, kTcpAck, 1'001'561, 501},
                       {kServerSide, kTcpAck, 501, 1'001'561}});
}

TEST_P(Tcp, SequenceNumbersWrapInBothDirections) {
  std::uint32_t sequence = UINT32_MAX - 20'000'000;
  run_exchange({{kClientSide, kTcpSyn, sequence, 0}, {kServerSide, kTcpSynAck, sequence, sequence + 1}});
  for (int step = 0; step < 6; ++step) {
    sequence += 8'000'000;
    run_exchange(
        {{kClientSide, kTcpAck, sequence, sequence - 8'000'000}, {kServerSide, kTcpAck, sequence, sequence}});
  }
}

TEST_P(Tcp, RemoteClientReusesItsPortTowardAStaticMapping) {
  external = {kFirstExternal, 80};
  settings.static_mappings = {{Protocol::kTcp, kSubscriberA, *external}};
  for (const std::uint32_t sequence : {100U, kFar}) {
    run_exchange({{Side::kOutside, kTcpSyn, sequence, 0},
                  {Side::kInside, kTcpSynAck, 2 * sequence, sequence + 1},
                  {Side::kOutside, kFinAck, sequence + 1, 2 * sequence + 1, "pass", 1000},
                  {Side::kInside, kFinAck, 2 * sequence + 1, sequence + 2}});
  }
}

}  // namespace
}  // namespace ftnat::test
