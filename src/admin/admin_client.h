#pragma once

#include "admin/admin_socket.h"
#include "metrics/node_status.h"

namespace ftnat::admin {

constexpr std::uint32_t kDefaultAdminTimeoutMs = 2000;

// Sends a request such as {"command": "status"} and returns the reply's last line, without its "ok". Throws
// std::runtime_error if the node is unreachable, is silent for timeout_ms, or replies with an error; an
// InputError or a NotPrimaryError keeps its type.
nlohmann::json send_admin_request(const std::filesystem::path& socket_path, const nlohmann::json& request,
                                  std::uint32_t timeout_ms = kDefaultAdminTimeoutMs,
                                  const AdminLineSink& handle_line = {});
// The second half of send_admin_request(), for any transport.
nlohmann::json read_admin_reply(const std::function<std::string_view()>& read_line,
                                const AdminLineSink& handle_line);

// The reply to `status`. Throws like send_admin_request().
metrics::NodeStatus get_node_status(const std::filesystem::path& socket_path,
                                    std::uint32_t timeout_ms = kDefaultAdminTimeoutMs);
// The same, or nothing if the node does not answer.
std::optional<metrics::NodeStatus> try_get_node_status(const std::filesystem::path& socket_path,
                                                       std::uint32_t timeout_ms = kDefaultAdminTimeoutMs);

}  // namespace ftnat::admin
