#include "node/previous_group.h"

#include "audit/event_exporter.h"
#include "base/logging.h"

namespace ftnat::node {
namespace {

// The group does not serve meanwhile.
constexpr MonotonicNs kPreviousTrailTimeoutNs = 5 * kSecondNs;

}  // namespace

std::vector<nat::NatEvent> list_quarantined_holdings(const config::Config& config, NodeIndex self,
                                                     WallTimeMs now_ms) try {
  const MonotonicNs deadline_ns = get_monotonic_ns() + kPreviousTrailTimeoutNs;
  const WallTimeMs quarantine_ms{static_cast<std::int64_t>(config.nat.timeouts.port_block_quarantine_ms)};
  const auto get_trail_directory = [&](bool is_audit_enabled) {
    return config.nodes[self].data_directory / audit::get_trail_directory_name(is_audit_enabled);
  };
  audit::AuditStore store(get_trail_directory(config.telemetry.is_audit_enabled));
  const audit::FormerTrail former_trail(get_trail_directory(!config.telemetry.is_audit_enabled));
  std::vector<nat::NatEvent> holdings;
  for (const audit::GroupFiles& group : former_trail.join_groups(store.list_groups())) {
    const std::vector<audit::AuditHistory> histories = audit::list_histories(group.coverage);
    if (histories.empty() || histories.front().spans.back().last_time.wall_ms + quarantine_ms <= now_ms)
      continue;
    std::ranges::copy(audit::list_open_holdings(group, histories.front(), deadline_ns),
                      std::back_inserter(holdings));
  }
  return holdings;
} catch (const std::runtime_error& error) {
  log_warning("a new group cannot honor the quarantine of the previous group's blocks: {}", error.what());
  return {};
}

}  // namespace ftnat::node
