#include "admin/admin_socket.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include "base/clock.h"
#include "base/errors.h"

namespace ftnat::admin {
namespace {

constexpr std::size_t kBufferBytes = 65536;
constexpr int kMaxJsonDepth = 16;
constexpr int kListenBacklog = 64;

FileDescriptor create_socket() {
  return FileDescriptor(check_system_call(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
}

ssize_t check_socket_call(ssize_t result, const std::string& operation) {
  if (result < 0 && errno == EAGAIN) errno = ETIMEDOUT;
  return check_system_call(result, operation);
}

// Calls bind() or connect() with the abstract address of `name`.
template <class SystemCall>
void call_with_abstract_address(SystemCall system_call, const FileDescriptor& socket, const std::string& name,
                                const std::string& operation) {
  sockaddr_un address{.sun_family = AF_UNIX};
  name.copy(address.sun_path + 1, sizeof address.sun_path - 1);
  const auto* generic_address = reinterpret_cast<const sockaddr*>(&address);
  check_socket_call(TEMP_FAILURE_RETRY(system_call(socket.get(), generic_address, sizeof address)),
                    operation);
}

// Calls bind() or connect(). sun_path holds 107 bytes, so the address names the directory by a descriptor.
template <class SystemCall>
void call_with_address(SystemCall system_call, const FileDescriptor& socket,
                       const std::filesystem::path& path, const std::string& operation) {
  const std::filesystem::path directory_path = std::filesystem::absolute(path).parent_path();
  const FileDescriptor directory(
      check_system_call(open(directory_path.c_str(), O_PATH | O_CLOEXEC), operation));
  const std::string short_path =
      fmt::format("/proc/self/fd/{}/{}", directory.get(), path.filename().string());
  sockaddr_un address{.sun_family = AF_UNIX};
  if (short_path.size() >= sizeof address.sun_path) {
    throw std::system_error(ENAMETOOLONG, std::generic_category(), operation);
  }
  short_path.copy(address.sun_path, short_path.size());
  const auto* generic_address = reinterpret_cast<const sockaddr*>(&address);
  check_socket_call(TEMP_FAILURE_RETRY(system_call(socket.get(), generic_address, sizeof address)),
                    operation);
}

bool exceeds_depth(const nlohmann::json& value, int max_depth) {
  return max_depth < 0 ||
         (value.is_structured() && std::any_of(value.begin(), value.end(), [&](const auto& element) {
            return exceeds_depth(element, max_depth - 1);
          }));
}

}  // namespace

std::string format_admin_line(const nlohmann::json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

nlohmann::json parse_admin_line(std::string_view line) {
  nlohmann::json value = nlohmann::json::parse(line, nullptr, false);
  // Parsing and destroying a JSON value do not recurse, but copying and printing do. The parser's callback
  // could check the depth too, but takes quadratic time.
  if (exceeds_depth(value, kMaxJsonDepth)) throw std::runtime_error("a line is nested too deeply");
  if (!value.is_object()) throw std::runtime_error("a line is not a JSON object");
  return value;
}

AdminConnection::AdminConnection(FileDescriptor socket, std::uint32_t timeout_ms)
    : socket_(std::move(socket)), timeout_ms_(timeout_ms) {
  const timeval timeout{.tv_sec = timeout_ms / 1000, .tv_usec = timeout_ms % 1000 * 1000};
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO}) {
    check_system_call(setsockopt(socket_.get(), SOL_SOCKET, option, &timeout, sizeof timeout), "setsockopt");
  }
}

AdminConnection AdminConnection::connect(const std::filesystem::path& path, std::uint32_t timeout_ms) {
  AdminConnection connection(create_socket(), timeout_ms);
  const std::string operation = "cannot connect to " + path.string();
  if (is_agent_socket(path)) {
    call_with_abstract_address(::connect, connection.socket_, path, operation);
    if (!has_same_user(connection.socket_))
      throw std::system_error(EACCES, std::generic_category(), operation);
  } else {
    call_with_address(::connect, connection.socket_, path, operation);
  }
  return connection;
}

void AdminConnection::write_line(std::string_view line) {
  output_ += line;
  output_ += '\n';
  if (output_.size() >= kBufferBytes) flush();
}

void AdminConnection::flush() {
  const std::string output = std::exchange(output_, {});
  for (std::string_view rest = output; !rest.empty();) {
    const ssize_t length = TEMP_FAILURE_RETRY(send(socket_.get(), rest.data(), rest.size(), MSG_NOSIGNAL));
    rest.remove_prefix(check_socket_call(length, "cannot write to the admin socket"));
  }
}

std::string_view AdminConnection::read_line(std::size_t max_bytes) {
  const MonotonicNs deadline_ns = get_monotonic_ns() + convert_ms_to_ns(timeout_ms_);
  std::size_t end = input_.find('\n', input_offset_);
  while (end == std::string::npos && input_.size() - input_offset_ <= max_bytes) {
    if (get_monotonic_ns() > deadline_ns) throw std::runtime_error("a line on the admin socket timed out");
    input_.erase(0, std::exchange(input_offset_, 0));
    std::array<char, kBufferBytes> buffer;
    const ssize_t length = TEMP_FAILURE_RETRY(recv(socket_.get(), buffer.data(), buffer.size(), 0));
    if (check_socket_call(length, "cannot read from the admin socket") == 0) {
      throw std::runtime_error("the admin socket was closed before the end of the message");
    }
    input_.append(buffer.data(), length);
    end = input_.find('\n', input_.size() - length);
  }
  if (end == std::string::npos || end - input_offset_ > max_bytes) {
    throw std::runtime_error(fmt::format("a line is longer than the limit of {} bytes", max_bytes));
  }
  const std::string_view text(input_.data() + input_offset_, input_.data() + end);
  input_offset_ = end + 1;
  return text;
}

bool AdminConnection::is_closed() const {
  pollfd descriptor{.fd = socket_.get()};
  return poll(&descriptor, 1, 0) > 0;
}

void AdminConnection::shut_down() const { shutdown(socket_.get(), SHUT_RDWR); }

bool has_same_user(const FileDescriptor& socket) {
  ucred credentials{};
  socklen_t size = sizeof credentials;
  return getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &size) == 0 &&
         credentials.uid == geteuid();
}

FileDescriptor listen_on_admin_socket(const std::filesystem::path& path) {
  if (is_agent_socket(path)) {
    FileDescriptor socket = create_socket();
    call_with_abstract_address(::bind, socket, path, "cannot listen on " + path.string());
    check_system_call(listen(socket.get(), kListenBacklog), "listen");
    return socket;
  }
  std::filesystem::create_directories(std::filesystem::absolute(path).parent_path());
  if (std::filesystem::is_socket(path)) {
    try {
      AdminConnection::connect(path, 1000);
    } catch (const std::system_error& error) {
      if (error.code() == std::errc::connection_refused) std::filesystem::remove(path);
    }
  }
  FileDescriptor socket = create_socket();
  const std::string operation = "cannot listen on " + path.string();
  call_with_address(::bind, socket, path, operation);
  // No client can connect before listen().
  check_system_call(chmod(path.c_str(), 0660), operation);
  check_system_call(listen(socket.get(), kListenBacklog), operation);
  return socket;
}

}  // namespace ftnat::admin
