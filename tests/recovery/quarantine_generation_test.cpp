// More recoveries than a block's generation can count.
#include <gtest/gtest.h>

#include "nat/pool/recovery_quarantine.h"
#include "recovery/replayer.h"
#include "tests/recovery/sample_history.h"
#include "tests/recovery/store_writer.h"

namespace ftnat::recovery {
namespace {

TEST(QuarantineGenerationTest, EveryRecoveryQuarantinesTheBlocksOfAllEarlierOnes) {
  constexpr std::uint32_t kFirstSubscriber = 0x64400000;
  const nat::NatLayout layout{.max_connections = 1000};
  nat::StandaloneNat nat(layout,
                         {.inside_prefixes = {{Ipv4Address{kFirstSubscriber}, 24}},
                          .external_prefixes = {{Ipv4Address{0xC6120001}, 32}}},
                         1);
  const nat::NatState& state = nat.get_state();
  nat::NatState replayed(layout, 1);
  nat::NatState loaded(layout, 1);
  BatchIndex copied_batch = 0;
  const auto copy_batches = [&] {
    while (copied_batch < nat.get_log().get_last_batch()) {
      const std::vector<log::BatchView> batches{nat.get_log().get_batch(++copied_batch)};
      ASSERT_TRUE(Replayer(replayed).replay(batches));
      ASSERT_TRUE(load_disk_batches(loaded, batches));
    }
  };
  std::vector<std::uint32_t> blocks;
  for (std::uint32_t index = 0; index < 70; ++index) {
    copy_batches();
    const packet::FlowKey key{{kFirstSubscriber + index}, {0xC6130000}, 5000, 80, packet::Protocol::kUdp};
    const Endpoint external = nat.get_executor().process({key}, 0, true).translated;
    blocks.push_back(state.get_policy().find_block(external));
    nat.seal_batch();
    copy_batches();
    nat.start_recovery_quarantine();
    for (const std::uint32_t block : blocks) {
      ASSERT_EQ(state.pool.get_bound_ports(block) & ~nat::get_quarantined_ports(state, block, 0), 0)
          << "recovery " << index + 1;
    }
  }
  copy_batches();
  EXPECT_EQ(replayed.compute_digest(), state.compute_digest());
  EXPECT_EQ(loaded.compute_digest(), state.compute_digest());
}

}  // namespace
}  // namespace ftnat::recovery
