// A MachineLock that needs no disk: its holder listens on an abstract socket, which ends with its process.
// The others connect to that, and the holder shows that it is running by closing their connections.
#pragma once

#include <sys/un.h>

#include "base/file_descriptor.h"
#include "config/config.h"
#include "transfer/transfer_permit.h"

namespace ftnat::node {

class SocketLock final : public transfer::MachineLock {
 public:
  // A holder that is paused, or is another user's process, is ignored after this long.
  static constexpr MonotonicNs kHolderTimeoutNs = 2 * kSecondNs;

  // Only the last 96 bytes of `name` count.
  explicit SocketLock(std::string_view name);

  bool try_lock(MonotonicNs now_ns) override;
  void unlock() override;

 private:
  bool try_listen();
  void answer_probes() const;
  // Returns whether the holder has answered since the last call.
  bool probe_holder();
  [[nodiscard]] const sockaddr* get_address() const { return reinterpret_cast<const sockaddr*>(&address_); }

  sockaddr_un address_{.sun_family = AF_UNIX};
  FileDescriptor listener_;
  FileDescriptor probe_;
  MonotonicNs next_probe_ns_ = 0;
  std::optional<MonotonicNs> last_answer_ns_;  // Or the first attempt.
};

// For a fleet's member. It shares the budget with the other members of its agent.
transfer::TransferBudget create_machine_budget(const config::Config& config, NodeIndex self);

}  // namespace ftnat::node
