#include "group/recovery_source.h"

#include <fmt/format.h>

namespace ftnat::group {
namespace {

// voter_mask has the nodes that have served with their state in this run, which no disks outvote.
bool covers_all_states(const StateSummaries& summaries, std::uint32_t voter_mask, NodeIndex node) {
  const std::optional<StateSummary>& state = summaries[node];
  if (!state) return false;
  for (NodeIndex other_node = 0; other_node < kGroupSize; ++other_node) {
    const std::optional<StateSummary>& other = summaries[other_node];
    if ((voter_mask >> other_node & 1) == 0 && is_state_outvoted(summaries, other_node)) continue;
    if (other && !covers_state(node, *state, other_node, *other)) return false;
  }
  return true;
}

std::string explain_unordered_states(const GroupContext& context, const StateSummaries& summaries) {
  std::vector<std::string> descriptions;
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    if (const std::optional<StateSummary>& state = summaries[node]; state && !state->is_empty())
      descriptions.push_back(
          fmt::format("{} has {}", context.options.node_names[node], describe_state(*state)));
  }
  return fmt::format(
      "the states are of different histories, and none is known to be the newest: {}; choose one with "
      "`ftnat recover --from NAME`, which discards the others",
      fmt::join(descriptions, "; "));
}

}  // namespace

RecoverySources find_recovery_sources(const GroupContext& context, const Membership& membership,
                                      const LogReceiver& receiver, NodeIndex chosen_node) {
  const auto& names = context.options.node_names;
  const auto is_in_memory = [&](NodeIndex node) {
    return node == context.self ? receiver.is_ready()
                                : membership.get_heartbeat(node).has_flag(Heartbeat::kHasState);
  };
  const StateSummaries summaries = membership.collect_summaries();
  for (const NodeIndex peer : context.peers) {
    if (membership.is_loading(peer) && (chosen_node == kNoNode || chosen_node == peer))
      return {0, fmt::format("{} is still loading its state, which may be the newest", names[peer])};
    if (membership.has_recent_echo(peer) && !summaries[peer]) return {};
    if (!membership.has_recent_echo(peer) && (chosen_node == kNoNode || chosen_node == peer) &&
        membership.get_silence_ns(peer) < context.get_peer_timeout_ns() + kAbsenceTimeoutNs)
      return {};
  }
  if (chosen_node != kNoNode) {
    const std::optional<StateSummary>& state = summaries[chosen_node];
    if (!state || state->is_empty())
      return {0,
              fmt::format("{} {}", names[chosen_node], state ? "has no complete state" : "is not reachable")};
    if (is_in_memory(chosen_node)) return {1U << chosen_node};
    return {.disk_node_mask = 1U << chosen_node};
  }
  std::uint32_t voter_mask = 0;
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    const AdmissionState state = node == context.self ? membership.get_admission_state()
                                                      : membership.get_heartbeat(node).state.admission_state;
    if (state == AdmissionState::kVoter) voter_mask |= 1U << node;
  }
  RecoverySources sources;
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    if (!covers_all_states(summaries, voter_mask, node)) continue;
    if (is_in_memory(node)) {
      sources.node_mask |= 1U << node;
    } else {
      sources.disk_node_mask |= 1U << node;
    }
  }
  if (sources.node_mask != 0) return {sources.node_mask};
  if (sources.disk_node_mask == 0) sources.refusal = explain_unordered_states(context, summaries);
  return sources;
}

}  // namespace ftnat::group
