#include "nat/policy/rule_compiler.h"

namespace ftnat::nat {

RuleCompiler::Result RuleCompiler::compile_rules(const NatLayout& layout, const StagedRules& rules) {
  const std::lock_guard guard(mutex_);
  const auto previous = std::exchange(rules_, rules).buffer;
  if (previous && (previous == rules.buffer || *previous == *rules.buffer)) return result_;
  // The assignment below would wait for an unfinished compilation too, but as a stall.
  if (result_.valid()) std::ignore = wait_for_result(result_);
  // A few rules compile in less time than a thread takes to start.
  const auto launch = rules.size_bytes > log::kMaxRecordBytes ? std::launch::async : std::launch::deferred;
  result_ = std::async(launch, [this, launch, rules, layout]() -> std::shared_ptr<const Policy> {
    if (launch == std::launch::async) cpu_clock_.bind_calling_thread();
    auto decoded = decode_rules(rules.get_bytes());
    if (!decoded) return nullptr;
    return std::make_shared<Policy>(layout, PolicyData{.settings = {.firewall_rules = std::move(*decoded)}});
  });
  return result_;
}

std::shared_ptr<const Policy> RuleCompiler::wait_for_result(const Result& result) const {
  constexpr std::chrono::milliseconds kPollInterval(2);
  for (MonotonicNs previous_ns = 0; result.wait_for(kPollInterval) == std::future_status::timeout;) {
    const MonotonicNs cpu_time_ns = cpu_clock_.read_ns();
    ThreadCpuClock::set_caller_waiting(std::exchange(previous_ns, cpu_time_ns) == cpu_time_ns);
  }
  ThreadCpuClock::set_caller_waiting(false);
  return result.get();
}

void RuleCompiler::discard_rules() {
  const std::lock_guard guard(mutex_);
  rules_ = {};
  result_ = {};
}

}  // namespace ftnat::nat
