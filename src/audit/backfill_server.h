// Answers the peers' requests for audit records, connection records and the export state, each on a thread of
// its own, since it waits for the disk.
#pragma once

#include <future>

#include "audit/audit_trail.h"
#include "audit/event_exporter.h"

namespace ftnat::audit {

// One thread calls it. The destructor waits for the running transfers.
class BackfillServer {
 public:
  // Each is null if it is disabled.
  explicit BackfillServer(AuditTrail* trail, EventExporter* exporter = nullptr,
                          ConnectionStore* connection_store = nullptr)
      : trail_(trail), exporter_(exporter), connection_store_(connection_store) {}

  // `request` is the first message of `channel`, and is not empty. Closes the channel if it is of another
  // kind.
  void start_transfer(std::unique_ptr<group::BulkChannel> channel, Bytes request);

 private:
  AuditTrail* const trail_;
  EventExporter* const exporter_;
  ConnectionStore* const connection_store_;
  std::vector<std::future<void>> transfers_;  // AuditTrail::serve_backfill() limits the running ones.
};

}  // namespace ftnat::audit
