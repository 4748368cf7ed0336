// An HTTP server for unauthenticated clients. It answers one GET or HEAD request on each connection, and
// bounds a request's bytes, its total time and the number of connections.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <string>
#include <utility>  // Boost.Asio 1.74 uses std::exchange without including this header.

namespace ftnat::metrics {

struct HttpLimits {
  std::uint32_t max_request_bytes = 16 * 1024;
  // If this many wait for their clients, a further connection replaces the oldest. If this many wait for the
  // handler, it stays in the kernel's queue.
  std::size_t max_connection_count = 64;
  std::chrono::milliseconds connection_timeout{10'000};  // From the accept until the close.
  std::chrono::milliseconds handler_timeout{2000};
};

struct HttpResponse {
  unsigned status = 0;
  std::string content_type = "text/plain";
  std::string body;
};

class HttpServer {
 public:
  using Handler = std::function<HttpResponse(const std::string& path)>;

  // `address` is "host:port". While it is unavailable, the server logs that and keeps trying. The handler has
  // a thread of its own. If it throws or exceeds handler_timeout, the client gets failure_response.
  HttpServer(const std::string& address, Handler handler, HttpResponse failure_response,
             const HttpLimits& limits = {});
  // Waits for a running handler, and for no client.
  ~HttpServer();

 private:
  class Listener;
  std::unique_ptr<Listener> listener_;
};

}  // namespace ftnat::metrics
