// What an EventExporter keeps through stops, upgrades, full disks and retention.
#include <fcntl.h>
#include <sys/stat.h>

#include <fstream>
#include <future>

#include "base/files.h"
#include "tests/audit/export_fixture.h"
#include "tests/base/small_disk.h"

namespace ftnat::audit {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::vector<nat::NatEvent> make_refusals(std::size_t count) {
  return {count, nat::NatEvent{.wall_time_ms = kStartMs, .kind = nat::NatEventKind::kTableFull}};
}

ExportState read_export_state(const std::filesystem::path& data_directory) {
  const std::string contents = read_input_file(data_directory / kExportStateName, SIZE_MAX);
  return decode_export_state(std::vector<std::uint8_t>(contents.begin(), contents.end()));
}

void write_export_state(const std::filesystem::path& data_directory, const ExportState& state) {
  const std::vector<std::uint8_t> bytes = encode_export_state(state);
  replace_file(data_directory / kExportStateName, std::string(bytes.begin(), bytes.end()));
}

bool wait_until_sent(EventExporter& exporter, std::uint64_t count) {
  exporter.set_primary(true);
  return wait_until([&] { return exporter.get_syslog_statistics()->sent_event_count == count; });
}

// The collector accepts no connection, so its kernel acknowledges only as much as a small buffer takes.
class ExportDelivery : public testing::Test {
 protected:
  void start_collector() {
    set_socket_option(listener_, SOL_SOCKET, SO_RCVBUF, 4096);
    listen(listener_.get(), 8);
  }

