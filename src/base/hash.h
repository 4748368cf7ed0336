// A fast keyed hash for hash tables, whose key stays inside the process.
#pragma once

#include <cstdint>
#include <functional>
#include <random>

namespace ftnat {

__extension__ using Uint128 = unsigned __int128;

inline std::uint64_t generate_random_word() {
  std::random_device device;
  return std::uint64_t{device()} << 32 | device();
}

// generate_random_word() in a node, and a seeded generator in the simulator. Any thread may call it.
using RandomSource = std::function<std::uint64_t()>;

// Maps a hash to [0, count) by its high bits.
inline std::uint64_t reduce_hash(std::uint64_t hash, std::uint64_t count) {
  return static_cast<std::uint64_t>((static_cast<Uint128>(hash) * count) >> 64);
}

class TableHash {
 public:
  explicit TableHash(const RandomSource& random = generate_random_word)
      : first_key_(random()), second_key_(random()) {}

  std::uint64_t operator()(std::uint64_t first, std::uint64_t second) const {
    return fold_product(fold_product(first ^ first_key_, second ^ second_key_), 0x9E3779B97F4A7C15ULL);
  }

 private:
  static std::uint64_t fold_product(std::uint64_t left, std::uint64_t right) {
    const Uint128 product = static_cast<Uint128>(left) * right;
    return static_cast<std::uint64_t>(product) ^ static_cast<std::uint64_t>(product >> 64);
  }

  std::uint64_t first_key_;
  std::uint64_t second_key_;
};

}  // namespace ftnat
