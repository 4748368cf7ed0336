// Loss, a small MTU and a rate limit on one direction of a node's peer link, as TCP and UDP would show them.
#pragma once

#include <mutex>
#include <random>

#include "bench/faults/fault_control.h"

namespace ftnat::bench {

// Any thread calls any method.
class LinkShaper {
 public:
  // One message on its way.
  struct Transit {
    std::uint64_t fault_number = 0;
    MonotonicNs end_ns = 0;  // 0 until it starts.
  };

  explicit LinkShaper(const FaultControl& control) : control_(control) {}

  [[nodiscard]] bool is_active() const {
    return control_.loss_percent != 0 || control_.mtu_bytes != 0 || control_.link_bits_per_second != 0;
  }
  // Datagrams have a higher priority than the streams, so the rate limit does not apply to them.
  bool drops_datagram(std::size_t size_bytes);
  // Repeated for the first message of a stream until it returns true.
  bool has_passed(Transit& transit, std::size_t size_bytes, MonotonicNs now_ns);

 private:
  MonotonicNs schedule_message(std::size_t size_bytes, MonotonicNs now_ns);
  [[nodiscard]] bool exceeds_mtu(std::size_t size_bytes) const;
  bool draw_loss();

  const FaultControl& control_;
  std::mutex mutex_;
  std::minstd_rand random_{std::random_device()()};
  std::uint64_t fault_number_ = 0;  // Under this fault's rate limit,
  MonotonicNs busy_end_ns_ = 0;     // the link is busy until this time.
};

}  // namespace ftnat::bench
