#include "node/network_factory.h"

#include <fmt/format.h>

#include <thread>

#include "base/event.h"
#include "config/node_owner.h"
#include "log/batch.h"
#include "peer/socket_network.h"
#include "recovery/snapshot_format.h"

namespace ftnat::node {
namespace {

class PeerlessNetwork final : public group::PeerNetwork {
 public:
  void send_datagram(NodeIndex /*peer*/, Bytes /*payload*/) override {}
  bool send_message(NodeIndex /*peer*/, Bytes /*header*/, Bytes /*body*/) override { return false; }
  void reset_connection(NodeIndex /*peer*/) override {}
  // No packet waits for a batch, so a busy node seals one only at this interval.
  bool poll(group::PeerListener& /*listener*/, std::uint32_t timeout_us) override {
    wakeup_.wait_for(std::chrono::microseconds(std::max(timeout_us, 100U)));
    return false;
  }
  void wake() override { wakeup_.signal(); }
  std::unique_ptr<group::BulkChannel> open_bulk_channel(NodeIndex /*peer*/) override {
    throw std::runtime_error("replication is disabled");
  }
  std::unique_ptr<group::BulkChannel> accept_bulk_channel(std::uint32_t timeout_ms) override {
    std::this_thread::sleep_for(std::chrono::milliseconds(timeout_ms));
    return nullptr;
  }
  [[nodiscard]] std::optional<std::string> get_refusal(NodeIndex /*peer*/) const override {
    return std::nullopt;
  }

 private:
  Event wakeup_;
};

// What nodes must agree on to share a log. The reloadable settings travel in the log itself.
std::vector<peer::CompatibilityItem> get_compatibility_items(const config::Config& config) {
  return {
      {"log format version", std::to_string(log::kLogFormatVersion)},
      {"snapshot format version", std::to_string(recovery::kSnapshotFormatVersion)},
      peer::make_version_item("the format level", nat::get_oldest_format_level(config.layout.format_level),
                              config.layout.format_level)};
}

}  // namespace

std::unique_ptr<group::PeerNetwork> create_peer_network(const config::Config& config, NodeIndex self) {
  if (!config.replication.enabled) return std::make_unique<PeerlessNetwork>();
  peer::PeerNetworkOptions options{.self = self,
                                   .key = config::load_key_ring(config.replication),
                                   .compatibility_items = get_compatibility_items(config)};
  options.bulk_rate_bytes_per_s = std::uint64_t{config.replication.transfer_rate_mbit} * 1'000'000 / 8;
  for (NodeIndex index = 0; index < kGroupSize; ++index)
    options.addresses[index] = {config.nodes[index].host, config.nodes[index].port};
  return peer::create_socket_network(options);
}

}  // namespace ftnat::node
