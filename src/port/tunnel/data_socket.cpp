#include "port/tunnel/data_socket.h"

#include <linux/sock_diag.h>
#include <netinet/udp.h>

#include "base/clock.h"
#include "base/logging.h"
#include "port/path_meter.h"

namespace ftnat::port {
namespace {

constexpr std::size_t kSlotBytes = std::size_t{64} << 10;
// Holds the traffic that arrives while a thread is descheduled.
constexpr int kSocketBufferBytes = 16 << 20;
constexpr std::uint16_t kMaxProbeMtu = 9216;  // The largest jumbo frame. A loopback interface has more.

// Sends each datagram of `train` by itself. Returns false at the first error.
bool send_segments(const FileDescriptor& socket, Bytes train, std::size_t segment_bytes,
                   const sockaddr_in& address) {
  for (std::size_t offset = 0; offset < train.size(); offset += segment_bytes) {
    if (sendto(socket.get(), &train[offset], std::min(segment_bytes, train.size() - offset), 0,
               reinterpret_cast<const sockaddr*>(&address), sizeof address) < 0)
      return false;
  }
  return true;
}

}  // namespace

DataSocket::DataSocket(const HostPort& gateway, PortQueue& buffers, DatagramFilter filter)
    : socket_(create_bound_socket(SOCK_DGRAM, {get_listen_endpoint(gateway).address, 0})),
      filter_(std::move(filter)),
      decoder_(buffers),
      slot_memory_(kSlotCount * kSlotBytes) {
  // net.core.rmem_max and wmem_max limit the first two. The others override them, given CAP_NET_ADMIN.
  for (const int option : {SO_RCVBUF, SO_SNDBUF, SO_RCVBUFFORCE, SO_SNDBUFFORCE}) {
    set_socket_option(socket_, SOL_SOCKET, option, kSocketBufferBytes);
  }
  set_socket_option(socket_, SOL_UDP, UDP_GRO, 1);
  // The kernel does not fragment a train that exceeds the path MTU, so it must not fragment a probe.
  // Its cached path MTU would block the probes for minutes after a repair.
  set_socket_option(socket_, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  slot_memory_.prefault(slot_memory_.size());
  for (std::size_t index = 0; index < kSlotCount; ++index) {
    Slot& slot = slots_[index];
    slot.vector = {slot_memory_.data() + index * kSlotBytes, kSlotBytes};
    messages_[index].msg_hdr = {.msg_iov = &slot.vector,
                                .msg_iovlen = 1,
                                .msg_control = slot.control.data(),
                                .msg_controllen = slot.control.size()};
  }
}

void DataSocket::send_frames(std::span<const Frame> frames, DataChannel& channel, const DataHeader& header) {
  for (const Frame& frame : frames) prefetch_for_read(frame.data);
  for (const Frame& frame : frames) {
    while (!channel.encoder.append_frame(frame)) send_train(channel, header);
    ++channel.pending_frame_count;
  }
}

std::size_t DataSocket::flush_frames(DataChannel& channel, const DataHeader& header) {
  if (channel.has_pending_frames()) send_train(channel, header);
  return std::exchange(channel.refused_frame_count, 0);
}

void DataSocket::send_probe(DataChannel& channel, DataHeader header, DataProbe probe) const {
  std::array<std::uint8_t, kMaxProbeMtu> buffer;
  const MutableBytes datagram =
      MutableBytes(buffer).first(PathMeter::is_full_size(probe.sequence)
                                     ? std::min(channel.path.mtu, kMaxProbeMtu) - kIpAndUdpHeaderBytes
                                     : sizeof header + sizeof(DataProbe));
  std::ranges::fill(datagram, 0);
  header.is_probe = 1;
  probe.host_fault_count += count_host_faults();
  std::memcpy(datagram.data(), &header, sizeof header);
  std::memcpy(&datagram[sizeof header], &probe, sizeof probe);
  channel.cipher.seal_datagram(datagram);
  send_datagram_to(socket_, datagram, channel.path.destination);
}

void DataSocket::send_train(DataChannel& channel, const DataHeader& header) {
  const Bytes train = channel.encoder.finish_train(channel.cipher, header);
  const std::size_t frame_count = std::exchange(channel.pending_frame_count, 0);
  if (channel.refused_frame_count != 0) {
    channel.refused_frame_count += frame_count;
    return;
  }
  sockaddr_in address = to_socket_address(channel.path.destination);
  iovec vector{const_cast<std::uint8_t*>(train.data()), train.size()};
  msghdr message{.msg_name = &address, .msg_namelen = sizeof address, .msg_iov = &vector, .msg_iovlen = 1};
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(std::uint16_t))> control{};
  if (const std::uint16_t segment_bytes = channel.encoder.get_datagram_bytes();
      train.size() > segment_bytes) {
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    const cmsghdr segmentation{CMSG_LEN(sizeof segment_bytes), SOL_UDP, UDP_SEGMENT};
    std::memcpy(control.data(), &segmentation, sizeof segmentation);
    std::memcpy(&control[CMSG_LEN(0)], &segment_bytes, sizeof segment_bytes);
  }
  if (sendmsg(socket_.get(), &message, 0) >= 0) return;
  // The kernel refuses UDP_SEGMENT on an IPsec route, and Linux 6.1 also without checksum offload.
  if (message.msg_control != nullptr && (errno == EIO || errno == EINVAL) &&
      send_segments(socket_, train, channel.encoder.get_datagram_bytes(), address))
    return;
  channel.refused_frame_count += frame_count;
  if (const int error = errno; get_monotonic_ns() >= next_log_ns_) {
    next_log_ns_ = get_monotonic_ns() + kSocketLogIntervalNs;
    log_warning("tunnel: cannot send to {} with tunnel MTU {}: {}", to_string(channel.path.destination),
                channel.path.mtu, std::generic_category().message(error));
  }
}

std::size_t DataSocket::receive_frames(std::span<Frame> frames) {
  if (!has_buffered_input()) fill_slots();
  std::size_t count = decoder_.decode_frames(frames);
  while (!decoder_.has_input() && slot_index_ < slot_count_) {
    start_next_datagram();
    count += decoder_.decode_frames(frames.subspan(count));
  }
  return count;
}

void DataSocket::fill_slots() {
  for (std::size_t index = 0; index < slot_count_; ++index) {
    messages_[index].msg_hdr.msg_controllen = slots_[index].control.size();
  }
  slot_count_ = std::max(recvmmsg(socket_.get(), messages_.data(), kSlotCount, 0, nullptr), 0);
  slot_index_ = 0;
  backlog_ = 0;
  std::size_t read_bytes = 0;
  for (const mmsghdr& message : std::span(messages_).first(slot_count_)) read_bytes += message.msg_len;
  const bool has_backlog = slot_count_ == kSlotCount;
  record_backlog(has_backlog);
  // The kernel charges a datagram several times its length.
  const auto may_have_been_full = [&](std::size_t bytes) { return bytes > receive_buffer_bytes_ / 8; };
  std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  if ((!has_backlog && !may_have_been_full(read_bytes)) ||
      getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size) != 0)
    return;
  receive_buffer_bytes_ = memory[SK_MEMINFO_RCVBUF];
  if (has_backlog) backlog_ = static_cast<double>(memory[SK_MEMINFO_RMEM_ALLOC]) / memory[SK_MEMINFO_RCVBUF];
  if (may_have_been_full(read_bytes + memory[SK_MEMINFO_RMEM_ALLOC]))
    drop_count_.set(memory[SK_MEMINFO_DROPS]);
}