  TemporaryDirectory directory_;
  Endpoint address_ = resolve_endpoint(find_free_address()).value();
  FileDescriptor listener_ = create_bound_socket(SOCK_STREAM, address_);
  config::TelemetryConfig config_{.syslog_collectors = {to_string(address_)},
                                  .syslog_transport = config::ExportTransport::kTcp};
  ExportOptions options_{.data_directory = directory_.get_path()};
};

TEST_F(ExportDelivery, EventsInTheSendBufferStayDueAcrossAStop) {
  start_collector();
  {
    EventExporter exporter(config_, options_);
    exporter.set_primary(true);
    exporter.append({1, 1}, make_refusals(160));
    ASSERT_EQ(exporter.get_syslog_statistics()->sent_event_count, 0U);
  }
  listener_ = {};
  listener_ = create_bound_socket(SOCK_STREAM, address_);
  listen(listener_.get(), 8);
  EventExporter exporter(config_, options_);
  exporter.append({1, 1}, {});  // The log on disk has no refusals.
  EXPECT_TRUE(wait_until_sent(exporter, 160));
}

TEST_F(ExportDelivery, AStopSavesEveryRefusalAndTheAllocationsOfARecovery) {
  {
    EventExporter exporter(config_, options_);
    for (BatchIndex batch = 1; batch <= 3; ++batch) exporter.append({1, batch}, make_refusals(150'000));
    exporter.append({1, 4}, make_allocations(5));
    exporter.append_recovered_allocations(kStartMs, make_allocations(1));
  }
  const ExportState state = read_export_state(directory_.get_path());
  EXPECT_EQ(state.buffers.refusals.events.size(), 450'000U);
  EXPECT_EQ(state.buffers.unrecorded.events.size(), 1U);
  EXPECT_FALSE(EventExporter(config_, options_).lacks_recovered_allocations(kStartMs));
}

TEST_F(ExportDelivery, ANodeCopiesTheCursorAndTheEventsThatNoTrailHas) {
  EventExporter peer(config_);
  peer.append({1, 1}, make_refusals(3));
  peer.append_recovered_allocations(kStartMs, make_allocations(2));
  EventExporter exporter(config_, {.peers = {1}, .open_channel = [&](NodeIndex, const std::stop_token&) {
                                     return std::make_unique<DirectoryChannel>(
                                         std::bind_front(&EventExporter::serve_peer, &peer));
                                   }});
  ASSERT_TRUE(wait_until([&] { return exporter.has_unsettled_events(); }));
  exporter.append({1, 1}, {});  // As the backfill would.
  start_collector();
  EXPECT_TRUE(wait_until_sent(exporter, 5));
}

TEST_F(ExportDelivery, AReplicaReadsThePrimarysReplyAndSendsTheConnectionRecordsThatItLacks) {
  ConnectionStore primary_store({.directory = directory_.get_path() / "a"});
  EventExporter primary(config_, {.connection_store = &primary_store});
  primary.append({1, 1}, make_refusals(3));
  primary.set_primary(true);
  ConnectionStore store({.directory = directory_.get_path() / "b"});
  store.add_batch({.position = {1, 1}, .wall_time_ms = kStartMs},
                  std::vector(2, nat::ConnectionEvent{.wall_time_ms = kStartMs}));
  store.write_blocks();
  const auto open_channel = [&](NodeIndex, const std::stop_token&) {
    return std::make_unique<DirectoryChannel>(std::bind_front(&EventExporter::serve_peer, &primary));
  };
  EventExporter replica(config_, {.peers = {0}, .open_channel = open_channel, .connection_store = &store});
  start_collector();
  EXPECT_TRUE(wait_until([&] { return replica.get_syslog_statistics()->sent_event_count == 2; }));
}

TEST_F(ExportDelivery, TheOldestRefusalsBeyondTheCapacityAreCounted) {
  EventExporter exporter(config_, {.capacity = 10});
  for (BatchIndex batch = 1; batch <= 5; ++batch) exporter.append({1, batch}, make_refusals(4));
  EXPECT_EQ(exporter.get_syslog_statistics()->dropped_event_count, 12U);
  start_collector();
  EXPECT_TRUE(wait_until_sent(exporter, 8));
}

TEST_F(ExportDelivery, ADamagedStateFileDoesNotPreventTheExport) {
  std::ofstream(directory_.get_path() / kExportStateName) << "neither a checksum nor CBOR";
  start_collector();
  EventExporter exporter(config_, options_);
  exporter.append({1, 1}, make_allocations(2));
  EXPECT_TRUE(wait_until_sent(exporter, 2));
}

TEST_F(ExportDelivery, AMigrationInMemoryWritesNoFile) {
  EventExporter exporter(config_, options_);
  for (const bool is_disk_writable : {false, true}) {
    exporter.repeat_migrated_events(kStartMs, is_disk_writable);
    EXPECT_EQ(std::filesystem::exists(directory_.get_path() / "export-state.migrated"), is_disk_writable);
  }
}

TEST_F(ExportDelivery, AnUnwritableDiskDoesNotPreventAMigration) {
  options_.data_directory = directory_.get_path() / "missing";
  EXPECT_NO_THROW(EventExporter(config_, options_).repeat_migrated_events(kStartMs));
}

// The classes of release 0.4.0 wrote the fixture. Of the blocks, which are named by their first ports, its
// state file has 1024 (settled for syslog only), 2048 and a recovery's list, and its reserve 3072 and 4096.
TEST_F(ExportDelivery, TheMigrationOfVersion1KeepsEachCollectorsDueEvents) {
  std::filesystem::copy(FTNAT_FIXTURES "/export_state1", directory_.get_path());
  {
    // A replica does not connect to its collectors.
    const EventExporter exporter(
        {.ipfix_collectors = {"127.0.0.1:4739"}, .syslog_collectors = {"127.0.0.1:6514"}}, options_);
    EXPECT_EQ(exporter.get_ipfix_statistics()->dropped_event_count, 5U);
    EXPECT_EQ(exporter.get_syslog_statistics()->dropped_event_count, 7U);
    EXPECT_FALSE(exporter.lacks_recovered_allocations(kStartMs + 5000));
  }
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory_.get_path()), {}), 1);
  const ExportState migrated = read_export_state(directory_.get_path());
  for (const std::string name : {"syslog 127.0.0.1:6514", "IPFIX 127.0.0.1:4739"}) {
    const UdpSyslogCollector collector;
    const config::TelemetryConfig config = collector.get_config();
    write_export_state(
        directory_.get_path(),
        {{{"syslog " + config.syslog_collectors[0], migrated.cursors.at(name)}}, migrated.buffers});
    EventExporter exporter(config, options_);
    exporter.set_primary(true);
    const auto has_block = [](const char* kind, int port) {
      return testing::ContainsRegex(fmt::format("BLOCK_{} .* first_port={} ", kind, port));
    };
    if (name.starts_with("IPFIX")) {
      EXPECT_THAT(collector.receive_messages(1), ElementsAre(has_block("ALLOCATED", 1024)));
    }
    EXPECT_THAT(collector.receive_messages(6),
                ElementsAre(has_block("ALLOCATED", 2048), has_block("RELEASED", 1024), HasSubstr("limit=900"),
                            has_block("ALLOCATED", 2048), has_block("ALLOCATED", 3072),
                            has_block("ALLOCATED", 4096)));
  }
}

// A node whose trail and exporter are connected as in the program. The trail has no threads.
class ExportFromTrail : public AuditTest {
 protected:
  struct Node {
    Node(const config::TelemetryConfig& config, const ExportOptions& options)
        : exporter(config, options), trail([&] {
            AuditOptions trail_options{
                .directory = options.data_directory / get_trail_directory_name(config.is_audit_enabled),
                .retention_ms = 150'000,
                .has_threads = false};
            exporter.attach_trail(trail_options);
            return trail_options;
          }()) {}
    ~Node() { trail.finish(); }

