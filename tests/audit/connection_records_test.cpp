// The files of connection records, their look-up and their export.
#include <gmock/gmock.h>

#include <fstream>

#include "audit/connection_feed.h"
#include "audit/connection_lookup.h"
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

TEST_F(ConnectionRecords, AReplicaExportsOnlyWhatThePrimaryLacks) {
  ConnectionStore primary(make_options("a"));
  ConnectionStore replica(make_options("b"));
  record_batches(primary, 1, 40);
  record_batches(primary, 61, 100);
  record_batches(replica, 1, 100);
  SharedValue<std::optional<BatchSet>> primary_batches;
  std::atomic<std::uint64_t> dropped_count{0};
  std::vector<nat::ConnectionEvent> exported;
  const auto export_records = [&](const ConnectionStore& store, bool is_primary) {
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

}  // namespace
}  // namespace ftnat::audit
