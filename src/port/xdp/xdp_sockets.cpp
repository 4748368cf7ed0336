#include "port/xdp/xdp_sockets.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include <algorithm>
#include <bit>
#include <numeric>
#include <thread>
#include <utility>

#include "base/clock.h"
#include "base/errors.h"
#include "packet/checksum.h"
#include "packet/flow.h"
#include "packet/ipv6_wire.h"

namespace ftnat::port {
namespace {

constexpr std::uint32_t kTransmitRingSize = 1024;
constexpr std::size_t kMinBufferBytes = 2048;
// The kernel releases the queues of a killed process in the background.
constexpr std::chrono::milliseconds kBindRetryInterval(20);
constexpr int kMaxBindAttemptCount = 150;
// Linux 6.6 added these two, after the headers of Debian 12.
constexpr std::uint16_t kMultiBufferBindFlag = 1U << 4;  // XDP_USE_SG
constexpr std::uint32_t kContinuedDescriptorFlag = 1;    // XDP_PKT_CONTD

unsigned choose_buffer_shift(const std::array<Interface, 2>& interfaces) {
  const std::size_t frame_bytes =
      kVlanTagBytes + kMaxEthernetHeaderBytes + std::max(interfaces[0].mtu, interfaces[1].mtu);
  return std::bit_width(std::clamp(kXdpHeadroomBytes + frame_bytes, kMinBufferBytes, kMaxXdpBufferBytes) - 1);
}

// For each socket the kernel describes every buffer of the worker, so the sum of the rings is bounded.
std::uint32_t choose_receive_ring_size(std::size_t socket_count) {
  return std::clamp<std::uint32_t>(std::bit_floor(16384 / socket_count), 256, 4096);
}

// An extension header may be a Fragment header, and the NAT forwards a fragment of any length.
void shorten_truncated_ipv6(std::uint8_t* ip, std::uint16_t length) {
  const std::uint16_t payload_length = length - packet::kIpv6HeaderBytes;
  const std::uint8_t next_header = ip[packet::kIpv6NextHeaderOffset];
  if (packet::load_be16(ip + packet::kIpv6PayloadLengthOffset) <= payload_length ||
      (next_header != IPPROTO_TCP && next_header != IPPROTO_UDP && next_header != IPPROTO_ICMPV6))
    return;
  packet::store_be16(ip + packet::kIpv6PayloadLengthOffset, payload_length);
  if (next_header == IPPROTO_UDP)
    packet::store_be16(ip + packet::kIpv6HeaderBytes + packet::kUdpLengthOffset, payload_length);
}

// A frame that exceeds a buffer is truncated. If its packet must not be fragmented and
// still exceeds every MTU of the NAT, this makes its lengths consistent. The NAT then answers "fragmentation
// needed" (RFC 1191) instead of dropping it as malformed.
void shorten_truncated_packet(const Frame& frame) {
  const std::optional<EthernetFrame> parsed = parse_ethernet({frame.data, frame.length});
  if (!parsed || parsed->payload.size() <= kMaxXdpMtu) return;
  const std::uint16_t length = parsed->payload.size();
  std::uint8_t* ip = frame.data + frame.length - length;
  if (parsed->header.ether_type == packet::kEtherTypeIpv6) return shorten_truncated_ipv6(ip, length);
  if (packet::load_be16(ip + packet::kIpLengthOffset) <= length ||
      packet::load_be16(ip + packet::kIpFragmentOffset) != packet::kIpDontFragment)
    return;
  packet::store_be16(ip + packet::kIpLengthOffset, length);
  const std::size_t header_length = packet::get_ip_header_length(ip);
  packet::fill_checksum({ip, header_length}, packet::kIpChecksumOffset);
  if (static_cast<packet::Protocol>(ip[packet::kIpProtocolOffset]) == packet::Protocol::kUdp)
    packet::store_be16(ip + header_length + packet::kUdpLengthOffset, length - header_length);
}

// Sets the side of a frame from `device`. Reads the frame only if the device has a VLAN interface.
void prepare_received_frame(const XdpDevice& device, Frame& frame) {
  const auto [inside_tag, outside_tag] = device.constants.side_tags;
  const bool has_tags = std::max(inside_tag, outside_tag) > kAbsentSideTag;
  const int side =
      find_frame_side(has_tags ? ntohl(load_unaligned<std::uint32_t>(frame.data + kEtherTypeOffset)) : 0,
                      inside_tag, outside_tag);
  const bool may_be_truncated = frame.length == kMaxXdpFrameBytes;
  frame.side = side == 0 ? Side::kInside : Side::kOutside;
  if ((side == 0 ? inside_tag : outside_tag) != 0) remove_vlan_tag(frame);
  if (may_be_truncated) shorten_truncated_packet(frame);
}

// Not null if only another configuration cures `error`. A restart may cure others, such as ENETDOWN.
const char* explain_unsupported_settings(int error, const SocketSettings& settings) {
  if (error != EOPNOTSUPP && error != EINVAL) return nullptr;
  if (settings.requires_zero_copy)
    return "; datapath.xdp.require_zero_copy needs a driver with zero-copy at this MTU";
  if (error == EOPNOTSUPP) return "; if only one interface has zero-copy, set datapath.xdp.zero_copy = false";
  return settings.has_multi_buffer ? "; datapath.xdp.multi_buffer needs Linux 6.6" : nullptr;
}

// Preferred busy polling: each system call on the socket runs the receive loop of its queue once.
void enable_busy_polling(int descriptor, int budget) {
  constexpr int kPollDurationUs = 20;  // Any positive value does for calls that do not block.
  for (const auto& [option, value] :
       {std::pair(SO_PREFER_BUSY_POLL, 1), {SO_BUSY_POLL, kPollDurationUs}, {SO_BUSY_POLL_BUDGET, budget}}) {
    check_system_call(setsockopt(descriptor, SOL_SOCKET, option, &value, sizeof value),
                      "enabling busy polling, which needs CAP_NET_ADMIN");
  }
}

// The entries that the consumer has not taken yet.
template <class Ring>
std::uint32_t count_waiting_frames(const Ring& ring) {
  // Relaxed: the result is a hint, and no entry is read because of it.
  return __atomic_load_n(ring.producer, __ATOMIC_RELAXED) - __atomic_load_n(ring.consumer, __ATOMIC_RELAXED);
}

}  // namespace

std::vector<XdpSockets::Socket> XdpSockets::assign_queues(const XdpDevices& devices,
                                                          std::uint32_t worker_index,
                                                          std::uint32_t worker_count,
                                                          bool has_control_queue) {
  std::vector<Socket> sockets;
  for (std::uint32_t queue_index = worker_index; queue_index < kMaxQueueCount; queue_index += worker_count) {
    for (const XdpDevice& device : devices.get_devices()) {
      if (queue_index + (has_control_queue ? 1 : 0) < device.queue_count)
        sockets.push_back({device, queue_index});
    }
  }
  return sockets;
}

// The rings can hold half of the buffers, and the worker the other half.
XdpSockets::XdpSockets(const XdpDevices& devices, std::uint32_t worker_index, std::uint32_t worker_count,
                       const SocketSettings& settings)
    : devices_(devices),
      settings_(settings),
      sockets_(assign_queues(devices, worker_index, worker_count, settings.has_control_queue)),
      receive_ring_size_(settings.receive_ring_size != 0 ? settings.receive_ring_size
                                                         : choose_receive_ring_size(sockets_.size())),
      buffer_shift_(choose_buffer_shift(devices.get_interfaces())),
      buffer_count_(
          2 * (sockets_.size() * receive_ring_size_ + devices.get_devices().size() * kTransmitRingSize)),
      memory_(buffer_count_ << buffer_shift_),
      free_buffers_(buffer_count_),
      expiry_times_ns_(buffer_count_, kNoExpiryNs) {
  std::iota(free_buffers_.rbegin(), free_buffers_.rend(), 0);
  const xsk_umem_config config{receive_ring_size_, kTransmitRingSize, 1U << buffer_shift_};
  xsk_umem* umem = nullptr;
  errno = -xsk_umem__create(&umem, memory_.data(), buffer_count_ << buffer_shift_, &sockets_[0].fill_ring,
                            &sockets_[0].completion_ring, &config);
  check_system_call(-errno, "registering AF_XDP buffers, which needs CAP_NET_RAW and CAP_IPC_LOCK");
  umem_.reset(umem);
  for (Socket& socket : sockets_) {
    bind_socket(socket);
    poll_events_.push_back({socket.descriptor, POLLIN, 0});
  }
  poll_events_.push_back(waker_.create_poll_entry());
  xdp_options options{};
  socklen_t length = sizeof options;
  check_system_call(getsockopt(poll_events_[0].fd, SOL_XDP, XDP_OPTIONS, &options, &length), "XDP_OPTIONS");
  is_zero_copy_ = (options.flags & XDP_OPTIONS_ZEROCOPY) != 0;
}

void XdpSockets::bind_socket(Socket& socket) {
  xsk_socket_config config{receive_ring_size_, kTransmitRingSize};
  config.libxdp_flags = XSK_LIBXDP_FLAGS__INHIBIT_PROG_LOAD;
  // With neither XDP_COPY nor XDP_ZEROCOPY, the kernel uses zero-copy if the driver has it.
  config.bind_flags = XDP_USE_NEED_WAKEUP | (settings_.allows_zero_copy ? 0 : XDP_COPY) |
                      (settings_.requires_zero_copy ? XDP_ZEROCOPY : 0) |
                      (settings_.has_multi_buffer ? kMultiBufferBindFlag : 0);
  xsk_socket* handle = nullptr;
  int error = 0;
  for (int attempt = 0; attempt < kMaxBindAttemptCount; ++attempt) {
    error = -xsk_socket__create_shared(&handle, socket.device.name.c_str(), socket.queue_index, umem_.get(),
                                       &socket.receive_ring, &socket.transmit_ring, &socket.fill_ring,
                                       &socket.completion_ring, &config);
    if (error != EBUSY) break;
    std::this_thread::sleep_for(kBindRetryInterval);
  }
  if (error != 0) {
    const std::string message = fmt::format("cannot bind to queue {} of interface {}: {}", socket.queue_index,
                                            socket.device.name, std::generic_category().message(error));
    if (const char* correction = explain_unsupported_settings(error, settings_))
      throw InputError(message + correction);
    throw std::runtime_error(message +
                             (error == EBUSY ? "; another process has an AF_XDP socket on this queue" : ""));
  }
  handles_.emplace_back(handle, xsk_socket__delete);
  socket.descriptor = xsk_socket__fd(handle);
  if (settings_.busy_poll_budget != 0)
    enable_busy_polling(socket.descriptor, static_cast<int>(settings_.busy_poll_budget));
  socket.fill_deficit = receive_ring_size_;
  refill(socket);
  check_system_call(xsk_socket__update_xskmap(handle, socket.device.program.get_map_descriptor("sockets")),
                    "updating the AF_XDP socket map");
}

std::size_t XdpSockets::receive(std::span<Frame> frames) {
  flush();
  backlog_ = 0;
  std::size_t frame_count = 0;
  first_socket_index_ = (first_socket_index_ + 1) % sockets_.size();
  for (std::size_t step = 0; step < sockets_.size(); ++step) {
    Socket& socket = sockets_[(first_socket_index_ + step) % sockets_.size()];
    frame_count += receive_from_socket(socket, frames.subspan(frame_count));
  }
  return frame_count;
}

std::size_t XdpSockets::receive_from_socket(Socket& socket, std::span<Frame> frames) {
  std::uint32_t waiting_count = count_waiting_frames(socket.receive_ring);
  if (settings_.busy_poll_budget != 0 && waiting_count < frames.size()) {
    recvfrom(socket.descriptor, nullptr, 0, MSG_DONTWAIT, nullptr, nullptr);
    waiting_count = count_waiting_frames(socket.receive_ring);
  }
  std::uint32_t position = 0;
  const std::uint32_t count = xsk_ring_cons__peek(&socket.receive_ring, frames.size(), &position);
  if (waiting_count > count)
    backlog_ = std::max(backlog_, static_cast<double>(waiting_count - count) / receive_ring_size_);
  std::size_t frame_count = 0;
  for (std::uint32_t index = 0; index < count; ++index) {
    const xdp_desc& descriptor = *xsk_ring_cons__rx_desc(&socket.receive_ring, position + index);
    Frame frame{memory_.data() + descriptor.addr,
                static_cast<std::uint32_t>(descriptor.addr >> buffer_shift_),
                static_cast<std::uint16_t>(descriptor.len)};
    if (socket.partial_frame) [[unlikely]] {
      frame = append_buffer(*socket.partial_frame, frame);
      socket.partial_frame.reset();
    }
    if ((descriptor.options & kContinuedDescriptorFlag) != 0) [[unlikely]] {
      socket.partial_frame = frame;
      continue;
    }
    prepare_received_frame(socket.device, frame);
    frames[frame_count++] = frame;
  }
  if (count != 0) xsk_ring_cons__release(&socket.receive_ring, count);
  socket.fill_deficit += count;
  refill(socket);
  return frame_count;
}

// The NAT needs a frame in one buffer, so this copies what fits into the first, and frees `buffer`.
Frame XdpSockets::append_buffer(Frame frame, const Frame& buffer) {
  std::uint8_t* frame_end = frame.data + frame.length;
  const std::size_t byte_count =
      std::min<std::size_t>(buffer.length, memory_.data() + get_buffer_offset(frame.handle + 1) - frame_end);
  std::memcpy(frame_end, buffer.data, byte_count);
  frame.length += byte_count;
  free_buffers_.push_back(buffer.handle);
  return frame;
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
    recvfrom(socket.descriptor, nullptr, 0, MSG_DONTWAIT, nullptr, nullptr);
  }
}

