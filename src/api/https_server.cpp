#include "api/https_server.h"

#include <fmt/format.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <list>

#include "base/background_loop.h"
#include "base/errors.h"
#include "base/logging.h"
#include "base/name_resolution.h"
#include "base/socket.h"
#include "base/threads.h"

namespace ftnat::api {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using Tcp = asio::ip::tcp;
using ErrorCode = boost::system::error_code;

constexpr std::uint32_t kAcceptIntervalMs = 100;  // The delay of a stop, and of a retry.
constexpr std::size_t kBufferBytes = 64 << 10;    // Limits a header, a chunk's extension and a trailer.

asio::ssl::context load_tls_context(const TlsFiles& files) {
  asio::ssl::context context(asio::ssl::context::tls_server);
  SSL_CTX_set_min_proto_version(context.native_handle(), TLS1_2_VERSION);
  SSL_CTX_set_num_tickets(context.native_handle(), 0);  // No session outlives its context.
  context.set_verify_mode(asio::ssl::verify_peer | asio::ssl::verify_fail_if_no_peer_cert);
  // An intermediate authority in client_ca_file is a trust anchor, without its root's other certificates.
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context.native_handle()), X509_V_FLAG_PARTIAL_CHAIN);
  // Otherwise OpenSSL would ask the terminal for the password of an encrypted key.
  context.set_password_callback([](auto&&...) { return std::string(); });
  const auto check_result = [](const ErrorCode& error, const char* key, const std::filesystem::path& path) {
    if (!error) return;
    const bool is_readable = access(path.c_str(), R_OK) == 0;
    throw InputError(fmt::format("api.{}: {}: {}", key, path.string(),
                                 is_readable ? "expected matching, unencrypted PEM data: " + error.message()
                                             : std::generic_category().message(errno)));
  };
  ErrorCode error;
  check_result(context.load_verify_file(files.client_ca_file, error), "client_ca_file", files.client_ca_file);
  check_result(context.use_certificate_chain_file(files.certificate_file, error), "certificate_file",
               files.certificate_file);
  check_result(context.use_private_key_file(files.key_file, asio::ssl::context::pem, error), "key_file",
               files.key_file);
  if (SSL_CTX_check_private_key(context.native_handle()) != 1)
    throw InputError(
        fmt::format("api.key_file: {} is not the key of api.certificate_file", files.key_file.string()));
  return context;
}

// Runs Asio's asynchronous operations one at a time, since only those can have a deadline. poll_operation()
// continues the handshake.
class TlsConnection final : public HttpsExchange {
 public:
  TlsConnection(const FileDescriptor& socket, const TlsFiles& files, const HttpsLimits& limits)
      : limits_(limits), tls_context_(load_tls_context(files)) {
    stream_.next_layer().assign(Tcp::v4(), fcntl(socket.get(), F_DUPFD_CLOEXEC, 0));
  }

  void start_handshake() {
    stream_.async_handshake(asio::ssl::stream_base::server,
                            [this](ErrorCode error) { handshake_result_ = error; });
  }
  // Does not wait. Returns whether the operation has ended.
  bool poll_operation() {
    context_.restart();
    context_.poll();
    return context_.stopped();
  }

  // After the handshake. Throws its error.
  void authenticate_client() {
    if (handshake_result_) throw boost::system::system_error(handshake_result_);
    const X509_NAME* subject = X509_get_subject_name(SSL_get0_peer_certificate(stream_.native_handle()));
    const auto free_name = [](char* name) { OPENSSL_free(name); };
    const std::unique_ptr<char, decltype(free_name)> name(X509_NAME_oneline(subject, nullptr, 0));
    if (!name) throw std::runtime_error("its certificate's subject is too long");
    client_name = name.get();
  }

  // Returns false if it has answered an invalid request.
  bool read_request() {
    boost::beast::flat_buffer buffer(kBufferBytes);
    http::request_parser<http::string_body> parser;
    parser.body_limit(limits_.max_body_bytes);
    try {
      run_operation(limits_.transfer_timeout,
                    [&](auto on_end) { http::async_read_header(stream_, buffer, parser, on_end); });
      if (boost::beast::iequals(parser.get()[http::field::expect], "100-continue"))
        write_bytes("HTTP/1.1 100 Continue\r\n\r\n");
      run_operation(limits_.transfer_timeout,
                    [&](auto on_end) { http::async_read(stream_, buffer, parser, on_end); });
    } catch (const boost::system::system_error& error) {
      if (error.code() == http::error::body_limit) {
        write_error(http::status::payload_too_large,
                    fmt::format("the limit of a body is {} bytes", limits_.max_body_bytes));
      } else {
        write_error(http::status::bad_request, "the request is not valid HTTP");
      }
      return false;
    }
    method = std::string(parser.get().method_string());
    target = std::string(parser.get().target());
    content_type = std::string(parser.get()[http::field::content_type]);
    body = std::move(parser.get().body());
    return true;
  }

