#include "admin/admin_server.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include "base/errors.h"
#include "base/threads.h"

namespace ftnat::admin {
namespace {

constexpr std::uint32_t kFileCheckIntervalMs = 1000;

thread_local std::vector<std::function<bool()>> disconnection_checks;

void send_last_line(AdminConnection& connection, const nlohmann::json& line) {
  try {
    connection.write_line(format_admin_line(line));
    connection.flush();
  } catch (const std::system_error&) {
    // The client is gone, so there is nobody to tell.
  }
  connection.shut_down();
}

// Zeros if the file is missing.
std::pair<dev_t, ino_t> read_file_identity(const std::filesystem::path& path) {
  struct stat status {};
  stat(path.c_str(), &status);
  return {status.st_dev, status.st_ino};
}

}  // namespace

DisconnectionScope::DisconnectionScope(std::function<bool()> is_disconnected) {
  disconnection_checks.push_back(std::move(is_disconnected));
}

DisconnectionScope::~DisconnectionScope() { disconnection_checks.pop_back(); }

bool has_client_disconnected() {
  return std::ranges::any_of(disconnection_checks, [](const auto& check) { return check && check(); });
}

AdminServer::AdminServer(std::filesystem::path path, AdminHandler handler, std::uint32_t client_timeout_ms)
    : path_(std::move(path)),
      handler_(std::move(handler)),
      client_timeout_ms_(client_timeout_ms),
      listener_(std::make_shared<FileDescriptor>(listen_on_admin_socket(path_))),
      file_identity_(read_file_identity(is_agent_socket(path_) ? "" : path_)),
      accept_thread_([this](const std::stop_token& stop_token) { accept_clients(stop_token); }) {
  if (!is_agent_socket(path_))
    file_thread_ = start_background_loop(kFileCheckIntervalMs, [this] { restore_socket_file(); });
}

AdminServer::~AdminServer() {
  stop_serving();
  file_thread_ = {};
  if (!is_agent_socket(path_)) unlink(path_.c_str());
}

void AdminServer::stop_serving() {
  if (!accept_thread_.request_stop()) return;
  file_thread_.request_stop();
  shutdown(listener_.get()->get(), SHUT_RDWR);
  accept_thread_.join();
  for (const auto& client : clients_) client->connection.shut_down();
  clients_.clear();
}

void AdminServer::restore_socket_file() try {
  if (file_identity_.second != 0 && read_file_identity(path_) == file_identity_) return;
  const std::shared_ptr<FileDescriptor> previous = listener_.get();
  listener_.set(std::make_shared<FileDescriptor>(listen_on_admin_socket(path_)));
  file_identity_ = read_file_identity(path_);
  shutdown(previous->get(), SHUT_RDWR);
} catch (const std::system_error&) {
  // The disk is not writable yet, which the status reports.
}

void AdminServer::accept_clients(const std::stop_token& stop_token) {
  configure_thread("admin", {});
  while (!stop_token.stop_requested()) {
    const std::shared_ptr<FileDescriptor> listener = listener_.get();
    if (stop_token.stop_requested()) return;  // stop_serving() may have shut down only an earlier one.
    FileDescriptor socket(accept4(listener->get(), nullptr, nullptr, SOCK_CLOEXEC));
    clients_.remove_if([](const auto& client) { return client->is_finished.load(); });
    if (!socket.is_open()) {
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
      continue;
    }
    if (is_agent_socket(path_) && !has_same_user(socket)) continue;
    AdminConnection connection(std::move(socket), client_timeout_ms_);
    if (clients_.size() >= kMaxAdminClientCount) {
      const std::string error = fmt::format("the limit of {} admin clients is reached", kMaxAdminClientCount);
      send_last_line(connection, {{"error", error}});
      continue;
    }
    Client& client = *clients_.emplace_back(new Client{std::move(connection)});
    try {
      client.thread = std::jthread([this, &client] {
        serve_client(client.connection);
        client.is_finished = true;
      });
    } catch (const std::system_error&) {
      send_last_line(client.connection, {{"error", "the node cannot create a thread for the request"}});
      clients_.pop_back();
    }
  }
}

void AdminServer::serve_client(AdminConnection& connection) const {
  const auto read_request = [&] { return parse_admin_line(connection.read_line(kMaxAdminRequestBytes)); };
  const auto write_line = [&](std::string_view line) { connection.write_line(line); };
  send_last_line(connection, answer_admin_request(read_request, handler_, write_line,
                                                  [&] { return connection.is_closed(); }));
}

nlohmann::json answer_admin_request(const std::function<nlohmann::json()>& read_request,
                                    const AdminHandler& handler, const AdminLineSink& write_line,
                                    const std::function<bool()>& is_disconnected) {
  const DisconnectionScope scope(is_disconnected);
  nlohmann::json last_line;
  try {
    const nlohmann::json request = read_request();
    if (!request.contains("command") || !request["command"].is_string()) {
      throw std::runtime_error(R"(the request has no string "command")");
    }
    last_line = handler(request, write_line);
    last_line["ok"] = true;
  } catch (const InputError& error) {
    last_line = {{"error", error.what()}, {"is_input_error", true}};
  } catch (const NotPrimaryError& error) {
    last_line = {{"error", error.what()}, {"needs_primary", true}};
  } catch (const UnavailableError& error) {
    last_line = {{"error", error.what()}, {"is_unavailable", true}};
  } catch (const std::exception& error) {
    last_line = {{"error", error.what()}};
  }
  return last_line;
}

}  // namespace ftnat::admin
