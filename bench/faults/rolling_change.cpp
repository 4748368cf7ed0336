#include "bench/faults/rolling_change.h"

#include <fmt/format.h>
#include <unistd.h>

#include "admin/admin_client.h"
#include "base/errors.h"
#include "base/files.h"
#include "peer/shared_key.h"

namespace ftnat::bench {
namespace {

constexpr std::uint32_t kCommandTimeoutMs = 60'000;
// No generated packet has one of these addresses.
constexpr Ipv4Prefix kAddedInsidePrefix{{0x0A000000}, 16};    // 10.0.0.0/16
constexpr Ipv4Prefix kAddedExternalPrefix{{0xCB007100}, 24};  // 203.0.113.0/24

}  // namespace

void RollingChange::check_fault(const Fault& fault, const config::Config& config) {
  if (fault.change == FaultChange::kUpgrade && access(fault.program.c_str(), X_OK) != 0)
    throw InputError(fmt::format("the workload's program {} is not an executable file", fault.program));
  if (fault.change == FaultChange::kRemoveKey && config.datapath.port == config::PortKind::kTunnel)
    throw InputError(
        R"(change = "remove_key" cannot run with --port tunnel, whose one gateway keeps its key)");
}

std::optional<NodeIndex> RollingChange::take_node(const Fault& fault) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(change_, fault.change) != fault.change || pending_nodes_.none()) {
    edit_file(fault.change);
    pending_nodes_.set();
  }
  const std::optional<NodeIndex> primary = group_.find_primary();
  for (NodeIndex offset = 1; primary && offset <= kGroupSize; ++offset) {
    const NodeIndex node = (*primary + offset) % kGroupSize;
    if (!pending_nodes_[node] || !group_.get_monitor().get_status(node)) continue;
    pending_nodes_.reset(node);
    if (change_ == FaultChange::kUpgrade || change_ == FaultChange::kRollback)
      group_.set_program(node, fault.program);
    return node;
  }
  return std::nullopt;
}

void RollingChange::edit_file(FaultChange change) {
  config::ReplicationConfig& replication = file_.replication;
  nat::NatSettings& settings = file_.nat;
  if (change == FaultChange::kGrowTable) {
    std::uint32_t& limit = file_.layout.max_connections;
    limit = std::min(limit + std::max(limit / 4, 1U), nat::kMaxConnectionCount);
  } else if (change == FaultChange::kAddKey) {
    replication.accepted_key_files = {replication.key_file};
    replication.key_file.replace_filename(fmt::format("rotated-{}.key", ++key_count_));
    std::filesystem::remove(replication.key_file);
    peer::create_shared_key_file(replication.key_file);
  } else if (change == FaultChange::kRemoveKey) {
    replication.accepted_key_files.clear();
  } else if (change == FaultChange::kAddPrefix || change == FaultChange::kRemovePrefix) {
    std::erase(settings.inside_prefixes, kAddedInsidePrefix);
    if (change == FaultChange::kAddPrefix) settings.inside_prefixes.push_back(kAddedInsidePrefix);
  } else if (change == FaultChange::kToggleFiltering) {
    const nat::Filtering first_filtering = group_.get_config().nat.filtering;
    settings.filtering =
        settings.filtering == first_filtering ? nat::Filtering::kAddressAndPortDependent : first_filtering;
  } else if (change == FaultChange::kDoubleBlockSize) {
    // Only a new address gets the size. The generator knows no such address, so it is excluded.
    settings.port_block_size *= 2;
    if (std::ranges::count(settings.external_prefixes, kAddedExternalPrefix) == 0) {
      settings.external_prefixes.push_back(kAddedExternalPrefix);
      settings.excluded_addresses.push_back(kAddedExternalPrefix);
    }
  } else if (change == FaultChange::kLowerLimit) {
    file_.layout.max_connections -= file_.layout.max_connections / 10;
  } else {
    return;
  }
  replace_file(file_.path, config::format_config(file_));
}

bool RollingChange::is_in_force() {
  const std::scoped_lock lock(mutex_);
  if (change_ != FaultChange::kGrowTable || pending_nodes_.any()) return true;
  const std::optional<NodeIndex> primary = group_.find_primary();
  const auto status = primary ? group_.get_monitor().get_status(*primary) : std::nullopt;
  return status && status->table_capacity == file_.layout.max_connections;
}

void RollingChange::finalize_upgrade(NodeIndex node) {
  admin::send_admin_request(group_.get_config().nodes[node].admin_socket,
                            {{"command", "finalize_upgrade"}, {"should_forward", true}}, kCommandTimeoutMs);
}

void RollingChange::reload_change(FaultChange change, NodeIndex node) {
  std::unique_lock lock(mutex_);
  change_ = change;
  edit_file(change);
  lock.unlock();
  admin::send_admin_request(group_.get_config().nodes[node].admin_socket,
                            {{"command", "reload"}, {"should_forward", true}}, kCommandTimeoutMs);
}

}  // namespace ftnat::bench