  // The body ends with the connection. A truncated one is not valid JSON, and lacks TLS's close_notify.
  void write_response(unsigned status, std::string_view body_part) override {
    if (!std::exchange(has_header_, true)) {
      http::response<http::empty_body> header(http::int_to_status(status), 11);
      header.set(http::field::content_type, "application/json");
      header.keep_alive(false);
      write_bytes((std::ostringstream() << header.base()).str());
    }
    write_bytes(body_part);
  }
  // `message` needs no escaping.
  void write_error(http::status status, const std::string& message) {
    write_response(static_cast<unsigned>(status), fmt::format("{{\"error\":\"{}\"}}\n", message));
  }
  // Sends TLS's close_notify, without waiting for the client's.
  void end_response() {
    SSL_set_shutdown(stream_.native_handle(), SSL_RECEIVED_SHUTDOWN);
    run_write([&](auto on_end) { stream_.async_shutdown(on_end); });
    shutdown(stream_.next_layer().native_handle(), SHUT_WR);
  }

  [[nodiscard]] bool is_disconnected() override {
    pollfd descriptor{.fd = stream_.next_layer().native_handle(), .events = POLLRDHUP};
    return wait_for_events({&descriptor, 1}, 0);
  }

 private:
  void write_bytes(std::string_view bytes) {
    run_write([&](auto on_end) { asio::async_write(stream_, asio::buffer(bytes), on_end); });
  }
  // After a failed write, Asio would wait for an event that a closed socket never has.
  void run_write(const auto& start_write) {
    if (std::exchange(has_failed_write_, true)) throw std::runtime_error("an earlier write has failed");
    run_operation(limits_.transfer_timeout, start_write);
    has_failed_write_ = false;
  }

  // Throws boost::system::system_error, which is a std::runtime_error.
  void run_operation(std::chrono::milliseconds timeout, const auto& start_operation) {
    ErrorCode result;
    start_operation([&result](ErrorCode error, auto... /*byte_count*/) { result = error; });
    context_.restart();
    context_.run_for(timeout);
    if (!context_.stopped()) {
      stream_.next_layer().close();
      context_.run();
      result = asio::error::timed_out;
    }
    if (result) throw boost::system::system_error(result);
  }

  const HttpsLimits limits_;
  asio::io_context context_;
  asio::ssl::context tls_context_;
  asio::ssl::stream<Tcp::socket> stream_{context_, tls_context_};
  bool has_header_ = false;
  ErrorCode handshake_result_;
  bool has_failed_write_ = false;
};

// A close with unread input would reset the connection, and the client could lose the response. Does not
// wait. Returns whether the client has closed.
bool discard_input(const FileDescriptor& socket) {
  constexpr std::size_t kMaxDiscardedBytes = 1 << 20;
  const ssize_t result = recv(socket.get(), nullptr, kMaxDiscardedBytes, MSG_DONTWAIT | MSG_TRUNC);
  return result == 0 || (result < 0 && errno != EAGAIN);
}

}  // namespace

class HttpsServer::Listener {
 public:
  Listener(const std::string& address, TlsFiles files, Handler handler, const HttpsLimits& limits)
      : address_(address),
        files_(std::move(files)),
        handler_(std::move(handler)),
        limits_(limits),
        listen_step_("listening at the API's address " + address),
        thread_(start_background_loop([this] { return poll_clients(); })) {}
  ~Listener() {
    is_stopping_ = true;
    thread_ = {};
    for (const Client& client : clients_) shutdown(client.socket.get(), SHUT_RDWR);
  }

 private:
  using TimePoint = std::chrono::steady_clock::time_point;
  enum class Phase : std::uint8_t { kHandshake, kClosing, kRequest, kFinished };
  // Only kRequest has a thread, so a client without a certificate takes none of the process's tasks.
  struct Client {
    FileDescriptor socket;
    std::unique_ptr<TlsConnection> connection;
    TimePoint deadline;  // Of the phases without a thread.
    std::atomic<Phase> phase = Phase::kHandshake;
    std::jthread thread;

    [[nodiscard]] bool is_polled() const { return phase < Phase::kRequest; }
  };

