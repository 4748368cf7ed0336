// The wall time of a batch whose packets have left before its seal.
#include "tests/replica/log_node.h"

namespace ftnat::replica {
namespace {

TEST(BatchTimeTest, WithoutReplicationABatchIsNotStampedAfterItsFirstPacket) {
  LogNode node(config::Standby::kHot, std::size_t{4} << 20, /*is_replicated=*/false);
  node.open_epoch(1);
  std::uint16_t source_port = 1000;
  for (const int delay_ms : {4, 50, 3000}) {
    node.clock.now_ns += 10 * kMillisecondNs;
    ASSERT_FALSE(node.writer.seal_batch());
    const WallTimeMs packet_time_ms = node.clock.get_wall_time_ms();
    node.send_packet(++source_port);
    node.clock.now_ns += delay_ms * kMillisecondNs;
    ASSERT_TRUE(node.writer.seal_batch());
    node.commit_log();
    const log::BatchHeader header = node.log.get_batch(node.log.get_last_batch()).get_header();
    EXPECT_EQ(header.wall_time_ms, packet_time_ms);
    EXPECT_EQ(get_max_error_ms(header.clock_error), delay_ms == 3000 ? 4096 : 0);
  }
}

TEST(BatchTimeTest, TheBatchWhoseStampJumpsAfterAPauseFollowsAnOutage) {
  LogNode node(config::Standby::kHot, std::size_t{4} << 20, /*is_replicated=*/false);
  node.open_epoch(1);
  std::uint16_t source_port = 1000;
  const auto seal_after = [&](std::int64_t delay_ms) {
    node.send_packet(++source_port);
    node.clock.now_ns += convert_ms_to_ns(delay_ms);
    EXPECT_TRUE(node.writer.seal_batch());
    node.commit_log();
    return node.log.get_batch(node.log.get_last_batch()).get_header();
  };
  const log::BatchHeader paused = seal_after(3000);
  const log::BatchHeader next = seal_after(1);
  EXPECT_EQ(next.wall_time_ms - paused.wall_time_ms, 3000);
  EXPECT_TRUE(next.follows_outage());
  EXPECT_FALSE(seal_after(1).follows_outage());
}

}  // namespace
}  // namespace ftnat::replica
