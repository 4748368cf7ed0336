#include "replica/bulk_server.h"

#include <spdlog/spdlog.h>

#include <future>

#include "base/threads.h"

namespace ftnat::replica {
namespace {

constexpr std::size_t kMaxChannelCount = 8;
constexpr std::uint32_t kAcceptTimeoutMs = 100;

}  // namespace

BulkServer::BulkServer(group::PeerNetwork& network, Handler handler) : handler_(std::move(handler)) {
  thread_ = std::jthread([this, &network](const std::stop_token& stop_token) {
    configure_thread("bulk", {});
    std::vector<std::future<void>> transfers;
    while (!stop_token.stop_requested()) {
      auto channel = network.accept_bulk_channel(kAcceptTimeoutMs);
      std::erase_if(transfers, [](const auto& transfer) {
        return transfer.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
      });
      if (channel == nullptr || transfers.size() == kMaxChannelCount) continue;
      transfers.push_back(std::async(
          std::launch::async,
          [this, stop_token](std::unique_ptr<group::BulkChannel> owned) {
            serve_channel(*owned, stop_token);
          },
          std::move(channel)));
    }
  });
}

void BulkServer::serve_channel(group::BulkChannel& channel, const std::stop_token& stop_token) const {
  try {
    const Bytes request = channel.receive();
    if (!request.empty()) handler_(channel, request, stop_token);
  } catch (const std::runtime_error& error) {
    spdlog::warn("a transfer to a peer failed: {}", error.what());
  }
}

}  // namespace ftnat::replica
