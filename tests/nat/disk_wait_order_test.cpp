#include <gtest/gtest.h>

#include "nat/translate/standalone.h"
#include "nat/translate/translator.h"
#include "tests/packet/packet_builder.h"

namespace ftnat::test {
namespace {

struct DiskWaitRecorder final : nat::FrameSink {
  void emit(Frame /*frame*/, BatchIndex /*required_batch*/) override { ++emitted_count; }
  void drop(Frame /*frame*/, packet::DropReason /*reason*/) override {}
  void wait_for_disk(Frame /*frame*/, Ipv4Address /*local_address*/, BatchIndex batch) override {
    awaited_batches.push_back(batch);
  }
  void discard(Frame /*frame*/) override {}
  void count_drop(packet::DropReason /*reason*/) override {}
  std::optional<Frame> allocate() override { return std::nullopt; }

  std::size_t emitted_count = 0;
  std::vector<BatchIndex> awaited_batches;
};

// If it waited for a later batch, the next packet of its flow would overtake it.
TEST(DiskWaitOrder, AHairpinPacketWaitsOnlyUntilItsFlowCanPass) {
  const Endpoint sender{{0x64400001}, 1000};
  const Endpoint receiver{{0x64400002}, 2000};
  nat::StandaloneNat nat({{{Ipv4Address{0x64400000}, 24}}, 64, 1000, nat::Filtering::kEndpointIndependent},
                         {.external_prefixes = {{Ipv4Address{0xC6120000}, 32}}}, 1);
  const auto open_connection = [&](Endpoint inside, Endpoint remote) {
    const packet::FlowKey key{inside.address, remote.address, inside.port, remote.port,
                              packet::Protocol::kUdp};
    const Endpoint external = nat.get_executor().process({key}, 1, true).translated;
    nat.seal_batch();
    return external;
  };
  nat::FragmentCache fragments;
  DiskWaitRecorder sink;
  nat::Translator translator(nat.get_executor(), fragments, sink, 1);

  // The sender's port is on the disks. The receiver's connection to it is not.
  const Endpoint sender_external = open_connection(sender, {{0xC6130001}, 80});
  nat.get_executor().set_durable_batch(nat.get_log().get_last_batch());
  const Endpoint receiver_external = open_connection(receiver, sender_external);
  const BatchIndex receiver_batch = nat.get_log().get_last_batch();
  const auto send_packet = [&] {
    ByteVector bytes = build_frame({.source = sender, .destination = receiver_external});
    const Frame frame{bytes.data(), 0, static_cast<std::uint16_t>(bytes.size()), Side::kInside};
    packet::Packet packet;
    ASSERT_EQ(packet::parse_packet(frame, packet), packet::DropReason::kNone);
    translator.translate(frame, packet, 1, true);
  };
  send_packet();
  EXPECT_EQ(sink.awaited_batches, std::vector{receiver_batch});
  nat.get_executor().set_durable_batch(receiver_batch);
  send_packet();
  EXPECT_EQ(sink.emitted_count, 1);
}

}  // namespace
}  // namespace ftnat::test
