#include "gateway/gateway_service.h"

#include "base/logging.h"
#include "base/stop_signal.h"

namespace ftnat::gateway {

void log_counters_until_stopped(const port::Gateway& gateway) {
  constexpr std::uint32_t kCounterIntervalMs = 60'000;
  for (bool is_stopped = false; !is_stopped;) {
    is_stopped = wait_for_stop_signal(kCounterIntervalMs);
    std::string text;
    for (const auto& [name, value] : gateway.get_counters()) text += fmt::format(" {}={}", name, value);
    log_info("counters:{}", text);
  }
}

}  // namespace ftnat::gateway
