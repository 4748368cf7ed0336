// A state directory on a real file system that is full or read-only. Each test runs in a child process.
#include <gtest/gtest.h>

#include <algorithm>

#include "recovery/file_system.h"
#include "tests/base/small_disk.h"
#include "tests/base/test_support.h"

namespace ftnat::recovery {
namespace {

class UnwritableDiskTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kReserveBytes = 16 << 20;

  void SetUp() override {
    if (!test::can_mount_small_disk()) GTEST_SKIP() << "the thread of TSan prevents unshare()";
  }
  void run_on_small_disk(const std::function<void()>& function) {
    const auto run_child = [&] {
      test::mount_small_disk(directory_.get_path());
      function();
      std::_Exit(HasFailure() ? 1 : 0);
    };
    EXPECT_EXIT(run_child(), testing::ExitedWithCode(0), "");
  }
  void fill_disk() {
    std::ofstream filler(directory_.get_path() / "filler", std::ios::app);
    while (filler << std::string(1 << 20, 'x')) {
    }
  }

  TemporaryDirectory directory_;
};

TEST_F(UnwritableDiskTest, FilesReplaceEachOtherWithinTheReserveOfAFullDisk) {
  run_on_small_disk([this] {
    const auto files = open_directory(directory_.get_path() / "state");
    ASSERT_EQ(files->reserve_space(kReserveBytes).size_bytes, kReserveBytes);
    for (int round = 0; round < 10; ++round) {
      fill_disk();
      auto file = files->create_file("new");
      std::vector<std::uint8_t> expected;
      for (int step = 0; step < 8; ++step) {
        const std::vector<std::uint8_t> bytes(600'001, step);
        file->append(bytes);
        expected.insert(expected.end(), bytes.begin(), bytes.end());
      }
      file.reset();
      files->rename_file("new", "current");
      files->read_file("current", [&](Bytes bytes) { EXPECT_TRUE(std::ranges::equal(bytes, expected)); });
      EXPECT_TRUE(files->reserve_space(kReserveBytes).is_disk_full);
    }
    std::filesystem::remove(directory_.get_path() / "filler");
    const ReserveStatus status = files->reserve_space(kReserveBytes);
    EXPECT_FALSE(status.is_disk_full);
    EXPECT_EQ(status.size_bytes, kReserveBytes);
  });
}

TEST_F(UnwritableDiskTest, FilesReplaceEachOtherOnADiskWithoutFreeInodes) {
  run_on_small_disk([this] {
    const std::filesystem::path fillers = directory_.get_path() / "fillers";
    check_system_call(mount("tmpfs", directory_.get_path().c_str(), "tmpfs", 0, "size=40m,nr_inodes=100"),
                      "mount");
    std::filesystem::create_directory(fillers);
    const auto files = open_directory(directory_.get_path() / "state");
    ASSERT_FALSE(files->reserve_space(kReserveBytes).is_disk_full);
    for (int round = 0, filler_count = 0; round < 40; ++round) {
      while (std::ofstream(fillers / std::to_string(filler_count))) ++filler_count;
      files->create_file("new")->append(std::array<std::uint8_t, 3>{});
      const ReserveStatus status = files->reserve_space(kReserveBytes);
      ASSERT_TRUE(status.is_disk_full && status.lacks_inodes);
      files->rename_file("new", "current");
    }
    std::filesystem::remove_all(fillers);
    EXPECT_FALSE(files->reserve_space(kReserveBytes).is_disk_full);
  });
}

TEST_F(UnwritableDiskTest, AFileThatExceedsTheReserveFailsAndReturnsItsSpace) {
  run_on_small_disk([this] {
    const auto files = open_directory(directory_.get_path() / "state");
    files->reserve_space(kReserveBytes);
    fill_disk();
    EXPECT_THROW(files->create_file("large")->append(std::vector<std::uint8_t>(2 * kReserveBytes)),
                 std::system_error);
    files->remove_files(std::array{std::string("large")});
    fill_disk();
    EXPECT_GE(files->reserve_space(kReserveBytes).size_bytes, kReserveBytes * 3 / 4);
  });
}

TEST_F(UnwritableDiskTest, ADiskThatItsOwnFileFilledIsNotFullAfterItsRemoval) {
  run_on_small_disk([this] {
    const auto files = open_directory(directory_.get_path() / "state");
    files->reserve_space(10 * kReserveBytes);
    auto file = files->create_file("large");
    for (int step = 0; step < 30; ++step) file->append(std::vector<std::uint8_t>(1 << 20));
    file.reset();
    EXPECT_TRUE(files->reserve_space(10 * kReserveBytes).is_disk_full);
    files->remove_files(std::array{std::string("large")});
    EXPECT_FALSE(files->reserve_space(10 * kReserveBytes).is_disk_full);
  });
}

TEST_F(UnwritableDiskTest, ARestartOnAFullDiskKeepsTheReserve) {
  run_on_small_disk([this] {
    open_directory(directory_.get_path() / "state")->reserve_space(kReserveBytes);
    fill_disk();
    EXPECT_EQ(open_directory(directory_.get_path() / "state")->reserve_space(kReserveBytes).size_bytes,
              kReserveBytes);
  });
}

TEST_F(UnwritableDiskTest, ARestartBeforeTheAuditShareIsUsedFreesNoSecondOne) {
  run_on_small_disk([this] {
    for (int start_count = 0; start_count < 4; ++start_count) {
      const auto files = open_directory(directory_.get_path() / "state");
      files->reserve_space(kReserveBytes);
      fill_disk();
      EXPECT_EQ(files->reserve_space(kReserveBytes).size_bytes, kReserveBytes * 3 / 4);
    }
  });
}

TEST_F(UnwritableDiskTest, AReadOnlyDiskWithoutTheDirectoryIsEmptyUntilItIsWritable) {
  run_on_small_disk([this] {
    const auto remount_disk = [this](unsigned flags) {
      check_system_call(mount(nullptr, directory_.get_path().c_str(), nullptr, MS_REMOUNT | flags, nullptr),
                        "mount");
    };
    remount_disk(MS_RDONLY);
    const auto files = open_directory(directory_.get_path() / "state");
    EXPECT_TRUE(files->list_files().empty());
    EXPECT_THROW(files->create_file("file"), std::system_error);
    remount_disk(0);
    files->create_file("file");
    EXPECT_EQ(files->list_files().size(), 1);
  });
}

}  // namespace
}  // namespace ftnat::recovery
