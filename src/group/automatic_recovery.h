// Decides whether the group starts a recovery without an operator. model/recovery.pml checks the rules.
//
// Each node judges them for itself, and announces a proposal. The recovery runs while every node that takes
// part makes the same one. Invariants:
//   - No ordinary election is possible, so one fault never causes a recovery.
//   - Waiting would not save a committed batch. So either all three nodes take part, or a voter knows that it
//     has every batch of the third node, and that this node has not run since.
//   - The result is that of `ftnat recover` without --from, with at least the same quarantine.
#pragma once

#include "group/recovery_source.h"

namespace ftnat::group {

class AutomaticRecovery {
 public:
  // A recovery is a repetition if the service after the last automatic one lasted for less than this.
  static constexpr WallTimeMs kRepetitionWindowMs{600'000};

  AutomaticRecovery(GroupContext& context, const Membership& membership, const LogReceiver& receiver)
      : context_(context), membership_(membership), receiver_(receiver) {}

  // is_needed: this node has no primary with a quorum, and stays in the group.
  void advance(bool is_needed);
  // The Heartbeat flag of this node's proposal, or 0.
  [[nodiscard]] std::uint32_t get_proposal() const { return proposal_; }
  [[nodiscard]] bool is_agreed() const;
  // For the status: when the recovery starts, or why it does not. Empty if the other reasons say enough.
  [[nodiscard]] std::string explain_wait() const;

  // The History::automatic_count of an automatic recovery from `state`.
  static std::uint16_t count_consecutive_recoveries(const StateSummary& state);

 private:
  struct Verdict {
    std::uint32_t proposal = 0;
    MonotonicNs delay_ns = 0;
    std::string_view obstacle;  // Without a proposal: what only an operator can resolve, if anything.
    bool awaits_fetch = false;
  };

  [[nodiscard]] Verdict judge_group() const;
  [[nodiscard]] bool can_elect() const;
  [[nodiscard]] bool may_exclude_node(NodeIndex absent_node) const;
  [[nodiscard]] std::string_view find_fence_obstacle(const StateSummaries& summaries,
                                                     const StateSummary& source) const;

  GroupContext& context_;
  const Membership& membership_;
  const LogReceiver& receiver_;
  Verdict verdict_;
  std::uint32_t proposal_ = 0;
  // In GroupContext::running_ns: when the rules were first met since this node last had a primary.
  MonotonicNs wait_start_ns_ = kNeverNs;
};

}  // namespace ftnat::group