  void open_socket() {
    configure_thread("api", {});
    const auto [host, port] = parse_host_port(address_).value();
    const std::optional<Endpoint> endpoint =
        resolve_endpoint({std::string(host), port}, [this] { return is_stopping_.load(); });
    if (!endpoint) throw std::runtime_error("the host has no IPv4 address");
    FileDescriptor socket = create_bound_socket(SOCK_STREAM, *endpoint);
    check_system_call(listen(socket.get(), SOMAXCONN), "listen");
    socket_ = std::move(socket);
  }

  // Returns the delay of the next call.
  std::uint32_t poll_clients() {
    if (!socket_.is_open() && !listen_step_.run([this] { open_socket(); })) return kAcceptIntervalMs;
    std::vector<pollfd> descriptors = {{.fd = socket_.get(), .events = POLLIN}};
    for (const Client& client : clients_) {
      if (client.is_polled()) descriptors.push_back({.fd = client.socket.get(), .events = POLLIN});
    }
    wait_for_events(descriptors, convert_ms_to_ns(kAcceptIntervalMs));
    for (Client& client : clients_) {
      if (client.is_polled()) run_client_step(client, [&] { advance_client(client); });
    }
    clients_.remove_if([](const Client& client) { return client.phase == Phase::kFinished; });
    return descriptors[0].revents == 0 || accept_client() ? 0 : kAcceptIntervalMs;
  }

  bool accept_client() {
    FileDescriptor socket(accept4(socket_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!socket.is_open()) return false;
    if (std::cmp_greater_equal(std::ranges::count_if(clients_, &Client::is_polled),
                               limits_.max_handshake_count))
      clients_.erase(std::ranges::find_if(clients_, &Client::is_polled));
    Client& client = clients_.emplace_back();
    client.socket = std::move(socket);
    client.deadline = std::chrono::steady_clock::now() + limits_.handshake_timeout;
    run_client_step(client, [&] {
      client.connection = std::make_unique<TlsConnection>(client.socket, files_, limits_);
      client.connection->start_handshake();
      advance_client(client);
    });
    return true;
  }

  static void run_client_step(Client& client, const std::function<void()>& step) {
    try {
      return step();
    } catch (const InputError& error) {
      log_error("{}", error.what());
    } catch (const std::runtime_error& error) {
      if (client.phase == Phase::kHandshake) log_info("the API has refused a client: {}", error.what());
    }
    shutdown(client.socket.get(), SHUT_RDWR);
    client.phase = Phase::kFinished;
  }

  void advance_client(Client& client) {
    if (client.phase == Phase::kHandshake && client.connection->poll_operation()) {
      client.connection->authenticate_client();
      start_request(client);
    } else if (client.phase == Phase::kClosing && discard_input(client.socket)) {
      client.phase = Phase::kFinished;
    } else if (std::chrono::steady_clock::now() >= client.deadline) {
      throw std::runtime_error("timed out");
    }
  }

  void start_request(Client& client) {
    if (request_count_ >= limits_.max_request_count)
      return refuse_request(client,
                            fmt::format("the limit of {} requests is reached", limits_.max_request_count));
    ++request_count_;
    client.phase = Phase::kRequest;
    try {
      client.thread = std::jthread([this, &client] {
        run_client_step(client, [&] {
          const std::shared_ptr<void> count_guard(nullptr, [this](void* /*unused*/) { --request_count_; });
          if (client.connection->read_request()) handler_(*client.connection);
          end_request(client);
        });
      });
    } catch (const std::system_error&) {
      --request_count_;
      refuse_request(client, "the node cannot create a thread for the request");
    }
  }

  // The response fits the socket's empty send buffer, so its write does not wait for the client.
  void refuse_request(Client& client, const std::string& message) const {
    client.connection->write_error(http::status::service_unavailable, message);
    end_request(client);
  }

  void end_request(Client& client) const {
    client.connection->end_response();
    client.deadline = std::chrono::steady_clock::now() + limits_.transfer_timeout;
    client.phase = Phase::kClosing;
  }

  const std::string address_;
  const TlsFiles files_;
  const Handler handler_;
  const HttpsLimits limits_;
  std::atomic<std::size_t> request_count_ = 0;
  std::atomic<bool> is_stopping_ = false;

  // Owned by thread_.
  RetriedStep listen_step_;
  FileDescriptor socket_;
  std::list<Client> clients_;  // Oldest first.
  std::jthread thread_;
};

HttpsServer::HttpsServer(const std::string& address, const TlsFiles& files, Handler handler,
                         const HttpsLimits& limits)
    : listener_(std::make_unique<Listener>(address, files, std::move(handler), limits)) {}

HttpsServer::~HttpsServer() = default;

void check_tls_files(const TlsFiles& files) { load_tls_context(files); }

}  // namespace ftnat::api
