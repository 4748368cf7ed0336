#pragma once

#include <atomic>
#include <list>
#include <thread>

#include "admin/admin_socket.h"
#include "base/background_loop.h"

namespace ftnat::admin {

// The request has not run, and may be repeated. For example, no primary has answered.
class UnavailableError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

constexpr std::size_t kMaxAdminClientCount = 32;
constexpr std::size_t kMaxAdminRequestBytes = std::size_t{8} << 20;  // A fleet's agent sends a member's file.

// Returns the reply's last line (an object or null), to which the server adds "ok". An exception becomes the
// reply's "error". request["command"] is a string. write_line blocks while the client is slow, and throws if
// it is gone. Several calls may run at once.
using AdminHandler =
    std::function<nlohmann::json(const nlohmann::json& request, const AdminLineSink& write_line)>;

// Calls `handler` with read_request(), and returns the reply's last line, which has "ok" or "error".
nlohmann::json answer_admin_request(const std::function<nlohmann::json()>& read_request,
                                    const AdminHandler& handler, const AdminLineSink& write_line,
                                    const std::function<bool()>& is_disconnected = {});

// While it exists, has_client_disconnected() on this thread is also true whenever is_disconnected() is.
class DisconnectionScope {
 public:
  explicit DisconnectionScope(std::function<bool()> is_disconnected);
  DisconnectionScope(const DisconnectionScope&) = delete;
  DisconnectionScope& operator=(const DisconnectionScope&) = delete;
  ~DisconnectionScope();
};

// For a handler: whether its client is gone, or its node stops. Every wait of a request must end then.
bool has_client_disconnected();

// Serves each client on its own thread, which inherits the constructing thread's CPU affinity. Creates the
// socket file again if it disappears, as with a replaced disk.
class AdminServer {
 public:
  // A client is disconnected once it has made no progress for client_timeout_ms.
  AdminServer(std::filesystem::path path, AdminHandler handler, std::uint32_t client_timeout_ms = 30'000);
  // Also removes the socket file, which waits for a hanging disk.
  ~AdminServer();
  // Disconnects the clients and waits for their handlers.
  void stop_serving();

 private:
  struct Client {
    AdminConnection connection;
    std::atomic<bool> is_finished{false};
    std::jthread thread;
  };

  void accept_clients(const std::stop_token& stop_token);
  void restore_socket_file();
  void serve_client(AdminConnection& connection) const;

  std::filesystem::path path_;
  AdminHandler handler_;
  std::uint32_t client_timeout_ms_;
  SharedValue<std::shared_ptr<FileDescriptor>> listener_;
  std::pair<dev_t, ino_t> file_identity_;       // Of the socket file that listener_ is bound to.
  std::list<std::unique_ptr<Client>> clients_;  // Owned by the accepting thread.
  std::jthread accept_thread_;
  std::jthread file_thread_;
};

}  // namespace ftnat::admin
