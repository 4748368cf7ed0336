#include "replica/event_recorder.h"

#include <gtest/gtest.h>

#include "base/files.h"
#include "tests/base/test_support.h"
#include "tests/recovery/sample_history.h"

namespace ftnat {
namespace {

constexpr WallTimeMs kRecoveryTimeMs{1'700'000'000'000};

// Begins an ordinary epoch in a new branch, whose collector has had an earlier one. Returns the count of the
// allocations that are exported again.
std::size_t count_repeated_allocations(bool has_recovery, bool has_winners_list) {
  const TemporaryDirectory directory;
  SampleHistory history;
  for (int index = 0; index < 5; ++index) history.run_batch();
  const log::BatchView batch = history.run_batch();
  log::BatchHeader header = batch.get_header();
  header.flags = log::make_batch_flags(0, false, kRecoveryTimeMs + 1000);
  std::vector<std::uint8_t> bytes(batch.get_bytes().begin(), batch.get_bytes().end());
  std::memcpy(bytes.data(), &header, sizeof header);
  {
    // A replica does not connect to its collector.
    audit::EventExporter exporter({.syslog_collectors = {"127.0.0.1:1"}},
                                  {.data_directory = directory.get_path()});
    exporter.append({Epoch{8}, 1}, {});
    if (has_winners_list)
      exporter.append_recovered_allocations(kRecoveryTimeMs, std::vector<nat::NatEvent>(1));
    replica::EventRecorder recorder(history.nat.get_state(), nullptr, &exporter);
    recorder.prepare_epoch(header.position.epoch, /*is_recovery=*/false,
                           {.recovery_time_ms = has_recovery ? kRecoveryTimeMs : 0});
    recorder.record_batch(log::BatchView(bytes.data()));
  }
  const std::string text = read_input_file(directory.get_path() / audit::kExportStateName, 1 << 20);
  return audit::decode_export_state({reinterpret_cast<const std::uint8_t*>(text.data()), text.size()})
      .buffers.unrecorded.events.size();
}

TEST(EventRecorder, ASuccessorExportsTheAllocationsThatARecoverysWinnerDidNot) {
  EXPECT_GT(count_repeated_allocations(/*has_recovery=*/true, /*has_winners_list=*/false), 5U);
  EXPECT_EQ(count_repeated_allocations(/*has_recovery=*/true, /*has_winners_list=*/true), 1U);
}

TEST(EventRecorder, TheBranchOfACleanRestartRepeatsNoAllocation) {
  EXPECT_EQ(count_repeated_allocations(/*has_recovery=*/false, /*has_winners_list=*/false), 0U);
}

}  // namespace
}  // namespace ftnat
