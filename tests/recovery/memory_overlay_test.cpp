#include "recovery/memory_overlay.h"

#include <gtest/gtest.h>

#include "tests/base/test_support.h"

namespace ftnat::recovery {
namespace {

TEST(MemoryOverlayTest, AFileKeepsItsBytesBeyondTheReservedSize) {
  const TemporaryDirectory directory;
  MemoryOverlay files(open_directory(directory.get_path()));
  files.begin_overlay(std::size_t{3} << 20);
  const auto file = files.create_file("file");
  std::vector<std::uint8_t> expected_bytes;
  for (std::uint8_t index = 0; index < 16; ++index) {
    const std::vector<std::uint8_t> bytes(std::size_t{index} * 100'001, index);
    file->append(bytes);
    expected_bytes.insert(expected_bytes.end(), bytes.begin(), bytes.end());
  }
  bool is_equal = false;
  files.read_file("file", [&](Bytes bytes) { is_equal = std::ranges::equal(bytes, expected_bytes); });
  EXPECT_TRUE(is_equal);
}

}  // namespace
}  // namespace ftnat::recovery
