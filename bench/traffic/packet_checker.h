// One thread's packets in flight. It sends them, matches each emitted frame to its record by the tag,
// compares every byte with the expected frame, and reports the packets that were emitted or lost.
#pragma once

#include <fmt/format.h>

#include "bench/traffic/emission_history.h"
#include "bench/traffic/frame_builder.h"
#include "bench/traffic/period_recorder.h"
#include "bench/traffic/scenario.h"

namespace ftnat::bench {

struct Connection;

// A packet that is not emitted this long after its scheduled time is lost.
constexpr MonotonicNs kLossTimeoutNs = kSecondNs;

struct alignas(kCacheLineBytes) PacketRecord {
  MonotonicNs scheduled_ns = 0;
  Connection* connection = nullptr;  // Null, or valid while its id is connection_id.
  PacketSpec spec;                   // As sent.
  Tuple expected;                    // As emitted. The source address is 0 if it is not known yet.
  std::uint32_t connection_id = 0;
  PacketClass packet_class = PacketClass::kOrdinary;
  std::uint8_t step = 0;  // The connection's step when it sent the packet.
  std::uint8_t direction : 1 = 0;
  std::uint8_t is_from_outside : 1 = 0;
  std::uint8_t is_to_outside : 1 = 0;
  std::uint8_t malformation : 3 = 0;  // 0, or 1 + the argument of malform_frame.
  std::uint8_t is_opening : 1 = 0;    // Its connection is not yet open in both directions.
  // The checker sets the rest.
  std::uint8_t is_emitted : 1 = 0;
  std::uint8_t was_lost : 1 = 0;  // It timed out, though it may have been emitted since.
  std::uint8_t is_order_checked : 1 = 0;
  std::uint8_t node : 2 = port::kNoForwarder;  // That it was steered to, or that emitted it.
  std::uint8_t period_number = 0;              // 0: outside a measured period.
  std::uint8_t queue_index = 0;
  std::uint16_t emitted_identification = 0;  // Of a fragment.
};
static_assert(sizeof(PacketRecord) == kCacheLineBytes);

// A valid packet that the NAT has emitted intact, from `source`.
struct Delivery {
  PacketRecord* record;
  Endpoint source;
  std::uint64_t sequence;
};

class PacketChecker {
 public:
  static constexpr std::size_t kBatchSize = 64;

  PacketChecker(Scenario& scenario, std::size_t thread_index, port::NetworkLink& link);

  // Queues a packet for the next send_staged(). The caller fills the record.
  PacketRecord& stage(MonotonicNs scheduled_ns) {
    PacketRecord& record = staged_.emplace_back();
    record.scheduled_ns = scheduled_ns;
    return record;
  }
  // Sends the staged packets. One whose queue is full stays staged until it is max_delay_ns old, then is
  // lost. Returns whether any packet left the stage.
  bool send_staged(MonotonicNs now_ns, MonotonicNs max_delay_ns);
  // Checks what the NAT has emitted. The result is valid until the next send_staged() or receive().
  std::span<const Delivery> receive(MonotonicNs now_ns);
  // Called, in order, for the deliveries of one connection and direction, which keeps last_sequence.
  void check_order(const Delivery& delivery, std::uint16_t& last_sequence) {
    delivery.record->is_order_checked = 1;
    const std::uint16_t distance = last_sequence - delivery.sequence;
    if (delivery.sequence + distance >= next_sequence_ || !report_if_overtaken(delivery, distance))
      last_sequence = delivery.sequence;
  }
  // The packets that were found lost since the last call.
  std::vector<PacketRecord> take_losses(MonotonicNs now_ns);
  // The segments that the NAT has answered with a RST since the last call. Each is later found lost too.
  std::vector<PacketRecord> take_reset_segments() { return std::exchange(reset_segments_, {}); }

  // Packets scheduled from start_ns to end_ns are recorded in `recorder`, until it is replaced.
  void set_period(PeriodRecorder* recorder, MonotonicNs start_ns, MonotonicNs end_ns);
  // While every staged packet is younger than delay_ns, the link may refuse one whose queue has room.
  void set_optional_delay(MonotonicNs delay_ns) { optional_delay_ns_ = delay_ns; }
  void set_period_end(MonotonicNs end_ns) { period_end_ns_ = end_ns; }

  // Counts a violation. describe() returns its text, and is called only for the first few.
  template <class Describe>
  void report_violation(Violation violation, const Describe& describe) {
    constexpr std::uint64_t kMaxExampleCount = 3;
    const auto index = static_cast<std::size_t>(violation);
    if (++totals_.violations[index] > kMaxExampleCount) return;
    totals_.violation_examples.push_back(fmt::format("{}: {}", kViolationNames[index], describe()));
  }

