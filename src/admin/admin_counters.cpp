#include <fmt/compile.h>

#include "admin/admin_commands.h"
#include "nat/records.h"

namespace ftnat::admin {
namespace {

// The subscribers that one read of the state scans.
constexpr std::uint32_t kScanSubscriberCount = 16384;

struct SubscriberCounters {
  std::string address;
  nat::CounterRow outbound;
  nat::CounterRow inbound;
};

// Those of the subscribers from first_index that have passed a packet.
std::vector<SubscriberCounters> read_counters(const nat::NatState& state, const nat::Policy& policy,
                                              std::uint32_t first_index) {
  std::vector<SubscriberCounters> rows;
  const std::uint32_t end_index =
      std::min(first_index + kScanSubscriberCount, policy.get_numbering().get_count());
  for (std::uint32_t index = first_index; index < end_index; ++index) {
    const nat::CounterRow outbound = state.load_traffic(policy, index, Side::kInside);
    const nat::CounterRow inbound = state.load_traffic(policy, index, Side::kOutside);
    if (outbound.packet_count + inbound.packet_count == 0) continue;
    rows.push_back({state.format_subscriber(policy, index), outbound, inbound});
  }
  return rows;
}

}  // namespace

// Not a snapshot: each subscriber's counters are read at a different time.
nlohmann::json AdminCommands::list_counters(const nlohmann::json& request, const AdminLineSink& write_line) {
  // Without should_forward, the client asks for this node's counters: a replica answers as far as it has
  // replayed.
  const group::MemberStatus status = node_.get_member_status();
  const bool is_linearizable = request.value("should_forward", false) ||
                               status.role != group::Role::kReplica ||
                               !status.peers[status.primary].is_reachable;
  if (is_linearizable) {
    node_.wait_for_read_barrier();
    node_.wait_for_counts();
  }
  std::uint64_t count = 0;
  fmt::memory_buffer line;
  for (std::uint32_t index = 0, end_index = 1; index < end_index; index += kScanSubscriberCount) {
    check_client();
    std::vector<SubscriberCounters> rows;
    const auto read_rows = [&](const nat::NatState& state, const nat::Policy& policy) {
      rows = read_counters(state, policy, index);
      end_index = policy.get_numbering().get_count();
      return node_.get_applied_batch();
    };
    if (is_linearizable) {
      node_.read_committed_state(read_rows);
    } else {
      node_.read_state(read_rows);
    }
    for (const auto& [address, outbound, inbound] : rows) {
      line.clear();
      fmt::format_to(
          fmt::appender(line),
          FMT_COMPILE(
              R"({{"address":"{}","outbound":{{"packets":{},"bytes":{}}},"inbound":{{"packets":{},"bytes":{}}}}})"),
          address, outbound.packet_count, outbound.byte_count, inbound.packet_count, inbound.byte_count);
      write_line({line.data(), line.size()});
    }
    count += rows.size();
  }
  return {{"count", count}};
}

}  // namespace ftnat::admin
