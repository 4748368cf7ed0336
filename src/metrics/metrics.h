// Prometheus metrics and the health check. Both are views of a NodeStatus.
#pragma once

#include <functional>

#include "metrics/http_server.h"
#include "metrics/node_status.h"

namespace ftnat::metrics {

// The text exposition format. A metric whose member of `status` is empty is left out.
// Each sample has the label `shard`, unless that is empty.
std::string format_metrics(const NodeStatus& status, const std::string& shard = {});

// Serves /metrics and /health over HTTP. While the address is unavailable it logs that and keeps trying:
// monitoring never keeps a node from starting.
class MetricsServer {
 public:
  // `address` is "host:port". While get_status blocks, requests get status 503.
  MetricsServer(const std::string& address, std::function<NodeStatus()> get_status,
                const std::string& shard = {});

 private:
  HttpServer server_;
};

}  // namespace ftnat::metrics
