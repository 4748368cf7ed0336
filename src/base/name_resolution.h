// Name resolution that a thread can abandon, so that a silent DNS server does not delay its stop.
#pragma once

#include <functional>
#include <optional>

#include "base/detached_operation.h"
#include "base/socket.h"

namespace ftnat {

// Returns resolve(), which runs on a detached thread and must own what it uses. Returns nothing once
// should_abandon() is true, or if no thread can be created.
template <class Resolver>
std::invoke_result_t<Resolver> run_resolver_thread(Resolver resolve,
                                                   const std::function<bool()>& should_abandon) try {
  constexpr std::chrono::milliseconds kCheckInterval(20);
  auto result = start_detached_operation(std::move(resolve));
  while (result.wait_for(kCheckInterval) != std::future_status::ready) {
    if (should_abandon()) return std::nullopt;
  }
  return result.get();
} catch (const std::system_error&) {
  return std::nullopt;
}

inline std::optional<Endpoint> resolve_endpoint(const HostPort& address,
                                                const std::function<bool()>& should_abandon) {
  if (parse_address(address.host)) return resolve_endpoint(address);
  return run_resolver_thread([address] { return resolve_endpoint(address); }, should_abandon);
}

}  // namespace ftnat
