// A node whose DPDK devices lead straight to one peer on each side, with no ARP and no routing protocol: a
// traffic generator, or a virtual switch. Each side has one fixed next hop. If the peer answers heartbeats
// (heartbeat_frame.h), it steers and fences. They use the devices that carry the traffic, so a device that
// passes nothing attracts nothing.
#pragma once

#include "port/dpdk/dpdk_devices.h"
#include "port/ethernet/next_hop.h"
#include "port/traffic_port.h"

namespace ftnat::attach {

class DirectAttachment final : public port::Steering {
 public:
  // Well within a token's lifetime, so that the node withdraws before the fence drops its frames.
  static constexpr MonotonicNs kAnswerTimeoutNs = 300 * kMillisecondNs;

  // own_macs is indexed by Side. `controls` is DpdkQueues::controls, and outlives the attachment.
  DirectAttachment(const port::DpdkSettings& settings, const std::array<port::MacAddress, 2>& own_macs,
                   std::span<const std::unique_ptr<port::ControlQueue>> controls, NodeIndex self);

  [[nodiscard]] port::NextHopResolvers get_resolvers() { return {&sides_[0], &sides_[1]}; }

  void send_heartbeat(const SteeringHeartbeat& heartbeat, MonotonicNs now_ns) override;
  std::string_view get_path_fault(MonotonicNs now_ns) override;
  Epoch get_fence_epoch() override { return fence_epoch_; }
  Epoch get_durable_fence_epoch() override { return durable_fence_epoch_; }

 private:
  class FixedNextHop final : public port::NextHopResolver {
   public:
    FixedNextHop(const port::MacAddress& next_hop_mac, const port::MacAddress& own_mac, bool has_fence,
                 NodeIndex self)
        : source_mac_(own_mac, {.requires_switch_filter = has_fence}, self), next_hop_mac_(next_hop_mac) {}

    [[nodiscard]] std::shared_ptr<const port::RouteTable> get_routes() const override;
    std::optional<port::MacAddress> resolve_neighbour(const port::NextHop& /*hop*/) override {
      return next_hop_mac_;
    }
    [[nodiscard]] std::uint64_t get_version() const override { return 1; }
    port::SourceMac& get_source_mac() override { return source_mac_; }

   private:
    port::SourceMac source_mac_;
    const port::MacAddress next_hop_mac_;
  };

  void receive_answers(MonotonicNs now_ns);

  std::array<FixedNextHop, 2> sides_;
  const std::array<port::MacAddress, 2> own_macs_;
  const std::span<const std::unique_ptr<port::ControlQueue>> controls_;
  const NodeIndex self_;
  // By device: when the latest heartbeat that has an answer was sent, or 0.
  std::array<MonotonicNs, 2> answered_times_ns_{};
  Epoch fence_epoch_ = 0;
  Epoch durable_fence_epoch_ = 0;
};

}  // namespace ftnat::attach
