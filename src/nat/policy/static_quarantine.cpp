#include "nat/policy/static_quarantine.h"

#include <map>

namespace ftnat::nat {

std::vector<QuarantinedBlock> list_quarantined_blocks(const NatState& state, const Policy& previous,
                                                      const std::vector<StaticMapping>& removed_mappings,
                                                      const Timeouts& timeouts, GroupTimeMs now) {
  std::map<Endpoint, Tick> end_ticks;
  for (const auto& [first_port, end_tick] : previous.get_data().quarantined_blocks)
    end_ticks[first_port] = end_tick;
  // The mappings' connections are ended after `now`, and other nodes may pass their packets until they see
  // that.
  const Tick new_end_tick = get_tick_after(now + kMaxRowStalenessMs + timeouts.port_block_quarantine_ms);
  for (const StaticMapping& mapping : removed_mappings) {
    if (timeouts.port_block_quarantine_ms == 0) break;
    const auto extend_quarantine = [&](std::uint16_t first_port) {
      Tick& end_tick = end_ticks[{mapping.external.address, first_port}];
      end_tick = std::max(end_tick, new_end_tick);
    };
    if (mapping.is_static_address()) {
      extend_quarantine(0);
      continue;
    }
    for (auto [block, end] = previous.find_blocks(mapping); block < end; ++block)
      extend_quarantine(previous.get_blocks().get_first_port(block));
  }
  // Another shard already uses the ports of these.
  const AddressSet foreign_addresses = state.foreign_addresses.get_addresses()->find_conflicts(previous);
  std::vector<QuarantinedBlock> blocks;
  for (const auto& [first_port, end_tick] : end_ticks) {
    if (get_current_tick(now) < end_tick &&
        !foreign_addresses.contains(AddressSet({{first_port.address, 32}})))
      blocks.push_back({first_port, end_tick});
  }
  return blocks;
}

bool has_ended_quarantine(const NatState& state, const Policy& policy, GroupTimeMs now) {
  const std::vector<QuarantinedBlock>& blocks = policy.get_data().quarantined_blocks;
  return !blocks.empty() &&
         list_quarantined_blocks(state, policy, {}, policy.get_settings().timeouts, now) != blocks;
}

bool has_quarantined_block(const Policy& policy, Ipv4Address address) {
  return std::ranges::binary_search(policy.get_data().quarantined_blocks, address, {},
                                    [](const QuarantinedBlock& block) { return block.first_port.address; });
}

}  // namespace ftnat::nat
