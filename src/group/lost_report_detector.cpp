#include "group/lost_report_detector.h"

namespace ftnat::group {
namespace {

constexpr MonotonicNs kCommitSampleIntervalNs = 100 * kMillisecondNs;
constexpr std::size_t kMaxCommitSampleCount = 16;
// Several times the duration of a scan of the largest table.
constexpr MonotonicNs kDemotionTimeoutNs = 5 * kSecondNs;
constexpr std::size_t kMaxWindowCount = 64;

GroupTimeMs convert_to_group_time(MonotonicNs clock_ns) {
  return GroupTimeMs{convert_to_whole_ms(std::max<MonotonicNs>(clock_ns, 0))};
}

}  // namespace

void LostReportDetector::advance(Epoch serving_epoch, bool has_primary) {
  observe_group_clock(serving_epoch != 0);
  const MonotonicNs elapsed_ns = context_.running_ns - std::exchange(last_step_ns_, context_.running_ns);
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    const Observation observation = observe_node(node);
    watch_peer(watched_peers_[node], observation, elapsed_ns);
    // Without a primary nobody takes a report, and the group clock is unknown.
    track_reports(report_progress_[node], observation, has_primary && group_clock_ns_ != 0 ? elapsed_ns : 0);
  }
  if (extend_reported_window() && serving_epoch != 0) {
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

LostReportDetector::Observation LostReportDetector::observe_node(NodeIndex node) const {
  if (node == context_.self) return {/*nonce=*/1, false, true, context_.health, context_.has_fault()};
  const Announcement& state = membership_.get_heartbeat(node).state;
  // The peer timeout grows with the election timeout, but the samples reach back only 1.5 leases.
  const bool is_answering = membership_.is_live_member(node) && is_admitted(state.admission_state) &&
                            membership_.get_silence_ns(node) < context_.options.limits.read_lease_ns / 2;
  return {state.incarnations[node].nonce, state.admission_state == AdmissionState::kStopped, is_answering,
          state.health, state.has_fault};
}

void LostReportDetector::track_reports(ReportProgress& progress, const Observation& node,
                                       MonotonicNs elapsed_ns) {
  const MonotonicNs lease_ns = context_.options.limits.read_lease_ns;
  if (node.nonce != progress.nonce) progress = {node.nonce};
  // A withdrawn node may lack the connection that carries its reports.
  const bool can_report = node.is_answering && node.health > Health::kDegraded;
  if (!can_report || elapsed_ns == 0) return;
  progress.duration_ns += elapsed_ns;
  auto& samples = progress.samples;
  if (samples.empty() || progress.duration_ns - samples.back().first >= kCommitSampleIntervalNs)
    samples.emplace_back(progress.duration_ns, group_clock_ns_);
  for (; samples.front().first <= progress.duration_ns - lease_ns * 3 / 2 && samples.size() > 1;
       samples.pop_front()) {
    // The leases of its predecessor have ended. One more allows for the clock's error.
    if (progress.reported_clock_ns == 0)
      reported_window_.first_ms = convert_to_group_time(group_clock_ns_ + lease_ns);
    progress.reported_clock_ns = samples.front().second;
  }
}

bool LostReportDetector::extend_reported_window() {
  MonotonicNs clock_ns = group_clock_ns_;
  for (const ReportProgress& progress : report_progress_)
    clock_ns = std::min(clock_ns, progress.reported_clock_ns);
  // As the start of a failure's window.
  reported_window_.last_ms = convert_to_group_time(clock_ns - 2 * context_.options.limits.read_lease_ns);
  if (clock_ns == 0) return false;
  if (pinned_ends_ms_ && pinned_ends_ms_->second < reported_window_.first_ms) pinned_ends_ms_.reset();
  return pinned_ends_ms_ && pinned_ends_ms_->first <= reported_window_.last_ms;
}

// A peer that returns from a short pause reports its segments itself, and so does one that stops cleanly.
void LostReportDetector::watch_peer(WatchedPeer& watched, const Observation& node, MonotonicNs elapsed_ns) {
  const MonotonicNs now_ns = context_.running_ns;
  if (watched.nonce != 0) {
    const bool is_same_run = node.nonce == watched.nonce;
    if (is_same_run && node.is_stopped) {
      watched = {};
    } else if (!is_same_run || (!node.is_answering &&
                                now_ns - watched.answer_ns >= context_.options.limits.read_lease_ns / 2)) {
      const bool has_window = !watched.has_window_of_last_segment;
      record_failure(std::exchange(watched, {}), has_window);
    }
  }
  if (!node.is_answering || watched.nonce == 0) watched.late_ns = now_ns;
  if (!node.is_answering) return;
  watched.nonce = node.nonce;
  watched.answer_ns = now_ns;
  watch_lateness(watched, node, elapsed_ns);
  add_sample(watched);
}

void LostReportDetector::watch_lateness(WatchedPeer& watched, const Observation& node,
                                        MonotonicNs elapsed_ns) {
  const MonotonicNs now_ns = context_.running_ns;
  const MonotonicNs lease_ns = context_.options.limits.read_lease_ns;
  // A node that withdraws without a delay stops, or becomes a cold replica.
  watched.was_late =
      node.health == Health::kDegraded || (node.health == Health::kWithdrawn && watched.was_late);
  const bool may_have_segments = node.health == Health::kDegraded || node.has_fault;
  if (watched.was_late && may_have_segments) watched.late_ns = now_ns;
  if (node.health > Health::kDegraded) watched.on_time_ns = now_ns;
  // A node that is withdrawn for a fault keeps its lease.
  if (node.health != Health::kWithdrawn || node.has_fault) watched.has_window_of_last_segment = false;
  if (!watched.was_late) {
    if (now_ns - watched.late_ns >= lease_ns * 3 / 2) watched.failure_ns = watched.late_duration_ns = 0;
    return;
  }
  watched.late_duration_ns += elapsed_ns;
  if (watched.late_duration_ns < lease_ns || !watched.on_time_ns) return;
  // It gets traffic again after a moment on time, or for lack of a better node.
  const bool has_better_node = std::any_of(
      watched_peers_.begin(), watched_peers_.end(),
      [&](const WatchedPeer& other) { return other.on_time_ns && *other.on_time_ns > watched.failure_ns; });
  if (*watched.on_time_ns <= watched.failure_ns &&
      (has_better_node || now_ns - *watched.on_time_ns > kMaxReportDelayNs))
    return;
  record_failure(watched, /*has_window=*/watched.failure_ns == 0);
  watched.has_window_of_last_segment = watched.failure_ns == 0 && !watched.samples.empty();
  watched.failure_ns = now_ns;
  watched.late_duration_ns = 0;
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

void LostReportDetector::record_failure(const WatchedPeer& watched, bool has_window) {
  if (watched.samples.empty()) return;
  const BatchIndex first_batch =
      std::min(watched.samples.front().committed_batch, failure_ ? failure_->first_batch : kMaxBatchIndex);
  const MonotonicNs lease_ns = context_.options.limits.read_lease_ns;
  const MonotonicNs lease_end_ns = context_.running_ns + lease_ns;
  std::vector<FailureWindow> windows;
  if (failure_) windows = std::move(failure_->windows);
  if (has_window && windows.size() == kMaxWindowCount) windows.erase(windows.begin());
  // The group clock is up to 9/8 of a lease ahead of the committed batch, and a RST's time is rounded down.
  const MonotonicNs first_ns =
      std::max(watched.samples.front().group_clock_ns, group_clock_ns_ - kMaxReportDelayNs) - 2 * lease_ns;
  // It runs no faster than this node's clock. Half a lease allows for the delay of a heartbeat.
  const MonotonicNs last_ns = group_clock_ns_ + (context_.now_ns - clock_change_ns_) + lease_ns * 3 / 2;
  if (has_window) {
    windows.push_back({convert_to_group_time(first_ns),
                       group_clock_ns_ == 0 ? GroupTimeMs{UINT64_MAX} : convert_to_group_time(last_ns)});
  }
  if (has_window && group_clock_ns_ != 0) {
    const GroupTimeMs last_ms = windows.back().last_ms;
    pinned_ends_ms_ = {pinned_ends_ms_ ? pinned_ends_ms_->first : last_ms, last_ms};
  }
  failure_ = {first_batch, lease_end_ns, lease_end_ns + kDemotionTimeoutNs, 0, false, std::move(windows)};
}

}  // namespace ftnat::group
