// Big-endian access to a frame's bytes, and their checksum.
#pragma once

#include "bench/traffic/frame_words.h"

namespace ftnat::bench {

constexpr std::size_t kIpHeaderBytes = 20;
constexpr std::uint8_t kIcmp = 1;
constexpr std::uint16_t kMoreFragments = 0x2000;

inline std::uint16_t read_16(const std::uint8_t* data) {
  return __builtin_bswap16(load_unaligned<std::uint16_t>(data));
}
inline std::uint32_t read_32(const std::uint8_t* data) {
  return __builtin_bswap32(load_unaligned<std::uint32_t>(data));
}

// These two return their argument, which is its contribution to a one's complement sum.
inline std::uint64_t write_16(std::uint8_t* data, std::uint16_t value) {
  const std::uint16_t swapped = __builtin_bswap16(value);
  std::memcpy(data, &swapped, sizeof swapped);
  return value;
}
inline std::uint64_t write_32(std::uint8_t* data, std::uint32_t value) {
  const std::uint32_t swapped = __builtin_bswap32(value);
  std::memcpy(data, &swapped, sizeof swapped);
  return value;
}

inline void write_64(std::uint8_t* data, std::uint64_t value) {
  const std::uint64_t swapped = __builtin_bswap64(value);
  std::memcpy(data, &swapped, sizeof swapped);
}

// 0 if `bytes` contain the correct checksum. `sum` is that of a pseudo-header.
inline std::uint16_t compute_checksum(Bytes bytes, std::uint64_t sum = 0) {
  for (std::size_t index = 0; index < bytes.size(); ++index) sum += bytes[index] << (index % 2 == 0 ? 8 : 0);
  return finish_checksum(sum);
}

}  // namespace ftnat::bench
