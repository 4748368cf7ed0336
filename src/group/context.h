// What the parts of a Member share: its environment, its durations, the time of this step and the next timer.
#pragma once

#include <algorithm>
#include <limits>

#include "base/errors.h"
#include "group/member_options.h"
#include "group/pause_detector.h"
#include "group/peer_network.h"
#include "group/state_host.h"
#include "log/batch_log.h"

namespace ftnat::group {

constexpr MonotonicNs kNeverNs = std::numeric_limits<MonotonicNs>::max();

enum class RecoveryKind : std::uint8_t { kRequested, kAutomaticOfThree, kAutomaticOfTwo };

struct GroupContext {
  MemberOptions options;
  PeerNetwork& network;
  log::BatchLog& log;
  StateHost& host;

  const NodeIndex self = options.self;
  const std::array<NodeIndex, 2> peers = {(self + 1) % kGroupSize, (self + 2) % kGroupSize};

  // Set by the FailureDetector.
  MonotonicNs election_timeout_ns = 0;  // The longer of those for the two peers.
  MonotonicNs median_timeout_ns = 0;    // Of that, and the peers' timeouts for this node.
  MonotonicNs heartbeat_interval_ns = 0;
  MonotonicNs near_round_trip_ns = 0;     // To the nearer peer, unless only the other one answers.
  MonotonicNs distant_round_trip_ns = 0;  // To the more distant one.
  std::optional<NodeIndex> distant_peer;  // If its round trip is far above the other's.
  // As of the latest control step.
  HostCondition condition;
  Health health = Health::kWithdrawn;
  std::array<bool, kGroupSize> is_disk_lagging{};  // By node. Set by the DurabilityTracker.
  bool has_recent_barrier = false;
  bool has_recent_probe = false;  // From the other replica, within the election timeout.

  // The thread may be paused between any two statements, so each step reads the clock twice.
  // Read before the network poll, so every message that had arrived by then has been handled. Timeouts
  // compare with it.
  MonotonicNs polled_ns = 0;
  // Read after the poll: not before any receipt of this step, and not after any send.
  MonotonicNs now_ns = 0;
  MonotonicNs running_ns = 0;  // The time since the start, without this thread's pauses.
  PauseDetector pause_detector;

  MonotonicNs control_timer_ns = 0;      // When leases and elections must be looked at again.
  MonotonicNs log_timer_ns = 0;          // When a batch is due to be sealed or sent.
  MonotonicNs min_seal_interval_ns = 0;  // See Member::step().
  BatchIndex committed_batch = 0;
  std::uint64_t last_id = options.nonce;
  RecoveryKind recovery_kind = RecoveryKind::kRequested;  // Of the last one in which this node took part.

  // Of the log. It changes only with a fetch, or when this node starts a group or a recovery.
  log::History history = options.history;
  // Known to be committed when the log was loaded or its fetch began.
  LogPosition base_committed_position = options.committed_position;
  std::uint64_t state_flags = options.state_flags;  // See StateSummary::flags.
  WallTimeMs fetched_commit_time_ms = 0;            // The primary's, when the last fetch began.
  std::optional<StateSummary> discarded_state;  // What the disk may have of the state that a fetch replaces.

  [[nodiscard]] StateSummary get_state_summary() const {
    if (discarded_state) return *discarded_state;
    // The log has no position for a batch before the start of a fetch.
    const LogPosition committed = log.find_position(committed_batch);
    return {history,
            log.get_position(),
            std::max(base_committed_position, committed.batch == committed_batch ? committed : LogPosition()),
            committed_batch == 0 && fetched_commit_time_ms != 0 ? fetched_commit_time_ms
                                                                : options.read_commit_time(),
            0,
            state_flags};
  }

  // A read barrier, a request or a worker is late beyond this. An election ends sooner, or all traffic would
  // stay at a dead primary while its replicas are degraded.
  [[nodiscard]] MonotonicNs get_delay_limit_ns() const { return compute_delay_limit_ns(election_timeout_ns); }
  static MonotonicNs compute_delay_limit_ns(MonotonicNs timeout_ns) {
    return std::max(20 * kMillisecondNs, 2 * timeout_ns);
  }
  // For each step of a switchover, whose target may be the distant peer.
  [[nodiscard]] MonotonicNs get_handover_timeout_ns() const {
    return get_delay_limit_ns() + 2 * distant_round_trip_ns;
  }
  // Whether another node would be a better primary. A late worker delays the requests of every node.
  [[nodiscard]] bool has_fault() const {
    return !condition.fault.empty() || condition.stall_ns > get_delay_limit_ns() ||
           pause_detector.is_mostly_paused();
  }
  // A peer whose answers take longer counts as unreachable, for the status and for admission.
  [[nodiscard]] MonotonicNs get_peer_timeout_ns() const {
    return std::max({50 * kMillisecondNs, 2 * election_timeout_ns, 2 * distant_round_trip_ns});
  }
  // Whether `deadline` has passed. If not, the control timer fires when it does.
  bool check_deadline(MonotonicNs deadline) {
    if (deadline > polled_ns) control_timer_ns = std::min(control_timer_ns, deadline);
    return deadline <= polled_ns;
  }
  // Returns is_done, the result of a StateHost call that must be repeated, and schedules the repetition.
  bool schedule_retry_unless(bool is_done) {
    if (!is_done) control_timer_ns = std::min(control_timer_ns, now_ns + 100 * kMicrosecondNs);
    return is_done;
  }
  void request_control_step() { control_timer_ns = 0; }
  void set_log_timer(MonotonicNs time) { log_timer_ns = std::min(log_timer_ns, time); }

  // Returns whether `batch` was not committed before.
  bool commit_batch(BatchIndex batch) {
    if (batch <= committed_batch) return false;
    FTNAT_ASSERT(batch <= log.get_position().batch);
    committed_batch = batch;
    state_flags = 0;
    host.set_committed_batch(batch);
    return true;
  }
  // Not 0, and different from the identifiers of other incarnations, since the nonce is random.
  std::uint64_t create_id() { return ++last_id == 0 ? ++last_id : last_id; }
};

}  // namespace ftnat::group
