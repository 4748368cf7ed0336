// Notices that a peer has failed with TCP segments that it may not have reported yet.
//
// A node passes steady segments by rows that are up to one read lease old, and reports afterwards those that
// refute a RST (datapath/segment_verifier.h). If it fails first, nobody knows which RSTs were stray ones. So
// the primary *demotes* every RST from one lease before the peer's silence until its lease has ended: see
// StateHost::demote_resets(). Every node keeps track, since the primary may be the one that fails.
//
// A node that answers but is *late* for a whole lease has failed too, this one included: it may drop a RST or
// its challenge ACK, or have a stalled worker with unreported segments. An *episode* of that lasts until it
// has been on time for 1.5 leases. Its first failure has a window. Its further ones only demote, so that a
// lossy link cannot fill the table with pins.
//
// A node that was only paused, cut off or late reports its segments afterwards. The RSTs since the start of
// the youngest process are then *reported*, and need no pin.
#pragma once

#include <deque>
#include <vector>

#include "group/membership.h"

namespace ftnat::group {

// Of a node that stays late, the segments from the start of that have a window of their own.
constexpr MonotonicNs kMaxReportDelayNs = 10 * kSecondNs;

class LostReportDetector {
 public:
  LostReportDetector(GroupContext& context, const Membership& membership)
      : context_(context), membership_(membership) {}

  // serving_epoch is 0 unless this node is the primary and runs requests.
  void advance(Epoch serving_epoch, bool has_primary);

 private:
  // Times are in GroupContext::running_ns, unless they are group times.
  struct Sample {
    MonotonicNs time_ns;
    BatchIndex committed_batch;
    MonotonicNs group_clock_ns;
  };
  // A peer's incarnation that may have unreported segments.
  struct WatchedPeer {
    std::uint64_t nonce = 0;
    // It has reported every segment that refutes a RST up to the first sample's batch.
    std::deque<Sample> samples;
    MonotonicNs answer_ns = 0;              // When it last had a recent echo.
    MonotonicNs late_ns = 0;                // When it was last silent or late.
    std::optional<MonotonicNs> on_time_ns;  // When it last could have attracted traffic.
    MonotonicNs failure_ns = 0;             // Of this episode's last failure, or 0.
    MonotonicNs late_duration_ns = 0;       // In this episode, since that failure.
    bool was_late = false;
    // It has had no lease since its episode's window was recorded, so its crash needs no second one.
    bool has_window_of_last_segment = false;
  };
  // How far an incarnation's reports have come. It outlasts a silence.
  struct ReportProgress {
    std::uint64_t nonce = 0;
    MonotonicNs duration_ns = 0;  // For which it has been able to report.
    // That duration and the group clock. The first of several is 1.5 leases of that duration ago, or more.
    std::deque<std::pair<MonotonicNs, MonotonicNs>> samples;
    MonotonicNs reported_clock_ns = 0;  // It has reported every segment that it passed before. 0: unknown.
  };
  struct Observation {
    std::uint64_t nonce;
    bool is_stopped;
    bool is_answering;
    Health health;
    bool has_fault;
  };
  struct Failure {
    BatchIndex first_batch = 0;
    MonotonicNs lease_end_ns = 0;
    MonotonicNs end_ns = 0;  // Until then a new primary repeats the request, which may have been interrupted.
    // Of the last request.
    Epoch requested_epoch = 0;
    bool was_lease_over = false;
    std::vector<FailureWindow> windows;  // Of each failure that this one includes, the oldest first.
  };

  void observe_group_clock(bool is_serving);
  [[nodiscard]] Observation observe_node(NodeIndex node) const;
  void track_reports(ReportProgress& progress, const Observation& node, MonotonicNs elapsed_ns);
  // Returns whether it now covers the end of a failure's window for which no request was made yet.
  bool extend_reported_window();
  void watch_peer(WatchedPeer& watched, const Observation& node, MonotonicNs elapsed_ns);
  void watch_lateness(WatchedPeer& watched, const Observation& node, MonotonicNs elapsed_ns);
  void add_sample(WatchedPeer& watched) const;
  void record_failure(const WatchedPeer& watched, bool has_window);

  GroupContext& context_;
  const Membership& membership_;
  std::array<WatchedPeer, kGroupSize> watched_peers_;
  std::optional<Failure> failure_;
  std::array<ReportProgress, kGroupSize> report_progress_;
  MonotonicNs last_step_ns_ = 0;
  FailureWindow reported_window_{GroupTimeMs{UINT64_MAX}, 0, /*is_reported=*/true};
  // The ends of the oldest and the latest failure's windows whose pins may remain.
  std::optional<std::pair<GroupTimeMs, GroupTimeMs>> pinned_ends_ms_;
  MonotonicNs group_clock_ns_ = 0;   // The last value that a primary had. 0: none is known.
  MonotonicNs clock_change_ns_ = 0;  // GroupContext::now_ns when group_clock_ns_ last changed.
};

}  // namespace ftnat::group
