// Compiles staged firewall rules on a thread of its own, and keeps the last result. A reload that an election
// has interrupted is repeated with the same rules, which every node has then compiled, or begun to.
#pragma once

#include <future>

#include "base/thread_cpu_clock.h"
#include "nat/policy/policy.h"
#include "nat/policy/rule_stage.h"

namespace ftnat::nat {

// Any thread may call its functions.
class RuleCompiler {
 public:
  // A policy that has only the rules. Null if their encoding is invalid.
  using Result = std::shared_future<std::shared_ptr<const Policy>>;

  // `rules` are complete.
  Result compile_rules(const NatLayout& layout, const StagedRules& rules);
  // Returns result.get(). The caller's ThreadCpuClock advances meanwhile, unless the compiling thread stalls.
  [[nodiscard]] std::shared_ptr<const Policy> wait_for_result(const Result& result) const;
  // Frees the last result.
  void discard_rules();

 private:
  ThreadCpuClock cpu_clock_;  // Of the compiling thread. Before result_, whose destructor joins that.
  std::mutex mutex_;
  StagedRules rules_;
  Result result_;
};

}  // namespace ftnat::nat
