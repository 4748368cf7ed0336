#include "recovery/log_file.h"

#include <gtest/gtest.h>

#include <fstream>

#include "recovery/counter_folder.h"
#include "tests/base/test_support.h"
#include "tests/recovery/random_primary.h"
#include "tests/recovery/record_parts.h"
#include "tests/recovery/store_writer.h"

namespace ftnat::recovery {
namespace {

using LogBytes = std::vector<std::uint8_t>;

constexpr log::BatchKind kPackedUnitKind{2};

// The disk's form of the primary's next batches, which have at least min_bytes.
LogBytes run_primary(RandomPrimary& primary, std::size_t min_bytes) {
  LogBytes bytes;
  while (bytes.size() < min_bytes) {
    primary.run_step([&](log::BatchView batch) {
      nat::append_disk_batch(batch, bytes, /*keeps_counts=*/true);
      fold_counters(primary.state.counters, {&batch, 1});
    });
  }
  return bytes;
}

LogBytes create_log(std::uint64_t seed, std::size_t min_bytes) {
  RandomPrimary primary(RandomPrimary::create_layout(64, nat::Filtering::kAddressDependent), seed);
  return run_primary(primary, min_bytes);
}

// Batches of 100 records, whose words make_word(record_index, word_index) gives but for their RecordHeader.
template <class MakeWord>
LogBytes build_log(std::size_t batch_count, std::uint8_t word_count, MakeWord make_word) {
  constexpr std::size_t kRecordCount = 100;
  LogBytes bytes;
  for (std::size_t batch = 0; batch < batch_count; ++batch) {
    std::vector<std::uint64_t> body{kRecordCount * word_count * log::kLogWordBytes};
    for (std::size_t record = batch * kRecordCount; record < (batch + 1) * kRecordCount; ++record) {
      body.push_back(make_word(record, 0) << 16 | std::uint64_t{word_count} << 8 |
                     static_cast<std::uint64_t>(nat::RecordType::kExpiry));
      for (std::size_t word = 1; word < word_count; ++word) body.push_back(make_word(record, word));
    }
    const Bytes body_bytes(reinterpret_cast<const std::uint8_t*>(body.data()), std::span(body).size_bytes());
    const LogBytes batch_bytes = log::build_batch({.position = {1, BatchIndex{batch + 1}}}, body_bytes);
    bytes.insert(bytes.end(), batch_bytes.begin(), batch_bytes.end());
  }
  return bytes;
}

LogBytes pack_log(Bytes batches) {
  LogPacker packer;
  const Bytes bytes = packer.pack_batches(batches);
  return {bytes.begin(), bytes.end()};
}

LogBytes join_batches(const ParsedLog& parsed) {
  LogBytes bytes;
  for (const log::BatchView batch : parsed.get_batches())
    bytes.insert(bytes.end(), batch.get_bytes().begin(), batch.get_bytes().end());
  return bytes;
}

log::BatchHeader get_first_header(Bytes bytes) { return load_unaligned<log::BatchHeader>(bytes.data()); }

TEST(LogFile, UnpacksEveryKindOfBatchToItsBytes) {
  LogPacker packer;  // One, since it keeps its buffers.
  for (const std::uint64_t seed : {std::uint64_t{1}, std::uint64_t{2}, RandomPrimary::kFirstIpv6Seed}) {
    for (const std::size_t min_bytes : {700'000, 70'000, 300'000}) {
      const LogBytes batches = create_log(seed, min_bytes);
      const Bytes packed = packer.pack_batches(batches);
      EXPECT_LT(packed.size(), batches.size() * 9 / 10);
      const ParsedLog parsed(packed);
      EXPECT_TRUE(parsed.get_invalid_bytes().empty());
      EXPECT_TRUE(join_batches(parsed) == batches);
    }
  }
}

TEST(LogFile, StoresOnlyTheBitsThatDiffer) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 64; ++round) {
    const unsigned bit_count = 1 + round;
    const std::uint64_t mask = UINT64_MAX >> (64 - bit_count) << random() % (65 - bit_count);
    const std::uint64_t base = random();
    const LogBytes batches = build_log(
        100, 3, [&](std::size_t, std::size_t word) { return word == 2 ? base ^ (random() & mask) : 7; });
    const LogBytes packed = pack_log(batches);
    EXPECT_LT(packed.size(), 10'000 * (8 + bit_count) / 8 + 4000) << bit_count;
    EXPECT_TRUE(join_batches(ParsedLog(packed)) == batches) << bit_count;
  }
}

TEST(LogFile, KeepsWhatPackingWouldNotShorten) {
  std::mt19937_64 random(1);
  const auto draw_word = [&](std::size_t, std::size_t) { return random(); };
  const LogBytes too_many_shapes = build_log(40, 3, draw_word);
  const LogBytes random_words = build_log(3, UINT8_MAX, draw_word);
  const LogBytes one_batch = build_log(1, UINT8_MAX, [](std::size_t, std::size_t) { return 0ULL; });
  for (const LogBytes& batches : {too_many_shapes, random_words, one_batch, create_log(1, 10'000)})
    EXPECT_TRUE(pack_log(batches) == batches);
}

// The bytes of format version 5, which every later release must read.
TEST(LogFile, APackedUnitKeepsItsFormat) {
  const LogBytes batches = build_log(30, 3, [](std::uint64_t record, std::uint64_t word) {
    return word == 0 ? record << 16 : (record * 0x9E3779B97F4A7C15) >> (word == 1 ? 40 : 0);
  });
  const LogBytes packed = pack_log(batches);
  EXPECT_EQ(get_first_header(packed).size_bytes, 39'696);
  EXPECT_EQ(get_first_header(packed).checksum, 15603023196006337824U);
  EXPECT_TRUE(join_batches(ParsedLog(packed)) == batches);
}

TEST(LogFile, ATornFileEndsAfterItsLastWholeUnit) {
  const LogBytes batches = create_log(1, 700'000);
  const LogBytes packed = pack_log(batches);
  BatchIndex last_batch = 0;
  for (std::size_t offset = 0, size_bytes = 0; offset < packed.size(); offset += size_bytes) {
    const log::BatchHeader header = get_first_header(Bytes(packed).subspan(offset));
    size_bytes = header.size_bytes;
    EXPECT_EQ(header.kind == kPackedUnitKind, offset + size_bytes < packed.size());
    for (const std::size_t torn_bytes : {std::size_t{0}, std::size_t{13}, size_bytes / 2, size_bytes - 1}) {
      const ParsedLog parsed(Bytes(packed).first(offset + torn_bytes));
      EXPECT_EQ(parsed.get_invalid_bytes().size(), torn_bytes);
      const auto parsed_batches = parsed.get_batches();
      EXPECT_EQ(parsed_batches.empty() ? 0 : parsed_batches.back().get_header().position.batch, last_batch);
    }
    last_batch = header.position.batch;
  }
}

TEST(LogFile, AnEditedUnitWithAValidChecksumYieldsNoOtherBatch) {
  const LogBytes batches = create_log(1, LogPacker::kMinPackedBytes);
  const LogBytes packed = pack_log(batches);
  const log::BatchHeader header = get_first_header(packed);
  ASSERT_EQ(header.kind, kPackedUnitKind);
  std::mt19937 random(1);
  for (std::size_t round = 0; round < 600; ++round) {
    // Without the following batch, so that ASan detects a read beyond the unit.
    const std::size_t size_bytes = round % 3 != 0 ? header.size_bytes : 72 + random() % 4000 * 8;
    LogBytes unit(packed.begin(), packed.begin() + static_cast<std::ptrdiff_t>(size_bytes));
    unit[sizeof header + random() % (round % 2 == 0 ? 16 : size_bytes - sizeof header)] ^= 1U << random() % 8;
    log::finish_batch(header, unit);
    const LogBytes parsed_bytes = join_batches(ParsedLog(unit));
    ASSERT_LT(parsed_bytes.size(), batches.size());
    ASSERT_TRUE(std::equal(parsed_bytes.begin(), parsed_bytes.end(), batches.begin())) << round;
  }
}

class PackedLogTest : public testing::Test {
 protected:
  // Appends about size_bytes of batches in one write, and returns their size.
  std::size_t append_batches(std::size_t size_bytes) {
    const LogBytes bytes = run_primary(primary_, size_bytes);
    store_.append_log(kTestLogId, bytes, primary_.log.get_last_batch());
    store_.sync_log();
    return bytes.size();
  }

  void SetUp() override { store_snapshot(store_, primary_.state, primary_.log.get_batch(1)); }

  RandomPrimary primary_{RandomPrimary::create_layout(64, nat::Filtering::kAddressDependent), 1};
  nat::NatState loaded_{primary_.state.layout, 1};
  TemporaryDirectory directory_;
  const std::filesystem::path log_path_ = directory_.get_path() / StateFile::create(2, kTestLogId, true).name;
  std::unique_ptr<FileSystem> files_ = open_directory(directory_.get_path());
  DiskStore store_{*files_};
};

TEST_F(PackedLogTest, ARestartLoadsPackedAndPlainWrites) {
  std::size_t batch_bytes = 0;
  for (const std::size_t size_bytes : {1000, 400'000, 1000, 100'000})
    batch_bytes += append_batches(size_bytes);
  EXPECT_LT(file_size(log_path_), batch_bytes * 9 / 10);
  const LoadResult result = load_state(*files_, loaded_);
  EXPECT_EQ(result.end.position, primary_.log.get_position());
  EXPECT_FALSE(result.may_lack_synced_batches);
  EXPECT_EQ(loaded_.compute_digest(), primary_.state.compute_digest());
  EXPECT_EQ(count_packets(loaded_), count_packets(primary_.state));
}

TEST_F(PackedLogTest, ACorruptUnitOfTheLastWriteIsNotTakenForATornOne) {
  append_batches(100'000);
  std::fstream(log_path_, std::ios::in | std::ios::out | std::ios::binary).seekp(1000) << "corrupt";
  const LoadResult result = load_state(*files_, loaded_);
  EXPECT_EQ(result.end.position.batch, 1);
  EXPECT_TRUE(result.may_lack_synced_batches);
}

}  // namespace
}  // namespace ftnat::recovery
