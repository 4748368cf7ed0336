// One thread's time for the whole life of a connection, on the primary and in replay: the first packet, a TCP
// handshake and close for half of them, the expiry, and the reservations. 2M subscribers open 400,000 a
// second in simulated time.
#include <benchmark/benchmark.h>

#include "tests/datapath/connection_load.h"

namespace ftnat::datapath {
namespace {

constexpr std::size_t kMeasuredBurstCount = 21'000;

constexpr std::size_t kSampleBurstCount = 30;  // The sweeper runs in every fifth.

// The median sample counts, since a busy host preempts some. Several replay threads
// get a sample's bursts at once, like a replica that lags, and replay_ns is then the elapsed time.
void run_connection_lives(benchmark::State& benchmark_state) {
  const auto load = std::make_unique<ConnectionLoad>(0, benchmark_state.range(0));
  load->replay_options.thread_count = benchmark_state.range(1);
  load->bursts_per_replay = benchmark_state.range(1) == 1 ? 1 : kSampleBurstCount;
  const std::uint64_t start_record_count = load->replayer.get_record_count();
  std::array<std::vector<double>, 2> times_ns;
  while (benchmark_state.KeepRunning()) {
    load->run_burst(kOpeningsPerBurst, [&](Stage stage, const auto& run_stage) {
      const MonotonicNs start_ns = get_monotonic_ns();
      run_stage();
      const MonotonicNs duration_ns = get_monotonic_ns() - start_ns;
      times_ns[static_cast<std::size_t>(stage)].push_back(static_cast<double>(duration_ns.get_value()));
    });
  }
  if (load->has_failed) benchmark_state.SkipWithError("a packet was dropped, or replay diverged");
  const auto get_median_ns = [](const std::vector<double>& burst_times_ns) {
    std::vector<double> samples(burst_times_ns.size() / kSampleBurstCount);
    for (std::size_t index = 0; index < burst_times_ns.size(); ++index)
      samples[index / kSampleBurstCount] += burst_times_ns[index];
    std::ranges::sort(samples);
    return samples[samples.size() / 2] / (kSampleBurstCount * kOpeningsPerBurst);
  };
  benchmark_state.counters["primary_ns"] = get_median_ns(times_ns[0]);
  benchmark_state.counters["replay_ns"] = get_median_ns(times_ns[1]);
  benchmark_state.counters["records"] =
      static_cast<double>(load->replayer.get_record_count() - start_record_count) /
      (kMeasuredBurstCount * kOpeningsPerBurst);
}
// A subscriber has about one connection, or eight. With eight, every eighth opening reserves further ports.
BENCHMARK(run_connection_lives)
    ->ArgNames({"idle_shift", "replay_threads"})
    ->ArgsProduct({{0, 3}, {1, 3}})
    ->Iterations(kMeasuredBurstCount);

}  // namespace
}  // namespace ftnat::datapath
