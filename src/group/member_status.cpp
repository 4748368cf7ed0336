// The operator's view of a Member: its status, switchover and recovery.
#include "group/member_status.h"

#include <fmt/format.h>

#include "group/epoch.h"
#include "group/protocol.h"
#include "group/status_reasons.h"

namespace ftnat::group {
namespace {

constexpr MonotonicNs kOperationTimeoutNs = kSecondNs;
constexpr std::string_view kNoLease = "it has no read lease";
constexpr std::string_view kCauseInOwnStatus = "its status has the cause";
constexpr const char* kNothingToRecover =
    "the group has a primary with a quorum, so there is nothing to recover";
constexpr std::string_view kNoDiskState = "no snapshot on disk yet";

// Why the caught-up replica `name` could not take over within a second. Empty if it could.
std::string explain_unready_replica(std::string_view name, std::string_view fault,
                                    std::string_view impairment, bool has_replay_lag, bool lacks_disk_state) {
  if (!fault.empty()) return fmt::format("{} cannot forward: {}", name, fault);
  if (!impairment.empty()) return fmt::format("{} has an impaired traffic path: {}", name, impairment);
  if (lacks_disk_state) return fmt::format("{} has {}", name, kNoDiskState);
  return has_replay_lag ? fmt::format("{} has too much log to replay at a takeover", name) : "";
}

std::string describe_missing_bfd(const std::string& name) {
  return "a router has a BGP session without BFD with node " + name +
         ", or its detection time exceeds 300 ms, or it lacks fence.nft with over 4096 prefixes";
}

}  // namespace

constexpr std::array kRoleNames = {"waiting", "joining", "replica",   "candidate",
                                   "primary", "stopped", "superseded"};

std::string_view get_role_name(Role role) { return kRoleNames.at(static_cast<std::size_t>(role)); }

Role parse_role(std::string_view name) {
  const auto* const found = std::find(kRoleNames.begin(), kRoleNames.end(), name);
  if (found == kRoleNames.end()) throw std::runtime_error(fmt::format("unknown role \"{}\"", name));
  return static_cast<Role>(found - kRoleNames.begin());
}

std::optional<std::string> Member::Protocol::request_switchover(std::optional<NodeIndex> target) {
  if (!context_.options.is_replicated) return "replication is disabled";
  if (!primary_) return "this node is not the primary";
  if (operation_.state == OperationStatus::State::kRunning) return "another switchover is running";
  if (auto refusal = primary_->start_switchover(target)) return refusal;
  start_operation(primary_->get_successor());
  return std::nullopt;
}

std::optional<std::string> Member::Protocol::request_recover(std::optional<NodeIndex> source) {
  if (!context_.options.is_replicated) return "replication is disabled";
  bool is_primary_known = has_primary();
  Epoch max_log_epoch = receiver_.get_vote_position().epoch;
  bool has_state = receiver_.is_ready() && receiver_.get_vote_position() != LogPosition();
  bool reaches_peer = false;
  for (const NodeIndex peer : context_.peers) {
    if (!membership_.has_recent_echo(peer)) continue;
    const Heartbeat& heartbeat = membership_.get_heartbeat(peer);
    reaches_peer = true;
    max_log_epoch = std::max(max_log_epoch, heartbeat.position.epoch);
    is_primary_known |= heartbeat.has_flag(Heartbeat::kReachesPrimary) ||
                        (heartbeat.state.is_serving && peer == receiver_.get_primary());
    has_state |= heartbeat.has_flag(Heartbeat::kHasState) && heartbeat.position != LogPosition();
  }
  if (is_primary_known) return kNothingToRecover;
  const RecoverySources sources =
      find_recovery_sources(context_, membership_, receiver_, source.value_or(kNoNode));
  if (!sources.refusal.empty()) return sources.refusal;
  if (!reaches_peer) return "no peer is reachable; a recovery needs two running nodes";
  // A fetching node's summary is of its disk.
  has_state |= std::ranges::any_of(membership_.collect_summaries(),
                                   [](const auto& state) { return state && !state->is_empty(); });
  if (!has_state && !is_group_empty()) {
    if (std::string reason = membership_.explain_unreadable_states(); !reason.empty()) return reason;
    return "no reachable node has a complete state in memory; start all three nodes, and restart those that "
           "were fetching a snapshot, so that they load their disks";
  }
  recovery_source_ = source.value_or(kNoNode);
  max_log_epoch_ = max_log_epoch;
  start_operation(std::nullopt);
  earlier_recovery_epoch_ = membership_.get_recovery_epoch();
  record_participants();
  return std::nullopt;
}

// The election waits for a peer that has only just fallen silent, so one may join after the request.
void Member::Protocol::record_participants() {
  if (!earlier_recovery_epoch_) return;
  for (const NodeIndex peer : context_.peers) {
    if (operation_.peer_positions[peer] || !membership_.has_recent_echo(peer)) continue;
    const Heartbeat& heartbeat = membership_.get_heartbeat(peer);
    operation_.peer_positions[peer] = heartbeat.position;
    if (heartbeat.state.history_id != context_.history.get_lineage_id())
      operation_.other_history_mask |= 1U << peer;
  }
  if (membership_.get_recovery_epoch() > *earlier_recovery_epoch_) earlier_recovery_epoch_.reset();
}

void Member::Protocol::start_operation(std::optional<NodeIndex> switchover_target) {
  operation_ = {.state = OperationStatus::State::kRunning, .switchover_target = switchover_target};
  operation_deadline_ns_ = context_.now_ns +
                           std::max(kOperationTimeoutNs, 4 * context_.get_peer_timeout_ns()) +
                           (switchover_target ? Primary::kPreparationTimeoutNs : kAbsenceTimeoutNs);
  context_.request_control_step();
}

void Member::Protocol::advance_operation() {
  if (operation_.state != OperationStatus::State::kRunning) return;
  const bool is_overdue = context_.check_deadline(operation_deadline_ns_);
  const auto followed_primary =
      election_.get_election_state() == ElectionState::kFollowing ? receiver_.get_primary() : std::nullopt;
  if (!operation_.switchover_target) {
    advance_recovery(is_overdue);
  } else if (primary_) {
    if (!primary_->get_successor())
      finish_operation(false, "the switchover was abandoned before the handover");
  } else if (followed_primary || is_overdue) {
    finish_operation(followed_primary == operation_.switchover_target,
                     "the primary stepped down, but the target was not elected");
  }
}

void Member::Protocol::finish_operation(bool has_succeeded, const std::string& error) {
  operation_.state = has_succeeded ? OperationStatus::State::kSucceeded : OperationStatus::State::kFailed;
  if (!has_succeeded) operation_.error = error;
}

void Member::Protocol::advance_recovery(bool is_overdue) {
  record_participants();
  const Epoch epoch = has_primary() ? membership_.get_adopted_epoch() : find_unreachable_primary_epoch();
  if (epoch != 0) {
    operation_.epoch = epoch;
    operation_.primary = get_epoch_owner(epoch);
    // A request can overlap an ordinary election. A group without any state records no recovery.
    return finish_operation(max_log_epoch_ == 0 || membership_.get_recovery_epoch() > max_log_epoch_,
                            kNothingToRecover);
  }
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    if (node == context_.self ? must_load_disk_
                              : membership_.has_recent_echo(node) && membership_.is_loading(node)) {
      operation_.awaits_disk_load = true;
      return finish_operation(false,
                              fmt::format("{} is loading the newest state from its disk; repeat the command",
                                          context_.options.node_names[node]));
    }
  }
  // Early, so that no other node starts the recovery without that peer. After a vote it is too late.
  for (const NodeIndex peer : context_.peers) {
    if (operation_.peer_positions[peer] && membership_.get_recovery_epoch() <= max_log_epoch_ &&
        membership_.get_silence_ns(peer) > context_.get_peer_timeout_ns() + kAbsenceTimeoutNs / 2) {
      return finish_operation(false,
                              fmt::format("{} no longer answers; repeat the command to recover without it",
                                          context_.options.node_names[peer]));
    }
  }
  if (is_overdue) finish_operation(false, explain_failed_recovery());
}

