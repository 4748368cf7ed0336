// Runs a range of simulator seeds, or traces one. Exits with 1 if any breaks a promise.
#include <CLI/CLI.hpp>

#include "tests/simulation/scenario.h"

int main(int argc, char** argv) {
  using ftnat::simulation::RunResult;
  CLI::App app("Runs the seeded simulation of a group");
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  std::uint64_t seed_step = 1;
  std::string mutation;
  int trace_level = 0;
  bool has_ipv6 = false;
  app.add_option("--seed", first_seed, "The first seed");
  app.add_option("--count", seed_count, "The number of seeds");
  app.add_option("--step", seed_step, "The distance between seeds; 5 keeps to one schedule");
  app.add_option("--mutation", mutation, "A safety rule to switch off");
  app.add_flag("--ipv6", has_ipv6, "Make half of the subscribers IPv6 prefixes");
  app.add_flag("--trace", trace_level, "Print each fault and each change of status; twice, also each packet");
  CLI11_PARSE(app, argc, argv);

  RunResult total;
  std::uint64_t failure_count = 0;
  for (std::uint64_t index = 0; index < seed_count; ++index) {
    const std::uint64_t seed = first_seed + index * seed_step;
    const RunResult result = ftnat::simulation::run_seed(
        seed, mutation, static_cast<ftnat::simulation::TraceLevel>(trace_level), has_ipv6);
    total.emitted_count += result.emitted_count;
    total.epoch_count += result.epoch_count;
    total.fault_count += result.fault_count;
    total.recovery_count += result.recovery_count;
    total.automatic_recovery_count += result.automatic_recovery_count;
    total.operation_count += result.operation_count;
    total.truncation_count += result.truncation_count;
    total.tail_fetch_count += result.tail_fetch_count;
    total.simulated_ns += result.simulated_ns;
    if (result.violation.empty()) continue;
    ++failure_count;
    fmt::print("seed {}: {}\n", seed, result.violation);
    std::fflush(stdout);
  }
  fmt::print(
      "{} seeds, {} failed, {} faults, {} epochs, {} requested and {} automatic recoveries, {} operations, "
      "{} truncations, {} fetched tails, {} packets, {} simulated seconds\n",
      seed_count, failure_count, total.fault_count, total.epoch_count, total.recovery_count,
      total.automatic_recovery_count, total.operation_count, total.truncation_count, total.tail_fetch_count,
      total.emitted_count, total.simulated_ns / ftnat::kSecondNs);
  return failure_count == 0 ? 0 : 1;
}
