#include "bench/tunnel/gateway_process.h"

#include <fmt/format.h>

namespace ftnat::bench {

port::RingLayout adapt_ring_layout(port::RingLayout layout) {
  layout.node_buffer_count = 4096;
  layout.lane_count = 2;
  return layout;
}

GatewayProcess::~GatewayProcess() {
  constexpr std::uint32_t kStopTimeoutMs = 2000;
  if (process_) process_->stop(kStopTimeoutMs);
}

void GatewayProcess::start_process() {
  const std::scoped_lock lock(mutex_);
  process_.emplace(
      std::vector<std::string>{find_sibling_program("ftnat"), "gateway", "--config", config_path_});
}

void GatewayProcess::kill_process() {
  const std::scoped_lock lock(mutex_);
  process_.reset();
}

void GatewayProcess::check_process() {
  const std::scoped_lock lock(mutex_);
  if (const auto exit_code = process_ ? process_->wait_for_exit(0) : std::nullopt) {
    throw std::runtime_error(fmt::format("the gateway ended with exit code {}", *exit_code));
  }
}

bool GatewayProcess::restart_if_killed() {
  std::unique_lock lock(mutex_);
  const std::optional<int> exit_code = process_ ? process_->wait_for_exit(0) : std::nullopt;
  lock.unlock();
  if (!exit_code) return false;
  if (*exit_code != 128 + SIGKILL) check_process();
  start_process();
  return true;
}

}  // namespace ftnat::bench
