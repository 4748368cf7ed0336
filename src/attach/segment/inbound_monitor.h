// Judges from another node's probes whether this node's port loses what it receives. No I/O and no clock.
//
// That node sends as many probes to the gateway. If its own port were the cause, a loss would hit either kind
// alike.
#pragma once

#include "port/path_monitor.h"

namespace ftnat::attach {

class InboundMonitor {
 public:
  // is_sender_lossless: it reports GatewayPath::kLossless.
  void handle_probe(std::uint64_t sequence, std::uint32_t host_fault_count, bool is_sender_lossless) {
    const std::uint64_t previous_count = monitor_.get_total_lost_count();
    monitor_.handle_far_probe(sequence, host_fault_count);
    const std::uint64_t count = monitor_.get_total_lost_count();
    lost_count_ = is_sender_lossless && count >= previous_count ? lost_count_ + count - previous_count : 0;
  }
  [[nodiscard]] bool is_receiver_at_fault() const {
    constexpr std::uint64_t kMinLostCount = 12;  // By chance, once in 4,096 times.
    return lost_count_ >= kMinLostCount && monitor_.get_impairment() != port::Impairment::kNone;
  }

 private:
  port::PathMonitor monitor_;
  std::uint64_t lost_count_ = 0;  // While the sender has been lossless.
};

}  // namespace ftnat::attach
