#include "bench/fleet/fleet_bench.h"

#include <future>
#include <list>

#include "base/clock.h"
#include "base/errors.h"
#include "base/stop_signal.h"
#include "bench/faults/fault_plan.h"
#include "bench/fleet/fleet_report.h"
#include "bench/group/group_config.h"
#include "bench/progress.h"
#include "bench/tunnel/gateway_process.h"
#include "fleet/fleet_file.h"
#include "fleet/shard_gateway.h"
#include "port/ring/ring_network.h"
#include "port/ring/ring_port.h"

namespace ftnat::bench {
namespace {

constexpr std::uint32_t kPollIntervalMs = 10;
constexpr std::int64_t kPrimaryTimeoutMs = 120'000;

void throw_if_stopped(std::uint32_t wait_ms) {
  if (wait_for_stop_signal(wait_ms)) throw std::runtime_error("stopped by a signal");
}

// Moves the plan to the shard's addresses, and checks that the shard is configured for it.
TrafficPlan fit_plan(TrafficPlan plan, const fleet::Fleet& fleet, const std::string& shard) {
  const config::Config& config = fleet::get_shard(fleet, shard).config;
  plan.traffic.addresses.first_subscriber = config.nat.inside_prefixes.front().address;
  plan.traffic.addresses.first_external = config.nat.external_prefixes.front().address;
  plan.workload.seed += plan.traffic.addresses.first_external.value;
  plan.workload.nat.worker_count = config.datapath.worker_count;
  plan.traffic.forwarding_node_count = count_forwarding_nodes(config);
  config::Config expected = build_workload_config(plan.workload, plan.traffic);
  expected.nat.max_connections = expected.layout.max_connections = config.layout.max_connections;
  if (config.layout != expected.layout || config.nat != expected.nat ||
      config.datapath.port != config::PortKind::kTunnel) {
    throw InputError(
        fmt::format("shard {} is not configured for this workload and --scale; --print-shards "
                    "prints the tables that it needs",
                    shard));
  }
  return plan;
}

// One shard's generator and checker, the ring to its gateway, and the gateway.
class ShardDriver {
 public:
  ShardDriver(const TrafficPlan& plan, const fleet::Fleet& fleet, const std::string& shard)
      : shard_(shard),
        workload_(plan.workload),
        ring_path_(fmt::format("/dev/shm/ftnat-bench-{}-{}.ring", getpid(), shard)),
        ring_(ring_path_, adapt_ring_layout(plan_ring_layout(workload_, plan.traffic))),
        gateway_(fleet, shard,
                 [&](const config::Config&, const port::GatewayOptions& options) {
                   return port::create_ring_port(ring_path_, ring_.get_queue_count(), options.gateway_index);
                 }),
        traffic_(workload_, ring_, plan.traffic) {
    std::filesystem::remove(
        ring_path_);  // The gateway has mapped it, and a signal must leave nothing behind.
  }

  void warm_up() {
    const WallTimeMs deadline_ms = get_wall_time_ms() + kPrimaryTimeoutMs;
    for (; ring_.get_fence_epoch() == 0;
         std::this_thread::sleep_for(std::chrono::milliseconds(kPollIntervalMs))) {
      if (get_wall_time_ms() > deadline_ms) {
        throw std::runtime_error(fmt::format("no primary of shard {} has reached its gateway", shard_));
      }
    }
    traffic_.warm_up(make_progress_printer("warming up " + shard_, [] {}));
  }

  void start_period() {
    start_wall_time_ms_ = get_wall_time_ms();
    traffic_.start_period(
        {workload_.duration_s, workload_.packets_per_second, workload_.connections_per_second});
  }
  void stop_period() { traffic_.stop_period(); }

  void finish_run() {
    const PeriodResult period = traffic_.finish_period();
    const RunResult totals = traffic_.finish_run(make_progress_printer("probing " + shard_, [] {}));
    report_ = build_shard_report(period, totals, start_wall_time_ms_);
    report_["is_overloaded_on_purpose"] = workload_.is_overload;
    report_["gateway"] = gateway_.get_gateway().get_counters();
  }

  void add_report(Report& shards) const { shards[shard_] = report_; }

