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

}  // namespace
}  // namespace ftnat::nat::pool_test
