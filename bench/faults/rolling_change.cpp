#include "bench/faults/rolling_change.h"

#include <fmt/format.h>
#include <unistd.h>

#include "admin/admin_client.h"
#include "base/errors.h"
#include "base/files.h"
#include "peer/shared_key.h"

namespace ftnat::bench {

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
  constexpr std::uint32_t kTimeoutMs = 60'000;
  admin::send_admin_request(group_.get_config().nodes[node].admin_socket,
                            {{"command", "finalize_upgrade"}, {"should_forward", true}}, kTimeoutMs);
}

}  // namespace ftnat::bench
