// Keeps the verdict that this node's link is the faulty end of an impaired path, which the other end's
// lossless reflected probes have given. No I/O and no clock.
//
// An outage of the router fails those probes too, and a change of the addresses' owner ends them. Neither
// repairs this link. So the verdict lasts until the path works, or there is evidence against it.
#pragma once

#include <optional>

#include "base/types.h"

namespace ftnat::attach {

class FaultLatch {
 public:
  struct Evidence {
    bool is_path_impaired = false;  // And no path to another node works.
    bool is_self_lossless = false;  // This node's own reflected probes.
    bool is_peer_lossless = false;
    bool is_peer_impaired = false;  // Its path to the router.
    std::uint64_t router_reply_count = 0;
  };

  void update_verdict(const Evidence& evidence, MonotonicNs now_ns) {
    if (!evidence.is_peer_impaired) {
      reply_count_ = evidence.router_reply_count;
      release_ns_.reset();
    } else if (!release_ns_ && evidence.router_reply_count != reply_count_) {
      release_ns_ = now_ns + kReleaseDelayNs;
    }
    is_at_fault_ = (is_at_fault_ || evidence.is_peer_lossless) && evidence.is_path_impaired &&
                   !evidence.is_self_lossless && !(release_ns_ && now_ns >= *release_ns_);
  }
  [[nodiscard]] bool is_at_fault() const { return is_at_fault_; }

 private:
  // After an outage, the router may answer this node before the peer.
  static constexpr MonotonicNs kReleaseDelayNs = 300 * kMillisecondNs;

  std::uint64_t reply_count_ = 0;  // When the peer last reported no impairment.
  std::optional<MonotonicNs> release_ns_;
  bool is_at_fault_ = false;
};

}  // namespace ftnat::attach
