#include "transfer/concurrent_loader.h"

#include <gtest/gtest.h>

#include <future>

#include "recovery/replayer.h"
#include "tests/recovery/concurrent_nat.h"

namespace ftnat::transfer {
namespace {

constexpr std::size_t kSmallChunkEntryCount = 8;

std::vector<std::uint8_t> read_copy(FetchedSnapshot& copy) {
  std::vector<std::uint8_t> bytes;
  for (std::unique_ptr<FetchedSnapshot::Segment> segment; !segment || !segment->is_last;) {
    if (copy.take_segment(segment))
      bytes.insert(bytes.end(), segment->get_bytes().begin(), segment->get_bytes().end());
    std::this_thread::yield();
  }
  return bytes;
}

void load_start(recovery::SnapshotScanner& scanner, ConcurrentLoader& loader, FetchedSnapshot& copy) {
  const Bytes chunk = scanner.scan_chunk();
  loader.load_start(chunk, 0);
  copy.start_copy(loader.get_info(), chunk);
  loader.set_disk_copy(copy);
  ASSERT_TRUE(copy.claim_copy());
}

// Four threads each scan and load, and a fifth takes the disk copy, which it returns.
std::vector<std::uint8_t> transfer_on_threads(recovery::SnapshotScanner& scanner, nat::NatState& rows) {
  ConcurrentLoader loader(rows);
  FetchedSnapshot copy(std::size_t{1} << 30);
  load_start(scanner, loader, copy);
  auto copied_bytes = std::async(std::launch::async, [&] { return read_copy(copy); });
  run_on_threads(4, [&](std::size_t thread_index) {
    for (std::vector<std::uint8_t> buffer; !loader.has_end(); std::this_thread::yield()) {
      const auto chunk = thread_index == 0 ? scanner.try_scan_chunk() : scanner.scan_rows_chunk(buffer);
      if (!chunk) continue;
      if (chunk->empty()) return;
      const bool is_end =
          load_unaligned<recovery::ChunkHeader>(chunk->data()).kind == recovery::ChunkKind::kEnd;
      is_end ? loader.load_end(*chunk) : loader.load_rows(*chunk, 0);
    }
  });
  FTNAT_ASSERT(loader.try_finish());
  return copied_bytes.get();
}

TEST(ConcurrentLoaderTest, TheRowsAndTheDiskCopyHaveTheCutAlthoughTheWorkersContinue) {
  ConcurrentNat primary(nat::Filtering::kAddressDependent);
  for (std::uint64_t round = 0; round < 4; ++round) {
    nat::NatState rows(primary.state.layout, 1);
    std::optional<recovery::SnapshotScanner> scanner;
    std::future<std::vector<std::uint8_t>> copied_bytes;
    const std::uint64_t start_count = primary.passed_count;
    const auto start_transfer = [&] {
      if (scanner || primary.passed_count < start_count + 1000) return;
      scanner.emplace(primary.state, 0,
                      recovery::SnapshotInfo{.position = {1, primary.sequencer.get_open_batch()}},
                      kSmallChunkEntryCount);
      primary.seal_batch();
      copied_bytes = std::async(std::launch::async, [&] {
        primary.wait_for_running_inputs();
        return transfer_on_threads(*scanner, rows);
      });
    };
    primary.run_workers(100 * round, 1000, start_transfer);
    start_transfer();
    nat::NatState restarted_rows(primary.state.layout, 1);
    recovery::SnapshotLoader(restarted_rows).load_snapshot(copied_bytes.get());
    nat::NatState expected_rows(primary.state.layout, 1);
    ASSERT_TRUE(
        recovery::Replayer(expected_rows).replay(primary.get_batches(0, scanner->get_info().position.batch)));
    for (nat::NatState* state : {&rows, &restarted_rows}) {
      ASSERT_TRUE(state->rebuild_derived_state(1));
      EXPECT_EQ(state->compute_digest(), expected_rows.compute_digest());
    }
  }
}

class DiskWaitTest : public testing::Test {
 protected:
  static constexpr std::size_t kQueueBytes = std::size_t{128} << 20;

