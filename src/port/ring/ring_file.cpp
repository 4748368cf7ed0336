#include "port/ring/ring_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/mman.h>
#include <sys/mman.h>

#include <bit>

#include "base/errors.h"
#include "base/threads.h"

namespace ftnat::port {
namespace {

constexpr std::array<char, 16> kFormat = {"ftnat ring 3"};
constexpr std::size_t kHugePageBytes = std::size_t{2} << 20;
constexpr std::size_t kWordBytes = sizeof(SharedWord<std::uint32_t>);

std::size_t round_up_to_huge_page(std::size_t size_bytes) {
  return (size_bytes + kHugePageBytes - 1) / kHugePageBytes * kHugePageBytes;
}

void check_range(const char* name, std::uint32_t value, std::uint32_t minimum, std::uint32_t maximum) {
  if (value < minimum || value > maximum) {
    throw InputError(fmt::format("ring {} is {}; allowed: {} to {}", name, value, minimum, maximum));
  }
}

FileDescriptor open_ring_file(const std::filesystem::path& path, int flags) {
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CLOEXEC | flags, 0600));
  if (!file.is_open()) {
    throw InputError(fmt::format("cannot open ring_file {}: {}; `ftnat up` and `ftnat bench` create it",
                                 path.string(), std::generic_category().message(errno)));
  }
  return file;
}

}  // namespace

RingFile::RingFile(const std::filesystem::path& path, const RingLayout& layout) {
  set_layout(layout);
  ::unlink(path.c_str());  // Processes that map an older file keep it.
  file_ = open_ring_file(path, O_CREAT | O_EXCL);
  // Reserving the space turns a full file system into an error here, not SIGBUS later.
  if (const int error = posix_fallocate(file_.get(), 0, static_cast<off_t>(get_file_bytes())); error != 0) {
    ::unlink(path.c_str());
    throw std::system_error(error, std::generic_category(),
                            fmt::format("allocating {} bytes for {}", get_file_bytes(), path.string()));
  }
  map_file();
  run_on_threads(layout_.lane_count, [this](std::size_t lane) {
    prefault_lane(lane);
    std::memset(get_lane(lane), kBufferFillByte, layout_.buffer_count * kNetworkBufferBytes);
  });
  get_header().layout = layout_;
  get_header().format = kFormat;
}

RingFile::RingFile(const std::filesystem::path& path) : file_(open_ring_file(path, 0)) {
  struct {
    std::array<char, 16> format{};
    RingLayout layout;
  } prefix;
  const bool has_format =
      ::read(file_.get(), &prefix, sizeof prefix) == sizeof prefix && prefix.format == kFormat;
  if (has_format) set_layout(prefix.layout);
  if (!has_format || std::filesystem::file_size(path) != get_file_bytes()) {
    throw InputError(
        fmt::format("ring_file {} is not a complete \"{}\" file", path.string(), kFormat.data()));
  }
  map_file();
}

RingFile::~RingFile() { munmap(data_, get_file_bytes()); }

void RingFile::set_layout(const RingLayout& layout) {
  check_range("queue_count", layout.queue_count, 1, kMaxRingQueueCount);
  check_range("link_count", layout.link_count, 1, kMaxRingLinkCount);
  check_range("lane_count", layout.lane_count, 1, kMaxRingLaneCount);
  check_range("buffer_count", layout.buffer_count, 4 * layout.queue_count * layout.link_count,
              kMaxRingBufferCount);
  check_range("node_buffer_count", layout.node_buffer_count, 1, kMaxRingBufferCount / kMaxRingQueueCount);
  layout_ = layout;
  ring_capacity_ = std::bit_ceil(layout.get_channel_limit() + layout.node_buffer_count);
  const std::size_t word_count =
      std::size_t{layout.lane_count} * layout.queue_count * (layout.link_count + 1);
  control_bytes_ = round_up_to_huge_page(sizeof(RingHeader) + word_count * kWordBytes);
  // The padding keeps rings that advance in step out of each other's cache sets.
  ring_bytes_ = ring_capacity_ * sizeof(RingDescriptor) + 3 * kCacheLineBytes;
  buffer_bytes_ = (layout.buffer_count + layout.queue_count * layout.node_buffer_count) * kNetworkBufferBytes;
  lane_bytes_ =
      round_up_to_huge_page(buffer_bytes_ + 2 * ring_bytes_ * layout.queue_count * layout.link_count);
}

// Huge pages need the address and the file offset to be aligned alike.
void RingFile::map_file() {
  const std::size_t size_bytes = get_file_bytes();
  void* reserved = mmap(nullptr, size_bytes + kHugePageBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (reserved == MAP_FAILED) check_system_call(-1, "reserving addresses for the ring file");
  const auto address = reinterpret_cast<std::uintptr_t>(reserved);
  const std::size_t padding_bytes = round_up_to_huge_page(address) - address;
  data_ = static_cast<std::uint8_t*>(reserved) + padding_bytes;
  if (padding_bytes != 0) munmap(reserved, padding_bytes);
  munmap(data_ + size_bytes, kHugePageBytes - padding_bytes);
  if (mmap(data_, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file_.get(), 0) == MAP_FAILED) {
    check_system_call(-1, "mmap of the ring file");
  }
  madvise(data_, control_bytes_, MADV_POPULATE_WRITE);
}

bool RingFile::try_lock_lane(std::size_t lane) const {
  flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(lane), .l_len = 1};
  return fcntl(file_.get(), F_OFD_SETLK, &lock) == 0;
}

// Both calls are advice: without them the first access maps a small page.
void RingFile::prefault_lane(std::size_t lane) const {
  madvise(get_lane(lane), lane_bytes_, MADV_POPULATE_WRITE);
  madvise(get_lane(lane), lane_bytes_, MADV_COLLAPSE);
  madvise(get_lane(lane), lane_bytes_, MADV_POPULATE_WRITE);  // Collapsing may unmap the pages.
}

RingChannel RingFile::get_channel(std::size_t lane, std::size_t queue, std::size_t link) const {
  auto* words = reinterpret_cast<std::uint8_t*>(&get_sleep_flag(lane, queue));
  std::uint8_t* rings =
      get_lane(lane) + buffer_bytes_ + 2 * ring_bytes_ * (queue * layout_.link_count + link);
  return {reinterpret_cast<std::atomic<std::uint32_t>*>(words + (1 + link) * kWordBytes),
          reinterpret_cast<std::atomic<RingDescriptor>*>(rings),
          reinterpret_cast<RingDescriptor*>(rings + ring_bytes_)};
}

// After the header, each queue of each lane has its sleep flag and then one publication word for each link.
std::atomic<std::uint32_t>& RingFile::get_sleep_flag(std::size_t lane, std::size_t queue) const {
  const std::size_t word_index = (lane * layout_.queue_count + queue) * (layout_.link_count + 1);
  return *reinterpret_cast<std::atomic<std::uint32_t>*>(data_ + sizeof(RingHeader) + word_index * kWordBytes);
}

std::uint8_t* RingFile::get_lane(std::size_t lane) const {
  return data_ + control_bytes_ + lane * lane_bytes_;
}

}  // namespace ftnat::port
