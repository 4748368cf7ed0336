#include "nat/translate/hairpin.h"

namespace ftnat::nat {
namespace {

// The source that the outbound leg gives the packet. For a new mapping, it is the paired address and port 0.
Endpoint predict_external_source(const NatState& state, const packet::FlowKey& key) {
  const Policy& policy = state.get_policy();
  const Endpoint inside{key.local_address, key.local_port};
  if (const auto mapping = policy.find_static_mapping(Side::kInside, key.protocol, inside))
    return mapping->external;
  const auto subscriber = state.find_subscriber(inside.address);
  if (!subscriber) return {};
  if (const auto [slot, version] = state.find_connection(key); slot != kNoSlot)
    return version.row.get_local_endpoint(Side::kOutside);
  const std::lock_guard guard(state.subscribers.get_derived(*subscriber).lock);
  // A protocol without ports has no mapping, and would find that of the ICMP identifier 0.
  if (packet::is_translated_protocol(key.protocol)) {
    if (const auto external = state.mappings.find(MappingKey::for_mapping(*subscriber, key.protocol, inside)))
      return *external;
  }
  const std::uint32_t paired_address = state.subscribers.load(*subscriber).row.paired_address;
  return {paired_address == 0 ? Ipv4Address{} : policy.get_address(paired_address - 1), 0};
}

}  // namespace

std::optional<Endpoint> find_hairpin_peer(const NatState& state, const packet::FlowKey& outbound_key) {
  const Policy& policy = state.get_policy();
  const Endpoint destination{outbound_key.remote_address, outbound_key.remote_port};
  if (const auto mapping = policy.find_static_mapping(Side::kOutside, outbound_key.protocol, destination))
    return mapping->inside;
  const packet::FlowKey inbound_key = packet::make_flow_key(
      destination, predict_external_source(state, outbound_key), outbound_key.protocol, Side::kOutside);
  if (const auto [slot, version] = state.find_connection(inbound_key); slot != kNoSlot)
    return version.row.get_local_endpoint(Side::kInside);
  const std::uint32_t block = policy.find_block(destination);
  const std::uint32_t owner = block == kNoIndex ? kNoIndex : state.pool.get_owner(block);
  if (owner == kNoIndex) return std::nullopt;
  const std::lock_guard guard(state.subscribers.get_derived(owner).lock);
  // The lock covers the permissions of a block only while the subscriber owns it.
  if (state.pool.get_owner(block) != owner) return std::nullopt;
  return state.find_permitted_endpoint(owner, inbound_key)
      .value_or(Endpoint{state.get_numbering().get_address(owner), destination.port});
}

}  // namespace ftnat::nat
