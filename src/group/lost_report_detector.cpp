#include "group/lost_report_detector.h"

namespace ftnat::group {
namespace {

constexpr MonotonicNs kCommitSampleIntervalNs = 100 * kMillisecondNs;
constexpr std::size_t kMaxCommitSampleCount = 16;
// Several times the duration of a scan of the largest table.
constexpr MonotonicNs kDemotionTimeoutNs = 5 * kSecondNs;
constexpr std::size_t kMaxWindowCount = 64;
// A peer that answers but stays degraded has sent every older segment, by a barrier or at its lease's end.
constexpr MonotonicNs kMaxReportDelayNs = 10 * kSecondNs;

GroupTimeMs convert_to_group_time(MonotonicNs clock_ns) {
  return GroupTimeMs{convert_to_whole_ms(std::max<MonotonicNs>(clock_ns, 0))};
}

}  // namespace

void LostReportDetector::advance(Epoch serving_epoch, bool has_primary) {
  observe_group_clock(serving_epoch != 0);
  for (const NodeIndex peer : context_.peers) watch_peer(peer);
  if (extend_reported_window(has_primary) && serving_epoch != 0) {
    const GroupTimeMs latest_ms = pinned_ends_ms_->second;
    pinned_ends_ms_ = {latest_ms, latest_ms};
    if (latest_ms <= reported_window_.last_ms) pinned_ends_ms_.reset();
    std::vector<FailureWindow> windows = failure_ ? failure_->windows : std::vector<FailureWindow>();
    windows.push_back(reported_window_);
    context_.host.demote_resets(failure_ ? failure_->first_batch : kMaxBatchIndex, windows);
  }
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
    std::vector<FailureWindow> windows = failure.windows;
    windows.push_back(reported_window_);
    context_.host.demote_resets(failure.first_batch, windows);
  }
  if (now_ns >= failure.end_ns) failure_.reset();
}

void LostReportDetector::observe_group_clock(bool is_serving) {
  MonotonicNs clock_ns = 0;
  for (const NodeIndex peer : context_.peers)
    clock_ns = std::max(clock_ns, membership_.get_heartbeat(peer).group_clock_ns);
  if (is_serving) clock_ns = context_.host.read_group_clock_ns(context_.now_ns);
  if (clock_ns == 0 || clock_ns == group_clock_ns_) return;
  group_clock_ns_ = clock_ns;
  clock_change_ns_ = context_.now_ns;
}

// Whether it has reported every segment that refutes a RST up to its first sample.
bool LostReportDetector::has_reported(const WatchedPeer& watched) const {
  return watched.nonce != 0 && !watched.samples.empty() &&
         watched.late_ns <= context_.running_ns - context_.options.limits.read_lease_ns * 3 / 2;
}

bool LostReportDetector::extend_reported_window(bool has_primary) {
  const MonotonicNs lease_ns = context_.options.limits.read_lease_ns;
  if (!has_primary || group_clock_ns_ == 0) return false;
  MonotonicNs sample_clock_ns = group_clock_ns_;
  for (const NodeIndex peer : context_.peers) {
    if (!has_reported(watched_peers_[peer])) return false;
    sample_clock_ns = std::min(sample_clock_ns, watched_peers_[peer].samples.front().group_clock_ns);
  }
  for (const NodeIndex peer : context_.peers) {
    // The leases of its predecessor and of this process's have ended. One more allows for the clock's error.
    if (std::exchange(reported_nonces_[peer], watched_peers_[peer].nonce) != watched_peers_[peer].nonce)
      reported_window_.first_ms = convert_to_group_time(group_clock_ns_ + lease_ns);
  }
  // As the start of a failure's window.
  reported_window_.last_ms = convert_to_group_time(sample_clock_ns - 2 * lease_ns);
  if (pinned_ends_ms_ && pinned_ends_ms_->second < reported_window_.first_ms) pinned_ends_ms_.reset();
  return pinned_ends_ms_ && pinned_ends_ms_->first <= reported_window_.last_ms;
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
    samples.push_back({context_.running_ns, context_.committed_batch, group_clock_ns_});
}

void LostReportDetector::record_failure(const WatchedPeer& watched) {
  if (watched.samples.empty()) return;
  const BatchIndex first_batch =
      std::min(watched.samples.front().committed_batch, failure_ ? failure_->first_batch : kMaxBatchIndex);
  const MonotonicNs lease_ns = context_.options.limits.read_lease_ns;
  const MonotonicNs lease_end_ns = context_.running_ns + lease_ns;
  std::vector<FailureWindow> windows;
  if (failure_) windows = std::move(failure_->windows);
  if (windows.size() == kMaxWindowCount) windows.erase(windows.begin());
  // The group clock is up to 9/8 of a lease ahead of the committed batch, and a RST's time is rounded down.
  const MonotonicNs first_ns =
      std::max(watched.samples.front().group_clock_ns, group_clock_ns_ - kMaxReportDelayNs) - 2 * lease_ns;
  // It runs no faster than this node's clock. Half a lease allows for the delay of a heartbeat.
  const MonotonicNs last_ns = group_clock_ns_ + (context_.now_ns - clock_change_ns_) + lease_ns * 3 / 2;
  windows.push_back({convert_to_group_time(first_ns),
                     group_clock_ns_ == 0 ? GroupTimeMs{UINT64_MAX} : convert_to_group_time(last_ns)});
  if (group_clock_ns_ != 0) {
    const GroupTimeMs last_ms = windows.back().last_ms;
    pinned_ends_ms_ = {pinned_ends_ms_ ? pinned_ends_ms_->first : last_ms, last_ms};
  }
  failure_ = {first_batch, lease_end_ns, lease_end_ns + kDemotionTimeoutNs, 0, false, std::move(windows)};
}

}  // namespace ftnat::group
