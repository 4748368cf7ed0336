// One node's part in the group: replication, leases, takeover and rejoin. A state machine with no thread,
// clock or I/O of its own.
//
// Terms used throughout this directory:
//   - Epoch: the term of one primary. A node that adopts an epoch, by voting for it or by following its
//     primary, refuses batches and candidates of every lower epoch.
//   - Read lease: the time for which a node may emit packets. See group/read_lease.h.
//   - Incarnation: one run of a node's process. See group/membership.h.
//   - Recovery: an election that is forced after the quorum is lost, by the operator or by the rules of
//     group/automatic_recovery.h. It may lose committed batches.
//   - Link: the network path between two nodes. The link thread is the one that serves a node's links.
//
// The link thread makes every call:
//
//   while (!member.has_stopped()) member.step(is_busy ? 0 : 10'000);
#pragma once

#include <memory>

#include "group/abandoned_incarnation.h"
#include "group/member_options.h"
#include "group/member_status.h"
#include "group/peer_network.h"
#include "group/state_host.h"
#include "log/batch_log.h"

namespace ftnat::group {

class Member {
 public:
  // `log` ends at the position of the state that `host` loaded from disk, which is (0, 0) if there was none.
  // `network` is polled, and nothing is sent, if options.is_replicated is false.
  Member(MemberOptions options, PeerNetwork& network, log::BatchLog& log, StateHost& host);
  ~Member();

  // Polls the network, for max_wait_us at most and not beyond the next timer, and does what is due. Returns
  // whether it sealed, sent, stored or committed a batch; heartbeats do not count. PeerNetwork::wake() ends
  // the wait, and the primary then calls StateHost::seal_batch() as soon as group commit allows, and not
  // within min_seal_interval_ns of its last batch.
  bool step(std::uint32_t max_wait_us, MonotonicNs min_seal_interval_ns = 0);
  // Whether this primary has records that a timer will seal.
  [[nodiscard]] bool is_collecting_batch() const;

  // Each of these two returns why it refuses. If it accepts, MemberStatus::operation reports the outcome.
  // On the primary: hands the group to `target`, or to any caught-up replica, without losing a packet.
  std::optional<std::string> request_switchover(std::optional<NodeIndex> target);
  // On any node: resumes a group that has lost its quorum from the newest state among the reachable nodes,
  // or from that of `source`.
  std::optional<std::string> request_recover(std::optional<NodeIndex> source = std::nullopt);

  // A planned move of this node to another machine. See group/membership.h.
  // On the old process: it withdraws from the traffic, and keeps running when the peers accept its successor.
  void begin_leaving();
  // On the new process: stops it for good. Does nothing, and returns nothing, if it may have voted.
  std::optional<AbandonedIncarnation> abandon_incarnation();
  // On the old process. Any later incarnation but `successor` supersedes it.
  void cancel_leaving(const AbandonedIncarnation& successor);

  // Leaves the group. The node withdraws and serves what still arrives. A primary then ships its last
  // batches, so that a replica takes over at once. The caller repeats step() until has_stopped().
  void request_stop();
  // After request_stop(), on a node whose fetch of the state cannot succeed.
  void end_fetch_wait();
  // True in the roles kStopped and kSuperseded.
  [[nodiscard]] bool has_stopped() const;
  // After has_stopped(): what to save once the whole log is on disk. Empty if this node's state is not a
  // complete replica. The host deletes the saved copy at the next start, just before the first step().
  [[nodiscard]] std::optional<CleanStopState> get_clean_stop_state() const;
  // With such a state: the disk has its position already, and the host must write no snapshot.
  [[nodiscard]] bool is_fetching() const;
  // The last position of the log that is known to be committed.
  [[nodiscard]] LogPosition get_committed_position() const;

  [[nodiscard]] Epoch get_adopted_epoch() const;
  // Allocates: not for every step.
  [[nodiscard]] MemberStatus get_status() const;

 private:
  class Protocol;
  std::unique_ptr<Protocol> protocol_;
};

}  // namespace ftnat::group
