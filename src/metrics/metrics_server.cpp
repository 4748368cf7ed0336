#include <httplib.h>

#include <future>
#include <nlohmann/json.hpp>

#include "base/address.h"
#include "base/logging.h"
#include "base/threads.h"
#include "metrics/metrics.h"

namespace ftnat::metrics {
namespace {

constexpr std::size_t kThreadCount = 4;
constexpr int kOk = 200;
constexpr int kMethodNotAllowed = 405;
constexpr int kServiceUnavailable = 503;
constexpr std::chrono::milliseconds kRetryInterval(100);

void write_health(const NodeStatus& status, httplib::Response& response) {
  response.status = status.is_healthy() ? kOk : kServiceUnavailable;
  const nlohmann::json body = {{"node", status.node},
                               {"role", group::get_role_name(status.role)},
                               {"health", get_health_name(status.health)},
                               {"is_forwarding", status.is_forwarding()},
                               {"is_serving", status.is_serving},
                               {"is_protected", status.is_protected},
                               {"reason", status.reason}};
  response.set_content(body.dump() + "\n", "application/json");
}

}  // namespace

struct MetricsServer::Listener {
  httplib::Server server;
  std::atomic<bool> is_stopping{false};
  std::future<void> task;

  void run(const std::string& address) {
    configure_thread("metrics", {});
    const auto [host, port] = parse_host_port(address).value();
    for (bool has_warned = false; !is_stopping; std::this_thread::sleep_for(kRetryInterval)) {
      if (server.listen(host, port) || is_stopping || std::exchange(has_warned, true)) continue;
      log_warning("metrics_address {} is in use or not local; retrying", address);
    }
  }
};

MetricsServer::MetricsServer(const std::string& address, std::function<NodeStatus()> get_status)
    : listener_(std::make_unique<Listener>()) {
  httplib::Server& server = listener_->server;
  server.new_task_queue = [] { return new httplib::ThreadPool(kThreadCount); };
  // The default is SO_REUSEPORT, with which two nodes would share one port unnoticed.
  server.set_socket_options([](int socket) {
    const int enabled = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
  });
  server.set_keep_alive_max_count(1).set_keep_alive_timeout(1).set_read_timeout(1);
  // Refuses a request with a body before the body is read.
  server.set_pre_routing_handler([](const httplib::Request& request, httplib::Response& response) {
    if (request.method == "GET" || request.method == "HEAD")
      return httplib::Server::HandlerResponse::Unhandled;
    response.status = kMethodNotAllowed;
    return httplib::Server::HandlerResponse::Handled;
  });
  server.Get("/metrics", [get_status](const httplib::Request&, httplib::Response& response) {
    response.set_content(format_metrics(get_status()), "text/plain; version=0.0.4");
  });
  server.Get("/health",
             [get_status = std::move(get_status)](const httplib::Request&, httplib::Response& response) {
               write_health(get_status(), response);
             });
  listener_->task = std::async(std::launch::async, [this, address] { listener_->run(address); });
}

MetricsServer::~MetricsServer() {
  listener_->is_stopping = true;
  // stop() does nothing before listen() has started, and may be called only once after that.
  while (listener_->task.wait_for(std::chrono::milliseconds(1)) != std::future_status::ready) {
    if (!listener_->server.is_running()) continue;
    listener_->server.stop();
    listener_->task.wait();
  }
}

}  // namespace ftnat::metrics
