#include "recovery/file_system.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <future>
#include <set>
#include <thread>

#include "base/clock.h"
#include "base/errors.h"
#include "base/files.h"
#include "base/logging.h"
#include "base/memory.h"
#include "recovery/file_identity.h"
#include "recovery/space_reserve.h"
#include "recovery/sync_pacer.h"

namespace ftnat::recovery {
namespace {

constexpr std::size_t kMinDirectBytes = std::size_t{128} << 10;
constexpr std::size_t kReadStepBytes = std::size_t{512} << 10;
constexpr std::size_t kMaxDirectBytes = std::size_t{8} << 20;
constexpr std::size_t kMinTruncationBytes = std::size_t{2} << 20;
// A file that another program has just copied may be dirty as a whole, so its sync, like its read, gets the
// time that it takes at 20 MB/s.
constexpr MonotonicNs kByteTimeoutNs = 50;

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

// A sync of the log waits for the journal transaction that frees a file's blocks, or for their discards, so a
// large file is freed in steps.
void free_unlinked_file(FileDescriptor file, const std::filesystem::path& directory, SpaceReserve& reserve,
                        SyncPacer& pacer) {
  if (!file.is_open()) return;
  struct stat status {};
  check_system_call(fstat(file.get(), &status), "fstat of a removed file");
  if (status.st_nlink != 0) return;                       // A backup has a hard link to it.
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0) return;  // A FileMapping reads it, and will free it.
  // Or a power loss could bring the file back truncated.
  std::size_t size_bytes = status.st_size;
  if (size_bytes > kMinTruncationBytes) sync_directory(directory);
  while (size_bytes > kMinTruncationBytes) {
    const MonotonicNs start_ns = get_monotonic_ns();
    const std::size_t step_bytes = pacer.take_bytes(size_bytes);
    size_bytes -= step_bytes;
    check_system_call(ftruncate(file.get(), static_cast<off_t>(size_bytes)), "truncation of a removed file");
    reserve.reclaim_space(step_bytes);
    check_system_call(fdatasync(file.get()), "fdatasync of a removed file");
    if (pacer.is_sync_due()) pacer.record_sync(get_monotonic_ns() - start_ns);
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

// The device number can change with a reboot. A file system may use an inode again, and may lack birth times.
std::string read_inode_identity(const std::filesystem::path& path) {
  struct statx status {};
  check_system_call(statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status),
                    "statx of " + path.string());
  if ((status.stx_mask & STATX_BTIME) == 0) status.stx_btime = {};
  return fmt::format("{}@{}.{:09}", status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
}

// Any change of a file or a directory changes this.
using FileVersion = std::tuple<dev_t, ino_t, off_t, time_t, std::int64_t>;

FileVersion read_file_version(const FileDescriptor& file) {
  const struct stat status = read_file_status(file);
  return {status.st_dev, status.st_ino, status.st_size, status.st_ctim.tv_sec, status.st_ctim.tv_nsec};
}

// Each call that waits for the disk or for another CPU delays the log, so there is no early writeback and no
// POSIX_FADV_DONTNEED, which can wait for a kernel thread on every CPU (journal/disk-under-load.md).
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
      write_bytes(bytes);
    });
    size_bytes_ += static_cast<off_t>(bytes.size());
    status.st_size = size_bytes_;
    if (!is_damaged_) identities_.record_file(path_, status);
  }
  void sync() override { check_system_call(fdatasync(file_.get()), "fdatasync of " + path_.string()); }

 private:
  // The page cache costs about 1 ns of CPU time a byte, so a long write passes it by. Only the partial pages
  // at its two ends are cached. They keep the file's size exact, and overlap no direct write.
  void write_bytes(Bytes bytes) {
    if (bytes.size() >= kMinDirectBytes && supports_direct_writes_) {
      const std::size_t head_bytes = (kDiskPageBytes - size_bytes_ % kDiskPageBytes) % kDiskPageBytes;
      write_all(file_, bytes.first(head_bytes), path_);
      bytes = bytes.subspan(head_bytes);
      bytes = bytes.subspan(write_directly(bytes.first(bytes.size() / kDiskPageBytes * kDiskPageBytes)));
    }
    write_all(file_, bytes, path_);
  }
  // Returns how much it has written. The caller's cached write of the rest reports any error.
  std::size_t write_directly(Bytes pages) {
    const int flags = fcntl(file_.get(), F_GETFL);
    supports_direct_writes_ = fcntl(file_.get(), F_SETFL, flags | O_DIRECT) == 0;
    if (!supports_direct_writes_) return 0;
    std::size_t written_bytes = 0;
    int error = 0;
    while (written_bytes < pages.size() && error == 0) {
      const std::size_t size_bytes = std::min(pages.size() - written_bytes, kMaxDirectBytes);
      const ssize_t result =
          write(file_.get(), align_pages(pages.subspan(written_bytes, size_bytes)), size_bytes);
      if (result < 0) error = errno;
      written_bytes += std::max<ssize_t>(result, 0);
      if (result >= 0 && static_cast<std::size_t>(result) < size_bytes) break;
    }
    check_system_call(fcntl(file_.get(), F_SETFL, flags), "fcntl of " + path_.string());
    if (error == EINVAL) supports_direct_writes_ = false;  // The device's blocks are larger than a page.
    if (error != 0 && error != EINVAL && error != EINTR)
      throw std::system_error(error, std::generic_category(), "write of " + path_.string());
    return written_bytes;
  }
  // The result is valid until the thread's next call.
  static const void* align_pages(Bytes pages) {
    if (is_page_aligned(pages)) return pages.data();
    thread_local const MemoryRegion buffer(kMaxDirectBytes);
    return std::memcpy(buffer.data(), pages.data(), pages.size());
  }

  std::filesystem::path path_;
  SpaceReserve& reserve_;
  FileIdentities& identities_;
  FileDescriptor file_;
  bool is_damaged_ = false;
  bool supports_direct_writes_ = true;
  off_t size_bytes_ = 0;
};

