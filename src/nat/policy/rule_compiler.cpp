#include "nat/policy/rule_compiler.h"

namespace ftnat::nat {

RuleCompiler::Result RuleCompiler::compile_rules(const NatLayout& layout, const StagedRules& rules) {
  const std::lock_guard guard(mutex_);
  const auto previous = std::exchange(rules_, rules).buffer;
  if (previous && (previous == rules.buffer || *previous == *rules.buffer)) return result_;
  // A few rules compile in less time than a thread takes to start.
  const auto launch = rules.size_bytes > log::kMaxRecordBytes ? std::launch::async : std::launch::deferred;
  result_ = std::async(launch, [rules, layout]() -> std::shared_ptr<const Policy> {
    auto decoded = decode_rules(rules.get_bytes());
    if (!decoded) return nullptr;
    return std::make_shared<Policy>(layout, PolicyData{.settings = {.firewall_rules = std::move(*decoded)}});
  });
  return result_;
}

void RuleCompiler::discard_rules() {
  const std::lock_guard guard(mutex_);
  rules_ = {};
  result_ = {};
}

}  // namespace ftnat::nat
