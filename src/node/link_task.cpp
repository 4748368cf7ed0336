#include "node/link_task.h"

namespace ftnat::node {
namespace {

constexpr std::uint32_t kIdleWaitUs = 5000;

}  // namespace

LinkTask::LinkTask(group::Member& member, const datapath::WorkerEnvironment& environment,
                   const log::BatchLog& log, primary::Host& host, datapath::LinkFeedback& feedback,
                   MonotonicNs sleep_cost_ns)
    : member_(member),
      network_(environment.network),
      clock_(environment.clock),
      permission_(environment.permission),
      log_(log),
      host_(host),
      feedback_(feedback),
      busy_poll_ns_(convert_us_to_ns(environment.config.datapath.busy_poll_us)),
      pacer_(sleep_cost_ns) {}

MonotonicNs LinkTask::step(MonotonicNs now_ns) {
  measure_iteration(now_ns);
  if (has_posted_functions_) run_posted_functions();
  const bool is_polling = pacer_.should_poll() || now_ns < poll_end_ns_;
  // While records wait for their batch, a timer ends the wait, and no worker needs to.
  const bool is_idle = !is_polling && !member_.is_collecting_batch();
  // A worker wakes this task only if the flag is set, so one step after setting it must not wait.
  const bool was_asleep = feedback_.set_link_asleep(is_idle);
  const bool may_wait = !is_polling && !has_relayed_ && (was_asleep || !is_idle);
  const bool has_log_work = member_.step(may_wait ? kIdleWaitUs : 0, pacer_.get_seal_interval_ns());
  has_relayed_ = host_.relay_messages();
  // A send takes about 10 us. So the workers get their messages first, and requests share one with an Ack.
  network_.flush_messages();
  const MonotonicNs end_ns = clock_.get_monotonic_ns();
  pacer_.record_step(end_ns, has_log_work || has_relayed_, log_.get_appended_bytes());
  if (has_log_work || has_relayed_) record_work(end_ns);
  return member_.has_stopped() ? now_ns + convert_us_to_ns(kIdleWaitUs) : now_ns;
}

// A primary's work and a relayed message have an answer soon. A replica that only stores batches polls for
// the next one only if that would have found this one.
void LinkTask::record_work(MonotonicNs now_ns) {
  const MonotonicNs interval_ns = now_ns - std::exchange(last_work_ns_, now_ns);
  if (has_relayed_ || interval_ns < busy_poll_ns_ || permission_.get_writable_epoch() != 0)
    poll_end_ns_ = now_ns + busy_poll_ns_;
}

void LinkTask::measure_iteration(MonotonicNs now_ns) {
  const MonotonicNs previous_ns = std::exchange(last_step_ns_, now_ns);
  if (previous_ns != 0 && now_ns - previous_ns > longest_iteration_ns_)
    longest_iteration_ns_ = now_ns - previous_ns;
}

void LinkTask::post(std::function<void(group::Member&)> function) {
  {
    const std::lock_guard guard(mutex_);
    posted_functions_.push_back(std::move(function));
    has_posted_functions_ = true;
  }
  network_.wake();
}

// It does not wait for the mutex: its holder wakes this task again.
void LinkTask::run_posted_functions() {
  std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock) return;
  const auto functions = std::exchange(posted_functions_, {});
  has_posted_functions_ = false;
  lock.unlock();
  for (const auto& function : functions) function(member_);
}

}  // namespace ftnat::node
