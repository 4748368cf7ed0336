#include "dpdk/eal.h"

#include <rte_eal.h>
#include <rte_errno.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <filesystem>
#include <fstream>
#include <thread>

#include "base/errors.h"
#include "base/file_descriptor.h"
#include "base/logging.h"
#include "port/dpdk/dpdk_settings.h"

namespace ftnat::dpdk {
namespace {

constexpr std::size_t kMebibyte = std::size_t{1} << 20;
constexpr std::size_t kPoolCacheSize = 128;

std::size_t round_up_to_mib(std::size_t size_bytes) { return (size_bytes + kMebibyte - 1) / kMebibyte; }

// A cache is flushed above 1.5 times its size, and may hold one more burst by then.
std::size_t count_pool_buffers(const PoolShape& shape) {
  return shape.buffer_count + shape.thread_count * 3 * kPoolCacheSize;
}

bool is_driver_installed(std::string_view name) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(RTE_EAL_PMD_PATH, error)) {
    if (entry.path().filename().string().starts_with(fmt::format("librte_{}.so", name))) return true;
  }
  return false;
}

// The logger never blocks, unlike DPDK's standard error and syslog.
void redirect_dpdk_log() {
  const auto write_lines = [](void* /*cookie*/, const char* data, std::size_t size) {
    const std::string_view text(data, size);
    // memif reports that it cannot serve secondary processes, of which there are none.
    if (text.find("Failed to register mp action") == std::string_view::npos)
      log_warning("DPDK: {}", text.substr(0, text.find_last_not_of('\n') + 1));
    return static_cast<ssize_t>(size);
  };
  rte_openlog_stream(fopencookie(nullptr, "w", {.write = write_lines}));
}

// A vhost-user or memif server cannot bind the socket file of an earlier process, which only closing the
// device removes.
void remove_stale_server_socket(const std::string& device) {
  std::string path;
  if (device.starts_with("net_virtio_user") && port::find_device_argument(device, "server") == "1")
    path = port::find_device_argument(device, "path");
  if (device.starts_with("net_vhost") && port::find_device_argument(device, "client") != "1")
    path = port::find_device_argument(device, "iface");
  if (device.starts_with("net_memif") && port::find_device_argument(device, "role") == "server" &&
      port::find_device_argument(device, "socket-abstract") == "no")
    path = port::find_device_argument(device, "socket");
  std::error_code error;
  if (!std::filesystem::is_socket(path, error)) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  // A running server does not notice a datagram socket, which gets EPROTOTYPE.
  const FileDescriptor probe(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (connect(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0 &&
      errno == ECONNREFUSED)
    std::filesystem::remove(path);
}

struct ThreadRegistration {
  ThreadRegistration() {
    // Beyond RTE_MAX_LCORE threads it fails, and the thread uses the pools without a cache.
    rte_thread_register();
  }
  ~ThreadRegistration() {
    rte_mempool_walk([](rte_mempool* pool, void* /*unused*/) { rte_mempool_cache_flush(nullptr, pool); },
                     nullptr);
    rte_thread_unregister();
  }
};

}  // namespace

std::vector<std::string> list_eal_arguments(const EalOptions& options) {
  std::vector<std::string> arguments = {"ftnat", "--no-telemetry", "--log-level=*:warning",
                                        fmt::format("--lcores=0@{}", options.cpu),
                                        fmt::format("-m{}", round_up_to_mib(options.memory_bytes))};
  // No file is created, so nothing remains after a crash, and processes on one host need no distinct
  // prefixes.
  if (options.uses_huge_pages) {
    arguments.emplace_back("--in-memory");
  } else {
    arguments.insert(arguments.end(), {"--no-huge", "--no-shconf"});
  }
  // memif and virtio-user pass the memory to their peer as one descriptor.
  if (std::ranges::any_of(options.devices, port::is_virtual_device))
    arguments.emplace_back("--single-file-segments");
  if (std::ranges::all_of(options.devices, port::is_virtual_device)) arguments.emplace_back("--no-pci");
  for (const std::string& device : options.devices)
    arguments.push_back((port::is_virtual_device(device) ? "--vdev=" : "--allow=") + device);
  // These two drivers take devices that nobody has named: mlx5 subfunctions, and every Hyper-V interface.
  if (is_driver_installed("bus_auxiliary")) arguments.emplace_back("--allow=auxiliary:");
  if (is_driver_installed("net_vdev_netvsc")) arguments.emplace_back("--vdev=net_vdev_netvsc,ignore=1");
  arguments.insert(arguments.end(), options.extra_arguments.begin(), options.extra_arguments.end());
  return arguments;
}

void check_huge_pages(std::size_t required_bytes) {
  constexpr std::size_t kDefaultPageMib = 2;
  std::size_t free_bytes = 0;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/sys/kernel/mm/hugepages", error)) {
    const std::string name = entry.path().filename();  // Such as "hugepages-2048kB".
    std::size_t page_count = 0;
    std::ifstream(entry.path() / "free_hugepages") >> page_count;
    free_bytes += page_count * std::stoull(name.substr(name.find('-') + 1)) * 1024;
  }
  if (free_bytes >= required_bytes) return;
  throw std::runtime_error(
      fmt::format("DPDK needs {} MiB of huge pages, and {} MiB are free; raise the sysctl vm.nr_hugepages by "
                  "{} (pages of 2 "
                  "MiB), or for virtual devices set datapath.dpdk.huge_pages = false",
                  round_up_to_mib(required_bytes), free_bytes / kMebibyte,
                  (round_up_to_mib(required_bytes - free_bytes) + kDefaultPageMib - 1) / kDefaultPageMib));
}

