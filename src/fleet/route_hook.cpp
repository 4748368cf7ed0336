#include "fleet/route_hook.h"

#include <utility>

namespace ftnat::fleet {
namespace {

constexpr MonotonicNs kHookRetryIntervalNs = kSecondNs;
constexpr MonotonicNs kMinHookBackoffNs = 1200 * kSecondNs;
constexpr MonotonicNs kMaxHookBackoffNs = 86'400 * kSecondNs;

}  // namespace

std::string join_prefixes(const std::vector<Ipv4Prefix>& prefixes) {
  std::string text;
  for (const Ipv4Prefix& prefix : prefixes) text += (text.empty() ? "" : ",") + to_string(prefix);
  return text;
}

RouteHook::RouteHook(AgentEnvironment& environment, std::vector<std::string> command,
                     const std::string& shard_name)
    : environment_(environment),
      command_(std::move(command)),
      shard_name_(shard_name),
      step_("route_hook of shard " + shard_name) {}

void RouteHook::update_routes(const Shard& shard, const std::vector<Ipv4Prefix>& external_prefixes,
                              Epoch epoch) {
  if (command_.empty()) return;
  run_with_arguments({epoch != 0 ? "announce" : "withdraw", shard_name_, std::to_string(epoch.get_value()),
                      std::to_string(shard.vlan), join_prefixes(shard.config.nat.inside_prefixes),
                      join_prefixes(external_prefixes)});
}

void RouteHook::run_with_arguments(const std::vector<std::string>& arguments) {
  const bool is_retry_due =
      !step_.get_error().empty() && environment_.get_monotonic_ns() - last_run_ns_ >= kHookRetryIntervalNs;
  if (command_.empty() || (arguments == last_arguments_ && !is_retry_due)) return;
  last_arguments_ = arguments;
  run_program();
}

void RouteHook::run_program() {
  step_.run([&] {
    std::vector<std::string> command = command_;
    command.insert(command.end(), last_arguments_.begin(), last_arguments_.end());
    environment_.run_hook(command);
  });
  last_run_ns_ = environment_.get_monotonic_ns();
  const bool is_announce = last_arguments_.at(0) == "announce";
  const bool has_failed = !step_.get_error().empty();
  if (is_announce && !has_failed) backoff_ns_ = backoff_end_ns_ = 0;
  if (std::exchange(has_announce_failed_, is_announce && has_failed) && has_announce_failed_) {
    if (!is_failing()) backoff_ns_ = std::clamp(2 * backoff_ns_, kMinHookBackoffNs, kMaxHookBackoffNs);
    backoff_end_ns_ = last_run_ns_ + backoff_ns_;
  }
}

bool RouteHook::is_failing() const { return environment_.get_monotonic_ns() < backoff_end_ns_; }

}  // namespace ftnat::fleet
