#include "metrics/http_server.h"

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <list>
#include <set>

#include "base/address.h"
#include "base/logging.h"
#include "base/name_resolution.h"
#include "base/threads.h"

namespace ftnat::metrics {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using Tcp = asio::ip::tcp;
using ErrorCode = boost::system::error_code;

constexpr std::chrono::milliseconds kRetryInterval(100);
constexpr unsigned kBadRequest = 400;
constexpr unsigned kMethodNotAllowed = 405;

std::optional<Tcp::endpoint> resolve_listen_address(const std::string& address) {
  const auto [host, port] = parse_host_port(address).value();
  asio::io_context context;
  ErrorCode error;
  const auto entries = Tcp::resolver(context).resolve(host, std::to_string(port), error);
  if (entries.empty()) return std::nullopt;
  // IPv4 addresses sort first. A name may also have an IPv6 address on a host without IPv6.
  return *std::set<Tcp::endpoint>(entries.begin(), entries.end()).begin();
}

}  // namespace

// After its construction, only thread_ uses the connections.
class HttpServer::Listener {
 public:
  Listener(std::string address, Handler handler, HttpResponse failure_response, const HttpLimits& limits)
      : address_(std::move(address)),
        handler_(std::move(handler)),
        failure_response_(std::move(failure_response)),
        limits_(limits) {
    asio::post(handler_thread_, [] { configure_thread("metrics-status", {}); });
    thread_ = std::thread([this] {
      configure_thread("metrics", {});
      open_acceptor();
      context_.run();
    });
  }
  ~Listener() {
    context_.stop();
    thread_.join();
  }

 private:
  enum class Phase : std::uint8_t { kReading, kHandling, kWriting, kClosed };

  struct Connection {
    explicit Connection(Tcp::socket accepted_socket) : socket(std::move(accepted_socket)) {}

    Tcp::socket socket;
    asio::steady_timer connection_timer{socket.get_executor()};
    asio::steady_timer handler_timer{socket.get_executor()};
    Phase phase = Phase::kReading;
    boost::beast::flat_buffer buffer;
    http::request_parser<http::empty_body> parser;
    http::response<http::string_body> response;
  };
  using ConnectionPointer = std::shared_ptr<Connection>;

  void schedule_retry(void (Listener::*function)()) {
    retry_timer_.expires_after(kRetryInterval);
    retry_timer_.async_wait([this, function](ErrorCode /*error*/) { (this->*function)(); });
  }

  void open_acceptor() {
    try {
      const auto resolve = [address = address_] { return resolve_listen_address(address); };
      const std::optional<Tcp::endpoint> endpoint =
          parse_endpoint(address_) ? resolve()
                                   : run_resolver_thread(resolve, [this] { return context_.stopped(); });
      if (!endpoint) throw boost::system::system_error(asio::error::host_not_found);
      acceptor_ = Tcp::acceptor(context_, *endpoint);
    } catch (const boost::system::system_error& error) {
      if (!std::exchange(has_warned_, true))
        log_warning("metrics_address {} is in use or not local; retrying ({})", address_, error.what());
      return schedule_retry(&Listener::open_acceptor);
    }
    accept_connection();
  }

  [[nodiscard]] std::size_t count_handled_connections() const {
    return std::ranges::count(connections_, Phase::kHandling, &Connection::phase);
  }

  void accept_connection() {
    is_accept_deferred_ = count_handled_connections() >= limits_.max_connection_count;
    if (is_accept_deferred_) return;
    acceptor_.async_accept([this](ErrorCode error, Tcp::socket socket) {
      if (error) return schedule_retry(&Listener::accept_connection);
      if (connections_.size() - count_handled_connections() >= limits_.max_connection_count) {
        const ConnectionPointer oldest = *std::ranges::find_if(
            connections_, [](const ConnectionPointer& other) { return other->phase != Phase::kHandling; });
        close_connection(oldest);
      }
      read_request(connections_.emplace_back(std::make_shared<Connection>(std::move(socket))));
      accept_connection();
    });
  }

