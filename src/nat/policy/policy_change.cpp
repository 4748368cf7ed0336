#include "nat/policy/policy_change.h"

#include "nat/policy/static_quarantine.h"
#include "nat/pool/recovery_quarantine.h"

namespace ftnat::nat {
namespace {

void append_address(std::vector<PoolRange>& ranges, Ipv4Address address, AddressState state) {
  if (!ranges.empty() && ranges.back().state == state &&
      ranges.back().first.value + ranges.back().count == address.value) {
    ++ranges.back().count;
  } else {
    ranges.push_back({address, 1, state});
  }
}

bool is_drained(const NatState& state, const Policy& policy, std::uint32_t address_index) {
  return policy.get_address_state(address_index) != AddressState::kActive &&
         state.pool.addresses.get_derived(address_index).owned_block_count.get() == 0 &&
         !has_quarantined_block(policy, policy.get_address(address_index));
}

std::vector<PoolRange> number_addresses(const NatState& state, const Policy* previous,
                                        const NatSettings& settings) {
  const AddressNumbering configured(settings.external_prefixes);
  std::vector<Ipv4Address> added;
  for (std::uint32_t index = 0; index < configured.get_count(); ++index) {
    const Ipv4Address address = configured.get_address(index);
    if (previous == nullptr || !previous->find_address_index(address)) added.push_back(address);
  }
  auto next_added = added.begin();
  std::vector<PoolRange> ranges;
  for (std::uint32_t index = 0; previous != nullptr && index < previous->get_address_count(); ++index) {
    const Ipv4Address address = previous->get_address(index);
    if (configured.find_index(address)) {
      append_address(ranges, address, AddressState::kActive);
    } else if (previous->get_address_state(index) == AddressState::kRetired && next_added != added.end()) {
      append_address(ranges, *next_added++, AddressState::kActive);
    } else {
      append_address(ranges, address,
                     is_drained(state, *previous, index) ? AddressState::kRetired : AddressState::kDraining);
    }
  }
  for (; next_added != added.end(); ++next_added) append_address(ranges, *next_added, AddressState::kActive);
  return ranges;
}

NatSettings fit_connection_limit(NatSettings settings, const NatState& state, const Policy* previous) {
  if (settings.max_connections == 0)
    settings.max_connections = previous != nullptr ? previous->get_max_connections() : UINT32_MAX;
  settings.max_connections = std::min(settings.max_connections, state.layout.max_connections);
  return settings;
}

}  // namespace

std::size_t count_unretired_addresses(const Policy* previous, const NatSettings& settings) {
  const AddressNumbering configured(settings.external_prefixes);
  std::size_t count = configured.get_count();
  for (std::uint32_t index = 0; previous != nullptr && index < previous->get_address_count(); ++index) {
    if (previous->get_address_state(index) != AddressState::kRetired &&
        !configured.find_index(previous->get_address(index)))
      ++count;
  }
  return count;
}

std::vector<StaticMapping> subtract_mappings(const NatSettings& settings, const NatSettings& other) {
  const auto get_fields = [](const StaticMapping& mapping) {
    return std::tuple(mapping.protocol, mapping.inside, mapping.external);
  };
  auto sorted = other.static_mappings;
  std::ranges::sort(sorted, {}, get_fields);
  auto difference = settings.static_mappings;
  std::erase_if(difference, [&](const StaticMapping& mapping) {
    return std::ranges::binary_search(sorted, get_fields(mapping), {}, get_fields);
  });
  return difference;
}

std::shared_ptr<Policy> derive_policy(const NatState& state, const NatSettings& settings,
                                      const HashKey& hash_key, std::optional<RecoveryQuarantine> recovery,
                                      const Policy* compiled_rules, std::optional<SettingsVersion> version,
                                      GroupTimeMs now) {
  const auto previous = state.share_policy();
  const NatSettings no_settings;
  const NatSettings& previous_settings = previous ? previous->get_settings() : no_settings;
  const std::vector<PoolRange> address_ranges = number_addresses(state, previous.get(), settings);
  BlockRange block_range{.block_size = static_cast<std::uint16_t>(state.layout.port_block_size)};
  for (const PoolRange& range : address_ranges) block_range.address_count += range.count;
  const std::vector<StaticMapping> removed_mappings = subtract_mappings(previous_settings, settings);
  return std::make_shared<Policy>(
      state.layout,
      PolicyData{
          .hash_key = previous ? previous->get_data().hash_key : hash_key,
          .settings = fit_connection_limit(settings, state, previous.get()),
          .address_ranges = address_ranges,
          .recovery = recovery.value_or(previous ? previous->get_recovery() : RecoveryQuarantine()),
          .resets_rule_counters = previous && settings.firewall_rules != previous_settings.firewall_rules,
          .added_mappings = subtract_mappings(settings, previous_settings),
          .removed_mappings = removed_mappings,
          .version = version.value_or(previous ? previous->get_data().version : SettingsVersion()),
          .history = previous ? previous->get_data().history : log::History(),
          .format_level = previous ? previous->get_data().format_level : state.layout.format_level,
          .slot_numbering_id = previous ? previous->get_data().slot_numbering_id : 0,
          .subscriber_ranges = extend_subscriber_ranges(
              previous ? previous->get_subscriber_ranges() : std::vector<PoolRange>(), state.layout),
          .block_ranges = {block_range},
          .quarantined_blocks =
              previous ? list_quarantined_blocks(state, *previous, removed_mappings, settings.timeouts, now)
                       : std::vector<QuarantinedBlock>()},
      compiled_rules != nullptr ? compiled_rules : previous.get());
}

bool has_logged_layout(const NatState& state, const Policy& policy) {
  return policy.get_settings().max_connections == policy.get_max_connections() &&
         policy.get_numbering().get_count() == state.subscribers.get_slot_count();
}

std::shared_ptr<Policy> derive_recovery_policy(const NatState& state, GroupTimeMs now,
                                               bool has_unknown_ports) {
  return derive_policy(state, state.share_policy()->get_settings(), {},
                       start_recovery_quarantine(state, now, has_unknown_ports));
}

bool has_drained_address(const NatState& state, const Policy& policy) {
  for (std::uint32_t index = 0; index < policy.get_address_count(); ++index) {
    if (policy.get_address_state(index) == AddressState::kDraining && is_drained(state, policy, index))
      return true;
  }
  return false;
}

bool append_policy(NatState& state, log::Sequencer& sequencer, log::BatchLog& log, log::BatchHeader header,
                   std::shared_ptr<Policy> policy, Bytes body) {
  header.kind = log::BatchKind::kPolicy;
  header.position.batch = sequencer.get_open_batch();
  if (!log.append(log::BatchView(log::build_batch(header, body).data()))) return false;
  sequencer.open_batch(header.position.batch + 1);
  const auto previous = state.share_policy();
  policy->set_batch(header.position.batch, previous.get());
  state.pool.vacate_generation(*policy);
  // The writers' shares and cached slots may exceed a lower limit.
  if (previous && policy->get_max_connections() < previous->get_max_connections())
    state.slots.reset(state.get_connection_end_slot(), state.slots.get_used_count());
  state.install_policy(std::move(policy));
  return true;
}

}  // namespace ftnat::nat
