#include "config/log_size.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/errors.h"
#include "config/host_check.h"
#include "tests/base/test_support.h"

namespace ftnat::config {
namespace {

TEST(LogSizeTest, OnlyADefaultLogGrowsAndOnlyWithAmpleMemory) {
  constexpr std::size_t kCapacity = 100'000'000;
  constexpr std::size_t kRequiredBytes = 150 * kCapacity;
  Config config;
  config.layout.max_connections = kCapacity;
  EXPECT_EQ(choose_log_bytes(config, kRequiredBytes, 4 * kRequiredBytes), 48 * kCapacity);
  EXPECT_EQ(choose_log_bytes(config, kRequiredBytes, 4 * kRequiredBytes - 1), 24 * kCapacity);
  config.replication.standby = Standby::kCold;
  EXPECT_EQ(choose_log_bytes(config, kRequiredBytes, SIZE_MAX), 64 * kCapacity);
  config.replication.log_buffer_mb = 100;
  EXPECT_EQ(choose_log_bytes(config, kRequiredBytes, SIZE_MAX), 100 << 20);
}

TEST(MemoryCheckTest, CountsTheBuffersOfEachWorker) {
  Config config;
  config.layout.max_connections = 1000;
  config.datapath.worker_count = 1;
  const std::size_t memory_bytes = check_memory(config, SIZE_MAX) + (std::size_t{256} << 20);
  EXPECT_NO_THROW(check_memory(config, memory_bytes));
  config.datapath.worker_count = 32;
  EXPECT_THROW(check_memory(config, memory_bytes), InputError);
}

TEST(LogSizeTest, FreeMemoryRespectsEveryEnclosingControlGroup) {
  const TemporaryDirectory root;
  const auto write_text = [&](const char* name, const char* text) {
    std::filesystem::create_directories((root.get_path() / name).parent_path());
    std::ofstream(root.get_path() / name) << text;
  };
  EXPECT_EQ(read_free_memory_bytes(root.get_path()), 0);
  write_text("proc/meminfo", "MemTotal: 16 kB\nMemAvailable: 8 kB\nBuffers: 1 kB\n");
  write_text("proc/self/cgroup", "4:memory:/container\n0::/slice/unit\n");
  write_text("sys/fs/cgroup/slice/unit/memory.max", "max\n");
  EXPECT_EQ(read_free_memory_bytes(root.get_path()), 8192);
  write_text("sys/fs/cgroup/slice/memory.max", "5000\n");
  EXPECT_EQ(read_free_memory_bytes(root.get_path()), 5000);
  write_text("sys/fs/cgroup/memory/memory.limit_in_bytes", "3000\n");
  EXPECT_EQ(read_free_memory_bytes(root.get_path()), 3000);
}

}  // namespace
}  // namespace ftnat::config
