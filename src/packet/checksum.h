// The Internet checksum (RFC 1071) and its incremental update (RFC 1624).
// One's complement sums do not depend on byte order, so words are summed as they lie in memory.
#pragma once

#include "packet/wire.h"

namespace ftnat::packet {

// Reduces a sum of 16-bit or 32-bit words to 16 bits, with end-around carry. The high half of
// x + rotate(x, half width) is the one's complement sum of the halves of x.
inline std::uint16_t fold_sum(std::uint64_t sum) {
  const auto half = static_cast<std::uint32_t>((sum + std::rotl(sum, 32)) >> 32);
  return (half + std::rotl(half, 16)) >> 16;
}

// The checksum of `bytes`, in memory order. It is 0 if they contain a correct checksum.
inline std::uint16_t compute_checksum(Bytes bytes) {
  std::uint64_t sum = 0;
  std::size_t offset = 0;
  for (; offset + 4 <= bytes.size(); offset += 4) sum += load_unaligned<std::uint32_t>(&bytes[offset]);
  for (; offset < bytes.size(); ++offset) sum += std::uint64_t{bytes[offset]} << (offset % 2 * 8);
  return ~fold_sum(sum);
}

// Computes the checksum of `bytes` and stores it at checksum_offset.
inline void fill_checksum(MutableBytes bytes, std::size_t checksum_offset) {
  store_unaligned<std::uint16_t>(&bytes[checksum_offset], 0);
  store_unaligned(&bytes[checksum_offset], compute_checksum(bytes));
}

// What a change adds to the sum of the covered words. Deltas add up.
using ChecksumDelta = std::uint64_t;

// What the addresses of the IPv4 header at `ip` add to a transport checksum.
inline ChecksumDelta sum_ipv4_addresses(const std::uint8_t* ip) {
  return std::uint64_t{load_unaligned<std::uint32_t>(ip + kIpSourceOffset)} +
         load_unaligned<std::uint32_t>(ip + kIpDestinationOffset);
}

// Overwrites a 16-bit or 32-bit field at an even header offset with `value` (host byte order).
inline ChecksumDelta replace_be16(std::uint8_t* field, std::uint16_t value) {
  const ChecksumDelta removed = load_unaligned<std::uint16_t>(field) ^ 0xFFFFU;
  store_be16(field, value);
  return removed + __builtin_bswap16(value);
}
inline ChecksumDelta replace_be32(std::uint8_t* field, std::uint32_t value) {
  const ChecksumDelta removed = ~load_unaligned<std::uint32_t>(field);
  store_be32(field, value);
  return removed + __builtin_bswap32(value);
}

// RFC 1624, equation 3. A checksum that was wrong stays wrong by the same amount. Returns the new value.
inline std::uint16_t adjust_checksum(std::uint8_t* field, ChecksumDelta delta) {
  const std::uint16_t checksum = ~fold_sum((load_unaligned<std::uint16_t>(field) ^ 0xFFFFU) + delta);
  store_unaligned(field, checksum);
  return checksum;
}

}  // namespace ftnat::packet
