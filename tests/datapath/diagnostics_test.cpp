#include "datapath/diagnostics.h"

#include <gtest/gtest.h>

#include "tests/packet/packet_builder.h"

namespace ftnat::test {
namespace {

using packet::DropReason;

constexpr Endpoint kObservedSubscriber = {{0x64400001}, 40000};
constexpr Endpoint kObservedServer = {{0xC0000201}, 443};

struct ObserverTest : testing::Test {
  nat::NatState state{{.max_connections = 1000}, 1};
  datapath::Diagnostics diagnostics{1000, 1, 1};
  datapath::WorkerObserver observer{diagnostics, state, kSystemClock, 0};
  ByteVector bytes = build_frame(
      {.protocol = packet::Protocol::kUdp, .source = kObservedSubscriber, .destination = kObservedServer});
  Frame frame{.data = bytes.data(), .length = static_cast<std::uint16_t>(bytes.size())};
  const nat::SubscriberId subscriber = nat::SubscriberId::from_address(kObservedSubscriber.address);
};

TEST(DropTable, KeepsARareReasonThroughAFloodOfAnother) {
  datapath::DropTable table(1024, 1);
  const auto add_drops = [&](std::uint64_t first_address, std::uint64_t count, DropReason reason) {
    for (std::uint64_t address = first_address; address < first_address + count; ++address)
      table.add_drop({.address = {address}, .packet_count = 1, .reason = reason});
  };
  add_drops(1, 50, DropReason::kPortQuota);
  add_drops(1000, 100'000, DropReason::kUnsolicited);
  add_drops(51, 50, DropReason::kPortQuota);
  add_drops(200'000, 100'000, DropReason::kUnsolicited);
  for (std::uint64_t address = 1; address <= 100; ++address)
    EXPECT_EQ(table.find_entries({address}).size(), 1U);
}

TEST_F(ObserverTest, CountsExactlyUpToItsBudgetAndThenEstimates) {
  const auto drop_frames = [&](std::uint32_t count, DropReason reason) {
    for (; count > 0; --count) observer.record_drop(frame, /*is_received=*/true, reason, nat::kNoRule);
  };
  observer.begin_step(kSecondNs);
  drop_frames(100'000, DropReason::kOverload);
  drop_frames(3, DropReason::kPortQuota);
  const std::vector<datapath::DropEntry> entries = diagnostics.get_drops().find_entries(subscriber);
  ASSERT_EQ(entries.size(), 2U);
  EXPECT_EQ(std::tuple(entries[0].reason, entries[0].packet_count, entries[0].is_estimate,
                       entries[0].is_inbound, Endpoint{entries[0].remote_address, entries[0].remote_port}),
            std::tuple(DropReason::kPortQuota, 3U, false, false, kObservedServer));
  EXPECT_TRUE(entries[1].is_estimate);
  EXPECT_NEAR(entries[1].packet_count, 100'000, datapath::WorkerObserver::kSampleInterval);
}

TEST_F(ObserverTest, AFullRingLosesCopiesAndKeepsTheOthersWhole) {
  constexpr std::size_t kFrameCount = 50'000;
  const auto capture = diagnostics.start_capture({.subscribers = std::pair(subscriber, subscriber)});
  const auto other_capture = diagnostics.start_capture({.protocol = packet::Protocol::kTcp});
  observer.begin_step(0);
  std::size_t taken_count = 0;
  const auto take_packet = [&](const datapath::CapturedPacket& /*packet*/, Bytes copy) {
    taken_count += std::ranges::equal(copy, bytes) ? 1 : 0;
  };
  for (int round = 0; round < 3; ++round) {
    observer.capture_frames(std::vector(kFrameCount, frame), /*is_received=*/true);
    capture->take_packets(take_packet);
    other_capture->take_packets(take_packet);
  }
  EXPECT_GT(capture->count_missed_packets(), 0U);
  EXPECT_GT(taken_count, kFrameCount);
  EXPECT_EQ(taken_count + capture->count_missed_packets(), 3 * kFrameCount);
  diagnostics.stop_capture(capture);
  diagnostics.stop_capture(other_capture);
  observer.begin_step(0);
  EXPECT_FALSE(observer.is_capturing());
}

}  // namespace
}  // namespace ftnat::test
