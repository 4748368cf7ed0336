#include "base/service_manager.h"

#include <systemd/sd-daemon.h>

#include <mutex>

namespace ftnat {

void report_service_started() {
  static std::once_flag flag;
  std::call_once(flag, [] { sd_notify(/*unset_environment=*/0, "READY=1"); });
}

}  // namespace ftnat
