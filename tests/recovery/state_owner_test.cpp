// What makes a state directory on a real file system a copy.
#include "recovery/state_owner.h"

#include <gtest/gtest.h>

#include "base/files.h"
#include "tests/base/test_support.h"

namespace ftnat::recovery {
namespace {

class StateOwnerTest : public testing::Test {
 protected:
  StateOwnerTest() { write_state_owner(*open_directory(state_), owner_); }

  static bool is_original(const std::filesystem::path& path) {
    return read_state_owner(*open_directory(path)).is_original;
  }

  const DirectoryOwner owner_{.key_id = "1f",
                              .nodes = {{"a", "host1:7400"}, {"b", "host2:7400"}},
                              .self = 1,
                              .group_id = UINT64_MAX - 1};
  TemporaryDirectory directory_;
  const std::filesystem::path state_ = directory_.get_path() / "state";
  const std::filesystem::path backup_ = directory_.get_path() / "backup";
};

TEST_F(StateOwnerTest, ARenamedDirectoryIsTheOriginal) {
  std::filesystem::rename(state_, backup_);
  const StateOwner saved = read_state_owner(*open_directory(backup_));
  EXPECT_TRUE(saved.is_original);
  DirectoryOwner owner = saved.owner.value_or(DirectoryOwner());
  owner.file_identity.clear();
  EXPECT_EQ(owner, owner_);
}

TEST_F(StateOwnerTest, CopiedFilesAndHardLinksAreCopies) {
  using enum std::filesystem::copy_options;
  for (const auto options : {recursive, recursive | create_hard_links}) {
    std::filesystem::remove_all(backup_);
    std::filesystem::copy(state_, backup_, options);
    EXPECT_FALSE(is_original(backup_));
    EXPECT_TRUE(is_original(state_));
  }
}

TEST_F(StateOwnerTest, AnEarlierFileThatIsWrittenBackInPlaceIsACopy) {
  std::filesystem::copy(state_, backup_);
  write_state_owner(*open_directory(state_), owner_);
  std::filesystem::copy_file(backup_ / kOwnerFileName, state_ / kOwnerFileName,
                             std::filesystem::copy_options::overwrite_existing);
  EXPECT_FALSE(is_original(state_));
}

TEST_F(StateOwnerTest, ACorruptFileNamesNoOwner) {
  for (const char* text : {"", "{", "[]", R"({"key_id":"","nodes":[],"self":0,"group_id":"x"})"}) {
    replace_file(state_ / kOwnerFileName, text);
    const StateOwner saved = read_state_owner(*open_directory(state_));
    EXPECT_TRUE(saved.has_file && !saved.owner && !saved.is_original) << text;
  }
}

TEST_F(StateOwnerTest, AFileCanMoveToANewSubdirectory) {
  open_directory(state_)->rename_file(kOwnerFileName, "foreign-1/owner.json");
  EXPECT_TRUE(std::filesystem::exists(state_ / "foreign-1/owner.json"));
}

}  // namespace
}  // namespace ftnat::recovery
