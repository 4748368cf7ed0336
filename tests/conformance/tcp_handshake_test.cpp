// TCP handshakes that are simultaneous, repeated or delayed, or that carry data.
#include "tests/conformance/tcp_fixture.h"

namespace ftnat::test {
namespace {

FTNAT_INSTANTIATE_STATEFUL(Tcp);

TEST_P(Tcp, RetransmittedHandshakeAndCloseFromEitherSidePass) {
  run_after_handshake({{kClientSide, packet::kTcpSyn, 100, 0},
                       {kServerSide, kTcpSynAck, 500, 101},
                       {kClientSide, kFinAck, 101, 501},
                       {kServerSide, kFinAck, 501, 102},
                       {kServerSide, kFinAck, 501, 102, "pass", 120},
                       {kClientSide, packet::kTcpAck, 102, 502}});
  run_after_handshake({{kServerSide, kFinAck, 501, 101},
                       {kClientSide, kFinAck, 101, 502},
                       {kServerSide, packet::kTcpAck, 502, 102}});
}

TEST_P(Tcp, SimultaneousOpenEstablishes) {
  run_exchange({{kClientSide, packet::kTcpSyn, 100, 0},
                {kServerSide, packet::kTcpSyn, 500, 0},
                {kClientSide, kTcpSynAck, 100, 501},
                {kServerSide, kTcpSynAck, 500, 101},
                {kServerSide, packet::kTcpAck, 501, 101, "pass", 7440}});
}

TEST_P(Tcp, SimultaneousOpenThroughAHairpinEstablishes) {
  const std::array subscribers = {kSubscriberA, kSubscriberB};
  std::array<Endpoint, 2> externals;
  for (const int index : {0, 1})
    externals[index] = deliver(make_request(packet::Protocol::kTcp, subscribers[index], kServer)).source;
  const auto send_segment = [&](int sender, std::uint8_t flags) {
    const std::array<std::uint32_t, 2> isns = {100, kFar};
    PacketSpec spec = make_request(packet::Protocol::kTcp, subscribers[sender], externals[1 - sender]);
    spec.tcp_flags = flags;
    spec.sequence = isns[sender] + ((flags & packet::kTcpSyn) == 0);
    spec.acknowledgment = isns[1 - sender] + 1;
    return send(spec);
  };
  EXPECT_EQ(send_segment(0, packet::kTcpSyn), "unsolicited");
  for (const std::uint8_t flags : {packet::kTcpSyn, kTcpSynAck}) {
    for (const int sender : {1, 0}) EXPECT_EQ(send_segment(sender, flags), "pass");
  }
  for (const int sender : {0, 1}) {
    advance_seconds(7440);
    EXPECT_EQ(send_segment(sender, packet::kTcpAck), "pass");
  }
}

TEST_P(Tcp, DeviceThatRestartsWithTheSameIsnAfterATransferGetsData) {
  run_each_way([&](Side client, Side server) {
    run_exchange({{client, packet::kTcpSyn, 100, 0, "pass", 0, 0},
                  {server, kTcpSynAck, 500, 101, "pass", 0, 0},
                  {client, packet::kTcpAck, 101, 501},
                  {server, packet::kTcpAck, 650'000, 101},
                  {client, packet::kTcpSyn, 100, 0, "pass", 30, 0},
                  {server, kTcpSynAck, kFar, 101, "pass", 0, 0},
                  {client, packet::kTcpAck, 101, kFar + 1},
                  {server, packet::kTcpAck, kFar + 1, 101, "pass", 7440}});
  });
}

TEST_P(Tcp, FastOpenWithALostFirstAckEstablishes) {
  run_each_way([&](Side client, Side server) {
    run_exchange({{client, packet::kTcpSyn, 100, 0},
                  {server, kTcpSynAck, 500, 1101},
                  {.side = server,
                   .flags = packet::kTcpAck,
                   .sequence = 501,
                   .acknowledgment = 1101,
                   .payload_length = 1460},
                  {client, packet::kTcpAck, 1101, 1961},
                  {client, packet::kTcpAck, 1101, 1961, "pass", 7440}});
  });
}

TEST_P(Tcp, NewSynWithAnotherSequenceNumberCompletesItsHandshake) {
  const Exchange new_handshake = {{kClientSide, packet::kTcpSyn, kFar, 0},
                                  {kServerSide, kTcpSynAck, 2 * kFar, kFar + 1},
                                  {kClientSide, packet::kTcpAck, kFar + 1, 2 * kFar + 1},
                                  {kServerSide, packet::kTcpAck, 2 * kFar + 1, kFar + 1, "pass", 7440}};
  run_exchange({{kClientSide, packet::kTcpSyn, 100, 0}, {kServerSide, kTcpSynAck, 500, 101}});
  run_exchange(new_handshake);
  // The server still has the old connection, and its challenge ACK makes the client reset it.
  run_after_handshake({{kClientSide, packet::kTcpSyn, kFar, 0},
                       {kServerSide, packet::kTcpAck, 501, 101},
                       {kClientSide, packet::kTcpRst, 101, 0}});
  run_exchange(new_handshake);
  run_after_handshake({{kClientSide, kFinAck, 101, 501}, {kServerSide, kFinAck, 501, 102}});
  run_exchange(new_handshake);
}

TEST_P(Tcp, SecondSynAckMayHaveANewSequenceNumber) {
  run_exchange({{kClientSide, packet::kTcpSyn, 100, 0},
                {kServerSide, kTcpSynAck, 500, 101},
                {kClientSide, packet::kTcpSyn, 100, 0},
                {kServerSide, kTcpSynAck, kFar, 101},
                {kClientSide, packet::kTcpAck, 101, kFar + 1},
                {kServerSide, packet::kTcpAck, kFar + 1, 101}});
}

TEST_P(Tcp, ClientsAckSelectsAmongSynAcks) {
  run_each_way([&](Side client, Side server) {
    const Segment syn = {client, packet::kTcpSyn, 100, 0};
    const Segment chosen = {server, kTcpSynAck, 500, 101, "pass", 0, 10};
    const Segment second = {server, kTcpSynAck, kFar, 101, "pass", 0, 0};
    const Segment third = {server, kTcpSynAck, 2 * kFar, 101, "pass", 0, 0};
    const Segment ack = {client, packet::kTcpAck, 101, 501};
    const Segment data = {server, packet::kTcpAck, 501, 101};
    const Exchange handshakes[] = {
        {syn, syn, chosen, ack, second},           {syn, chosen, ack, syn, second, ack},
        {syn, syn, chosen, second, ack},           {syn, syn, second, chosen, ack},
        {syn, second, chosen, ack, third, second}, {syn, chosen, second, third, ack, data},
        {syn, second, chosen, third, data, ack}};
    for (const Exchange& handshake : handshakes) {
      SCOPED_TRACE(testing::Message() << "handshake " << &handshake - handshakes);
      restart();
      run_exchange(handshake);
      run_exchange(
          {{server, packet::kTcpAck, 501, 101, "pass", 7440},
           // With another SYN-ACK's window scale, this segment would end the check.
           {client, packet::kTcpAck, 101 + (65535 << 10), 501},
           {server, packet::kTcpAck, kFar + 1, 101, server == Side::kInside ? "pass" : "tcp_out_of_window"}});
    }
  });
}

TEST_P(Tcp, FastOpenPassesDataBeforeTheHandshakeCompletes) {
  run_each_way([&](Side client, Side server) {
    run_exchange(
        {{client, packet::kTcpSyn, 100, 0},
         {server, kTcpSynAck, 500, 1101},
         {server, packet::kTcpAck, 501, 1101, "pass", 0, 0, 1460},
         {client, packet::kTcpAck, 1101, 1961},  // The ACK of the SYN-ACK alone was lost.
         {server, packet::kTcpAck, 1961, 1101},
         {client, packet::kTcpAck, 1101, 3421, "pass", 7440},
         {client, packet::kTcpAck, kFar, 3421, client == Side::kInside ? "pass" : "tcp_out_of_window"}});
  });
}

TEST_P(Tcp, ClientThatRestartsWithTheSameIsnCompletesItsHandshake) {
  run_each_way([&](Side client, Side server) {
    run_after_handshake({{client, packet::kTcpSyn, 100, 0},
                         {server, kTcpSynAck, kFar, 101},
                         {client, packet::kTcpAck, 101, kFar + 1},
                         {server, packet::kTcpAck, kFar + 1, 101, "pass", 7440}},
                        client);
  });
}

TEST_P(Tcp, DelayedHandshakeLeavesATransferIntact) {
  run_each_way([&](Side client, Side server) {
    run_after_handshake({{client, packet::kTcpAck, 8'000'000, 501},
                         {client, packet::kTcpAck, 16'000'000, 501},
                         {client, packet::kTcpSyn, 100, 0},
                         {server, kTcpSynAck, 500, 101},
                         {client, packet::kTcpAck, 101, 501},
                         {client, packet::kTcpAck, 24'000'000, 501, "pass", 7440}},
                        client);
  });
}

TEST_P(Tcp, DelayedSimultaneousOpenLeavesATransferIntact) {
  const Exchange handshake = {{kClientSide, packet::kTcpSyn, 100, 0},
                              {kServerSide, packet::kTcpSyn, 500, 0},
                              {kClientSide, kTcpSynAck, 100, 501},
                              {kServerSide, kTcpSynAck, 500, 101}};
  for (const std::uint32_t transfer_bytes : {16'000'000, 80'000'000}) {
    restart();
    run_exchange(handshake);
    for (std::uint32_t sequence = 8'000'000; sequence <= transfer_bytes; sequence += 8'000'000)
      run_exchange({{kServerSide, packet::kTcpAck, sequence, 101}});
    run_exchange(handshake);
    run_exchange({{kServerSide, packet::kTcpAck, transfer_bytes + 8'000'000, 101, "pass", 7440}});
  }
}

// The server refuses a duplicate of the SYN, and the client gets the SYN-ACK first.
TEST_P(Tcp, HandshakeCompletesAfterTheTrackerHasForgottenItsSynAck) {
  run_exchange({{kClientSide, packet::kTcpSyn, 100, 0},
                {kServerSide, kTcpSynAck, 500, 101},
                {kServerSide, kRstAck, 0, 101},
                {kClientSide, packet::kTcpSyn, 100, 0},
                {kClientSide, packet::kTcpAck, 101, 501},
                {kServerSide, packet::kTcpAck, 501, 101},
                {kClientSide, packet::kTcpAck, 8'000'000, 501, "pass", 7440}});
}

TEST_P(Tcp, DelayedAckOfAnAbandonedHandshakeDoesNotBreakTheNextOne) {
  run_each_way([&](Side client, Side server) {
    run_exchange({{client, packet::kTcpSyn, 100, 0},
                  {server, kTcpSynAck, 500, 101},
                  {client, packet::kTcpSyn, kFar, 0},
                  {server, packet::kTcpAck, 501, 101},
                  {client, packet::kTcpAck, 101, 501},
                  {server, packet::kTcpAck, 501, 101},
                  {server, kTcpSynAck, 2 * kFar, kFar + 1},
                  {client, packet::kTcpAck, kFar + 1, 2 * kFar + 1},
                  {server, packet::kTcpAck, 2 * kFar + 1, kFar + 1, "pass", 7440}});
  });
}

// Each SYN-ACK is a SYN cookie, and a duplicate SYN displaces the record of the one that the client accepted.
TEST_P(Tcp, SubscribersAckRestoresItsForgottenIsn) {
  settings.static_mappings = {{packet::Protocol::kTcp, kSubscriberA, {kFirstExternal, 80}}};
  restart();
  run_exchange({{Side::kOutside, packet::kTcpSyn, 100, 0},
                {Side::kInside, kTcpSynAck, 500, 101},
                {Side::kOutside, packet::kTcpAck, 101, 501},
                {Side::kInside, kRstAck, 501, 101},
                {Side::kOutside, packet::kTcpSyn, 100, 0},
                {Side::kInside, kTcpSynAck, kFar, 101},
                {Side::kInside, packet::kTcpAck, 501, 101},
                {Side::kOutside, packet::kTcpAck, 101, 501},
                {Side::kInside, packet::kTcpAck, 501, 101, "pass", 7440}});
}

// The subscriber's Fast Open data overtakes its SYN-ACK, on a tuple whose last SYN was never answered.
TEST_P(Tcp, InboundHandshakeCompletesAfterAnAbortedOutboundOne) {
  run_exchange({{Side::kInside, packet::kTcpSyn, 100, 0},
                {Side::kInside, packet::kTcpRst, 101, 0},
                {Side::kOutside, packet::kTcpSyn, kFar, 0},
                {Side::kInside, packet::kTcpAck, 2 * kFar + 1, kFar + 1},
                {Side::kInside, kTcpSynAck, 2 * kFar, kFar + 1},
                {Side::kOutside, packet::kTcpAck, kFar + 1, 2 * kFar + 1},
                {Side::kInside, packet::kTcpAck, 2 * kFar + 1, kFar + 1, "pass", 7440}});
}

TEST_P(Tcp, DuplicateHandshakeAfterAResetKeepsTheWindowScale) {
  run_each_way([&](Side client, Side server) {
    run_after_handshake({{server, kRstAck, 501, 101},
                         {client, packet::kTcpSyn, 100, 0},
                         {server, kTcpSynAck, kFar, 101, "pass", 0, 0},
                         {client, packet::kTcpAck, 101, 501},
                         {server, packet::kTcpAck, 501, 101},
                         {client, packet::kTcpAck, 8'000'000, 501, "pass", 7440}},
                        client);
  });
}

TEST_P(Tcp, DelayedSynAckLeavesADownloadIntact) {
  run_after_handshake({{kServerSide, packet::kTcpAck, 8'000'000, 101},
                       {kServerSide, packet::kTcpAck, 16'000'000, 101},
                       {kServerSide, kTcpSynAck, 500, 101},
                       {kServerSide, packet::kTcpAck, 16'001'000, 101}});
}

TEST_P(Tcp, RemoteClientReusesItsPortTowardAStaticMapping) {
  external = {kFirstExternal, 80};
  settings.static_mappings = {{packet::Protocol::kTcp, kSubscriberA, *external}};
  for (const std::uint32_t sequence : {100U, kFar}) {
    run_exchange({{Side::kOutside, packet::kTcpSyn, sequence, 0},
                  {Side::kInside, kTcpSynAck, 2 * sequence, sequence + 1},
                  {Side::kOutside, packet::kTcpAck, sequence + 1, 2 * sequence + 1},
                  {Side::kOutside, kFinAck, sequence + 1, 2 * sequence + 1, "pass", 1000},
                  {Side::kInside, kFinAck, 2 * sequence + 1, sequence + 2}});
  }
}

}  // namespace
}  // namespace ftnat::test
