#include <nlohmann/json.hpp>

#include "metrics/metrics.h"

namespace ftnat::metrics {
namespace {

constexpr unsigned kOk = 200;
constexpr unsigned kNotFound = 404;
constexpr unsigned kServiceUnavailable = 503;

HttpResponse make_json_response(unsigned status, const nlohmann::json& body) {
  return {status, "application/json", body.dump() + "\n"};
}

HttpResponse make_health_response(const NodeStatus& status) {
  return make_json_response(status.is_healthy() ? kOk : kServiceUnavailable,
                            {{"node", status.node},
                             {"role", group::get_role_name(status.role)},
                             {"health", get_health_name(status.health)},
                             {"is_forwarding", status.is_forwarding()},
                             {"is_serving", status.is_serving},
                             {"is_protected", status.is_protected},
                             {"reason", status.reason}});
}

}  // namespace

MetricsServer::MetricsServer(const std::string& address, std::function<NodeStatus()> get_status,
                             const std::string& shard)
    : server_(
          address,
          [get_status = std::move(get_status), shard](const std::string& path) -> HttpResponse {
            if (path == "/metrics")
              return {kOk, "text/plain; version=0.0.4", format_metrics(get_status(), shard)};
            if (path == "/health") return make_health_response(get_status());
            return {.status = kNotFound};
          },
          make_json_response(kServiceUnavailable, {{"reason", "the node did not report its status"}})) {}

}  // namespace ftnat::metrics
