// Length-prefixed messages on a non-blocking TLS connection. One thread uses a stream.
#pragma once

#include "base/file_descriptor.h"
#include "base/memory.h"
#include "peer/tls_session.h"

namespace ftnat::peer {

// A connection whose handshake has succeeded.
struct Session {
  FileDescriptor socket;
  TlsSession tls;
  MonotonicNs handshake_ns = 0;  // How long the handshake took: at least one round trip.
  NodeIndex peer = 0;
  bool is_loopback = false;
};

// A contiguous byte queue that stays within its first kResidentBytes unless one message needs more.
class ByteQueue {
 public:
  static constexpr std::size_t kResidentBytes = std::size_t{4} << 20;

  ByteQueue();
  void prefault() const { region_.prefault(kResidentBytes); }
  [[nodiscard]] Bytes get_bytes() const { return {region_.data() + begin_, end_ - begin_}; }
  // Space for size_bytes at the end. Invalidates earlier results of get_bytes().
  std::uint8_t* reserve(std::size_t size_bytes);
  void commit(std::size_t size_bytes) { end_ += size_bytes; }
  void consume(std::size_t size_bytes);

 private:
  MemoryRegion region_;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
};

// A socket error, an invalid record or a message above group::kMaxMessageBytes closes the stream. Its buffers
// serve one session after another.
class MessageStream {
 public:
  // Less than a TCP segment at any MTU, and more than the keepalives of one silence timeout.
  static constexpr std::size_t kMinProgressBytes = 512;
  // Bounds the work of one poll, so that batches cannot delay heartbeats by more than about 100 us.
  static constexpr std::size_t kMaxReadBytes = std::size_t{256} << 10;

  void prefault() const;
  void open(Session session);
  void close() { socket_ = {}; }
  [[nodiscard]] bool is_open() const { return socket_.is_open(); }
  [[nodiscard]] const FileDescriptor& get_socket() const { return socket_; }
  [[nodiscard]] int get_descriptor() const { return socket_.get(); }

  // Writes what the socket takes and queues the rest. False, with nothing sent, if closed or full.
  bool send_message(Bytes header, Bytes body);
  // The two halves of send_message().
  bool queue_message(Bytes header, Bytes body);
  void flush_unless_full() {
    if (!is_socket_full_) flush_output();
  }
  // A message that the other end authenticates and discards.
  void send_keepalive();
  [[nodiscard]] bool has_queued_output() const { return !output_.get_bytes().empty(); }
  void flush_output();
  // The same in writes of at most max_write_bytes. Otherwise the kernel takes 64 KiB whatever its send
  // buffer.
  void flush_in_parts(std::size_t max_write_bytes);

  // One bounded read. The caller first takes every complete message. Returns whether it made progress: an
  // authentic record, or a segment's worth of an incomplete one. So a slow link does not count as silent, but
  // one that receives only keepalives after a damaged record length does.
  bool read_input(std::size_t max_bytes = kMaxReadBytes);
  // The next complete message, valid until read_input() or open().
  std::optional<Bytes> take_message();
  // What has been written to sockets and read from them.
  [[nodiscard]] std::uint64_t get_transferred_bytes() const { return transferred_bytes_; }

 private:
  void queue_frame(std::uint32_t length, Bytes header, Bytes body);
  void queue_record(Bytes plaintext);
  // The byte count of a socket call's result; closes the stream on an error.
  std::size_t check_transfer(ssize_t result);

  FileDescriptor socket_;
  std::unique_ptr<TlsSession> tls_;
  std::uint64_t transferred_bytes_ = 0;
  bool is_socket_full_ = false;           // The last flush_output() left output queued.
  std::size_t bytes_since_progress_ = 0;  // Received since read_input() last returned true.
  ByteQueue input_;                       // Plaintext.
  ByteQueue output_;                      // Records.
};

}  // namespace ftnat::peer