    EventExporter exporter;
    AuditTrail trail;
  };

  // The wall clock is far ahead, so the group clock alone decides what has expired.
  Node& start_node(std::size_t first, std::size_t last) {
    Node& node = node_.emplace(config_, options_);
    node.trail.skip_to(log_[first - 1].header.position);
    node.trail.set_group(group_, false);
    for (std::size_t index = first; index <= last; ++index) {
      node.exporter.append(log_[index].header.position, log_[index].events);
      node.trail.append(log_[index].header, log_[index].events);
      if (index % 50 == 0) node.trail.write_queue();
    }
    node.trail.write_queue();
    return node;
  }
  // Starts a process that has none of the events in memory.
  Node& restart_node() {
    add_batch();
    Node& node = start_node(log_.size() - 1, log_.size() - 1);
    node.trail.run_maintenance_pass();
    return node;
  }
  void add_allocations(std::size_t batch_count) {
    for (std::size_t count = 0; count < batch_count; ++count)
      add_batch({{log_.size() % kBlockCount, log_.size()}});
  }
  [[nodiscard]] std::size_t count_logged_events() const {
    std::size_t count = 0;
    for (const Batch& batch : log_) count += batch.events.size();
    return count;
  }
  [[nodiscard]] std::size_t count_spooled_records() const {
    std::size_t count = 0;
    for (const AuditFile& file :
         read_audit_directory(directory_.get_path() / kSpoolDirectoryName, kAllAddresses))
      count += file.records.size();
    return count;
  }
  void settle_all_batches() {
    node_.reset();
    ExportState state = read_export_state(directory_.get_path());
    state.cursors.begin()->second.settled.add_range({1, 1, BatchIndex{log_.size() - 1}});
    write_export_state(directory_.get_path(), state);
  }

