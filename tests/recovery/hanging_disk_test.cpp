// A state directory whose syncs, writes or reads do not return.
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "recovery/disk_store.h"
#include "recovery/migration/migration.h"
#include "recovery/unreadable_directory.h"
#include "tests/base/test_support.h"

namespace {
std::atomic<bool> are_syncs_blocked{false};
std::atomic<bool> are_writes_blocked{false};
std::atomic<bool> are_reads_blocked{false};
std::atomic<int> blocked_read_count{0};
std::atomic<int> sync_count{0};
}  // namespace

// These replace the C library's functions in this program.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fdatasync(int descriptor) {
  ++sync_count;
  are_syncs_blocked.wait(true);
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) {
  ++sync_count;
  are_syncs_blocked.wait(true);
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int utimensat(int directory, const char* path, const timespec times[2], int flags) noexcept {
  are_writes_blocked.wait(true);
  return static_cast<int>(syscall(SYS_utimensat, directory, path, times, flags));
}

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int madvise(void* address, size_t size_bytes, int advice) noexcept {
  if (advice == MADV_POPULATE_READ && are_reads_blocked) {
    ++blocked_read_count;
    are_reads_blocked.wait(true);
  }
  return static_cast<int>(syscall(SYS_madvise, address, size_bytes, advice));
}

namespace ftnat::recovery {
namespace {

void set_syncs_blocked(bool are_blocked) {
  are_syncs_blocked = are_blocked;
  are_syncs_blocked.notify_all();
}

void wait_until_writable(FileSystem& files) {
  while (true) {
    try {
      files.create_file("probe");
      return;
    } catch (const std::system_error&) {
      std::this_thread::yield();
    }
  }
}

TEST(HangingDiskTest, FilesAreReadButTheDirectoryFailsUntilTheSyncReturns) {
  const TemporaryDirectory directory;
  const auto files = open_directory(directory.get_path(), {.duration_ns = kMillisecondNs});
  const std::array<std::string, 2> names = {"first", "second"};
  for (const std::string& name : names) files->create_file(name)->append(std::array<std::uint8_t, 3>{});

  set_syncs_blocked(true);
  for (const std::string& name : names) {
    std::size_t size_bytes = 0;
    files->read_file(name, [&](Bytes bytes) { size_bytes = bytes.size(); });
    EXPECT_EQ(size_bytes, 3U);
    EXPECT_TRUE(files->is_file_replaced(name));
  }
  EXPECT_THROW(files->remove_files(names), std::system_error);
  EXPECT_THROW(files->create_file("third"), std::system_error);
  EXPECT_EQ(files->list_files().size(), names.size());

  set_syncs_blocked(false);
  wait_until_writable(*files);
}

TEST(HangingDiskTest, ASyncIsAwaitedWhileItsTimeoutMayNotExpire) {
  const TemporaryDirectory directory;
  const auto unblock_syncs = [] {
    set_syncs_blocked(false);
    return false;
  };
  const auto files = open_directory(directory.get_path(), {kMillisecondNs, unblock_syncs});
  files->create_file("first")->append(std::array<std::uint8_t, 3>{});
  set_syncs_blocked(true);
  files->read_file("first", [](Bytes) {});
  EXPECT_FALSE(files->is_file_replaced("first"));
  set_syncs_blocked(false);
}

TEST(HangingDiskTest, TheDirectoryFailsWhileOnlyItsWritesHang) {
  const TemporaryDirectory directory;
  are_writes_blocked = true;
  const auto files = open_directory(directory.get_path(), {.write_duration_ns = kMillisecondNs});
  EXPECT_TRUE(files->is_hanging());
  EXPECT_THROW(files->remove_files(std::array{std::string("first")}), std::system_error);
  are_writes_blocked = false;
  are_writes_blocked.notify_all();
  wait_until_writable(*files);
  EXPECT_FALSE(files->is_hanging());
}

TEST(HangingDiskTest, ReadsSyncEachVersionOfAFileOrTheDirectoryOnce) {
  const TemporaryDirectory directory;
  const auto files = open_directory(directory.get_path(), {.may_expire = [] { return false; }});
  const auto first_file = files->create_file("first");
  first_file->append(std::array<std::uint8_t, 3>{});
  files->create_file("second")->append(std::array<std::uint8_t, 3>{});
  const auto count_syncs = [&] {
    sync_count = 0;
    for (const char* name : {"first", "second", "first", "second"}) files->read_file(name, [](Bytes) {});
    return sync_count.load();
  };
  EXPECT_EQ(count_syncs(), 3);
  EXPECT_EQ(count_syncs(), 0);
  first_file->append(std::array<std::uint8_t, 3>{});
  EXPECT_EQ(count_syncs(), 1);
}

TEST(HangingDiskTest, ADirectoryWhoseReadsHangCountsAsUnreadableAndKeepsItsFiles) {
  const TemporaryDirectory directory;
  const std::string name = StateFile::create(7, 1, /*is_log=*/false).name;
  open_directory(directory.get_path())->create_file(name)->append(std::array<std::uint8_t, 3>{});
  // Only the blocked read may time out, however slow the host is.
  auto disk = open_directory(directory.get_path(), {.may_expire = [] { return blocked_read_count != 0; },
                                                    .read_duration_ns = kMillisecondNs});
  are_reads_blocked = true;
  const auto files = hide_unreadable_directory(std::move(disk), check_format_versions);
  EXPECT_TRUE(files->is_hanging());
  EXPECT_NE(files->get_listing_error(), "");
  EXPECT_TRUE(files->list_files().empty());
  EXPECT_THROW(DiskStore(*files).probe_disk(), std::system_error);

  are_reads_blocked = false;
  are_reads_blocked.notify_all();
  while (files->is_hanging()) std::this_thread::yield();
  EXPECT_THROW(files->remove_files(std::array{name}), std::system_error);
  EXPECT_TRUE(std::filesystem::exists(directory.get_path() / name));
}

TEST(HangingDiskTest, AMissingDirectoryIsOpened) {
  const TemporaryDirectory directory;
  set_syncs_blocked(true);
  const auto files = open_directory(directory.get_path() / "state", {.duration_ns = kMillisecondNs});
  EXPECT_THROW(files->create_file("first"), std::system_error);
  set_syncs_blocked(false);
  wait_until_writable(*files);
}

}  // namespace
}  // namespace ftnat::recovery
