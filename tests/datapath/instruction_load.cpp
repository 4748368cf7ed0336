// Runs under callgrind for test_instructions.py. Each dump is named after its figure and the count of its
// units.
#include <fmt/format.h>
#include <valgrind/callgrind.h>

#include "tests/datapath/connection_load.h"

namespace ftnat::datapath {
namespace {

constexpr std::uint8_t kScaleShift = 4;
constexpr std::size_t kMeasuredBurstCount = 500;

auto create_meter(Stage measured_stage) {
  return [measured_stage](Stage stage, const auto& run_stage) {
    if (stage != measured_stage) return run_stage();
    CALLGRIND_TOGGLE_COLLECT;
    run_stage();
    CALLGRIND_TOGGLE_COLLECT;
  };
}

template <class Burst>
void count_instructions(std::string_view figure, std::size_t units_per_burst, Burst run_burst) {
  for (std::size_t index = 0; index < kMeasuredBurstCount; ++index) run_burst();
  const std::string name = fmt::format("{} {}", figure, kMeasuredBurstCount * units_per_burst);
  CALLGRIND_DUMP_STATS_AT(name.c_str());
}

// `suffix` follows the name of each figure.
bool run_load(std::uint32_t class_count, bool is_ipv6, const std::string& suffix) {
  const auto load = std::make_unique<ConnectionLoad>(kScaleShift, 0, class_count, is_ipv6);
  CALLGRIND_START_INSTRUMENTATION;
  count_instructions("connection" + suffix, kOpeningsPerBurst,
                     [&] { load->run_burst(kOpeningsPerBurst, create_meter(Stage::kPrimary)); });
  count_instructions("connection_replay" + suffix, kOpeningsPerBurst,
                     [&] { load->run_burst(kOpeningsPerBurst, create_meter(Stage::kReplay)); });
  // The first packet of a connection after a pause refreshes its row, and is no steady packet.
  for (std::size_t index = 0; index < 4 * kMeasuredBurstCount; ++index)
    load->run_steady_burst(ConnectionLoad::kRunUnmeasured);
  count_instructions("steady_packet" + suffix, kMaxBurstSize,
                     [&] { load->run_steady_burst(create_meter(Stage::kPrimary)); });
  count_instructions("opening" + suffix, kOpeningsPerBurst,
                     [&] { load->run_opening_burst(create_meter(Stage::kPrimary)); });
  CALLGRIND_STOP_INSTRUMENTATION;
  return !load->has_failed;
}

}  // namespace
}  // namespace ftnat::datapath

int main() {
  if (ftnat::datapath::run_load(1, false, "") && ftnat::datapath::run_load(1, true, "_nat64") &&
      ftnat::datapath::run_load(ftnat::nat::kMaxClassCount, false, "_256_classes"))
    return 0;
  fmt::print(stderr, "a packet was dropped, or replay diverged\n");
  return 1;
}
