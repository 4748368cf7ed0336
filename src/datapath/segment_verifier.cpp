#include "datapath/segment_verifier.h"

#include "datapath/emit_permission.h"

namespace ftnat::datapath {
namespace {

constexpr std::size_t kMaxVerifiedSegmentsPerStep = 1024;        // More than a burst adds.
constexpr MonotonicNs kFirstReportDelayNs = 3 * kMillisecondNs;  // Doubles after each send.
constexpr MonotonicNs kMaxClockSampleAgeNs = 50 * kMillisecondNs;
constexpr unsigned kMaxReportSendCount = 10;  // In one generation.

}  // namespace

void SegmentVerifier::begin_burst(std::size_t max_packet_count, MonotonicNs now_ns, MonotonicNs group_time_ns,
                                  Epoch writable_epoch) {
  // The ring also shrinks, or one late barrier would keep it out of the CPU's cache.
  const std::size_t required_size = end_index_ - begin_index_ + max_packet_count;
  if (required_size > segments_.size() || segments_.size() > 64 * required_size) [[unlikely]] {
    std::vector<Segment> segments(std::bit_ceil(2 * required_size));
    for (std::uint64_t index = begin_index_; index < end_index_; ++index)
      segments[index & (segments.size() - 1)] = segments_[index & index_mask_];
    segments_ = std::move(segments);
    index_mask_ = segments_.size() - 1;
  }
  if (!bursts_.empty() && bursts_.back().begin_index == end_index_) bursts_.pop_back();
  Burst& burst = bursts_.emplace_back(Burst{end_index_, now_ns, group_time_ns, writable_epoch});
  // One slow barrier gives a loose bound, with which segments from before a RST would undo it.
  if (clock_sample_ && now_ns - clock_sample_->time_ns < kMaxClockSampleAgeNs) {
    burst.group_time_ns =
        std::min(group_time_ns,
                 clock_sample_->group_time_ns + EmitPermission::add_drift(now_ns - clock_sample_->time_ns));
  }
  if (burst.group_time_ns == group_time_ns) clock_sample_ = burst;
}

std::uint32_t SegmentVerifier::find_reset_slot(const Segment& segment, const Burst& burst) const {
  const auto [slot, version] = state_.find_connection(segment.key, segment.predicted_slot);
  const bool is_reset = slot != nat::kNoSlot && version.row.tcp.is_reset() &&
                        !emitted_resets_.has_reset_after(slot, burst.time_ns);
  return is_reset ? slot : nat::kNoSlot;
}

bool SegmentVerifier::verify_segments(MonotonicNs barrier_ns, Epoch writable_epoch, MonotonicNs now_ns) {
  sent_chunk_.reset();
  if (!reports_.empty() && now_ns >= next_scan_ns_) send_reports(now_ns);
  std::size_t verified_count = 0;
  for (; !bursts_.empty() && bursts_.front().time_ns <= barrier_ns; bursts_.pop_front()) {
    if (verified_count >= kMaxVerifiedSegmentsPerStep) return true;
    const Burst& burst = bursts_.front();
    begin_index_ = bursts_.size() > 1 ? bursts_[1].begin_index : end_index_;
    // The barrier shows that this node was the primary during the burst, so its rows were not stale.
    if (writable_epoch != 0 && burst.writable_epoch == writable_epoch) continue;
    for (std::uint64_t index = burst.begin_index; index < begin_index_; ++index)
      prefetch_for_read(state_.connections.locate(segments_[index & index_mask_].predicted_slot));
    for (std::uint64_t index = burst.begin_index; index < begin_index_; ++index, ++verified_count) {
      const Segment& segment = segments_[index & index_mask_];
      if (const std::uint32_t slot = find_reset_slot(segment, burst); slot != nat::kNoSlot) {
        reports_.insert_or_assign({slot, segment.key.side, segment.tcp.payload_length > 0},
                                  Report{segment, burst, now_ns + kFirstReportDelayNs});
      }
    }
  }
  return false;
}

void SegmentVerifier::report_unverified_segments(MonotonicNs now_ns) {
  if (client_.has_counts()) return;
  if (const auto chunk = std::exchange(sent_chunk_, {});
      chunk && chunk->generation == client_.get_generation()) {
    reports_.clear();
    begin_index_ = chunk->end_index;
    while (!bursts_.empty() && bursts_.front().begin_index < begin_index_) bursts_.pop_front();
  }
  if (begin_index_ == end_index_ && reports_.empty()) return;
  for (const auto& [key, report] : reports_) send_segment(report.segment, report.burst);
  std::uint64_t index = begin_index_;
  for (std::size_t position = 0;
       position < bursts_.size() && index - begin_index_ < kMaxVerifiedSegmentsPerStep; ++position) {
    const std::uint64_t end_index =
        position + 1 < bursts_.size() ? bursts_[position + 1].begin_index : end_index_;
    for (; index < end_index; ++index) send_segment(segments_[index & index_mask_], bursts_[position]);
  }
  request_acknowledgment(now_ns);
  sent_chunk_ = {client_.get_generation(), index};
}

void SegmentVerifier::request_acknowledgment(MonotonicNs now_ns) {
  client_.send_requests(now_ns);
  client_.send_counts(now_ns);
}

void SegmentVerifier::send_segment(const Segment& segment, const Burst& burst) {
  client_.add_emitted_segment({segment.key, segment.tcp}, burst.group_time_ns);
}

void SegmentVerifier::send_reports(MonotonicNs now_ns) {
  next_scan_ns_ = now_ns + kMillisecondNs;
  bool has_sent = false;
  for (auto& [key, report] : reports_) {
    const bool is_repetition = report.generation == client_.get_generation();
    report.is_finished = is_repetition && client_.are_counts_answered(report.count_sequence);
    const bool is_lost = report.generation && !is_repetition;
    if (report.is_finished || (!is_lost && now_ns < report.next_send_ns)) continue;
    report.is_finished = find_reset_slot(report.segment, report.burst) == nat::kNoSlot;
    if (report.is_finished) continue;
    if (!is_repetition) {
      report.generation = client_.get_generation();
      report.count_sequence = client_.get_next_count_sequence();
      report.send_count = 0;
    }
    if (report.send_count < kMaxReportSendCount) {
      send_segment(report.segment, report.burst);
      has_sent = true;
      ++report.send_count;
    }
    report.next_send_ns = now_ns + (1 << report.send_count) * kFirstReportDelayNs;
  }
  if (has_sent) request_acknowledgment(now_ns);
  std::erase_if(reports_, [](const auto& entry) { return entry.second.is_finished; });
}

}  // namespace ftnat::datapath
