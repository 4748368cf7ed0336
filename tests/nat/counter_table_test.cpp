#include "nat/state/counter_table.h"

#include <gtest/gtest.h>

#include <random>

#include "nat/records.h"

namespace ftnat::nat {
namespace {

constexpr std::uint32_t kRowCount = 4;

auto get_pair(const CounterRow& row) { return std::pair(row.packet_count, row.byte_count); }

// Row 0 carries by its packets, row 1 by its bytes and row 2 by both. Row 4 does not exist.
TEST(CounterTableTest, RowsAreExactAcrossCarriesSubtractionsAndCopies) {
  std::mt19937 random(1);
  CounterTable table(kRowCount, kRowCount);
  std::array<CounterRow, kRowCount + 1> expected{};
  for (int round = 0; round < 200; ++round) {
    const bool is_taken_back = round % 5 == 4;
    TrafficRecord record;
    for (std::size_t count = random() % (kMaxTrafficEntryCount + 1); count > 0; --count) {
      const std::uint32_t index = random() % expected.size();
      const std::uint16_t ip_length = index == 0 ? 20 : index == 1 ? UINT16_MAX : random() % 8192;
      record.add_entry(index, ip_length);
      expected[index].packet_count += is_taken_back ? 0 : 1;
      expected[index].byte_count += is_taken_back ? 0 : ip_length;
    }
    table.add_entries(record.get_entries());
    if (is_taken_back) table.subtract_entries(record.get_entries());
    table.request_copy(0, 1);
    const std::span<const CounterRow> copy = table.get_copy(0);
    for (std::uint32_t index = 0; index < kRowCount; ++index) {
      ASSERT_EQ(get_pair(table.load(index)), get_pair(expected[index]));
      ASSERT_EQ(get_pair(copy[index]), get_pair(expected[index]));
    }
  }
  table.restore(0, {7, 700});
  EXPECT_EQ(get_pair(table.load(0)), get_pair({7, 700}));
}

TEST(CounterTableTest, ACopyInPartsStartsAgainWithEachRequest) {
  CounterTable table(kRowCount, kRowCount);
  table.request_copy(0, 1);
  table.continue_copies_before(2, kRowCount - 1);
  for (std::uint32_t index = 0; index < kRowCount; ++index) table.restore(index, {index + 1, 100});
  table.request_copy(0, 1);
  for (std::uint32_t index = 0; index < kRowCount; ++index) {
    EXPECT_TRUE(table.has_cut_before(2));
    table.continue_copies_before(2, 1);
  }
  EXPECT_FALSE(table.has_cut_before(2));
  table.clear();
  for (std::uint32_t index = 0; index < kRowCount; ++index)
    EXPECT_EQ(get_pair(table.get_copy(0)[index]), get_pair({index + 1, 100}));
}

TEST(CounterTableTest, AReaderSeesEachRowWholeAndNeverFalling) {
  CounterTable table(kRowCount, kRowCount);
  TrafficRecord record;
  while (!record.is_full()) record.add_entry(1, UINT16_MAX);
  const std::jthread writer([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) table.add_entries(record.get_entries());
  });
  for (std::uint64_t packet_count = 0; packet_count < 2'000'000;) {
    const CounterRow row = table.load(1);
    ASSERT_GE(row.packet_count, std::exchange(packet_count, row.packet_count));
    ASSERT_EQ(row.byte_count, row.packet_count * UINT16_MAX);
  }
}

TEST(CounterParity, EachFlippedBitOfATotalStaysVisibleThroughCarries) {
  constexpr std::uint32_t kIndex = 3;
  CounterTable table(8, 8);
  std::vector<std::uint8_t> entries(1000 * kTrafficEntryBytes, 1);
  for (std::size_t offset = 0; offset < entries.size(); offset += kTrafficEntryBytes)
    std::memcpy(&entries[offset], &kIndex, sizeof kIndex);
  auto* bytes = static_cast<std::uint8_t*>(const_cast<void*>(table.locate(kIndex)));  // NOLINT(*-const-cast)
  for (unsigned bit = 0; bit < 8 * sizeof(CounterRow); ++bit) {
    table.restore(kIndex, {123'456'789'012, 98'765'432'109'876});
    table.add_entries(entries);
    ASSERT_TRUE(table.has_valid_parity(kIndex));
    ASSERT_EQ(table.load(kIndex).packet_count, 123'456'790'012U);
    bytes[bit / 8] ^= 1U << bit % 8;
    table.add_entries(entries);
    EXPECT_FALSE(table.has_valid_parity(kIndex)) << bit;
  }
}

}  // namespace
}  // namespace ftnat::nat
