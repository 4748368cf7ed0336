#include <gtest/gtest-spi.h>

#include "base/resident_bytes.h"
#include "nat/policy/policy_change.h"
#include "tests/nat/pool_fixture.h"

namespace ftnat::nat::pool_test {
namespace {

TEST(RetiredAddresses, TakeNoMemoryInALoadedState) {
  constexpr std::uint32_t kRetiredCount = 8192;  // 300 MB.
  NatState state({.max_connections = 1000}, 1);
  const auto policy = std::make_shared<Policy>(
      state.layout, PolicyData{.address_ranges = {{{kFirstExternal}, kRetiredCount, AddressState::kRetired},
                                                  {{kFirstExternal + kRetiredCount}, 1}}});
  const std::uint64_t start_bytes = read_resident_bytes();
  state.install_policy(policy);
  state.prefault_tables(*policy);
  EXPECT_LT(read_resident_bytes(), start_bytes + (64U << 20));
}

using RetiredSubscribers = PoolTest;

// A removed address keeps its index, and so its rows and counters, in case it is added again.
TEST_F(RetiredSubscribers, ExpectedFailureTheirSlotsAreNeverReused) {
  settings_.inside_prefixes = {{{kFirstInside}, 24}};
  start_nat();
  for (std::uint32_t round = 1; round <= 4; ++round) {
    settings_.inside_prefixes = {{{kFirstInside + round * 256}, 24}};
    nat_->reload(settings_);
    run_idle(1000, 100);
  }
  const std::size_t slot_count = nat_->get_state().subscribers.get_slot_count();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(slot_count, 3U * 256), "slot_count");
}

}  // namespace
}  // namespace ftnat::nat::pool_test
