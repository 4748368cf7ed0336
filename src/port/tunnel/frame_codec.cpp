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
  if (std::exchange(partial.sequence, header.sequence) + 1 != header.sequence) drop_partial_frame(partial);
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
    if (chunk.is_first) {
      drop_partial_frame(partial);
      partial.frame = buffers_.allocate();
      if (!partial.frame) return count;
      partial.size = 0;
    }
    const Bytes bytes = payload_.subspan(sizeof chunk, chunk.size);
    payload_ = payload_.subspan(sizeof chunk + chunk.size);
    if (!partial.frame) continue;
    Frame& frame = *partial.frame;  // Its length is the buffer's capacity until the last chunk.
    if (partial.size + bytes.size() > frame.length) {
      drop_partial_frame(partial);
      continue;
    }
    std::memcpy(frame.data + partial.size, bytes.data(), bytes.size());
    partial.size += bytes.size();
    if (!chunk.is_last) continue;
    frame.length = partial.size;
    frame.side = chunk.is_outside ? Side::kOutside : Side::kInside;
    frames[count++] = frame;
    partial.frame.reset();
  }
  payload_ = {};
  return count;
}

void FrameDecoder::drop_partial_frame(Reassembly& partial) {
  if (!partial.frame) return;
  buffers_.release({&*partial.frame, 1});
  partial.frame.reset();
  ++dropped_frame_count_;
}

}  // namespace ftnat::port