  void close_connection(const ConnectionPointer& connection) {
    ErrorCode ignored_error;
    connection->socket.close(ignored_error);
    connection->connection_timer.cancel();
    connection->handler_timer.cancel();
    connection->phase = Phase::kClosed;
    connections_.remove(connection);
    if (is_accept_deferred_) accept_connection();
  }

  // Never reads a body.
  void read_request(const ConnectionPointer& connection) {
    connection->connection_timer.expires_after(limits_.connection_timeout);
    connection->connection_timer.async_wait([this, connection](ErrorCode error) {
      if (!error) close_connection(connection);
    });
    connection->buffer.max_size(limits_.max_request_bytes);
    connection->parser.header_limit(limits_.max_request_bytes);
    http::async_read_header(connection->socket, connection->buffer, connection->parser,
                            [this, connection](ErrorCode error, std::size_t /*byte_count*/) {
                              if (connection->phase != Phase::kReading) return;
                              connection->phase = Phase::kHandling;
                              if (error) return write_response(connection, {.status = kBadRequest});
                              const http::verb method = connection->parser.get().method();
                              if (method != http::verb::get && method != http::verb::head)
                                return write_response(connection, {.status = kMethodNotAllowed});
                              start_handler(connection);
                            });
  }

  void start_handler(const ConnectionPointer& connection) {
    // Calls outlive their connections while the handler is blocked.
    if (pending_call_count_ > 2 * limits_.max_connection_count)
      return write_response(connection, failure_response_);
    ++pending_call_count_;
    connection->handler_timer.expires_after(limits_.handler_timeout);
    connection->handler_timer.async_wait([this, connection](ErrorCode error) {
      if (!error) write_response(connection, failure_response_);
    });
    const auto target = connection->parser.get().target();
    asio::post(handler_thread_, [this, weak_connection = std::weak_ptr(connection),
                                 path = std::string(target.substr(0, target.find('?')))] {
      asio::post(context_, [this, weak_connection, response = call_handler(path)] {
        --pending_call_count_;
        if (const ConnectionPointer waiting = weak_connection.lock()) write_response(waiting, response);
      });
    });
  }

  [[nodiscard]] HttpResponse call_handler(const std::string& path) const {
    try {
      return handler_(path);
    } catch (const std::exception& error) {
      log_warning("metrics_address {}: a request failed: {}", address_, error.what());
      return failure_response_;
    }
  }

  void write_response(const ConnectionPointer& connection, const HttpResponse& response) {
    if (connection->phase != Phase::kHandling) return;
    connection->phase = Phase::kWriting;
    if (is_accept_deferred_) accept_connection();
    auto& message = connection->response;
    message.result(response.status);
    message.keep_alive(false);
    message.set(http::field::content_type, response.content_type);
    message.content_length(response.body.size());
    if (connection->parser.get().method() != http::verb::head) message.body() = response.body;
    http::async_write(connection->socket, message,
                      [this, connection](ErrorCode /*error*/, std::size_t /*byte_count*/) {
                        close_connection(connection);
                      });
  }

  const std::string address_;
  const Handler handler_;
  const HttpResponse failure_response_;
  const HttpLimits limits_;

  asio::io_context context_;
  Tcp::acceptor acceptor_{context_};
  asio::steady_timer retry_timer_{context_};
  std::list<ConnectionPointer> connections_;  // Oldest first.
  std::size_t pending_call_count_ = 0;
  bool is_accept_deferred_ = false;
  bool has_warned_ = false;
  asio::thread_pool handler_thread_{1};
  std::thread thread_;
};

HttpServer::HttpServer(const std::string& address, Handler handler, HttpResponse failure_response,
                       const HttpLimits& limits)
    : listener_(
          std::make_unique<Listener>(address, std::move(handler), std::move(failure_response), limits)) {}

HttpServer::~HttpServer() = default;

}  // namespace ftnat::metrics
