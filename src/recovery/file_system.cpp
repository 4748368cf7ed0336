#include "recovery/file_system.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <future>
#include <set>
#include <thread>

#include "base/errors.h"
#include "base/files.h"
#include "base/logging.h"
#include "recovery/file_identity.h"
#include "recovery/space_reserve.h"

namespace ftnat::recovery {
namespace {

constexpr off_t kWritebackBytes = off_t{1} << 20;
constexpr off_t kTruncationBytes = off_t{32} << 20;
// A file that another program has just copied may be dirty as a whole, so its sync gets the time that it
// takes at 20 MB/s.
constexpr MonotonicNs kSyncByteNs = 50;

void sync_directory(const std::filesystem::path& directory) {
  check_system_call(fsync(open_file(directory, O_RDONLY | O_DIRECTORY).get()),
                    "fsync of " + directory.string());
}

// Returns whether it was missing. The caller then syncs its parent.
bool create_private_directory(const std::filesystem::path& directory) {
  if (!std::filesystem::create_directories(directory)) return false;
  std::filesystem::permissions(directory, std::filesystem::perms::owner_all);
  return true;
}

// A sync of the log waits for the journal transaction that frees a file's blocks, so a large file is freed in
// several.
void free_unlinked_file(FileDescriptor file, const std::filesystem::path& directory, SpaceReserve& reserve) {
  if (!file.is_open()) return;
  struct stat status {};
  check_system_call(fstat(file.get(), &status), "fstat of a removed file");
  if (status.st_nlink != 0) return;  // A backup has a hard link to it.
  // Or a power loss could bring the file back truncated.
  if (status.st_size > kTruncationBytes) sync_directory(directory);
  off_t size_bytes = status.st_size;
  while (size_bytes > kTruncationBytes) {
    size_bytes -= kTruncationBytes;
    check_system_call(ftruncate(file.get(), size_bytes), "truncation of a removed file");
    reserve.reclaim_space(kTruncationBytes);
    check_system_call(fdatasync(file.get()), "fdatasync of a removed file");
  }
  file = {};
  reserve.reclaim_space(size_bytes + status.st_blksize);
}

// Not open if the file is missing or read-only. Its removal then frees it at once.
FileDescriptor open_for_removal(const std::filesystem::path& path) {
  return FileDescriptor(open(path.c_str(), O_WRONLY | O_NONBLOCK | O_CLOEXEC));
}

struct stat read_file_status(const FileDescriptor& file) {
  struct stat status {};
  check_system_call(fstat(file.get(), &status), "fstat of a state file");
  return status;
}

// Any change of a file or a directory changes this.
using FileVersion = std::tuple<dev_t, ino_t, off_t, time_t, std::int64_t>;

FileVersion read_file_version(const FileDescriptor& file) {
  const struct stat status = read_file_status(file);
  return {status.st_dev, status.st_ino, status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

// Writes back as it goes, with at most two ranges in flight, since a sync of the log queues behind whatever a
// snapshot has submitted (journal/disk-writers.md). Written pages are dropped from the page cache.
class PosixFile : public OutputFile {
 public:
  PosixFile(std::filesystem::path path, SpaceReserve& reserve, FileIdentities& identities)
      : path_(std::move(path)), reserve_(reserve), identities_(identities) {
    reserve_.run_allocation(0, [this] { file_ = reserve_.create_file(path_); });
    identities_.record_file(path_, read_file_status(file_));
  }

  void append(Bytes bytes) override {
    struct stat status = read_file_status(file_);
    // After a truncation, this write would restore the size, with a hole.
    is_damaged_ = is_damaged_ || status.st_size != size_bytes_;
    if (is_damaged_) identities_.invalidate_file(path_);
    bool is_retry = false;
    reserve_.run_allocation(bytes.size(), [&] {
      // The attempt that failed may have written a part.
      if (std::exchange(is_retry, true))
        check_system_call(lseek(file_.get(), size_bytes_, SEEK_SET), "lseek in " + path_.string());
      write_all(file_, bytes, path_);
    });
    size_bytes_ += static_cast<off_t>(bytes.size());
    status.st_size = size_bytes_;
    if (!is_damaged_) identities_.record_file(path_, status);
    if (size_bytes_ - submitted_bytes_ < kWritebackBytes) return;
    const off_t earlier_bytes = std::exchange(submitted_bytes_, size_bytes_);
    write_back(earlier_bytes, size_bytes_ - earlier_bytes, SYNC_FILE_RANGE_WRITE);
    if (earlier_bytes == 0) return;
    write_back(0, earlier_bytes, SYNC_FILE_RANGE_WAIT_BEFORE);
    posix_fadvise(file_.get(), 0, earlier_bytes, POSIX_FADV_DONTNEED);
  }
  // Keeps the cache, or the next append would have to read the file's last page from the disk.
  void sync() override { check_system_call(fdatasync(file_.get()), "fdatasync of " + path_.string()); }

 private:
  // A write error that this call reports is not reported again by sync().
  void write_back(off_t offset, off_t size_bytes, unsigned flags) const {
    check_system_call(sync_file_range(file_.get(), offset, size_bytes, flags),
                      "writeback of " + path_.string());
  }

  std::filesystem::path path_;
  SpaceReserve& reserve_;
  FileIdentities& identities_;
  FileDescriptor file_;
  bool is_damaged_ = false;
  off_t size_bytes_ = 0;
  off_t submitted_bytes_ = 0;
};

class PosixFileSystem : public FileSystem {
 public:
  PosixFileSystem(std::filesystem::path directory, SyncTimeout sync_timeout)
      : directory_(std::move(directory)), sync_timeout_(std::move(sync_timeout)) {}

  // A frozen file system, or one whose journal is stuck, syncs clean files and blocks every write.
  void test_writes() {
    std::packaged_task<void()> write([directory = directory_] {
      const std::array<timespec, 2> times = {{{0, UTIME_NOW}, {0, UTIME_OMIT}}};
      if (utimensat(AT_FDCWD, directory.c_str(), times.data(), 0) != 0 && errno == ENOENT)
        utimensat(AT_FDCWD, directory.parent_path().c_str(), times.data(), 0);
    });
    run_with_timeout(std::move(write), sync_timeout_.write_duration_ns);
  }
  void create_directory() {
    if (create_private_directory(directory_))
      run_with_timeout(std::packaged_task<void()>([parent = directory_ / ".."] { sync_directory(parent); }),
                       sync_timeout_.duration_ns);
  }

  std::vector<std::string> list_files() override {
    std::vector<std::string> names;
    if (!std::filesystem::exists(directory_)) return names;
    for (const auto& entry : std::filesystem::directory_iterator(directory_))
      names.push_back(entry.path().filename());
    return names;
  }
  void read_file(const std::string& name, const std::function<void(Bytes)>& consume) override {
    const std::size_t size_bytes = std::filesystem::file_size(directory_ / name);
    if (size_bytes == 0) return consume({});
    const FileDescriptor file = open_file(directory_ / name, O_RDONLY);
    identities_.record_file(directory_ / name, read_file_status(file));
    try {
      sync_new_versions(file, name, size_bytes);
    } catch (const std::system_error& error) {
      log_warning("{}", error.what());
      identities_.record_failed_sync(directory_ / name);
    }
    // Populated, so that a read error is reported here and not by SIGBUS.
    void* address = mmap(nullptr, size_bytes, PROT_READ, MAP_PRIVATE, file.get(), 0);
    if (address == MAP_FAILED) check_system_call(-1, "mmap of " + name);
    const std::shared_ptr<void> mapping(address, [size_bytes](void* start) { munmap(start, size_bytes); });
    check_system_call(madvise(address, size_bytes, MADV_POPULATE_READ), "read of " + name);
    consume({static_cast<const std::uint8_t*>(address), size_bytes});
  }
  std::unique_ptr<OutputFile> create_file(const std::string& name) override {
    check_overdue_sync();
    forget_synced_versions();  // The new file can have an earlier one's inode, within one tick of its clock.
    // The disk may have been replaced.
    if (create_private_directory(directory_)) sync_directory(directory_ / "..");
    auto file = std::make_unique<PosixFile>(directory_ / name, reserve_, identities_);
    sync_directory(directory_);
    return file;
  }
  void rename_file(const std::string& name, const std::string& new_name) override {
    check_overdue_sync();
    FileDescriptor replaced_file = open_for_removal(directory_ / new_name);
    reserve_.run_allocation(0, [&] { std::filesystem::rename(directory_ / name, directory_ / new_name); });
    identities_.rename_file(directory_ / name, directory_ / new_name);
    free_unlinked_file(std::move(replaced_file), directory_, reserve_);
    sync_directory(directory_);
  }
  void remove_files(std::span<const std::string> names) override {
    check_overdue_sync();
    for (const std::string& name : names) {
      identities_.forget_file(directory_ / name);
      FileDescriptor file = open_for_removal(directory_ / name);
      std::filesystem::remove(directory_ / name);
      free_unlinked_file(std::move(file), directory_, reserve_);
    }
    sync_directory(directory_);
  }
  bool is_file_replaced(const std::string& name) override {
    return identities_.is_replaced(directory_ / name);
  }
  bool is_hanging() override {
    const std::lock_guard guard(mutex_);
    return overdue_sync_.valid() &&
           overdue_sync_.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
  }
  ReserveStatus reserve_space(std::uint64_t size_bytes) override { return reserve_.update_size(size_bytes); }

 private:
  // A start reads each file several times, and a slow disk takes its time even for a sync of clean pages.
  void sync_new_versions(const FileDescriptor& file, const std::string& name, std::size_t size_bytes) {
    const std::array versions = {read_file_version(file),
                                 read_file_version(open_file(directory_, O_RDONLY | O_DIRECTORY))};
    const bool is_file_synced = is_synced(versions[0]);
    const bool is_directory_synced = is_synced(versions[1]);
    if (is_file_synced && is_directory_synced) return;
    FileDescriptor copy(check_system_call(fcntl(file.get(), F_DUPFD_CLOEXEC, 0), "duplication of " + name));
    std::packaged_task<void()> sync([=, copy = std::move(copy), directory = directory_] {
      if (!is_file_synced) check_system_call(fdatasync(copy.get()), "fdatasync of " + name);
      if (!is_directory_synced) sync_directory(directory);
    });
    run_with_timeout(std::move(sync), sync_timeout_.duration_ns + size_bytes * kSyncByteNs);
    const std::lock_guard guard(mutex_);
    synced_versions_.insert(versions.begin(), versions.end());
  }
  bool is_synced(const FileVersion& version) {
    const std::lock_guard guard(mutex_);
    return synced_versions_.contains(version);
  }
  void forget_synced_versions() {
    const std::lock_guard guard(mutex_);
    synced_versions_.clear();
  }
  // A start reads the files, and must not wait for a hanging disk. The thread may outlive this object.
  void run_with_timeout(std::packaged_task<void()> sync, MonotonicNs wait_ns) {
    check_overdue_sync();
    std::future<void> result = sync.get_future();
    std::thread thread(std::move(sync));
    do {
      if (result.wait_for(std::chrono::nanoseconds(wait_ns.get_value())) == std::future_status::ready) {
        thread.join();
        return result.get();
      }
      wait_ns = 100 * kMillisecondNs;
    } while (!sync_timeout_.may_expire());
    thread.detach();
    const std::lock_guard guard(mutex_);
    overdue_sync_ = std::move(result);
    throw describe_overdue_sync();
  }
  // The disk counts as failing until that sync returns.
  void check_overdue_sync() {
    if (is_hanging()) throw describe_overdue_sync();
  }
  [[nodiscard]] std::system_error describe_overdue_sync() const {
    return {EIO, std::generic_category(), "a sync or write in " + directory_.string() + " does not return"};
  }

  std::filesystem::path directory_;
  const SyncTimeout sync_timeout_;
  std::mutex mutex_;
  std::future<void> overdue_sync_ GUARDED_BY(mutex_);
  std::set<FileVersion> synced_versions_ GUARDED_BY(mutex_);
  SpaceReserve reserve_{directory_};
  FileIdentities identities_;
};

}  // namespace

bool is_unwritable_disk_error(const std::system_error& error) {
  const int number = error.code().value();
  return number == EROFS || number == ENOSPC || number == EDQUOT || number == EIO || number == EUCLEAN ||
         number == EBADMSG;  // A corrupt file system reports the last two.
}

std::unique_ptr<FileSystem> open_directory(const std::filesystem::path& directory, SyncTimeout sync_timeout) {
  auto files = std::make_unique<PosixFileSystem>(directory, std::move(sync_timeout));
  try {
    files->test_writes();
    files->create_directory();
  } catch (const std::system_error& error) {
    if (!is_unwritable_disk_error(error)) throw;
  }
  return files;
}

}  // namespace ftnat::recovery
