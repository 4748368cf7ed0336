#include "node/run_record_file.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <linux/magic.h>
#include <sodium.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include "base/errors.h"
#include "base/files.h"
#include "base/logging.h"

namespace ftnat::node {

RunRecordFile::RunRecordFile(const std::filesystem::path& data_directory) {
  const std::filesystem::path path = get_path(data_directory);
  try {
    FileDescriptor file = open_file(path, O_RDWR | O_CREAT | O_NOFOLLOW, 0600);
    struct stat status {};
    struct statfs file_system {};
    check_system_call(fstat(file.get(), &status), "fstat");
    check_system_call(fstatfs(file.get(), &file_system), "fstatfs");
    if (file_system.f_type != TMPFS_MAGIC) throw std::runtime_error("it is not on a tmpfs");
    if (!S_ISREG(status.st_mode) || status.st_uid != geteuid() || status.st_nlink != 1 ||
        (status.st_mode & (S_IWGRP | S_IWOTH)) != 0)
      throw std::runtime_error("it is not a private file of this user");
    check_system_call(flock(file.get(), LOCK_EX | LOCK_NB), "flock");
    // Allocated now, so that a store to a full tmpfs raises no SIGBUS.
    check_system_call(fallocate(file.get(), 0, 0, sizeof(group::RunRecord)), "fallocate");
    void* const address =
        mmap(nullptr, sizeof(group::RunRecord), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
    check_system_call(address == MAP_FAILED ? -1 : 0, "mmap");
    record_ = static_cast<group::RunRecord*>(address);
    file_ = std::move(file);
  } catch (const std::runtime_error& error) {
    log_warning("cannot use {}: {}; a restart of this node will need both peers", path.string(),
                error.what());
  }
}

RunRecordFile::~RunRecordFile() {
  if (record_ != nullptr) munmap(record_, sizeof(group::RunRecord));
}

// The digit is the version of the record's layout.
std::filesystem::path RunRecordFile::get_path(const std::filesystem::path& data_directory) {
  const std::string name = std::filesystem::absolute(data_directory).lexically_normal();
  std::array<std::uint8_t, crypto_generichash_BYTES_MIN> digest{};
  crypto_generichash(digest.data(), digest.size(), reinterpret_cast<const std::uint8_t*>(name.data()),
                     name.size(), nullptr, 0);
  return fmt::format("/dev/shm/ftnat-run1-{:02x}", fmt::join(digest, ""));
}

}  // namespace ftnat::node
