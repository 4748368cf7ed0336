#include "bench/report/verdict.h"

#include <fmt/format.h>

namespace ftnat::bench {
namespace {

// The name of a check, and why it failed.
using Failures = std::vector<std::pair<std::string, std::string>>;

void check_outage(Failures& failures, const Report& outage, double limit_ms, const std::string& subject) {
  const std::string cause =
      fmt::format("{} at {:.1f} s", outage.value("action", "outage"), outage.at("at_s").get<double>());
  const double outage_ms = outage.at("outage_ms");
  if (outage.at("has_service_resumed") != true) {
    failures.emplace_back("resumption", fmt::format("{} did not resume after the {}", subject, cause));
  } else if (outage_ms > limit_ms) {
    failures.emplace_back("outage", fmt::format("{} took {:.0f} ms to resume after the {}, above {:.0f} ms",
                                                subject, outage_ms, cause, limit_ms));
  }
}

void check_outages(Failures& failures, const Report& figures, const ServiceRules& rules) {
  const double optional_limit_ms = rules.max_outage_ms.value_or(INFINITY);
  const double limit_ms = rules.has_external_faults ? rules.max_outage_ms.value_or(kMaxOutageMs)
                                                    : std::min(optional_limit_ms, kMaxOutageMs);
  for (const Report& fault : figures.at("faults"))
    check_outage(failures, fault, fault.at("is_single_failure") == true ? limit_ms : INFINITY, rules.subject);
  const bool is_overloaded = figures.at("is_overloaded_on_purpose") == true;
  for (const Report& outage : figures.at("unplanned_outages"))
    check_outage(failures, outage, is_overloaded ? optional_limit_ms : limit_ms, rules.subject);
}

void check_losses(Failures& failures, const Report& figures, const ServiceRules& rules) {
  const double valid_count = figures.at("valid_packets");
  double lost_count = figures.at("lost_packets");
  for (const Report& outage : figures.at("unplanned_outages")) {
    if (rules.has_external_faults) lost_count -= outage.at("lost_packets").get<double>();
  }
  if (figures.at("is_overloaded_on_purpose") == true || lost_count <= valid_count * kMaxLossShare) return;
  failures.emplace_back("loss",
                        fmt::format("{} lost {} of {} packets outside {}outages, above {:g}%", rules.subject,
                                    format_count(lost_count), format_count(valid_count),
                                    rules.has_external_faults ? "" : "the faults' ", kMaxLossShare * 100));
}

void check_refusals(Failures& failures, const Report& figures, const ServiceRules& rules) {
  const double refused_count = figures.at("unexplained_refused_connections");
  if (refused_count == 0 || figures.at("is_overloaded_on_purpose") == true) return;
  failures.emplace_back("refusal", fmt::format("{} refused {} connections that no quota or pool explains",
                                               rules.subject, format_count(refused_count)));
}

constexpr std::uint64_t kMaxLossesPerDiskWait = 4;  // The generator's attempts to open a connection.

// A new connection must then wait if it has no reserved port.
bool stops_all_disks(const Fault& fault) {
  return fault.target == FaultTarget::kAll &&
         (fault.action == FaultAction::kFullDisk || fault.action == FaultAction::kSlowDisk);
}

bool may_lose_packets(const Fault& fault, bool was_primary, const LossRules& rules) {
  if (is_planned(fault.action)) return false;
  if (!rules.is_strict || fault.target == FaultTarget::kGateway) return true;
  return is_failure(fault.action) && (was_primary || rules.is_spread) &&
         !(rules.has_hot_standby && is_false_alarm(fault));
}

}  // namespace

void check_pool(Report& report) {
  constexpr double kMaxRefusedShare = 0.01;  // A full address refuses a heavy subscriber in any pool.
  const Report& nodes = report["nodes"];
  double drop_count = 0;
  for (const char* reason : {"address_exhausted", "pool_exhausted"})
    drop_count += nodes["drops"].contains(reason) ? nodes["drops"][reason].get<double>() : 0;
  if (drop_count <= kMaxRefusedShare * nodes["created_connections"].get<double>()) return;
  add_failure(report, "pool",
              fmt::format("the pool had no port for {} first packets; raise nat.external_address_count",
                          format_count(drop_count)));
}

void check_service(Report& report, const Report& figures, const ServiceRules& rules) {
  Failures failures;
  check_outages(failures, figures, rules);
  if (figures.at("is_probe_complete") != true)
    failures.emplace_back("resumption", rules.subject + " was down during the final probe");
  check_losses(failures, figures, rules);
  check_refusals(failures, figures, rules);
  for (const auto& [check, reason] : failures) add_failure(report, check, reason);
}

void check_avoidable_losses(Report& report, const Measurement& measurement, const LossRules& rules) {
  constexpr const char* kEstablishedPackets = "packets of established connections";
  const auto check_count = [&](std::uint64_t count, const std::string& subject, const std::string& object) {
    if (count > 0)
      add_failure(report, "loss", fmt::format("{} {} {}", subject, fmt::group_digits(count), object));
  };
  const PeriodResult& period = measurement.period;
  const bool is_overloaded = measurement.is_overloaded_on_purpose;
  if (rules.is_strict && is_overloaded) {
    check_count(period.lost_established_packets, "service lost", kEstablishedPackets);
  } else if (rules.is_strict) {
    check_count(period.lost_packets, "service lost", "packets outside the faults' outages");
    check_count(count_refusals(measurement), "the nodes refused", "first packets");
  }
  for (std::size_t index = 0; index < measurement.faults.size(); ++index) {
    const Report fault = report["faults"][index];
    if (fault["is_single_failure"] != true) continue;
    const std::string subject =
        fmt::format("the {} at {:.1f} s lost", fault.value("action", ""), fault["at_s"].get<double>());
    const bool is_lossless = !may_lose_packets(measurement.faults[index].fault, fault["was_primary"], rules);
    if (is_overloaded) {
      // An overload that costs established connections nothing at other times explains no such loss here.
      if (is_lossless && period.lost_established_packets == 0)
        check_count(fault["lost_established_packets"], subject, kEstablishedPackets);
    } else if (is_lossless && stops_all_disks(measurement.faults[index].fault)) {
      const std::uint64_t lost_count = fault["lost_packets"];
      check_count(lost_count - std::min(lost_count, kMaxLossesPerDiskWait * measurement.usage.disk_waits),
                  subject, "packets that waited for no disk");
      check_count(fault["lost_established_packets"], subject, kEstablishedPackets);
    } else if (is_lossless) {
      check_count(fault["lost_packets"], subject, "packets");
    } else if (rules.is_strict && rules.has_hot_standby && measurement.identifies_nodes) {
      check_count(fault["lost_at_survivors"], subject, "packets at surviving nodes");
    }
  }
}

}  // namespace ftnat::bench
