// One process's traffic port. It gives the workers real frames, and reports to the checkers what becomes of
// each.
#pragma once

#include "port/traffic_port.h"
#include "tests/simulation/world.h"

namespace ftnat::simulation {

class SimulatedQueue final : public port::PortQueue {
 public:
  SimulatedQueue(World& world, Process& process, std::size_t worker_index)
      : world_(world), process_(process), worker_index_(worker_index) {}

  void add_frame(test::ByteVector frame);
  // Notes what each frame that the worker has judged since the last call depends on. It must be called before
  // any other thread can change the state.
  void observe_verdicts();
  // Whether the worker holds a translated frame.
  [[nodiscard]] bool has_held_frames() const { return held_count_ > 0; }

  std::size_t receive(std::span<Frame> frames) override;
  std::size_t transmit(std::span<const Frame> frames, Epoch epoch) override;
  void release(std::span<const Frame> frames) override;
  std::optional<Frame> allocate() override;
  void wait_for_frames(std::uint32_t /*timeout_us*/) override {}
  [[nodiscard]] bool is_congested() const override { return waiting_frames_.size() > kCapacity * 3 / 4; }
  [[nodiscard]] std::size_t get_buffer_count() const override { return kCapacity; }

 private:
  static constexpr std::size_t kCapacity = 2048;

  // A frame that the worker owns.
  struct Buffer {
    test::ByteVector bytes;
    TimeRange time;
    // The last change of the frame's connection; at its receipt, until it is translated.
    BatchIndex required_batch = 0;
    std::uint64_t loss_count = 0;  // count_losses() at its receipt.
    bool is_translated = false;
    bool waits_for_disk = false;
  };

  Frame lend_buffer(test::ByteVector bytes, Side side);
  void free_buffer(std::uint32_t handle);
  // Null for an ICMP error, and for an allocated buffer that is still empty.
  [[nodiscard]] const Packet* find_packet(const Buffer& buffer) const;
  // is_alone: the burst has no other frame of its flow, which might have changed the connection after it.
  void observe_verdict(Buffer& buffer, const Packet& packet, bool is_alone);
  void emit_frame(Frame frame, Epoch epoch);
  void report_drop(const Buffer& buffer);
  // The untranslated frames that the worker has dropped without a verdict.
  [[nodiscard]] std::uint64_t count_losses() const;

  World& world_;
  Process& process_;
  std::size_t worker_index_;
  std::deque<test::ByteVector> waiting_frames_;
  std::map<std::uint32_t, Buffer> buffers_;  // By handle.
  std::vector<std::uint32_t> untranslated_handles_;
  std::uint32_t next_handle_ = 0;
  std::size_t held_count_ = 0;
};

class SimulatedPort final : public port::QueueSet, public port::Steering, public port::Fence {
 public:
  SimulatedPort(World& world, Process& process)
      : world_(world), process_(process), queues_{{{world, process, 0}, {world, process, 1}}} {}

  void observe_verdicts();
  [[nodiscard]] bool has_held_frames() const {
    return std::ranges::any_of(queues_, &SimulatedQueue::has_held_frames);
  }
  // The port reports no carrier for duration_ns.
  void drop_carrier(MonotonicNs duration_ns) { carrier_ns_ = world_.scheduler.get_time_ns() + duration_ns; }

  SimulatedQueue& get_queue(std::size_t worker_index) override { return queues_.at(worker_index); }
  bool advertise_next_hop(Epoch epoch) override;
  void withdraw() override {}
  void maintain(Epoch /*adopted_epoch*/) override {}
  bool has_carrier() override { return world_.scheduler.get_time_ns() >= carrier_ns_; }
  bool raise_fence(Epoch epoch) override;
  Epoch get_fence_epoch() override {
    return world_.settings.is_fence_visible ? world_.fence_epoch : known_fence_epoch_;
  }

 private:
  World& world_;
  Process& process_;
  std::array<SimulatedQueue, kWorkerCount> queues_;
  Epoch known_fence_epoch_ = world_.fence_epoch;
  Epoch raised_epoch_ = 0;
  MonotonicNs carrier_ns_ = 0;  // When the carrier returns.
};

}  // namespace ftnat::simulation
