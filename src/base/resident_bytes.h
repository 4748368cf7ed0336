#pragma once

#include <unistd.h>

#include <cstdint>
#include <fstream>

namespace ftnat {

// Of this process.
inline std::uint64_t read_resident_bytes() {
  std::uint64_t virtual_page_count = 0;
  std::uint64_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  return resident_page_count * sysconf(_SC_PAGESIZE);
}

}  // namespace ftnat
