#include "group/state_summary.h"

#include <fmt/chrono.h>

namespace ftnat::group {
namespace {

// The position in `ancestor` that `history` was recovered from, or nothing if it does not descend from it.
// A history with fewer recoveries than the oldest record counts as an ancestor, with the origin (0, 0).
std::optional<LogPosition> find_origin(const log::History& history, const log::History& ancestor) {
  if (history.recovery_count <= ancestor.recovery_count) return std::nullopt;
  const std::size_t distance = history.recovery_count - ancestor.recovery_count;
  if (distance > history.recoveries.size()) return LogPosition();
  if (ancestor.recovery_count != 0) {
    const std::uint64_t id = distance < history.recoveries.size() ? history.recoveries[distance].id : 0;
    if (id == 0) return LogPosition();
    if (id != ancestor.get_id()) return std::nullopt;
  }
  return history.recoveries[distance - 1].origin;
}

// Whether they are of one history, or one is of an ancestor of the other's.
bool are_related(const StateSummary& first, const StateSummary& second) {
  const log::History one = first.omit_uncommitted_recoveries().history;
  const log::History other = second.omit_uncommitted_recoveries().history;
  return one.group_id == other.group_id &&
         (one.get_id() == other.get_id() || find_origin(one, other) || find_origin(other, one));
}

bool has_changed_before(const StateSummary& state, const StateSummary& other) {
  return state.get_change_time_ms() != 0 && state.get_change_time_ms() <= other.get_change_time_ms();
}

// Of two migrated states, the one whose branch began earlier cannot contain the other.
bool has_earlier_branch(const log::History& history, const log::History& other) {
  return history.bootstrap_time_ms != 0 && history.bootstrap_time_ms < other.bootstrap_time_ms;
}

bool was_compared(NodeIndex node, const log::History& history) {
  return (history.compared_mask >> node & 1) != 0;
}

}  // namespace

StateSummary StateSummary::get_committed_prefix() const {
  return {history, committed_position, committed_position, commit_time_ms, 0, flags};
}

StateSummary StateSummary::omit_uncommitted_recoveries() const {
  StateSummary state = *this;
  state.position = state.history.remove_recoveries_after(committed_position.batch, position);
  state.position = std::min(state.position, position);
  return state;
}

WallTimeMs StateSummary::get_change_time_ms() const {
  if (commit_time_ms == 0) return 0;
  return std::max({commit_time_ms, history.bootstrap_time_ms, history.recovery_time_ms});
}

bool has_same_history(const StateSummary& first, const StateSummary& second) {
  return first.omit_uncommitted_recoveries().history.get_id() ==
         second.omit_uncommitted_recoveries().history.get_id();
}

bool descends_from(const StateSummary& state, const StateSummary& other) {
  if (other.is_empty()) return true;
  if (state.is_empty() || state.history.group_id != other.history.group_id) return false;
  const StateSummary newer = state.omit_uncommitted_recoveries();
  const StateSummary older = other.omit_uncommitted_recoveries();
  if (newer.history.get_id() == older.history.get_id())
    return newer.position >= older.position && !has_earlier_branch(newer.history, older.history);
  const std::optional<LogPosition> origin = find_origin(newer.history, older.history);
  // An ancestor that went on for longer than its descendant was not given up for it.
  return origin && (older.position <= *origin || has_changed_before(older, newer));
}

bool covers_state(NodeIndex node, const StateSummary& state, NodeIndex other_node,
                  const StateSummary& other) {
  if (descends_from(state, other)) return true;
  if (state.is_empty() || state.history.group_id != other.history.group_id || has_same_history(state, other))
    return false;
  const StateSummary newer = state.omit_uncommitted_recoveries();
  const StateSummary older = other.omit_uncommitted_recoveries();
  // If the other recovery found an earlier state on `node`, then `node` has joined its own history since.
  return !find_origin(older.history, newer.history) && was_compared(node, older.history) &&
         !was_compared(other_node, newer.history) && has_changed_before(older, newer);
}

bool is_state_outvoted(const StateSummaries& summaries, NodeIndex node) {
  const std::optional<StateSummary>& state = summaries[node];
  const std::optional<StateSummary>& first = summaries[(node + 1) % kGroupSize];
  const std::optional<StateSummary>& second = summaries[(node + 2) % kGroupSize];
  if (!state || !first || !second || state->is_empty() || first->is_empty() || second->is_empty())
    return false;
  const bool is_foreign = first->is_intact() && second->is_intact() &&
                          state->history.group_id != first->history.group_id &&
                          (state->flags & (StateSummary::kIsCopy | StateSummary::kHasOtherKey)) != 0;
  return are_related(*first, *second) && !are_related(*state, *first) && !are_related(*state, *second) &&
         (is_foreign || has_changed_before(*state, *first) || has_changed_before(*state, *second));
}

std::string describe_state(const StateSummary& state) {
  const WallTimeMs time_ms = state.get_change_time_ms();
  return fmt::format(
      "batch {} of epoch {} of group {:08x}, recovery count {}{}{}", state.position.batch,
      state.position.epoch, state.history.group_id >> 32, state.history.recovery_count,
      time_ms > 0 ? fmt::format(", last changed {:%FT%T}Z", fmt::gmtime(time_ms.get_value() / 1000)) : "",
      (state.flags & StateSummary::kIsCopy) != 0 ? ", in a copy of state/" : "");
}

}  // namespace ftnat::group