void DataSocket::record_backlog(bool has_backlog) {
  constexpr MonotonicNs kBacklogPeriodNs = 50 * kMillisecondNs;
  if (!has_backlog) return backlog_period_start_ns_.reset();
  const MonotonicNs now_ns = get_monotonic_ns();
  if (backlog_period_start_ns_ && now_ns - *backlog_period_start_ns_ < kBacklogPeriodNs) return;
  backlog_period_count_ += backlog_period_start_ns_.has_value();
  backlog_period_start_ns_ = now_ns;
}

void DataSocket::start_next_datagram() {
  const mmsghdr& message = messages_[slot_index_];
  const Slot& slot = slots_[slot_index_];
  MutableBytes datagram =
      MutableBytes(static_cast<std::uint8_t*>(slot.vector.iov_base), message.msg_len).subspan(slot_offset_);
  if (message.msg_hdr.msg_controllen != 0) {  // UDP_GRO, the only control message enabled: the segment size.
    datagram = datagram.first(
        std::min<std::size_t>(datagram.size(), load_unaligned<int>(&slot.control[CMSG_LEN(0)])));
  }
  slot_offset_ += datagram.size();
  if (slot_offset_ == message.msg_len) {
    slot_offset_ = 0;
    ++slot_index_;
  }
  if (datagram.size() < sizeof(DataHeader)) return;
  const auto header = load_unaligned<DataHeader>(datagram.data());
  if (filter_(header, datagram)) decoder_.start_datagram(header, datagram.subspan(sizeof header));
}

std::optional<DataProbe> parse_data_probe(const DataHeader& header, Bytes datagram) {
  if (header.is_probe == 0 || datagram.size() < sizeof header + sizeof(DataProbe)) return std::nullopt;
  return load_unaligned<DataProbe>(&datagram[sizeof header]);
}

std::uint16_t find_route_mtu(const Endpoint& destination, std::uint16_t max_mtu) {
  const FileDescriptor socket = create_socket(SOCK_DGRAM);
  const sockaddr_in address = to_socket_address(destination);
  int mtu = 1500;
  socklen_t size = sizeof mtu;
  if (connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) {
    getsockopt(socket.get(), IPPROTO_IP, IP_MTU, &mtu, &size);
  }
  return std::min<int>(mtu, max_mtu);
}

}  // namespace ftnat::port
