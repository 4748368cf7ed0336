#include "base/stop_signal.h"

#include <csignal>
#include <optional>

#include "base/clock.h"
#include "base/event.h"
#include "base/logging.h"

namespace ftnat {
namespace {

sigset_t get_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  return signals;
}

bool is_stop_signal_pending() {
  sigset_t signals;
  sigpending(&signals);
  return sigismember(&signals, SIGTERM) == 1 || sigismember(&signals, SIGINT) == 1;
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

std::jthread start_stop_watchdog(MonotonicNs timeout_ns) {
  return std::jthread([timeout_ns](const std::stop_token& stop_token) {
    constexpr std::chrono::milliseconds kPollInterval(20);
    Event stop_event;
    const std::stop_callback on_stop(stop_token, [&] { stop_event.signal(); });
    std::optional<MonotonicNs> deadline_ns;
    while (!stop_event.wait_for(kPollInterval)) {
      if (!deadline_ns && is_stop_signal_pending()) deadline_ns = get_monotonic_ns() + timeout_ns;
      if (!deadline_ns || get_monotonic_ns() < *deadline_ns) continue;
      log_warning("stopping before the start has finished; the saved state is kept");
      std::this_thread::sleep_for(kPollInterval);  // For the logger's thread.
      std::_Exit(0);
    }
  });
}

}  // namespace ftnat
