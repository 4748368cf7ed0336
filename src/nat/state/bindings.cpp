#include "nat/state/bindings.h"

#include <xxhash.h>

#include "nat/state/subscriber.h"

namespace ftnat::nat {

Bindings::Bindings(log::CaptureSet& captures, const RandomSource& random)
    : prefixes(kPrefixTable, 0, captures, kMaxIpv6SubscriberCount + 1),
      hosts(kHostTable, 0, captures, kMaxSubscriberCount),  // Every host ID can be loaded.
      hash_(random),
      used_prefixes_(kMaxIpv6SubscriberCount + 1),
      used_hosts_(kMaxHostCount + 1) {}

std::uint32_t Bindings::find_host(Ipv6Address address) const {
  return used_hosts_.get_index().find(
      compute_hash(address), [&](std::uint32_t slot) { return hosts.load(slot).row.has_address(address); });
}

std::uint32_t Bindings::find_prefix(const Ipv6Prefix& prefix) const {
  return used_prefixes_.get_index().find(compute_hash(prefix), [&](std::uint32_t slot) {
    return prefixes.load(slot).row.get_prefix() == prefix;
  });
}

void Bindings::link_prefix(std::uint32_t slot, const PrefixRow& row) {
  used_prefixes_.add_slot(compute_hash(row.get_prefix()), slot);
}

void Bindings::unlink_prefix(std::uint32_t slot, const PrefixRow& row) {
  used_prefixes_.remove_slot(compute_hash(row.get_prefix()), slot);
}

void Bindings::link_host(std::uint32_t slot, const HostRow& row, std::uint32_t prefix_slot) {
  used_hosts_.add_slot(compute_hash(row.address), slot);
  prefixes.get_derived(prefix_slot).host_count.add();
}

void Bindings::unlink_host(std::uint32_t slot, const HostRow& row, std::uint32_t prefix_slot) {
  used_hosts_.remove_slot(compute_hash(row.address), slot);
  prefixes.get_derived(prefix_slot).host_count.subtract();
}

void Bindings::extend_tables(const Policy& policy) {
  prefixes.extend_to(policy.get_prefix_end_slot());
  hosts.extend_to(policy.get_host_end_slot());
}

void Bindings::prefault(const Policy& policy) const {
  prefixes.prefault(policy.get_prefix_end_slot());
  hosts.prefault(policy.get_host_end_slot());
}

std::uint64_t Bindings::compute_prefix_hash(std::uint32_t slot) const {
  return compute_hash(prefixes.load(slot).row.get_prefix());
}

std::uint64_t Bindings::compute_host_hash(std::uint32_t slot) const {
  return compute_hash(hosts.load(slot).row.address);
}

bool Bindings::prepare_indexes(const Policy& policy) {
  return used_prefixes_.prepare_index(policy.get_prefix_end_slot(), lock, [this](std::uint32_t slot) {
    return compute_prefix_hash(slot);
  }) && used_hosts_.prepare_index(policy.get_host_end_slot(), lock, [this](std::uint32_t slot) {
    return compute_host_hash(slot);
  });
}

void Bindings::install_policy(const Policy& policy) {
  used_prefixes_.extend_index(policy.get_prefix_end_slot(), lock,
                              [this](std::uint32_t slot) { return compute_prefix_hash(slot); });
  used_hosts_.extend_index(policy.get_host_end_slot(), lock,
                           [this](std::uint32_t slot) { return compute_host_hash(slot); });
}

void Bindings::clear() {
  const std::lock_guard guard(lock);
  prefixes.clear(prefixes.get_slot_count());
  hosts.clear(hosts.get_slot_count());
  used_prefixes_.clear();
  used_hosts_.clear();
  snapshot_batch.set(0);
}

std::uint64_t Bindings::compute_digest() const {
  std::uint64_t digest = used_prefixes_.get_count() + (std::uint64_t{used_hosts_.get_count()} << 32);
  const auto add_rows = [&](const auto& table, auto count_references) {
    for (std::uint64_t slot = 0; slot < table.get_slot_count(); ++slot) {
      if (const auto row = table.load(slot).row; !log::is_unused_row(row))
        digest +=
            XXH3_64bits_withSeed(&row, sizeof row, slot << 32 | count_references(table.get_derived(slot)));
    }
  };
  add_rows(prefixes, [](const PrefixUsage& usage) { return usage.host_count.get(); });
  add_rows(hosts, [](const HostUsage& usage) { return usage.reference_count.load(); });
  return digest;
}

std::size_t Bindings::estimate_size_bytes(std::uint64_t prefix_count, std::uint64_t host_count) {
  constexpr std::size_t kIndexBytes = 12;
  return prefix_count * (decltype(prefixes)::get_slot_bytes() + kIndexBytes) +
         host_count * (decltype(hosts)::get_slot_bytes() + kIndexBytes);
}

}  // namespace ftnat::nat
