#include "admin/connection_listing.h"

#include "admin/admin_queries.h"
#include "admin/pending_terminations.h"
#include "admin/request_forwarder.h"
#include "admin/row_removal.h"
#include "base/logging.h"

namespace ftnat::admin {
namespace {

// A busy mapping opens connections between a scan and its termination, and they would keep a removed address
// from draining. It opens none for seconds after that, so the next scan normally finds the last of them.
constexpr int kMaxScanCount = 8;
// A termination takes a read lease to become visible, so it collects this many connections first.
constexpr std::size_t kConnectionsPerTermination = 500'000;

primary::ConnectionKey get_connection_key(const ListedConnection& connection) {
  return {connection.get_key(Side::kInside), connection.host};
}

// Expired rows are not listed, but a packet would revive them with their mappings. Appends the keys of those
// on a draining address, in kScanSlotCount slots from first_slot.
void append_expired_keys(const nat::NatState& state, const nat::Policy& policy,
                         const ConnectionFilter& filter, GroupTimeMs now_ms, std::uint32_t first_slot,
                         std::vector<primary::ConnectionKey>& keys) {
  const std::uint32_t end_slot = std::min(first_slot + kScanSlotCount, state.get_connection_end_slot());
  for (std::uint32_t slot = first_slot; slot < end_slot; ++slot) {
    const auto version = state.connections.load(slot);
    if (version.row.is_live(now_ms) || version.row.has_flag(nat::Connection::kTerminated)) continue;
    const auto row = resolve_connection(state, policy, version);
    if (row && row->has_draining_mapping && filter.matches(*row)) keys.push_back(get_connection_key(*row));
  }
}

void write_connections(const std::vector<ListedConnection>& connections, GroupTimeMs now_ms,
                       const AdminLineSink& write_line) {
  for (const ListedConnection& connection : connections) write_line(format_connection(connection, now_ms));
}

std::vector<ListedConnection> find_ended_connections(const NodeControl& node,
                                                     const std::vector<ListedConnection>& connections) {
  std::vector<ListedConnection> ended;
  node.read_committed_state([&](const nat::NatState& state, const nat::Policy& policy) {
    const GroupTimeMs now_ms = node.get_group_time();
    BatchIndex batch = 0;
    ended.clear();
    for (const ListedConnection& connection : connections) {
      const auto [slot, version] = state.find_connection(connection.get_key(Side::kInside));
      const auto row = slot == nat::kNoSlot ? std::nullopt : resolve_connection(state, policy, version);
      if (!row || row->host != connection.host || !row->is_live(now_ms)) ended.push_back(connection);
      batch = std::max({batch, version.batch, state.subscribers.get_batch(connection.subscriber)});
    }
    return batch;
  });
  return ended;
}

void announce_connections(const std::vector<ListedConnection>& connections, GroupTimeMs now_ms,
                          const AdminLineSink& write_line) {
  constexpr std::size_t kAnnouncementBytes = std::size_t{64} << 10;
  std::string text;
  for (const ListedConnection& connection : connections) {
    const auto key =
        std::bit_cast<std::array<char, sizeof(packet::FlowKey)>>(connection.get_key(Side::kInside));
    text.append(key.data(), key.size()).append(format_connection(connection, now_ms)).push_back('\n');
    if (text.size() >= kAnnouncementBytes || &connection == &connections.back())
      write_line(std::exchange(text, {}).insert(0, kAnnouncementPrefix));
  }
  write_line(kAnnouncementPrefix);
}

// Returns whether the termination is durable.
bool end_connections(NodeControl& node, const std::vector<ListedConnection>& connections,
                     const std::vector<primary::ConnectionKey>& expired_keys,
                     const AdminLineSink& write_line) {
  std::vector<primary::ConnectionKey> keys = expired_keys;
  keys.reserve(keys.size() + connections.size());
  for (const ListedConnection& connection : connections) keys.push_back(get_connection_key(connection));
  primary::OperatorTask& task = node.get_operator_task();
  try {
    task.wait_for_change(task.terminate_connections(std::move(keys)));
  } catch (const NotPrimaryError&) {
    // The part that the next primary commits must be visible too when the client ends.
    std::this_thread::sleep_for(std::chrono::nanoseconds(ForwardingLimits().read_lease_ns.get_value()));
    write_connections(find_ended_connections(node, connections), node.get_group_time(), write_line);
    throw;
  } catch (const primary::NotDurableError&) {
    return false;  // The caller must still end the remaining connections.
  }
  return true;
}

}  // namespace

nlohmann::json list_connections(NodeControl& node, const nlohmann::json& request,
                                const AdminLineSink& write_line) {
  const ConnectionFilter filter = ConnectionFilter::parse(request);
  const std::uint64_t limit = request.value("limit", UINT64_MAX);
  const bool should_end = request.value("end", false);
  std::uint64_t count = 0;
  std::optional<replica::SlotVersion> first_version;
  std::vector<ListedConnection> connections;
  std::shared_future<void> confirmation;
  bool is_durable = true;
  std::vector<primary::ConnectionKey> expired_keys;
  std::vector<packet::FlowKey> draining_keys;
  bool needs_another_scan = false;
  int scan_count = 1;
  for (std::uint32_t slot = 0, end_slot = 1; slot < end_slot && count < limit;) {
    check_client();
    QueryResult<std::vector<ListedConnection>> found;
    GroupTimeMs now_ms = 0;
    const auto version =
        node.read_committed_state([&](const nat::NatState& state, const nat::Policy& policy) {
          now_ms = node.get_group_time();
          found = find_connections(state, policy, filter, now_ms, slot, kScanSlotCount);
          end_slot = state.get_connection_end_slot();
          if (should_end) append_expired_keys(state, policy, filter, now_ms, slot, expired_keys);
          return found.batch;
        });
    if (std::exchange(first_version, version).value_or(version) != version)
      throw std::runtime_error("the node fetched a snapshot during the listing, which is incomplete");
    std::erase_if(found.value, [&](const ListedConnection& connection) {
      return scan_count > 1 && !connection.has_draining_mapping;
    });
    found.value.resize(std::min<std::uint64_t>(found.value.size(), limit - count));
    count += found.value.size();
    slot += kScanSlotCount;
    connections.insert(connections.end(), found.value.begin(), found.value.end());
    if (should_end && slot < end_slot && count < limit && connections.size() < kConnectionsPerTermination)
      continue;
    if (request.value("should_announce", false)) announce_connections(connections, now_ms, write_line);
    // An earlier command may have ended connections that match, and failed before that was durable.
    if (should_end)
      confirmation = node.get_operator_task().confirm_change(node.get_member_status().committed_batch);
    if (should_end && (!connections.empty() || !expired_keys.empty()))
      is_durable = end_connections(node, connections, expired_keys, write_line);
    needs_another_scan |= !expired_keys.empty();
    for (const primary::ConnectionKey& key : std::exchange(expired_keys, {}))
      draining_keys.push_back(key.flow);
    for (const ListedConnection& connection : connections) {
      if (!should_end || !connection.has_draining_mapping) continue;
      draining_keys.push_back(connection.get_key(Side::kInside));
      needs_another_scan = true;
    }
    write_connections(std::exchange(connections, {}), now_ms, write_line);
    if (slot >= end_slot && std::exchange(needs_another_scan, false) && scan_count++ < kMaxScanCount)
      slot = 0;
  }
  if (should_end) {
    log_info("the operator ended {} connections", count);
    if (!is_durable) throw primary::NotDurableError();
    // A repeated request has the limit 0 if its announced connections have used that up.
    if (!confirmation.valid())
      confirmation = node.get_operator_task().confirm_change(node.get_member_status().committed_batch);
    node.get_operator_task().wait_for_change(confirmation);
    wait_for_row_removal(node, std::move(draining_keys));
  }
  return {{"count", count}};
}

nlohmann::json end_announced_connections(NodeControl& node, const nlohmann::json& request) {
  std::vector<primary::ConnectionKey> keys = PendingTerminations::parse_request(request);
  node.wait_for_read_barrier();
  primary::OperatorTask& task = node.get_operator_task();
  try {
    task.wait_for_change(task.terminate_connections(std::move(keys)));
  } catch (const primary::NotDurableError&) {
    // The `connections` request that follows must end the rest, and then reports this.
  }
  return {};
}

}  // namespace ftnat::admin
