#include "nat/policy/policy_change.h"

#include "nat/policy/assignment_change.h"
#include "nat/policy/numbering.h"
#include "nat/policy/port_forwards.h"
#include "nat/policy/static_quarantine.h"
#include "nat/policy/subscriber_drain.h"
#include "nat/pool/recovery_quarantine.h"

namespace ftnat::nat {
namespace {

// If another shard already uses the address, its quarantined ports no longer matter.
bool is_drained(const NatState& state, const Policy& policy, std::uint32_t address_index, GroupTimeMs now) {
  const Ipv4Address address = policy.get_address(address_index);
  return state.pool.addresses.get_derived(address_index).owned_block_count.get() == 0 &&
         state.pool.count_portless_connections(address_index) == 0 &&
         !has_quarantined_block(policy, address) &&
         (!has_ownerless_quarantine(state, policy, address_index, now) ||
          state.foreign_addresses.get_addresses()->has_conflict(policy, address));
}

ClassSet find_used_classes(const NatState& state) {
  ClassSet classes{};
  for (std::uint32_t slot = 1, end = state.get_connection_end_slot(); slot < end; ++slot)
    classes[state.connections.load(slot).row.class_index] = true;
  return classes;
}

NatSettings fit_connection_limit(NatSettings settings, const NatState& state, const Policy* previous) {
  // A logged limit stays, also on a primary whose table is smaller: that node starts again.
  if (previous != nullptr && has_logged_limit(*previous) &&
      (settings.max_connections == 0 ||
       settings.max_connections == previous->get_settings().max_connections)) {
    settings.max_connections = previous->get_settings().max_connections;
  } else if (settings.max_connections == 0 || settings.max_connections > state.layout.max_connections) {
    settings.max_connections = state.layout.max_connections;
  }
  return settings;
}

}  // namespace

std::shared_ptr<Policy> derive_policy(const NatState& state, const NatSettings& settings,
                                      const HashKey& hash_key, std::optional<RecoveryQuarantine> recovery,
                                      const Policy* compiled_rules, std::optional<SettingsVersion> version,
                                      GroupTimeMs now,
                                      std::optional<std::vector<StaticMapping>> port_forwards) {
  const auto previous = state.share_policy();
  const NatSettings no_settings;
  const NatSettings& previous_settings = previous ? previous->get_settings() : no_settings;
  const NumberedAddresses addresses = number_addresses(previous.get(), settings, [&](std::uint32_t index) {
    return is_drained(state, *previous, index, now);
  });
  const auto are_subscribers_drained = [&](std::uint32_t first, std::uint32_t count) {
    return find_undrained_subscriber(state, first, first + count) == first + count;
  };
  if (!port_forwards)
    port_forwards = previous ? previous->get_data().port_forwards : std::vector<StaticMapping>();
  port_forwards = fit_port_forwards(settings, *std::move(port_forwards));
  const std::vector<StaticMapping> mappings = list_static_mappings(settings, *port_forwards);
  const auto previous_mappings = previous ? previous->get_static_mappings() : std::vector<StaticMapping>();
  const std::vector<StaticMapping> removed_mappings = subtract_mappings(previous_mappings, mappings);
  PolicyData data{
      .hash_key = previous ? previous->get_data().hash_key : hash_key,
      .settings = fit_connection_limit(settings, state, previous.get()),
      .address_ranges = addresses.ranges,
      .recovery = recovery.value_or(previous ? previous->get_recovery() : RecoveryQuarantine()),
      .resets_rule_counters = previous && settings.firewall_rules != previous_settings.firewall_rules,
      .added_mappings = subtract_mappings(mappings, previous_mappings),
      .removed_mappings = removed_mappings,
      .version = version.value_or(previous ? previous->get_data().version : SettingsVersion()),
      .history = previous ? previous->get_data().history : log::History(),
      .format_level = previous ? previous->get_data().format_level : state.layout.format_level,
      .slot_numbering_id = previous ? previous->get_data().slot_numbering_id : 0,
      .subscriber_ranges = number_subscribers(previous.get(), settings, are_subscribers_drained),
      .block_ranges = addresses.block_ranges,
      .quarantined_blocks =
          previous ? list_quarantined_blocks(state, *previous, removed_mappings, settings.timeouts, now)
                   : std::vector<QuarantinedBlock>(),
      .class_names = number_classes(previous.get(), settings, [&] { return find_used_classes(state); }),
      .port_forwards = *std::move(port_forwards),
      .host_count = std::max(settings.nat64.get_max_hosts(), previous ? previous->get_data().host_count : 0)};
  if (previous) data.recovery_tick = recovery ? get_current_tick(now) : previous->get_data().recovery_tick;
  if (previous && data.format_level >= 1)
    data.closed_cones = derive_closed_cones(previous->get_data().closed_cones, previous_settings, settings);
  derive_assignments(previous.get(), now, data);
  return std::make_shared<Policy>(state.layout, std::move(data),
                                  compiled_rules != nullptr ? compiled_rules : previous.get());
}

bool has_logged_limit(const Policy& policy) { return policy.get_settings().max_connections != 0; }

std::shared_ptr<Policy> derive_recovery_policy(const NatState& state, GroupTimeMs now,
                                               bool has_unknown_ports) {
  return derive_policy(state, state.share_policy()->get_settings(), {},
                       start_recovery_quarantine(state, now, has_unknown_ports), nullptr, {}, now);
}

bool has_drained_address(const NatState& state, const Policy& policy, GroupTimeMs now) {
  for (std::uint32_t index = 0; index < policy.get_address_count(); ++index) {
    if (policy.get_address_state(index) == AddressState::kDraining && is_drained(state, policy, index, now))
      return true;
  }
  return false;
}

bool append_policy_batch(const NatState& state, log::Sequencer& sequencer, log::BatchLog& log,
                         log::BatchHeader header, Policy& policy, Bytes body) {
  header.kind = log::BatchKind::kPolicy;
  header.position.batch = sequencer.get_open_batch();
  // In place, since the link thread would spend most of its time on a copy's page faults.
  const MutableBytes batch = log.reserve(sizeof header + (body.size() + log::kLogWordBytes - 1) /
                                                             log::kLogWordBytes * log::kLogWordBytes);
  if (batch.empty()) return false;
  std::fill(std::ranges::copy(body, batch.begin() + sizeof header).out, batch.end(), 0);
  log::finish_batch(header, batch);
  log.publish();
  sequencer.open_batch(header.position.batch + 1);
  policy.set_batch(header.position.batch, state.share_policy().get());
  return true;
}

void install_appended_policy(NatState& state, std::shared_ptr<const Policy> policy) {
  const auto previous = state.share_policy();
  state.pool.vacate_generation(*policy);
  // The writers' shares and cached slots may exceed a lower limit.
  if (previous && policy->get_max_connections() < previous->get_max_connections())
    state.slots.reset(state.get_connection_end_slot(), state.slots.get_used_count());
  state.install_policy(std::move(policy));
}

bool append_policy(NatState& state, log::Sequencer& sequencer, log::BatchLog& log, log::BatchHeader header,
                   std::shared_ptr<Policy> policy, Bytes body) {
  if (!append_policy_batch(state, sequencer, log, header, *policy, body)) return false;
  install_appended_policy(state, std::move(policy));
  return true;
}

}  // namespace ftnat::nat
