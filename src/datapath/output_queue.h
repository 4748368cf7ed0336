// Output commit for one worker: holds each translated frame until the batch that it depends on is committed.
//
// Frames of one flow leave in order. A later frame never needs an earlier batch than the one before it, and
// every frame whose batch is committed is released before a new frame may pass.
#pragma once

#include <vector>

#include "base/threads.h"
#include "datapath/disk_wait_queue.h"
#include "port/port_queue.h"

namespace ftnat::datapath {

// A frame that has waited this long is dropped. A port is freed no sooner than this after its last packet.
constexpr GroupTimeMs kHoldLimitMs = 250;

struct PacketCounters {
  Counter received;
  Counter emitted;
  std::array<Counter, packet::kDropReasonCount> drops;
};

class OutputQueue final : public nat::FrameSink {
 public:
  OutputQueue(port::PortQueue& port, PacketCounters& counters, const RandomSource& random);

  void emit(Frame frame, BatchIndex required_batch) override {
    if (required_batch <= passing_batch_) [[likely]] {
      ready_.push_back(frame);
    } else {
      hold(frame, required_batch);
    }
  }
  void drop(Frame frame, packet::DropReason reason) override {
    count_drop(reason);
    discard(frame);
  }
  void wait_for_disk(Frame frame, Ipv4Address local_address, BatchIndex batch) override {
    disk_waits_.push(frame, local_address, batch, burst_time_ms_);
  }
  void discard(Frame frame) override { discarded_.push_back(frame); }
  void count_drop(packet::DropReason reason) override {
    counters_.drops[static_cast<std::size_t>(reason)].add();
  }
  std::optional<Frame> allocate() override { return port_.allocate(); }

  // `now` is the time at which the burst's packets are judged. With holds_all, none passes before
  // raise_burst_dependency(). No frame may be ready.
  void begin_burst(GroupTimeMs now, bool holds_all);
  // The latest batch that a frame of this burst waits for.
  [[nodiscard]] BatchIndex get_burst_dependency() const;
  // Makes every held frame of this burst wait for `batch`.
  void raise_burst_dependency(BatchIndex batch);
  // Makes the held frames up to committed_batch ready.
  void release_committed(BatchIndex committed_batch, GroupTimeMs now);
  // Drops what has reached the hold limit. Call it with a fresh time before transmit().
  void drop_expired(GroupTimeMs now);
  void transmit(Epoch epoch);
  // Drops every frame and forgets what was committed.
  void drop_all(packet::DropReason reason);

  [[nodiscard]] DiskWaitQueue& get_disk_waits() { return disk_waits_; }
  [[nodiscard]] bool is_empty() const {
    return disk_waits_.is_empty() && ready_.empty() && held_.empty() && discarded_.empty();
  }
  [[nodiscard]] bool has_ready_frames() const { return !ready_.empty(); }
  [[nodiscard]] std::size_t get_held_count() const { return held_.size(); }
  // A frame must be held.
  [[nodiscard]] GroupTimeMs get_oldest_hold_time() const { return held_.front().time_ms; }
  [[nodiscard]] std::size_t get_hold_capacity() const { return hold_capacity_; }

 private:
  struct HeldFrame {
    Frame frame;
    BatchIndex required_batch;
    GroupTimeMs time_ms;
  };

  void hold(Frame frame, BatchIndex required_batch);
  void drop_expired_held(GroupTimeMs now);
  void drop_ready(packet::DropReason reason);
  void release_discarded();

  port::PortQueue& port_;
  PacketCounters& counters_;
  std::size_t hold_capacity_;
  BatchIndex committed_batch_ = 0;
  BatchIndex passing_batch_ = 0;
  GroupTimeMs burst_time_ms_ = 0;
  GroupTimeMs ready_time_ms_ = 0;  // Of the oldest ready frame.
  std::size_t burst_start_ = 0;    // Index into held_.
  std::vector<Frame> ready_;
  std::vector<Frame> discarded_;
  std::vector<HeldFrame> held_;  // Oldest first.
  DiskWaitQueue disk_waits_;
};

}  // namespace ftnat::datapath
