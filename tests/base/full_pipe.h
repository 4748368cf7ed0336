#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <array>

#include "base/errors.h"
#include "base/files.h"

namespace ftnat {

// A named pipe on which every write blocks, until read_text() makes space.
class FullPipe {
 public:
  explicit FullPipe(const std::filesystem::path& path) {
    check_system_call(mkfifo(path.c_str(), 0600), "mkfifo");
    pipe_ = open_file(path, O_RDWR | O_NONBLOCK);
    while (write(pipe_.get(), "\n", 1) == 1) {
    }
  }

  // What the pipe holds now. It starts with line feeds.
  [[nodiscard]] std::string read_text() const {
    std::array<char, 65536> buffer;
    return {buffer.data(),
            static_cast<std::size_t>(std::max<ssize_t>(read(pipe_.get(), buffer.data(), buffer.size()), 0))};
  }

 private:
  FileDescriptor pipe_;
};

}  // namespace ftnat
