// The checks of service that a run must pass, besides having no violation. They read the report, so that they
// apply to a shard's report from another machine too.
#pragma once

#include "bench/report/report.h"

namespace ftnat::bench {

constexpr double kMaxLossShare = 1e-5;

struct ServiceRules {
  std::optional<double> max_outage_ms;  // --max-outage-ms
  // The bench does not control the nodes, so each unplanned outage is taken for a single failure. Since it
  // may be more, max_outage_ms can then raise the limit too.
  bool has_external_faults = false;
  std::string subject = "service";  // What the reasons name.
};

// Adds a failure to `report` for each outage in `figures` that did not end or was too long, for too many
// lost packets outside outages, and for unexplained refusals. `figures` may be `report` itself.
void check_service(Report& report, const Report& figures, const ServiceRules& rules);

// Adds a failure if the pool refused over 1% of the connections.
void check_pool(Report& report);

struct LossRules {
  bool is_strict = false;  // Workload::is_strict
  bool has_hot_standby = true;
  bool is_spread = false;
};

// Adds a failure for each switchover or clean stop that lost a packet. With is_strict also for any refusal,
// and for any loss other than that of packets steered to a node that really failed. Requires each fault's
// "is_single_failure" in `report`.
void check_avoidable_losses(Report& report, const Measurement& measurement, const LossRules& rules);

}  // namespace ftnat::bench
