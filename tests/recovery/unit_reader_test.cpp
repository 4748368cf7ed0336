#include "recovery/unit_reader.h"

#include <gtest/gtest.h>

#include "recovery/disk_store.h"
#include "recovery/snapshot_file.h"
#include "recovery/snapshot_reader.h"
#include "tests/base/test_support.h"
#include "tests/recovery/sample_history.h"
#include "tests/recovery/store_writer.h"

namespace ftnat::recovery {
namespace {

constexpr std::size_t kTestPieceBytes = 2 * kReadAlignmentBytes;

class UnitReaderTest : public testing::Test {
 protected:
  void write_file(const std::string& name, Bytes bytes) { files_->create_file(name)->append(bytes); }

  // Batches of about 1 MB that follow the history and change no row.
  std::vector<std::uint8_t> build_long_log(std::size_t batch_count) {
    std::vector<std::uint8_t> body(sizeof(log::SegmentHeader) + 500 * log::kMaxRecordBytes);
    const log::SegmentHeader segment{500 * log::kMaxRecordBytes};
    copy_bytes(get_object_bytes(segment), body.data());
    for (std::size_t offset = sizeof segment; offset < body.size(); offset += log::kMaxRecordBytes) {
      body[offset] = static_cast<std::uint8_t>(nat::RecordType::kTraffic);
      body[offset + 1] = UINT8_MAX;
    }
    std::vector<std::uint8_t> bytes;
    log::BatchHeader header{.position = history_.nat.get_log().get_position()};
    for (; batch_count > 0; --batch_count) {
      header.position.batch = header.position.batch + 1;
      std::ranges::copy(log::build_batch(header, body), std::back_inserter(bytes));
    }
    return bytes;
  }
  bool can_load_snapshot(Bytes snapshot) {
    write_file("snapshot", snapshot);
    nat::NatState state(SampleHistory::get_layout(), 1);
    try {
      load_snapshot_file(*files_, "snapshot", state, {.thread_count = 3}, kTestPieceBytes);
    } catch (const SnapshotError&) {
      return false;
    }
    EXPECT_TRUE(state.rebuild_derived_state(1));
    EXPECT_EQ(state.compute_digest(), history_.nat.get_state().compute_digest());
    return true;
  }

