#include "admin/admin_client.h"

#include "base/errors.h"

namespace ftnat::admin {

nlohmann::json send_admin_request(const std::filesystem::path& socket_path, const nlohmann::json& request,
                                  std::uint32_t timeout_ms, const AdminLineSink& handle_line) {
  constexpr std::size_t kMaxReplyLineBytes = std::size_t{64} << 20;
  AdminConnection connection = AdminConnection::connect(socket_path, timeout_ms);
  try {
    connection.write_line(format_admin_line(request));
    connection.flush();
  } catch (const std::system_error& error) {
    // A server that refuses the request closes the socket after it has written the reason.
    if (error.code() != std::errc::broken_pipe && error.code() != std::errc::connection_reset) throw;
  }
  return read_admin_reply([&] { return connection.read_line(kMaxReplyLineBytes); }, handle_line);
}

nlohmann::json read_admin_reply(const std::function<std::string_view()>& read_line,
                                const AdminLineSink& handle_line) {
  while (true) {
    const std::string_view text = read_line();
    if (text.find(R"("ok")") != std::string_view::npos || text.find(R"("error")") != std::string_view::npos) {
      nlohmann::json line = parse_admin_line(text);
      if (line.contains("is_input_error")) throw InputError(line.value("error", ""));
      if (line.contains("needs_primary")) throw NotPrimaryError(line.value("error", ""));
      if (line.contains("error")) throw std::runtime_error(line["error"].get<std::string>());
      if (line.erase("ok") != 0) return line;
    }
    if (handle_line) handle_line(text);
  }
}

metrics::NodeStatus get_node_status(const std::filesystem::path& socket_path, std::uint32_t timeout_ms) {
  return send_admin_request(socket_path, {{"command", "status"}}, timeout_ms).get<metrics::NodeStatus>();
}

std::optional<metrics::NodeStatus> try_get_node_status(const std::filesystem::path& socket_path,
                                                       std::uint32_t timeout_ms) {
  try {
    return get_node_status(socket_path, timeout_ms);
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

}  // namespace ftnat::admin
