#include "audit/export_cursor.h"

namespace ftnat::audit {
namespace {

constexpr MonotonicNs kSentSampleIntervalNs = kSecondNs;

}  // namespace

void ExportCursor::merge_progress(const ExportProgress& progress) {
  const std::scoped_lock lock(mutex_);
  progress_.first = std::min(progress_.first, progress.first);
  progress_.settled |= progress.settled;
}

ExportProgress ExportCursor::get_progress() const {
  const std::scoped_lock lock(mutex_);
  return progress_;
}

BatchSet ExportCursor::select_unsettled(const BatchSet& batches) const {
  const std::scoped_lock lock(mutex_);
  return batches.select_from(progress_.first) - progress_.settled;
}

BatchSet ExportCursor::select_due(const BatchSet& batches) const {
  const std::scoped_lock lock(mutex_);
  return batches.select_from(progress_.first) - progress_.settled - sent_;
}

BatchSet ExportCursor::select_unsent(const BatchSet& batches) const {
  const std::scoped_lock lock(mutex_);
  return batches - progress_.settled - sent_;
}

void ExportCursor::mark_sent(const BatchSet& batches, bool is_read) {
  const std::scoped_lock lock(mutex_);
  sent_ |= batches;
  if (is_read) read_ |= batches;
}

void ExportCursor::mark_read(const BatchSet& batches) {
  const std::scoped_lock lock(mutex_);
  read_ |= batches;
}

void ExportCursor::rewind_to(LogPosition position) {
  const std::scoped_lock lock(mutex_);
  sent_ = sent_ - sent_.select_from(position);
}

bool ExportCursor::settle_batches(MonotonicNs now_ns) {
  const std::scoped_lock lock(mutex_);
  if (sent_.is_empty() ||
      (!sent_samples_.empty() && now_ns - sent_samples_.back().first < kSentSampleIntervalNs))
    return false;
  sent_samples_.emplace_back(now_ns, sent_ - progress_.settled);
  while (sent_samples_.size() > 1 && now_ns - sent_samples_[1].first >= kRepetitionNs)
    sent_samples_.pop_front();
  const auto& [sample_ns, batches] = sent_samples_.front();
  if (now_ns - sample_ns < kRepetitionNs) return false;
  progress_.settled |= batches & read_;
  return !(batches - progress_.settled).is_empty();
}

bool ExportCursor::are_sent_batches_settled() const {
  const std::scoped_lock lock(mutex_);
  return (sent_ - progress_.settled).is_empty();
}

void ExportCursor::reset_connection() {
  const std::scoped_lock lock(mutex_);
  sent_ = read_ = {};
  sent_samples_.clear();
}

}  // namespace ftnat::audit