bool XdpSockets::enqueue(Frame frame, std::uint32_t flow_hash, MonotonicNs expiry_ns) {
  Socket& socket = sockets_[devices_.select_device(frame.side, flow_hash)];
  if (socket.transmit_count == kTransmitRingSize) {
    // A ring that stays full costs no system call for each frame that it refuses.
    if (socket.unsubmitted_count != 0) flush();
    reclaim_buffers(socket);
  }
  std::uint32_t position = 0;
  if (socket.transmit_count == kTransmitRingSize ||
      xsk_ring_prod__reserve(&socket.transmit_ring, 1, &position) == 0) {
    return false;
  }
  if (const std::uint32_t tag = socket.device.constants.side_tags[to_index(frame.side)])
    insert_vlan_tag(frame, tag);
  *xsk_ring_prod__tx_desc(&socket.transmit_ring, position) = {
      static_cast<std::uint64_t>(frame.data - memory_.data()), frame.length, 0};
  ++socket.unsubmitted_count;
  expiry_times_ns_[frame.handle] = expiry_ns;
  socket.next_expiry_ns =
      socket.transmit_count++ == 0 ? expiry_ns : std::min(socket.next_expiry_ns, expiry_ns);
  return true;
}

void XdpSockets::flush() {
  for (Socket& socket : std::span(sockets_).first(devices_.get_devices().size())) {
    if (socket.transmit_count == 0) continue;
    start_transmission(socket);
    reclaim_buffers(socket);
    if (socket.transmit_count != 0) erase_expired_frames(socket);
  }
}

