#include "base/errors.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/time.h>

#include <csignal>
#include <cstdlib>

namespace ftnat {

void prepare_abort() {
  constexpr itimerval kTimer{.it_value = {.tv_usec = 200'000}};
  static std::atomic_flag is_aborting;
  if (is_aborting.test_and_set()) return;
  std::signal(SIGALRM, [](int) { std::abort(); });
  setitimer(ITIMER_REAL, &kTimer, nullptr);
  spdlog::default_logger_raw()->flush();
}

void report_failed_assertion(const char* condition, const char* file, int line) {
  prepare_abort();
  fmt::print(stderr, "{}:{}: assertion failed: {}\n", file, line, condition);
  std::abort();
}

}  // namespace ftnat
