#include <gtest/gtest.h>

#include "nat/pool/idle_reserver.h"
#include "nat/translate/standalone.h"

namespace ftnat::nat {
namespace {

constexpr std::uint32_t kFirstSubscriber = 0x64400000;
constexpr std::uint32_t kTimeoutMs = 4000;

class SpareBlocks : public testing::TestWithParam<std::uint32_t> {
 protected:
  void run_idle(GroupTimeMs duration_ms) {
    for (const GroupTimeMs end_ms = now_ + duration_ms; now_ < end_ms; now_ += 10) {
      sweeper_.sweep_all(now_);
      nat_.advance_time(now_);
      while (reserver_.is_due(now_)) reserver_.run_step(now_);
      nat_.seal_batch();
    }
  }

  // Sends one packet from each of the last `count` subscribers. Returns how many passed.
  std::uint32_t send_packets(std::uint32_t count) {
    std::uint32_t passed_count = 0;
    for (std::uint32_t subscriber = 65'536 - count; subscriber < 65'536; ++subscriber) {
      nat_.advance_time(now_);
      const packet::FlowKey key{
          {kFirstSubscriber + subscriber}, {0xC6130001}, 1000, 80, packet::Protocol::kUdp};
      passed_count +=
          nat_.get_executor().process({key}, now_, true).drop_reason == packet::DropReason::kNone ? 1 : 0;
    }
    return passed_count;
  }

  StandaloneNat nat_{{{{Ipv4Address{kFirstSubscriber}, 16}}, GetParam(), 100'000},
                     {.external_prefixes = {{Ipv4Address{0xC6120001}, 32}},
                      .timeouts = {kTimeoutMs, 500, 500, kTimeoutMs, 500, 500, 200}},
                     1};
  IdleReserver reserver_{nat_.get_executor(), 0, 1};
  Sweeper sweeper_{nat_.get_executor(), 0, 1, 0, true};
  GroupTimeMs now_ = 1;
};

TEST_P(SpareBlocks, CauseNoRefusalAfterARecoveryQuarantine) {
  const std::uint32_t block_count = kDynamicPortCount / GetParam();
  run_idle(1000);
  nat_.start_recovery_quarantine();
  EXPECT_EQ(send_packets(block_count / 2), block_count / 2);
  EXPECT_EQ(send_packets(block_count), block_count / 2);
  for (int round = 0; round < 3; ++round) {
    run_idle(GroupTimeMs{kTimeoutMs / 2});
    EXPECT_EQ(send_packets(block_count / 2), block_count / 2);
  }
  EXPECT_EQ(send_packets(block_count), block_count);
}

INSTANTIATE_TEST_SUITE_P(BlockSize, SpareBlocks, testing::Values(2, 8, 16, 64));

// Subscribers join one after another until their mappings need nine tenths of the address. The early ones
// take a further block for their reserved ports.
TEST(ReservedPortsOfACrowdedAddress, LeaveTheBlocksThatTheMappingsDoNotNeed) {
  constexpr GroupTimeMs kStepMs = 100;
  constexpr GroupTimeMs kLifetimeMs = 11'500;  // Of a mapping, with the slack and the sweeper's delay.
  constexpr GroupTimeMs kRampMs = 200'000;
  for (const std::uint32_t port_count : {40, 100}) {
    const std::uint32_t subscriber_count = kDynamicPortCount / 64 / (port_count / 64 + 1) * 9 / 10;
    StandaloneNat nat({{{Ipv4Address{kFirstSubscriber}, 22}}, 64, 100'000},
                      {.external_prefixes = {{Ipv4Address{0xC6120001}, 32}},
                       .timeouts = {.udp_ms = 10'000, .port_block_quarantine_ms = 30'000}},
                      1);
    std::size_t refused_count = 0;
    for (GroupTimeMs now = kStepMs; now < kRampMs + kLifetimeMs; now += kStepMs) {
      const auto port = static_cast<std::uint16_t>(now * port_count / kLifetimeMs);
      if (port == (now - kStepMs) * port_count / kLifetimeMs) continue;
      for (std::uint32_t index = 0; index < subscriber_count * std::min(now, kRampMs) / kRampMs; ++index) {
        nat.advance_time(now);
        const packet::FlowKey key{{kFirstSubscriber + index}, {0xC6130001}, port, 80, packet::Protocol::kUdp};
        refused_count +=
            nat.get_executor().process({key}, now, true).drop_reason != packet::DropReason::kNone ? 1 : 0;
      }
    }
    EXPECT_EQ(refused_count, 0) << port_count;
  }
}

}  // namespace
}  // namespace ftnat::nat