  DiskWaitTest() { load_start(scanner_, loader_, copy_); }

  // Loads 1 MB at last_load_ns_, which repeats one unused counter.
  void load_chunk() {
    constexpr std::size_t kEntryBytes = 5 + sizeof(nat::CounterRow);
    std::vector<std::uint8_t> chunk(sizeof(recovery::ChunkHeader) + 50'000 * kEntryBytes);
    for (std::size_t offset = sizeof(recovery::ChunkHeader); offset < chunk.size(); offset += kEntryBytes)
      chunk[offset] = nat::kCounterTable;
    recovery::finish_chunk(recovery::ChunkKind::kRows, ++chunk_count_, chunk);
    loader_.load_rows(chunk, last_load_ns_);
  }
  void fill_queue(double fill) {
    while (copy_.compute_fill() < fill) load_chunk();
  }

  ConcurrentNat primary_{nat::Filtering::kAddressDependent};
  recovery::SnapshotScanner scanner_{primary_.state, 0, {.position = primary_.log.get_position()}};
  nat::NatState rows_{primary_.state.layout, 1};
  ConcurrentLoader loader_{rows_};
  FetchedSnapshot copy_{kQueueBytes};
  std::uint64_t chunk_count_ = 0;
  MonotonicNs last_load_ns_ = 0;
};

TEST_F(DiskWaitTest, TheExtraStreamsWaitFirstAndAllEndTheirWaitAtAStall) {
  fill_queue(0.7);
  EXPECT_FALSE(loader_.should_wait_for_disk(/*is_extra_stream=*/true, 0));
  fill_queue(0.8);
  EXPECT_TRUE(loader_.should_wait_for_disk(/*is_extra_stream=*/true, 0));
  EXPECT_FALSE(loader_.should_wait_for_disk(/*is_extra_stream=*/false, 0));
  fill_queue(0.9);
  EXPECT_TRUE(loader_.should_wait_for_disk(/*is_extra_stream=*/false, 299 * kMillisecondNs));
  EXPECT_FALSE(loader_.should_wait_for_disk(/*is_extra_stream=*/false, 300 * kMillisecondNs));
  last_load_ns_ = 300 * kMillisecondNs;
  fill_queue(0.95);
  EXPECT_FALSE(loader_.should_wait_for_disk(/*is_extra_stream=*/true, last_load_ns_));
}

TEST_F(DiskWaitTest, TheChunksThatWereInFlightAtTheEndDoNotCancelTheCopy) {
  fill_queue(0.9);
  std::vector<std::uint8_t> end_chunk(sizeof(recovery::ChunkHeader));
  recovery::finish_chunk(recovery::ChunkKind::kEnd, chunk_count_ + 21, end_chunk);
  loader_.load_end(end_chunk);
  EXPECT_FALSE(loader_.should_wait_for_disk(/*is_extra_stream=*/true, 0));
  for (int count = 0; count < 20; ++count) load_chunk();
  ASSERT_TRUE(loader_.try_finish());
  EXPECT_GT(copy_.compute_fill(), 1);
}

TEST_F(DiskWaitTest, NoStreamWaitsForADiskThatIsSlowerThanOneStream) {
  last_load_ns_ = 300 * kMillisecondNs;
  fill_queue(0.9);  // 121 MB, for which a disk of 333 MB/s needs 363 ms.
  EXPECT_TRUE(loader_.should_wait_for_disk(/*is_extra_stream=*/false, 350 * kMillisecondNs));
  EXPECT_FALSE(loader_.should_wait_for_disk(/*is_extra_stream=*/false, 380 * kMillisecondNs));
}

}  // namespace
}  // namespace ftnat::transfer
