// A ring network on which a share of the subscribers is IPv6-only. See ipv6_frames.h.
#pragma once

#include <memory>
#include <vector>

#include "bench/traffic/ipv6_plan.h"
#include "port/ring/ring_network.h"

namespace ftnat::bench {

class Ipv6Network final : public port::NetworkEnd {
 public:
  // `ring` has link_count links, and outlives this.
  Ipv6Network(port::RingNetwork& ring, std::size_t link_count, const Ipv6Plan& plan);

  port::NetworkLink& get_link(std::size_t link_index) override { return *links_.at(link_index); }
  [[nodiscard]] std::size_t get_queue_count() const override { return ring_.get_queue_count(); }
  [[nodiscard]] std::optional<port::ReceivedHeartbeat> get_last_heartbeat(NodeIndex node) const override {
    return ring_.get_last_heartbeat(node);
  }
  [[nodiscard]] Epoch get_fence_epoch() const override { return ring_.get_fence_epoch(); }
  [[nodiscard]] std::uint64_t get_fenced_frame_count() const override {
    return ring_.get_fenced_frame_count();
  }

 private:
  port::RingNetwork& ring_;
  std::vector<std::unique_ptr<port::NetworkLink>> links_;
};

}  // namespace ftnat::bench