bool Member::Protocol::reaches_primary() const {
  const std::optional<NodeIndex> primary = receiver_.get_primary();
  return primary && election_.get_election_state() == ElectionState::kFollowing &&
         membership_.has_recent_echo(*primary);
}

Epoch Member::Protocol::find_unreachable_primary_epoch() const {
  for (const NodeIndex peer : context_.peers) {
    const Heartbeat& heartbeat = membership_.get_heartbeat(peer);
    const NodeIndex primary = get_epoch_owner(heartbeat.state.adopted_epoch);
    if (membership_.has_recent_echo(peer) && heartbeat.has_flag(Heartbeat::kReachesPrimary) &&
        primary != context_.self && !membership_.has_recent_echo(primary))
      return heartbeat.state.adopted_epoch;
  }
  return 0;
}

bool Member::Protocol::has_following_peer() const {
  return std::ranges::any_of(context_.peers, [this](NodeIndex peer) {
    const Announcement& state = membership_.get_heartbeat(peer).state;
    return membership_.has_recent_echo(peer) && state.election_state == ElectionState::kFollowing &&
           is_admitted(state.admission_state) && get_epoch_owner(state.adopted_epoch) != context_.self;
  });
}

std::string Member::Protocol::explain_failed_recovery() const {
  const std::string refusal =
      find_recovery_sources(context_, membership_, receiver_, recovery_source_).refusal;
  return refusal.empty() ? "no reachable node with a usable state was elected in time" : refusal;
}

