// Keeps the workers away from the state while another task replaces what they read without a lock: the
// policy, or many rows at once. No call blocks.
#pragma once

#include <atomic>
#include <vector>

#include "base/types.h"

namespace ftnat::log {

class WorkerGate {
 public:
  explicit WorkerGate(std::size_t worker_count) : bursts_(worker_count) {}

  // Calls function(), which may use the state. Returns false instead during a WorkerPause.
  template <class Function>
  bool run_burst(std::size_t worker_index, const Function& function) {
    std::atomic<std::uint64_t>& sequence = bursts_[worker_index].sequence;
    const std::uint64_t burst = ++sequence;
    const bool may_run = pause_count_ == 0;
    if (may_run) function();
    // Release: what the burst did, for the pause or the snapshot that waits for it.
    sequence.store(burst + 1, std::memory_order_release);
    return may_run;
  }

 private:
  friend class RunningBursts;
  friend class WorkerPause;

  struct alignas(kCacheLineBytes) Burst {
    // Odd during a burst. The store that begins one is sequentially consistent, like pause_count_: either the
    // worker sees a new pause, or the pause sees the burst.
    std::atomic<std::uint64_t> sequence{0};
  };

  alignas(kCacheLineBytes) std::vector<Burst> bursts_;
  std::atomic<std::uint32_t> pause_count_{0};
};

// The bursts that were running at its construction. It delays no worker.
class RunningBursts {
 public:
  explicit RunningBursts(const WorkerGate& gate) {
    for (const auto& [sequence] : gate.bursts_) {
      if (const std::uint64_t value = sequence; value % 2 == 1) bursts_.emplace_back(&sequence, value);
    }
  }

  // Once it returns true, the caller sees all that those bursts wrote.
  [[nodiscard]] bool have_ended() const {
    return std::ranges::none_of(bursts_, [](const auto& burst) { return *burst.first == burst.second; });
  }

 private:
  std::vector<std::pair<const std::atomic<std::uint64_t>*, std::uint64_t>> bursts_;
};

// No worker begins a burst while it exists. Frames wait in the port meanwhile.
class WorkerPause {
 public:
  explicit WorkerPause(WorkerGate& gate) : gate_(gate), last_bursts_(begin_pause(gate)) {}
  WorkerPause(const WorkerPause&) = delete;
  WorkerPause& operator=(const WorkerPause&) = delete;
  ~WorkerPause() { --gate_.pause_count_; }

  // Once it returns true, no worker uses the state or its stream.
  [[nodiscard]] bool is_complete() const { return last_bursts_.have_ended(); }

 private:
  static RunningBursts begin_pause(WorkerGate& gate) {
    ++gate.pause_count_;
    return RunningBursts(gate);
  }

  WorkerGate& gate_;
  RunningBursts last_bursts_;
};

}  // namespace ftnat::log
