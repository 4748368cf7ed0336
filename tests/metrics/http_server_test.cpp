#include "metrics/http_server.h"

#include <gmock/gmock.h>

#include <future>
#include <thread>

#include "metrics/metrics.h"
#include "tests/base/free_port.h"

namespace ftnat::metrics {
namespace {

using namespace std::chrono_literals;
using testing::EndsWith;
using testing::StartsWith;

// No test waits for it unless it fails.
constexpr MonotonicNs kTestTimeoutNs = 30 * kSecondNs;

class HttpServerTest : public testing::Test {
 protected:
  void start_server(const HttpLimits& limits = {.connection_timeout = 1h, .handler_timeout = 1h}) {
    server_.emplace(
        to_string(address_),
        [](const std::string& path) { return HttpResponse{.status = 200, .body = path}; },
        HttpResponse{.status = 503}, limits);
  }

  // A blocking socket.
  [[nodiscard]] FileDescriptor connect_client() const {
    const sockaddr_in address = to_socket_address(get_listen_endpoint(address_));
    for (int attempt = 0; attempt < 3000; ++attempt, std::this_thread::sleep_for(10ms)) {
      FileDescriptor client(socket(AF_INET, SOCK_STREAM, 0));
      if (connect(client.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0)
        return client;
    }
    throw std::runtime_error("the server does not listen");
  }

  static bool send_text(const FileDescriptor& client, std::string_view text) {
    return send(client.get(), text.data(), text.size(), MSG_NOSIGNAL) > 0;
  }

  // Empty if the server does not close the connection.
  static std::optional<std::string> receive_until_closed(const FileDescriptor& client) {
    std::string text;
    std::array<pollfd, 1> descriptors{{{client.get(), POLLIN}}};
    while (wait_for_events(descriptors, kTestTimeoutNs)) {
      std::array<char, 4096> buffer;
      const ssize_t byte_count = recv(client.get(), buffer.data(), buffer.size(), 0);
      if (byte_count <= 0) return text;
      text.append(buffer.data(), byte_count);
    }
    return std::nullopt;
  }

  [[nodiscard]] std::string send_request(const std::string& method_and_target) const {
    const FileDescriptor client = connect_client();
    send_text(client, method_and_target + " HTTP/1.1\r\n\r\n");
    return receive_until_closed(client).value_or("no response");
  }

  const HostPort address_ = find_free_address();
  std::optional<HttpServer> server_;
};

TEST_F(HttpServerTest, AnswersOnlyGetAndHead) {
  start_server();
  EXPECT_THAT(send_request("GET /path?query"), AllOf(StartsWith("HTTP/1.1 200"), EndsWith("\r\n\r\n/path")));
  EXPECT_THAT(send_request("HEAD /path"), AllOf(StartsWith("HTTP/1.1 200"), EndsWith("Length: 5\r\n\r\n")));
  EXPECT_THAT(send_request("POST /path"), StartsWith("HTTP/1.1 405"));
  EXPECT_THAT(send_request("GET"), StartsWith("HTTP/1.1 400"));
}

TEST_F(HttpServerTest, MetricsServerStopsReadingALongRequest) {
  const MetricsServer server(to_string(address_), [] { return NodeStatus(); });
  for (const std::string& line : {std::string(4096, 'a'), "a: " + std::string(4091, 'a') + "\r\n"}) {
    const FileDescriptor client = connect_client();
    send_text(client, line.back() == 'a' ? "GET /" : "GET / HTTP/1.1\r\n");
    constexpr int kMaxLineCount = 32768;  // 128 MiB, which exceeds the kernel's socket buffers.
    int line_count = 0;
    while (line_count < kMaxLineCount && send_text(client, line)) ++line_count;
    EXPECT_LT(line_count, kMaxLineCount);
  }
}

TEST_F(HttpServerTest, NewConnectionReplacesTheOldestIdleOne) {
  start_server({.max_connection_count = 4, .connection_timeout = 1h, .handler_timeout = 1h});
  std::array<FileDescriptor, 10> clients;
  for (FileDescriptor& client : clients) client = connect_client();
  EXPECT_THAT(send_request("GET /"), StartsWith("HTTP/1.1 200"));
  for (std::size_t index = 0; index < 7; ++index)
    ASSERT_EQ(receive_until_closed(clients[index]), "") << index;
  send_text(clients[7], "GET / HTTP/1.0\r\n\r\n");
  EXPECT_THAT(receive_until_closed(clients[7]), Optional(StartsWith("HTTP/1.1 200")));
}

TEST_F(HttpServerTest, ARequestIsNotReplacedWhileItsHandlerRuns) {
  std::promise<void> call_start;
  std::promise<void> call_end;
  const auto handle_request = [&](const std::string& path) {
    if (path == "/slow") call_start.set_value(), call_end.get_future().wait();
    return HttpResponse{.status = 200};
  };
  const HttpServer server(to_string(address_), handle_request, {.status = 503},
                          {.max_connection_count = 1, .connection_timeout = 1h, .handler_timeout = 1h});
  const FileDescriptor first_client = connect_client();
  send_text(first_client, "GET /slow HTTP/1.0\r\n\r\n");
  call_start.get_future().wait();
  const FileDescriptor second_client = connect_client();
  send_text(second_client, "POST / HTTP/1.0\r\n\r\n");
  std::array<pollfd, 1> descriptors{{{second_client.get(), POLLIN}}};
  wait_for_events(descriptors, 200 * kMillisecondNs);  // The server may accept it only later.
  call_end.set_value();
  EXPECT_THAT(receive_until_closed(first_client), Optional(StartsWith("HTTP/1.1 200")));
  EXPECT_THAT(receive_until_closed(second_client), Optional(StartsWith("HTTP/1.1 405")));
}

TEST_F(HttpServerTest, TimeoutCoversTheWholeRequest) {
  start_server({.connection_timeout = 100ms});
  const FileDescriptor client = connect_client();
  send_text(client, "GET /");
  constexpr int kMaxByteCount = 3000;
  int byte_count = 0;
  for (; byte_count < kMaxByteCount && send_text(client, "a"); ++byte_count)
    std::this_thread::sleep_for(10ms);
  EXPECT_LT(byte_count, kMaxByteCount);
}

TEST_F(HttpServerTest, DestructorWaitsForNoClient) {
  start_server();
  const FileDescriptor client = connect_client();
  send_text(client, "GET /");
  ASSERT_THAT(send_request("GET /"), StartsWith("HTTP/1.1 200"));
  server_.reset();
  EXPECT_EQ(receive_until_closed(client), "");
}

TEST_F(HttpServerTest, HealthIsUnavailableWhileTheStatusBlocks) {
  std::promise<NodeStatus> status;
  const MetricsServer server(to_string(address_),
                             [future = status.get_future().share()] { return future.get(); });
  EXPECT_THAT(send_request("GET /health"), StartsWith("HTTP/1.1 503"));
  status.set_value({});
}

}  // namespace
}  // namespace ftnat::metrics