 private:
  const std::string shard_;
  const Workload workload_;
  const std::filesystem::path ring_path_;
  port::RingNetwork ring_;
  fleet::ShardGateway gateway_;
  TrafficRun traffic_;
  WallTimeMs start_wall_time_ms_ = 0;
  Report report_;
};

// Polls etcd for the intervals in which a shard of the whole fleet is not protected.
class RedundancyRecorder {
 public:
  explicit RedundancyRecorder(const fleet::Fleet& fleet)
      : store_(fleet), thread_(start_background_loop(fleet.local.poll_interval_ms, [this] {
          step_.run([this] { sample_health(); });
        })) {}

  Report finish_recording() {
    thread_ = {};
    return intervals_;
  }

 private:
  void sample_health() {
    store_.refresh();
    const fleet::FleetState state = store_.read_state();
    for (const auto& [name, shard] : state.placement.shards) {
      const bool is_protected = fleet::get_shard_health(state, name).is_protected();
      if (!is_protected && open_intervals_.try_emplace(name, intervals_.size()).second) {
        intervals_.push_back(
            {{"shard", name}, {"start_wall_time_ms", get_wall_time_ms()}, {"end_wall_time_ms", nullptr}});
      } else if (is_protected && open_intervals_.contains(name)) {
        intervals_[open_intervals_.extract(name).mapped()]["end_wall_time_ms"] = get_wall_time_ms();
      }
    }
  }

  fleet::FleetStore store_;
  RetriedStep step_{"redundancy record"};
  Report intervals_ = Report::array();
  std::map<std::string, std::size_t> open_intervals_;
  std::jthread thread_;
};

void run_in_parallel(std::list<ShardDriver>& drivers, void (ShardDriver::*step)()) {
  std::vector<std::future<void>> results;
  for (ShardDriver& driver : drivers) results.push_back(std::async(std::launch::async, step, &driver));
  for (std::future<void>& result : results) result.get();
}

void wait_for_start(double start_at_s) {
  const auto get_remaining_ms = [&] { return std::llround(start_at_s * 1000) - get_wall_time_ms(); };
  if (get_remaining_ms() < 0) {
    throw std::runtime_error(fmt::format("the warm-up ended {} ms after --start-at", -get_remaining_ms()));
  }
  print_progress(fmt::format("waiting {} ms for --start-at", get_remaining_ms()));
  while (get_remaining_ms() > 0) throw_if_stopped(1);
}

void measure_period(std::list<ShardDriver>& drivers, double duration_s) {
  for (ShardDriver& driver : drivers) driver.start_period();
  print_progress(fmt::format("measuring for {} s", duration_s));
  const MonotonicNs end_ns = get_monotonic_ns() + convert_s_to_ns(duration_s);
  while (get_monotonic_ns() < end_ns) {
    if (!wait_for_stop_signal(kPollIntervalMs)) continue;
    for (ShardDriver& driver : drivers) driver.stop_period();
    return;
  }
}

}  // namespace

Report run_fleet_bench(const BenchOptions& options, const FleetBenchOptions& fleet_options) {
  block_stop_signals();
  const fleet::Fleet fleet = fleet::load_fleet(fleet_options.fleet_path);
  TrafficPlan plan = load_traffic_plan(options);
  if (!list_all_faults(plan.workload).empty() || !options.get_config_overrides().empty()) {
    throw InputError(
        "--fleet does not control the nodes, so it takes no faults and only --set workload.KEY=VALUE");
  }
  plan.traffic.thread_count = std::max(options.generator_thread_count, 1U);
  plan.traffic.is_busy_polling = false;
  std::vector<std::string> shards = fleet_options.shards;
  for (const auto& [name, shard] : fleet.shards) {
    if (fleet_options.shards.empty()) shards.push_back(name);
  }
  std::list<ShardDriver> drivers;
  for (const std::string& shard : shards) drivers.emplace_back(fit_plan(plan, fleet, shard), fleet, shard);

  run_in_parallel(drivers, &ShardDriver::warm_up);
  if (fleet_options.start_at_s) wait_for_start(*fleet_options.start_at_s);
  std::optional<RedundancyRecorder> recorder;
  if (fleet_options.records_redundancy) recorder.emplace(fleet);
  measure_period(drivers, plan.workload.duration_s);
  run_in_parallel(drivers, &ShardDriver::finish_run);

  Report part = {{"shards", Report::object()}};
  for (const ShardDriver& driver : drivers) driver.add_report(part["shards"]);
  if (recorder) part["unprotected_intervals"] = recorder->finish_recording();
  return merge_fleet_reports(std::vector(1, part), shards, options.max_outage_ms);
}

}  // namespace ftnat::bench
