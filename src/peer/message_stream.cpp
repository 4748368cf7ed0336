#include "peer/message_stream.h"

#include <sys/socket.h>

#include <algorithm>

#include "base/copy_bytes.h"
#include "base/errors.h"
#include "base/socket.h"
#include "group/peer_network.h"

namespace ftnat::peer {
namespace {

constexpr std::size_t kMaxQueuedBytes = ByteQueue::kResidentBytes / 2;
constexpr std::uint32_t kKeepaliveLength = UINT32_MAX;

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
  socket_ = std::move(session.socket);
  tls_ = std::make_unique<TlsSession>(std::move(session.tls));
  bytes_since_progress_ = 0;
  is_socket_full_ = false;
  input_.consume(input_.get_bytes().size());
  output_.consume(output_.get_bytes().size());
}

bool MessageStream::send_message(Bytes header, Bytes body) {
  if (!queue_message(header, body)) return false;
  flush_unless_full();
  return true;
}

bool MessageStream::queue_message(Bytes header, Bytes body) {
  const std::size_t length = header.size() + body.size();
  if (length > group::kMaxMessageBytes) close();  // As the other end would.
  if (!is_open() || (has_queued_output() && output_.get_bytes().size() + length > kMaxQueuedBytes))
    return false;
  queue_frame(length, header, body);
  return true;
}

void MessageStream::send_keepalive() {
  if (!is_open() || has_queued_output()) return;
  queue_frame(kKeepaliveLength, {}, {});
  flush_output();
}

void MessageStream::queue_frame(std::uint32_t length, Bytes header, Bytes body) {
  // The parts are gathered so that they share a record. Only the end of the body is encrypted where it lies.
  std::array<std::uint8_t, kMaxRecordBytes> record;
  std::size_t record_size = 0;
  const auto gather_prefix = [&](Bytes part) {
    const std::size_t size = std::min(part.size(), record.size() - record_size);
    copy_bytes(part.first(size), record.data() + record_size);
    record_size += size;
    return part.subspan(size);
  };
  gather_prefix(get_object_bytes(length));
  do {
    header = gather_prefix(header);
    body = gather_prefix(body);
    queue_record({record.data(), std::exchange(record_size, 0)});
  } while (!header.empty());
  for (std::size_t offset = 0; offset < body.size(); offset += kMaxRecordBytes) {
    queue_record(body.subspan(offset, std::min(kMaxRecordBytes, body.size() - offset)));
  }
  if (tls_->get_state() != TlsSession::State::kEstablished) close();
}

void MessageStream::queue_record(Bytes plaintext) {
  std::uint8_t* const space = output_.reserve(TlsSession::get_encrypted_limit(plaintext.size()));
  output_.commit(tls_->encrypt_record(plaintext, space));
}

void MessageStream::flush_output() {
  if (!is_open() || !has_queued_output()) return;
  const Bytes bytes = output_.get_bytes().first(std::min(output_.get_bytes().size(), kMaxQueuedBytes / 4));
  output_.consume(check_transfer(send(get_descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL)));
  is_socket_full_ = has_queued_output();
}

void MessageStream::flush_in_parts(std::size_t max_write_bytes) {
  while (is_open() && has_queued_output()) {
    const Bytes bytes = output_.get_bytes().first(std::min(output_.get_bytes().size(), max_write_bytes));
    const std::size_t sent_bytes =
        check_transfer(send(get_descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_EOR));
    output_.consume(sent_bytes);
    if (sent_bytes < bytes.size()) break;
  }
  is_socket_full_ = has_queued_output();
}

bool MessageStream::read_input(std::size_t max_bytes) {
  if (!is_open()) return false;
  // The records are decrypted toward the front of the same space. They start one record further on, because
  // the TLS session may hold the beginning of one from the previous read.
  const MutableBytes space(input_.reserve(kMaxRecordBytes + max_bytes), kMaxRecordBytes + max_bytes);
  const ssize_t result = recv(get_descriptor(), &space[kMaxRecordBytes], max_bytes, 0);
  Bytes records = space.subspan(kMaxRecordBytes, check_transfer(result));
  bytes_since_progress_ += records.size();
  const std::size_t size = tls_->decrypt_records(records, space);
  input_.commit(size);
  if (result == 0 || tls_->get_state() != TlsSession::State::kEstablished) close();
  if (size == 0 && bytes_since_progress_ < kMinProgressBytes) return false;
  bytes_since_progress_ = 0;
  return true;
}

std::size_t MessageStream::check_transfer(ssize_t result) {
  if (result < 0 && !is_transient_error()) close();
  const std::size_t size = std::max<ssize_t>(result, 0);
  transferred_bytes_ += size;
  return size;
}

std::optional<Bytes> MessageStream::take_message() {
  while (is_open()) {
    const Bytes bytes = input_.get_bytes();
    if (bytes.size() < sizeof(std::uint32_t)) return std::nullopt;
    const auto length = load_unaligned<std::uint32_t>(bytes.data());
    const std::size_t size = length == kKeepaliveLength ? 0 : length;
    if (size > group::kMaxMessageBytes) break;
    if (bytes.size() < sizeof length + size) return std::nullopt;
    input_.consume(sizeof length + size);
    if (length != kKeepaliveLength) return bytes.subspan(sizeof length, size);
  }
  close();
  return std::nullopt;
}

}  // namespace ftnat::peer
