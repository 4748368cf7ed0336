// `ftnat run` with one addition: the process stops itself with SIGSTOP when a worker, having checked its
// lease, is about to transmit a frame that contains kPauseMarker. After SIGCONT the worker transmits it.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <deque>

#include "node/run_node.h"

namespace ftnat {
namespace {

constexpr std::string_view kPauseMarker = "pause before transmit";

bool has_pause_marker(const Frame& frame) {
  return memmem(frame.data, frame.length, kPauseMarker.data(), kPauseMarker.size()) != nullptr;
}

class PausingQueue final : public PortQueue {
 public:
  explicit PausingQueue(PortQueue& queue) : queue_(queue) {}

  std::size_t transmit(std::span<const Frame> frames, Epoch epoch) override {
    if (std::ranges::none_of(frames, has_pause_marker)) return queue_.transmit(frames, epoch);
    std::raise(SIGSTOP);
    const std::size_t count = queue_.transmit(frames, epoch);
    if (count == frames.size()) spdlog::info("transmitted after the pause, in epoch {}", epoch);
    return count;
  }
  std::size_t receive(std::span<Frame> frames) override { return queue_.receive(frames); }
  void release(std::span<const Frame> frames) override { queue_.release(frames); }
  std::optional<Frame> allocate() override { return queue_.allocate(); }
  void wait_for_frames(std::uint32_t timeout_us) override { queue_.wait_for_frames(timeout_us); }
  [[nodiscard]] bool is_congested() const override { return queue_.is_congested(); }
  [[nodiscard]] std::size_t get_buffer_count() const override { return queue_.get_buffer_count(); }

 private:
  PortQueue& queue_;
};

class PausingPort final : public TrafficPort {
 public:
  PausingPort(std::unique_ptr<TrafficPort> port, std::size_t worker_count) : port_(std::move(port)) {
    for (std::size_t index = 0; index < worker_count; ++index) queues_.emplace_back(port_->get_queue(index));
  }

  PortQueue& get_queue(std::size_t worker_index) override { return queues_.at(worker_index); }
  bool raise_fence(Epoch epoch) override { return port_->raise_fence(epoch); }
  bool attract_traffic(Epoch epoch) override { return port_->attract_traffic(epoch); }
  void withdraw() override { port_->withdraw(); }
  void maintain(Epoch promised_epoch) override { port_->maintain(promised_epoch); }
  Epoch get_fence_epoch() override { return port_->get_fence_epoch(); }
  bool has_carrier() override { return port_->has_carrier(); }

 private:
  std::unique_ptr<TrafficPort> port_;
  std::deque<PausingQueue> queues_;
};

}  // namespace
}  // namespace ftnat

int main(int argc, char** argv) {
  std::string config_path;
  std::string node_name;
  ftnat::NodeOptions options{};
  CLI::App app;
  app.add_option("--config", config_path)->required();
  app.add_option("--node", node_name)->required();
  app.add_flag("--bootstrap", options.bootstrap);
  CLI11_PARSE(app, argc, argv);
  const ftnat::Config config = ftnat::load_config(config_path);
  options.wrap_port = [&](std::unique_ptr<ftnat::TrafficPort> port) {
    return std::make_unique<ftnat::PausingPort>(std::move(port), config.datapath.worker_count);
  };
  ftnat::run_node(config, ftnat::find_node(config, node_name), options);
}
