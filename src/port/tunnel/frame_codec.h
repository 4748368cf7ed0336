// Packs Ethernet frames into datagrams and back. No I/O.
//
// After its DataHeader a datagram holds chunks, each a ChunkHeader and bytes of one frame. A frame that does
// not fit continues in the next datagram. So a 1514-byte frame passes at any MTU, and every datagram of a
// train but the last has the same size, as UDP segmentation offload requires.
#pragma once

#include "port/traffic_port.h"
#include "port/tunnel/data_cipher.h"
#include "port/tunnel/frame_parts.h"

namespace ftnat::port {

constexpr std::size_t kMaxTrainBytes = 65'507;  // The largest UDP payload.

// Builds a train: consecutive datagrams in one buffer, for one system call.
class FrameEncoder {
 public:
  // The train must be empty.
  void set_mtu(std::uint16_t mtu);
  // False if the train is full. A frame longer than 16 KiB is a bug.
  bool append_frame(const Frame& frame);
  // Stamps each datagram with `header`, seals it, and starts a new train.
  Bytes finish_train(DataCipher& cipher, const DataHeader& header);
  [[nodiscard]] bool is_empty() const { return size_ == 0; }
  [[nodiscard]] std::size_t get_datagram_bytes() const { return datagram_bytes_; }

 private:
  std::size_t datagram_bytes_ = 0;
  std::size_t capacity_ = 0;
  std::size_t size_ = 0;
  std::size_t datagram_end_ = 0;
  std::array<std::uint8_t, kMaxTrainBytes> buffer_{};
};

// Copies frames into buffers from a PortQueue. Drops a frame that is malformed, incomplete or too long.
// The datagrams of different nodes may alternate, and one node's may be reordered.
class FrameDecoder {
 public:
  explicit FrameDecoder(PortQueue& buffers) : buffers_(buffers) {}

  // `payload` must stay valid until has_input() is false.
  void start_datagram(const DataHeader& header, Bytes payload);
  // Stops when `frames` is full, the datagram ends or no buffer is free.
  std::size_t decode_frames(std::span<Frame> frames);
  [[nodiscard]] bool has_input() const { return !payload_.empty(); }
  [[nodiscard]] std::uint64_t get_dropped_frame_count() const { return dropped_frame_count_; }

 private:
  struct Reassembly {
    std::uint64_t sequence = 0;  // Of the datagram with the node's last chunk, like time_ns.
    MonotonicNs time_ns = 0;
    FrameParts parts;  // Of frames whose datagrams were not consecutive.
    std::optional<Frame> frame;
    std::size_t size = 0;
  };

  void drop_partial_frame(Reassembly& partial);
  // Returns whether the frame has ended. is_reordered: the chunk continues another frame than the last one's.
  bool add_chunk(Reassembly& partial, Bytes bytes, bool is_reordered, bool is_last);
  void append_bytes(Reassembly& partial, Bytes bytes);
  void release_buffer(Reassembly& partial);

  PortQueue& buffers_;
  std::array<Reassembly, kGroupSize> reassemblies_;
  NodeIndex node_ = 0;  // Of the current datagram.
  Bytes payload_;
  std::uint64_t dropped_frame_count_ = 0;
};

}  // namespace ftnat::port
