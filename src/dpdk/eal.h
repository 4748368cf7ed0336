// DPDK's environment abstraction layer (EAL): its start, its memory and its view of threads.
#pragma once

#include <rte_mbuf.h>

#include <string>
#include <vector>

#include "base/types.h"

namespace ftnat::dpdk {

struct EalOptions {
  std::vector<std::string> devices;  // As in DpdkSide::device.
  bool uses_huge_pages = true;
  std::size_t memory_bytes = 0;  // Taken at the start.
  int cpu = 0;                   // The memory is on its NUMA node.
  std::vector<std::string> extra_arguments;
};

// They make DPDK probe only options.devices.
std::vector<std::string> list_eal_arguments(const EalOptions& options);
// Once in a process. DPDK's warnings go to the log from then on. Throws std::runtime_error.
void start_eal(const EalOptions& options);
// Throws std::runtime_error, with the command that reserves more, if fewer huge pages are free.
void check_huge_pages(std::size_t required_bytes);
// Throws std::runtime_error with `operation` if `result` is a negative error number.
void check_dpdk_call(int result, const std::string& operation);

// Gives the calling thread its own cache in each pool, until it ends.
void register_new_thread();
inline void register_thread() {
  if (rte_lcore_id() == LCORE_ID_ANY) [[unlikely]]
    register_new_thread();
}

// Gives the calling thread a worker's caches instead, until its next call. Workers move between threads, and
// a thread's own caches would keep their buffers. Registered threads get the lowest IDs.
inline void use_worker_caches(std::size_t worker_index) {
  RTE_PER_LCORE(_lcore_id) = RTE_MAX_LCORE - 1 - worker_index;
}

struct PoolShape {
  std::size_t buffer_count = 0;  // That can be in use at once, apart from the threads' caches.
  std::size_t thread_count = 1;  // That allocate or free buffers. A worker counts as one.
  std::size_t frame_bytes = 0;

  [[nodiscard]] std::size_t estimate_bytes(bool uses_huge_pages) const;
};

// The buffer that was freed last, which is still in the CPU's cache, is allocated first. The pool lasts until
// the process ends.
rte_mempool* create_pool(const PoolShape& shape);

// What DPDK and its drivers need apart from the pools.
constexpr std::size_t estimate_driver_bytes(std::size_t queue_count) {
  return (std::size_t{32} << 20) + queue_count * (std::size_t{256} << 10);
}

}  // namespace ftnat::dpdk
