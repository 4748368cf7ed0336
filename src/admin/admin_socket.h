// The transport of the admin protocol: JSON lines over a Unix stream socket. A request is one line. The reply
// is any number of lines, of which only the last has "ok": true or "error": "text".
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <optional>

#include "base/file_descriptor.h"

namespace ftnat::admin {

// Receives each reply line but the last, as JSON text: building and parsing values would dominate a long
// listing.
using AdminLineSink = std::function<void(std::string_view line)>;

std::string format_admin_line(const nlohmann::json& value);
// Throws std::runtime_error if the line is not a JSON object.
nlohmann::json parse_admin_line(std::string_view line);

// Every function throws std::system_error, with ETIMEDOUT if the peer makes no progress for timeout_ms.
class AdminConnection {
 public:
  AdminConnection(FileDescriptor socket, std::uint32_t timeout_ms);
  static AdminConnection connect(const std::filesystem::path& path, std::uint32_t timeout_ms);

  // Buffers the line until flush(), or until enough lines have accumulated.
  void write_line(std::string_view line);
  void flush();
  // Throws std::runtime_error if the line is longer than max_bytes or takes longer than timeout_ms. The
  // result is valid until the next call.
  std::string_view read_line(std::size_t max_bytes);
  // Makes blocked and future calls fail. Any thread may call it.
  void shut_down() const;
  // Whether the other end has closed it, or shut_down() was called.
  [[nodiscard]] bool is_closed() const;

 private:
  FileDescriptor socket_;
  std::uint32_t timeout_ms_;
  std::string input_;
  std::size_t input_offset_ = 0;
  std::string output_;
};

// Listens with mode 0660. Replaces a socket file that no process listens on.
FileDescriptor listen_on_admin_socket(const std::filesystem::path& path);

// A path with this prefix names an abstract socket, through which a fleet's agent reaches its node without a
// disk. It has no file mode, so both ends check has_same_user().
constexpr std::string_view kAgentSocketPrefix = "@ftnat-agent-";
inline bool is_agent_socket(const std::filesystem::path& path) {
  return path.native().starts_with(kAgentSocketPrefix);
}
// Whether the peer of the connected `socket` has this process's effective user ID.
bool has_same_user(const FileDescriptor& socket);

}  // namespace ftnat::admin
