#include "bench/traffic/traffic_run.h"

#include <future>

#include "base/clock.h"
#include "base/errors.h"
#include "bench/traffic/generator.h"

namespace ftnat::bench {

constexpr auto kProgressInterval = std::chrono::milliseconds(100);
constexpr MonotonicNs kPeriodStartDelayNs =
    20 * kMillisecondNs;  // Lets every thread see the command in time.

// Runs tasks on its own thread, and the generator's idle step between them.
class GeneratorThread {
 public:
  GeneratorThread(Scenario& scenario, std::size_t index, port::NetworkLink& link,
                  const GeneratorControl& control)
      : generator_(scenario, index, link, control),
        thread_([=, this, &scenario](const std::stop_token& stop) {
          const std::span<const int> cpus = scenario.options.cpus;
          configure_thread(fmt::format("generator-{}", index),
                           cpus.empty() ? cpus : cpus.subspan(index % cpus.size(), 1));
          while (!stop.stop_requested()) {
            if (has_task_.exchange(false)) {
              std::exchange(task_, {})(generator_);
            } else {
              generator_.run_idle_step();
            }
          }
        }) {}

  // Requires that the previous task has finished.
  std::future<void> submit(const std::function<void(Generator&)>& function) {
    task_ = std::packaged_task<void(Generator&)>(function);
    std::future<void> future = task_.get_future();
    has_task_ = true;
    return future;
  }

  void stop() { thread_ = {}; }
  Generator& get_generator() { return generator_; }

 private:
  Generator generator_;
  std::packaged_task<void(Generator&)> task_;
  std::atomic<bool> has_task_{false};
  std::jthread thread_;
};

void add_totals(RunResult& sum, const RunResult& addend) {
  constexpr std::size_t kMaxExampleCount = 24;
  for (std::size_t index = 0; index < sum.violations.size(); ++index)
    sum.violations[index] += addend.violations[index];
  sum.checked_packets += addend.checked_packets;
  sum.probed_connections += addend.probed_connections;
  sum.is_probe_complete &= addend.is_probe_complete;
  sum.refused_connections += addend.refused_connections;
  sum.silent_warm_up_refusals += addend.silent_warm_up_refusals;
  sum.silent_period_refusals += addend.silent_period_refusals;
  sum.emitted_traffic.merge(addend.emitted_traffic);
  sum.unemitted_count += addend.unemitted_count;
  std::ranges::copy(addend.port_samples, std::back_inserter(sum.port_samples));
  if (sum.violation_examples.size() < kMaxExampleCount) {
    std::ranges::copy(addend.violation_examples, std::back_inserter(sum.violation_examples));
  }
}

struct TrafficRun::State {
  State(const Workload& workload, port::NetworkEnd& network, TrafficOptions options)
      : scenario(workload, std::move(options), network), threads(scenario.options.thread_count) {
    run_on_threads(threads.size(), [&](std::size_t index) {
      threads[index] = std::make_unique<GeneratorThread>(scenario, index, network.get_link(index), control);
    });
  }

  void start_tasks(const std::function<void(Generator&, std::size_t)>& function) {
    FTNAT_ASSERT(tasks.empty());
    for (std::size_t index = 0; index < threads.size(); ++index) {
      tasks.push_back(
          threads[index]->submit([function, index](Generator& generator) { function(generator, index); }));
    }
  }

  void wait_for_tasks(const ProgressCallback& report_progress = {}) {
    for (std::future<void>& task : tasks) {
      while (task.wait_for(kProgressInterval) == std::future_status::timeout) {
        if (report_progress) report_progress(get_progress());
      }
      task.get();
    }
    tasks.clear();
    if (report_progress) report_progress(get_progress());
  }

  [[nodiscard]] Progress get_progress() const {
    Progress sum;
    for (const auto& thread : threads) {
      const Progress progress = thread->get_generator().get_progress();
      sum.completed_count += progress.completed_count;
      sum.total_count += progress.total_count;
    }
    return sum;
  }

