// `ftnat run` with one addition: the process stops itself with SIGSTOP when a worker, having checked its
// lease, is about to transmit a frame that contains kPauseMarker. After SIGCONT the worker transmits it.
// With kThreadPauseMarker, only that worker waits for SIGCONT.

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <thread>

#include "base/clock.h"
#include "base/logging.h"
#include "bench/faults/forwarding_port.h"
#include "dpdk/device_set.h"
#include "node/run_node.h"

namespace ftnat {
namespace {

constexpr std::string_view kPauseMarker = "pause before transmit";
constexpr std::string_view kThreadPauseMarker = "pause before transmit in one thread";

std::atomic<bool> is_continued = false;

bool has_marker(std::span<const Frame> frames, std::string_view marker) {
  return std::ranges::any_of(frames, [&](const Frame& frame) {
    return memmem(frame.data, frame.length, marker.data(), marker.size()) != nullptr;
  });
}

class PausingQueue final : public bench::ForwardingQueue {
 public:
  PausingQueue(port::PortQueue& queue, std::size_t /*worker_index*/) : ForwardingQueue(queue) {}

  std::size_t transmit(std::span<const Frame> frames, port::FenceToken token) override {
    if (!has_marker(frames, kPauseMarker)) return ForwardingQueue::transmit(frames, token);
    is_continued = false;
    std::fputs("pausing before the transmit\n", stderr);  // The logger's thread may stop too.
    if (!has_marker(frames, kThreadPauseMarker)) std::raise(SIGSTOP);
    while (!is_continued) std::this_thread::sleep_for(std::chrono::milliseconds(1));
    // As if the pause had begun after the XDP port's own check of the token, so that only a fence can stop
    // the frames.
    std::ignore = ForwardingQueue::take_fence_token(get_monotonic_ns());
    const std::size_t count = ForwardingQueue::transmit(frames, token);
    if (count == frames.size()) log_info("transmitted after the pause");
    return count;
  }
};

}  // namespace
}  // namespace ftnat

int main(int argc, char** argv) {
  std::string config_path;
  std::string node_name;
  ftnat::node::NodeOptions options{};
  CLI::App app;
  app.add_option("--config", config_path)->required();
  app.add_option("--node", node_name)->required();
  app.add_flag("--bootstrap", options.bootstrap);
  CLI11_PARSE(app, argc, argv);
  ftnat::dpdk::install_dpdk_port();
  std::signal(SIGCONT, [](int) { ftnat::is_continued = true; });
  const ftnat::config::Config config = ftnat::config::load_config(config_path);
  options.wrap_port = [&](ftnat::port::TrafficPort port) {
    port.queues = std::make_shared<ftnat::bench::DecoratedQueueSet<ftnat::PausingQueue>>(
        port.queues, config.datapath.worker_count);
    return port;
  };
  ftnat::node::run_node(config, ftnat::config::find_node(config, node_name), options);
}
