#include "nat/sweeper.h"

#include <gtest/gtest.h>

#include "nat/standalone.h"

namespace ftnat {
namespace {

constexpr GroupTimeMs kDnsTimeoutMs = 2000;

void open_connections(StandaloneNat& nat, std::uint32_t count, std::uint16_t remote_port) {
  for (std::uint32_t index = 0; index < count; ++index) {
    nat.advance_time(0);
    const FlowKey key{{0x64400000 + index % 1024},
                      {0xC6130001},
                      static_cast<std::uint16_t>(index / 1024),
                      remote_port,
                      Protocol::kUdp};
    ASSERT_EQ(nat.get_executor().process({key}, 0, true).drop_reason, DropReason::kNone);
  }
}

TEST(Sweeper, SpreadsTheExpiriesOfAdjacentSlotsOverOneCycle) {
  constexpr std::uint32_t kShortLivedCount = 16 * ExpirySchedule::kPageSlots;
  constexpr std::uint32_t kLongLivedCount = 10 * kShortLivedCount;
  NatSettings settings{.external_prefixes = {{{0xC6120000}, 28}}};
  settings.timeouts.dns_ms = kDnsTimeoutMs;
  StandaloneNat nat({{{{0x64400000}, 22}}, /*port_block_size=*/64, /*max_connections=*/100'000}, settings, 1);
  open_connections(nat, kShortLivedCount, 53);
  open_connections(nat, kLongLivedCount, 443);
  const auto count_connections = [&] { return nat.get_state().slots.get_used_count(); };

  Sweeper sweeper(nat.get_executor(), 0, 1, 0);
  for (GroupTimeMs now = 1; now < kDnsTimeoutMs * 9 / 8 + kTickMs + 1100;) {
    const std::size_t start_count = count_connections();
    for (const GroupTimeMs end = now + 100; now < end; ++now) {
      while (sweeper.is_due(now)) sweeper.sweep_step(now);
      nat.seal_batch();
    }
    EXPECT_LE(start_count - count_connections(), kShortLivedCount / 4) << "in the 100 ms before " << now;
  }
  EXPECT_EQ(count_connections(), kLongLivedCount);
}

}  // namespace
}  // namespace ftnat
