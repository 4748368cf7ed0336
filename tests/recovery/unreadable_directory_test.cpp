// A state directory that cannot be listed at a start.
#include "recovery/unreadable_directory.h"

#include <gtest/gtest.h>

#include "recovery/disk_store.h"
#include "tests/base/test_support.h"

namespace ftnat::recovery {
namespace {

// Listing fails while *error_number is set.
class CorruptDirectory final : public FileSystem {
 public:
  CorruptDirectory(const std::filesystem::path& path, const int* error_number)
      : disk_(open_directory(path)), error_number_(error_number) {}

  std::vector<std::string> list_files() override {
    if (*error_number_ != 0) throw std::system_error(*error_number_, std::generic_category());
    return disk_->list_files();
  }
  void read_file(const std::string& name, const std::function<void(Bytes)>& consume) override {
    disk_->read_file(name, consume);
  }
  std::string read_file_identity(const std::string& name) override { return disk_->read_file_identity(name); }
  std::unique_ptr<OutputFile> create_file(const std::string& name) override {
    return disk_->create_file(name);
  }
  void rename_file(const std::string& name, const std::string& new_name) override {
    disk_->rename_file(name, new_name);
  }
  void remove_files(std::span<const std::string> names) override { disk_->remove_files(names); }

 private:
  const std::unique_ptr<FileSystem> disk_;
  const int* error_number_;
};

class UnreadableDirectoryTest : public testing::Test {
 protected:
  std::unique_ptr<FileSystem> open_with_error(int error_number) {
    error_number_ = error_number;
    return hide_unreadable_directory(
        std::make_unique<CorruptDirectory>(directory_.get_path(), &error_number_));
  }

  TemporaryDirectory directory_;
  int error_number_ = 0;
};

TEST_F(UnreadableDirectoryTest, ItCountsAsEmptyAndFailing) {
  for (const int error_number : {EIO, EUCLEAN, EBADMSG}) {
    const auto files = open_with_error(error_number);
    EXPECT_NE(files->get_listing_error(), "");
    DiskStore store(*files);
    EXPECT_TRUE(store.take_clean_stop().empty());
    EXPECT_THROW(store.probe_disk(), std::system_error);
  }
}

TEST_F(UnreadableDirectoryTest, AWrongPermissionIsStillAnError) {
  EXPECT_THROW(open_with_error(EACCES), std::system_error);
}

TEST_F(UnreadableDirectoryTest, ItWorksAgainOnlyWithoutTheFilesThatWereNotLoaded) {
  const std::string name = StateFile::create(7, 1, /*is_log=*/false).name;
  open_directory(directory_.get_path())->create_file(name);
  const auto files = open_with_error(EIO);
  error_number_ = 0;
  EXPECT_TRUE(files->list_files().empty());
  EXPECT_THROW(files->create_file("new"), std::system_error);
  std::filesystem::remove(directory_.get_path() / name);
  files->create_file(name);
  files->create_file("new");
  EXPECT_EQ(files->list_files().size(), 2U);
}

}  // namespace
}  // namespace ftnat::recovery