// A whole file in memory.
class FileMapping {
 public:
  explicit FileMapping(std::filesystem::path path) : path_(std::move(path)) {}
  FileMapping(const FileMapping&) = delete;
  FileMapping& operator=(const FileMapping&) = delete;
  ~FileMapping() {
    if (address_ != nullptr) munmap(address_, size_bytes_);
  }

  void open_path() {
    if (std::filesystem::file_size(path_) == 0) return;
    file_ = open_file(path_, O_RDONLY);
    // Keeps free_unlinked_file() from truncating the mapped pages.
    check_system_call(flock(file_.get(), LOCK_SH | LOCK_NB), "flock of " + path_.filename().string());
    size_bytes_ = read_file_status(file_).st_size;
    if (size_bytes_ == 0) return;
    void* address = mmap(nullptr, size_bytes_, PROT_READ, MAP_PRIVATE, file_.get(), 0);
    if (address == MAP_FAILED) check_system_call(-1, "mmap of " + path_.filename().string());
    address_ = address;
  }
  // So that a read error is reported here and not by SIGBUS.
  void read_pages(std::size_t offset, std::size_t size_bytes) const {
    check_system_call(madvise(get_page(offset), size_bytes, MADV_POPULATE_READ),
                      "read of " + path_.filename().string());
  }
  // One request at a time, and without the device's read-ahead, which may be several MiB.
  void read_pages_in_steps(std::size_t offset, std::size_t size_bytes) const {
    madvise(address_, size_bytes_, MADV_RANDOM);
    const std::size_t end = offset + size_bytes;
    for (offset -= offset % kDiskPageBytes; offset < end; offset += kReadStepBytes) {
      const std::size_t step_bytes = std::min(kReadStepBytes, end - offset);
      madvise(get_page(offset), step_bytes, MADV_WILLNEED);
      read_pages(offset, step_bytes);
    }
  }
  // Does not use the mapping. The page cache would cost an allocation and a fault for each page, and keep
  // gigabytes that nothing reads again.
  void copy_range(std::size_t offset, std::size_t size_bytes, const MemoryRegion& buffer,
                  bool is_direct) const {
    // The last page is read whole. A direct read pins its pages, and would commit small ones.
    const std::size_t page_bytes = (size_bytes + kDiskPageBytes - 1) / kDiskPageBytes * kDiskPageBytes;
    buffer.prefault(page_bytes);
    is_direct = is_direct && fcntl(file_.get(), F_SETFL, O_DIRECT) == 0;
    for (std::size_t read_bytes = 0; read_bytes < size_bytes;) {
      const ssize_t result = pread(file_.get(), buffer.data() + read_bytes, page_bytes - read_bytes,
                                   static_cast<off_t>(offset + read_bytes));
      if (result < 0 && errno == EINVAL && std::exchange(is_direct, false)) {
        fcntl(file_.get(), F_SETFL, 0);  // The device's blocks are larger than a page.
      } else if (result > 0) {
        read_bytes += result;
      } else if (result == 0 || errno != EINTR) {
        throw std::system_error(result == 0 ? EIO : errno, std::generic_category(),
                                "read of " + path_.filename().string());
      }
    }
  }
  [[nodiscard]] const FileDescriptor& get_file() const { return file_; }
  [[nodiscard]] Bytes get_bytes() const { return {static_cast<const std::uint8_t*>(address_), size_bytes_}; }

 private:
  [[nodiscard]] void* get_page(std::size_t offset) const {
    return static_cast<std::uint8_t*>(address_) + offset;
  }

