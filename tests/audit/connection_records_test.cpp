// The files of connection records, their look-up and their export.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <xxhash.h>

#include <fstream>
#include <random>

#include "audit/connection_backfill.h"
#include "audit/connection_feed.h"
#include "audit/connection_lookup.h"
#include "base/errors.h"
#include "base/files.h"
#include "tests/audit/audit_fixture.h"
#include "tests/audit/export_fixture.h"
#include "tests/base/manual_clock.h"
#include "tests/base/test_support.h"

namespace ftnat::audit {
namespace {

class ConnectionRecords : public testing::Test {
 protected:
  static constexpr WallTimeMs kStartMs{1'800'000'000'000};
  static constexpr std::uint64_t kBatchIntervalMs = 100;

  ConnectionRecords() { clock_.now_ns = convert_ms_to_ns(kStartMs.get_value() + 1'000'000'000); }

  static WallTimeMs get_batch_time(std::uint64_t batch) {
    return kStartMs + WallTimeMs{static_cast<std::int64_t>(batch * kBatchIntervalMs)};
  }
  static log::BatchHeader make_header(std::uint64_t batch) {
    return {.position = {1, BatchIndex{batch}},
            .group_time_ms = GroupTimeMs{batch * kBatchIntervalMs},
            .wall_time_ms = get_batch_time(batch),
            .flags = log::make_batch_flags(0, false, kStartMs)};
  }
  // Each batch has one connection to a common server, and one of an IPv6 host to a server of its own.
  static std::vector<nat::ConnectionEvent> make_events(std::uint64_t batch) {
    const auto index = static_cast<std::uint32_t>(batch);
    const Endpoint external{{0xCB007101}, static_cast<std::uint16_t>(batch)};
    return {{get_batch_time(batch),
             {},
             {{0x64400000 + index}, 5000},
             external,
             {{0xC0000201}, 443},
             packet::Protocol::kTcp},
            {get_batch_time(batch),
             {0x2001'0DB8'0000'0101, batch},
             {{}, 6000},
             external,
             {{0xC6120000 + index}, 53},
             packet::Protocol::kUdp,
             true,
             56}};
  }
  static void record_batches(ConnectionStore& store, std::uint64_t first, std::uint64_t last) {
    for (std::uint64_t batch = first; batch <= last; ++batch) {
      store.add_batch(make_header(batch), make_events(batch));
      if (batch % 7 == 0 || batch == last) store.write_blocks();
    }
  }

  // The batches get times that are wrong by offset_ms, and a file of their own.
  static void record_skewed_file(ConnectionStore& store, std::uint64_t first, std::uint64_t last,
                                 WallTimeMs offset_ms, bool is_measured = true) {
    for (std::uint64_t batch = first; batch <= last; ++batch) {
      log::BatchHeader header = make_header(batch);
      header.wall_time_ms += offset_ms;
      if (is_measured) header.clock_error = encode_clock_error(std::max(offset_ms, -offset_ms));
      store.add_batch(header, make_events(batch));
      if (batch % 7 == 0 || batch == last) store.write_blocks(/*is_final=*/batch == last);
    }
  }
  static void damage_byte(const std::filesystem::path& path, std::uintmax_t offset) {
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    const auto byte = static_cast<char>(file.seekg(static_cast<std::streamoff>(offset)).get() ^ 1);
    file.seekp(static_cast<std::streamoff>(offset)).put(byte);
  }
  // Adds the external ports of the records that the node exports, which are their batches.
  static void export_batches(ConnectionStore& store, const ConnectionStore& primary,
                             std::multiset<std::uint16_t>& batches) {
    SharedValue<std::optional<BatchSet>> primary_batches;
    primary_batches.set(primary.list_accepted_batches());
    std::atomic<std::uint64_t> dropped_count{0};
    ExportCursor cursor;
    cursor.merge_progress({.first = {}});
    ConnectionFeed feed(store, primary_batches, cursor, dropped_count);
    ExportBatches round;
    feed.add_due_batches(&store == &primary, SIZE_MAX, round);
    for (const nat::ConnectionEvent& event : round.connections) {
      if (!event.is_ipv6()) batches.insert(event.external.port);
    }
  }

  ConnectionStoreOptions make_options(const std::string& node) const {
    return {.directory = directory_.get_path() / node, .clock = &clock_};
  }
  nlohmann::json look_up(const std::vector<std::string>& nodes, std::uint64_t first, std::uint64_t last,
                         nlohmann::json request = {{"remote", "192.0.2.1"}}) const {
    request.update(
        {{"at", format_wall_time(get_batch_time(first))}, {"until", format_wall_time(get_batch_time(last))}});
    request.emplace("lookback", 0U);
    const ConnectionQuery query = ConnectionQuery::parse(request);
    std::vector<nlohmann::json> results;
    results.reserve(nodes.size());
    for (const std::string& node : nodes)
      results.push_back(search_connection_files(directory_.get_path() / node, query));
    return merge_connection_results(results, query);
  }
  static std::pair<std::size_t, bool> summarize(const nlohmann::json& answer) {
    return {answer.at("connections").size(), answer.at("is_certain")};
  }
  std::filesystem::path get_first_path(const std::string& node) const {
    return directory_.get_path() / node / list_connection_files(directory_.get_path() / node).at(0).format();
  }

  TemporaryDirectory directory_;
  ManualClock clock_;
};

TEST_F(ConnectionRecords, TwoNodesWithGapsGiveOneCertainAnswer) {
  ConnectionStore first(make_options("a"));
  ConnectionStore second(make_options("b"));
  record_batches(first, 1, 40);
  record_batches(first, 61, 100);
  record_batches(second, 30, 59);
  EXPECT_EQ(summarize(look_up({"a"}, 2, 39)), std::pair(38UL, true));
  EXPECT_EQ(summarize(look_up({"a", "b"}, 2, 99)), std::pair(97UL, false));
  record_batches(second, 60, 60);
  EXPECT_EQ(summarize(look_up({"a", "b"}, 2, 99)), std::pair(98UL, true));
  EXPECT_EQ(summarize(look_up({"a"}, 2, 99)), std::pair(78UL, false));
  EXPECT_EQ(summarize(look_up({"a", "b"}, 99, 101)), std::pair(2UL, false));
  EXPECT_EQ(summarize(look_up({"a", "b"}, 10, 10, {{"remote", "192.0.2.1"}, {"lookback", 300U}})),
            std::pair(10UL, true));
  EXPECT_EQ(summarize(look_up({"a"}, 90, 90, {{"remote", "192.0.2.1"}, {"lookback", 300U}})),
            std::pair(70UL, false));
  EXPECT_EQ(summarize(look_up({"a", "b"}, 2, 99, {{"remote", "192.0.2.1"}, {"limit", 5U}})),
            std::pair(5UL, false));
}

TEST_F(ConnectionRecords, ALookbackIsCertainOnlyOverBatchesThatTheNodeHasSeen) {
  const nlohmann::json request = {{"remote", "192.0.2.1"}, {"lookback", 2U}};
  ConnectionStore absent(make_options("a"));
  record_batches(absent, 1, 10);
  record_batches(absent, 50, 70);
  EXPECT_EQ(summarize(look_up({"a"}, 60, 60, request)), std::pair(11UL, false));
  for (const auto& [node, first_batch] : {std::pair("b", 30U), {"c", 45U}}) {
    ConnectionStore unlogged(make_options(node));
    for (std::uint64_t batch = first_batch; batch < 50; ++batch) unlogged.skip_batch(make_header(batch));
    record_batches(unlogged, 50, 70);
    EXPECT_EQ(summarize(look_up({node}, 60, 60, request)), std::pair(11UL, first_batch < 40));
  }
}

TEST_F(ConnectionRecords, TheFilterHidesNoRecord) {
  ConnectionStore store(make_options("a"));
  record_batches(store, 1, 300);
  for (std::uint32_t batch = 2; batch < 300; ++batch) {
    const nlohmann::json answer = look_up({"a"}, 2, 299,
                                          {{"remote", to_string(Ipv4Address{0xC6120000 + batch})},
                                           {"external", "203.0.113.1"},
                                           {"subscriber", "2001:db8:0:100::/56"}});
    ASSERT_EQ(summarize(answer), std::pair(1UL, true));
    EXPECT_EQ(answer["connections"][0]["inside"], fmt::format("[2001:db8:0:101::{:x}]:6000", batch));
    EXPECT_EQ(answer["connections"][0]["subscriber"], "2001:db8:0:100::/56");
    ASSERT_EQ(
        summarize(look_up({"a"}, 2, 299,
                          {{"remote", ":443"}, {"subscriber", to_string(Ipv4Address{0x64400000 + batch})}})),
        std::pair(1UL, true));
  }
}

TEST_F(ConnectionRecords, NoDamagedByteGivesACertainWrongAnswer) {
  ConnectionStore store(make_options("a"));
  record_batches(store, 1, 16);
  store.write_blocks(/*is_final=*/true);
  const nlohmann::json expected = look_up({"a"}, 2, 15);
  const std::filesystem::path path = get_first_path("a");
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  for (std::streamoff offset = 0; offset < static_cast<std::streamoff>(std::filesystem::file_size(path));
       ++offset) {
    const auto byte = static_cast<char>(file.seekg(offset).get());
    file.seekp(offset).put(0).flush();
    const nlohmann::json answer = look_up({"a"}, 2, 15);
    ASSERT_TRUE(answer == expected || answer["is_certain"] == false) << offset;
    file.seekp(offset).put(byte).flush();
  }
}

TEST_F(ConnectionRecords, AStartCutsATornBlockAndAddsOnlyTheMissingBatches) {
  {
    ConnectionStore crashed(make_options("a"));
    record_batches(crashed, 1, 20);
  }
  std::filesystem::resize_file(get_first_path("a"), std::filesystem::file_size(get_first_path("a")) - 1);
  ConnectionStore store(make_options("a"));
  for (std::uint64_t batch = 5; batch <= 30; ++batch) store.add_batch(make_header(batch), make_events(batch));
  store.write_blocks();
  EXPECT_EQ(store.get_statistics().written_count, 2U * (30 - 14));
  EXPECT_EQ(summarize(look_up({"a"}, 2, 29)), std::pair(28UL, true));
}

TEST_F(ConnectionRecords, TheFileOfAStartClaimsNoTimeOfTheBatchesThatItRepeats) {
  {
    ConnectionStore crashed(make_options("a"));
    record_batches(crashed, 1, 90);
  }
  ConnectionStore store(make_options("a"));
  for (std::uint64_t batch = 1; batch <= 100; ++batch)
    store.add_batch(make_header(batch),
                    batch == 91 ? std::vector<nat::ConnectionEvent>() : make_events(batch));
  store.write_blocks();
  EXPECT_EQ(summarize(look_up({"a"}, 80, 99)), std::pair(19UL, true));
  std::filesystem::remove(get_first_path("a"));
  EXPECT_EQ(summarize(look_up({"a"}, 40, 50)), std::pair(0UL, false));
  EXPECT_EQ(summarize(look_up({"a"}, 92, 95)), std::pair(4UL, true));
}

TEST_F(ConnectionRecords, SuchAFileOfReleaseZeroFiveProvesNothingBeforeItsFirstBlocksEnd) {
  ConnectionBlock block;
  block.add_batch({1, 91}, get_batch_time(1), {});
  block.add_batch({1, 92}, get_batch_time(92), make_events(92));
  std::vector<std::uint8_t> bytes;
  block.encode(bytes);
  block.header.packed_context = 0;
  const Bytes checked_bytes = get_object_bytes(block.header).subspan(sizeof block.header.checksum);
  block.header.checksum = XXH3_64bits(checked_bytes.data(), checked_bytes.size());
  std::memcpy(bytes.data(), &block.header, sizeof block.header);
  const std::filesystem::path directory = make_options("a").directory;
  std::filesystem::create_directory(directory);
  replace_file(directory / ConnectionFileName{get_batch_time(1), block.header.batches}.format(),
               std::string(bytes.begin(), bytes.end()));
  EXPECT_EQ(summarize(look_up({"a"}, 40, 50)), std::pair(0UL, false));
  EXPECT_EQ(summarize(look_up({"a"}, 92, 92)).first, 1U);
}

TEST_F(ConnectionRecords, APrimaryWhoseDiskHangsLeavesItsUnwrittenBatchesToTheReplicas) {
  std::function<void()> during_write = [] {};
  ConnectionStoreOptions options = make_options("a");
  options.read_disk_space = [&](const std::filesystem::path& path) {
    during_write();
    return std::filesystem::space(path);
  };
  ConnectionStore store(options);
  record_batches(store, 1, 10);
  const UdpSyslogCollector collector;
  EventExporter exporter(collector.get_config(), {.connection_store = &store});
  const Epoch branch_id{make_header(1).get_branch_id()};
  exporter.append({branch_id, 10}, {});
  const auto is_expected = [&](BatchIndex batch) {
    exporter.set_primary(true);
    std::vector<std::uint8_t> request = encode_export_state({});
    request.insert(request.begin(), kExportChannelTag);
    DirectoryChannel channel(std::bind_front(&EventExporter::serve_peer, &exporter));
    channel.send(request);
    return decode_export_state(channel.receive())
        .cursors.at("connection records of the primary")
        .settled.contains({branch_id, batch});
  };
  std::vector<bool> results;
  during_write = [&] {
    if (!results.empty()) return;
    results.push_back(is_expected(11));
    clock_.now_ns += ConnectionStore::kStallTimeoutNs;
    results.insert(results.end(), {is_expected(10), is_expected(11), is_expected(12)});
  };
  record_batches(store, 11, 11);
  EXPECT_THAT(results, testing::ElementsAre(true, true, false, false));
  EXPECT_TRUE(is_expected(12));
}

TEST_F(ConnectionRecords, AnUnconfirmedBatchIsListedButProvesNothing) {
  ConnectionStore store(make_options("a"));
  record_batches(store, 1, 9);
  store.add_batch(make_header(10), make_events(10), /*is_committed=*/false);
  record_batches(store, 11, 20);
  EXPECT_EQ(summarize(look_up({"a"}, 2, 19)), std::pair(18UL, false));
}

TEST_F(ConnectionRecords, AFullQueueLeavesACountedGap) {
  ConnectionStoreOptions options = make_options("a");
  options.max_queued_count = 10;
  ConnectionStore store(options);
  record_batches(store, 1, 9);
  EXPECT_EQ(store.get_statistics().dropped_count, 4U);
  EXPECT_EQ(summarize(look_up({"a"}, 2, 8)), std::pair(5UL, false));
}

TEST_F(ConnectionRecords, TheBudgetAndTheRetentionRemoveTheOldestFiles) {
  ConnectionStoreOptions options = make_options("a");
  options.max_bytes = 20'000;
  options.retention_ms = 3'600'000;
  ConnectionStore store(options);
  record_batches(store, 1, 2000);
  store.remove_old_files();
  EXPECT_THAT(store.get_statistics().size_bytes.get(),
              testing::AllOf(testing::Gt(15'000U), testing::Le(20'000U)));
  EXPECT_EQ(summarize(look_up({"a"}, 2, 100)), std::pair(0UL, false));
  EXPECT_EQ(summarize(look_up({"a"}, 1900, 1999)), std::pair(100UL, true));
  record_batches(store, 50'000, 50'000);
  EXPECT_EQ(list_connection_files(options.directory).size(), 1U);
}

TEST_F(ConnectionRecords, NoDamagedMissingOrSkewedFileGivesACertainWrongAnswer) {
  constexpr std::uint64_t kFileBatchCount = 20;
  constexpr std::uint64_t kBatchCount = 6 * kFileBatchCount;
  constexpr std::array<WallTimeMs, 6> kOffsetsMs{-400'000, -1700, -300, 250, 2500, 86'400'000};
  std::mt19937 random(1);
  std::size_t certain_count = 0;
  for (std::size_t round = 0; round < 24; ++round) {
    const std::vector<std::string> nodes = {fmt::format("a{}", round), fmt::format("b{}", round)};
    const std::uint64_t skewed_file = random() % 6;
    for (const std::string& node : nodes) {
      ConnectionStore store(make_options(node));
      for (std::uint64_t first = 1; first < kBatchCount; first += kFileBatchCount)
        record_skewed_file(
            store, first, first + kFileBatchCount - 1,
            first / kFileBatchCount == skewed_file ? kOffsetsMs[round % kOffsetsMs.size()] : 0);
      const std::vector<ConnectionFileName> names = list_connection_files(store.get_directory());
      const std::filesystem::path path = store.get_directory() / names[random() % names.size()].format();
      if (random() % 2 == 0) {
        damage_byte(path, random() % std::filesystem::file_size(path));
      } else {
        std::filesystem::remove(path);
      }
    }
    for (std::uint64_t first = 1; first + 3 < kBatchCount; ++first) {
      const nlohmann::json answer = look_up(nodes, first, first + 3);
      if (answer["is_certain"] == false) continue;
      ++certain_count;
      std::set<std::string> endpoints;
      for (const nlohmann::json& connection : answer["connections"])
        endpoints.insert(connection["external"].get<std::string>());
      std::set<std::string> expected;
      for (std::uint64_t batch = first; batch <= first + 3; ++batch)
        expected.insert(fmt::format("203.0.113.1:{}", batch));
      ASSERT_EQ(endpoints, expected) << "round " << round;
    }
  }
  EXPECT_GT(certain_count, 500U);
}

TEST_F(ConnectionRecords, AnUncertainAnswerListsTheConnectionsOfAWrongClock) {
  ConnectionStore store(make_options("a"));
  record_skewed_file(store, 1, 10, 0);
  record_skewed_file(store, 11, 20, -400'000);
  record_skewed_file(store, 21, 30, 0);
  const nlohmann::json answer =
      look_up({"a"}, 15, 15, {{"remote", "192.0.2.1"}, {"external", "203.0.113.1:15"}});
  EXPECT_EQ(summarize(answer), std::pair(1UL, false));
  EXPECT_THAT(answer["warnings"].dump(), testing::HasSubstr("clocks disagreed"));
}

TEST_F(ConnectionRecords, AStepOfTheOnlyClockLeavesBothSidesUncertain) {
  ConnectionStore store(make_options("a"));
  record_skewed_file(store, 1, 100, 0, /*is_measured=*/false);
  EXPECT_EQ(summarize(look_up({"a"}, 50, 50)), std::pair(1UL, true));
  record_skewed_file(store, 101, 200, 3000, /*is_measured=*/false);
  for (const std::uint64_t batch : {50, 110, 150})
    EXPECT_EQ(look_up({"a"}, batch, batch)["is_certain"], false) << batch;
}

TEST_F(ConnectionRecords, AWrongClockExpiresNoFile) {
  constexpr WallTimeMs kYearMs{365 * std::int64_t{86'400'000}};
  clock_.now_ns += convert_ms_to_ns(kYearMs.get_value());
  ConnectionStoreOptions options = make_options("a");
  options.retention_ms = 3'600'000;
  ConnectionStore store(options);
  record_skewed_file(store, 1, 10, 0);
  record_skewed_file(store, 11, 20, -kYearMs);
  record_skewed_file(store, 21, 30, 0);
  record_skewed_file(store, 31, 40, kYearMs, /*is_measured=*/false);
  store.remove_old_files();
  EXPECT_EQ(list_connection_files(options.directory).size(), 4U);
  record_batches(store, 50'000, 50'000);
  EXPECT_EQ(list_connection_files(options.directory).size(), 2U);
  EXPECT_EQ(store.get_statistics().removed_early_count, 0U);
}

TEST_F(ConnectionRecords, AnIpv6AddressSelectsItsWholeSubscriber) {
  ConnectionStore store(make_options("a"));
  record_batches(store, 1, 10);
  for (const auto& [subscriber, count] : {std::pair("2001:db8:0:1ff::9", 8UL), {"2001:db8:0:200::9", 0UL}})
    EXPECT_EQ(summarize(look_up({"a"}, 2, 9, {{"remote", ":53"}, {"subscriber", subscriber}})),
              std::pair(count, true));
}

TEST_F(ConnectionRecords, AProtocolWithoutPortsIsRefusedWithOne) {
  EXPECT_THROW(look_up({}, 1, 1, {{"remote", "192.0.2.1:500"}, {"protocol", "esp"}}), InputError);
  EXPECT_THROW(
      look_up({}, 1, 1, {{"remote", "192.0.2.1"}, {"external", "203.0.113.1:500"}, {"protocol", "gre"}}),
      InputError);
}

TEST_F(ConnectionRecords, AnAnswerIsCertainOnlyForSubscribersThatWereLogged) {
  nat::NatSettings settings{.inside_prefixes = {{{0x64400000}, 16}}};
  settings.nat64.inside_prefixes = {{{0x2001'0DB8'0000'0000}, 32}};
  settings.classes = {{.subscribers = {{{0x64400000}, 24}},
                       .ipv6_subscribers = {{{0x2001'0DB8'0000'0000}, 48}},
                       .log_connections = true},
                      {.subscribers = {{{0x644000F0}, 28}}}};
  ConnectionStore store(make_options("a"));
  store.set_unlogged_ranges(list_unlogged_ranges(settings));
  record_skewed_file(store, 1, 20, 0);
  record_batches(store, 21, 40);
  settings.log_connections = settings.classes[1].log_connections = true;
  store.set_unlogged_ranges(list_unlogged_ranges(settings));
  record_batches(store, 41, 60);
  for (const auto& [subscriber, is_logged] : {std::pair("100.64.0.239", true),
                                              {"100.64.0.240", false},
                                              {"100.64.1.0", false},
                                              {"2001:db8:0:ffff::1", true},
                                              {"2001:db8:1::1", false},
                                              {"2001:db8::/47", false},
                                              {"", false}}) {
    const nlohmann::json request = {{"remote", "192.0.2.99"}, {"subscriber", subscriber}};
    for (const std::uint64_t first : {2, 35})
      EXPECT_EQ(summarize(look_up({"a"}, first, 59, request)), std::pair(0UL, is_logged)) << subscriber;
    EXPECT_EQ(summarize(look_up({"a"}, 42, 59, request)), std::pair(0UL, true)) << subscriber;
  }
}

TEST_F(ConnectionRecords, AReplicaExportsWhatThePrimaryCannotRead) {
  for (const int fault : {0, 1, 2}) {
    ConnectionStore primary(make_options(fmt::format("a{}", fault)));
    ConnectionStore replica(make_options(fmt::format("b{}", fault)));
    for (ConnectionStore* store : {&primary, &replica}) {
      record_skewed_file(*store, 1, 20, 0);
      record_batches(*store, 21, 30);
    }
    const std::filesystem::path path = get_first_path(fmt::format("a{}", fault));
    if (fault == 0) {
      std::filesystem::remove(path);
      std::filesystem::create_directory(path);  // Unreadable for root too.
    } else {
      damage_byte(path, fault == 1 ? 0 : std::filesystem::file_size(path) - 1);
    }
    std::multiset<std::uint16_t> batches;
    export_batches(primary, primary, batches);
    EXPECT_EQ(batches.size(), fault == 2 ? 24U : 10U);
    export_batches(replica, primary, batches);
    EXPECT_EQ(batches.size(), 30U);
    EXPECT_EQ(std::set(batches.begin(), batches.end()).size(), 30U);
    EXPECT_EQ(primary.get_statistics().read_error_count, 1U);
  }
}

TEST_F(ConnectionRecords, TheExportDistinguishesTwoFilesWithOneFirstBatch) {
  ConnectionStore store(make_options("a"));
  ConnectionStore other(make_options("b"));
  record_skewed_file(other, 1, 70, -WallTimeMs{1},
                     /*is_measured=*/false);  // The store prefers the later file.
  for (const auto& [first, last] : {std::pair(1, 2), {3, 4}, {5, 17}}) record_batches(store, first, last);
  store.write_blocks(/*is_final=*/true);
  std::filesystem::copy(other.get_directory(), store.get_directory());
  store.report_added_file(1);
  store.write_blocks();
  std::multiset<std::uint16_t> batches;
  export_batches(store, store, batches);
  EXPECT_EQ(batches.size(), 70);
  EXPECT_EQ(store.get_statistics().read_error_count, 0);
}

TEST_F(ConnectionRecords, AnUnreadableOpenFileStopsNoLaterRecord) {
  {
    ConnectionStore crashed(make_options("a"));
    record_batches(crashed, 1, 20);
  }
  const std::filesystem::path path = get_first_path("a");
  std::filesystem::rename(path, directory_.get_path() / "saved");
  std::filesystem::create_directory(path);
  ConnectionStore store(make_options("a"));
  record_batches(store, 21, 30);
  EXPECT_EQ(summarize(look_up({"a"}, 22, 29)), std::pair(8UL, true));
  EXPECT_GT(store.get_statistics().read_error_count, 0U);
  EXPECT_EQ(store.list_accepted_batches().list_ranges().at(0).first, 21U);
  std::filesystem::remove(path);
  std::filesystem::rename(directory_.get_path() / "saved", path);
  clock_.now_ns += 60 * kSecondNs;
  store.write_blocks();
  EXPECT_EQ(store.list_written_batches().list_ranges().at(0).first, 1U);
}

TEST_F(ConnectionRecords, OtherFilesTakeTheRecordsSpaceOnlyGraduallyAndIfThatRestoresATenth) {
  constexpr std::uintmax_t kCapacityBytes = 640'000;
  std::uintmax_t other_bytes = 0;
  const ConnectionStatistics* statistics = nullptr;
  ConnectionStoreOptions options = make_options("a");
  options.read_disk_space = [&](const std::filesystem::path&) {
    return std::filesystem::space_info{
        .capacity = kCapacityBytes, .available = kCapacityBytes - other_bytes - statistics->size_bytes.get()};
  };
  ConnectionStore store(options);
  statistics = &store.get_statistics();
  for (std::uint64_t first = 1; first < 400; first += 20) record_skewed_file(store, first, first + 19, 0);
  const std::uint64_t size_bytes = statistics->size_bytes.get();
  const auto wait_for_minutes = [&](int count) {
    for (; count > 0; --count, clock_.now_ns += 60 * kSecondNs) store.remove_old_files();
  };
  other_bytes = kCapacityBytes - size_bytes;
  wait_for_minutes(100);
  EXPECT_EQ(statistics->removed_early_count, 0U);
  other_bytes = kCapacityBytes * 9 / 10 - size_bytes / 2;
  wait_for_minutes(1);
  EXPECT_GT(statistics->size_bytes.get(), size_bytes * 9 / 10);
  wait_for_minutes(64);
  EXPECT_THAT(statistics->size_bytes.get(),
              testing::AllOf(testing::Gt(size_bytes * 4 / 10), testing::Le(size_bytes / 2)));
  EXPECT_EQ(statistics->removed_early_count, 40 * (20 - list_connection_files(options.directory).size()));
  record_batches(store, 401, 800);
  EXPECT_EQ(statistics->dropped_count, 0U);
  EXPECT_LT(statistics->size_bytes.get(), size_bytes * 6 / 10);
}

TEST_F(ConnectionRecords, TheTimeoutOfASearchGrowsWithItsPeriod) {
  const auto get_timeout_ns = [](const char* start_time) {
    return ConnectionQuery::parse({{"remote", ":443"}, {"at", start_time}, {"until", "2027-07-01T00:00:00Z"}})
        .get_search_timeout_ns();
  };
  EXPECT_EQ(get_timeout_ns("2027-06-30T23:00:00Z"), 0);
  EXPECT_EQ(get_timeout_ns("2027-01-02T00:00:00Z"), 1800 * kSecondNs);
  EXPECT_EQ(get_timeout_ns("1990-01-01T00:00:00Z"), 86'400 * kSecondNs);
}

TEST_F(ConnectionRecords, TheLastFileIsFinishedOnceNoClassIsLogged) {
  ConnectionStore store(make_options("a"));
  record_batches(store, 1, 10);
  for (std::uint64_t batch = 11; batch < 30; ++batch) store.skip_batch(make_header(batch));
  store.write_blocks();
  EXPECT_EQ(get_first_path("a").extension(), ".records");
}

TEST_F(ConnectionRecords, AReplicaExportsOnlyWhatThePrimaryLacks) {
  ConnectionStore primary(make_options("a"));
  ConnectionStore replica(make_options("b"));
  record_batches(primary, 1, 40);
  record_batches(primary, 61, 100);
  record_batches(replica, 1, 100);
  SharedValue<std::optional<BatchSet>> primary_batches;
  std::atomic<std::uint64_t> dropped_count{0};
  std::vector<nat::ConnectionEvent> exported;
  const auto export_records = [&](ConnectionStore& store, bool is_primary) {
    ExportCursor cursor;
    cursor.merge_progress({.first = {Epoch{make_header(1).get_branch_id()}, 11}});
    ConnectionFeed feed(store, primary_batches, cursor, dropped_count);
    for (ExportBatches round; feed.add_due_batches(is_primary, 20, round), !round.batches.is_empty();
         round = {}) {
      std::ranges::copy(round.connections, std::back_inserter(exported));
      cursor.mark_sent(round.batches);
      // The allocations of the same batches are still due.
      EXPECT_EQ(cursor.select_due(replica.list_written_batches()).list_ranges().size(), 1U);
    }
  };
  export_records(replica, false);
  EXPECT_TRUE(exported.empty());
  primary_batches.set(primary.list_accepted_batches());
  export_records(primary, true);
  export_records(replica, false);
  std::vector<nat::ConnectionEvent> expected;
  for (std::uint64_t batch = 11; batch <= 100; ++batch)
    std::ranges::copy(make_events(batch), std::back_inserter(expected));
  std::ranges::sort(exported);
  EXPECT_TRUE(exported == expected);
  EXPECT_EQ(dropped_count, 0U);
}

class ConnectionRecordCopy : public ConnectionRecords {
 protected:
  // Returns whether a peer is still pending. `peers` are the nodes 1 and 2.
  static bool copy_records(ConnectionStore& store, const std::vector<ConnectionStore*>& peers) {
    ConnectionBackfill backfill(store, {1, 2}, [&](NodeIndex index, const std::stop_token& /*stop_token*/) {
      return std::make_unique<DirectoryChannel>([&, index](peer::BlockingChannel& channel, Bytes request) {
        serve_connection_records(channel, *peers.at(index - 1), request);
      });
    });
    store.write_blocks();
    backfill.copy_from_peer(1);
    backfill.copy_from_peer(2);
    store.write_blocks();
    return backfill.is_peer_pending(1) || backfill.is_peer_pending(2);
  }

  ConnectionStore first_{make_options("a")};
  ConnectionStore second_{make_options("b")};
  ConnectionStore joined_{make_options("c")};
};

TEST_F(ConnectionRecordCopy, ANewMemberAloneFindsAndExportsWhatEitherPeerHad) {
  record_batches(first_, 1, 40);
  record_batches(first_, 61, 100);
  record_batches(second_, 30, 100);
  record_batches(joined_, 95, 100);
  EXPECT_FALSE(copy_records(joined_, {&first_, &second_}));
  // The copies overlap.
  EXPECT_EQ(summarize(look_up({"c"}, 2, 99, {{"remote", "192.0.2.1"}, {"limit", 98U}})),
            std::pair(98UL, true));
  std::multiset<std::uint16_t> batches;
  export_batches(joined_, joined_, batches);
  EXPECT_EQ(batches.size(), 100);
  EXPECT_EQ(std::set(batches.begin(), batches.end()).size(), 100);
}

TEST_F(ConnectionRecordCopy, ARestartedMemberCopiesOnlyTheBlocksOfItsGap) {
  record_batches(first_, 1, 700);
  record_batches(joined_, 1, 350);
  record_batches(joined_, 358, 700);
  EXPECT_FALSE(copy_records(joined_, {&first_, &first_}));
  EXPECT_EQ(joined_.get_statistics().size_bytes.get(), first_.get_statistics().size_bytes.get());
  EXPECT_EQ(summarize(look_up({"c"}, 2, 699)), std::pair(698UL, true));
}

TEST_F(ConnectionRecordCopy, AFileOfSeveralChunksArrivesWhole) {
  for (std::uint64_t batch = 1; batch <= 4; ++batch)
    first_.add_batch(make_header(batch), std::vector(50'000, make_events(batch)[0]));
  first_.write_blocks(/*is_final=*/true);
  EXPECT_FALSE(copy_records(joined_, {&first_, &first_}));
  EXPECT_TRUE(read_input_file(get_first_path("c"), 1 << 24) == read_input_file(get_first_path("a"), 1 << 24));
}

TEST_F(ConnectionRecordCopy, APeerStaysPendingUntilItHasWrittenItsRecords) {
  record_batches(first_, 1, 10);
  first_.add_batch(make_header(11), make_events(11));
  EXPECT_TRUE(copy_records(joined_, {&first_, &first_}));
  first_.write_blocks();
  EXPECT_FALSE(copy_records(joined_, {&first_, &first_}));
  EXPECT_EQ(joined_.list_written_batches(), first_.list_written_batches());
}

TEST_F(ConnectionRecordCopy, TheOtherPeerCoversADamagedFile) {
  record_batches(first_, 1, 70);
  record_batches(second_, 1, 70);
  const std::filesystem::path path = get_first_path("a");
  damage_byte(path, std::filesystem::file_size(path) / 2 + 8);  // In the header of the sixth block.
  EXPECT_FALSE(copy_records(joined_, {&first_, &second_}));
  EXPECT_EQ(summarize(look_up({"c"}, 2, 69)), std::pair(68UL, true));
}

TEST_F(ConnectionRecordCopy, ABlockWithADamagedRecordIsTakenFromTheOtherPeer) {
  for (ConnectionStore* store : {&first_, &second_}) record_batches(*store, 1, 70);
  const std::uint64_t block_bytes = std::filesystem::file_size(get_first_path("a")) / 10;
  damage_byte(get_first_path("a"), 3 * block_bytes - 1);
  damage_byte(get_first_path("b"), 8 * block_bytes - 1);
  EXPECT_FALSE(copy_records(joined_, {&first_, &second_}));
  EXPECT_EQ(summarize(look_up({"c"}, 2, 69)), std::pair(68UL, true));
}

TEST_F(ConnectionRecordCopy, TheBlocksAfterADamagedOneKeepTheirListOfUnloggedSubscribers) {
  nat::NatSettings settings{.inside_prefixes = {{{0x64400000}, 16}}};
  settings.classes = {{.subscribers = {{{0x64400000}, 24}}, .log_connections = true}};
  for (ConnectionStore* store : {&first_, &second_}) {
    store->set_unlogged_ranges(list_unlogged_ranges(settings));
    record_batches(*store, 1, 70);
  }
  const auto blocks = ConnectionFileReader(get_first_path("a")).list_blocks();
  damage_byte(get_first_path("a"), blocks.at(3).first - 1);
  damage_byte(get_first_path("b"), blocks.at(8).first - 1);
  EXPECT_FALSE(copy_records(joined_, {&first_, &second_}));
  EXPECT_EQ(summarize(look_up({"c"}, 2, 69)), std::pair(68UL, false));
  for (const auto& [subscriber, is_logged] : {std::pair("100.64.0.200", true), {"100.64.1.0", false}}) {
    EXPECT_EQ(summarize(look_up({"c"}, 2, 69, {{"remote", "192.0.2.1"}, {"subscriber", subscriber}})),
              std::pair(0UL, is_logged));
  }
}

TEST_F(ConnectionRecordCopy, TheCopyOfAGapBeginsThereAlthoughItsListOfUnloggedSubscribersIsEarlier) {
  nat::NatSettings settings{.inside_prefixes = {{{0x64400000}, 16}}};
  settings.classes = {{.subscribers = {{{0x64400000}, 24}}, .log_connections = true}};
  for (ConnectionStore* store : {&first_, &joined_})
    store->set_unlogged_ranges(list_unlogged_ranges(settings));
  record_batches(first_, 1, 70);
  record_batches(joined_, 1, 17);
  record_batches(joined_, 50, 70);
  EXPECT_FALSE(copy_records(joined_, {&first_, &first_}));
  std::vector<BatchIndex> first_batches;
  for (const ConnectionFileName& name : list_connection_files(joined_.get_directory()))
    first_batches.push_back(name.batches.first);
  EXPECT_EQ(first_batches, (std::vector{BatchIndex{1}, BatchIndex{15}, BatchIndex{50}}));
  EXPECT_EQ(summarize(look_up({"c"}, 2, 69, {{"remote", "192.0.2.1"}, {"subscriber", "100.64.0.30"}})),
            std::pair(1UL, true));
}

TEST_F(ConnectionRecordCopy, ANewMemberTakesOverTheRetiredFilesThatAddBatches) {
  for (const auto& [node, first, last] : {std::tuple("s/retired/connections", 1, 70),
                                          {"s/retired-1/connections", 20, 30},
                                          {"s/exporting-3/connections", 200, 210},
                                          {"t/retired/connections", 300, 310}}) {
    ConnectionStore store(make_options(node));
    record_skewed_file(store, first, last, 0);
  }
  ConnectionStore crashed(make_options("s/retired-2/connections"));
  record_batches(crashed, 71, 100);
  ConnectionStoreOptions options = make_options("s/member-9/connections");
  options.shard_directory = directory_.get_path() / "s";
  ConnectionStore member(options);
  member.write_blocks();
  EXPECT_EQ(summarize(look_up({"s/member-9/connections"}, 2, 99)), std::pair(98UL, true));
  EXPECT_EQ(list_connection_files(options.directory).size(), 2);
  EXPECT_TRUE(std::filesystem::is_empty(options.shard_directory / "retired/connections"));
}

TEST_F(ConnectionRecordCopy, TheRecordsOfAReplacedPeerAreCopiedToo) {
  record_batches(first_, 71, 140);
  record_batches(second_, 1, 140);
  ConnectionStore* peer_store = &first_;
  ConnectionBackfill backfill(joined_, {1}, [&](NodeIndex /*index*/, const std::stop_token& /*stop_token*/) {
    return std::make_unique<DirectoryChannel>([&](peer::BlockingChannel& channel, Bytes request) {
      serve_connection_records(channel, *peer_store, request);
    });
  });
  joined_.write_blocks();
  backfill.copy_from_peer(1);
  peer_store = &second_;
  backfill.request_copy(1);
  EXPECT_TRUE(backfill.is_peer_pending(1));
  backfill.copy_from_peer(1);
  EXPECT_FALSE(backfill.is_peer_pending(1));
  EXPECT_EQ(summarize(look_up({"c"}, 2, 139)), std::pair(138UL, true));
}

TEST_F(ConnectionRecordCopy, APeerStaysPendingWhileAnotherShardsRetiredRecordsTakeTheSpace) {
  record_skewed_file(first_, 1, 70, 0);
  ConnectionStore retired(make_options("machine/t/retired/connections"));
  record_skewed_file(retired, 1, 700, 0);
  ConnectionStoreOptions options = make_options("machine/s/member-9/connections");
  options.shard_directory = directory_.get_path() / "machine/s";
  options.read_disk_space = [](const std::filesystem::path& /*path*/) {
    return std::filesystem::space_info{.capacity = 1000, .free = 100, .available = 100};
  };
  ConnectionStore member(options);
  EXPECT_THROW(copy_records(member, {&first_, &first_}), std::runtime_error);
  EXPECT_EQ(member.get_statistics().removed_early_count, 0);
  std::filesystem::remove_all(retired.get_directory());
  EXPECT_FALSE(copy_records(member, {&first_, &first_}));  // The disk is too small, so no drain waits.
}

// Older files go only after a copy, which needs twice its size free.
TEST_F(ConnectionRecordCopy, ExpectedFailureAdoptedRecordsBlockTheCopyOfNewerOnesOnASmallDisk) {
  record_skewed_file(first_, 701, 770, 0);
  ConnectionStore retired(make_options("machine/s/retired/connections"));
  record_skewed_file(retired, 1, 700, 0);
  ConnectionStoreOptions options = make_options("machine/s/member-9/connections");
  options.shard_directory = directory_.get_path() / "machine/s";
  const std::uint64_t free_bytes = first_.get_statistics().size_bytes.get();
  options.read_disk_space = [free_bytes](const std::filesystem::path& /*path*/) {
    return std::filesystem::space_info{
        .capacity = 10 * free_bytes, .free = free_bytes, .available = free_bytes};
  };
  ConnectionStore member(options);
  const bool is_pending = copy_records(member, {&first_, &first_});
  ASSERT_EQ(summarize(look_up({"machine/s/member-9/connections"}, 2, 69)).first, 68UL);
  const bool has_newer_records = summarize(look_up({"machine/s/member-9/connections"}, 702, 769)).first == 68;
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_pending || has_newer_records), "has_newer_records");
}

TEST_F(ConnectionRecordCopy, AtAFullBudgetNewerRecordsDisplaceOlderOnes) {
  for (const std::uint64_t first : {1, 71, 211}) record_skewed_file(first_, first, first + 69, 0);
  for (const std::uint64_t first : {71, 141, 211}) record_skewed_file(second_, first, first + 69, 0);
  ConnectionStoreOptions options = make_options("small");
  options.max_bytes = first_.get_statistics().size_bytes.get();
  ConnectionStore small(options);
  EXPECT_FALSE(copy_records(small, {&first_, &second_}));
  small.remove_old_files();
  EXPECT_EQ(summarize(look_up({"small"}, 142, 209)), std::pair(68UL, true));
  EXPECT_EQ(summarize(look_up({"small"}, 72, 139)), std::pair(68UL, true));
  EXPECT_LE(small.get_statistics().size_bytes.get(), options.max_bytes);
}

TEST_F(ConnectionRecordCopy, TheNewestRecordsThatFitAreCopiedAndTheRestRaisesTheAlert) {
  record_skewed_file(first_, 1, 70, 0);
  record_skewed_file(first_, 71, 140, 0);
  ConnectionStoreOptions options = make_options("small");
  options.max_bytes = first_.get_statistics().size_bytes.get() * 3 / 4;
  ConnectionStore small(options);
  EXPECT_FALSE(copy_records(small, {&first_, &first_}));
  EXPECT_EQ(summarize(look_up({"small"}, 72, 139)), std::pair(68UL, true));
  EXPECT_LE(small.get_statistics().size_bytes.get(), options.max_bytes);
  EXPECT_NE(small.get_statistics().removed_early_count, 0);
}

}  // namespace
}  // namespace ftnat::audit
