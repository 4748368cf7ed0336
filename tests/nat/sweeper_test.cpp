#include "nat/state/sweeper.h"

#include <gtest/gtest.h>

#include "nat/translate/standalone.h"

namespace ftnat::nat {
namespace {

constexpr std::uint16_t kShortLivedPort = 53;
constexpr std::uint16_t kLongLivedPort = 443;
constexpr GroupTimeMs kDnsTimeoutMs = 2000;
constexpr GroupTimeMs kDeadlineMs = kDnsTimeoutMs * 9 / 8;

NatSettings create_settings() {
  NatSettings settings{.inside_prefixes = {{{0x64400000}, 22}}, .external_prefixes = {{{0xC6120000}, 26}}};
  settings.timeouts.dns_ms = kDnsTimeoutMs.get_value();
  return settings;
}

class SweeperTest : public testing::Test {
 protected:
  void open_connections(std::uint32_t count, std::uint16_t remote_port, GroupTimeMs now) {
    for (; count > 0; --count, ++opened_count_) {
      const packet::FlowKey key{{0x64400000 + opened_count_ % 1024},
                                {0xC6130001},
                                static_cast<std::uint16_t>(opened_count_ / 1024),
                                remote_port,
                                packet::Protocol::kUdp};
      ASSERT_EQ(nat_.get_executor().process({key}, now, true).drop_reason, packet::DropReason::kNone);
      if (opened_count_ % 1024 == 0) nat_.seal_batch();
    }
  }

  // Sweeps for 100 ms, with creations_per_ms new connections. Returns how many connections it removed.
  std::size_t sweep_interval(std::uint32_t creations_per_ms = 0) {
    const std::size_t start_count = count_connections();
    for (const GroupTimeMs end = now_ + 100; now_ < end; ++now_) {
      open_connections(creations_per_ms, kLongLivedPort, now_);
      while (sweeper_.is_due(now_)) sweeper_.sweep_step(now_);
      nat_.seal_batch();
    }
    return start_count + std::size_t{100} * creations_per_ms - count_connections();
  }

  std::size_t count_connections() { return nat_.get_state().slots.get_used_count(); }

  GroupTimeMs now_ = 1;

 private:
  std::uint32_t opened_count_ = 0;
  StandaloneNat nat_{{.max_connections = 1'000'000}, create_settings(), 1};
  Sweeper sweeper_{nat_.get_executor(), 0, 1, 0};
};

// Returns the pages, of 8,192, whose rows a new primary has read after duration_ms.
std::size_t count_completed_pages(GroupTimeMs duration_ms, bool has_spare_time) {
  constexpr std::size_t kPageCount = 8192;
  StandaloneNat nat({.max_connections = kPageCount * ExpirySchedule::kPageSlots}, create_settings(), 1);
  NatState& state = nat.get_state();
  state.slots.extend_to(kPageCount * ExpirySchedule::kPageSlots);
  Sweeper sweeper(nat.get_executor(), 0, 1, 0);
  constexpr GroupTimeMs kStartMs = 60'000;
  sweeper.start_pacing(kStartMs);
  for (GroupTimeMs now = kStartMs; now < kStartMs + duration_ms; ++now) {
    for (int step = 0; step < 32; ++step) sweeper.sweep_step(now, has_spare_time);
  }
  std::size_t count = 0;
  for (std::size_t page = 0; page < kPageCount; ++page) count += state.expiries.is_complete(page) ? 1 : 0;
  return count;
}

TEST(Sweeper, ANewPrimaryReadsItsRowsOverOneCycleOrSlowerWithoutSpareTime) {
  EXPECT_NEAR(count_completed_pages(100, true), 819, 50);
  EXPECT_EQ(count_completed_pages(1010, true), 8192);
  EXPECT_NEAR(count_completed_pages(1000, false), 4000, 50);
  EXPECT_EQ(count_completed_pages(4000, false), 8192);
}

TEST_F(SweeperTest, SpreadsTheExpiriesOfAdjacentSlotsOverOneCycle) {
  constexpr std::uint32_t kShortLivedCount = 16 * ExpirySchedule::kPageSlots;
  open_connections(kShortLivedCount, kShortLivedPort, 0);
  open_connections(10 * kShortLivedCount, kLongLivedPort, 0);
  while (now_ < kDeadlineMs + kTickMs + 1000) EXPECT_LE(sweep_interval(), kShortLivedCount / 4) << now_;
  EXPECT_EQ(count_connections(), 10 * kShortLivedCount);
}

TEST_F(SweeperTest, LimitsAMassExpiryButOutpacesNewConnections) {
  open_connections(800'000, kShortLivedPort, 0);
  while (now_ < kDeadlineMs + 2 * kTickMs) sweep_interval();
  EXPECT_NEAR(sweep_interval(), 50'000, 1000);
  EXPECT_NEAR(sweep_interval(/*creations_per_ms=*/200), 70'000, 1000);
  while (now_ < kDeadlineMs + 3000) sweep_interval();
  EXPECT_EQ(count_connections(), 20'000U);
}

}  // namespace
}  // namespace ftnat::nat
