#include "node/socket_lock.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include "admin/admin_socket.h"

namespace ftnat::node {
namespace {

constexpr MonotonicNs kHolderProbeIntervalNs = 50 * kMillisecondNs;

// Not open after an error.
FileDescriptor create_lock_socket() {
  return FileDescriptor(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

}  // namespace

SocketLock::SocketLock(std::string_view name) {
  constexpr std::size_t kMaxNameBytes = 96;
  fmt::format_to(address_.sun_path + 1, "ftnat-lock:{}",
                 name.substr(name.size() - std::min(name.size(), kMaxNameBytes)));
}

bool SocketLock::try_lock(MonotonicNs now_ns) {
  const bool is_holder = listener_.is_open() || try_listen();
  if (!last_answer_ns_) last_answer_ns_ = now_ns;
  if (now_ns >= next_probe_ns_) {
    next_probe_ns_ = now_ns + kHolderProbeIntervalNs;
    if (is_holder) answer_probes();
    if (!is_holder && probe_holder()) last_answer_ns_ = now_ns;
  }
  return is_holder || now_ns - *last_answer_ns_ >= kHolderTimeoutNs;
}

void SocketLock::unlock() {
  listener_ = {};
  probe_ = {};
  last_answer_ns_.reset();
}

bool SocketLock::try_listen() {
  FileDescriptor socket = create_lock_socket();
  if (bind(socket.get(), get_address(), sizeof address_) != 0 || listen(socket.get(), SOMAXCONN) != 0)
    return false;
  listener_ = std::move(socket);
  return true;
}

void SocketLock::answer_probes() const {
  for (int count = 0; count < SOMAXCONN; ++count) {
    if (!FileDescriptor(accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC)).is_open()) return;
  }
}

bool SocketLock::probe_holder() {
  std::uint8_t byte = 0;
  if (probe_.is_open() && recv(probe_.get(), &byte, sizeof byte, 0) < 0 && errno == EAGAIN) return false;
  const bool has_answer = probe_.is_open();
  probe_ = create_lock_socket();
  if (connect(probe_.get(), get_address(), sizeof address_) != 0 || !admin::has_same_user(probe_))
    probe_ = {};
  return has_answer;
}

transfer::TransferBudget create_machine_budget(const config::Config& config, NodeIndex self) {
  // See fleet/member_config.h.
  const std::filesystem::path machine_directory =
      config.nodes[self].data_directory.parent_path().parent_path();
  return {[machine_directory](std::string_view name) {
            return std::make_unique<SocketLock>((machine_directory / name).string());
          },
          std::uint64_t{config.replication.transfer_rate_mbit} * 1'000'000 / 8};
}

}  // namespace ftnat::node
