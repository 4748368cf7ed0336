// Lets a TCP segment undo a RST although this node passed it by a row from before that RST.
//
// The worker records each steady segment. After the next read barrier its rows have every RST that was
// emitted before the segment arrived. If the segment's connection is then reset, the worker *reports* the
// segment, and the primary runs it like any other. A segment that is known to precede the RST is ignored
// (reset_times.h).
//
// A report has no answer, but the primary runs a holder's messages in order, so the answer to later counts
// acknowledges it. Until then it is kept, and each generation repeats it at once: a node that is on time
// again counts as having reported its segments (group/lost_report_detector.h).
//
// A node without a lease may never get another. It reports all of its segments, and the primary verifies
// them.
#pragma once

#include <map>

#include "datapath/packet_group.h"
#include "datapath/request_client.h"
#include "datapath/reset_times.h"

namespace ftnat::datapath {

class SegmentVerifier {
 public:
  SegmentVerifier(const nat::NatState& state, const ResetTimeTable& emitted_resets, RequestClient& client)
      : state_(state), emitted_resets_(emitted_resets), client_(client) {}

  // Makes room for max_packet_count calls of add_packet(). group_time_ns is not before the group clock.
  void begin_burst(std::size_t max_packet_count, MonotonicNs now_ns, MonotonicNs group_time_ns,
                   Epoch writable_epoch);
  // For steady packets. It always writes, since a branch on the protocol would be mispredicted.
  void add_packets(std::span<const PassedSegment> packets) {
    // Local copies, which the stores cannot alias.
    Segment* const segments = segments_.data();
    const std::uint64_t index_mask = index_mask_;
    std::uint64_t end_index = end_index_;
    for (const PassedSegment& packet : packets) {
      segments[end_index & index_mask] = packet;
      end_index += packet.key.protocol == packet::Protocol::kTcp ? 1 : 0;
    }
    end_index_ = end_index;
  }
  void add_packet(const packet::FlowInput& input, std::uint32_t predicted_slot) {
    add_packets(std::array{PassedSegment{input.key, input.tcp, predicted_slot}});
  }

  [[nodiscard]] bool has_work(MonotonicNs barrier_ns) const {
    return (!bursts_.empty() && bursts_.front().time_ns <= barrier_ns) || !reports_.empty();
  }
  // Whether a segment is not verified yet, or its report has never been sent.
  [[nodiscard]] bool has_unreported_segments() const {
    return begin_index_ != end_index_ ||
           std::ranges::any_of(reports_, [](const auto& entry) { return entry.second.send_count == 0; });
  }
  // Needs a lease. The rows have every change that was committed before barrier_ns, and writable_epoch was
  // read after barrier_ns. Returns whether more segments are due at once.
  bool verify_segments(MonotonicNs barrier_ns, Epoch writable_epoch, MonotonicNs now_ns);
  // Does not use the state.
  void report_unverified_segments(MonotonicNs now_ns);

 private:
  using Segment = PassedSegment;
  struct Burst {
    std::uint64_t begin_index;
    MonotonicNs time_ns;
    MonotonicNs group_time_ns;
    Epoch writable_epoch;
  };
  struct Report {
    Segment segment;
    Burst burst;
    // The first one waits for this node to emit a RST that came right after the segment.
    MonotonicNs next_send_ns;
    unsigned send_count = 0;
    // Of its first send in the latest generation.
    std::optional<std::uint32_t> generation;
    RequestSequence count_sequence = 0;
    bool is_finished = false;  // It is acknowledged, or its connection is no longer reset.
  };
  struct UnverifiedChunk {
    std::uint32_t generation;
    std::uint64_t end_index;
  };
  // The slot, the side, and whether there is a payload. Segments that agree in these undo the same RSTs.
  using ReportKey = std::tuple<std::uint32_t, Side, bool>;

  // The slot of the segment's connection if a RST that may precede the segment has reset it, or kNoSlot.
  [[nodiscard]] std::uint32_t find_reset_slot(const Segment& segment, const Burst& burst) const;
  void send_segment(const Segment& segment, const Burst& burst);
  void request_acknowledgment(MonotonicNs now_ns);
  void send_reports(MonotonicNs now_ns);

  const nat::NatState& state_;
  const ResetTimeTable& emitted_resets_;
  RequestClient& client_;
  // A ring. No packet passes without a lease, so it has at most those of one lease.
  std::vector<Segment> segments_;
  std::uint64_t index_mask_ = 0;
  std::uint64_t begin_index_ = 0;
  std::uint64_t end_index_ = 0;
  std::deque<Burst> bursts_;
  std::optional<Burst> clock_sample_;  // The recent burst with the tightest bound on the group clock.
  std::map<ReportKey, Report> reports_;
  MonotonicNs next_scan_ns_ = 0;
  std::optional<UnverifiedChunk> sent_chunk_;  // It includes reports_.
};

}  // namespace ftnat::datapath
