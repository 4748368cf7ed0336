#include "nat/record_index.h"

#include <gtest/gtest.h>

#include "tests/recovery/random_primary.h"

namespace ftnat::recovery {
namespace {

std::vector<const std::uint8_t*> list_side_records(log::BatchView batch, const nat::RecordIndex& index) {
  std::vector<const std::uint8_t*> records;
  index.visit_side_records(batch,
                           [&](std::uint8_t /*type*/, Bytes record) { records.push_back(record.data()); });
  return records;
}

TEST(RecordIndexTest, TheDiskCopyListsWhatAScanFinds) {
  RandomPrimary primary(RandomPrimary::create_layout(16, nat::Filtering::kEndpointIndependent), 1);
  std::vector<log::BatchView> batches;
  for (int step = 0; step < 100; ++step)
    primary.run_step([&](log::BatchView batch) { batches.push_back(batch); });
  nat::RecordIndex index;
  std::vector<std::uint8_t> output;
  // The first and the last ten are not listed.
  for (const log::BatchView batch : std::span(batches).subspan(10, batches.size() - 20))
    nat::append_disk_batch(batch, output, /*keeps_counts=*/false, &index);
  std::size_t record_count = 0;
  for (const log::BatchView batch : batches) {
    EXPECT_EQ(list_side_records(batch, index), list_side_records(batch, {}));
    record_count += list_side_records(batch, index).size();
  }
  EXPECT_GT(record_count, 100U);
}

}  // namespace
}  // namespace ftnat::recovery
