// One process's traffic port. It gives the workers real frames, fences them by their tokens, and reports to
// the checkers what becomes of each.
#pragma once

#include <deque>
#include <map>

#include "nat/policy/policy.h"
#include "port/traffic_port.h"
#include "tests/simulation/world.h"

namespace ftnat::simulation {

class SimulatedQueue final : public port::PortQueue {
 public:
  SimulatedQueue(World& world, Process& process, std::size_t worker_index)
      : world_(world), process_(process), worker_index_(worker_index) {}

  void add_frame(test::ByteVector frame);

  std::size_t receive(std::span<Frame> frames) override;
  port::FenceToken take_fence_token(MonotonicNs now_ns) override;
  std::size_t transmit(std::span<const Frame> frames, port::FenceToken token) override;
  void release(std::span<const Frame> frames) override;
  std::optional<Frame> allocate() override;
  void wait_for_frames(std::uint32_t /*timeout_us*/) override {}
  void wake() override {}
  [[nodiscard]] double measure_backlog() const override {
    return static_cast<double>(waiting_frames_.size()) / kCapacity;
  }
  [[nodiscard]] std::size_t get_buffer_count() const override { return kCapacity; }

 private:
  static constexpr std::size_t kCapacity = 4096;

  // A frame that the worker owns.
  struct Buffer {
    test::ByteVector bytes;            // The frame follows kFrameHeadroomBytes.
    MonotonicNs judged_ns = kNeverNs;  // Not before the start of its hold limit.
    Epoch epoch = 0;                   // Of the node's log at its receipt.
    // The policy at its receipt, if the node had a lease. That or a later one judges it.
    std::weak_ptr<const nat::Policy> policy;
  };

  Frame lend_buffer(test::ByteVector bytes, Side side);
  void free_buffer(std::uint32_t handle);
  // Empty for an ICMP error, and for an allocated buffer that is still empty.
  static std::optional<PacketId> find_packet_id(Frame frame);
  // Whether no recovery separates the frame from the committed log.
  [[nodiscard]] bool is_current(const Buffer& buffer, PacketId id) const;
  // The worker last read its clock at checked_ns.
  void emit_frame(Frame frame, PacketId id, MonotonicNs checked_ns);
  void check_order(PacketId id);
  // The frames that the worker has dropped or copied without a verdict.
  [[nodiscard]] std::uint64_t count_losses() const;

  World& world_;
  Process& process_;
  std::size_t worker_index_;
  std::deque<test::ByteVector> waiting_frames_;
  std::map<std::uint32_t, Buffer> buffers_;      // By handle.
  std::map<PacketId, Buffer> unjudged_buffers_;  // Freed without a verdict. They have no bytes.
  // By protocol, source and destination.
  std::map<std::tuple<packet::Protocol, Endpoint, Endpoint>, PacketId> last_emitted_ids_;
  std::uint32_t next_handle_ = 0;
  std::uint32_t first_unjudged_handle_ = 0;
  std::uint64_t loss_count_ = 0;  // count_losses() at the last release().
};

class SimulatedPort final : public port::QueueSet, public port::Steering {
 public:
  SimulatedPort(World& world, Process& process)
      : world_(world), process_(process), queues_{{{world, process, 0}, {world, process, 1}}} {}

  // Neither frames nor heartbeats pass for duration_ns.
  // is_at_gateway: the port reports that as the tunnel does for a gateway's interface.
  void drop_carrier(MonotonicNs duration_ns, bool is_at_gateway = false) {
    carrier_ns_ = world_.scheduler.get_time_ns() + duration_ns;
    is_fault_at_gateway_ = is_at_gateway;
  }
  [[nodiscard]] bool has_carrier() const { return world_.scheduler.get_time_ns() >= carrier_ns_; }

  SimulatedQueue& get_queue(std::size_t worker_index) override { return queues_.at(worker_index); }
  void send_heartbeat(const SteeringHeartbeat& heartbeat, MonotonicNs now_ns) override;
  std::string_view get_path_fault(MonotonicNs /*now_ns*/) override {
    if (world_.disconnected_side) return "one interface has no carrier";
    return has_carrier() || is_fault_at_gateway_ ? "" : "no carrier";
  }
  PathQuality get_path_quality() override {
    PathQuality quality = quality_;
    quality.outranked_node = outranked_node_;
    quality.is_network_unreachable = !has_carrier() && is_fault_at_gateway_;
    return quality;
  }
  Epoch get_fence_epoch() override {
    return world_.settings.is_fence_visible ? world_.far_end.fence_epoch : initial_fence_epoch_;
  }
  Epoch get_durable_fence_epoch() override {
    return world_.settings.is_fence_visible ? world_.far_end.get_durable_epoch() : initial_durable_epoch_;
  }

  // Called between a worker's check of its lease and its transmit.
  std::function<void()> before_transmit = [] {};
  MonotonicNs token_delay_ns = 0;  // A worker blocks for so long, just before that check.
  // If set, it is called with each heartbeat, and gives PathQuality::outranked_node.
  std::function<std::optional<NodeIndex>(const SteeringHeartbeat&, MonotonicNs)> choose_outranked_node;
  // The same for the other fields of PathQuality.
  std::function<PathQuality(const SteeringHeartbeat&, MonotonicNs)> judge_paths;

 private:
  World& world_;
  Process& process_;
  std::array<SimulatedQueue, kWorkerCount> queues_;
  const Epoch initial_fence_epoch_ = world_.far_end.fence_epoch;
  const Epoch initial_durable_epoch_ = world_.far_end.get_durable_epoch();
  MonotonicNs carrier_ns_ = 0;  // When the carrier returns.
  bool is_fault_at_gateway_ = false;
  std::optional<NodeIndex> outranked_node_;
  PathQuality quality_;
};

}  // namespace ftnat::simulation
