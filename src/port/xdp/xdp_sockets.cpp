#include "port/xdp/xdp_sockets.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include <algorithm>
#include <bit>
#include <numeric>
#include <thread>
#include <utility>

#include "base/errors.h"

namespace ftnat::port {
namespace {

constexpr std::uint32_t kReceiveRingSize = 4096;  // Also of the fill ring.
constexpr std::uint32_t kTransmitRingSize = 1024;
constexpr std::size_t kMinBufferBytes = 2048;
// The kernel releases the queues of a killed process in the background.
constexpr std::chrono::milliseconds kBindRetryInterval(20);
constexpr int kMaxBindAttemptCount = 150;

unsigned choose_buffer_shift(std::span<const QueueBinding> bindings) {
  const std::size_t mtu = std::max(bindings[0].interface.mtu, bindings[1].interface.mtu);
  return std::bit_width(std::max(kXdpHeadroomBytes + kMaxEthernetHeaderBytes + mtu, kMinBufferBytes) - 1);
}

const char* explain_bind_error(int error) {
  if (error == EBUSY) return "; another process has an AF_XDP socket on this queue";
  if (error == EOPNOTSUPP) return "; if only one interface has zero-copy, set datapath.xdp.zero_copy = false";
  return "";
}

// The entries that the consumer has not taken yet.
template <class Ring>
std::uint32_t count_waiting_frames(const Ring& ring) {
  // Relaxed: the result is a hint, and no entry is read because of it.
  return __atomic_load_n(ring.producer, __ATOMIC_RELAXED) - __atomic_load_n(ring.consumer, __ATOMIC_RELAXED);
}

}  // namespace

// The rings can hold half of the buffers, and the worker the other half.
XdpSockets::XdpSockets(std::span<const QueueBinding> bindings, bool allows_zero_copy)
    : buffer_shift_(choose_buffer_shift(bindings)),
      buffer_count_(2 * (bindings.size() * kReceiveRingSize + 2 * kTransmitRingSize)),
      memory_(buffer_count_ << buffer_shift_),
      sockets_(bindings.size()),
      free_buffers_(buffer_count_) {
  std::iota(free_buffers_.rbegin(), free_buffers_.rend(), 0);
  const xsk_umem_config config{kReceiveRingSize, kTransmitRingSize, 1U << buffer_shift_};
  xsk_umem* umem = nullptr;
  errno = -xsk_umem__create(&umem, memory_.data(), buffer_count_ << buffer_shift_, &sockets_[0].fill_ring,
                            &sockets_[0].completion_ring, &config);
  check_system_call(-errno, "registering AF_XDP buffers, which needs CAP_NET_RAW and CAP_IPC_LOCK");
  umem_.reset(umem);
  for (std::size_t index = 0; index < bindings.size(); ++index) {
    bind_socket(sockets_[index], bindings[index], allows_zero_copy);
    poll_events_.push_back({xsk_socket__fd(sockets_[index].handle.get()), POLLIN, 0});
  }
  poll_events_.push_back(waker_.create_poll_entry());
  xdp_options options{};
  socklen_t length = sizeof options;
  check_system_call(getsockopt(poll_events_[0].fd, SOL_XDP, XDP_OPTIONS, &options, &length), "XDP_OPTIONS");
  is_zero_copy_ = (options.flags & XDP_OPTIONS_ZEROCOPY) != 0;
}

void XdpSockets::bind_socket(Socket& socket, const QueueBinding& binding, bool allows_zero_copy) {
  xsk_socket_config config{kReceiveRingSize, kTransmitRingSize};
  config.libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD;
  // With neither XDP_COPY nor XDP_ZEROCOPY, the kernel uses zero-copy if the driver has it.
  config.bind_flags = XDP_USE_NEED_WAKEUP | (allows_zero_copy ? 0 : XDP_COPY);
  xsk_socket* handle = nullptr;
  int error = 0;
  for (int attempt = 0; attempt < kMaxBindAttemptCount; ++attempt) {
    error = -xsk_socket__create_shared(&handle, binding.interface.name.c_str(), binding.queue_index,
                                       umem_.get(), &socket.receive_ring, &socket.transmit_ring,
                                       &socket.fill_ring, &socket.completion_ring, &config);
    if (error != EBUSY) break;
    std::this_thread::sleep_for(kBindRetryInterval);
  }
  if (error != 0) {
    const std::string message = fmt::format(
        "cannot bind to queue {} of interface {}: {}{}", binding.queue_index, binding.interface.name,
        std::generic_category().message(error), explain_bind_error(error));
    // Only this one needs another configuration. A restart may cure the others, such as EBUSY and ENETDOWN.
    if (error == EOPNOTSUPP) throw InputError(message);
    throw std::runtime_error(message);
  }
  socket.handle.reset(handle);
  socket.side = binding.side;
  socket.fill_deficit = kReceiveRingSize;
  refill(socket);
  check_system_call(xsk_socket__update_xskmap(handle, binding.socket_map), "updating the AF_XDP socket map");
}

std::size_t XdpSockets::receive(std::span<Frame> frames) {
  flush();
  backlog_ = 0;
  std::size_t frame_count = 0;
  first_socket_index_ = (first_socket_index_ + 1) % sockets_.size();
  for (std::size_t step = 0; step < sockets_.size(); ++step) {
    Socket& socket = sockets_[(first_socket_index_ + step) % sockets_.size()];
    const auto waiting_count = count_waiting_frames(socket.receive_ring);
    std::uint32_t position = 0;
    const std::uint32_t count =
        xsk_ring_cons__peek(&socket.receive_ring, frames.size() - frame_count, &position);
    if (waiting_count > count)
      backlog_ = std::max(backlog_, static_cast<double>(waiting_count - count) / kReceiveRingSize);
    for (std::uint32_t index = 0; index < count; ++index) {
      const xdp_desc& descriptor = *xsk_ring_cons__rx_desc(&socket.receive_ring, position + index);
      frames[frame_count++] = {memory_.data() + descriptor.addr,
                               static_cast<std::uint32_t>(descriptor.addr >> buffer_shift_),
                               static_cast<std::uint16_t>(descriptor.len), socket.side};
    }
    if (count != 0) xsk_ring_cons__release(&socket.receive_ring, count);
    socket.fill_deficit += count;
    refill(socket);
  }
  return frame_count;
}

void XdpSockets::refill(Socket& socket) {
  // In copy mode the kernel publishes its position in the fill ring late, so the ring may lack room.
  const auto expected_count = std::min<std::uint32_t>(socket.fill_deficit, free_buffers_.size());
  const std::uint32_t count = std::min(expected_count, xsk_prod_nb_free(&socket.fill_ring, expected_count));
  std::uint32_t position = 0;
  if (count != 0 && xsk_ring_prod__reserve(&socket.fill_ring, count, &position) != 0) {
    for (std::uint32_t index = 0; index < count; ++index) {
      *xsk_ring_prod__fill_addr(&socket.fill_ring, position + index) =
          get_buffer_offset(free_buffers_.back());
      free_buffers_.pop_back();
    }
    xsk_ring_prod__submit(&socket.fill_ring, count);
    socket.fill_deficit -= count;
  }
  if (xsk_ring_prod__needs_wakeup(&socket.fill_ring)) {
    recvfrom(xsk_socket__fd(socket.handle.get()), nullptr, 0, MSG_DONTWAIT, nullptr, nullptr);
  }
}

bool XdpSockets::enqueue(const Frame& frame) {
  Socket& socket = sockets_[static_cast<std::size_t>(frame.side)];
  if (socket.transmit_count == kTransmitRingSize) flush();
  std::uint32_t position = 0;
  if (socket.transmit_count == kTransmitRingSize ||
      xsk_ring_prod__reserve(&socket.transmit_ring, 1, &position) == 0) {
    return false;
  }
  *xsk_ring_prod__tx_desc(&socket.transmit_ring, position) = {
      static_cast<std::uint64_t>(frame.data - memory_.data()), frame.length, 0};
  xsk_ring_prod__submit(&socket.transmit_ring, 1);
  ++socket.transmit_count;
  return true;
}

void XdpSockets::flush() {
  for (Socket& socket : std::span(sockets_).first(2)) {
    if (socket.transmit_count == 0) continue;
    // In copy mode each call transmits up to 32 frames. One that makes no progress is repeated next time.
    std::uint32_t backlog = count_waiting_frames(socket.transmit_ring);
    while (backlog != 0 && xsk_ring_prod__needs_wakeup(&socket.transmit_ring)) {
      sendto(xsk_socket__fd(socket.handle.get()), nullptr, 0, MSG_DONTWAIT, nullptr, 0);
      const std::uint32_t previous_backlog =
          std::exchange(backlog, count_waiting_frames(socket.transmit_ring));
      if (is_zero_copy_ || backlog == previous_backlog) break;
    }
    reclaim_buffers(socket);
  }
}

void XdpSockets::reclaim_buffers(Socket& socket) {
  std::uint32_t position = 0;
  while (const std::uint32_t count =
             xsk_ring_cons__peek(&socket.completion_ring, kTransmitRingSize, &position)) {
    for (std::uint32_t index = 0; index < count; ++index) {
      free_buffers_.push_back(*xsk_ring_cons__comp_addr(&socket.completion_ring, position + index) >>
                              buffer_shift_);
    }
    xsk_ring_cons__release(&socket.completion_ring, count);
    socket.transmit_count -= count;
  }
}

std::optional<Frame> XdpSockets::allocate() {
  if (free_buffers_.empty()) return std::nullopt;
  const std::uint32_t handle = free_buffers_.back();
  free_buffers_.pop_back();
  return Frame{memory_.data() + get_buffer_offset(handle) + kXdpHeadroomBytes, handle,
               static_cast<std::uint16_t>((1U << buffer_shift_) - kXdpHeadroomBytes)};
}

}  // namespace ftnat::port
