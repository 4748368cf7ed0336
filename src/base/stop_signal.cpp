#include "base/stop_signal.h"

#include <csignal>

namespace ftnat {
namespace {

sigset_t get_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  return signals;
}

}  // namespace

void block_stop_signals() {
  const sigset_t signals = get_stop_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
}

void block_hangup_signal() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGHUP);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

bool wait_for_stop_signal(std::uint32_t timeout_ms) {
  const sigset_t signals = get_stop_signals();
  const timespec timeout{timeout_ms / 1000, timeout_ms % 1000 * 1'000'000L};
  return sigtimedwait(&signals, nullptr, &timeout) > 0;
}

}  // namespace ftnat
