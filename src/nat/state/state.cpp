#include "nat/state/state.h"

#include <xxhash.h>

#include "nat/records.h"

namespace ftnat::nat {
namespace {

std::size_t get_nominal_size(const NatLayout& layout) {
  return get_nominal_slot_count(layout.max_connections);
}

// Only a connection that the subscriber has used opens the filter, so that a remote host cannot keep a
// mapping open by itself (RFC 7857 section 7).
bool has_permission(const Connection& connection) {
  return connection.get_filtering() != Filtering::kAddressAndPortDependent &&
         connection.has_flag(Connection::kHasOutbound) &&
         !connection.has_flag(Connection::kTerminated | Connection::kWaitsForDisk) &&
         connection.uses_filtering();
}

MappingKey make_permission_key(const Policy& policy, const packet::FlowKey& inbound_key,
                               Filtering filtering) {
  const bool checks_address = filtering == Filtering::kAddressDependent;
  return MappingKey::for_permission(policy.find_address_index(inbound_key.local_address).value_or(0),
                                    inbound_key.protocol, inbound_key.local_port,
                                    checks_address ? inbound_key.remote_address : Ipv4Address{});
}

// The value of the connection's permission.
Endpoint get_permitted_endpoint(const Connection& connection) {
  const auto [address, port] = connection.get_local_endpoint(Side::kInside);
  return {is_host_id(address) ? address : Ipv4Address{}, port};
}

bool is_verified(const Connection& connection) {
  return connection.protocol != packet::Protocol::kNone && !connection.has_flag(Connection::kUnverified);
}

log::SnapshotCapture create_capture(const NatLayout& layout, std::size_t writer_count) {
  return {writer_count, std::max<std::size_t>(layout.max_connections / 20,
                                              std::min<std::size_t>(16 * get_nominal_size(layout), 262'144))};
}

template <class... Values>
std::uint64_t hash_values(const Values&... values) {
  std::uint64_t hash = 0;
  ((hash = XXH3_64bits_withSeed(&values, sizeof values, hash)), ...);
  return hash;
}

}  // namespace

NatState::NatState(NatLayout nat_layout, std::size_t writer_count, const RandomSource& random)
    : layout(std::move(nat_layout)),
      captures{{create_capture(layout, writer_count), create_capture(layout, writer_count),
                create_capture(layout, writer_count)},
               log::UndoLog(writer_count)},
      worker_gate(writer_count),
      replay_pool("replay", writer_count),
      counters(get_traffic_counter(0, Side::kInside),
               get_traffic_counter(kMaxSubscriberCount, Side::kInside)),
      subscribers(kSubscriberTable, 0, captures, kMaxSubscriberCount),
      subscriber_details(kSubscriberDetailTable, 0, captures, kMaxSubscriberCount),
      connections(kConnectionTable, get_max_slot_count(layout.max_connections), captures),
      pool(captures),
      flow_index(2 * get_nominal_size(layout), random),
      mappings(get_nominal_size(layout), random),
      permissions(get_nominal_size(layout), random),
      slots(connections, writer_count),
      expiries(connections.get_slot_count()),
      bindings(captures, random),
      writer_count_(writer_count) {}

void NatState::prefault() const {
  counters.prefault(get_traffic_counter(0, Side::kInside));
  connections.prefault(get_nominal_size(layout));
  flow_index.prefault();
  mappings.prefault();
  slots.prefault();
  expiries.prefault(get_nominal_size(layout));
}

void NatState::prefault_tables(const Policy& policy) const {
  std::uint32_t end = 0;
  for (const PoolRange& range : policy.get_data().subscriber_ranges) {
    const std::uint32_t first = std::exchange(end, end + range.count);
    if (range.state == AddressState::kRetired) continue;
    counters.prefault(get_traffic_counter(end, Side::kInside), get_traffic_counter(first, Side::kInside));
    subscribers.prefault(end, first);
    subscriber_details.prefault(end, first);
    portless_counts_.prefault(end, first);
  }
  if (policy.get_class_map().has_permissions()) permissions.prefault();
  pool.prefault(policy);
  bindings.prefault(policy);
}

std::size_t NatState::estimate_size_bytes(const TableDemand& demand) const {
  return get_traffic_counter(demand.subscriber_count, Side::kInside) * CounterTable::get_slot_bytes() +
         demand.subscriber_count *
             (subscribers.get_slot_bytes() + subscriber_details.get_slot_bytes() + sizeof(std::uint32_t)) +
         get_nominal_size(layout) * (connections.get_slot_bytes() + sizeof(Tick)) +
         flow_index.get_size_bytes() + mappings.get_size_bytes() +
         (demand.has_permissions ? permissions.get_size_bytes() : 0) + PortPool::estimate_size_bytes(demand) +
         Bindings::estimate_size_bytes(demand.prefix_count, demand.host_count);
}

void NatState::extend_tables(const Policy& policy) {
  const std::uint32_t subscriber_count = policy.get_numbering().get_count();
  counters.extend_to(get_traffic_counter(subscriber_count, Side::kInside));
  subscribers.extend_to(subscriber_count);
  subscriber_details.extend_to(subscriber_count);
  bindings.extend_tables(policy);
}

std::shared_ptr<const Policy> NatState::share_policy() const {
  const std::lock_guard guard(policy_mutex_);
  return policy_;
}

void NatState::install_policy(std::shared_ptr<const Policy> policy) {
  extend_tables(*policy);
  pool.install_policy(*policy, policy_.get());
  bindings.install_policy(*policy);
  slots.set_limit(policy->get_max_connections());
  std::shared_ptr<const Policy> cleared_policy;  // Freed outside the lock.
  const std::lock_guard guard(policy_mutex_);
  policy_.swap(policy);
  cleared_policy_.swap(cleared_policy);
}

std::shared_ptr<const Policy> NatState::share_last_policy() const {
  const std::lock_guard guard(policy_mutex_);
  return policy_ ? policy_ : cleared_policy_;
}

std::optional<Ipv6Prefix> NatState::find_prefix(const Policy& policy, std::uint32_t subscriber) const {
  const std::uint32_t slot = policy.find_prefix_slot(subscriber);
  if (slot == kNoSlot || slot >= policy.get_prefix_end_slot()) return std::nullopt;
  const PrefixRow row = bindings.prefixes.load(slot).row;
  return row.is_used() ? std::optional(row.get_prefix()) : std::nullopt;
}

const ClassPolicy& NatState::find_ipv6_class(const Policy& policy, std::uint32_t subscriber) const {
  const std::optional<Ipv6Prefix> prefix = find_prefix(policy, subscriber);
  return prefix && policy.get_settings().nat64.is_in_inside_prefix(prefix->address)
             ? policy.get_class_map().find_ipv6_class(prefix->address)
             : policy.find_class(subscriber);
}

const ClassPolicy& NatState::find_host_class(std::uint32_t subscriber, Ipv4Address host_id,
                                             const ClassPolicy& subscriber_class) const {
  const Nat64Settings& settings = policy_->get_settings().nat64;
  const PrefixRow prefix = bindings.prefixes.load(policy_->find_prefix_slot(subscriber)).row;
  if (prefix.length >= settings.subscriber_prefix_length || subscriber_class.is_removed()) [[likely]]
    return subscriber_class;
  const Ipv6Address host = bindings.hosts.load(get_host_slot(host_id)).row.address;
  return settings.is_in_inside_prefix(host) ? policy_->get_class_map().find_ipv6_class(host)
                                            : policy_->find_class(subscriber);
}

SubscriberName NatState::get_subscriber_name(const Policy& policy, std::uint32_t subscriber) const {
  const std::optional<Ipv6Prefix> prefix = find_prefix(policy, subscriber);
  return prefix ? SubscriberName(*prefix) : policy.get_numbering().get_address(subscriber);
}

std::optional<std::uint32_t> NatState::find_ipv6_subscriber(const Policy& policy, Ipv6Address address) const {
  const std::lock_guard guard(bindings.lock);
  std::uint32_t slot = bindings.find_prefix(policy.get_settings().nat64.get_subscriber_prefix(address));
  // It may be from before a reload of the length.
  for (std::uint8_t length = kMaxSubscriberPrefixLength;
       slot == kNoSlot && length >= kMinSubscriberPrefixLength; --length)
    slot = bindings.find_prefix({mask_address(address, length), length});
  if (slot == kNoSlot || slot >= policy.get_prefix_end_slot()) return std::nullopt;
  return policy.get_prefix_subscriber(slot);
}

CounterRow NatState::load_traffic(const Policy& policy, std::uint32_t subscriber, Side side) const {
  const CounterRow total = counters.load(get_traffic_counter(subscriber, side));
  const std::uint32_t slot = policy.find_prefix_slot(subscriber);
  if (slot == kNoSlot) return total;
  const PrefixRow row = bindings.prefixes.load(slot).row;
  if (!row.is_used()) return {};
  const CounterRow& base = row.counter_bases[to_index(side)];  // A recovery can lose counts.
  return {total.packet_count - std::min(total.packet_count, base.packet_count),
          total.byte_count - std::min(total.byte_count, base.byte_count)};
}

bool NatState::is_idle_prefix(std::uint32_t subscriber) const {
  return bindings.prefixes.get_derived(policy_->find_prefix_slot(subscriber)).host_count.get() == 0 &&
         subscribers.get_derived(subscriber).root_block.get() == kNoIndex;
}

FoundConnection NatState::find_connection(const packet::FlowKey& key) const {
  FoundConnection found;
  found.slot = flow_index.find(flow_index.compute_hash(key), [&](std::uint32_t slot) {
    found.version = connections.load(slot);
    return found.version.row.has_key(key);
  });
  return found;
}

MappingKey NatState::get_permission_key(const packet::FlowKey& inbound_key, Filtering filtering) const {
  return make_permission_key(*policy_, inbound_key, filtering);
}

std::optional<ConnectionTable::Version> NatState::find_pcp_mapping(std::uint32_t subscriber,
                                                                   const packet::FlowKey& inbound_key) const {
  if (!find_class(subscriber).allows_pcp) return std::nullopt;
  const auto [slot, version] = find_connection(make_pcp_mapping_key(inbound_key));
  if (slot == kNoSlot || version.row.kind != ConnectionKind::kPcpMapping ||
      version.row.has_flag(Connection::kTerminated))
    return std::nullopt;
  return version;
}

std::optional<Endpoint> NatState::find_permitted_endpoint(std::uint32_t subscriber,
                                                          const packet::FlowKey& inbound_key) const {
  if (const auto mapping = find_pcp_mapping(subscriber, inbound_key))
    return mapping->row.get_local_endpoint(Side::kInside);
  const ClassPolicy& subscriber_class = find_class(subscriber);
  if (subscriber_class.filtering == Filtering::kAddressAndPortDependent) return std::nullopt;
  const Filtering earlier_filtering = subscriber_class.filtering == Filtering::kAddressDependent
                                          ? Filtering::kEndpointIndependent
                                          : Filtering::kAddressDependent;
  for (const Filtering filtering : {subscriber_class.filtering, earlier_filtering}) {
    std::optional<Endpoint> inside = permissions.find(get_permission_key(inbound_key, filtering));
    if (!inside) continue;
    if (!is_host_id(inside->address)) inside->address = get_numbering().get_address(subscriber);
    const Filtering present_filtering =
        find_connection_class(subscriber, inside->address, subscriber_class).filtering;
    if (present_filtering == Filtering::kAddressAndPortDependent) break;
    if (filtering <= present_filtering || !has_closed_cone(inside->address)) return inside;
  }
  return std::nullopt;
}

bool NatState::has_closed_cone(Ipv4Address inside_address) const {
  const ClosedCones& cones = policy_->get_data().closed_cones;
  return is_host_id(inside_address)
             ? cones.contains(bindings.hosts.load(get_host_slot(inside_address)).row.address)
             : cones.contains(inside_address);
}

void NatState::update_flag_state(const Connection& before, const Connection& after) {
  if (const bool is_added = after.has_flag(Connection::kUnverified);
      is_added != before.has_flag(Connection::kUnverified))
    unverified_count_.fetch_add(is_added ? 1 : -1, std::memory_order_relaxed);
  if (const bool is_added = is_verified(after); is_added != is_verified(before)) {
    const Connection& connection = is_added ? after : before;
    subscribers.get_derived(connection.subscriber).verified_count.add(connection.protocol, is_added ? 1 : -1);
  }
  const auto count_termination = [this](const Connection& connection, int change) {
    subscribers.get_derived(connection.subscriber).terminated_count.add(change);
    if (connection.get_links().has_mapping) mappings.add_terminated(get_mapping_key(connection), change);
  };
  if (before.has_flag(Connection::kTerminated)) count_termination(before, -1);
  if (after.has_flag(Connection::kTerminated)) count_termination(after, 1);
  if (has_permission(before) && has_permission(after) && before.filtering == after.filtering) return;
  if (has_permission(before))
    permissions.remove_reference(get_permission_key(before.get_key(Side::kOutside), before.get_filtering()));
  if (!has_permission(after)) return;
  permissions.add_reference(get_permission_key(after.get_key(Side::kOutside), after.get_filtering()),
                            get_permitted_endpoint(after));
}

[[gnu::noinline]] void NatState::count_shared_portless(const Connection& connection, int change) {
  const std::uint32_t index =
      policy_->find_address_index(connection.get_local_endpoint(Side::kOutside).address).value();
  pool.addresses.get_derived(index).portless_count.fetch_add(change, std::memory_order_relaxed);
  // A rest neither pairs its subscriber nor conflicts with a static mapping of it.
  (connection.kind == ConnectionKind::kRemoteHostRest
       ? subscriber_details.get_derived(connection.subscriber).untranslated_count
       : portless_counts_[connection.subscriber]) += change;
}

void NatState::count_exempt_connection(const Connection& connection, int change) {
  exempt_count_.fetch_add(change, std::memory_order_relaxed);
  subscriber_details.get_derived(connection.subscriber).untranslated_count += change;
}

[[gnu::flatten]] std::uint32_t NatState::link_connection_without_keys(const Connection& connection) {
  SubscriberUsage& usage = subscribers.get_derived(connection.subscriber);
  const ConnectionLinks links = connection.get_links();
  const Endpoint external = connection.get_local_endpoint(Side::kOutside);
  usage.connection_count.add();
  if (connection.has_flag(Connection::kExtended)) [[unlikely]]
    ++bindings.get_reference_count(get_host_slot(connection.get_local_endpoint(Side::kInside).address));
  if (connection.has_flag(Connection::kExempt)) count_exempt_connection(connection, 1);
  if (connection.holds_remote_host()) count_shared_portless(connection, 1);
  std::uint32_t reserved_block = kNoIndex;
  if (links.has_mapping && mappings.add_reference(get_mapping_key(connection), external) &&
      links.binds_port) {
    const std::uint32_t block = policy_->find_block(external);
    if (pool.link_port(usage, block, connection.protocol, external.port)) reserved_block = block;
  }
  update_flag_state({}, connection);
  return reserved_block;
}

[[gnu::flatten]] std::uint32_t NatState::link_connection(std::uint32_t slot, const Connection& connection) {
  const std::uint32_t reserved_block = link_connection_without_keys(connection);
  if (!connection.get_links().has_flow_keys) return reserved_block;
  flow_index.insert(flow_index.compute_hash(connection.get_key(Side::kInside)), slot);
  flow_index.insert(flow_index.compute_hash(connection.get_key(Side::kOutside)), slot);
  return reserved_block;
}

[[gnu::flatten]] std::uint32_t NatState::unlink_connection(std::uint32_t slot, const Connection& connection) {
  const ConnectionLinks links = connection.get_links();
  if (links.has_flow_keys) {
    flow_index.erase(flow_index.compute_hash(connection.get_key(Side::kInside)), slot);
    flow_index.erase(flow_index.compute_hash(connection.get_key(Side::kOutside)), slot);
  }
  update_flag_state(connection, {});
  SubscriberUsage& usage = subscribers.get_derived(connection.subscriber);
  const Endpoint external = connection.get_local_endpoint(Side::kOutside);
  usage.connection_count.subtract();
  if (connection.has_flag(Connection::kExtended)) [[unlikely]]
    --bindings.get_reference_count(get_host_slot(connection.get_local_endpoint(Side::kInside).address));
  if (connection.has_flag(Connection::kExempt)) count_exempt_connection(connection, -1);
  if (connection.holds_remote_host()) count_shared_portless(connection, -1);
  if (!links.has_mapping || !mappings.remove_reference(get_mapping_key(connection)) || !links.binds_port)
    return kNoIndex;
  const std::uint32_t block = policy_->find_block(external);
  return pool.unlink_port(usage, block, connection.protocol, external.port) ? block : kNoIndex;
}

bool NatState::has_index_entries(const Policy& policy, std::uint32_t slot,
                                 const Connection& connection) const {
  const ConnectionLinks links = connection.get_links();
  const Endpoint external = connection.get_local_endpoint(Side::kOutside);
  const auto has_key = [&](Side side) {
    return flow_index.find(flow_index.compute_hash(connection.get_key(side)),
                           [slot](std::uint32_t found_slot) { return found_slot == slot; }) == slot;
  };
  if (links.has_flow_keys && (!has_key(Side::kInside) || !has_key(Side::kOutside))) return false;
  if (links.has_mapping && (mappings.find(get_mapping_key(connection)) != external ||
                            !mappings.has_valid_count(get_mapping_key(connection))))
    return false;
  if (links.binds_port) {
    const std::uint32_t block = policy.find_block(external);
    if (block == kNoIndex) return false;
    // Not PortPool::is_port_used(), whose layout a reload replaces.
    const BlockLayout& blocks = policy.get_blocks();
    const std::uint32_t offset = external.port - blocks.get_first_port(block);
    const std::uint64_t word =
        blocks.get_groups_per_block(block) == 1
            ? pool.blocks.get_derived(block).bound_ports.get()
            : pool.get_large_bitmap_word(blocks.get_first_group(block) + offset / kGroupPortCount);
    if ((word >> offset % kGroupPortCount & 1) == 0) return false;
  }
  if (!has_permission(connection)) return true;
  const MappingKey key =
      make_permission_key(policy, connection.get_key(Side::kOutside), connection.get_filtering());
  return permissions.find(key) == get_permitted_endpoint(connection) && permissions.has_valid_count(key);
}

void NatState::complete_expiry_page(std::size_t page) {
  const std::uint32_t end_slot = get_connection_end_slot();
  expiries.complete_page(page, [&](std::uint32_t slot) {
    if (slot >= end_slot) return kNoTick;
    const Connection row = connections.load(slot).row;
    return row.protocol == packet::Protocol::kNone ? kNoTick : row.get_sweep_tick();
  });
}

std::uint32_t NatState::add_link_prefetches(const Connection& connection, PrefetchList& list) const {
  list.add_write(subscribers.locate(connection.subscriber));
  for (const Side side : {Side::kInside, Side::kOutside}) {
    list.add_write(flow_index.locate(flow_index.compute_hash(connection.get_key(side))));
  }
  return add_mapping_prefetches(connection, list);
}

void NatState::add_open_block_prefetches(std::uint32_t subscriber, PrefetchList& list) const {
  const SubscriberUsage& usage = subscribers.get_derived(subscriber);
  const std::uint32_t root_block = usage.root_block.get();
  if (root_block != kNoIndex) {
    list.add_write(pool.blocks.locate(root_block));
    if (usage.port_count.get() == 0) pool.add_allocation_prefetches(root_block, list);
  }
  const ReservedPorts set = subscribers.load(subscriber).row.first_set;
  const std::uint32_t block = pool.get_block(set.group);
  if (set.bits != 0 && block != root_block && block < pool.get_block_count())
    list.add_write(pool.blocks.locate(block));
}

bool NatState::may_need_details(std::uint32_t subscriber) const {
  const SubscriberRow row = subscribers.load(subscriber).row;
  return ((row.first_set.bits & (row.first_set.bits - 1)) == 0) | !row.has_second_set |
         (subscribers.get_derived(subscriber).port_count.get() == 0) |
         (pool.get_quarantined_group_count() != 0) | (find_class(subscriber).max_connection_rate != 0);
}

void NatState::add_second_set_prefetches(std::uint32_t subscriber, PrefetchList& list) const {
  const ReservedPorts set = subscriber_details.load(subscriber).row.second_set;
  const std::uint32_t block = pool.get_block(set.group);
  if (set.bits != 0 && block < pool.get_block_count()) list.add_write(pool.blocks.locate(block));
}

void NatState::clear() {
  captures.undo_log.clear();
  captures.undo_log.set_recording(false);
  if (policy_ == nullptr) return;  // Nothing is stored before a policy.
  counters.clear();
  exempt_count_ = 0;
  unverified_count_ = 0;
  subscribers.clear(subscribers.get_slot_count());
  subscriber_details.clear(subscriber_details.get_slot_count());
  portless_counts_.clear(subscribers.get_slot_count());
  connections.clear(get_connection_end_slot());
  expiries.clear(get_connection_end_slot());
  pool.clear();
  bindings.clear();
  if (slots.get_end_slot() > 1) {
    flow_index.clear();
    mappings.clear();
    permissions.clear();
  }
  slots.reset(1, 0);
  const std::lock_guard guard(policy_mutex_);
  cleared_policy_ = std::exchange(policy_, nullptr);
}

std::uint64_t NatState::compute_digest(bool covers_slots) const {
  if (policy_ == nullptr) return 0;
  const auto encoded_policy = encode_policy(policy_->get_data());
  std::uint64_t digest = XXH3_64bits(encoded_policy.data(), encoded_policy.size());
  for (std::uint32_t slot = 1; slot < get_connection_end_slot(); ++slot) {
    const Connection connection = connections.load(slot).row;
    if (connection.protocol != packet::Protocol::kNone)
      digest += hash_values(covers_slots ? slot : kNoSlot, connection);
    if (connection.has_flag(Connection::kTerminated)) --digest;
    if (connection.has_flag(Connection::kUnverified)) --digest;
    if (connection.holds_remote_host()) --digest;
  }
  digest += get_unverified_count();  // The rows' flags have subtracted it.
  digest += bindings.compute_digest();
  for (std::uint32_t index = 0; index < subscribers.get_slot_count(); ++index) {
    if (subscribers.get_batch(index) == 0) continue;
    SubscriberUsage& usage = subscribers.get_derived(index);
    const std::uint32_t first_open_block =
        BlockTree(pool.blocks, usage).find_block(0, kNoIndex, BlockUsage::kOpen | BlockUsage::kSpare);
    digest += usage.terminated_count.get();  // The rows' flags have subtracted it.
    SubscriberRow row = subscribers.load(index).row;
    row.first_set.batch_low_bits = 0;
    digest += hash_values(index, row, subscriber_details.load(index).row.rate_arrivals_us,
                          load_reservations(index).row.copy_without_batches(), usage.connection_count.get(),
                          usage.count_unverified(), usage.port_count.get(),
                          BlockTree(pool.blocks, usage).count_blocks(), first_open_block);
  }
  for (std::uint32_t index = 0; index < pool.get_address_count(); ++index) {
    digest += hash_values(index, pool.addresses.load(index).row,
                          pool.addresses.get_derived(index).owned_block_count.get());
    digest += pool.count_portless_connections(index);  // The rows have subtracted it.
  }
  for (std::uint32_t block = 0; block < pool.get_block_count(); ++block) {
    if (pool.get_owner(block) == kNoIndex) continue;
    digest += hash_values(block, pool.blocks.load(block).row,
                          static_cast<std::uint16_t>(pool.count_bound_ports(block)));
    if (pool.blocks.get_derived(block).get_flags() != pool.compute_flags(block)) digest += hash_values(block);
  }
  for (std::uint32_t group = 0; group < pool.get_quarantined_group_count(); ++group) {
    if (const QuarantineRow row = pool.quarantined_ports.load(group).row; row.bits != 0)
      digest += hash_values(group, row);
  }
  for (std::uint32_t group = 0; group < pool.get_quarantine_detail_count(); ++group) {
    if (const QuarantineDetailRow row = pool.quarantine_details.load(group).row; row.end_tick != kNoTick)
      digest += hash_values(group, row);
  }
  return digest;
}

}  // namespace ftnat::nat
