// Prometheus metrics and the health check. Both are views of a node's reply to `status`.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>

namespace ftnat::metrics {

// The text exposition format. A metric whose field is absent from `status` is left out.
std::string format_metrics(const nlohmann::json& status);

// Serves /metrics and /health over HTTP. While the address is unavailable it logs that and keeps trying:
// monitoring never keeps a node from starting.
class MetricsServer {
 public:
  // `address` is "host:port". Several threads may call get_status at once.
  MetricsServer(const std::string& address, std::function<nlohmann::json()> get_status);
  ~MetricsServer();

 private:
  struct Listener;
  std::unique_ptr<Listener> listener_;
};

}  // namespace ftnat::metrics