void start_eal(const EalOptions& options) {
  for (const std::string& device : options.devices) {
    const std::string name = port::get_device_name(device);
    if (!port::is_virtual_device(device) && !std::filesystem::exists("/sys/bus/pci/devices/" + name))
      throw std::runtime_error(
          fmt::format("PCI device {} does not exist; `dpdk-devbind.py --status` lists the devices", name));
    remove_stale_server_socket(device);
  }
  if (options.uses_huge_pages) check_huge_pages(options.memory_bytes);
  redirect_dpdk_log();
  static std::vector<std::string> arguments;  // DPDK may keep pointers into them.
  arguments = list_eal_arguments(options);
  const std::string command_line = fmt::to_string(fmt::join(arguments, " "));
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);
  int result = 0;
  // The call pins its thread to options.cpu. DPDK's own threads get the other CPUs of the caller.
  std::thread([&] {
    if (rte_eal_init(static_cast<int>(arguments.size()), pointers.data()) < 0) result = -rte_errno;
  }).join();
  if (result == 0) return;
  throw std::runtime_error(
      fmt::format("DPDK cannot start ({}); check the devices' names, and that the packages of their drivers "
                  "(librte-net-*) are installed. Its arguments: {}",
                  rte_strerror(-result), command_line));
}

void check_dpdk_call(int result, const std::string& operation) {
  if (result < 0) throw std::runtime_error(fmt::format("{}: {}", operation, rte_strerror(-result)));
}

void register_new_thread() { static thread_local const ThreadRegistration registration; }

std::size_t PoolShape::estimate_bytes(bool uses_huge_pages) const {
  constexpr std::size_t kSmallPageBytes = 4096;
  constexpr std::size_t kCacheTableBytes =
      (RTE_MAX_LCORE + 1) * sizeof(rte_mempool_cache);  // A cache for each possible thread.
  std::size_t object_bytes =
      rte_mempool_calc_obj_size(sizeof(rte_mbuf) + RTE_PKTMBUF_HEADROOM + frame_bytes, 0, nullptr);
  // No buffer crosses a page boundary that it could avoid.
  if (!uses_huge_pages) object_bytes = RTE_ALIGN_CEIL(object_bytes, kSmallPageBytes);
  return count_pool_buffers(*this) * (object_bytes + sizeof(void*)) * 102 / 100 + kCacheTableBytes;
}

rte_mempool* create_pool(const PoolShape& shape) {
  static std::atomic<unsigned> pool_count = 0;
  const std::string name = fmt::format("ftnat{}", pool_count++);
  rte_mempool* pool =
      rte_pktmbuf_pool_create_by_ops(name.c_str(), count_pool_buffers(shape), kPoolCacheSize, 0,
                                     RTE_PKTMBUF_HEADROOM + shape.frame_bytes, SOCKET_ID_ANY, "stack");
  check_dpdk_call(pool == nullptr ? -rte_errno : 0,
                  fmt::format("creating {} buffers of {} bytes with the driver librte_mempool_stack",
                              count_pool_buffers(shape), shape.frame_bytes));
  // This commits the pages, which the first packets would otherwise wait for.
  const auto fill_buffer = [](rte_mempool* /*pool*/, void* /*argument*/, void* object, unsigned /*index*/) {
    const auto* mbuf = static_cast<rte_mbuf*>(object);
    std::memset(mbuf->buf_addr, 0, mbuf->buf_len);
  };
  rte_mempool_obj_iter(pool, fill_buffer, nullptr);
  return pool;
}

}  // namespace ftnat::dpdk
