#include "tests/audit/rsyslog_collector.h"
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

class OperationsSyslog : public RunningGroup {
 protected:
  // Each subscriber's first packet allocates a block.
  void allocate_blocks(std::uint32_t first_subscriber) {
    const std::vector<Datagram> requests = make_requests(first_subscriber, 200);
    const std::size_t expected_count = expected_messages_.size() + requests.size();
    const auto send_requests = [&] {
      for (const auto& [index, datagram] : send_datagrams(requests, Side::kInside, 200)) {
        expected_messages_.insert(
            fmt::format("BLOCK_ALLOCATED subscriber={} external_address={} first_port={} last_port={}",
                        to_string(requests[index].source.address), to_string(datagram.source.address),
                        datagram.source.port & ~63, datagram.source.port | 63));
      }
      return expected_messages_.size() == expected_count;
    };
    ASSERT_TRUE(wait_until(send_requests));
  }

  [[nodiscard]] std::set<std::string> find_missing_messages(const RsyslogCollector& collector) const {
    constexpr std::string_view kApplicationName = " ftnat ";
    std::set<std::string> missing_messages = expected_messages_;
    for (const std::string& record : collector.read_records())
      missing_messages.erase(record.substr(record.find(kApplicationName) + kApplicationName.size()));
    return missing_messages;
  }

