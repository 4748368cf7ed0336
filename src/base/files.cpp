#include "base/files.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <array>

#include "base/errors.h"

namespace ftnat {

FileDescriptor open_file(const std::filesystem::path& path, int flags, unsigned mode) {
  const std::string operation = "cannot open " + path.string();
  return FileDescriptor(check_system_call(::open(path.c_str(), flags | O_CLOEXEC, mode), operation));
}

void write_all(const FileDescriptor& file, Bytes data, const std::filesystem::path& path) {
  const std::string operation = "cannot write " + path.string();
  while (!data.empty()) {
    data = data.subspan(check_system_call(::write(file.get(), data.data(), data.size()), operation));
  }
}

std::string read_input_file(const std::filesystem::path& path, std::size_t max_bytes) try {
  const FileDescriptor file = open_file(path, O_RDONLY);
  const std::string operation = "cannot read " + path.string();
  std::string contents;
  std::array<char, 65536> buffer;
  while (const auto length = check_system_call(::read(file.get(), buffer.data(), buffer.size()), operation)) {
    contents.append(buffer.data(), length);
    if (contents.size() > max_bytes) {
      throw InputError(fmt::format("{} is longer than the limit of {} bytes", path.string(), max_bytes));
    }
  }
  return contents;
} catch (const std::system_error& error) {
  throw InputError(error.what());
}

void replace_file(const std::filesystem::path& path, std::string_view contents, unsigned mode) {
  const std::filesystem::path temporary_path = path.string() + ".tmp";
  const FileDescriptor file = open_file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC, mode);
  Bytes bytes(reinterpret_cast<const std::uint8_t*>(contents.data()), contents.size());
  // Any other sync on the same disk, such as the log's, waits for all that one sync submits.
  constexpr std::size_t kMaxUnsyncedBytes = std::size_t{2} << 20;
  for (; bytes.size() > kMaxUnsyncedBytes; bytes = bytes.subspan(kMaxUnsyncedBytes)) {
    write_all(file, bytes.first(kMaxUnsyncedBytes), temporary_path);
    check_system_call(::fdatasync(file.get()), "cannot synchronize " + temporary_path.string());
  }
  write_all(file, bytes, temporary_path);
  check_system_call(::fsync(file.get()), "cannot synchronize " + temporary_path.string());
  std::filesystem::rename(temporary_path, path);
  const std::filesystem::path directory = std::filesystem::absolute(path).parent_path();
  check_system_call(::fsync(open_file(directory, O_RDONLY).get()),
                    "cannot synchronize " + directory.string());
}

}  // namespace ftnat