  [[nodiscard]] std::size_t get_staged_count() const { return staged_.size(); }
  // Whether the link refused a batch of packets in the last send_staged().
  [[nodiscard]] bool is_blocked() const { return offered_.size() >= kBatchSize; }
  [[nodiscard]] bool has_refused_packets() const {
    return has_refused_packets_;
  }  // In the last send_staged().
  // Whether a closed-loop sender may add a batch.
  bool has_open_window(MonotonicNs now_ns);
  // The packets for which has_open_window() has stopped waiting.
  [[nodiscard]] std::uint64_t get_window_timeout_count() const { return window_timeout_count_; }
  // Whether every valid packet scheduled before time_ns has been emitted or reported lost.
  [[nodiscard]] bool is_settled(MonotonicNs time_ns) const;
  // When a queue was last found full, or found to have stopped.
  [[nodiscard]] MonotonicNs get_last_disruption_ns() const { return last_disruption_ns_; }
  [[nodiscard]] std::uint64_t get_delivered_count() const { return delivered_count_.get(); }
  // Whether the NAT has answered a connection that a quota or the pool refused.
  [[nodiscard]] bool has_seen_unreachable(MonotonicNs since_ns = 0) const {
    return last_unreachable_ns_ > since_ns;
  }
  RunResult& get_totals() { return totals_; }

 private:
  [[nodiscard]] PacketRecord& get_record(std::uint64_t sequence) const {
    return records_[sequence & (records_.size() - 1)];
  }
  [[nodiscard]] std::uint64_t get_tag(std::uint64_t sequence) const;

  // Null if the packet was never sent or is no longer remembered.
  [[nodiscard]] PacketRecord* find_record(std::uint64_t sequence) const;
  void write_frame(const PacketRecord& staged, Frame& frame);
  void retire_oldest_record();
  void report_loss(PacketRecord& record);
  void check_frames(std::span<const port::EmittedFrame> frames, MonotonicNs now_ns);
  void check_forwarded_frames();
  void check_silence(std::span<const port::EmittedFrame> frames);
  // The buffer of `frame` has at least kBuiltBytes.
  void check_frame(MutableBytes frame, Side side, NodeIndex node, MonotonicNs now_ns);
  // Returns whether a later packet of the flow has been emitted, at `distance` modulo 2^16 sequences.
  bool report_if_overtaken(const Delivery& delivery, std::uint16_t distance);
  void count_emission(const PacketRecord& record);
  void forward_frame(std::size_t owner, Bytes frame, Side side, NodeIndex node);
  void check_untagged_frame(Bytes frame, Side side, NodeIndex node, MonotonicNs now_ns);
  // By its tuple and its acknowledgment. Null if no such segment is remembered.
  [[nodiscard]] const PacketRecord* find_unemitted_segment(const PacketSpec& segment) const;
  // Returns whether the frame is a translation of the packet, and reports it as corrupt if not.
  bool verify_frame(PacketRecord& record, std::uint64_t sequence, MutableBytes frame, Side side);
  [[nodiscard]] bool match_fragment_identification(const PacketRecord& record, std::uint64_t sequence) const;

  Scenario& scenario_;
  const std::size_t thread_index_;
  port::NetworkLink& link_;
  LargeArray<PacketRecord> records_;  // Indexed by sequence number, modulo the size.
  // A ring of the last records that were overwritten before their packets were emitted. A stalled worker may
  // emit them much later.
  LargeArray<PacketRecord> overdue_records_;
  LargeArray<std::uint64_t> overdue_sequences_;
  std::uint64_t overdue_count_ = 0;
  std::uint64_t next_sequence_ = 0;
  std::uint64_t oldest_sequence_ = 0;  // No earlier packet is pending.
  std::uint64_t window_sequence_ = 0;  // No earlier packet is both pending and recent.
  std::uint64_t window_timeout_count_ = 0;
  EmissionHistory history_;
  // By a hash of flow and node: the sequence of its last packet that another node had overtaken.
  std::array<std::uint64_t, 1024> overtaken_sequences_{};
  std::vector<PacketRecord> staged_;
  std::vector<port::OfferedFrame> offered_;
  std::vector<Delivery> deliveries_;
  std::vector<PacketRecord> losses_;
  std::vector<PacketRecord> reset_segments_;
  bool has_refused_packets_ = false;
  MonotonicNs optional_delay_ns_ = 0;
  MonotonicNs last_disruption_ns_ = 0;
  MonotonicNs last_unreachable_ns_ = 0;

  PeriodRecorder* recorder_ = nullptr;
  std::uint8_t period_number_ = 1;
  MonotonicNs period_start_ns_ = 0;
  MonotonicNs period_end_ns_ = 0;
  RunResult totals_;
  Counter delivered_count_;
};

}  // namespace ftnat::bench
