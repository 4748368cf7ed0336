// One worker's exchange of FragmentReports with the other nodes. It is best effort: a lost report loses a
// datagram. Nothing is sent for a datagram whose fragments all reach this node within kReportDelayNs.
#pragma once

#include <deque>

#include "datapath/messages.h"
#include "nat/translate/translator.h"

namespace ftnat::datapath {

class FragmentExchange {
 public:
  static constexpr MonotonicNs kReportDelayNs = kMillisecondNs;
  // A worker sends at most this many reports in each interval. Heavy senders get only the first half.
  static constexpr std::size_t kMaxReportsPerInterval = 4096;
  static constexpr MonotonicNs kRateIntervalNs = 50 * kMillisecondNs;
  // A queue of this size takes no further report.
  static constexpr std::size_t kMaxQueueBytes = std::size_t{1} << 20;

  FragmentExchange(nat::FragmentCache& cache, MessageQueue& outbox) : cache_(cache), outbox_(outbox) {}

  // Queues the body of a kFragments message.
  void add_received_reports(NodeIndex peer, Bytes reports);
  // Applies the received reports, and sends those that are due. The node has a lease, and now_ms is its group
  // time by a read barrier at or after barrier_ns. Returns whether there was work.
  bool exchange_reports(nat::Translator& translator, MonotonicNs now_ns, GroupTimeMs now_ms,
                        MonotonicNs barrier_ns);
  [[nodiscard]] bool has_reports() const {
    return !received_.empty() || !incomplete_.empty() || !idle_reports_.empty();
  }

 private:
  void send_report(nat::FragmentReport report, MonotonicNs now_ns, GroupTimeMs now_ms);

  nat::FragmentCache& cache_;
  MessageQueue& outbox_;
  std::deque<std::pair<NodeIndex, nat::FragmentReport>> received_;
  std::deque<std::pair<MonotonicNs, packet::FlowKey>> incomplete_;  // By the time at which a report is due.
  std::deque<std::tuple<MonotonicNs, NodeIndex, nat::FragmentReport>> idle_reports_;  // Likewise.
  // The first late_count_ of received_ were there at late_since_ns_, when the first seemed to be late.
  std::size_t late_count_ = 0;
  MonotonicNs late_since_ns_ = 0;
  MonotonicNs interval_end_ns_ = 0;
  std::size_t sent_count_ = 0;  // In this interval.
};

}  // namespace ftnat::datapath
