#include "nat/policy/policy.h"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>

#include "base/errors.h"
#include "nat/policy/numbering.h"
#include "nat/policy/pool_map.h"

namespace ftnat::nat {
namespace {

// The result is sorted and disjoint.
std::vector<Ipv4Prefix> remove_nested_prefixes(std::vector<Ipv4Prefix> prefixes) {
  std::ranges::sort(prefixes);
  std::vector<Ipv4Prefix> outermost;
  for (const Ipv4Prefix& prefix : prefixes) {
    if (outermost.empty() || !outermost.back().contains(prefix.address)) outermost.push_back(prefix);
  }
  return outermost;
}

// Replaces the first three entries by their lower and upper bounds. A packet that fares alike under those
// two does so under all values between them.
void merge_oldest_limits(std::vector<ReplacedLimits>& limits) {
  const auto select_min = [](auto first, auto second) { return std::min(first, second); };
  const auto select_max = [](auto first, auto second) { return std::max(first, second); };
  const auto merge_values = [](auto& values, const auto& other_values, auto select) {
    std::ranges::transform(values, other_values, values.begin(), select);
  };
  ReplacedLimits lower = limits[2];
  ReplacedLimits upper = limits[2];
  for (const ReplacedLimits& entry : std::span(limits).first(2)) {
    merge_values(lower.egress_mtus, entry.egress_mtus, select_min);
    merge_values(upper.egress_mtus, entry.egress_mtus, select_max);
    // The later entry has at least as many classes.
    for (std::size_t index = 0; index < upper.timeouts.size(); ++index) {
      TimeoutTable& table = upper.timeouts[index];
      merge_values(table.steady_margins_ms, entry.get_timeouts(index).steady_margins_ms, select_max);
      merge_values(table.hint_margins_ms, entry.get_timeouts(index).hint_margins_ms, select_max);
    }
  }
  limits.erase(limits.begin());
  limits[0] = lower;
  limits[1] = upper;
}

// Fills in what a policy before format version 5 lacks.
PolicyData complete_data(const NatLayout& layout, PolicyData data) {
  NatSettings& settings = data.settings;
  if (const auto& unlogged = layout.unlogged_settings; unlogged && data.subscriber_ranges.empty()) {
    settings.inside_prefixes = unlogged->inside_prefixes;
    settings.port_block_size = unlogged->port_block_size;
    settings.filtering = unlogged->filtering;
  }
  if (data.subscriber_ranges.empty()) data.subscriber_ranges = number_subscribers(nullptr, settings, {});
  if (data.block_ranges.empty() && !data.address_ranges.empty()) {
    data.block_ranges = {{.block_size = settings.port_block_size}};
    for (const PoolRange& range : data.address_ranges) data.block_ranges[0].address_count += range.count;
  }
  check_ranges(data.subscriber_ranges, data.address_ranges);
  return data;
}

}  // namespace

void check_ranges(const std::vector<PoolRange>& subscriber_ranges,
                  const std::vector<PoolRange>& address_ranges) {
  std::uint64_t subscriber_count = 0;
  for (const PoolRange& range : subscriber_ranges) subscriber_count += range.count;
  if (subscriber_count > kMaxSubscriberCount) {
    throw InputError(fmt::format(
        "nat.inside_prefixes: a group can number at most {} addresses, and these make {} with those that "
        "earlier reloads have removed, and with nat64.max_subscribers",
        kMaxSubscriberCount, subscriber_count));
  }
  const AddressSet common =
      collect_addresses(subscriber_ranges, AddressState::kActive, AddressState::kDraining) &
      collect_addresses(address_ranges, AddressState::kActive, AddressState::kDraining);
  if (common.is_empty()) return;
  throw InputError(fmt::format(
      "nat.inside_prefixes: {} would be both inside and external; remove it from one side, and add it to the "
      "other when `ftnat status` no longer shows it as draining",
      to_string(common.get_prefixes().front())));
}

Policy::Policy(const NatLayout& layout, PolicyData data, const Policy* previous)
    : data_(complete_data(layout, std::move(data))),
      max_connections_(data_.settings.max_connections == 0
                           ? layout.max_connections
                           : std::min(data_.settings.max_connections, layout.max_connections)),
      class_map_(data_.settings, data_.class_names, data_.subscriber_ranges),
      blocks_(data_.block_ranges),
      exempt_prefixes_(remove_nested_prefixes(data_.settings.exempt_destinations)),
      firewall_(previous != nullptr &&
                        previous->get_settings().firewall_rules == data_.settings.firewall_rules
                    ? previous->firewall_
                    : std::make_shared<Firewall>(data_.settings.firewall_rules)),
      static_mappings_(list_static_mappings(data_.settings, data_.port_forwards)) {
  check_format_level("the policy", data_.format_level, layout.format_level);
  timeouts_.fill(build_timeout_table(data_.settings.timeouts));
  for (std::size_t number = 0; number < data_.settings.classes.size(); ++number) {
    timeouts_[class_map_.get_classes()[number + 1].index] =
        build_timeout_table(data_.settings.classes[number].timeouts);
  }
  for (const ClassPolicy& subscriber_class : class_map_.get_classes())
    rule_class_ids_[subscriber_class.index] =
        firewall_->find_class_id(get_class_name(subscriber_class.index));
  for (const PoolRange& range : data_.subscriber_ranges) subscribers_.add_range(range);
  if (!subscribers_.finish_ranges()) throw InputError("nat.inside_prefixes: an address is listed twice");
  std::uint64_t address_count = 0;
  for (const PoolRange& range : data_.address_ranges) address_count += range.count;
  if (address_count != blocks_.get_address_count()) throw InputError("an external address has no block size");
  for (const PoolRange& range : data_.address_ranges) {
    addresses_.add_range(range);
    address_states_.resize(address_states_.size() + range.count, range.state);
  }
  if (!addresses_.finish_ranges()) throw InputError("nat.external_prefixes: an address is listed twice");
  assign_pools();
  index_assignments();
  number_prefix_slots();
  if (static_mappings_.find_overlap()) throw InputError("two static mappings have a port in common");
  for (const StaticMapping& mapping : get_static_mappings()) {
    if (const auto index = find_address_index(mapping.external.address)) {
      static_address_indexes_.emplace(mapping.inside.address.value, *index);
    }
  }
}

void Policy::number_prefix_slots() {
  std::uint64_t count = 0;
  bool is_valid = data_.host_count <= kMaxHostCount &&
                  std::ranges::count(data_.address_ranges, AddressState::kPrefixIds, &PoolRange::state) == 0;
  for (const PoolRange& range : data_.subscriber_ranges) {
    const bool has_ids = range.state == AddressState::kPrefixIds;
    is_valid &= has_ids ? range.first.value == kFirstPrefixId + 1 + count
                        : range.get_end() <= kFirstHostId ||
                              range.first.value >= kFirstPrefixId + kMaxSubscriberCount;
    count += has_ids ? range.count : 0;
    prefix_ids_.add_range(
        {range.first, range.count, has_ids ? AddressState::kActive : AddressState::kRetired});
  }
  if (!is_valid || count > kMaxIpv6SubscriberCount || !prefix_ids_.finish_ranges())
    throw InputError("nat.inside_prefixes: a multicast address, or invalid slots for IPv6 subscribers");
  prefix_end_slot_ = count == 0 ? 0 : count + 1;
}

void Policy::assign_pools() {
  std::vector<Ipv4Prefix> excluded_prefixes = data_.settings.excluded_addresses;
  for (const AddressPool& pool : data_.settings.pools)
    std::ranges::copy(pool.excluded_addresses, std::back_inserter(excluded_prefixes));
  for (const StaticMapping& mapping : get_static_mappings()) {
    if (mapping.is_static_address()) excluded_prefixes.push_back({mapping.external.address, 32});
  }
  for (const QuarantinedBlock& block : data_.quarantined_blocks) {
    if (block.first_port.port == 0) excluded_prefixes.push_back({block.first_port.address, 32});
  }
  const AddressNumbering excluded(remove_nested_prefixes(std::move(excluded_prefixes)));
  const PoolMap pools(data_.settings);
  address_pools_.resize(get_address_count(), kNoPool);
  for (std::uint32_t index = 0; index < get_address_count(); ++index) {
    if (get_address_state(index) == AddressState::kActive && !excluded.find_index(get_address(index)))
      address_pools_[index] = pools.find_pool(get_address(index));
    if (index == default_address_count_ && address_pools_[index] == 0) ++default_address_count_;
  }
}

void Policy::index_assignments() {
  if (data_.assignments.empty()) return;
  address_assignments_.resize(get_address_count());
  pool_formula_indexes_.resize(get_pool_count(), kNoIndex);
  for (const Assignment& assignment : data_.assignments) {
    const auto formula_index = static_cast<std::uint32_t>(formulas_.size());
    const AssignmentFormula& formula = formulas_.emplace_back(assignment);
    for (std::uint32_t offset = 0; offset < formula.get_addresses().get_count(); ++offset) {
      const Ipv4Address address = formula.get_addresses().get_address(offset);
      const auto index = find_address_index(address);
      if (!index) continue;  // It has been retired.
      if (blocks_.find_address_range(*index).block_size != assignment.block_size)
        throw InputError("an address of a deterministic pool has another block size");
      address_assignments_[*index] = {formula_index, formula.count_assigned_blocks(address)};
      if (get_pool(*index) != kNoPool) pool_formula_indexes_[get_pool(*index)] = formula_index;
    }
  }
}

std::uint32_t Policy::search_assigned_block(Ipv4Address inside_address) const {
  const auto subscriber = subscribers_.find_index(inside_address);
  const PoolIndex pool = subscriber ? find_class(*subscriber).pool : kNoPool;
  if (pool == kNoPool || pool_formula_indexes_[pool] == kNoIndex) return kNoIndex;
  const auto first_port = formulas_[pool_formula_indexes_[pool]].find_first_port(inside_address);
  const std::uint32_t block = first_port ? find_block(*first_port) : kNoIndex;
  return block != kNoIndex && get_pool(blocks_.get_address_index(block)) == pool ? block : kNoIndex;
}

bool Policy::may_own_block(std::uint32_t subscriber, std::uint32_t block) const {
  if (!is_assigned_block(block)) return true;
  const std::uint32_t index = blocks_.get_address_index(block);
  return formulas_[address_assignments_[index].formula_index].find_subscriber(
             {get_address(index), blocks_.get_first_port(block)}) == subscribers_.get_address(subscriber);
}

bool Policy::is_draining_mapping(const Connection& connection, Ipv4Address external,
                                 const ClassPolicy& subscriber_class) const {
  const auto index = find_address_index(external);
  if (!index) return false;  // The connection is exempt.
  return connection.has_flag(Connection::kStatic) ? get_address_state(*index) != AddressState::kActive
                                                  : !is_usable(*index, subscriber_class);
}

void Policy::set_batch(BatchIndex batch, const Policy* previous) {
  constexpr std::size_t kMaxReplacedLimitsCount = 16;
  batch_ = last_unknown_batch_ = batch;
  if (previous == nullptr) {
    mapping_batches_.clear();
  } else if (previous != mapping_batch_source_) {
    inherit_mapping_batches(*previous);
  }
  mapping_batch_source_ = nullptr;
  if (previous == nullptr) return;
  last_unknown_batch_ = previous->last_unknown_batch_;
  replaced_limits_ = previous->replaced_limits_;
  if (previous->get_egress_mtus() != get_egress_mtus() ||
      !std::ranges::equal(previous->timeouts_, timeouts_, {}, &TimeoutTable::steady_margins_ms,
                          &TimeoutTable::steady_margins_ms)) {
    const auto first = previous->timeouts_.begin();
    replaced_limits_.push_back(
        {batch, previous->get_egress_mtus(), {first, first + previous->data_.class_names.size() + 1}});
  }
  if (replaced_limits_.size() > kMaxReplacedLimitsCount) merge_oldest_limits(replaced_limits_);
}

void Policy::inherit_mapping_batches(const Policy& previous) {
  mapping_batch_source_ = &previous;
  mapping_batches_.clear();
  if (previous.get_recovery().generation != get_recovery().generation) return;
  for (const StaticMapping& mapping : get_static_mappings()) {
    const StaticMapping* earlier =
        previous.static_mappings_.find_mapping(Side::kOutside, mapping.protocol, mapping.external);
    mapping_batches_.push_back(earlier != nullptr && *earlier == mapping
                                   ? previous.get_mapping_batch(mapping.protocol, mapping.external)
                                   : kMaxBatchIndex);
  }
}

BatchIndex Policy::get_mapping_batch(packet::Protocol protocol, Endpoint external) const {
  const StaticMapping* mapping = static_mappings_.find_mapping(Side::kOutside, protocol, external);
  if (mapping == nullptr || mapping_batches_.empty()) return batch_;
  return std::min(mapping_batches_[mapping - get_static_mappings().data()], batch_);
}

std::optional<std::span<const ReplacedLimits>> Policy::find_limits_replaced_after(BatchIndex batch) const {
  if (batch < last_unknown_batch_) return std::nullopt;
  return std::span(std::ranges::upper_bound(replaced_limits_, batch, {}, &ReplacedLimits::batch),
                   replaced_limits_.end());
}

bool Policy::is_exempt(Ipv4Address address) const {
  if (exempt_prefixes_.empty()) return false;
  // Unlike std::upper_bound, this has no branch to mispredict.
  const Ipv4Prefix* first = exempt_prefixes_.data();
  for (std::size_t count = exempt_prefixes_.size(); count > 1; count -= count / 2)
    first += first[count / 2].address.value <= address.value ? count / 2 : 0;
  return first->contains(address) && !is_external(address);
}

Ipv4Address Policy::get_first_external_address() const {
  const auto& prefixes = data_.settings.external_prefixes;
  return prefixes.empty() ? Ipv4Address{} : prefixes.front().address;
}

BlockSpan Policy::find_blocks(const StaticMapping& mapping) const {
  const auto index = find_address_index(mapping.external.address);
  const std::uint16_t last_port = mapping.get_last_port(Side::kOutside);
  if (!index || last_port < kFirstDynamicPort) return {};
  // The highest ports of an address may be in no block.
  const std::uint32_t end = blocks_.get_first_block(*index) + blocks_.get_blocks_per_address(*index);
  const auto first_port = std::max<std::uint16_t>(mapping.external.port, kFirstDynamicPort);
  return {std::min(blocks_.find_port_block(*index, first_port), end),
          std::min(blocks_.find_port_block(*index, last_port), end - 1) + 1};
}

std::optional<std::uint32_t> Policy::find_static_address_index(Ipv4Address inside_address) const {
  const auto iterator = static_address_indexes_.find(inside_address.value);
  return iterator == static_address_indexes_.end() ? std::nullopt : std::optional(iterator->second);
}

std::uint64_t Policy::compute_keyed_hash(std::uint64_t first, std::uint64_t second) const {
  const std::array input{first, second};
  std::array<std::uint8_t, crypto_shorthash_BYTES> hash{};
  crypto_shorthash(hash.data(), get_object_bytes(input).data(), sizeof input, data_.hash_key.data());
  return load_unaligned<std::uint64_t>(hash.data());
}

}  // namespace ftnat::nat