Role Member::Protocol::get_role() const {
  if (membership_.get_admission_state() == AdmissionState::kStopped) {
    return membership_.is_superseded() ? Role::kSuperseded : Role::kStopped;
  }
  if (primary_) return Role::kPrimary;
  if (election_.get_election_state() == ElectionState::kCandidate) return Role::kCandidate;
  if (!receiver_.get_primary() || !membership_.has_recent_echo(*receiver_.get_primary()))
    return Role::kWaiting;
  return membership_.get_admission_state() == AdmissionState::kVoter && receiver_.is_ready() ? Role::kReplica
                                                                                             : Role::kJoining;
}

MemberStatus Member::Protocol::get_status() const {
  const std::optional<NodeIndex> followed_primary = receiver_.get_primary();
  const Epoch epoch =
      primary_ || followed_primary ? membership_.get_adopted_epoch() : context_.log.get_position().epoch;
  MemberStatus status{.primary = get_epoch_owner(epoch),
                      .adopted_epoch = membership_.get_adopted_epoch(),
                      .incarnation = membership_.get_incarnation().number,
                      .position = context_.log.get_position(),
                      .committed_batch = context_.committed_batch,
                      .election_timeout_ns = context_.election_timeout_ns,
                      .operation = operation_,
                      .has_quorum = has_primary(),
                      .history = context_.history,
                      .must_load_disk = must_load_disk_,
                      .must_stop_cleanly = restart_witness_.has_value()};
  static_cast<RoleStatus&>(status) = {.role = get_role(),
                                      .epoch = epoch,
                                      .is_serving = primary_ && primary_->is_serving(),
                                      .health = context_.health,
                                      .takeover_count = takeover_count_};
  for (const NodeIndex peer : context_.peers) {
    const Heartbeat& heartbeat = membership_.get_heartbeat(peer);
    const BatchIndex lag = status.position.batch - std::min(status.position.batch, heartbeat.position.batch);
    status.peers[peer] =
        primary_ ? PeerStatus{membership_.has_recent_echo(peer), primary_->get_sender().is_caught_up(peer),
                              primary_->get_sender().count_missing_batches(peer)}
                 : PeerStatus{membership_.has_recent_echo(peer),
                              membership_.is_live_member(peer) &&
                                  (peer == followed_primary || heartbeat.state.is_eligible) &&
                                  heartbeat.state.admission_state == AdmissionState::kVoter,
                              lag.get_value()};
    status.peers[peer].position = heartbeat.position;
    status.peers[peer].is_loading = membership_.is_loading(peer);
  }
  if (status.role == Role::kSuperseded) {
    status.reason = "the peers have accepted a later incarnation of this node, and refuse this one";
  } else if (status.role == Role::kStopped) {
    status.reason = "the node has stopped";
  } else if (must_load_disk_) {
    status.reason = kMustLoadDiskReason;
  } else if (!context_.options.is_replicated) {
    status.reason = "replication is disabled";
  } else if (primary_) {
    status.reason = explain_primary(*primary_);
  } else {
    const bool is_following = status.role == Role::kReplica || status.role == Role::kJoining;
    status.reason = followed_primary && is_following ? explain_replica(*followed_primary) : explain_waiting();
    status.can_take_over = status.reason.empty();
    if (followed_primary && status.can_take_over) status.reason = explain_group(*followed_primary);
  }
  status.is_protected = status.reason.empty();
  return status;
}

std::string Member::Protocol::explain_unreachable(NodeIndex peer) const {
  const std::string& name = context_.options.node_names[peer];
  if (const auto refusal = context_.network.get_refusal(peer))
    return fmt::format("{} is refused: {}", name, *refusal);
  if (membership_.is_loading(peer)) return fmt::format("{} is loading its state", name);
  return fmt::format("{} does not answer within {} ms", name,
                     convert_to_whole_ms(context_.get_peer_timeout_ns()));
}

