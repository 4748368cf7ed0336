#include "node/previous_group.h"

#include "audit/event_exporter.h"
#include "base/detached_operation.h"
#include "base/logging.h"

namespace ftnat::node {
namespace {

// The node does not serve meanwhile.
constexpr MonotonicNs kPreviousTrailTimeoutNs = 5 * kSecondNs;
// It leaves the last file's read the time to end.
constexpr std::chrono::seconds kHangTimeout(10);

struct TrailQuery {
  std::filesystem::path trail_directory;
  std::filesystem::path former_trail_directory;
  WallTimeMs quarantine_ms = 0;
  WallTimeMs now_ms = 0;
  bool may_bootstrap = false;

  // The start of the group that follows the one in `directory`, if its first quarantine_ms have not passed.
  // A node archives a group when the next one starts.
  [[nodiscard]] std::optional<WallTimeMs> find_successor_start(const std::filesystem::path& directory) const {
    if (may_bootstrap) return now_ms;
    const std::optional<WallTimeMs> start_ms = audit::parse_archive_time(directory);
    return start_ms && *start_ms + quarantine_ms > now_ms ? start_ms : std::nullopt;
  }
  // It opens no file, since every start asks.
  [[nodiscard]] bool has_recent_group(const std::filesystem::path& trail) const {
    return std::ranges::any_of(audit::list_group_directories(trail),
                               [this](const std::filesystem::path& directory) {
                                 return find_successor_start(directory).has_value();
                               });
  }
};

std::vector<nat::NatEvent> report_failure(std::string_view reason) {
  log_warning("this node cannot honor the quarantine of a previous group's blocks: {}", reason);
  return {};
}

std::vector<nat::NatEvent> read_holdings(const TrailQuery& query) try {
  if (!query.has_recent_group(query.trail_directory) && !query.has_recent_group(query.former_trail_directory))
    return {};
  const MonotonicNs deadline_ns = get_monotonic_ns() + kPreviousTrailTimeoutNs;
  audit::AuditStore store(query.trail_directory);
  const audit::FormerTrail former_trail(query.former_trail_directory);
  std::vector<nat::NatEvent> holdings;
  for (const audit::GroupFiles& group : former_trail.join_groups(store.list_groups())) {
    const std::optional<WallTimeMs> start_ms = query.find_successor_start(group.directory);
    const std::vector<audit::AuditHistory> histories = audit::list_histories(group.coverage);
    if (!start_ms || histories.empty() ||
        histories.front().spans.back().last_time.wall_ms + query.quarantine_ms <= *start_ms)
      continue;
    std::ranges::copy(audit::list_open_holdings(group, histories.front(), deadline_ns),
                      std::back_inserter(holdings));
  }
  return holdings;
} catch (const std::runtime_error& error) {
  return report_failure(error.what());
}

}  // namespace

std::vector<nat::NatEvent> list_quarantined_holdings(const config::Config& config, NodeIndex self,
                                                     WallTimeMs now_ms, bool may_bootstrap) {
  const auto get_trail_directory = [&](bool is_audit_enabled) {
    return config.nodes[self].data_directory / audit::get_trail_directory_name(is_audit_enabled);
  };
  TrailQuery query{
      .trail_directory = get_trail_directory(config.telemetry.is_audit_enabled),
      .former_trail_directory = get_trail_directory(!config.telemetry.is_audit_enabled),
      .quarantine_ms = WallTimeMs{static_cast<std::int64_t>(config.nat.timeouts.port_block_quarantine_ms)},
      .now_ms = now_ms,
      .may_bootstrap = may_bootstrap};
  auto holdings = start_detached_operation([query = std::move(query)] { return read_holdings(query); });
  return holdings.wait_for(kHangTimeout) == std::future_status::ready
             ? holdings.get()
             : report_failure("a read of the trail hangs");
}

}  // namespace ftnat::node
