#include "audit/event_exporter.h"

#include "audit/ipfix_encoder.h"
#include "audit/syslog_encoder.h"

namespace ftnat::audit {

EventExporter::EventExporter(const config::TelemetryConfig& config) {
  const auto create_ipfix_encoder = [config] {
    return std::make_unique<IpfixEncoder>(config.ipfix_transport, config.ipfix_observation_domain);
  };
  const auto create_syslog_encoder = [config] {
    return std::make_unique<SyslogEncoder>(config.syslog_transport);
  };
  ipfix_statistics_ =
      add_senders(config.ipfix_collectors, {"IPFIX", config.ipfix_transport, create_ipfix_encoder});
  syslog_statistics_ =
      add_senders(config.syslog_collectors, {"syslog", config.syslog_transport, create_syslog_encoder});
}

// The senders' timeouts at a stop run concurrently.
EventExporter::~EventExporter() {
  for (CollectorSender& sender : senders_) sender.request_stop();
}

std::unique_ptr<ExportStatistics> EventExporter::add_senders(const std::vector<std::string>& collectors,
                                                             const ExportFormat& format) {
  if (collectors.empty()) return nullptr;
  auto statistics = std::make_unique<ExportStatistics>();
  for (const std::string& collector : collectors) senders_.emplace_back(collector, format, *statistics);
  return statistics;
}

void EventExporter::set_primary(bool is_primary) {
  for (CollectorSender& sender : senders_) sender.set_primary(is_primary);
}

void EventExporter::append(GroupTimeMs time_ms, std::span<const nat::NatEvent> events,
                           const QuotaLimits& limits) {
  for (CollectorSender& sender : senders_) sender.append(time_ms, events, limits);
}

std::unique_ptr<EventExporter> create_event_exporter(const config::TelemetryConfig& config) {
  if (config.ipfix_collectors.empty() && config.syslog_collectors.empty()) return nullptr;
  return std::make_unique<EventExporter>(config);
}

}  // namespace ftnat::audit
