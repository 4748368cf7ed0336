// What the operator's commands learn from the workers: the drops of each address, copies of frames, and the
// plan for a packet that was never sent. None of it is logged, and no worker waits for a reader.
#pragma once

#include <future>

#include "base/clock.h"
#include "datapath/drop_table.h"
#include "datapath/packet_capture.h"

namespace ftnat::datapath {

// One for each node. Any thread may call its public functions.
class Diagnostics {
 public:
  static constexpr std::size_t kMaxCaptureCount = 4;
  // Its argument is null unless the node is the primary. It may take the rows' locks.
  using StateQuery = std::packaged_task<void(nat::NatState*)>;

  Diagnostics(std::uint32_t max_connections, std::size_t worker_count, std::uint64_t hash_key);

  [[nodiscard]] const DropTable& get_drops() const { return drops_; }
  // It applies to each worker from its next step. Throws std::runtime_error if kMaxCaptureCount are running.
  std::shared_ptr<PacketCapture> start_capture(const CaptureFilter& filter);
  void stop_capture(const std::shared_ptr<PacketCapture>& capture);
  // A worker runs it in its next step, within a burst of the WorkerGate.
  void post_query(StateQuery query);

 private:
  friend class WorkerObserver;

  DropTable drops_;
  FragmentPorts fragment_ports_;  // Only for captures.
  const std::size_t worker_count_;
  std::mutex mutex_;
  std::vector<std::shared_ptr<PacketCapture>> captures_ GUARDED_BY(mutex_);
  std::vector<StateQuery> queries_ GUARDED_BY(mutex_);
  alignas(kCacheLineBytes) Counter change_count_;  // Of the two lists. Written under mutex_.
};

// One worker's part. Without a capture it costs a few instructions a burst, and a bounded time for drops.
class WorkerObserver {
 public:
  // Of each reason, it examines this many drops in 2^kWindowShift ns, and then one in kSampleInterval.
  static constexpr std::uint32_t kMaxExactDropCount = 4096;
  static constexpr unsigned kWindowShift = 26;
  static constexpr std::uint32_t kSampleInterval = 61;

  WorkerObserver(Diagnostics& diagnostics, const nat::NatState& state, const Clock& clock,
                 std::size_t worker_index)
      : diagnostics_(diagnostics), state_(state), clock_(clock), worker_index_(worker_index) {}

  // Returns whether take_queries() has any.
  bool begin_step(MonotonicNs now_ns) {
    now_ns_ = now_ns;
    return diagnostics_.change_count_.get() != change_count_ && adopt_changes();
  }
  std::vector<Diagnostics::StateQuery> take_queries() { return std::exchange(queries_, {}); }
  // Not null only while the worker may read the state.
  void set_policy(const nat::Policy* policy) { policy_ = policy; }

  [[nodiscard]] bool is_capturing() const { return !captures_.empty(); }
  // The frames have been received, or are about to be transmitted.
  void capture_frames(std::span<const Frame> frames, bool is_received);
  // `rule` is the firewall's, or nat::kNoRule.
  void record_drop(Frame frame, bool is_received, packet::DropReason reason, std::uint16_t rule) {
    DropBudget& budget = budgets_[static_cast<std::size_t>(reason)];
    const auto window = static_cast<std::uint32_t>(now_ns_.get_value() >> kWindowShift);
    if (budget.window != window) budget = {window};
    const std::uint32_t weight = ++budget.drop_count <= kMaxExactDropCount  ? 1
                                 : budget.drop_count % kSampleInterval == 0 ? kSampleInterval
                                                                            : 0;
    if (weight != 0 || is_capturing()) examine_drop(frame, is_received, reason, rule, weight);
  }

 private:
  struct DropBudget {
    std::uint32_t window = 0;
    std::uint32_t drop_count = 0;
  };

  bool adopt_changes();
  void examine_drop(Frame frame, bool is_received, packet::DropReason reason, std::uint16_t rule,
                    std::uint32_t weight);
  void copy_frame(Frame frame, const ObservedFrame& observed, CapturedPacket packet);

  Diagnostics& diagnostics_;
  const nat::NatState& state_;
  const Clock& clock_;
  const std::size_t worker_index_;
  const nat::Policy* policy_ = nullptr;
  MonotonicNs now_ns_ = 0;
  std::uint64_t change_count_ = 0;
  std::vector<std::shared_ptr<PacketCapture>> captures_;
  std::vector<Diagnostics::StateQuery> queries_;
  std::array<DropBudget, packet::kDropReasonCount> budgets_{};
};

}  // namespace ftnat::datapath
