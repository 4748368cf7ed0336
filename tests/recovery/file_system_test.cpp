#include "recovery/file_system.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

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
