#include "admin/row_removal.h"

#include <set>

#include "admin/admin_queries.h"
#include "admin/admin_server.h"
#include "base/logging.h"
#include "nat/policy/policy_change.h"

namespace ftnat::admin {
namespace {

constexpr std::chrono::milliseconds kRemovalPollInterval{20};
constexpr int kMaxRemovalPollCount = 500;

using InsideEndpoints = std::set<std::pair<packet::Protocol, Endpoint>>;

// The keys of the endpoints' rows, or none if one of those is live.
std::vector<packet::FlowKey> find_ended_keys(const NodeControl& node, const InsideEndpoints& endpoints) {
  std::vector<packet::FlowKey> keys;
  bool has_live_row = false;
  for (std::uint32_t slot = 0, end_slot = 1; slot < end_slot && !has_live_row; slot += kScanSlotCount) {
    if (has_client_disconnected()) return {};
    node.read_state([&](const nat::NatState& state, const nat::Policy& /*policy*/) {
      end_slot = state.get_connection_end_slot();
      for (std::uint32_t index = slot; index < std::min(end_slot, slot + kScanSlotCount); ++index) {
        const nat::Connection row = state.connections.load(index).row;
        if (row.has_flag(nat::Connection::kExempt) ||
            !endpoints.contains({row.protocol, row.get_local_endpoint(Side::kInside)}))
          continue;
        has_live_row |= row.is_live(node.get_group_time());
        keys.push_back(row.get_key(Side::kInside));
      }
    });
  }
  if (has_live_row) keys.clear();
  return keys;
}

}  // namespace

void wait_for_row_removal(const NodeControl& node, std::vector<packet::FlowKey> keys) try {
  for (int poll_count = 0;
       !keys.empty() && poll_count < kMaxRemovalPollCount && !has_client_disconnected();) {
    bool has_ended_row = false;
    node.read_state([&](const nat::NatState& state, const nat::Policy& /*policy*/) {
      const GroupTimeMs now_ms = node.get_group_time();
      for (std::uint32_t count = 0; count < kScanSlotCount && !keys.empty() && !has_ended_row; ++count) {
        const auto [slot, version] = state.find_connection(keys.back());
        has_ended_row = slot != nat::kNoSlot && !version.row.is_live(now_ms);
        if (!has_ended_row) keys.pop_back();
      }
    });
    if (!has_ended_row) continue;
    std::this_thread::sleep_for(kRemovalPollInterval);
    ++poll_count;
  }
} catch (const std::runtime_error& error) {
  log_debug("the wait for the removal of ended connections stopped: {}", error.what());
}

void wait_for_static_endpoints(const NodeControl& node, const nat::NatSettings& current,
                               const nat::NatSettings& next) try {
  InsideEndpoints endpoints;
  for (const nat::StaticMapping& mapping :
       nat::subtract_mappings(next.static_mappings, current.static_mappings)) {
    // The reload itself ends the connections of a static address.
    for (unsigned offset = 0; offset <= mapping.extra_port_count && !mapping.is_static_address(); ++offset)
      endpoints.emplace(mapping.protocol,
                        mapping.select_port(Side::kInside, mapping.inside.port + offset).inside);
  }
  if (!endpoints.empty()) wait_for_row_removal(node, find_ended_keys(node, endpoints));
} catch (const std::runtime_error& error) {
  log_debug("the search for ended connections stopped: {}", error.what());
}

}  // namespace ftnat::admin
