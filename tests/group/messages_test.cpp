#include "group/messages.h"

#include <gtest/gtest.h>

#include "base/tagged_parts.h"

namespace ftnat::group {
namespace {

TEST(HeartbeatWithSummaryTest, TheLargestSummaryFitsAnMtuOf576) {
  const LogPosition position{Epoch{(std::uint64_t{1} << 40) - 1}, BatchIndex{(std::uint64_t{1} << 48) - 1}};
  const WallTimeMs time_ms{(std::int64_t{1} << 48) - 1};
  StateSummary summary{{UINT64_MAX, time_ms}, position, position, time_ms, position.epoch};
  for (int count = 0; count < 1000; ++count)
    summary.history.add_recovery({UINT64_MAX, position}, time_ms, 7, true);
  summary.history.automatic_count = log::History::kMaxAutomaticCount;
  const HeartbeatWithSummary message({.sequence = 7}, summary);
  const Bytes payload = message.get_bytes();
  EXPECT_LE(payload.size(), 576U - 60);  // The headers of IP, UDP and the encryption.
  EXPECT_EQ(parse_heartbeat(payload).value_or(Heartbeat()).sequence, 7U);
  const StateSummary parsed = parse_state_summary(payload).value_or(StateSummary());
  EXPECT_TRUE(std::ranges::equal(get_object_bytes(parsed), get_object_bytes(summary)));
}

TEST(HeartbeatWithSummaryTest, AnotherSizeIsRefused) {
  const HeartbeatWithSummary message({}, {.position = {3, 500}});
  const Bytes payload = message.get_bytes();
  for (std::size_t size_bytes = 0; size_bytes <= HeartbeatWithSummary::kMaxBytes; ++size_bytes) {
    std::vector resized(payload.begin(), payload.end());
    resized.resize(size_bytes);
    EXPECT_EQ(parse_heartbeat(resized).has_value(), size_bytes == payload.size());
  }
}

TEST(GroupMessages, AnUnknownTaggedPartIsSkipped) {
  const auto add_part = [](Bytes message) {
    std::vector bytes(message.begin(), message.end());
    append_tagged_part(bytes, 9, get_object_bytes(UINT64_MAX));
    return bytes;
  };
  const Heartbeat heartbeat{.sequence = 7};
  EXPECT_EQ(parse_heartbeat(add_part(get_object_bytes(heartbeat))).value().sequence, 7U);
  EXPECT_FALSE(parse_state_summary(add_part(get_object_bytes(heartbeat))));
  const auto payload = add_part(HeartbeatWithSummary(heartbeat, {.position = {3, 500}}).get_bytes());
  EXPECT_EQ(parse_heartbeat(payload).value().sequence, 7U);
  EXPECT_EQ(parse_state_summary(payload).value().position.batch, 500);
  const auto ack = add_part(get_object_bytes(Ack{.session = 5}));
  EXPECT_EQ(parse_ack(ack).value().session, 5U);
  EXPECT_FALSE(parse_ack(Bytes(ack).first(ack.size() - 1)));
}

}  // namespace
}  // namespace ftnat::group
