#include "nat/policy/policy.h"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>

#include "base/errors.h"

namespace ftnat::nat {
namespace {

constexpr std::uint32_t kMaxBlockCount = 1U << kBlockIndexBitCount;

std::uint64_t pack_static_key(Side side, packet::Protocol protocol, Endpoint endpoint) {
  return std::uint64_t{endpoint.address.value} << 32 | std::uint64_t{endpoint.port} << 16 |
         static_cast<std::uint64_t>(protocol) << 8 | to_index(side);
}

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
    merge_values(upper.timeouts.steady_margins_ms, entry.timeouts.steady_margins_ms, select_max);
    merge_values(upper.timeouts.hint_margins_ms, entry.timeouts.hint_margins_ms, select_max);
  }
  limits.erase(limits.begin());
  limits[0] = lower;
  limits[1] = upper;
}

std::vector<PoolRange> list_inside_ranges(const NatLayout& layout) {
  std::vector<PoolRange> ranges;
  for (const Ipv4Prefix& prefix : layout.inside_prefixes)
    ranges.push_back({prefix.address, static_cast<std::uint32_t>(prefix.get_address_count())});
  return ranges;
}

// The addresses of `ranges` that `excluded` lacks, as sorted ranges of which no two are adjacent.
std::vector<PoolRange> subtract_ranges(std::vector<PoolRange> ranges, std::vector<PoolRange> excluded) {
  const auto get_end = [](const PoolRange& range) { return std::uint64_t{range.first.value} + range.count; };
  std::ranges::sort(ranges, {}, &PoolRange::first);
  std::ranges::sort(excluded, {}, &PoolRange::first);
  std::vector<PoolRange> rest;
  auto next = excluded.begin();
  for (const PoolRange& range : ranges) {
    for (std::uint64_t first = range.first.value; first < get_end(range);) {
      while (next != excluded.end() && get_end(*next) <= first) ++next;
      if (next != excluded.end() && next->first.value <= first) {
        first = get_end(*next);
        continue;
      }
      const std::uint64_t end = next == excluded.end()
                                    ? get_end(range)
                                    : std::min<std::uint64_t>(get_end(range), next->first.value);
      if (rest.empty() || get_end(rest.back()) != first)
        rest.push_back({{static_cast<std::uint32_t>(first)}});
      rest.back().count += end - first;
      first = end;
    }
  }
  return rest;
}

}  // namespace

std::vector<PoolRange> extend_subscriber_ranges(std::vector<PoolRange> ranges, const NatLayout& layout) {
  std::ranges::copy(subtract_ranges(list_inside_ranges(layout), ranges), std::back_inserter(ranges));
  return ranges;
}

bool fits_layout(const PolicyData& data, const NatLayout& layout) {
  const auto has_block_size = [&](const BlockRange& range) {
    return range.block_size == layout.port_block_size;
  };
  return std::ranges::all_of(data.block_ranges, has_block_size) &&
         subtract_ranges(data.subscriber_ranges, list_inside_ranges(layout)).empty();
}

std::uint32_t Policy::get_max_address_count(const NatLayout& layout) {
  return std::min(kMaxExternalAddressCount, kMaxBlockCount / (kDynamicPortCount / layout.port_block_size));
}

void Policy::check_address_count(const NatLayout& layout, std::size_t address_count) {
  if (address_count <= get_max_address_count(layout)) return;
  throw InputError(
      fmt::format("nat.external_prefixes: with port_block_size = {}, the pool can have at most {} "
                  "addresses, including those that are draining",
                  layout.port_block_size, get_max_address_count(layout)));
}

Policy::Policy(const NatLayout& layout, PolicyData data, const Policy* previous)
    : data_(std::move(data)),
      max_connections_(data_.settings.max_connections == 0
                           ? layout.max_connections
                           : std::min(data_.settings.max_connections, layout.max_connections)),
      timeouts_(build_timeout_table(data_.settings.timeouts)),
      subscriber_ranges_(data_.subscriber_ranges.empty() ? extend_subscriber_ranges({}, layout)
                                                         : data_.subscriber_ranges),
      exempt_prefixes_(remove_nested_prefixes(data_.settings.exempt_destinations)),
      firewall_(previous != nullptr &&
                        previous->get_settings().firewall_rules == data_.settings.firewall_rules
                    ? previous->firewall_
                    : std::make_shared<Firewall>(data_.settings.firewall_rules)) {
  check_format_level("the policy", data_.format_level, layout.format_level);
  if (!fits_layout(data_, layout))
    throw InputError("the policy has other nat.inside_prefixes or another nat.port_block_size");
  for (const PoolRange& range : subscriber_ranges_) subscribers_.add_range(range.first, range.count);
  if (!subscribers_.finish_ranges()) throw InputError("nat.inside_prefixes: an address is listed twice");
  for (const PoolRange& range : data_.address_ranges) {
    check_address_count(layout, address_states_.size() + range.count);
    addresses_.add_range(range.first, range.count);
    address_states_.resize(address_states_.size() + range.count, range.state);
  }
  if (!addresses_.finish_ranges()) {
    throw InputError("nat.external_prefixes: an address is listed twice");
  }
  for (const StaticMapping& mapping : data_.settings.static_mappings) {
    static_mappings_[pack_static_key(Side::kInside, mapping.protocol, mapping.inside)] = &mapping;
    static_mappings_[pack_static_key(Side::kOutside, mapping.protocol, mapping.external)] = &mapping;
    if (const auto index = find_address_index(mapping.external.address)) {
      static_address_indexes_.emplace(mapping.inside.address.value, *index);
    }
  }
}

