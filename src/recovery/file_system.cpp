#include "recovery/file_system.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <future>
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

  void create_directory() {
    if (create_private_directory(directory_))
      sync_with_timeout(std::packaged_task<void()>([parent = directory_ / ".."] { sync_directory(parent); }),
                        0);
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
      FileDescriptor copy(check_system_call(fcntl(file.get(), F_DUPFD_CLOEXEC, 0), "duplication of " + name));
      std::packaged_task<void()> sync([copy = std::move(copy), name, directory = directory_] {
        check_system_call(fdatasync(copy.get()), "fdatasync of " + name);
        sync_directory(directory);
      });
      sync_with_timeout(std::move(sync), size_bytes);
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
  ReserveStatus reserve_space(std::uint64_t size_bytes) override { return reserve_.update_size(size_bytes); }

 private:
  // A start reads the files, and must not wait for a hanging disk. The thread may outlive this object.
  void sync_with_timeout(std::packaged_task<void()> sync, std::size_t size_bytes) {
    check_overdue_sync();
    std::future<void> result = sync.get_future();
    std::thread thread(std::move(sync));
    MonotonicNs wait_ns = sync_timeout_.duration_ns + size_bytes * kSyncByteNs;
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
    const std::lock_guard guard(mutex_);
    if (overdue_sync_.valid() && overdue_sync_.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
      throw describe_overdue_sync();
  }
  [[nodiscard]] std::system_error describe_overdue_sync() const {
    return {EIO, std::generic_category(), "a sync in " + directory_.string() + " does not return"};
  }

  std::filesystem::path directory_;
  const SyncTimeout sync_timeout_;
  std::mutex mutex_;
  std::future<void> overdue_sync_ GUARDED_BY(mutex_);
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
    files->create_directory();
  } catch (const std::system_error& error) {
    if (!is_unwritable_disk_error(error)) throw;
  }
  return files;
}

}  // namespace ftnat::recovery
