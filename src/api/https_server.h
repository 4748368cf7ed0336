// An HTTPS server that requires a client certificate. Each connection has one request, and gets a thread
// for it once the client is authenticated.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>

namespace ftnat::api {

struct TlsFiles {
  std::filesystem::path client_ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
};

struct HttpsLimits {
  std::size_t max_body_bytes = 0;
  // The connections without a thread. A further one replaces the oldest.
  std::size_t max_handshake_count = 64;
  std::size_t max_request_count = 32;  // A further one gets the status 503.
  std::chrono::milliseconds handshake_timeout{10'000};
  std::chrono::milliseconds transfer_timeout{30'000};  // For the request, and for each part of the response.
};

// One request and its response.
class HttpsExchange {
 public:
  virtual ~HttpsExchange() = default;

  // Sends a part of a JSON body. Only the first call's status counts. Throws std::runtime_error if the client
  // is gone or too slow.
  virtual void write_response(unsigned status, std::string_view body_part) = 0;
  [[nodiscard]] virtual bool is_disconnected() = 0;

  std::string method;
  std::string target;
  std::string content_type;
  std::string body;
  std::string client_name;  // The subject of its certificate.
};

class HttpsServer {
 public:
  using Handler = std::function<void(HttpsExchange&)>;

  // `address` is "host:port". While it is unavailable, the server logs that and keeps trying. Each connection
  // reads the files again, so they can be replaced at any time.
  HttpsServer(const std::string& address, const TlsFiles& files, Handler handler, const HttpsLimits& limits);
  // Disconnects the clients and waits for their handlers.
  ~HttpsServer();

 private:
  class Listener;
  std::unique_ptr<Listener> listener_;
};

// Throws InputError, which names the file, unless a server could use them.
void check_tls_files(const TlsFiles& files);

}  // namespace ftnat::api