void Policy::set_batch(BatchIndex batch, const Policy* previous) {
  constexpr std::size_t kMaxReplacedLimitsCount = 16;
  batch_ = last_unknown_batch_ = default_mapping_batch_ = batch;
  mapping_batches_.reset();
  if (previous == nullptr) return;
  if (previous->get_recovery().generation == get_recovery().generation) inherit_mapping_batches(*previous);
  last_unknown_batch_ = previous->last_unknown_batch_;
  replaced_limits_ = previous->replaced_limits_;
  if (previous->get_egress_mtus() != get_egress_mtus() ||
      previous->timeouts_.steady_margins_ms != timeouts_.steady_margins_ms)
    replaced_limits_.push_back({batch, previous->get_egress_mtus(), previous->timeouts_});
  if (replaced_limits_.size() > kMaxReplacedLimitsCount) merge_oldest_limits(replaced_limits_);
}

void Policy::inherit_mapping_batches(const Policy& previous) {
  default_mapping_batch_ = previous.default_mapping_batch_;
  if (data_.settings.static_mappings == previous.data_.settings.static_mappings) {
    mapping_batches_ = previous.mapping_batches_;
    return;
  }
  MappingBatches batches;
  for (const StaticMapping& mapping : data_.settings.static_mappings) {
    const StaticMapping* earlier =
        previous.find_static_mapping(Side::kOutside, mapping.protocol, mapping.external);
    const BatchIndex batch = earlier != nullptr && *earlier == mapping
                                 ? previous.get_mapping_batch(mapping.protocol, mapping.external)
                                 : batch_;
    if (batch != default_mapping_batch_)
      batches[pack_static_key(Side::kOutside, mapping.protocol, mapping.external)] = batch;
  }
  mapping_batches_ = std::make_shared<const MappingBatches>(std::move(batches));
}

BatchIndex Policy::get_mapping_batch(packet::Protocol protocol, Endpoint external) const {
  if (!mapping_batches_) return default_mapping_batch_;
  const auto entry = mapping_batches_->find(pack_static_key(Side::kOutside, protocol, external));
  return entry == mapping_batches_->end() ? default_mapping_batch_ : entry->second;
}

std::optional<std::span<const ReplacedLimits>> Policy::find_limits_replaced_after(BatchIndex batch) const {
  if (batch < last_unknown_batch_) return std::nullopt;
  return std::span(std::ranges::upper_bound(replaced_limits_, batch, {}, &ReplacedLimits::batch),
                   replaced_limits_.end());
}

bool Policy::is_exempt(Ipv4Address address) const {
  const auto end = std::ranges::upper_bound(exempt_prefixes_, address, {}, &Ipv4Prefix::address);
  return end != exempt_prefixes_.begin() && (end - 1)->contains(address) && !is_external(address);
}

AddressSet Policy::collect_pool_addresses() const {
  std::vector<PoolRange> ranges = data_.address_ranges;
  std::ranges::sort(ranges, {}, &PoolRange::first);
  AddressSet pool;
  for (const PoolRange& range : ranges) {
    if (range.state != AddressState::kRetired) pool.append_range(range.first, range.count);
  }
  return pool;
}

Ipv4Address Policy::get_first_external_address() const {
  const auto& prefixes = data_.settings.external_prefixes;
  return prefixes.empty() ? Ipv4Address{} : prefixes.front().address;
}

const StaticMapping* Policy::find_static_mapping(Side side, packet::Protocol protocol,
                                                 Endpoint endpoint) const {
  if (static_mappings_.empty()) return nullptr;
  const auto iterator = static_mappings_.find(pack_static_key(side, protocol, endpoint));
  return iterator == static_mappings_.end() ? nullptr : iterator->second;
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