  GeneratorControl control;
  Scenario scenario;
  MonotonicNs period_start_ns = 0;
  std::vector<MarkedFault> faults;
  std::vector<PeriodPart> parts;
  std::vector<std::future<void>> tasks;
  std::vector<std::unique_ptr<GeneratorThread>> threads;  // Last, so that they stop first.
};

TrafficRun::TrafficRun(const Workload& workload, port::NetworkEnd& network, TrafficOptions options)
    : state_(std::make_unique<State>(workload, network, std::move(options))) {}

TrafficRun::~TrafficRun() { state_->control.is_cancelled = true; }

void TrafficRun::warm_up(const ProgressCallback& report_progress) {
  const double timeout_s = state_->scenario.options.stall_timeout_s;
  std::uint64_t delivered_count = get_delivered_count();
  MonotonicNs last_delivery_ns = get_monotonic_ns();
  state_->start_tasks([](Generator& generator, std::size_t) { generator.run_warm_up(); });
  state_->wait_for_tasks([&](const Progress& progress) {
    if (const std::uint64_t count = get_delivered_count(); std::exchange(delivered_count, count) != count) {
      last_delivery_ns = get_monotonic_ns();
    }
    if (get_monotonic_ns() - last_delivery_ns > convert_s_to_ns(timeout_s)) {
      throw std::runtime_error(
          fmt::format("the NAT emitted no packet for {} s during the warm-up", timeout_s));
    }
    if (report_progress) report_progress(progress);
  });
  const auto has_opened = [](const auto& thread) { return thread->get_generator().get_opened_count() != 0; };
  if (delivered_count == 0 && std::ranges::any_of(state_->threads, has_opened)) {
    throw std::runtime_error("the NAT emitted no valid packet during the warm-up");
  }
}

MonotonicNs TrafficRun::start_period(const PeriodSpec& spec) {
  State& state = *state_;
  state.start_tasks([spec](Generator& generator, std::size_t) { generator.prepare_period(spec); });
  state.wait_for_tasks();
  state.faults.clear();
  state.parts.resize(state.threads.size());
  state.period_start_ns = get_monotonic_ns() + kPeriodStartDelayNs;
  state.control.period_end_ns = state.period_start_ns + convert_s_to_ns(spec.duration_s);
  state.start_tasks([&state, spec](Generator& generator, std::size_t index) {
    state.parts[index] = generator.run_period(spec, state.period_start_ns);
  });
  return state.period_start_ns;
}

void TrafficRun::mark_fault(const MarkedFault& fault) { state_->faults.push_back(fault); }

void TrafficRun::watch_silence(NodeIndex node, const std::atomic<MonotonicNs>& silence_start_ns) {
  state_->scenario.silence_start_times.at(node) = &silence_start_ns;
}

void TrafficRun::open_connections(std::uint32_t count) {
  state_->control.requested_connection_count += count;
}

void TrafficRun::stop_period() {
  // A later time than any thread has staged a packet for.
  const MonotonicNs end_ns = std::max(get_monotonic_ns(), state_->period_start_ns) + kMillisecondNs;
  state_->control.period_end_ns = std::min(state_->control.period_end_ns.load(), end_ns);
}

PeriodResult TrafficRun::finish_period(const RefusalSource& list_refusals) {
  // A scheduling gap at the very end does not lower the rates.
  constexpr MonotonicNs kIgnoredFinalLagNs = 20 * kMillisecondNs;
  State& state = *state_;
  state.wait_for_tasks();
  PeriodRecorder sum(state.period_start_ns, 0);
  MonotonicNs end_ns = state.control.period_end_ns;
  for (const PeriodPart& part : state.parts) {
    sum.merge(*part.recorder);
    end_ns = std::max(end_ns, part.last_send_ns - kIgnoredFinalLagNs);
  }
  PeriodResult result = sum.analyze(convert_to_s(end_ns - state.period_start_ns), state.faults,
                                    list_refusals ? list_refusals() : std::vector<RefusalWindow>(1),
                                    state.scenario.options.forwarding_node_count);
  for (const PeriodPart& part : state.parts) {
    result.live_connections += part.live_count;
    result.is_generator_behind |= part.is_behind;
    result.max_generator_lag_ms =
        std::max(result.max_generator_lag_ms,
                 static_cast<double>(part.max_lag_ns.get_value()) / kMillisecondNs.get_value());
  }
  state.parts.clear();
  return result;
}

std::uint64_t TrafficRun::get_delivered_count() const {
  std::uint64_t count = 0;
  for (const auto& thread : state_->threads) count += thread->get_generator().get_delivered_count();
  return count;
}

RunResult TrafficRun::finish_run(const ProgressCallback& report_progress) {
  State& state = *state_;
  state.start_tasks([](Generator& generator, std::size_t) { generator.run_final_probe(); });
  state.wait_for_tasks(report_progress);
  RunResult result{.fenced_packets = state.scenario.network.get_fenced_frame_count()};
  for (const auto& thread : state.threads) {
    thread->stop();
    add_totals(result, thread->get_generator().get_totals());
  }
  const TrafficOptions& options = state.scenario.options;
  result.port_samples.resize(std::min<std::size_t>(result.port_samples.size(), options.port_sample_count));
  for (std::uint32_t index = 0; index < state.scenario.workload.nat.external_address_count; ++index) {
    const auto has_seen = [&](const auto& thread) -> bool {
      return thread->get_generator().get_seen_external_addresses()[index];
    };
    if (std::ranges::any_of(state.threads, has_seen)) {
      result.external_addresses.push_back({options.addresses.first_external.value + index});
    }
  }
  return result;
}

}  // namespace ftnat::bench