// A delay is no fault: it comes and goes too fast for the status. Nor is a cold replica's lack of a lease.
std::string_view Member::Protocol::get_forwarding_fault() const {
  const HostCondition& condition = context_.condition;
  if (!condition.fault.empty()) return condition.fault;
  if (election_.has_stalled_replay()) return "its replay is stalled";
  return context_.health == Health::kWithdrawn && !condition.is_cold_replica ? kNoLease : "";
}

std::string Member::Protocol::explain_primary(const Primary& primary) const {
  std::vector<std::string> reasons;
  if (!primary.has_quorum()) {
    reasons.emplace_back("the primary has no quorum");
  } else if (const std::string_view fault = get_forwarding_fault(); !fault.empty()) {
    reasons.push_back(fmt::format("the primary cannot forward: {}", fault));
  } else if (const std::string_view impairment = context_.condition.path.impairment; !impairment.empty()) {
    reasons.push_back(fmt::format("the primary has an impaired traffic path: {}", impairment));
  } else if (context_.host.get_synced_batch() == 0 || context_.host.get_backlog().has_older_files) {
    reasons.push_back(fmt::format("the primary has {}", kNoDiskState));
  }
  int audit_copy_count = context_.host.get_backlog().lacks_audit_records ? 0 : 1;
  for (const NodeIndex peer : context_.peers) {
    if (std::string reason = explain_peer(primary, peer); !reason.empty())
      reasons.push_back(std::move(reason));
    audit_copy_count += membership_.get_heartbeat(peer).has_flag(Heartbeat::kLacksAuditRecords) ? 0 : 1;
  }
  const auto is_cut_from_replica = [&](NodeIndex peer) {
    return !membership_.get_heartbeat(peer).has_flag(Heartbeat::kReachesThirdNode);
  };
  if (reasons.empty() && std::ranges::any_of(context_.peers, is_cut_from_replica))
    reasons.emplace_back(
        "the replicas do not reach each other with full packets, so neither could take over");
  for (NodeIndex node = 0; reasons.empty() && node < kGroupSize; ++node) {
    if (node == context_.self ? link_monitor_.has_lossy_link()
                              : membership_.get_heartbeat(node).has_flag(Heartbeat::kHasLossyLink))
      reasons.push_back(describe_lossy_link(context_.options.node_names[node]));
  }
  for (NodeIndex node = 0; reasons.empty() && node < kGroupSize; ++node) {
    if (node == context_.self ? link_monitor_.has_lossy_connection()
                              : membership_.get_heartbeat(node).has_flag(Heartbeat::kHasLossyConnection))
      reasons.push_back(
          fmt::format("the link from {} to a peer loses packets", context_.options.node_names[node]));
  }
  for (const NodeIndex peer : context_.peers) {
    if (reasons.empty() && membership_.get_heartbeat(peer).has_flag(Heartbeat::kLacksBandwidth)) {
      const auto& names = context_.options.node_names;
      reasons.push_back(fmt::format("the link from {} to {} is too slow to carry the log after a takeover",
                                    names[peer], names[kGroupSize - context_.self - peer]));
    }
  }
  for (NodeIndex node = 0; reasons.empty() && node < kGroupSize; ++node) {
    if (node == context_.self ? context_.condition.path.lacks_bfd
                              : membership_.get_heartbeat(node).has_flag(Heartbeat::kLacksBfd))
      reasons.push_back(describe_missing_bfd(context_.options.node_names[node]));
  }
  if (std::string reason = durability_.explain_lagging_disks(); !reason.empty())
    reasons.push_back(std::move(reason));
  if (audit_copy_count < 2)
    reasons.emplace_back("part of the audit trail is not yet copied to a second node");
  if (!primary.has_quorum() &&
      membership_.has_recent_echo(context_.peers[0]) + membership_.has_recent_echo(context_.peers[1]) > 0) {
    reasons.emplace_back("if two nodes have lost their memory, run `ftnat recover`");
  }
  if (std::string reason = automatic_recovery_.explain_wait(); !reason.empty())
    reasons.push_back(std::move(reason));
  return fmt::format("{}", fmt::join(reasons, "; "));
}

