// The limits of the generator, the checker and the ring by themselves. The NAT is replaced by a stateless
// one-to-one address translation, and the workload is kenmare.toml without its extras.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <numeric>

#include "base/clock.h"
#include "base/memory.h"
#include "base/threads.h"
#include "bench/traffic/traffic_run.h"
#include "port/ring/ring_port.h"
#include "tests/traffic/port_helpers.h"

namespace ftnat::bench {
namespace {

constexpr AddressPlan kAddresses{.first_external{0x0A000000}};

// Adds `delta` to the sum that a checksum covers.
void adjust_checksum(std::uint8_t* field, std::uint64_t delta, bool is_udp) {
  const std::uint64_t sum = (~(field[0] << 8 | field[1]) & 0xFFFF) + delta;
  std::uint16_t checksum = 0xFFFE - (sum - 1) % 0xFFFF;
  if (is_udp && checksum == 0) checksum = 0xFFFF;
  field[0] = checksum >> 8;
  field[1] = checksum;
}

void translate_frame(Frame& frame) {
  const bool is_outbound = frame.side == Side::kInside;
  std::uint8_t* address_field = frame.data + (is_outbound ? 26 : 30);
  const std::uint32_t offset = kAddresses.first_external.value - kAddresses.first_subscriber.value;
  const std::uint32_t before = __builtin_bswap32(load_unaligned<std::uint32_t>(address_field));
  const std::uint32_t after = before + (is_outbound ? offset : -offset);
  const std::uint32_t swapped = __builtin_bswap32(after);
  std::memcpy(address_field, &swapped, sizeof swapped);
  const std::uint64_t delta = std::uint64_t{after} + ~before;
  const std::uint8_t protocol = frame.data[23];
  --frame.data[22];
  adjust_checksum(frame.data + 24, delta + 0xFEFF, false);
  if (protocol != 1) adjust_checksum(frame.data + (protocol == 6 ? 50 : 40), delta, protocol == 17);
  frame.side = is_outbound ? Side::kOutside : Side::kInside;
}

void run_worker(const std::stop_token& stop, port::PortQueue& queue, int cpu, int idle_us) {
  configure_thread("worker", {&cpu, 1});
  std::array<Frame, 256> burst;
  while (!stop.stop_requested()) {
    const std::span frames = std::span(burst).first(queue.receive(burst));
    for (const Frame& frame : frames) prefetch_for_write(frame.data);
    for (Frame& frame : frames) translate_frame(frame);
    transmit_frames(queue, frames);
    if (frames.size() < burst.size() && idle_us != 0)
      std::this_thread::sleep_for(std::chrono::microseconds(idle_us));
  }
}

void run_benchmark(const Workload& workload, TrafficOptions options, const std::vector<double>& rates_mpps,
                   int idle_us, int first_cpu) {
  const MonotonicNs start_ns = get_monotonic_ns();
  const auto get_elapsed_s = [&] { return convert_to_s(get_monotonic_ns() - start_ns); };
  options.cpus.resize(options.thread_count);
  std::iota(options.cpus.begin(), options.cpus.end(), first_cpu + workload.nat.worker_count);
  const std::filesystem::path path = fmt::format("/dev/shm/ftnat-generator-benchmark-{}", getpid());
  port::RingNetwork ring(path, plan_ring_layout(workload, options));
  const port::TrafficPort port = port::create_ring_port(path, workload.nat.worker_count, 0);
  attract_traffic(port);
  fmt::print("ring ready at {:.1f} s\n", get_elapsed_s());
  TrafficRun run(workload, ring, options);
  std::vector<std::jthread> workers;
  for (std::size_t index = 0; index < workload.nat.worker_count; ++index) {
    workers.emplace_back(run_worker, std::ref(port.queues->get_queue(index)), first_cpu + index, idle_us);
  }
  fmt::print("generator ready at {:.1f} s\n", get_elapsed_s());
  run.warm_up({});
  fmt::print("warm at {:.1f} s\n", get_elapsed_s());
  for (const double rate_mpps : rates_mpps) {
    run.start_period({workload.duration_s, rate_mpps * 1e6, workload.connections_per_second});
    const PeriodResult result = run.finish_period();
    fmt::print(
        "{:5.1f} Mpps: delivered {:5.2f} Mpps, {:.0f} connections/s, lost {}, lag {:.1f} ms, p50 {:.1f} us, "
        "p99 {:.1f} us\n",
        rate_mpps, result.delivered_pps / 1e6, result.connections_per_second, result.lost_packets,
        result.max_generator_lag_ms, result.latency_all.get_quantile_us(0.5),
        result.latency_all.get_quantile_us(0.99));
  }
  const RunResult totals = run.finish_run({});
  fmt::print("probed at {:.1f} s; violations {}\n{}", get_elapsed_s(), fmt::join(totals.violations, " "),
             fmt::join(totals.violation_examples, "\n"));
}

}  // namespace
}  // namespace ftnat::bench

int main(int argc, char** argv) {
  ftnat::bench::Workload workload{
      .duration_s = 2, .connection_extras{0.02, 0, 0}, .packet_extras{0, 0, 0, 0}};
  workload.nat.external_address_count = workload.subscriber_count;
  ftnat::bench::TrafficOptions options{.addresses = ftnat::bench::kAddresses};
  std::vector<double> rates_mpps;
  int idle_us = 0;
  int first_cpu = 0;
  double burst_rate = 0;
  CLI::App app;
  app.add_option("--first-cpu", first_cpu, "The workers and the threads take the CPUs from this one on");
  app.add_option("--burst-rate", burst_rate, "Connections in each second, from all subscribers evenly");
  app.add_option("--live-connections", workload.live_connections);
  app.add_option("--idle-us", idle_us,
                 "A worker sleeps this long on an empty queue, so more buffers are in use");
  app.add_option("--workers", workload.nat.worker_count);
  app.add_option("--threads", options.thread_count);
  app.add_option("--flow-skew", workload.flow_skew);
  app.add_option("--connection-rate", workload.connections_per_second);
  app.add_option("--prefill", workload.prefill_waiting_entries);
  app.add_flag("--headers-only", options.is_headers_only);
  app.add_option("rates_mpps", rates_mpps)->required();
  CLI11_PARSE(app, argc, argv);
  if (burst_rate > 0) {
    workload.bursts.push_back({.duration_s = workload.duration_s,
                               .kind = ftnat::bench::BurstKind::kConnections,
                               .rate = burst_rate,
                               .subscriber_count = workload.subscriber_count});
  }
  ftnat::bench::run_benchmark(workload, options, rates_mpps, idle_us, first_cpu);
}
