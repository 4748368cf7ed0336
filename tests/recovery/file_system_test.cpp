#include "recovery/file_system.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "recovery/snapshot_format.h"
#include "recovery/state_files.h"
#include "tests/base/test_support.h"

namespace ftnat::recovery {
namespace {

class FileSystemTest : public testing::Test {
 protected:
  TemporaryDirectory directory_;
  std::unique_ptr<FileSystem> files_ = open_directory(directory_.get_path() / "state");
};

TEST_F(FileSystemTest, ReadsWhatWasWrittenBackInPieces) {
  std::mt19937 random(1);
  std::vector<std::uint8_t> expected;
  const auto file = files_->create_file("file");
  for (int step = 0; step < 12; ++step) {
    // Short writes are cached, and long ones are direct.
    std::vector<std::uint8_t> bytes(random() % (step % 3 == 0 ? 5000 : 5'000'000));
    std::ranges::generate(bytes, std::ref(random));
    file->append(bytes);
    expected.insert(expected.end(), bytes.begin(), bytes.end());
  }
  file->sync();
  bool is_equal = false;
  files_->read_file("file", [&](Bytes bytes) { is_equal = std::ranges::equal(bytes, expected); });
  EXPECT_TRUE(is_equal);
}

// A truncation would end the reader by SIGBUS.
TEST_F(FileSystemTest, AReaderKeepsTheBytesOfAFileThatIsRemoved) {
  const std::string name = "file";
  const std::vector<std::uint8_t> expected(8 << 20, 1);
  files_->create_file(name)->append(expected);
  bool is_equal = false;
  files_->read_file(name, [&](Bytes bytes) {
    files_->remove_files({&name, 1});
    is_equal = std::ranges::equal(bytes, expected);
  });
  EXPECT_TRUE(is_equal);
  EXPECT_TRUE(files_->list_files().empty());
}

TEST_F(FileSystemTest, ReadsAFirstUnitOfAnySizeWithoutTheRest) {
  constexpr std::size_t kRestBytes = 1'000'000;
  for (const std::size_t unit_bytes : {100, 65'536, 65'537, 300'000}) {
    std::vector<std::uint8_t> bytes(unit_bytes + kRestBytes);
    finish_chunk(ChunkKind::kStart, 0, std::span(bytes).first(unit_bytes));
    files_->create_file("file")->append(bytes);
    int call_count = 0;
    read_first_unit(*files_, "file", [&](Bytes start) {
      ++call_count;
      EXPECT_TRUE(parse_chunk(start)) << unit_bytes;
      EXPECT_LT(start.size(), kRestBytes);
    });
    EXPECT_EQ(call_count, 1);
  }
}

TEST_F(FileSystemTest, TheReserveShrinksInSteps) {
  constexpr std::uint64_t kStepBytes = std::uint64_t{8} << 20;
  ASSERT_EQ(files_->reserve_space(3 * kStepBytes).size_bytes, 3 * kStepBytes);
  for (const int step_count : {2, 1, 1})
    EXPECT_EQ(files_->reserve_space(kStepBytes).size_bytes, step_count * kStepBytes);
}

TEST_F(FileSystemTest, ReplacesALargeUnfinishedFile) {
  files_->create_file("file")->append(std::vector<std::uint8_t>(5'000'000));
  files_->create_file("file")->append(std::vector<std::uint8_t>(10));
  EXPECT_EQ(file_size(directory_.get_path() / "state/file"), 10);
  EXPECT_FALSE(files_->is_file_replaced("file"));
}

TEST_F(FileSystemTest, RemovesLargeFilesAndLeavesAHardLinkWhole) {
  constexpr std::uintmax_t kSizeBytes = 100'000'000;
  for (const char* name : {"linked", "other"}) {
    files_->create_file(name);
    resize_file(directory_.get_path() / "state" / name, kSizeBytes);
  }
  create_hard_link(directory_.get_path() / "state/linked", directory_.get_path() / "backup");
  files_->remove_files(std::array<std::string, 3>{"linked", "missing", "other"});
  EXPECT_TRUE(files_->list_files().empty());
  EXPECT_EQ(file_size(directory_.get_path() / "backup"), kSizeBytes);
}

}  // namespace
}  // namespace ftnat::recovery
