// A measurement for journal/port-quarantine.md. Run it with --gtest_also_run_disabled_tests.
#include <fmt/format.h>

#include <random>

#include "tests/nat/pool_fixture.h"

namespace ftnat::nat::pool_test {
namespace {

// Four addresses, and subscribers whose mappings arrive at random and last for one timeout.
class QuarantineCost : public PoolTest {
 protected:
  static constexpr std::uint32_t kLifetimeS = 339;

  struct Load {
    const char* name;
    std::uint32_t subscriber_count;
    std::uint32_t mapping_count;  // Of each, on average.
  };

  // Returns the percentages of the new TCP and UDP mappings that were refused.
  std::string run_load(const Load& load, std::uint32_t tcp_percent, std::uint32_t duration_s) {
    std::array<double, 2> sent_counts{};
    std::array<double, 2> refused_counts{};
    for (std::uint32_t second = 0; second < duration_s; ++second) {
      run_idle(1000, 1000);
      for (std::uint32_t count = load.subscriber_count * load.mapping_count / kLifetimeS; count > 0;
           --count) {
        const std::uint32_t subscriber = random_() % load.subscriber_count;
        const std::size_t index = random_() % 100 < tcp_percent ? 0 : 1;
        protocol_ = index == 0 ? packet::Protocol::kTcp : packet::Protocol::kUdp;
        ++sent_counts[index];
        refused_counts[index] +=
            static_cast<double>(count_refusals(subscriber, 1, 1, next_ports_[subscriber]++));
      }
    }
    return fmt::format("{:.1f} / {:.1f}", 100 * refused_counts[0] / sent_counts[0],
                       100 * refused_counts[1] / sent_counts[1]);
  }

  std::mt19937 random_{1};
  std::array<std::uint16_t, 4096> next_ports_{};
};

TEST_F(QuarantineCost, DISABLED_PrintsTheRefusals) {
  layout_.max_connections = 300'000;
  settings_ = {.inside_prefixes = {{Ipv4Address{kFirstInside}, 20}},
               .external_prefixes = {{Ipv4Address{kFirstExternal}, 30}},
               .timeouts = {.tcp_transitory_ms = 300'000}};
  for (const Load& load : {Load{"50% of the blocks", 2016, 20}, Load{"90% of the blocks", 3629, 20},
                           Load{"50% of the ports", 126, 1024}, Load{"90% of the ports", 227, 1024}}) {
    for (const std::uint32_t tcp_percent : {50, 90}) {
      for (const int recovery_count : {1, 4}) {
        fmt::print("| {} | {}% | {} ", load.name, tcp_percent, recovery_count);
        for (const FormatLevel level : {0, 1}) {
          layout_.format_level = level;
          now_ = 1;
          start_nat();
          run_load(load, tcp_percent, 2 * kLifetimeS);
          const std::string before = run_load(load, tcp_percent, kLifetimeS);
          for (int count = 1; count <= recovery_count; ++count) {
            start_recovery();
            if (count < recovery_count) run_load(load, tcp_percent, 600);
          }
          const std::string short_phase = run_load(load, tcp_percent, kLifetimeS);
          if (level == 0) fmt::print("| {} ", before);
          fmt::print("| {} | {} ", short_phase, run_load(load, tcp_percent, 3 * kLifetimeS));
        }
        fmt::print("|\n");
      }
    }
  }
}

}  // namespace
}  // namespace ftnat::nat::pool_test
