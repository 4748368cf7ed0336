#include "replica/event_recorder.h"

#include <gtest/gtest.h>

#include "audit/connection_lookup.h"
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

TEST(EventRecorder, ASnapshotCarriesTheConnectionRecordsThatAStopLeftUncommitted) {
  const TemporaryDirectory directory;
  nat::NatSettings settings{.inside_prefixes = {{Ipv4Address{0x64400000}, 28}},
                            .external_prefixes = {{Ipv4Address{0xC6120000}, 31}}};
  settings.log_connections = true;
  nat::StandaloneNat nat({.max_connections = 200}, settings, 1);
  audit::ConnectionStore sender_store({.directory = directory.get_path() / "a"});
  replica::EventRecorder stopped(nat.get_state(), nullptr, nullptr, 0, &sender_store);
  for (std::uint16_t port = 1; port <= 3; ++port) {
    nat.get_executor().process({{{0x64400001}, {0xC6130000}, port, 80, packet::Protocol::kUdp}}, 0, true);
    nat.seal_batch();
    stopped.hold_batch(nat.get_log().get_batch(nat.get_log().get_last_batch()));
  }
  const LogPosition position = nat.get_log().get_position();
  audit::AuditCursor restarted;
  restarted.restore_state(stopped.get_cursor().encode_state(), position);
  audit::ConnectionStore receiver_store({.directory = directory.get_path() / "b"});
  replica::EventRecorder receiver(nat.get_state(), nullptr, nullptr, 0, &receiver_store);
  receiver.skip_to(position);
  receiver.adopt_held_batches(restarted.encode_state());
  const auto list_connections = [](audit::ConnectionStore& store) {
    store.write_blocks(/*is_final=*/true);
    const auto query = audit::ConnectionQuery::parse({{"remote", ":80"}, {"at", "@0"}, {"until", "now"}});
    return audit::search_connection_files(store.get_directory(), query).at("connections");
  };
  EXPECT_EQ(list_connections(sender_store).size(), 3U);
  EXPECT_EQ(list_connections(receiver_store), list_connections(sender_store));
}

// The rows have the last policy throughout, as those of a primary are ahead of its dispatcher.
TEST(EventRecorder, ConnectionRecordsCoverOnlyWhatEachBatchsPolicyLogs) {
  const TemporaryDirectory directory;
  nat::NatSettings settings{.inside_prefixes = {{Ipv4Address{0x64400000}, 28}},
                            .external_prefixes = {{Ipv4Address{0xC6120000}, 31}}};
  nat::StandaloneNat nat({.max_connections = 200}, settings, 1);
  std::vector<WallTimeMs> start_times_ms;
  const auto get_time = [](BatchIndex batch) {
    return kRecoveryTimeMs + 100 * static_cast<std::int64_t>(batch.get_value());
  };
  for (const std::uint8_t length : {29, 28}) {
    settings.classes = {
        {.name = "logged", .subscribers = {{Ipv4Address{0x64400000}, length}}, .log_connections = true}};
    nat.reload(settings);
    start_times_ms.push_back(get_time(nat.get_log().get_last_batch()));
    for (int count = 0; count < 3; ++count) nat.reload(settings);
  }
  audit::ConnectionStore store({.directory = directory.get_path()});
  replica::EventRecorder recorder(nat.get_state(), nullptr, nullptr, 0, &store);
  for (BatchIndex index = 1; index <= nat.get_log().get_last_batch(); ++index) {
    const log::BatchView batch = nat.get_log().get_batch(index);
    log::BatchHeader header = batch.get_header();
    header.wall_time_ms = get_time(index);
    recorder.record_batch(log::BatchView(log::build_batch(header, batch.get_body()).data()));
  }
  store.write_blocks(/*is_final=*/true);
  const auto is_certain = [&](const char* subscriber, WallTimeMs start_ms) -> bool {
    const auto query = audit::ConnectionQuery::parse({{"remote", ":80"},
                                                      {"subscriber", subscriber},
                                                      {"lookback", 0U},
                                                      {"at", audit::format_wall_time(start_ms + 150)}});
    return audit::merge_connection_results({audit::search_connection_files(directory.get_path(), query)},
                                           query)
        .at("is_certain");
  };
  EXPECT_TRUE(is_certain("100.64.0.7", start_times_ms[0]));
  EXPECT_FALSE(is_certain("100.64.0.8", start_times_ms[0]));
  EXPECT_FALSE(is_certain("", start_times_ms[0]));
  EXPECT_TRUE(is_certain("100.64.0.8", start_times_ms[1]));
  EXPECT_TRUE(is_certain("", start_times_ms[1]));
}

}  // namespace
}  // namespace ftnat
