#pragma once

namespace ftnat {

// Tells systemd that the service has started. Does nothing without it, or after the first call.
void report_service_started();

}  // namespace ftnat