  void stop_group() {
    for (const auto& node : nodes_) node->send_signal(SIGTERM);
    for (const auto& node : nodes_) ASSERT_EQ(node->wait_for_exit(60'000), 0);
  }

  // Exact duplicates count once.
  static std::size_t count_records(const RsyslogCollector& collector, std::string_view message_id) {
    return std::ranges::count_if(collector.read_records(), [&](const std::string& record) {
      return record.find(message_id) != std::string::npos;
    });
  }

  std::set<std::string> expected_messages_;
};

TEST_F(OperationsSyslog, EveryCollectorHasEveryRecordAfterACrash) {
  const RsyslogCollector collector;
  const HostPort late_address = find_free_address();
  config_.telemetry.syslog_collectors = {to_string(late_address), collector.get_address()};
  config_.nat.max_connections_per_subscriber = 1;
  start_group();
  allocate_blocks(0);
  // An election can discard a refusal's event, and each subscriber's events are rate-limited.
  std::uint32_t attempt_count = 0;
  const auto exceed_quota = [&] {
    send_datagrams({{make_requests(attempt_count++ % 200, 1)[0].source, {kServer.address, 80}}},
                   Side::kInside, 20);
    return testing::Value(collector.read_records(),
                          testing::Contains(testing::ContainsRegex("CONNECTION_QUOTA .* limit=1$")));
  };
  ASSERT_TRUE(wait_until(exceed_quota)) << "an unreachable collector must not block another";

  const NodeIndex primary = wait_until_protected();
  allocate_blocks(200);
  nodes_[primary].reset();
  // This collector has received nothing from the crashed node.
  const RsyslogCollector late_collector(late_address);
  allocate_blocks(400);
  for (const RsyslogCollector* receiver : {&collector, &late_collector}) {
    wait_until([&] { return find_missing_messages(*receiver).empty(); });
    EXPECT_THAT(find_missing_messages(*receiver), testing::IsEmpty());
  }
  EXPECT_TRUE(wait_until([&] {
    std::uint64_t sent_count = 0;
    for (const config::NodeConfig& node : config_.nodes) {
      if (const auto status = admin::try_get_node_status(node.admin_socket))
        sent_count += status->syslog.value().sent_events;
    }
    return sent_count >= expected_messages_.size();
  }));
}

TEST_F(OperationsSyslog, ARecoveryExportsEveryAllocationInForceAgain) {
  const RsyslogCollector collector;
  config_.telemetry.syslog_collectors = {collector.get_address()};
  config_.replication.wait_for_disk = true;
  start_group();
  allocate_blocks(0);
  ASSERT_TRUE(crash_and_recover_group());
  // Duplicates have the same time, and are one record.
  wait_until([&] { return collector.read_records().size() >= 2 * expected_messages_.size(); });
  const std::set<std::string> records = collector.read_records();
  for (const std::string& message : expected_messages_)
    ASSERT_EQ(
        std::ranges::count_if(records, [&](const std::string& record) { return record.ends_with(message); }),
        2)
        << message;
}

TEST_F(OperationsSyslog, WithoutATrailDueEventsOutliveASnapshotAndACrashOfAllNodes) {
  const HostPort address = find_free_address();
  config_.telemetry.syslog_collectors = {to_string(address)};
  config_.telemetry.is_audit_enabled = false;
  config_.replication.wait_for_disk = true;
  config_.replication.disk_snapshot_interval_s = 1;
  start_group();
  // No node can save its export state from here on.
  for (const config::NodeConfig& node : config_.nodes) {
    std::error_code error;
    ASSERT_TRUE(wait_until([&] {
      return std::filesystem::create_directories(node.data_directory / "export-state.tmp/entry", error);
    }));
  }
  allocate_blocks(0);
  const MonotonicNs allocation_ns = get_monotonic_ns();
  const auto has_attempted_snapshot = [&](const config::NodeConfig& node) {
    const double elapsed_s = convert_to_s(get_monotonic_ns() - allocation_ns);
    const metrics::NodeStatus status = admin::get_node_status(node.admin_socket);
    return elapsed_s > 2 + (status.disk_error.empty() ? status.snapshot_age_s.value_or(elapsed_s) : 0);
  };
  ASSERT_TRUE(wait_until([&] { return std::ranges::all_of(config_.nodes, has_attempted_snapshot); }));
  ASSERT_TRUE(crash_and_recover_group());
  // The recovery exports each allocation again, with its own time.
  const RsyslogCollector collector(address);
  const auto count_allocations = [&] { return count_records(collector, "BLOCK_ALLOCATED"); };
  wait_until([&] { return count_allocations() >= 2 * expected_messages_.size(); });
  EXPECT_EQ(count_allocations(), 2 * expected_messages_.size());
}

// The request of a fleet's agents, for a removed shard and for an address that a recovery has brought back.
TEST_F(OperationsSyslog, AGroupGivesUpItsAddressesWithAReleaseOfEveryHolding) {
  const RsyslogCollector collector;
  config_.telemetry.syslog_collectors = {collector.get_address()};
  const Endpoint external{config_.nat.external_prefixes[0].address, 80};
  config_.nat.static_mappings = {{packet::Protocol::kUdp, make_requests(300, 1)[0].source, external}};
  start_group();
  allocate_blocks(0);
  const NodeIndex replica = (wait_until_protected() + 1) % kGroupSize;
  const nlohmann::json request = {{"command", "release_addresses"},
                                  {"addresses", "0.0.0.0/0"},
                                  {"file_version", 0},
                                  {"should_forward", true}};
  // The subscribers keep sending.
  ASSERT_TRUE(wait_until([&] {
    send_datagrams(make_requests(100, 201), Side::kInside, 20);
    return admin::send_admin_request(config_.nodes[replica].admin_socket, request, kHangTimeoutS * 1000)
               .at("remaining_block_count") == 0;
  }));
  EXPECT_THAT(send_datagrams(make_requests(0, 10), Side::kInside, 100), testing::IsEmpty());
  stop_group();
  for (NodeIndex index = 0; index < kGroupSize; ++index) start_node(index);
  wait_until_protected();
  wait_until([&] {
    return count_records(collector, "MAPPING_REMOVED") == 1 &&
           count_records(collector, "BLOCK_RELEASED") >= 200 &&
           count_records(collector, "BLOCK_RELEASED") == count_records(collector, "BLOCK_ALLOCATED");
  });
  EXPECT_GE(count_records(collector, "BLOCK_RELEASED"), 200U);
  EXPECT_EQ(count_records(collector, "BLOCK_RELEASED"), count_records(collector, "BLOCK_ALLOCATED"));
  EXPECT_EQ(count_records(collector, "MAPPING_REMOVED"), 1U);
}

// The parameter is telemetry.audit.
class OperationsSyslogRestart : public OperationsSyslog, public testing::WithParamInterface<bool> {};

TEST_P(OperationsSyslogRestart, EventsOutliveAStopOfTheGroupWhileTheCollectorIsDown) {
  const HostPort address = find_free_address();
  config_.telemetry.syslog_collectors = {to_string(address)};
  config_.telemetry.is_audit_enabled = GetParam();
  start_group();
  allocate_blocks(0);
  stop_group();
  for (NodeIndex index = 0; index < kGroupSize; ++index) start_node(index);
  const RsyslogCollector collector(address);
  wait_until([&] { return find_missing_messages(collector).empty(); });
  EXPECT_THAT(find_missing_messages(collector), testing::IsEmpty());
}

TEST_P(OperationsSyslogRestart, EachHoldingBeginsOnceAndEndsOnceThroughARestartAndANewGroup) {
  const RsyslogCollector collector;
  config_.telemetry.syslog_collectors = {collector.get_address()};
  config_.telemetry.is_audit_enabled = GetParam();
  config_.nat.external_prefixes[0].length = 32;
  config_.nat.timeouts.port_block_quarantine_ms = 3'600'000;
  start_group();
  allocate_blocks(0);
  stop_group();
  for (NodeIndex index = 0; index < kGroupSize; ++index) start_node(index);
  wait_until_protected();
  allocate_blocks(200);
  stop_group();
  for (const config::NodeConfig& node : config_.nodes)
    std::filesystem::remove_all(node.data_directory / "state");
  for (NodeIndex index = 0; index < kGroupSize; ++index) start_node(index);
  wait_until_protected();
  const std::set<std::string> previous_messages = expected_messages_;
  allocate_blocks(400);
  std::set<std::string> blocks;
  for (const std::string& message : expected_messages_)
    blocks.insert(message.substr(message.find("external")));
  EXPECT_EQ(blocks.size(), expected_messages_.size()) << "the previous group's blocks are in quarantine";
  for (const std::string& message : previous_messages)
    expected_messages_.insert("BLOCK_RELEASED" + message.substr(message.find(' ')));
  wait_until([&] { return find_missing_messages(collector).empty(); });
  EXPECT_THAT(find_missing_messages(collector), testing::IsEmpty());
  EXPECT_EQ(collector.read_records().size(), expected_messages_.size());
}

TEST_F(OperationsSyslog, TheExportCommandFillsACollectorWithTheNodesOwnEvents) {
  const RsyslogCollector collector;
  config_.telemetry.syslog_collectors = {collector.get_address()};
  start_group();
  allocate_blocks(0);
  ASSERT_TRUE(wait_until([&] { return find_missing_messages(collector).empty(); }));
  stop_group();
  for (const std::vector<std::string>& selection :
       {std::vector<std::string>{"--holdings"}, {"--since", "2020-01-01T00:00Z"}}) {
    const RsyslogCollector new_collector;
    config_.telemetry.syslog_collectors = {new_collector.get_address(), to_string(find_free_address())};
    write_config();
    std::vector<std::string> arguments{"export"};
    arguments.insert(arguments.end(), selection.begin(), selection.end());
    EXPECT_EQ(run_command(arguments).exit_code, 1) << "the second collector is unreachable";
    arguments.insert(arguments.end(), {"--collector", new_collector.get_address()});
    EXPECT_EQ(run_json_command(arguments).at("collectors").at(0).at("sent_events"),
              expected_messages_.size());
    wait_until([&] { return find_missing_messages(new_collector).empty(); });
    EXPECT_EQ(new_collector.read_records(), collector.read_records());
  }
  for (const std::vector<std::string>& arguments : {std::vector<std::string>{"export"},
                                                    {"export", "--since", "today"},
                                                    {"export", "--holdings", "--since", "now"},
                                                    {"export", "--holdings", "--collector", "127.0.0.1:1"}})
    EXPECT_EQ(run_command(arguments).exit_code, 2) << arguments.back();
}

INSTANTIATE_TEST_SUITE_P(AuditTrail, OperationsSyslogRestart, testing::Bool());

}  // namespace
}  // namespace ftnat
