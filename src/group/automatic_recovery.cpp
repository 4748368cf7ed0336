#include "group/automatic_recovery.h"

#include <fmt/format.h>

#include <bit>

namespace ftnat::group {
namespace {

// For the fence's first answer, and for a heartbeat from a node that has just started.
constexpr MonotonicNs kFirstRecoveryDelayNs = 200 * kMillisecondNs;
// A repetition waits for this long, and each further one for twice as long as the last.
constexpr MonotonicNs kRepeatedRecoveryDelayNs = kSecondNs;
constexpr int kMaxDelayDoublingCount = 8;

MonotonicNs compute_recovery_delay_ns(const StateSummary& source) {
  const int repetition_count = AutomaticRecovery::count_consecutive_recoveries(source) - 1;
  if (repetition_count == 0) return kFirstRecoveryDelayNs;
  return kRepeatedRecoveryDelayNs * (1 << std::min(repetition_count - 1, kMaxDelayDoublingCount));
}

// The intact states that `source` is or continues. A run without replication has compared
// no state, so the operator decides whether it replaces the group's.
std::ptrdiff_t count_intact_ancestors(const StateSummaries& summaries, const StateSummary& source) {
  return std::ranges::count_if(summaries, [&](const std::optional<StateSummary>& state) {
    return state && state->is_intact() && descends_from(source, *state) &&
           (has_same_history(source, *state) || !source.history.is_unreplicated());
  });
}

}  // namespace

std::uint16_t AutomaticRecovery::count_consecutive_recoveries(const StateSummary& state) {
  const log::History& history = state.history;
  const bool is_repetition = state.get_change_time_ms() - history.recovery_time_ms < kRepetitionWindowMs;
  return is_repetition ? std::min<int>(history.automatic_count + 1, log::History::kMaxAutomaticCount) : 1;
}

void AutomaticRecovery::advance(bool is_needed) {
  verdict_ = is_needed && context_.options.recovers_automatically ? judge_group() : Verdict();
  if (!is_needed) wait_start_ns_ = kNeverNs;
  if (verdict_.proposal != 0) wait_start_ns_ = std::min(wait_start_ns_, context_.running_ns);
  proposal_ = context_.running_ns - wait_start_ns_ >= verdict_.delay_ns ? verdict_.proposal : 0;
}

bool AutomaticRecovery::is_agreed() const {
  return proposal_ != 0 && std::ranges::all_of(context_.peers, [this](NodeIndex peer) {
           return !membership_.has_recent_echo(peer) || membership_.get_heartbeat(peer).has_flag(proposal_);
         });
}

AutomaticRecovery::Verdict AutomaticRecovery::judge_group() const {
  std::optional<NodeIndex> absent_node;
  for (const NodeIndex peer : context_.peers) {
    if (membership_.is_loading(peer)) return {};
    if (!membership_.has_recent_echo(peer) && std::exchange(absent_node, peer)) return {};
  }
  if (can_elect() || membership_.may_be_abandoned()) return {};
  if (absent_node && !may_exclude_node(*absent_node)) return {};
  // A fetch that still makes progress may yield a newer state than any disk has.
  if (receiver_.is_fetching() && context_.host.get_state_status() == StateStatus::kLoading)
    return {.awaits_fetch = true};

  const RecoverySources sources = find_recovery_sources(context_, membership_, receiver_, kNoNode);
  if (!sources.refusal.empty()) return {.obstacle = "no state is known to be the newest"};
  const StateSummaries summaries = membership_.collect_summaries();
  const std::uint32_t source_mask = sources.node_mask | sources.disk_node_mask;
  if (source_mask == 0) return {};
  const StateSummary source = summaries[std::countr_zero(source_mask)].value();
  if (source.is_empty()) return {};
  if (!absent_node && count_intact_ancestors(summaries, source) < 2)
    return {.obstacle = "fewer than two nodes have an intact state of the newest history"};
  if (const std::string_view obstacle = find_fence_obstacle(summaries, source); !obstacle.empty())
    return {.obstacle = obstacle};
  return {absent_node ? Heartbeat::kProposesRecoveryOfTwo : Heartbeat::kProposesRecoveryOfThree,
          compute_recovery_delay_ns(source)};
}

// Whether a voter with a state would get another voter's vote. A clean disk counts as a voter: it is either
// about to be admitted or refused, or it waits for an operator because one of two such disks is stale.
bool AutomaticRecovery::can_elect() const {
  std::optional<LogPosition> candidate_position;
  std::vector<LogPosition> voter_positions;
  const auto add_voter = [&](LogPosition position, bool has_state) {
    voter_positions.push_back(position);
    if (has_state) candidate_position = std::max(candidate_position.value_or(position), position);
  };
  if (membership_.get_admission_state() == AdmissionState::kVoter || membership_.has_clean_disk())
    add_voter(receiver_.get_vote_position(), receiver_.is_ready() || receiver_.has_state_on_disk());
  for (const NodeIndex peer : context_.peers) {
    const Heartbeat& heartbeat = membership_.get_heartbeat(peer);
    if (membership_.has_recent_echo(peer) && membership_.has_trusted_state(peer))
      add_voter(heartbeat.position, heartbeat.has_flag(Heartbeat::kHasState | Heartbeat::kHasStateOnDisk));
  }
  return std::ranges::count_if(voter_positions,
                               [&](LogPosition position) { return position <= candidate_position; }) >= 2;
}

// A later run of absent_node needs the answer of one of the other two. The voter remembers its own answers,
// and the restarted node has a record of those of its last run.
bool AutomaticRecovery::may_exclude_node(NodeIndex absent_node) const {
  const NodeIndex peer = kGroupSize - context_.self - absent_node;
  if (membership_.get_admission_state() == AdmissionState::kVoter)
    return receiver_.is_ready() && membership_.has_left_group(absent_node, receiver_.get_vote_position());
  return membership_.get_heartbeat(peer).state.admission_state == AdmissionState::kVoter &&
         membership_.matches_last_run(peer);
}

std::string_view AutomaticRecovery::find_fence_obstacle(const StateSummaries& summaries,
                                                        const StateSummary& source) const {
  Epoch fence_epoch = context_.host.get_fence_epoch();
  Epoch known_epoch = std::max(source.position.epoch, membership_.get_adopted_epoch());
  bool has_working_path = !context_.has_fault();
  for (const NodeIndex peer : context_.peers) {
    const std::optional<StateSummary>& summary = summaries[peer];
    if (!summary) continue;
    const Announcement& state = membership_.get_heartbeat(peer).state;
    fence_epoch = std::max(fence_epoch, summary->fence_epoch);
    known_epoch = std::max(known_epoch, state.adopted_epoch);
    has_working_path |= !state.has_fault;
  }
  if (context_.options.has_gateway && fence_epoch == 0 && !has_working_path)
    return "no gateway has reported the last epoch that it has seen";
  // A power loss erases an epoch of which no two disks have a batch, like any other tail of the log. Each
  // node compares the durable epoch that it reads itself.
  if (std::ranges::all_of(summaries, [](const auto& summary) { return summary.has_value(); }))
    fence_epoch = context_.host.get_durable_fence_epoch();
  return fence_epoch > known_epoch ? "the fence has seen an epoch that no node knows" : "";
}

std::string AutomaticRecovery::explain_wait() const {
  if (!verdict_.obstacle.empty()) return fmt::format("no automatic recovery: {}", verdict_.obstacle);
  if (verdict_.awaits_fetch) return "an automatic recovery is waiting for the end of this node's fetch";
  if (verdict_.proposal == 0) return "";
  if (proposal_ != 0)
    return is_agreed() ? "an automatic recovery is running" : "an automatic recovery awaits a peer's consent";
  if (verdict_.delay_ns == kFirstRecoveryDelayNs) return "an automatic recovery is about to start";
  return fmt::format("an automatic recovery is about to start, after a backoff of {} s",
                     verdict_.delay_ns / kSecondNs);
}

}  // namespace ftnat::group
