// The CPU time of each part of a policy change, by what waits for it: the link task, the paused workers, or
// nothing. The policy has the most static mappings that the configuration allows.
#include <benchmark/benchmark.h>

#include <ctime>

#include "nat/policy/policy_change.h"
#include "nat/pool/idle_reserver.h"
#include "nat/translate/executor.h"

namespace ftnat::nat {
namespace {

constexpr std::uint32_t kFirstInsideAddress = 0x64400000;
constexpr std::uint32_t kFirstExternalAddress = 0x0A000000;

double read_thread_cpu_ms() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e3 + static_cast<double>(time.tv_nsec) / 1e6;
}

// Runs the steps of primary::SettingsChange.
struct PolicyChanger {
  PolicyChanger() { sequencer.open_batch(1); }

  benchmark::UserCounters change_settings(const NatSettings& settings) {
    benchmark::UserCounters counters;
    const auto measure_step = [&](const char* name, auto run_step) {
      const double start_ms = read_thread_cpu_ms();
      run_step();
      counters[name].value += read_thread_cpu_ms() - start_ms;
    };
    const auto previous = state.share_policy();
    std::shared_ptr<Policy> policy;
    std::vector<std::uint8_t> body;
    measure_step("derive_ms", [&] {
      policy = derive_policy(state, settings, {});
      body = encode_policy(policy->get_data());
    });
    if (previous) measure_step("inherit_ms", [&] { policy->inherit_mapping_batches(*previous); });
    state.prefault_tables(*policy);
    measure_step("indexes_ms", [&] {
      while (!state.bindings.prepare_indexes(*policy)) {
      }
    });
    if (previous) {
      measure_step("paused_check_ms", [&] {
        release_conflicting_spare_blocks(executor, *policy, 0);
        check_policy_conflicts(state, *policy);
      });
    }
    measure_step("link_ms", [&] {
      FTNAT_ASSERT(append_policy_batch(state, sequencer, log, {.position = {1, 0}}, *policy, body));
    });
    measure_step("paused_install_ms", [&] { install_appended_policy(state, policy); });
    return counters;
  }

  NatState state{{.max_connections = 1000}, 1};
  log::BatchLog log{std::size_t{64} << 20};
  log::Sequencer sequencer{1, std::size_t{256} << 10};
  Executor executor{state, sequencer.get_stream(0), 0};
};

NatSettings create_pool_settings(std::uint8_t external_prefix_length) {
  NatSettings settings{.inside_prefixes = {{{kFirstInsideAddress}, 15}},
                       .external_prefixes = {{{kFirstExternalAddress}, external_prefix_length}},
                       .max_connections = 1000};
  settings.port_block_size = 4096;
  return settings;
}

// The arguments are the external prefix's length, and how many of the mappings the change adds.
void add_static_mappings(benchmark::State& benchmark_state) {
  for ([[maybe_unused]] auto iteration : benchmark_state) {
    NatSettings settings = create_pool_settings(benchmark_state.range(0));
    PolicyChanger changer;
    changer.change_settings(settings);
    for (std::uint32_t index = 0; index < kMaxStaticMappingCount; ++index) {
      if (index == kMaxStaticMappingCount - benchmark_state.range(1)) changer.change_settings(settings);
      const std::uint32_t external_index = index * 40'503 % kMaxStaticMappingCount;  // A permutation.
      settings.static_mappings.push_back(
          {.inside = {{kFirstInsideAddress + index}, 80},
           .external = {{kFirstExternalAddress + external_index % 1024},
                        static_cast<std::uint16_t>(2000 + external_index / 1024)}});
    }
    benchmark_state.counters = changer.change_settings(settings);
  }
}
BENCHMARK(add_static_mappings)
    ->ArgsProduct({{22, 14}, {1, kMaxStaticMappingCount}})
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

// The argument is the number of bound hosts.
void raise_max_hosts(benchmark::State& benchmark_state) {
  const auto host_count = static_cast<std::uint32_t>(benchmark_state.range(0));
  for ([[maybe_unused]] auto iteration : benchmark_state) {
    NatSettings settings = create_pool_settings(22);
    settings.nat64 = {.inside_prefixes = {{{0x2001'0DB8'0100'0000, 0}, 48}}, .max_hosts = host_count};
    PolicyChanger changer;
    changer.change_settings(settings);
    for (std::uint32_t slot = 1; slot <= host_count; ++slot) {
      const HostRow row{{0x2001'0DB8'0100'0000, slot}, 1, 1};
      changer.state.bindings.hosts.restore(slot, row, 1);
      changer.state.bindings.link_host(slot, row, 1);
    }
    ++settings.nat64.max_hosts;
    benchmark_state.counters = changer.change_settings(settings);
  }
}
BENCHMARK(raise_max_hosts)
    ->Arg(5'000'000)
    ->Arg(kMaxHostCount - 1)
    ->Iterations(1)
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace ftnat::nat
