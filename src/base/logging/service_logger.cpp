#include "base/logging/service_logger.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/errors.h"
#include "base/logging/non_blocking_sink.h"
#include "base/logging/rate_limited_sink.h"

namespace ftnat {
namespace {

std::weak_ptr<NonBlockingSink> installed_sink;

}  // namespace

void install_service_logger(const std::string& name) {
  const auto sink = std::make_shared<NonBlockingSink>(STDERR_FILENO);
  installed_sink = sink;
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(name, std::make_shared<RateLimitedSink>(sink)));
  static const std::terminate_handler print_exception_and_abort = std::set_terminate([] {
    prepare_abort();
    print_exception_and_abort();
  });
}

bool log_access(const std::string& text) {
  const auto sink = installed_sink.lock();
  return sink && sink->queue_message({spdlog::default_logger_raw()->name(), spdlog::level::info, text});
}

std::uint64_t get_dropped_log_message_count() {
  const auto sink = installed_sink.lock();
  return sink ? sink->get_dropped_count() : 0;
}

}  // namespace ftnat
