#include "tests/simulation/ipv6_hosts.h"

#include "nat/translate/ipv6_route.h"

namespace ftnat::simulation {
namespace {

// Any other address than those of convert_to_ipv6() gives a frame that differs from the expected one.
Ipv4Address convert_to_alias(Ipv6Address address) {
  if (!kIpv6InsidePrefix.contains(address)) return {static_cast<std::uint32_t>(address.low)};
  return make_alias(address.high & 0xFF, address.low);
}

}  // namespace

Ipv6Address convert_to_ipv6(Ipv4Address address) {
  if (!is_alias(address)) return {kNat64Prefix.address.high, address.value};
  return {kIpv6InsidePrefix.address.high | (address.value >> 8 & 0xFF), address.value & 0xFF};
}

test::ByteVector convert_to_aliases(Bytes frame) {
  constexpr std::size_t kIpOffset = 14;
  if (test::read_be(frame, kIpOffset - 2, 2) != 0x86DD) return {frame.begin(), frame.end()};
  const Bytes ip = frame.subspan(kIpOffset, 40 + test::read_be(frame, kIpOffset + 4, 2));
  const bool is_fragment = ip[6] == 44;
  const Bytes payload = ip.subspan(is_fragment ? 48 : 40);
  const std::uint32_t fragment_field = is_fragment ? test::read_be(ip, 42, 2) : 0;
  test::ByteVector bytes(frame.begin(), frame.begin() + kIpOffset - 2);
  test::append_be(bytes, 0x0800'4500, 4);
  test::append_be(bytes, 20 + payload.size(), 2);
  test::append_be(bytes, is_fragment ? test::read_be(ip, 46, 2) : 0, 2);
  test::append_be(bytes, fragment_field / 8 | (fragment_field & 1) << 13, 2);
  const std::uint8_t next_header = ip[is_fragment ? 40 : 6];
  test::append_be(bytes, std::uint32_t{ip[7]} << 24 | (next_header == 58 ? 1 : next_header) << 16,
                  4);  // ICMPv6.
  for (const std::size_t offset : {8, 24})
    test::append_be(bytes, convert_to_alias(load_ipv6_address(&ip[offset])).value, 4);
  test::append_bytes(bytes, payload);
  return bytes;
}

nat::Connection replace_host_id(const nat::NatState& state, nat::Connection row) {
  Ipv4Address& address = row.local_addresses[to_index(Side::kInside)];
  if (nat::is_host_id(address))
    address = convert_to_alias(state.bindings.hosts.load(nat::get_host_slot(address)).row.address);
  return row;
}

packet::FlowKey replace_alias(const nat::NatState& state, packet::FlowKey key) {
  return is_alias(key.local_address) ? nat::resolve_host(state, key, convert_to_ipv6(key.local_address))
                                     : key;
}

}  // namespace ftnat::simulation
