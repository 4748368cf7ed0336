#include "recovery/snapshot_file.h"

#include "recovery/snapshot_loader.h"

namespace ftnat::recovery {
namespace {

class SnapshotFileLoader {
 public:
  SnapshotFileLoader(FileSystem& files, const std::string& name, nat::NatState& state,
                     std::size_t piece_bytes)
      : reader_(files, {name}, piece_bytes), state_(state), loader_(state) {}

  void load_file(const ReplayOptions& options) {
    has_yields_ = options.has_low_priority;
    std::shared_ptr<MemoryRegion> buffer;
    const FilePiece first_piece = reader_.read_piece(buffer).value();
    load_piece(first_piece);
    if (!first_piece.reaches_file_end) {
      buffer.reset();
      run_on_threads(std::min(options.thread_count, kMaxOpenPieceCount), options.cpus,
                     [this](std::size_t /*thread_index*/) { load_remaining_pieces(); });
    }
    if (error_) std::rethrow_exception(error_);
    if (end_index_ + 1 != chunk_count_)
      throw describe_invalid_chunk(std::min<std::size_t>(end_index_, chunk_count_));
  }

 private:
  void load_remaining_pieces() try {
    std::shared_ptr<MemoryRegion> buffer;
    while (!has_failed_) {
      const std::optional<FilePiece> piece = reader_.read_piece(buffer);
      if (!piece) return;
      load_piece(*piece);
    }
  } catch (...) {
    if (!has_failed_.exchange(true)) error_ = std::current_exception();
  }

  void load_piece(const FilePiece& piece) {
    if (piece.error) throw std::system_error(*piece.error);
    std::size_t index = piece.first_unit_index;
    for (Bytes bytes = piece.bytes; !bytes.empty(); ++index) {
      const Bytes chunk = find_first_unit(bytes);
      if (chunk.empty() || !load_chunk(chunk, index)) throw describe_invalid_chunk(index);
      bytes = bytes.subspan(chunk.size());
    }
    chunk_count_ += index - piece.first_unit_index;
  }

  // Returns false if it is not chunk number `index`.
  bool load_chunk(Bytes chunk, std::size_t index) {
    if (index == 0) {
      loader_.load_chunk(chunk);
      state_.prefault_tables(state_.get_policy());
      return true;
    }
    if (load_unaligned<ChunkHeader>(chunk.data()).kind != ChunkKind::kEnd) {
      try {
        return loader_.load_rows_chunk(chunk, has_yields_) == index;
      } catch (const SnapshotError&) {
        return false;
      }
    }
    const std::optional<Chunk> end = parse_chunk(chunk);
    return end && end->header.index == index && end_index_.exchange(index) == kNoEndIndex;
  }

  static constexpr std::size_t kNoEndIndex = SIZE_MAX - 1;

  UnitReader reader_;
  nat::NatState& state_;
  SnapshotLoader loader_;
  bool has_yields_ = false;
  std::atomic<std::size_t> chunk_count_{0};
  std::atomic<std::size_t> end_index_{kNoEndIndex};
  std::atomic<bool> has_failed_{false};
  std::exception_ptr error_;  // Written by the thread that has set has_failed_.
};

}  // namespace

void load_snapshot_file(FileSystem& files, const std::string& name, nat::NatState& state,
                        const ReplayOptions& options, std::size_t piece_bytes) {
  SnapshotFileLoader(files, name, state, piece_bytes).load_file(options);
}

}  // namespace ftnat::recovery
