// Sends the committed events to every IPFIX and syslog collector. Each has its own CollectorSender, so one
// that fails or is slow does not affect the others.
#pragma once

#include <list>

#include "audit/collector_sender.h"

namespace ftnat::audit {

class EventExporter {
 public:
  // Starts a thread for each collector.
  explicit EventExporter(const config::TelemetryConfig& config);
  ~EventExporter();

  void set_primary(bool is_primary);
  // One thread reports each committed batch's events, on every node. It never waits for the network.
  void append(GroupTimeMs time_ms, std::span<const nat::NatEvent> events, const QuotaLimits& limits = {});
  // Sums over the collectors of one format. Null if it has none.
  [[nodiscard]] const ExportStatistics* get_ipfix_statistics() const { return ipfix_statistics_.get(); }
  [[nodiscard]] const ExportStatistics* get_syslog_statistics() const { return syslog_statistics_.get(); }

 private:
  std::unique_ptr<ExportStatistics> add_senders(const std::vector<std::string>& collectors,
                                                const ExportFormat& format);

  std::unique_ptr<ExportStatistics> ipfix_statistics_;
  std::unique_ptr<ExportStatistics> syslog_statistics_;
  std::list<CollectorSender> senders_;
};

// Null if no collector is configured.
std::unique_ptr<EventExporter> create_event_exporter(const config::TelemetryConfig& config);

}  // namespace ftnat::audit
