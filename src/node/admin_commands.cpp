#include "node/admin_commands.h"

#include <fstream>

#include "base/errors.h"

namespace ftnat {
namespace {

std::uint64_t read_resident_bytes() {
  std::uint64_t virtual_page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  return resident_page_count * sysconf(_SC_PAGESIZE);
}

nlohmann::json get_status(Node& node) {
  const Config& config = node.get_config();
  const MemberStatus member = node.get_member_status();
  const NodeStatistics statistics = node.get_statistics();
  auto peers = nlohmann::json::array();
  for (NodeIndex index = 0; config.replication.enabled && index < kGroupSize; ++index) {
    if (index == node.get_index()) continue;
    peers.push_back({{"name", config.nodes[index].name},
                     {"is_reachable", member.peers[index].is_reachable},
                     {"is_caught_up", member.peers[index].is_caught_up},
                     {"lag_batches", member.peers[index].lag_batches},
                     {"refusal", node.get_network().get_refusal(index).value_or("")}});
  }
  auto drops = nlohmann::json::object();
  for (std::size_t reason = 1; reason < kDropReasonCount; ++reason) {
    drops[std::string(kDropReasonNames[reason])] = statistics.packets.drop_counts[reason];
  }
  return {{"node", config.nodes[node.get_index()].name},
          {"pid", getpid()},
          {"role", get_role_name(member.role)},
          {"epoch", member.epoch},
          {"is_serving", member.is_serving && statistics.is_fenced},
          {"is_protected", member.is_protected},
          {"reason", member.reason},
          {"peers", peers},
          {"takeover_count", member.takeover_count},
          {"last_batch", member.position.batch},
          {"table_entries", statistics.table_entry_count},
          {"resident_bytes", read_resident_bytes()},
          {"log_bytes", statistics.log_bytes},
          {"replay_debt_bytes", statistics.replay_debt_bytes},
          {"replayed_records", statistics.replayed_record_count},
          {"snapshot_age_s",
           statistics.snapshot_age_s ? nlohmann::json(*statistics.snapshot_age_s) : nlohmann::json()},
          {"max_snapshot_stall_us", statistics.max_snapshot_stall_us},
          {"disk_error", statistics.disk_error},
          {"received_packets", statistics.packets.received_count},
          {"emitted_packets", statistics.packets.emitted_count},
          {"created_connections", statistics.packets.created_connection_count},
          {"drops", drops}};
}

}  // namespace

nlohmann::json handle_admin_request(Node& node, const nlohmann::json& request,
                                    const AdminLineSink& /*write_line*/) {
  const std::string command = request.at("command");
  if (command == "status") return get_status(node);
  if (command == "switchover") {
    node.switch_over(request.contains("target")
                         ? std::optional(find_node(node.get_config(), request["target"].get<std::string>()))
                         : std::nullopt);
  } else if (command == "recover") {
    node.recover();
  } else {
    throw InputError("unknown command: " + command);
  }
  return nullptr;
}

}  // namespace ftnat
