#include "nat/policy/numbering.h"

#include <fmt/format.h>

#include <deque>
#include <map>

#include "base/errors.h"
#include "nat/policy/pool_map.h"

namespace ftnat::nat {
namespace {

void append_range(std::vector<PoolRange>& ranges, PoolRange range) {
  if (!ranges.empty() && ranges.back().state == range.state && ranges.back().get_end() == range.first.value) {
    ranges.back().count += range.count;
  } else {
    ranges.push_back(range);
  }
}

void append_address(NumberedAddresses& addresses, Ipv4Address address, AddressState state,
                    std::uint32_t block_size) {
  append_range(addresses.ranges, {address, 1, state});
  if (addresses.block_ranges.empty() || addresses.block_ranges.back().block_size != block_size)
    addresses.block_ranges.push_back({0, block_size});
  ++addresses.block_ranges.back().address_count;
}

// Sorted, and no two are adjacent.
std::vector<PoolRange> list_ranges(const AddressSet& addresses) {
  std::vector<PoolRange> ranges;
  for (const Ipv4Prefix& prefix : addresses.get_prefixes())
    append_range(ranges, {prefix.address, static_cast<std::uint32_t>(prefix.get_address_count())});
  return ranges;
}

std::vector<PoolRange> add_prefix_ids(std::vector<PoolRange> ranges, const NatSettings& settings) {
  std::uint32_t count = 0;
  for (const PoolRange& range : ranges) count += range.state == AddressState::kPrefixIds ? range.count : 0;
  if (const std::uint32_t limit = settings.nat64.get_max_subscribers(); limit > count)
    append_range(ranges, {{kFirstPrefixId + 1 + count}, limit - count, AddressState::kPrefixIds});
  return ranges;
}

}  // namespace

NumberedAddresses number_addresses(const Policy* previous, const NatSettings& settings,
                                   const std::function<bool(std::uint32_t)>& is_drained) {
  const AddressNumbering configured(settings.external_prefixes);
  const PoolMap pools(settings);
  std::map<std::uint32_t, std::deque<Ipv4Address>> added;  // By block size.
  for (std::uint32_t index = 0; index < configured.get_count(); ++index) {
    const Ipv4Address address = configured.get_address(index);
    if (previous != nullptr && previous->find_address_index(address)) continue;
    const PoolIndex pool = pools.find_pool(address);
    added[pool == 0 ? settings.port_block_size : settings.pools[pool - 1].port_block_size].push_back(address);
  }
  NumberedAddresses result;
  for (std::uint32_t index = 0; previous != nullptr && index < previous->get_address_count(); ++index) {
    const Ipv4Address address = previous->get_address(index);
    const AddressState state = previous->get_address_state(index);
    const std::uint32_t block_size = previous->get_blocks().find_address_range(index).block_size;
    if (state != AddressState::kRetired) {
      append_address(result, address,
                     configured.find_index(address)                          ? AddressState::kActive
                     : state == AddressState::kDraining && is_drained(index) ? AddressState::kRetired
                                                                             : AddressState::kDraining,
                     block_size);
    } else if (std::deque<Ipv4Address>& addresses = added[block_size]; addresses.empty()) {
      append_address(result, address, state, block_size);
    } else {
      append_address(result, addresses.front(), AddressState::kActive, block_size);
      addresses.pop_front();
    }
  }
  for (const auto& [block_size, addresses] : added) {
    for (const Ipv4Address address : addresses)
      append_address(result, address, AddressState::kActive, block_size);
  }
  return result;
}

std::vector<PoolRange> number_subscribers(
    const Policy* previous, const NatSettings& settings,
    const std::function<bool(std::uint32_t, std::uint32_t)>& is_drained) {
  const AddressSet inside(settings.inside_prefixes);
  if (previous == nullptr) return add_prefix_ids(list_ranges(inside), settings);
  const std::vector<PoolRange> configured = list_ranges(inside);
  const std::vector<PoolRange>& old_ranges = previous->get_data().subscriber_ranges;
  std::vector<PoolRange> ranges;
  std::uint32_t index = 0;
  for (const PoolRange& range : old_ranges) {
    if (range.state == AddressState::kPrefixIds) {
      ranges.push_back(range);
      index += range.count;
      continue;
    }
    auto next = std::ranges::upper_bound(configured, range.first.value, {}, &PoolRange::get_end);
    // In parts that are all configured, or all removed.
    for (std::uint64_t first = range.first.value; first < range.get_end();) {
      const bool is_configured = next != configured.end() && next->first.value <= first;
      const std::uint64_t end = is_configured              ? (next++)->get_end()
                                : next != configured.end() ? next->first.value
                                                           : range.get_end();
      const auto count = static_cast<std::uint32_t>(std::min(end, range.get_end()) - first);
      const bool is_retired = !is_configured && range.state != AddressState::kActive &&
                              (range.state == AddressState::kRetired || is_drained(index, count));
      append_range(ranges, {{static_cast<std::uint32_t>(first)},
                            count,
                            is_configured ? AddressState::kActive
                            : is_retired  ? AddressState::kRetired
                                          : AddressState::kDraining});
      first += count;
      index += count;
    }
  }
  const AddressSet numbered = collect_addresses(old_ranges, AddressState::kActive, AddressState::kRetired);
  for (const PoolRange& range : list_ranges(inside - numbered)) append_range(ranges, range);
  return add_prefix_ids(std::move(ranges), settings);
}

std::vector<std::string> number_classes(const Policy* previous, const NatSettings& settings,
                                        const std::function<ClassSet()>& find_used_classes) {
  std::vector<std::string> names;
  if (previous != nullptr) names = previous->get_data().class_names;
  const auto has_class = [](const NatSettings& owner, const std::string& name) {
    return std::ranges::count(owner.classes, name, &SubscriberClass::name) != 0;
  };
  std::optional<ClassSet> used_classes;
  for (const SubscriberClass& added : settings.classes) {
    if (std::ranges::count(names, added.name) != 0) continue;
    if (names.size() + 1 < kMaxClassCount) {
      names.push_back(added.name);
      continue;
    }
    if (!used_classes) used_classes = find_used_classes();
    // A class of the previous policy can still get connections.
    const auto unused = std::ranges::find_if(names, [&](const std::string& name) {
      return !(*used_classes)[&name - names.data() + 1] && !has_class(settings, name) &&
             (previous == nullptr || !has_class(previous->get_settings(), name));
    });
    if (unused == names.end()) {
      throw InputError(fmt::format(
          "nat.class: {} needs one of {} indexes, and a removed class keeps its index while it has "
          "connections; remove a class in an earlier reload, and end its connections or let them expire",
          added.name, kMaxClassCount - 1));
    }
    *unused = added.name;
  }
  return names;
}

}  // namespace ftnat::nat