void XdpSockets::start_transmission(Socket& socket) {
  if (socket.unsubmitted_count != 0) {
    if (is_zero_copy_) erase_expired_frames(socket);  // A driver that is running takes them without a call.
    xsk_ring_prod__submit(&socket.transmit_ring, std::exchange(socket.unsubmitted_count, 0));
  }
  // In copy mode each call transmits up to 32 frames. One that makes no progress is repeated next time.
  std::uint32_t backlog = count_waiting_frames(socket.transmit_ring);
  while (backlog != 0 &&
         (settings_.busy_poll_budget != 0 || xsk_ring_prod__needs_wakeup(&socket.transmit_ring) != 0)) {
    erase_expired_frames(socket);  // Each time, since a pause usually begins as a system call returns.
    sendto(socket.descriptor, nullptr, 0, MSG_DONTWAIT, nullptr, 0);
    const std::uint32_t previous_backlog = std::exchange(backlog, count_waiting_frames(socket.transmit_ring));
    if (is_zero_copy_ || backlog == previous_backlog) break;
  }
}

void XdpSockets::erase_expired_frames(Socket& socket) {
  const MonotonicNs now_ns = get_monotonic_ns();
  if (now_ns < socket.next_expiry_ns) return;
  socket.next_expiry_ns = kNoExpiryNs;
  for (std::uint32_t position = 0; position < kTransmitRingSize; ++position) {
    const xdp_desc& descriptor = *xsk_ring_prod__tx_desc(&socket.transmit_ring, position);
    if (descriptor.len < kMaxEthernetHeaderBytes) continue;  // It has never been used.
    if (const MonotonicNs expiry_ns = expiry_times_ns_[descriptor.addr >> buffer_shift_];
        now_ns < expiry_ns) {
      socket.next_expiry_ns = std::min(socket.next_expiry_ns, expiry_ns);
      continue;
    }
    erase_frame({memory_.data() + descriptor.addr, descriptor.len});
  }
}

