// The network end of `ftnat bench --port dpdk`: a switch with one DPDK device for each node, whose ports the
// generator's threads run. It knows only the frames and heartbeats that arrive on those devices.
#pragma once

#include <thread>

#include "bench/dpdk/dpdk_plan.h"

namespace ftnat::bench {

class SwitchState;

// A process can create one.
class DpdkSwitch final : public port::NetworkEnd {
 public:
  // `config` is from configure_dpdk_port() with `kind` and `layout`. Throws InputError if too few huge pages
  // are free for the nodes.
  DpdkSwitch(const config::Config& config, DpdkDeviceKind kind, const port::RingLayout& layout);
  ~DpdkSwitch() override;

  // The first precedes each start of a node's process, and waits until the previous one's memory is unmapped.
  // The second precedes each end, and discards the frames for that node.
  void connect_node(NodeIndex node);
  void disconnect_node(NodeIndex node);

  port::NetworkLink& get_link(std::size_t link_index) override { return *links_.at(link_index); }
  [[nodiscard]] std::size_t get_queue_count() const override { return queue_count_; }
  [[nodiscard]] std::optional<port::ReceivedHeartbeat> get_last_heartbeat(NodeIndex node) const override;
  [[nodiscard]] Epoch get_fence_epoch() const override;
  [[nodiscard]] std::uint64_t get_fenced_frame_count() const override;

 private:
  const std::size_t queue_count_;
  const std::unique_ptr<SwitchState> state_;
  std::vector<std::unique_ptr<port::NetworkLink>> links_;
  std::jthread answer_thread_;  // For the time in which no generator thread runs.
};

// Lets this process run a node on DPDK.
void install_node_dpdk_port();

}  // namespace ftnat::bench
