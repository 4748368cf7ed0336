// The TCP tracker and the idle timers of format version 1. They give no verdicts: a logged packet has passed.
#pragma once

#include "recovery/migration/version1_policy.h"

namespace ftnat::recovery::version1 {

// Applies a connection's first packet.
void open_connection(ConnectionRow& connection, const Record& record, const Timeouts& timeouts);
// Applies a later packet of a live connection.
void advance_connection(ConnectionRow& connection, const Record& record, const Timeouts& timeouts);

}  // namespace ftnat::recovery::version1
