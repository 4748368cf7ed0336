#include "recovery/unit_reader.h"

#include "recovery/snapshot_format.h"

namespace ftnat::recovery {
namespace {

// A batch has its size at the same offset, and a longer header.
constexpr std::size_t kMinUnitBytes = sizeof(ChunkHeader);

// `bytes` has at least kMinUnitBytes.
std::size_t read_unit_size(Bytes bytes) { return load_unaligned<ChunkHeader>(bytes.data()).size_bytes; }

}  // namespace

Bytes find_first_unit(Bytes bytes) {
  const std::size_t size_bytes = bytes.size() < kMinUnitBytes ? 0 : read_unit_size(bytes);
  return size_bytes >= kMinUnitBytes && size_bytes <= bytes.size() ? bytes.first(size_bytes) : Bytes();
}

std::optional<FilePiece> UnitReader::read_piece(std::shared_ptr<MemoryRegion>& buffer) {
  const std::lock_guard guard(mutex_);
  if (next_.file_index == names_.size()) return std::nullopt;
  FilePiece piece = next_;
  std::size_t unit_count = 0;
  try {
    unit_count = read_units(piece, buffer);
  } catch (const std::system_error& error) {
    piece.error = error;
    piece.bytes = {};
    buffer.reset();  // A read that has timed out may still write to it.
  }
  next_ = unit_count == 0
              ? FilePiece{piece.index + 1, piece.file_index + 1}
              : FilePiece{piece.index + 1, piece.file_index, piece.file_offset + piece.bytes.size(),
                          piece.first_unit_index + unit_count};
  return piece;
}

std::size_t UnitReader::read_units(FilePiece& piece, std::shared_ptr<MemoryRegion>& buffer) const {
  const std::size_t head_bytes = piece.file_offset % kReadAlignmentBytes;
  // Doubled until the first unit fits, so that a corrupt size costs no more memory than the file has.
  for (std::size_t max_bytes = std::max(piece_bytes_, 2 * kReadAlignmentBytes);; max_bytes *= 2) {
    if (!buffer || buffer->size() < max_bytes) buffer = std::make_shared<MemoryRegion>(max_bytes);
    const std::size_t read_bytes =
        files_.read_file_into(names_[piece.file_index], piece.file_offset - head_bytes, max_bytes, buffer);
    piece.bytes = select_range({buffer->data(), read_bytes}, head_bytes, SIZE_MAX);
    piece.reaches_file_end = read_bytes < max_bytes;
    if (piece.reaches_file_end || read_unit_size(piece.bytes) < kMinUnitBytes) return 0;
    std::size_t unit_count = 0;
    std::size_t size_bytes = 0;
    for (Bytes unit; !(unit = find_first_unit(piece.bytes.subspan(size_bytes))).empty(); ++unit_count)
      size_bytes += unit.size();
    if (unit_count == 0) continue;
    piece.bytes = piece.bytes.first(size_bytes);
    return unit_count;
  }
}

}  // namespace ftnat::recovery
