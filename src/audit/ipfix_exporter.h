// Sends the committed events to an IPFIX collector, at least once across a takeover.
//
// Every node keeps a window of recent events. The primary sends them; a node that becomes primary, or whose
// connection fails, sends its whole window again, since it cannot know what has arrived.
#pragma once

#include <deque>
#include <mutex>
#include <vector>

#include "audit/exported_event.h"
#include "base/threads.h"
#include "config/config.h"

namespace ftnat::audit {

struct IpfixStatistics {
  Counter sent_event_count;
  Counter dropped_event_count;  // Left the primary's full window before they were sent.
  Counter error_count;
};

class IpfixExporter {
 public:
  static constexpr std::size_t kMaxWindowEventCount = std::size_t{1} << 22;
  static constexpr GroupTimeMs kWindowMs = 60'000;

  // Starts a thread.
  explicit IpfixExporter(config::TelemetryConfig config);

  void set_primary(bool is_primary);
  // One thread reports each committed batch's events, on every node. It never waits for the network.
  void append(GroupTimeMs time_ms, std::span<const nat::NatEvent> events, const QuotaLimits& limits = {});
  [[nodiscard]] const IpfixStatistics& get_statistics() const { return statistics_; }

 private:
  struct Entry {
    GroupTimeMs time_ms;
    ExportedEvent event;
  };

  void run_sender(const std::stop_token& stop_token);
  void run_session(const std::stop_token& stop_token);
  bool has_due_events();
  std::vector<ExportedEvent> take_events();

  const config::TelemetryConfig config_;
  IpfixStatistics statistics_;

  std::mutex mutex_;
  std::deque<Entry> window_;
  // Events are numbered from 0. Those from next_number_ to before end_number_ are due.
  std::uint64_t first_number_ = 0;  // Of window_.front().
  std::uint64_t next_number_ = 0;
  std::uint64_t end_number_ = 0;  // UINT64_MAX on the primary. A deposed primary finishes what it had.

  std::jthread thread_;
};

// Null if no collector is configured.
std::unique_ptr<IpfixExporter> create_ipfix_exporter(const config::TelemetryConfig& config);

}  // namespace ftnat::audit