  TemporaryDirectory directory_;
  std::unique_ptr<FileSystem> files_ = open_directory(directory_.get_path());
  SampleHistory history_;
};

TEST_F(UnitReaderTest, PiecesHaveWholeUnitsOfAnySizeAndCoverTheFiles) {
  std::vector<std::vector<std::uint8_t>> contents(3);
  for (const std::size_t size_bytes : {24, 8168, 5000, 3191, 100'000, 25, 4096, 4096, 30}) {
    std::vector<std::uint8_t> chunk(size_bytes, 7);
    finish_chunk(ChunkKind::kRows, 0, chunk);
    std::ranges::copy(chunk, std::back_inserter(contents[0]));
  }
  contents[2].assign(contents[0].begin(), contents[0].begin() + kTestPieceBytes);
  for (std::size_t index = 0; index < contents.size(); ++index)
    write_file(std::to_string(index), contents[index]);
  UnitReader reader(*files_, {"0", "1", "2", "missing"}, kTestPieceBytes);
  std::vector<std::vector<std::uint8_t>> read_contents(4);
  std::vector<std::size_t> unit_counts(4);
  std::shared_ptr<MemoryRegion> buffer;
  std::size_t piece_count = 0;
  while (const auto piece = reader.read_piece(buffer)) {
    EXPECT_EQ(piece->index, piece_count++);
    EXPECT_EQ(piece->error.has_value(), piece->file_index == 3);
    EXPECT_EQ(piece->file_offset, read_contents[piece->file_index].size());
    EXPECT_EQ(piece->first_unit_index, unit_counts[piece->file_index]);
    std::ranges::copy(piece->bytes, std::back_inserter(read_contents[piece->file_index]));
    for (Bytes bytes = piece->bytes; !bytes.empty(); ++unit_counts[piece->file_index])
      bytes = bytes.subspan(parse_chunk(bytes).value().header.size_bytes);
  }
  read_contents.pop_back();
  EXPECT_EQ(read_contents, contents);
  EXPECT_GT(piece_count, 6U);
}

TEST_F(UnitReaderTest, ASnapshotInPiecesLoadsOnlyIfEveryChunkIsIntactAndInOrder) {
  for (int index = 0; index < 5; ++index) history_.run_batch();
  const std::vector<std::uint8_t> short_snapshot = history_.take_snapshot(0);
  std::vector<std::vector<std::uint8_t>> chunks;
  for (Bytes bytes = short_snapshot; !bytes.empty(); bytes = bytes.subspan(chunks.back().size()))
    chunks.emplace_back(bytes.begin(), bytes.begin() + parse_chunk(bytes).value().header.size_bytes);
  // Rows chunks without an entry, so that the file has several pieces.
  chunks.insert(chunks.begin() + 1, 1500, std::vector<std::uint8_t>(sizeof(ChunkHeader)));
  std::vector<std::uint8_t> snapshot;
  for (std::size_t index = 0; index < chunks.size(); ++index) {
    finish_chunk(load_unaligned<ChunkHeader>(chunks[index].data()).kind == ChunkKind{}
                     ? ChunkKind::kRows
                     : load_unaligned<ChunkHeader>(chunks[index].data()).kind,
                 index, chunks[index]);
    std::ranges::copy(chunks[index], std::back_inserter(snapshot));
  }
  EXPECT_TRUE(can_load_snapshot(snapshot));
  EXPECT_FALSE(can_load_snapshot({}));
  EXPECT_FALSE(can_load_snapshot(Bytes(snapshot).first(snapshot.size() - sizeof(ChunkHeader))));
  const std::size_t middle = chunks[0].size() + 1000 * sizeof(ChunkHeader);
  for (std::size_t offset = middle; offset < middle + sizeof(ChunkHeader); ++offset) {
    std::vector<std::uint8_t> corrupt = snapshot;
    corrupt[offset] ^= 24;
    EXPECT_FALSE(can_load_snapshot(corrupt)) << offset - middle;
  }
  std::vector<std::uint8_t> changed = snapshot;
  std::ranges::copy(chunks.back(), std::back_inserter(changed));
  EXPECT_FALSE(can_load_snapshot(changed));
  changed = snapshot;
  changed.erase(changed.begin() + static_cast<std::ptrdiff_t>(middle),
                changed.begin() + static_cast<std::ptrdiff_t>(middle + sizeof(ChunkHeader)));
  EXPECT_FALSE(can_load_snapshot(changed));
}

// Records the longest read of a snapshot or a log.
class MeasuredDirectory final : public FileSystem {
 public:
  explicit MeasuredDirectory(FileSystem& disk) : disk_(disk) {}

  void read_file(const std::string& name, const std::function<void(Bytes)>& consume) override {
    read_file_range(name, 0, SIZE_MAX, consume);
  }
  void read_file_range(const std::string& name, std::size_t offset, std::size_t max_bytes,
                       const std::function<void(Bytes)>& consume) override {
    disk_.read_file_range(name, offset, max_bytes, [&](Bytes bytes) {
      max_read_bytes = std::max(max_read_bytes, bytes.size());
      consume(bytes);
    });
  }
  std::vector<std::string> list_files() override { return disk_.list_files(); }
  std::string read_file_identity(const std::string& name) override { return disk_.read_file_identity(name); }
  std::unique_ptr<OutputFile> create_file(const std::string& name) override {
    return disk_.create_file(name);
  }
  void rename_file(const std::string& name, const std::string& new_name) override {
    disk_.rename_file(name, new_name);
  }
  void remove_files(std::span<const std::string> names) override { disk_.remove_files(names); }

  std::size_t max_read_bytes = 0;

 private:
  FileSystem& disk_;
};

TEST_F(UnitReaderTest, ALoadHoldsOnlyAPieceOfALogFile) {
  DiskStore writer(*files_);
  store_snapshot(writer, history_.nat.get_state(), history_.run_batch());
  write_file(StateFile::create(9, kTestLogId, /*is_log=*/true).name, build_long_log(10));
  MeasuredDirectory files(*files_);
  nat::NatState state(SampleHistory::get_layout(), 1);
  EXPECT_EQ(DiskStore(files).load(state).position.batch, history_.nat.get_log().get_last_batch() + 10);
  EXPECT_EQ(files.max_read_bytes, kLoadPieceBytes);
}

TEST_F(UnitReaderTest, DamageInAnyPieceOfALogEndsItAndDiffersFromATornWrite) {
  constexpr std::size_t kBatchCount = 14;  // Four pieces.
  DiskStore writer(*files_);
  store_snapshot(writer, history_.nat.get_state(), history_.run_batch());
  const BatchIndex cut = history_.nat.get_log().get_last_batch();
  const std::vector<std::uint8_t> intact = build_long_log(kBatchCount);
  const std::size_t batch_bytes = intact.size() / kBatchCount;
  const auto expect_load = [&](Bytes bytes, std::size_t expected_count, bool is_damaged) {
    write_file(StateFile::create(9, kTestLogId, /*is_log=*/true).name, bytes);
    nat::NatState state(SampleHistory::get_layout(), 3);
    DiskStore store(*files_);
    EXPECT_EQ(store.load(state, {.thread_count = 3}).position.batch, cut + expected_count);
    EXPECT_EQ(store.is_damaged(), is_damaged) << expected_count;
  };
  expect_load(intact, kBatchCount, false);
  expect_load(Bytes(intact).first(intact.size() - 8), kBatchCount - 1, false);
  // The last batch of a piece, and the first of the next.
  for (const std::size_t index : {3, 4}) {
    std::vector<std::uint8_t> bytes = intact;
    bytes[index * batch_bytes + 100] ^= 1;
    expect_load(bytes, index, true);
    for (const std::uint32_t size_bytes : {0U, 64U, UINT32_MAX - 7}) {
      bytes = intact;
      copy_bytes(get_object_bytes(size_bytes),
                 &bytes[index * batch_bytes + offsetof(log::BatchHeader, size_bytes)]);
      expect_load(bytes, index, true);
    }
  }
}

}  // namespace
}  // namespace ftnat::recovery
