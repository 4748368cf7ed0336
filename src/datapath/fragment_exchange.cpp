#include "datapath/fragment_exchange.h"

namespace ftnat::datapath {

// A node without a lease applies none, so the oldest make room.
void FragmentExchange::add_received_reports(NodeIndex peer, Bytes reports) {
  visit_array<nat::FragmentReport>(reports, [&](const nat::FragmentReport& report) {
    if (received_.size() * sizeof report >= kMaxQueueBytes) received_.pop_front();
    received_.emplace_back(peer, report);
  });
}

bool FragmentExchange::exchange_reports(nat::Translator& translator, MonotonicNs now_ns, GroupTimeMs now_ms,
                                        MonotonicNs barrier_ns) {
  constexpr std::size_t kMaxReportsPerStep = 256;
  const GroupTimeMs local_ms{convert_to_whole_ms(now_ns)};
  std::size_t count = 0;
  for (; count < kMaxReportsPerStep && !received_.empty(); ++count, received_.pop_front()) {
    const auto& [peer, report] = received_.front();
    if (now_ms < std::min(report.sent_ms, now_ms) + nat::FragmentCache::kReportTimeoutMs) {
      translator.apply_report(peer, report, local_ms);
    } else {
      // After an outage now_ms is far ahead of the group clock, until the next barrier.
      if (late_count_ == 0) {
        late_count_ = received_.size();
        late_since_ns_ = now_ns;
      }
      if (barrier_ns < late_since_ns_) break;
    }
    if (late_count_ > 0) --late_count_;
  }
  for (; count < kMaxReportsPerStep && !idle_reports_.empty(); ++count, idle_reports_.pop_front()) {
    const auto& [due_ns, peer, report] = idle_reports_.front();
    if (now_ns < due_ns) break;
    translator.apply_report(peer, report, local_ms);
  }

  auto& [incomplete_keys, reports, idle_reports] = translator.get_unsent_reports();
  for (const auto& [peer, report] : idle_reports) {
    idle_reports_.emplace_back(now_ns + convert_ms_to_ns(nat::FragmentCache::kReportTimeoutMs.get_value()),
                               peer, report);
  }
  idle_reports.clear();
  for (const nat::FragmentReport& report : reports) send_report(report, now_ns, now_ms);
  for (const packet::FlowKey& key : incomplete_keys) incomplete_.emplace_back(now_ns + kReportDelayNs, key);
  reports.clear();
  incomplete_keys.clear();
  for (; !incomplete_.empty() && incomplete_.front().first <= now_ns; incomplete_.pop_front()) {
    if (const auto report = cache_.share_route(incomplete_.front().second))
      send_report(*report, now_ns, now_ms);
  }
  return count > 0;
}

void FragmentExchange::send_report(nat::FragmentReport report, MonotonicNs now_ns, GroupTimeMs now_ms) {
  if (now_ns >= interval_end_ns_) {
    interval_end_ns_ = now_ns + kRateIntervalNs;
    sent_count_ = 0;
  }
  const std::size_t max_count =
      kMaxReportsPerInterval / (report.has_flag(nat::FragmentReport::kHasHeavySender) ? 2 : 1);
  if (sent_count_ >= max_count || outbox_.get_bytes().size() >= kMaxQueueBytes) return;
  ++sent_count_;
  report.sent_ms = now_ms;
  outbox_.push_message({.kind = MessageKind::kFragments}, get_object_bytes(report));
}

}  // namespace ftnat::datapath
