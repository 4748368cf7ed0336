#include "base/resident_bytes.h"
#include "recovery/replayer.h"
#include "tests/nat/pool_fixture.h"

namespace ftnat::nat::pool_test {
namespace {

using AddedAddresses = PoolTest;

// A takeover waits for replay.
TEST_F(AddedAddresses, ReplayDoesNotCommitTheirMemory) {
  layout_.max_connections = 1000;
  start_nat();
  const log::BatchLog& log = nat_->get_log();
  StandaloneNat replica(layout_);
  recovery::Replayer replayer(replica.get_state());
  BatchIndex replayed_batch = 0;
  const auto replay_log = [&] {
    while (replayed_batch < log.get_last_batch())
      ASSERT_TRUE(replayer.replay(std::array{log.get_batch(++replayed_batch)}));
  };
  replay_log();
  settings_.external_prefixes.push_back({Ipv4Address{0x2C000000}, 19});  // 300 MB.
  nat_->reload(settings_);
  const std::uint64_t start_bytes = read_resident_bytes();
  replay_log();
  EXPECT_LT(read_resident_bytes(), start_bytes + (128U << 20));
  EXPECT_EQ(replica.get_state().pool.get_address_count(), 8 + 8192);
}

}  // namespace
}  // namespace ftnat::nat::pool_test
