// Orders the states of different nodes, which may be of different histories (log/history.h).
//
// A recovery supersedes the history that it resumed from. Two recoveries from one history, or two groups,
// may each have committed batches that the other lacks. They are ordered only on evidence, and wall times
// are never enough: a wall time can only contradict the other evidence, and so leave two states unordered.
#pragma once

#include <optional>
#include <string>

#include "log/history.h"

namespace ftnat::group {

// The newest complete state that a node has: in memory or, while it fetches another, on its disk.
struct StateSummary {
  // The flags describe the directory that the state was loaded from, until the node has fetched another state
  // or committed a batch.
  static constexpr std::uint64_t kIsDamaged = 1;     // It has damage that a torn last write does not explain.
  static constexpr std::uint64_t kIsCopy = 2;        // See recovery/state_owner.h.
  static constexpr std::uint64_t kHasOtherKey = 4;   // Its owner had another shared key.
  static constexpr std::uint64_t kIsRolledBack = 8;  // See SyncedPosition::shows_rollback().
  // No RunRecord covers it, so a truncated log or a rolled-back volume would look the same.
  static constexpr std::uint64_t kIsUnverified = 16;

  log::History history;
  LogPosition position;
  LogPosition committed_position;  // As far as the node knows.
  WallTimeMs commit_time_ms = 0;   // When a batch near committed_position was sealed, or 0.
  Epoch fence_epoch = 0;           // In a heartbeat: the highest that the sender has read.
  std::uint64_t flags = 0;

  [[nodiscard]] bool is_empty() const { return position == LogPosition(); }
  // Whether it has every batch that its node has synced, as far as that node can tell. Of any two intact
  // states of one history, one has each durable batch.
  [[nodiscard]] bool is_intact() const {
    return !is_empty() && (flags & (kIsDamaged | kIsCopy | kIsRolledBack)) == 0;
  }
  [[nodiscard]] bool is_verified() const { return is_intact() && (flags & kIsUnverified) == 0; }
  // The same state without its batches after committed_position.
  [[nodiscard]] StateSummary get_committed_prefix() const;
  // The same state without the recoveries that have committed no batch, and so supersede nothing.
  [[nodiscard]] StateSummary omit_uncommitted_recoveries() const;
  // The wall time of the state's last change, or 0 if that is unknown.
  [[nodiscard]] WallTimeMs get_change_time_ms() const;
};
static_assert(sizeof(StateSummary) == 280 && std::has_unique_object_representations_v<StateSummary>);

// By node. Empty for a node that does not answer.
using StateSummaries = std::array<std::optional<StateSummary>, kGroupSize>;

// Whether both have the same last committed recovery, so that their positions are comparable.
bool has_same_history(const StateSummary& first, const StateSummary& second);

// Whether `other` is empty, or is an earlier state of the same history, or one that its recoveries
// superseded.
bool descends_from(const StateSummary& state, const StateSummary& other);

// Whether `state`, which `node` has, is known to contain or to supersede the state `other` of other_node.
bool covers_state(NodeIndex node, const StateSummary& state, NodeIndex other_node, const StateSummary& other);

// Whether the two other nodes have states of one line of histories, and `node` has one that is unrelated to
// both, and that either is foreign or is known to have last changed before they did. A state is foreign if
// theirs are intact, and it is of another group, and is a copy or has another key. An original with the same
// key may instead be of a later bootstrap, beside two volumes that were rolled back.
bool is_state_outvoted(const StateSummaries& summaries, NodeIndex node);

// For an operator, such as "batch 7 of epoch 3 of group 1f0c93aa, 0 recoveries, last changed ...".
std::string describe_state(const StateSummary& state);

}  // namespace ftnat::group
