// Answers the peers' requests for audit records, each on a thread of its own, since it waits for the disk.
#pragma once

#include <future>

#include "audit/audit_trail.h"

namespace ftnat::audit {

// One thread calls it. The destructor waits for the running transfers.
class BackfillServer {
 public:
  // `trail` is null if it is disabled.
  explicit BackfillServer(AuditTrail* trail) : trail_(trail) {}

  // `request` is the first message of `channel`, and is not empty. Closes the channel if it is of another
  // kind.
  void start_transfer(std::unique_ptr<group::BulkChannel> channel, Bytes request);

 private:
  AuditTrail* const trail_;
  std::vector<std::future<void>> transfers_;  // AuditTrail::serve_backfill() limits the running ones.
};

}  // namespace ftnat::audit
