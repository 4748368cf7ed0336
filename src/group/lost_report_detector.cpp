#include "group/lost_report_detector.h"

namespace ftnat::group {
namespace {

constexpr MonotonicNs kCommitSampleIntervalNs = 100 * kMillisecondNs;
constexpr std::size_t kMaxCommitSampleCount = 16;
// Several times the duration of a scan of the largest table.
constexpr MonotonicNs kDemotionTimeoutNs = 5 * kSecondNs;

}  // namespace

void LostReportDetector::advance(Epoch serving_epoch, bool has_primary) {
  for (const NodeIndex peer : context_.peers) watch_peer(peer);
  if (!failure_) return;
  Failure& failure = *failure_;
  const MonotonicNs now_ns = context_.running_ns;
  if (!has_primary) failure.end_ns = std::max(failure.end_ns, now_ns + kDemotionTimeoutNs);
  // The first request precedes the end of the lease, since a RST's timeout may be shorter than that.
  const bool is_lease_over = now_ns >= failure.lease_end_ns;
  if (serving_epoch != 0 &&
      (failure.requested_epoch != serving_epoch || failure.was_lease_over != is_lease_over)) {
    failure.requested_epoch = serving_epoch;
    failure.was_lease_over = is_lease_over;
    context_.host.demote_resets(failure.first_batch);
  }
  if (now_ns >= failure.end_ns) failure_.reset();
}

// A peer that returns from a short pause reports its segments itself, and so does one that stops cleanly.
void LostReportDetector::watch_peer(NodeIndex peer) {
  WatchedPeer& watched = watched_peers_[peer];
  const Announcement& state = membership_.get_heartbeat(peer).state;
  const MonotonicNs now_ns = context_.running_ns;
  if (watched.nonce != 0) {
    const bool is_same_run = state.incarnations[peer].nonce == watched.nonce;
    if (is_same_run && state.admission_state == AdmissionState::kStopped) {
      watched = {};
    } else if (!is_same_run || now_ns - watched.answer_ns >= context_.options.limits.read_lease_ns / 2) {
      record_failure(std::exchange(watched, {}));
    }
  }
  const bool is_answering = membership_.is_live_member(peer) && is_admitted(state.admission_state);
  if (!is_answering || state.health == Health::kDegraded || watched.nonce == 0) watched.late_ns = now_ns;
  if (!is_answering) return;
  watched.nonce = state.incarnations[peer].nonce;
  watched.answer_ns = now_ns;
  add_sample(watched);
}

void LostReportDetector::add_sample(WatchedPeer& watched) const {
  // The age of its rows, and the time for the next barrier and the report.
  const MonotonicNs start_ns = context_.running_ns - context_.options.limits.read_lease_ns * 3 / 2;
  std::deque<Sample>& samples = watched.samples;
  while (watched.late_ns <= start_ns && samples.size() > 1 && samples[1].time_ns <= start_ns)
    samples.pop_front();
  if (context_.committed_batch != 0 && samples.size() < kMaxCommitSampleCount &&
      (samples.empty() || context_.running_ns - samples.back().time_ns >= kCommitSampleIntervalNs))
    samples.push_back({context_.running_ns, context_.committed_batch});
}

void LostReportDetector::record_failure(const WatchedPeer& watched) {
  if (watched.samples.empty()) return;
  const BatchIndex first_batch =
      std::min(watched.samples.front().committed_batch, failure_ ? failure_->first_batch : kMaxBatchIndex);
  const MonotonicNs lease_end_ns = context_.running_ns + context_.options.limits.read_lease_ns;
  failure_ = {first_batch, lease_end_ns, lease_end_ns + kDemotionTimeoutNs};
}

}  // namespace ftnat::group
