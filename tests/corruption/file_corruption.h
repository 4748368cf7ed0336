// Generates the corrupt versions of one file.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <random>

namespace ftnat {

using FileBytes = std::vector<std::uint8_t>;

// Calls visit(corrupt_bytes) with a bit flip at each of header_offsets, with an empty file, and then with
// random_count truncations, bit flips, and ranges of zeros or random bytes. Stops at the test's first
// failure.
inline void visit_corruptions(const FileBytes& original, const std::vector<std::size_t>& header_offsets,
                              int random_count, const std::function<void(const FileBytes&)>& visit) {
  spdlog::set_level(spdlog::level::off);
  std::mt19937_64 random(1);
  const auto visit_case = [&](const char* kind, std::size_t offset, const auto& corrupt) {
    FileBytes bytes = original;
    corrupt(bytes);
    SCOPED_TRACE(fmt::format("{} at offset {} of {}", kind, offset, original.size()));
    if (bytes != original && !testing::Test::HasFailure()) visit(bytes);
  };
  const auto visit_bit_flip = [&](std::size_t offset) {
    visit_case("bit flip", offset, [&](FileBytes& bytes) { bytes.at(offset) ^= 1U << random() % 8; });
  };
  std::ranges::for_each(header_offsets, visit_bit_flip);
  visit_case("truncation", 0, [](FileBytes& bytes) { bytes.clear(); });
  for (int index = 0; index < random_count; ++index) {
    const std::size_t offset = random() % original.size();
    if (index % 4 == 0) {
      visit_case("truncation", offset, [&](FileBytes& bytes) { bytes.resize(offset); });
    } else if (index % 4 == 1) {
      visit_bit_flip(offset);
    } else {
      const bool writes_zeros = index % 4 == 2;
      visit_case(writes_zeros ? "zeros" : "random bytes", offset, [&](FileBytes& bytes) {
        std::generate_n(&bytes[offset], std::min<std::size_t>(1 + random() % 512, bytes.size() - offset),
                        [&] { return writes_zeros ? 0 : random(); });
      });
    }
  }
}

}  // namespace ftnat
