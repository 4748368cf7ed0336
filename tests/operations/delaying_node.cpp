// Usage: delaying_node CONFIG NODE
// Runs a node like `ftnat run`, and delays a forwarded request as a lossy link does. The file CONFIG.hold has
// the request's command, and "request" to delay its last message or "reply". The delay lasts until that file
// is removed. From its start, the file CONFIG.held exists until the channel is closed.
#include <fstream>
#include <thread>
#include <utility>

#include "tests/operations/delegating_network.h"

namespace ftnat {
namespace {

const char* config_path = nullptr;

class DelayingChannel final : public group::BulkChannel {
 public:
  explicit DelayingChannel(std::unique_ptr<group::BulkChannel> channel) : channel_(std::move(channel)) {}
  ~DelayingChannel() override {
    if (has_delayed_) unlink(held_path_.c_str());
  }

  bool try_send(Bytes message) override {
    std::string command;
    std::string part;
    const std::string_view text(reinterpret_cast<const char*>(message.data()), message.size());
    if (std::ifstream(hold_path_) >> command >> part &&
        text.find('"' + command + '"') != std::string_view::npos)
      delayed_part_ = part;
    while (message.empty() && delay_part("request")) continue;
    return channel_->try_send(message);
  }
  bool try_flush() override { return channel_->try_flush(); }
  std::optional<Bytes> try_receive() override {
    return delay_part("reply") ? std::nullopt : channel_->try_receive();
  }
  [[nodiscard]] std::uint64_t get_progress_count() const override { return channel_->get_progress_count(); }
  void wait_until_ready(MonotonicNs timeout_ns) override { channel_->wait_until_ready(timeout_ns); }

 private:
  // Sleeps briefly and returns true if `part` must wait.
  bool delay_part(std::string_view part) {
    if (part != delayed_part_ || !std::filesystem::exists(hold_path_)) return false;
    if (!std::exchange(has_delayed_, true)) std::ofstream(held_path_).flush();
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
    return true;
  }

  const std::unique_ptr<group::BulkChannel> channel_;
  const std::string hold_path_ = std::string(config_path) + ".hold";
  const std::string held_path_ = std::string(config_path) + ".held";
  std::string delayed_part_;
  bool has_delayed_ = false;
};

class DelayingNetwork final : public DelegatingNetwork {
 public:
  using DelegatingNetwork::DelegatingNetwork;

  std::unique_ptr<group::BulkChannel> open_bulk_channel(NodeIndex peer) override {
    return std::make_unique<DelayingChannel>(DelegatingNetwork::open_bulk_channel(peer));
  }
};

}  // namespace
}  // namespace ftnat

int main(int argc, char** argv) {
  ftnat::config_path = argv[1];
  ftnat::run_node_with_network<ftnat::DelayingNetwork>(argc, argv);
}