void XdpSockets::reclaim_buffers(Socket& socket) {
  std::uint32_t position = 0;
  while (const std::uint32_t count =
             xsk_ring_cons__peek(&socket.completion_ring, kTransmitRingSize, &position)) {
    for (std::uint32_t index = 0; index < count; ++index) {
      const auto handle = static_cast<std::uint32_t>(
          *xsk_ring_cons__comp_addr(&socket.completion_ring, position + index) >> buffer_shift_);
      expiry_times_ns_[handle] = kNoExpiryNs;  // Its descriptor stays in the transmit ring.
      free_buffers_.push_back(handle);
    }
    xsk_ring_cons__release(&socket.completion_ring, count);
    socket.transmit_count -= count;
  }
}

// Polling a socket also transmits its queued frames, and the kernel repeats a poll after a pause of any
// length. So the worker only sleeps briefly while there are any that have not been erased.
void XdpSockets::wait_for_frames(std::uint32_t timeout_us) {
  constexpr std::uint32_t kFlushRetryIntervalUs = 50;
  const bool has_queued_frames = !is_zero_copy_ && std::ranges::any_of(sockets_, [](const Socket& socket) {
    return socket.transmit_count != 0 && socket.next_expiry_ns != kNoExpiryNs &&
           count_waiting_frames(socket.transmit_ring) != 0;
  });
  if (has_queued_frames) timeout_us = std::min(timeout_us, kFlushRetryIntervalUs);
  waker_.wait(std::span(poll_events_).last(has_queued_frames ? 1 : poll_events_.size()),
              convert_us_to_ns(timeout_us));
}

std::uint64_t XdpSockets::count_overflow_frames() const {
  std::uint64_t count = 0;
  for (const Socket& socket : sockets_) {
    xdp_statistics statistics{};
    socklen_t length = sizeof statistics;
    getsockopt(socket.descriptor, SOL_XDP, XDP_STATISTICS, &statistics, &length);
    count += statistics.rx_ring_full + statistics.rx_dropped;  // The latter found no buffer in the fill ring.
  }
  return count;
}

std::optional<Frame> XdpSockets::allocate() {
  if (free_buffers_.empty()) return std::nullopt;
  const std::uint32_t handle = free_buffers_.back();
  free_buffers_.pop_back();
  return Frame{memory_.data() + get_buffer_offset(handle) + kXdpHeadroomBytes, handle,
               static_cast<std::uint16_t>((1U << buffer_shift_) - kXdpHeadroomBytes)};
}

}  // namespace ftnat::port