  const std::filesystem::path path_;
  FileDescriptor file_;
  void* address_ = nullptr;
  std::size_t size_bytes_ = 0;
};

bool is_running(const std::future<void>& call) {
  return call.valid() && call.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
}

class PosixFileSystem : public FileSystem {
 public:
  PosixFileSystem(std::filesystem::path directory, DiskTimeout timeout)
      : directory_(std::move(directory)), timeout_(std::move(timeout)) {}

  void test_reads() {
    run_read([directory = directory_] {
      // A failure shows in the listing that follows.
      const FileDescriptor file(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
      std::error_code error;
      for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;)
        entry.increment(error);
    });
  }
  // A frozen file system, or one whose journal is stuck, syncs clean files and blocks every write.
  void test_writes() {
    std::packaged_task<void()> write([directory = directory_] {
      const std::array<timespec, 2> times = {{{0, UTIME_NOW}, {0, UTIME_OMIT}}};
      if (utimensat(AT_FDCWD, directory.c_str(), times.data(), 0) != 0 && errno == ENOENT)
        utimensat(AT_FDCWD, directory.parent_path().c_str(), times.data(), 0);
    });
    run_sync(std::move(write), timeout_.write_duration_ns);
  }
  void create_directory() {
    if (create_private_directory(directory_))
      run_sync(std::packaged_task<void()>([parent = directory_ / ".."] { sync_directory(parent); }),
               timeout_.duration_ns);
  }

  std::vector<std::string> list_files() override {
    check_overdue_read();
    std::vector<std::string> names;
    if (!std::filesystem::exists(directory_)) return names;
    for (const auto& entry : std::filesystem::directory_iterator(directory_))
      names.push_back(entry.path().filename());
    return names;
  }
  void read_file(const std::string& name, const std::function<void(Bytes)>& consume) override {
    const auto mapping = map_synced_file(name);
    const std::size_t size_bytes = mapping->get_bytes().size();
    if (size_bytes != 0) run_read([mapping, size_bytes] { mapping->read_pages(0, size_bytes); }, size_bytes);
    consume(mapping->get_bytes());
  }
  void read_file_range(const std::string& name, std::size_t offset, std::size_t max_bytes,
                       const std::function<void(Bytes)>& consume) override {
    // Each sync is a flush of the disk's cache, and a start reads the version of hundreds of logs.
    const auto mapping = name.ends_with(".log") ? map_file(name) : map_synced_file(name);
    const Bytes bytes = select_range(mapping->get_bytes(), offset, max_bytes);
    if (!bytes.empty())
      run_read([mapping, offset, bytes] { mapping->read_pages_in_steps(offset, bytes.size()); },
               bytes.size());
    consume(bytes);
  }
  std::size_t read_file_into(const std::string& name, std::size_t offset, std::size_t max_bytes,
                             const std::shared_ptr<MemoryRegion>& buffer) override {
    const auto mapping = map_synced_file(name);
    const std::size_t size_bytes = select_range(mapping->get_bytes(), offset, max_bytes).size();
    // After a failed sync, only the page cache may have the bytes.
    const bool is_direct = !is_file_replaced(name);
    if (size_bytes != 0)
      run_read([=] { mapping->copy_range(offset, size_bytes, *buffer, is_direct); }, size_bytes);
    return size_bytes;
  }
  // With the directory's, since a backup may consist of hard links.
  std::string read_file_identity(const std::string& name) override {
    return read_inode_identity(directory_) + "/" + read_inode_identity(directory_ / name);
  }
  std::unique_ptr<OutputFile> create_file(const std::string& name) override {
    check_overdue_call();
    forget_synced_versions();  // The new file can have an earlier one's inode, within one tick of its clock.
    // The disk may have been replaced.
    if (create_private_directory(directory_)) sync_directory(directory_ / "..");
    // Truncation would free a file at once, such as the snapshot that a crash has left unfinished.
    std::error_code error;
    if (std::filesystem::file_size(directory_ / name, error) > kMinTruncationBytes && !error)
      remove_files({&name, 1});
    auto file = std::make_unique<PosixFile>(directory_ / name, reserve_, identities_);
    sync_directory(directory_);
    return file;
  }
  void rename_file(const std::string& name, const std::string& new_name) override {
    check_overdue_call();
    FileDescriptor replaced_file = open_for_removal(directory_ / new_name);
    const std::filesystem::path subdirectory = std::filesystem::path(new_name).parent_path();
    reserve_.run_allocation(0, [&] {
      if (!subdirectory.empty()) create_private_directory(directory_ / subdirectory);
      std::filesystem::rename(directory_ / name, directory_ / new_name);
    });
    if (!subdirectory.empty()) sync_directory(directory_ / subdirectory);
    identities_.rename_file(directory_ / name, directory_ / new_name);
    SyncPacer pacer(kMinTruncationBytes);
    free_unlinked_file(std::move(replaced_file), directory_, reserve_, pacer);
    sync_directory(directory_);
  }
  void remove_files(std::span<const std::string> names) override {
    check_overdue_call();
    SyncPacer pacer(kMinTruncationBytes);
    for (const std::string& name : names) {
      identities_.forget_file(directory_ / name);
      FileDescriptor file = open_for_removal(directory_ / name);
      std::filesystem::remove(directory_ / name);
      free_unlinked_file(std::move(file), directory_, reserve_, pacer);
    }
    sync_directory(directory_);
  }
  bool is_file_replaced(const std::string& name) override {
    return identities_.is_replaced(directory_ / name);
  }
  bool is_hanging() override {
    const std::lock_guard guard(mutex_);
    return is_running(overdue_sync_) || is_running(overdue_read_);
  }
  ReserveStatus reserve_space(std::uint64_t size_bytes) override { return reserve_.update_size(size_bytes); }

