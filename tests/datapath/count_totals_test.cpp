#include <gtest/gtest.h>

#include "datapath/request_client.h"
#include "group/epoch.h"

namespace ftnat::datapath {
namespace {

struct Count {
  std::uint32_t counter;
  std::uint32_t ip_length;
};

TEST(CountTotalsTest, NoCountIsLostWhileThePrimaryAnswersNothing) {
  using Totals = std::array<std::pair<std::uint64_t, std::uint64_t>, 7>;
  HoldQueue held_frames(1);
  MessageQueue messages;
  RequestClient client({}, held_frames, messages, messages);
  client.handle_epoch({.epoch = 3}, {});
  Totals expected{};
  for (std::uint32_t index = 0; index < 6'000'000; ++index) {
    client.add_counts(std::span<const Count>(std::array{Count{index % 7, 40 + index % 1000}}), 0);
    ++expected[index % 7].first;
    expected[index % 7].second += 40 + index % 1000;
  }
  ASSERT_TRUE(client.has_too_many_counts());
  Totals actual{};
  for (MonotonicNs now_ns = 0; client.has_counts() && now_ns < 10 * kSecondNs; now_ns += kMillisecondNs) {
    client.send_requests(now_ns);
    for (; !messages.is_empty(); messages.pop_message()) {
      const auto [header, body] = messages.get_first();
      for (std::size_t offset = 0; offset < body.size(); offset += nat::kTrafficEntryBytes) {
        auto& [packet_count, byte_count] = actual.at(load_unaligned<std::uint32_t>(&body[offset]));
        ++packet_count;
        byte_count += load_unaligned<std::uint16_t>(&body[offset + 4]);
      }
      client.handle_answers(
          get_object_bytes(Answer{.sequence = header.sequence, .part = Answer::Part::kCounts}));
    }
  }
  EXPECT_EQ(actual, expected);
}

}  // namespace
}  // namespace ftnat::datapath
