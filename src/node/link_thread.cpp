#include "node/link_thread.h"

#include "base/clock.h"

namespace ftnat::node {
namespace {

constexpr std::uint32_t kIdleWaitUs = 5000;
constexpr int kRepeaterChecksPerLease = 6;
constexpr std::chrono::microseconds kBacklogBatchInterval(150);

}  // namespace

LinkThread::LinkThread(group::MemberOptions options, const datapath::WorkerEnvironment& environment,
                       std::span<const int> cpus, log::BatchLog& log, replica::Host& host,
                       datapath::LinkFeedback& feedback)
    : member_(std::move(options), environment.network, log, host),
      network_(environment.network),
      host_(host),
      feedback_(feedback),
      busy_poll_ns_(MonotonicNs{environment.config.datapath.busy_poll_us} * 1000),
      thread_([this, cpus](const std::stop_token& stop_token) {
        configure_thread("link", cpus);
        run(stop_token);
      }),
      repeater_thread_(
          [this, lease_ms = environment.config.replication.lease_ms](const std::stop_token& stop_token) {
            configure_thread("lease", {});
            Event stop_event;
            const std::stop_callback on_stop(stop_token, [&] { stop_event.signal(); });
            const auto interval = std::chrono::microseconds(lease_ms) * 1000 / kRepeaterChecksPerLease;
            while (!stop_event.wait_for(interval)) member_.repeat_lease_requests();
          }) {}

void LinkThread::run(const std::stop_token& stop_token) {
  MonotonicNs last_work_ns = 0;
  while (!stop_token.stop_requested()) {
    const MonotonicNs now_ns = get_monotonic_ns();
    measure_iteration(now_ns);
    host_.maintain(now_ns, member_.get_adopted_epoch());
    if (const auto* task = task_.load()) {
      (*task)();
      task_ = nullptr;
      task_.notify_one();
    }
    // A worker wakes this thread only if the flag is set, so one step after setting it must not wait.
    const bool is_idle = now_ns - last_work_ns >= busy_poll_ns_;
    const bool was_asleep = feedback_.set_link_asleep(is_idle);
    if (member_.step(is_idle && was_asleep ? kIdleWaitUs : 0)) last_work_ns = get_monotonic_ns();
    if (feedback_.has_backlog(now_ns)) std::this_thread::sleep_for(kBacklogBatchInterval);
  }
}

void LinkThread::measure_iteration(MonotonicNs now_ns) {
  const MonotonicNs previous_ns = std::exchange(iteration_ns_, now_ns);
  if (previous_ns != 0 && now_ns - previous_ns > longest_iteration_ns_)
    longest_iteration_ns_ = now_ns - previous_ns;
}

void LinkThread::run_task(const std::function<void()>& task) {
  const std::lock_guard guard(caller_mutex_);
  task_ = &task;
  network_.wake();
  task_.wait(&task);
}

}  // namespace ftnat::node
