#include "admin/admin_server.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>

#include "base/errors.h"
#include "base/threads.h"

namespace ftnat::admin {
namespace {

constexpr int kFileCheckIntervalMs = 1000;

void send_last_line(AdminConnection& connection, const nlohmann::json& line) {
  try {
    connection.write_line(format_admin_line(line));
    connection.flush();
  } catch (const std::system_error&) {
    // The client is gone, so there is nobody to tell.
  }
  connection.shut_down();
}

}  // namespace

AdminServer::AdminServer(std::filesystem::path path, AdminHandler handler, std::uint32_t client_timeout_ms)
    : path_(std::move(path)),
      handler_(std::move(handler)),
      client_timeout_ms_(client_timeout_ms),
      listener_(listen_on_admin_socket(path_)),
      accept_thread_([this](const std::stop_token& stop_token) { accept_clients(stop_token); }) {}

AdminServer::~AdminServer() {
  accept_thread_.request_stop();
  std::unique_lock lock(listener_mutex_);
  if (!is_agent_socket(path_)) unlink(path_.c_str());
  shutdown(listener_.get(), SHUT_RDWR);
  lock.unlock();
  accept_thread_.join();
  for (const auto& client : clients_) client->connection.shut_down();
}

void AdminServer::restore_socket_file(const std::stop_token& stop_token) try {
  const std::scoped_lock lock(listener_mutex_);
  if (!stop_token.stop_requested() && !is_agent_socket(path_) && !std::filesystem::exists(path_))
    listener_ = listen_on_admin_socket(path_);
} catch (const std::system_error&) {
  // The disk is not writable yet, which the status reports.
}

void AdminServer::accept_clients(const std::stop_token& stop_token) {
  configure_thread("admin", {});
  while (!stop_token.stop_requested()) {
    if (pollfd entry{listener_.get(), POLLIN, 0}; poll(&entry, 1, kFileCheckIntervalMs) <= 0) {
      restore_socket_file(stop_token);
      continue;
    }
    FileDescriptor socket(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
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
    client.thread = std::jthread([this, &client] {
      serve_client(client.connection);
      client.is_finished = true;
    });
  }
}

void AdminServer::serve_client(AdminConnection& connection) const {
  const auto read_request = [&] { return parse_admin_line(connection.read_line(kMaxAdminRequestBytes)); };
  const auto write_line = [&](std::string_view line) { connection.write_line(line); };
  send_last_line(connection, answer_admin_request(read_request, handler_, write_line));
}

nlohmann::json answer_admin_request(const std::function<nlohmann::json()>& read_request,
                                    const AdminHandler& handler, const AdminLineSink& write_line) {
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
  } catch (const std::exception& error) {
    last_line = {{"error", error.what()}};
  }
  return last_line;
}

}  // namespace ftnat::admin
