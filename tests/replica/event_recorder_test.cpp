#include "replica/event_recorder.h"

#include <gtest/gtest.h>

#include "base/files.h"
#include "tests/base/test_support.h"
#include "tests/recovery/sample_history.h"

namespace ftnat {
namespace {

// Begins an ordinary epoch in a branch that followed a recovery, and returns the size of its queued batch 0.
std::size_t count_recovered_allocations(bool has_winners_list) {
  constexpr Epoch kBranchId{9};
  const TemporaryDirectory directory;
  SampleHistory history;
  for (int index = 0; index < 5; ++index) history.run_batch();
  const log::BatchView batch = history.run_batch();
  log::BatchHeader header = batch.get_header();
  header.flags = log::make_batch_flags(kBranchId.get_value(), false, 0);
  std::vector<std::uint8_t> bytes(batch.get_bytes().begin(), batch.get_bytes().end());
  std::memcpy(bytes.data(), &header, sizeof header);
  {
    // A replica does not connect to its collector.
    audit::EventExporter exporter({.syslog_collectors = {"127.0.0.1:1"}},
                                  {.state_path = directory.get_path() / "state"});
    exporter.append({Epoch{8}, 1}, {});
    if (has_winners_list) exporter.append_recovered_allocations(kBranchId, std::vector<nat::NatEvent>(1));
    EXPECT_EQ(exporter.lacks_recovered_allocations(kBranchId), !has_winners_list);
    EXPECT_FALSE(exporter.lacks_recovered_allocations(Epoch{8}));
    replica::EventRecorder recorder(history.nat.get_state(), nullptr, &exporter);
    recorder.prepare_epoch(header.position.epoch, /*is_recovery=*/false, kBranchId);
    recorder.record_batch(log::BatchView(bytes.data()));
  }
  const std::string text = read_input_file(directory.get_path() / "state", 1 << 20);
  const audit::ExportState state =
      audit::decode_export_state({reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
  return std::ranges::count(state.begin()->second.queued.events, LogPosition{kBranchId, 0},
                            &audit::QueuedEvent::position);
}

TEST(EventRecorder, ASuccessorExportsTheAllocationsThatARecoverysWinnerDidNot) {
  EXPECT_GT(count_recovered_allocations(/*has_winners_list=*/false), 5U);
  EXPECT_EQ(count_recovered_allocations(/*has_winners_list=*/true), 1U);
}

}  // namespace
}  // namespace ftnat