  UdpSyslogCollector collector_;
  config::TelemetryConfig config_ = collector_.get_config();
  ExportOptions options_{.data_directory = directory_.get_path()};
  std::optional<Node> node_;
};

TEST_F(ExportFromTrail, AMigrationFromAReleaseWithoutAStateMakesTheLastHourDueAgain) {
  add_allocations(10);
  group_time_ms_ += 3'600'000;
  add_allocations(20);
  record_batches(std::string(kAuditDirectoryName), 1, 10);
  record_batches(std::string(kAuditDirectoryName), 11, 30);
  EventExporter(config_, options_).repeat_migrated_events(kStartMs + kDayMs);
  EventExporter exporter(config_, options_);
  exporter.report_files(AuditStore(directory_.get_path() / kAuditDirectoryName).list_groups(), true);
  EXPECT_TRUE(wait_until_sent(exporter, 20));
}

TEST_F(ExportFromTrail, WhatRetentionRemovesIsCounted) {
  add_allocations(400);
  start_node(1, 400);
  EventExporter& exporter = restart_node().exporter;
  node_->trail.run_maintenance_pass();
  const std::uint64_t dropped_count = exporter.get_syslog_statistics()->dropped_event_count;
  EXPECT_GT(dropped_count, 0U);
  EXPECT_TRUE(wait_until_sent(exporter, count_logged_events() - dropped_count));
}

TEST_F(ExportFromTrail, TheSpoolKeepsARecordUntilItIsSettled) {
  config_.is_audit_enabled = false;
  add_allocations(3000);
  start_node(1, 3000);
  EXPECT_TRUE(wait_until_sent(restart_node().exporter, count_logged_events()));
  EXPECT_EQ(count_spooled_records(), count_logged_events());
  EXPECT_FALSE(std::filesystem::exists(directory_.get_path() / kAuditDirectoryName));
  settle_all_batches();
  EXPECT_EQ(restart_node().exporter.get_syslog_statistics()->dropped_event_count, 0U);
  EXPECT_LT(count_spooled_records(), count_logged_events() / 3);
}

TEST_F(ExportFromTrail, AllOfASpoolIsDueIfTheCursorsWereNeverSaved) {
  config_.is_audit_enabled = false;
  add_allocations(100);
  start_node(1, 100);
  node_.reset();
  ASSERT_TRUE(std::filesystem::remove(directory_.get_path() / kExportStateName));
  restart_node();
  node_.reset();
  EXPECT_EQ(read_export_state(directory_.get_path()).cursors.begin()->second.first, log_[1].header.position);
}

TEST_F(ExportFromTrail, ACrashBeforeTheFirstPositionIsSavedOmitsNoEvent) {
  for (const bool is_audit_enabled : {true, false}) {
    config_.is_audit_enabled = is_audit_enabled;
    options_.data_directory = directory_.get_path() / (is_audit_enabled ? "trail" : "spool");
    std::filesystem::create_directory(options_.data_directory);
    { const EventExporter exporter(config_, options_); }
    const ExportState state_before_first_batch = read_export_state(options_.data_directory);
    clock_offset_ms_ = get_wall_time_ms() - kStartMs;
    const std::size_t first = log_.size();
    add_allocations(100);
    start_node(first, first + 99);
    node_.reset();
    write_export_state(options_.data_directory, state_before_first_batch);
    // This process ends before it has listed the trail.
    add_batch();
    start_node(first + 100, first + 100);
    restart_node();
    node_.reset();
    const ExportState state = read_export_state(options_.data_directory);
    EXPECT_EQ(state.cursors.begin()->second.first, log_[first].header.position);
    EXPECT_THAT(state.configured_ms, testing::IsEmpty());
  }
}

TEST_F(ExportFromTrail, AFullSpoolDropsAndCountsTheOldestEvents) {
  config_.is_audit_enabled = false;
  options_.capacity = 4000;
  add_allocations(3000);
  start_node(1, 3000);
  EventExporter& exporter = restart_node().exporter;
  node_->trail.run_maintenance_pass();
  const std::uint64_t dropped_count = exporter.get_syslog_statistics()->dropped_event_count;
  EXPECT_GE(dropped_count, count_logged_events() - options_.capacity);
  EXPECT_LT(dropped_count, count_logged_events() - options_.capacity / 2);
  EXPECT_TRUE(wait_until_sent(exporter, count_logged_events() - dropped_count));
}

TEST_F(ExportFromTrail, AChangeOfTheAuditKeyLosesNoDueEvent) {
  for (const bool is_audit_enabled : {true, false, true}) {
    config_.is_audit_enabled = is_audit_enabled;
    add_allocations(10);
    start_node(log_.size() - 10, log_.size() - 1);
  }
  EXPECT_TRUE(wait_until_sent(restart_node().exporter, 30));
  // The spool stays until a baseline has its holdings.
  add_allocations(400);
  start_node(log_.size() - 400, log_.size() - 1);
  settle_all_batches();
  restart_node().trail.run_maintenance_pass();
  EXPECT_FALSE(std::filesystem::exists(directory_.get_path() / kSpoolDirectoryName));
}

// Each period has its own value of `audit`, and the last one is that of the new group.
struct AuditChangeCase {
  std::vector<bool> audit_values;
  std::size_t period_batch_count;  // Retention folds the long periods.
};

class AuditChange : public ExportFromTrail, public testing::WithParamInterface<AuditChangeCase> {
 protected:
  void run_period(bool is_audit_enabled, std::size_t period_index) {
    config_.is_audit_enabled = is_audit_enabled;
    const std::size_t first = log_.size();
    // One holding outlasts the group, and one ends in the next period.
    add_batch(
        {{period_index, 100 + period_index}, {10 + period_index, 200}, {9 + period_index, kNoSubscriber}});
    while (log_.size() < first + GetParam().period_batch_count)
      add_batch({{20 + log_.size() % 10, log_.size()}});
    start_node(first, log_.size() - 1);
    settle_all_batches();
    restart_node().trail.run_maintenance_pass();
    settle_all_batches();
  }
};

TEST_P(AuditChange, ANewGroupEndsExactlyTheHoldingsInForce) {
  const std::vector<bool>& audit_values = GetParam().audit_values;
  for (std::size_t index = 0; index + 1 < audit_values.size(); ++index)
    run_period(audit_values[index], index);
  std::vector<std::string> expected_messages;
  for (std::uint32_t block = 0; block < kBlockCount; ++block) {
    const Endpoint endpoint = get_block_endpoint(block);
    if (log_.back().holders[block] == kNoSubscriber) continue;
    expected_messages.push_back(
        fmt::format("BLOCK_RELEASED - subscriber={} external_address={} first_port={} last_port={}",
                    to_string(Ipv4Address{log_.back().holders[block]}), to_string(endpoint.address),
                    endpoint.port, endpoint.port + 63));
  }
  bootstrap_group();
  config_.is_audit_enabled = audit_values.back();
  epoch_ = 2;
  EventExporter& exporter = restart_node().exporter;
  ASSERT_TRUE(wait_until_sent(exporter, expected_messages.size()));
  EXPECT_THAT(collector_.receive_messages(expected_messages.size()),
              testing::UnorderedElementsAreArray(expected_messages));
}

INSTANTIATE_TEST_SUITE_P(
    ExportFromTrail, AuditChange,
    testing::Values(AuditChangeCase{{true, false}, 20}, AuditChangeCase{{false, true}, 20},
                    AuditChangeCase{{true, false, false}, 20}, AuditChangeCase{{false, true, true}, 20},
                    AuditChangeCase{{true, false, false}, 1500}, AuditChangeCase{{false, true, true}, 1500},
                    AuditChangeCase{{true, false, true, false, false}, 1500},
                    AuditChangeCase{{false, true, false, true, true}, 1500}));

TEST_F(ExportFromTrail, AGroupEndsOnlyOnceAlthoughTheSpoolOfItsLastPartExpires) {
  add_allocations(10);
  start_node(1, 10);
  config_.is_audit_enabled = false;
  add_batch({{1, kNoSubscriber}});
  start_node(11, 11);
  settle_all_batches();
  bootstrap_group();
  epoch_ = 2;
  ASSERT_TRUE(wait_until_sent(restart_node().exporter, 9));
  node_.reset();
  std::filesystem::remove_all(list_group_directories(directory_.get_path() / kSpoolDirectoryName).at(1));
  ExportState state = read_export_state(directory_.get_path());
  state.cursors.begin()->second.settled |= std::exchange(state.buffers.unrecorded, {}).batches;
  state.cursors.begin()->second.settled.add_range({2, 1, 10});
  write_export_state(directory_.get_path(), state);
  EXPECT_FALSE(restart_node().exporter.has_unsettled_events());
}

// Its baselines would replace the records of a node that keeps them.
TEST_F(ExportFromTrail, ASpoolSuppliesNoRecordToAnAuditTrail) {
  config_.is_audit_enabled = false;
  add_allocations(10);
  AuditTrail& spool = start_node(1, 10).trail;
  for (const std::uint8_t tag : {kAuditChannelTag, kSpoolChannelTag}) {
    AuditStore store(make_options("peer").directory);
    store.select_group(group_, false, kStartMs);
    const auto open_channel = [&] {
      return std::make_unique<DirectoryChannel>(std::bind_front(&AuditTrail::serve_backfill, &spool));
    };
    EXPECT_EQ(copy_current_group(store, {.open_channel = open_channel,
                                         .group_id = group_.id,
                                         .limit = log_.back().header.position,
                                         .channel_tag = tag}),
              tag == kSpoolChannelTag ? 1U : 0U);
  }
}

TEST_F(ExportFromTrail, WithoutATrailStopsOnAFullDiskKeepTheDueEvents) {
  if (!test::can_mount_small_disk()) GTEST_SKIP() << "the thread of TSan prevents unshare()";
  config_.is_audit_enabled = false;
  add_allocations(400);
  const auto run_on_full_disk = [&] {
    const std::filesystem::path disk = options_.data_directory = directory_.get_path() / "disk";
    test::mount_small_disk(disk);
    start_node(1, 100).trail.run_maintenance_pass();
    node_.reset();
    std::ofstream(disk / "filler") << std::string(40U << 20, 'x');
    for (std::size_t first = 101; first <= 400; first += 100) start_node(first, first + 99);
    node_.reset();
    std::filesystem::remove(disk / "filler");
    std::filesystem::copy(disk, directory_.get_path(), std::filesystem::copy_options::recursive);
    std::_Exit(0);
  };
  ASSERT_EXIT(run_on_full_disk(), testing::ExitedWithCode(0), "");
  EXPECT_TRUE(wait_until_sent(restart_node().exporter, count_logged_events()));
}

TEST(ExportBacklog, ExpectedFailureAHangingReadDelaysTheEventsInMemory) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "hanging.audit";
  ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);
  ExportSource source;
  source.set_trail_files(std::array{AuditFile{.path = path, .spans = {{.last = {1, 1}}}}});
  source.append_batch({1, 2}, make_allocations(1));
  ExportCursor cursor;
  cursor.merge_progress({.first = {}});
  auto count = std::async(std::launch::async, [&] { return count_due_events(source, cursor); });
  EXPECT_EQ(count.wait_for(std::chrono::milliseconds(200)), std::future_status::timeout)
      << "the bug is fixed; invert this check";
  const FileDescriptor writer = open_file(path, O_RDWR);  // Ends the wait in open().
  EXPECT_EQ(count.get(), 1U);
}

}  // namespace
}  // namespace ftnat::audit
