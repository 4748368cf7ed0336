// Creates a node's audit trail and event export.
#pragma once

#include "audit/audit_trail.h"
#include "audit/connection_backfill.h"
#include "audit/event_exporter.h"
#include "group/peer_network.h"

namespace ftnat::node {

std::unique_ptr<audit::ConnectionStore> create_connection_store(const config::Config& config, NodeIndex self);

// Null without a collector.
std::unique_ptr<audit::EventExporter> create_event_exporter(const config::Config& config, NodeIndex self,
                                                            group::PeerNetwork& network, bool is_disk_hanging,
                                                            audit::ConnectionStore& connection_store);
// The audit trail, or else the exporter's spool, or else null. `exporter` may be null, and must outlive the
// result.
std::unique_ptr<audit::AuditTrail> create_audit_trail(const config::Config& config, NodeIndex self,
                                                      group::PeerNetwork& network, const Clock& clock,
                                                      audit::EventExporter* exporter);
std::unique_ptr<audit::ConnectionBackfill> create_connection_backfill(const config::Config& config,
                                                                      NodeIndex self,
                                                                      group::PeerNetwork& network,
                                                                      audit::ConnectionStore& store);

}  // namespace ftnat::node
