#include "tests/simulation/connection_checker.h"

#include <fmt/format.h>

#include "tests/simulation/packet_checker.h"

namespace ftnat::simulation {
namespace {

bool is_used(const nat::Connection& row) { return row.protocol != packet::Protocol::kNone; }

Flow get_flow(const nat::Connection& row) {
  return {row.protocol, row.get_local_endpoint(Side::kInside), {row.remote_address, row.remote_port}};
}

}  // namespace

void ConnectionChecker::record_changes(std::span<const ConnectionChange> changes) {
  const MonotonicNs now_ns = scheduler_.get_time_ns();
  // The removals come first, since a flow may have been opened again in another slot.
  for (const auto& [position, old_row, row] : changes) {
    if (!is_used(old_row) || (get_flow(old_row) == get_flow(row) && old_row.local_ports == row.local_ports))
      continue;
    versions_[get_flow(old_row)].push_back({position, {}});
    uncommitted_removals_.emplace(position, get_flow(old_row));
  }
  for (const auto& [position, old_row, row] : changes) {
    if (old_row.has_flag(nat::Connection::kWaitsForDisk) || row.has_flag(nat::Connection::kWaitsForDisk)) {
      for (const Side side : {Side::kInside, Side::kOutside})
        disk_wait_times_ns_[row.get_local_endpoint(side)] = now_ns;
    }
    if (is_used(row)) versions_[get_flow(row)].push_back({position, row});
  }
}

void ConnectionChecker::forget_epoch(Epoch epoch) {
  for (auto& [flow, versions] : versions_)
    std::erase_if(versions, [&](const Version& version) { return version.position.epoch == epoch; });
  std::erase_if(uncommitted_removals_, [&](const auto& removal) { return removal.first.epoch == epoch; });
}

void ConnectionChecker::check_removals() {
  const LogPosition end = log_checker_.get_committed_position();
  while (!uncommitted_removals_.empty() && uncommitted_removals_.begin()->first <= end) {
    const auto removal = uncommitted_removals_.extract(uncommitted_removals_.begin());
    if (log_checker_.is_prefix(removal.key(), end)) check_removal(removal.mapped(), removal.key());
  }
}

// A version passes packets until its deadline, or until the next version is visible. They leave up to a hold
// limit and a pause later.
void ConnectionChecker::check_removal(const Flow& flow, LogPosition position) const {
  const MonotonicNs delay_ns = limits_.hold_limit_ns + limits_.read_lease_ns;
  // What the unused shares of a lease and of the hold limit leave for the drift of the primary's clock.
  const MonotonicNs drift_ns = delay_ns / 50;
  const GroupTimeMs now_ms = log_checker_.get_committed_batch().time.latest_ms;
  MonotonicNs visible_ns = kNeverNs;
  const std::vector<Version>& versions = versions_.at(flow);
  for (auto version = versions.rbegin(); version != versions.rend(); ++version) {
    if (version->position == position || !log_checker_.is_prefix(version->position, position)) continue;
    if (!is_used(version->row) || visible_ns <= scheduler_.get_time_ns() - delay_ns + drift_ns) return;
    if (GroupTimeMs{version->row.deadline_ms} + convert_to_whole_ms(delay_ns) > now_ms)
      throw Violation(
          fmt::format("P3: the port of {} is freed while a node may still emit with it", to_string(flow)));
    visible_ns = get_visible_ns(*version);
  }
}

void ConnectionChecker::confirm_termination(const Flow& flow, LogPosition start) {
  for (Version& version : versions_[flow]) {
    if (version.position > start && version.row.has_flag(nat::Connection::kTerminated))
      version.confirmed_ns = scheduler_.get_time_ns();
  }
}

MonotonicNs ConnectionChecker::get_visible_ns(const Version& version) const {
  const std::optional<MonotonicNs> commit_ns = log_checker_.find_commit_ns(version.position);
  return std::min(version.confirmed_ns, commit_ns ? *commit_ns + limits_.read_lease_ns : kNeverNs);
}

bool ConnectionChecker::allows_use(const Version& version, const ConnectionUse& use) {
  const nat::Connection& row = version.row;
  if (row.get_local_endpoint(Side::kOutside) != use.external ||
      row.has_flag(nat::Connection::kTerminated | nat::Connection::kWaitsForDisk) ||
      use.earliest_ms >= row.deadline_ms)
    return false;
  if (row.protocol != packet::Protocol::kTcp)
    return use.input.key.side == Side::kOutside || use.earliest_ms + kFlowTimeoutMs <= row.deadline_ms;
  // A segment does not alter the version with its own change.
  nat::Connection advanced = row;
  return advanced.advance(use.input, use.earliest_ms, {}) == packet::DropReason::kNone &&
         advanced.tcp == row.tcp;
}

BatchIndex ConnectionChecker::find_required_batch(const ConnectionUse& use) const {
  const LogPosition end = log_checker_.get_committed_position();
  std::optional<BatchIndex> batch;
  std::string_view obstacle;  // Why no earlier version counts.
  const auto entry = versions_.find(use.flow);
  const std::span versions = entry == versions_.end() ? std::span<const Version>() : entry->second;
  for (auto version = versions.rbegin(); version != versions.rend() && (obstacle.empty() || !batch);
       ++version) {
    if (!log_checker_.is_prefix(version->position, end)) continue;
    if (allows_use(*version, use)) {
      if (!obstacle.empty()) throw Violation(fmt::format("{}: {}", obstacle, to_string(use.flow)));
      batch = version->position.batch;
    }
    if (!is_used(version->row)) {
      obstacle = "P3: a packet leaves with a port that has been freed";
    } else if (obstacle.empty() && get_visible_ns(*version) <= use.arrival_ns) {
      obstacle = version->confirmed_ns <= use.arrival_ns
                     ? "P2: a packet passes after a confirmed termination"
                     : "P6: a packet passes by a row that was replaced a read lease before its arrival";
    }
  }
  if (!batch)
    throw Violation(
        fmt::format("P1: a packet of {} left ahead of the change that it needs", to_string(use.flow)));
  return *batch;
}

bool ConnectionChecker::has_waited_for_disk(const Packet& packet, MonotonicNs time_ns) const {
  return std::ranges::any_of(std::array{packet.spec.source, packet.spec.destination}, [&](Endpoint endpoint) {
    const auto entry = disk_wait_times_ns_.find(endpoint);
    return entry != disk_wait_times_ns_.end() && entry->second >= time_ns;
  });
}

}  // namespace ftnat::simulation
