#include "node/audit_factory.h"

#include "config/node_owner.h"

namespace ftnat::node {
namespace {

std::vector<NodeIndex> list_audit_peers(const config::Config& config, NodeIndex self) {
  if (!config.replication.enabled) return {};
  return {(self + 1) % kGroupSize, (self + 2) % kGroupSize};
}

audit::ConnectionBackfill::ChannelFactory make_channel_factory(group::PeerNetwork& network) {
  return [&network](NodeIndex peer, const std::stop_token& stop_token) {
    return std::make_unique<peer::BlockingBulkChannel>(network.open_bulk_channel(peer), [stop_token] {
      if (stop_token.stop_requested()) throw std::runtime_error("the node is stopping");
      return false;
    });
  };
}

}  // namespace

std::unique_ptr<audit::ConnectionStore> create_connection_store(const config::Config& config,
                                                                NodeIndex self) {
  auto store = std::make_unique<audit::ConnectionStore>(audit::ConnectionStoreOptions{
      .directory = config.nodes[self].data_directory / audit::kConnectionDirectoryName,
      .shard_directory = config.telemetry.shard.empty() ? std::filesystem::path()
                                                        : config.nodes[self].data_directory.parent_path(),
      .retention_ms =
          WallTimeMs{static_cast<std::int64_t>(config.telemetry.connection_retention_days * 86'400'000)},
      .max_bytes = std::uint64_t{config.telemetry.max_connection_records_mb} << 20});
  store->start_thread();
  return store;
}

std::unique_ptr<audit::ConnectionBackfill> create_connection_backfill(const config::Config& config,
                                                                      NodeIndex self,
                                                                      group::PeerNetwork& network,
                                                                      audit::ConnectionStore& store) {
  return std::make_unique<audit::ConnectionBackfill>(store, list_audit_peers(config, self),
                                                     make_channel_factory(network));
}

std::unique_ptr<audit::EventExporter> create_event_exporter(const config::Config& config, NodeIndex self,
                                                            group::PeerNetwork& network, bool is_disk_hanging,
                                                            audit::ConnectionStore& connection_store) {
  return audit::create_event_exporter(config.telemetry, {.data_directory = config.nodes[self].data_directory,
                                                         .peers = list_audit_peers(config, self),
                                                         .open_channel = make_channel_factory(network),
                                                         .is_disk_hanging = is_disk_hanging,
                                                         .connection_store = &connection_store});
}

std::unique_ptr<audit::AuditTrail> create_audit_trail(const config::Config& config, NodeIndex self,
                                                      group::PeerNetwork& network, const Clock& clock,
                                                      audit::EventExporter* exporter) {
  const bool is_audit_enabled = config.telemetry.is_audit_enabled;
  if (!is_audit_enabled && exporter == nullptr) return nullptr;
  audit::AuditOptions options{
      .directory = config.nodes[self].data_directory / audit::get_trail_directory_name(is_audit_enabled),
      .owner = config::read_node_owner(config, self),
      .retention_ms =
          WallTimeMs{static_cast<std::int64_t>(config.telemetry.audit_retention_days * 86'400'000)},
      .peers = list_audit_peers(config, self),
      .open_channel =
          [&network](NodeIndex peer) {
            return std::make_unique<peer::BlockingBulkChannel>(network.open_bulk_channel(peer));
          },
      .clock = &clock};
  if (exporter != nullptr) exporter->attach_trail(options);
  return std::make_unique<audit::AuditTrail>(std::move(options));
}

}  // namespace ftnat::node
