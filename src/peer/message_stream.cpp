#include "peer/message_stream.h"

#include <sys/socket.h>

#include "base/errors.h"
#include "base/socket.h"
#include "group/peer_network.h"

namespace ftnat::peer {
namespace {

// Bounds the work of one poll, so that batches cannot delay lease datagrams by more than about 100 us.
constexpr std::size_t kMaxReadBytes = std::size_t{256} << 10;
constexpr std::size_t kMaxQueuedBytes = ByteQueue::kResidentBytes / 2;
constexpr std::uint32_t kKeepaliveLength = UINT32_MAX;

// The sequence number is implicit: it counts the frames of one direction.
struct FrameHeader {
  std::uint32_t length;
  std::uint32_t length_tag;  // Without it, a damaged length would stall the stream instead of closing it.
  Tag tag;
};
static_assert(sizeof(FrameHeader) == 24);

std::uint32_t compute_length_tag(const DirectionKeys& keys, std::uint64_t sequence, std::uint32_t length) {
  const std::array<std::uint64_t, 2> input = {sequence, length};
  return compute_short_tag(keys.length, get_object_bytes(input));
}

}  // namespace

ByteQueue::ByteQueue() : region_(group::kMaxMessageBytes + 2 * kResidentBytes) {}

std::uint8_t* ByteQueue::reserve(std::size_t size_bytes) {
  if (begin_ > 0 && end_ + size_bytes > kResidentBytes) {
    std::memmove(region_.data(), region_.data() + begin_, end_ - begin_);
    end_ -= std::exchange(begin_, 0);
  }
  FTNAT_ASSERT(end_ + size_bytes <= region_.size());
  return region_.data() + end_;
}

void ByteQueue::consume(std::size_t size_bytes) {
  begin_ += size_bytes;
  if (begin_ == end_) begin_ = end_ = 0;
}

void MessageStream::prefault() const {
  input_.prefault();
  output_.prefault();
}

void MessageStream::open(Session session) {
  session_ = std::move(session);
  send_sequence_ = receive_sequence_ = 0;
  input_.consume(input_.get_bytes().size());
  output_.consume(output_.get_bytes().size());
}

bool MessageStream::send_message(Bytes header, Bytes body) {
  const std::size_t length = header.size() + body.size();
  FTNAT_ASSERT(length <= group::kMaxMessageBytes);
  if (!is_open() || (has_queued_output() && output_.get_bytes().size() + length > kMaxQueuedBytes))
    return false;
  send_frame(length, header, body);
  return true;
}

void MessageStream::send_keepalive() {
  if (is_open() && !has_queued_output()) send_frame(kKeepaliveLength, {}, {});
}

void MessageStream::send_frame(std::uint32_t length, Bytes header, Bytes body) {
  const DirectionKeys& keys = session_.keys.send;
  const FrameHeader frame{
      length, compute_length_tag(keys, send_sequence_, length),
      compute_tag(keys.message, send_sequence_, {header, body, get_object_bytes(length)})};
  ++send_sequence_;
  const std::array<Bytes, 3> parts = {get_object_bytes(frame), header, body};
  std::size_t sent_bytes = 0;
  if (!has_queued_output()) {
    std::array<iovec, parts.size()> vectors;
    for (std::size_t index = 0; index < parts.size(); ++index) {
      vectors[index] = {const_cast<std::uint8_t*>(parts[index].data()), parts[index].size()};
    }
    const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
    sent_bytes = check_transfer(sendmsg(get_descriptor(), &message, MSG_NOSIGNAL));
  }
  for (const Bytes part : parts) {
    const Bytes rest = part.subspan(std::min(sent_bytes, part.size()));
    sent_bytes -= part.size() - rest.size();
    if (rest.empty()) continue;
    std::memcpy(output_.reserve(rest.size()), rest.data(), rest.size());
    output_.commit(rest.size());
  }
}

void MessageStream::flush_output() {
  if (!is_open()) return;
  const Bytes bytes = output_.get_bytes().first(std::min(output_.get_bytes().size(), kMaxQueuedBytes / 4));
  output_.consume(check_transfer(send(get_descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL)));
}

bool MessageStream::read_input() {
  if (!is_open()) return false;
  const ssize_t result = recv(get_descriptor(), input_.reserve(kMaxReadBytes), kMaxReadBytes, 0);
  if (result == 0) close();
  input_.commit(check_transfer(result));
  return result > 0;
}

std::size_t MessageStream::check_transfer(ssize_t result) {
  if (result < 0 && !is_transient_error()) close();
  return std::max<ssize_t>(result, 0);
}

std::optional<Bytes> MessageStream::take_message() {
  const DirectionKeys& keys = session_.keys.receive;
  while (is_open()) {
    const Bytes bytes = input_.get_bytes();
    if (bytes.size() < sizeof(FrameHeader)) return std::nullopt;
    const auto frame = load_unaligned<FrameHeader>(bytes.data());
    const std::size_t size = frame.length == kKeepaliveLength ? 0 : frame.length;
    if (size > group::kMaxMessageBytes ||
        frame.length_tag != compute_length_tag(keys, receive_sequence_, frame.length))
      break;
    if (bytes.size() < sizeof frame + size) return std::nullopt;
    const Bytes payload = bytes.subspan(sizeof frame, size);
    const Tag tag = compute_tag(keys.message, receive_sequence_++, {payload, get_object_bytes(frame.length)});
    if (!are_secrets_equal(tag, frame.tag)) break;
    input_.consume(sizeof frame + size);
    if (frame.length != kKeepaliveLength) return payload;
  }
  close();
  return std::nullopt;
}

}  // namespace ftnat::peer
