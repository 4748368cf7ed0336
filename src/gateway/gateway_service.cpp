#include "gateway/gateway_service.h"

#include <thread>

#include "base/logging.h"
#include "base/service_manager.h"
#include "base/stop_signal.h"
#include "port/pool_thread.h"

namespace ftnat::gateway {

bool log_counters_until_stopped(port::Gateway& gateway, const std::function<bool()>& needs_restart) {
  constexpr std::uint32_t kPollIntervalMs = 20;
  constexpr std::uint32_t kCounterIntervalMs = 60'000;
  const std::jthread pool_thread = port::start_pool_thread(gateway.get_network(), [&] {
    // An address that no node reports may belong to another group by now.
    gateway.get_network().set_pool(gateway.collect_on_link_pool().value_or(AddressSet()));
  });
  report_service_started();
  for (std::uint64_t elapsed_ms = kPollIntervalMs;; elapsed_ms += kPollIntervalMs) {
    const bool is_stopped = wait_for_stop_signal(kPollIntervalMs);
    gateway.get_network().refresh_port();
    const bool is_last = is_stopped || needs_restart();
    if (!is_last && elapsed_ms % kCounterIntervalMs != 0) continue;
    // The neighbours learn the other gateway's address, and the frames that the nodes hold return.
    constexpr MonotonicNs kDrainNs = ForwardingLimits().hold_limit_ns;
    if (is_stopped && gateway.withdraw())
      std::this_thread::sleep_for(std::chrono::nanoseconds(kDrainNs.get_value()));
    std::string text;
    for (const auto& [name, value] : gateway.get_counters()) text += fmt::format(" {}={}", name, value);
    log_info("counters:{}", text);
    if (is_last) return is_stopped;
  }
}

}  // namespace ftnat::gateway
