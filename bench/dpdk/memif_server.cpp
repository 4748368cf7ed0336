#include "bench/dpdk/memif_server.h"

#include <sys/un.h>

#include "base/errors.h"
#include "base/logging.h"
#include "base/socket.h"

namespace ftnat::bench {
namespace {

// Returns false if the thread is asked to stop first.
bool wait_until_readable(const FileDescriptor& socket, const std::stop_token& stop) {
  pollfd entry{socket.get(), POLLIN, 0};
  while (!stop.stop_requested()) {
    if (wait_for_events({&entry, 1}, 50 * kMillisecondNs)) return true;
  }
  return false;
}

// A client that has gone shows in the next receive_memif_message().
void send_memif_message(const FileDescriptor& socket, memif::MessageType type, Bytes body = {}) {
  memif::Message message{type};
  std::ranges::copy(body, message.body.begin());
  ::send(socket.get(), &message, sizeof message, MSG_NOSIGNAL);
}

// Returns false at the end of the connection.
bool receive_memif_message(const FileDescriptor& socket, memif::Message& message, FileDescriptor& file) {
  iovec buffer{&message, sizeof message};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{
      .msg_iov = &buffer, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
  if (::recvmsg(socket.get(), &header, MSG_CMSG_CLOEXEC) != sizeof message) return false;
  const cmsghdr* rights = CMSG_FIRSTHDR(&header);
  const bool has_file = rights != nullptr && rights->cmsg_type == SCM_RIGHTS;
  file = FileDescriptor(has_file ? load_unaligned<int>(CMSG_DATA(rights)) : -1);
  return true;
}

}  // namespace

MemifServer::MemifServer(const std::filesystem::path& socket_path, std::size_t queue_count,
                         DeviceLocks& locks)
    : queue_count_(queue_count),
      locks_(locks),
      listener_(check_system_call(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0), "socket")) {
  sockaddr_un address{.sun_family = AF_UNIX};
  socket_path.string().copy(address.sun_path, sizeof address.sun_path - 1);
  check_system_call(::bind(listener_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
                    "binding " + socket_path.string());
  check_system_call(::listen(listener_.get(), 1), "listen");
  thread_ = std::jthread([this](const std::stop_token& stop) { serve_clients(stop); });
}

void MemifServer::serve_clients(const std::stop_token& stop) {
  while (wait_until_readable(listener_, stop)) {
    const FileDescriptor socket(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (!socket.is_open()) continue;
    has_client_ = true;
    std::optional<MemifConnection> connection(std::in_place, queue_count_);
    try {
      serve_client(socket, *connection, stop);
    } catch (const std::runtime_error& error) {
      log_warning("the switch refuses a memif client: {}", error.what());
    }
    connection_ = nullptr;
    locks_.wait_for_calls();
    connection.reset();
    has_client_ = false;
  }
}

void MemifServer::serve_client(const FileDescriptor& socket, MemifConnection& connection,
                               const std::stop_token& stop) {
  using memif::MessageType;
  constexpr std::uint16_t kMaxRegionIndex = 255;
  constexpr std::uint8_t kMaxRingSizeShift = 14;
  const auto max_ring_index = static_cast<std::uint16_t>(queue_count_ - 1);
  const memif::Hello hello{{"ftnat-bench"}, memif::kVersion, memif::kVersion,  kMaxRegionIndex,
                           max_ring_index,  max_ring_index,  kMaxRingSizeShift};
  send_memif_message(socket, MessageType::kHello, get_object_bytes(hello));
  memif::Message message;
  FileDescriptor file;
  // A connected client sends nothing but its disconnection.
  while (wait_until_readable(socket, stop) && receive_memif_message(socket, message, file) &&
         connection_ == nullptr) {
    if (message.type == MessageType::kAddRegion) {
      connection.add_region(load_unaligned<memif::AddRegion>(message.body.data()), file);
    } else if (message.type == MessageType::kAddRing) {
      connection.add_ring(load_unaligned<memif::AddRing>(message.body.data()));
    } else if (message.type == MessageType::kConnect) {
      connection.check_rings();
      connection_ = &connection;
    } else if (message.type != MessageType::kInit) {
      return;
    }
    send_memif_message(socket,
                       connection_ == nullptr ? MessageType::kAcknowledgment : MessageType::kConnected);
  }
}

void MemifServer::transmit(std::span<Burst> bursts) {
  if (MemifConnection* connection = connection_) connection->transmit(bursts);
}

void MemifServer::receive(std::size_t first_queue_index, std::size_t queue_count, std::size_t max_count,
                          ReceivedCopies& copies) {
  if (MemifConnection* connection = connection_)
    connection->receive(first_queue_index, queue_count, max_count, copies);
}

}  // namespace ftnat::bench
