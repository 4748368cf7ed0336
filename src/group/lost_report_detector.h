// Notices that a peer has failed with TCP segments that it may not have reported yet.
//
// A node passes steady segments by rows that are up to one read lease old, and reports afterwards those that
// refute a RST (datapath/segment_verifier.h). If it fails first, nobody knows which RSTs were stray ones. So
// the primary *demotes* every RST from one lease before the peer's silence until its lease has ended: see
// StateHost::demote_resets(). Every node keeps track, since the primary may be the one that fails.
//
// A peer that was only paused or cut off reports its segments when it returns. The RSTs since the start of
// the youngest process are then *reported*, and need no pin.
#pragma once

#include <deque>
#include <vector>

#include "group/membership.h"

namespace ftnat::group {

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
    MonotonicNs answer_ns = 0;  // When it last had a recent echo.
    MonotonicNs late_ns = 0;    // When it was last silent or degraded.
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
  [[nodiscard]] bool has_reported(const WatchedPeer& watched) const;
  // Returns whether it now covers the end of a failure's window for which no request was made yet.
  bool extend_reported_window(bool has_primary);
  void watch_peer(NodeIndex peer);
  void add_sample(WatchedPeer& watched) const;
  void record_failure(const WatchedPeer& watched);

  GroupContext& context_;
  const Membership& membership_;
  std::array<WatchedPeer, kGroupSize> watched_peers_;
  std::optional<Failure> failure_;
  std::array<std::uint64_t, kGroupSize> reported_nonces_{};  // The peers' incarnations in reported_window_.
  FailureWindow reported_window_{GroupTimeMs{UINT64_MAX}, 0, /*is_reported=*/true};
  // The ends of the oldest and the latest failure's windows whose pins may remain.
  std::optional<std::pair<GroupTimeMs, GroupTimeMs>> pinned_ends_ms_;
  MonotonicNs group_clock_ns_ = 0;   // The last value that a primary had. 0: none is known.
  MonotonicNs clock_change_ns_ = 0;  // GroupContext::now_ns when group_clock_ns_ last changed.
};

}  // namespace ftnat::group
