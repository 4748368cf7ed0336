// Accepts each authentic heartbeat on one segment at most once, and none that a process sent before this one
// started. No I/O and no clock.
//
// A session is one process of a node. Its sequence numbers are its random session ID plus its monotonic time.
// Within a known session they must increase. A heartbeat of any other session must echo a recent sequence
// number that this node has used since the known session began, which no older recording does. A sender gets
// such a number from the challenge with which the caller answers a kUnverified heartbeat.
//
// A replaced machine may still run, with the index of its replacement. It is always withdrawn. So a session
// whose heartbeats still arrive is displaced only if it is withdrawn and the other one is not.
#pragma once

#include "attach/segment/control_frame.h"
#include "base/hash.h"

namespace ftnat::attach {

class ReplayFilter {
 public:
  enum class Verdict { kAccepted, kDuplicate, kUnverified };

  // Leaves room for the time.
  static std::uint64_t generate_session_id(const RandomSource& random = generate_random_word) {
    return random() >> 2;
  }

  ReplayFilter(NodeIndex self, std::uint64_t session_id) : self_(self), session_id_(session_id) {}

  // Sets session_id and `sequences`.
  void stamp_heartbeat(SegmentHeartbeat& heartbeat, MonotonicNs now_ns) {
    sequences_[self_] = std::max(sequences_[self_] + 1, convert_to_sequence(now_ns));
    heartbeat.session_id = session_id_;
    heartbeat.sequences = sequences_;
  }

  // `heartbeat` is from another node.
  Verdict check_heartbeat(const SegmentHeartbeat& heartbeat, MonotonicNs now_ns) {
    const NodeIndex node = heartbeat.header.node;
    Session& session = sessions_[node];
    const bool is_withdrawn = heartbeat.health == Health::kWithdrawn;
    if (heartbeat.session_id == session.id) {
      if (heartbeat.sequences[node] <= sequences_[node]) return Verdict::kDuplicate;
    } else {
      const std::uint64_t echo = heartbeat.sequences[self_];
      const bool is_fresh = echo > session.own_sequence &&
                            echo >= convert_to_sequence(now_ns - kMaxEchoAgeNs) && echo <= sequences_[self_];
      const bool may_displace = now_ns >= session.expiry_ns || (session.is_withdrawn && !is_withdrawn);
      if (!is_fresh || !may_displace) return Verdict::kUnverified;
      session = {heartbeat.session_id, sequences_[self_]};
    }
    session.is_withdrawn = is_withdrawn;
    session.expiry_ns = now_ns + kSessionLifetimeNs;
    sequences_[node] = heartbeat.sequences[node];
    return Verdict::kAccepted;
  }

 private:
  static constexpr MonotonicNs kMaxEchoAgeNs = kSecondNs;
  // Longer than a busy host delays a heartbeat, and shorter than a restart.
  static constexpr MonotonicNs kSessionLifetimeNs = 100 * kMillisecondNs;

  struct Session {
    std::optional<std::uint64_t> id;
    std::uint64_t own_sequence = 0;  // This node's, when it accepted the session.
    bool is_withdrawn = true;
    MonotonicNs expiry_ns = 0;
  };

  [[nodiscard]] std::uint64_t convert_to_sequence(MonotonicNs time_ns) const {
    return session_id_ + time_ns.get_value();
  }

  const NodeIndex self_;
  const std::uint64_t session_id_;
  std::array<std::uint64_t, kGroupSize> sequences_{};  // The last one sent or accepted, by node.
  std::array<Session, kGroupSize> sessions_;
};

}  // namespace ftnat::attach
