#include "port/tunnel/frame_codec.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace ftnat::port {
namespace {

constexpr std::size_t kMaxSegmentCount = 64;                   // UDP_MAX_SEGMENTS of Linux 6.1.
constexpr std::size_t kMaxFrameBytes = std::size_t{16} << 10;  // Fits in an empty train at any MTU.

struct ChunkHeader {
  std::uint16_t size;
  std::uint16_t is_outside : 1;
  std::uint16_t is_first : 1;
  std::uint16_t is_last : 1;
  std::uint16_t reserved : 13;
};
static_assert(sizeof(ChunkHeader) == 4);

}  // namespace

void FrameEncoder::set_mtu(std::uint16_t mtu) {
  FTNAT_ASSERT(is_empty());
  datagram_bytes_ = mtu - kIpAndUdpHeaderBytes;
  capacity_ = std::min(kMaxTrainBytes, kMaxSegmentCount * datagram_bytes_);
}

bool FrameEncoder::append_frame(const Frame& frame) {
  FTNAT_ASSERT(frame.length <= kMaxFrameBytes);
  Bytes rest(frame.data, frame.length);
  // At the smallest MTU, headers and padding add under an eighth.
  if (size_ + rest.size() + rest.size() / 8 + 4 * sizeof(DataHeader) > capacity_) return false;
  bool is_first = true;
  do {
    if (datagram_end_ - size_ <= sizeof(ChunkHeader)) {  // The decoder ignores a remainder this short.
      std::fill(&buffer_[size_], &buffer_[datagram_end_], 0);
      size_ = datagram_end_ + sizeof(DataHeader);
      datagram_end_ += datagram_bytes_;
    }
    const auto size =
        static_cast<std::uint16_t>(std::min(rest.size(), datagram_end_ - size_ - sizeof(ChunkHeader)));
    const ChunkHeader chunk{size, frame.side == Side::kOutside, is_first, size == rest.size(), 0};
    std::memcpy(&buffer_[size_], &chunk, sizeof chunk);
    std::memcpy(&buffer_[size_ + sizeof chunk], rest.data(), size);
    size_ += sizeof chunk + size;
    rest = rest.subspan(size);
    is_first = false;
  } while (!rest.empty());
  return true;
}

Bytes FrameEncoder::finish_train(DataCipher& cipher, const DataHeader& header) {
  for (std::size_t offset = 0; offset < size_; offset += datagram_bytes_) {
    std::memcpy(&buffer_[offset], &header, sizeof header);
    cipher.seal_datagram({&buffer_[offset], std::min(datagram_bytes_, size_ - offset)});
  }
  datagram_end_ = 0;
  return Bytes(buffer_).first(std::exchange(size_, 0));
}

void FrameDecoder::start_datagram(const DataHeader& header, Bytes payload) {
  if (header.node >= kGroupSize) return;
  node_ = header.node;
  Reassembly& partial = reassemblies_[node_];
  if (partial.frame && (partial.sequence + 1 != header.sequence || partial.time_ns != header.time_ns)) {
    partial.parts.add_part({partial.time_ns,
                            partial.sequence,
                            true,
                            false,
                            {partial.frame->data, partial.frame->data + partial.size}});
    release_buffer(partial);
  }
  partial.sequence = header.sequence;
  partial.time_ns = header.time_ns;
  dropped_frame_count_ += partial.parts.expire_parts(header.sequence);
  payload_ = payload;
}

std::size_t FrameDecoder::decode_frames(std::span<Frame> frames) {
  Reassembly& partial = reassemblies_[node_];
  std::size_t count = 0;
  while (payload_.size() > sizeof(ChunkHeader)) {
    if (count == frames.size()) return count;
    const auto chunk = load_unaligned<ChunkHeader>(payload_.data());
    if (sizeof chunk + chunk.size > payload_.size()) {
      drop_partial_frame(partial);
      break;
    }
    const bool is_reordered = !chunk.is_first && !partial.frame;
    if (chunk.is_first || is_reordered) {
      drop_partial_frame(partial);
      partial.frame = buffers_.allocate();
      if (!partial.frame) return count;
      partial.size = 0;
    }
    const Bytes bytes = payload_.subspan(sizeof chunk, chunk.size);
    payload_ = payload_.subspan(sizeof chunk + chunk.size);
    if (!add_chunk(partial, bytes, is_reordered, chunk.is_last) || !partial.frame) continue;
    Frame& frame = *partial.frame;
    frame.length = partial.size;
    frame.side = chunk.is_outside ? Side::kOutside : Side::kInside;
    frames[count++] = frame;
    partial.frame.reset();
  }
  payload_ = {};
  return count;
}

bool FrameDecoder::add_chunk(Reassembly& partial, Bytes bytes, bool is_reordered, bool is_last) {
  if (is_reordered) {
    const auto start = partial.parts.take_start(partial.time_ns, partial.sequence - 1);
    if (!start) {
      partial.parts.add_part(
          {partial.time_ns, partial.sequence, false, is_last, {bytes.begin(), bytes.end()}});
      release_buffer(partial);
      return false;
    }
    append_bytes(partial, start->bytes);
  }
  append_bytes(partial, bytes);
  // A chunk that is not the last ends its datagram.
  for (; !is_last; ++partial.sequence) {
    const auto part = partial.parts.take_continuation(partial.time_ns, partial.sequence + 1);
    if (!part) return false;
    append_bytes(partial, part->bytes);
    is_last = part->is_last;
  }
  return true;
}

// The frame's length is the buffer's capacity until the last chunk.
void FrameDecoder::append_bytes(Reassembly& partial, Bytes bytes) {
  if (!partial.frame || partial.size + bytes.size() > partial.frame->length)
    return drop_partial_frame(partial);
  std::ranges::copy(bytes, partial.frame->data + partial.size);
  partial.size += bytes.size();
}

void FrameDecoder::release_buffer(Reassembly& partial) {
  if (partial.frame) buffers_.release({&*partial.frame, 1});
  partial.frame.reset();
}

void FrameDecoder::drop_partial_frame(Reassembly& partial) {
  dropped_frame_count_ += partial.frame.has_value();
  release_buffer(partial);
}

}  // namespace ftnat::port
