#include "bench/group/memory_check.h"

#include <fmt/format.h>

#include <fstream>

#include "base/errors.h"

namespace ftnat::bench {
namespace {

constexpr std::uint64_t kNodeBaseBytes = std::uint64_t{128} << 20;
constexpr std::uint64_t kBytesPerSubscriber = 100;

void check_capacity(std::uint64_t required_bytes, std::uint64_t available_bytes,
                    const std::string& resource) {
  if (required_bytes <= available_bytes) return;
  const auto required = static_cast<double>(required_bytes);
  const auto available = static_cast<double>(available_bytes);
  throw InputError(
      fmt::format("the run needs about {:.2f} GB of {}, but {:.2f} GB are available; use a --scale "
                  "at least {:.1f} times smaller, or fewer --workers",
                  required / 1e9, resource, available / 1e9, 1.1 * required / available));
}

}  // namespace

std::uint64_t get_available_memory_bytes() {
  std::ifstream memory_information("/proc/meminfo");
  std::string word;
  while (memory_information >> word && word != "MemAvailable:") continue;
  std::uint64_t available_kib = 0;
  memory_information >> available_kib;
  std::uint64_t limit_bytes = 0;
  const bool has_limit = static_cast<bool>(std::ifstream("/sys/fs/cgroup/memory.max") >> limit_bytes);
  return has_limit ? std::min(limit_bytes, available_kib * 1024) : available_kib * 1024;
}

std::uint64_t estimate_node_bytes(const config::Config& config) {
  std::uint64_t size_bytes = kNodeBaseBytes + kNodeBytesPerEntry * config.layout.max_connections;
  for (const Ipv4Prefix& prefix : config.nat.inside_prefixes) {
    size_bytes += kBytesPerSubscriber * prefix.get_address_count();
  }
  return size_bytes + (std::uint64_t{config.replication.log_buffer_mb} << 20);
}

void check_memory(const config::Config& config, std::uint64_t generator_bytes, const port::RingLayout& ring) {
  const std::uint64_t ring_bytes = std::uint64_t{ring.lane_count} * port::kNetworkBufferBytes *
                                   (ring.buffer_count + ring.queue_count * ring.node_buffer_count);
  check_capacity(config.nodes.size() * estimate_node_bytes(config) + generator_bytes,
                 get_available_memory_bytes(), "memory");
  const std::filesystem::path directory = config.datapath.ring_file.parent_path();
  check_capacity(ring_bytes, space(directory).available, directory.parent_path());
}

}  // namespace ftnat::bench
