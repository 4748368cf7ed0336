// `ftnat run` with one addition: the process stops itself with SIGSTOP when a worker, having checked its
// lease, is about to transmit a frame that contains kPauseMarker. After SIGCONT the worker transmits it.

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/logging.h"
#include "bench/faults/forwarding_port.h"
#include "node/run_node.h"

namespace ftnat {
namespace {

constexpr std::string_view kPauseMarker = "pause before transmit";

bool has_pause_marker(const Frame& frame) {
  return memmem(frame.data, frame.length, kPauseMarker.data(), kPauseMarker.size()) != nullptr;
}

class PausingQueue final : public bench::ForwardingQueue {
 public:
  PausingQueue(port::PortQueue& queue, std::size_t /*worker_index*/) : ForwardingQueue(queue) {}

  std::size_t transmit(std::span<const Frame> frames, port::FenceToken token) override {
    if (std::ranges::none_of(frames, has_pause_marker)) return ForwardingQueue::transmit(frames, token);
    std::raise(SIGSTOP);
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
  const ftnat::config::Config config = ftnat::config::load_config(config_path);
  options.wrap_port = [&](ftnat::port::TrafficPort port) {
    port.queues = std::make_shared<ftnat::bench::DecoratedQueueSet<ftnat::PausingQueue>>(
        port.queues, config.datapath.worker_count);
    return port;
  };
  ftnat::node::run_node(config, ftnat::config::find_node(config, node_name), options);
}