std::string Member::Protocol::explain_peer(const Primary& primary, NodeIndex peer) const {
  const std::string& name = context_.options.node_names[peer];
  const Heartbeat& heartbeat = membership_.get_heartbeat(peer);
  if (heartbeat.state.election_state == ElectionState::kPrimary &&
      heartbeat.state.claimed_epoch > membership_.get_adopted_epoch())
    return name + " has taken over";
  if (primary.get_sender().is_caught_up(peer))
    return explain_unready_replica(
        name, heartbeat.has_flag(Heartbeat::kCanForward) ? "" : kCauseInOwnStatus,
        heartbeat.has_flag(Heartbeat::kHasImpairedPath) ? kCauseInOwnStatus : "",
        heartbeat.has_flag(Heartbeat::kHasReplayLag),
        heartbeat.synced_batch == 0 || heartbeat.has_flag(Heartbeat::kHasOlderFiles));
  if (!membership_.has_recent_echo(peer)) return explain_unreachable(peer);
  if (primary.get_sender().has_slow_link(peer)) return fmt::format("the log reaches {} too slowly", name);
  const bool has_restarted = heartbeat.state.admission_state < AdmissionState::kJoining;
  return name + (has_restarted ? " has restarted and needs answers from both peers" : " is catching up");
}

std::string Member::Protocol::explain_replica(NodeIndex primary) const {
  if (!membership_.has_recent_echo(primary)) return explain_unreachable(primary);
  if (receiver_.get_session_state() == SessionState::kCaughtUp && get_role() == Role::kReplica) {
    return explain_unready_replica("this node", get_forwarding_fault(), context_.condition.path.impairment,
                                   context_.host.get_backlog().has_replay_lag,
                                   context_.options.waits_for_disk && context_.host.get_synced_batch() == 0);
  }
  if (receiver_.takes_tail())
    return fmt::format("fetching the end of the log from {}", context_.options.node_names[primary]);
  if (receiver_.is_fetching() && context_.host.get_backlog().has_fetch_outlasted_log) {
    return fmt::format("fetching a snapshot from {}, for longer than replication.log_buffer_mb lasts",
                       context_.options.node_names[primary]);
  }
  return fmt::format("{} from {}", receiver_.is_fetching() ? "fetching a snapshot" : "catching up",
                     context_.options.node_names[primary]);
}

// Only the primary knows the state of both replicas.
std::string Member::Protocol::explain_group(NodeIndex primary) const {
  const NodeIndex other_replica = kGroupSize - context_.self - primary;
  if (!membership_.has_recent_echo(other_replica)) return explain_unreachable(other_replica);
  if (context_.condition.path.lacks_bfd)
    return describe_missing_bfd(context_.options.node_names[context_.self]);
  if (membership_.get_heartbeat(primary).has_flag(Heartbeat::kIsProtected)) return "";
  return fmt::format("the primary, {}, reports a degraded group", context_.options.node_names[primary]);
}

std::string Member::Protocol::explain_waiting() const {
  if (is_group_empty()) {
    if (is_recovering()) return "all three nodes are empty, and are starting a new group";
    return membership_.has_seen_log()
               ? "every copy of the state is lost: run `ftnat recover` to start without it"
               : "all three nodes are empty: start one with --bootstrap, or run `ftnat recover`";
  }
  std::vector<std::string> reasons = {"the group has no primary that this node can follow"};
  std::size_t voter_count =
      membership_.get_admission_state() == AdmissionState::kVoter && receiver_.is_ready();
  std::size_t reachable_count = 1;
  for (const NodeIndex peer : context_.peers) {
    if (membership_.has_recent_echo(peer)) {
      ++reachable_count;
      const Announcement& state = membership_.get_heartbeat(peer).state;
      voter_count += state.admission_state == AdmissionState::kVoter && state.is_eligible;
    } else {
      reasons.push_back(explain_unreachable(peer));
    }
  }
  if (std::string reason = membership_.explain_unreadable_states(); !reason.empty())
    reasons.push_back(std::move(reason));
  if (std::string reason = membership_.explain_copied_states(); !reason.empty())
    reasons.push_back(std::move(reason));
  if (std::string reason = membership_.explain_later_history(); !reason.empty() && reachable_count >= 2)
    reasons.push_back(std::move(reason));
  // A refused peer may have the state in a later format, and a recovery would discard that.
  const bool has_refused_peer = std::ranges::any_of(
      context_.peers, [&](NodeIndex peer) { return context_.network.get_refusal(peer).has_value(); });
  if (voter_count < 2 && reachable_count >= 2 && !has_refused_peer && !has_following_peer()) {
    reasons.emplace_back(
        "fewer than two reachable nodes can prove that they have every committed record; if that lasts, run "
        "`ftnat recover` to resume from the newest state");
  }
  if (std::string reason = automatic_recovery_.explain_wait(); !reason.empty())
    reasons.push_back(std::move(reason));
  return fmt::format("{}", fmt::join(reasons, "; "));
}

}  // namespace ftnat::group