 private:
  // The mapping is shared with the threads that read, which may outlive the caller.
  std::shared_ptr<FileMapping> map_file(const std::string& name) {
    auto mapping = std::make_shared<FileMapping>(directory_ / name);
    run_read([mapping] { mapping->open_path(); });
    return mapping;
  }
  std::shared_ptr<FileMapping> map_synced_file(const std::string& name) {
    auto mapping = map_file(name);
    const FileDescriptor& file = mapping->get_file();
    const std::size_t size_bytes = mapping->get_bytes().size();
    if (size_bytes == 0) return mapping;
    identities_.record_file(directory_ / name, read_file_status(file));
    try {
      sync_new_versions(file, name, size_bytes);
    } catch (const std::system_error& error) {
      log_warning("{}", error.what());
      identities_.record_failed_sync(directory_ / name);
    }
    return mapping;
  }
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
    run_sync(std::move(sync), timeout_.duration_ns + size_bytes * kByteTimeoutNs);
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
  void run_sync(std::packaged_task<void()> sync, MonotonicNs wait_ns) {
    check_overdue_call();
    std::future<void> overdue_call = run_with_timeout(std::move(sync), wait_ns);
    if (!overdue_call.valid()) return;
    const std::lock_guard guard(mutex_);
    overdue_sync_ = std::move(overdue_call);
    throw describe_overdue_call();
  }
  void run_read(std::function<void()> read, std::size_t size_bytes = 0) {
    check_overdue_read();
    std::future<void> overdue_call = run_with_timeout(
        std::packaged_task<void()>(std::move(read)), timeout_.read_duration_ns + size_bytes * kByteTimeoutNs);
    if (!overdue_call.valid()) return;
    const std::lock_guard guard(mutex_);
    overdue_read_ = std::move(overdue_call);
    throw describe_overdue_call();
  }
  // A start must not wait for a hanging disk. Returns a valid future if `call` still runs; its thread may
  // outlive this object.
  [[nodiscard]] std::future<void> run_with_timeout(std::packaged_task<void()> call,
                                                   MonotonicNs wait_ns) const {
    std::future<void> result = call.get_future();
    std::thread thread(std::move(call));
    do {
      if (result.wait_for(std::chrono::nanoseconds(wait_ns.get_value())) == std::future_status::ready) {
        thread.join();
        result.get();
        return {};
      }
      wait_ns = 100 * kMillisecondNs;
    } while (!timeout_.may_expire());
    thread.detach();
    return result;
  }
  // The disk counts as failing until that call returns.
  void check_overdue_call() {
    if (is_hanging()) throw describe_overdue_call();
  }
  void check_overdue_read() {
    const std::lock_guard guard(mutex_);
    if (is_running(overdue_read_)) throw describe_overdue_call();
  }
  [[nodiscard]] std::system_error describe_overdue_call() const {
    return {EIO, std::generic_category(),
            "a read, sync or write in " + directory_.string() + " does not return"};
  }

  std::filesystem::path directory_;
  const DiskTimeout timeout_;
  std::mutex mutex_;
  std::future<void> overdue_sync_ GUARDED_BY(mutex_);
  std::future<void> overdue_read_ GUARDED_BY(mutex_);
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

std::unique_ptr<FileSystem> open_directory(const std::filesystem::path& directory, DiskTimeout timeout) {
  auto files = std::make_unique<PosixFileSystem>(directory, std::move(timeout));
  try {
    files->test_reads();
    files->test_writes();
    files->create_directory();
  } catch (const std::system_error& error) {
    if (!is_unwritable_disk_error(error)) throw;
  }
  return files;
}

}  // namespace ftnat::recovery
