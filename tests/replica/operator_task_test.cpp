#include <gtest/gtest-spi.h>

#include "nat/state/sweeper.h"
#include "nat/translate/host_binder.h"
#include "tests/replica/log_node.h"

namespace ftnat::replica {
namespace {

constexpr MonotonicNs kStepNs = kMillisecondNs;
constexpr const char* kUnconfirmedMessage =
    "no replica confirmed the change; it may or may not have taken effect";

bool is_ready(const std::future<void>& future) {
  return future.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

// Their rules take several steps to log.
nat::NatSettings create_settings_with_rules() {
  nat::NatSettings settings = LogNode::get_initial_settings();
  nat::FirewallRule& rule = settings.firewall_rules.emplace_back();
  for (std::uint32_t index = 0; index < 20'000; ++index)
    rule.destinations.push_back({{0x0A000000 + 2 * index}, 32});
  return settings;
}

// The primary of epoch 1.
struct Primary : LogNode {
  Primary() { open_epoch(1); }

  void run_steps(std::size_t step_count) {
    for (; step_count > 0; --step_count) {
      step_task(operator_task);
      if (is_sweeping && !is_worker_paused()) sweeper.sweep_all(group_clock.get_time(clock.now_ns));
      if (is_sealing) writer.seal_batch();
      if (is_committing) commit_log();
      step_task(follower.dispatcher);
      clock.now_ns += kStepNs;
    }
  }
  // Steps until `future` is ready. Returns its error message, which is empty on success.
  std::string run_request(std::future<void> future) {
    for (int index = 0; index < 30'000 && !is_ready(future); ++index) run_steps(1);
    if (!is_ready(future)) return "the request did not end";
    try {
      future.get();
      return "";
    } catch (const std::runtime_error& error) {
      return error.what();
    }
  }
  bool is_worker_paused() {
    return !rows.worker_gate.run_burst(0, [] {});
  }
  [[nodiscard]] const nat::NatSettings& get_settings() const { return rows.get_policy().get_settings(); }

  nat::Sweeper sweeper{executor, 0, 1, 1000};
  bool is_sweeping = false;
  bool is_sealing = true;
  bool is_committing = true;
};

nat::NatSettings create_nat64_settings(std::uint32_t max_hosts) {
  nat::NatSettings settings = LogNode::get_initial_settings();
  settings.timeouts.udp_ms = 1000;
  settings.nat64 = {.prefix = {{0x2001'0DB8'0064'0000, 0}, 96},
                    .inside_prefixes = {{{0x2001'0DB8'0100'0000, 0}, 48}},
                    .max_subscribers = 16,
                    .max_hosts = max_hosts};
  return settings;
}

// Of the first host of that IPv6 subscriber.
primary::ConnectionKey open_ipv6_connection(Primary& node, std::uint64_t subscriber_number) {
  primary::ConnectionKey key{LogNode::get_key(1000), {0x2001'0DB8'0100'0000 + subscriber_number, 1}};
  const GroupTimeMs now_ms = node.group_clock.get_time(node.clock.now_ns);
  node.executor.set_durable_batch(kMaxBatchIndex);
  nat::HostPin pin;
  EXPECT_EQ(nat::bind_host(node.executor, key.host, now_ms, pin), packet::DropReason::kNone);
  key.flow.local_address = pin.get_id();
  EXPECT_EQ(node.executor.process({key.flow}, now_ms, true).drop_reason, packet::DropReason::kNone);
  return key;
}

bool is_connection_live(const Primary& node, const packet::FlowKey& key) {
  return node.executor.find(key, node.group_clock.get_time(node.clock.now_ns)).drop_reason ==
         packet::DropReason::kNone;
}

// Steps until the link task has just appended the policy batch of the running change.
void run_until_policy_batch(Primary& node) {
  const BatchIndex first_batch = node.log.get_last_batch();
  for (int step_count = 0; step_count < 1000; ++step_count) {
    node.run_steps(1);
    const log::BatchHeader header = node.log.get_batch(node.log.get_last_batch()).get_header();
    if (header.position.batch > first_batch && header.kind == log::BatchKind::kPolicy) return;
  }
  FAIL() << "no policy batch was appended";
}

TEST(OperatorTaskTest, ReplicaRefusesChanges) {
  Primary node;
  ASSERT_TRUE(node.writer.stop());
  EXPECT_EQ(node.run_request(node.operator_task.change_settings({})), "this node is not the primary");
  EXPECT_EQ(node.run_request(node.operator_task.terminate_connections({})), "this node is not the primary");
}

TEST(OperatorTaskTest, ARequestOfAnEarlierTermIsRefused) {
  Primary node;
  std::future<void> result = node.operator_task.change_settings(create_settings_with_rules());
  ASSERT_TRUE(node.writer.stop());
  node.open_epoch(4);
  EXPECT_EQ(node.run_request(std::move(result)), "the primary changed; nothing was applied");
  EXPECT_EQ(node.get_settings(), LogNode::get_initial_settings());
}

TEST(OperatorTaskTest, AStallReleasesItsClientsAndALongStepIsNoStall) {
  Primary node;
  const std::shared_future<void> result = node.operator_task.change_settings(create_settings_with_rules());
  const auto detect_stall = [&](MonotonicNs cpu_time_per_step_ns) {
    bool is_stalled = false;
    for (int index = 0; index < 7000; ++index) {
      node.clock.now_ns += kStepNs;
      node.cpu_time_ns += cpu_time_per_step_ns;
      is_stalled |= node.operator_task.detect_stall(node.clock.now_ns, node.cpu_time_ns, kSecondNs);
    }
    return is_stalled;
  };
  ASSERT_FALSE(detect_stall(kMicrosecondNs));
  ASSERT_TRUE(detect_stall(0));
  EXPECT_THROW(node.operator_task.wait_for_change(result), std::runtime_error);
  ASSERT_TRUE(node.writer.stop());
  EXPECT_THROW(node.operator_task.wait_for_change(result), NotPrimaryError);
}

TEST(OperatorTaskTest, ReloadWithNewRulesReachesAReplicaInSmallBatches) {
  Primary node;
  ASSERT_EQ(node.run_request(node.operator_task.change_settings(create_settings_with_rules())), "");
  for (BatchIndex batch = 1; batch <= node.log.get_last_batch(); ++batch)
    EXPECT_LT(node.log.get_batch(batch).get_bytes().size(), 36'000);
  LogNode replica;
  replica.follow_log(node);
  EXPECT_EQ(replica.rows.get_policy().get_settings(), create_settings_with_rules());
}

// The node appends nothing in its epoch, so a later primary may have the rest of the reload in its log.
TEST(OperatorTaskTest, StagedRulesSurviveACancelledPromotion) {
  Primary node;
  auto future = node.operator_task.change_settings(create_settings_with_rules());
  node.run_steps(2);
  LogNode replica;
  replica.receive_log(node);
  replica.start_epoch(2);
  replica.step_follower();
  ASSERT_TRUE(replica.writer.stop());
  ASSERT_EQ(node.run_request(std::move(future)), "");
  replica.follow_log(node);
  EXPECT_EQ(replica.follower.state.get_divergence_count(), 0);
}

TEST(OperatorTaskTest, StagedRulesSurviveATruncatedEpochAndItsReload) {
  Primary node;
  auto future = node.operator_task.change_settings(create_settings_with_rules());
  node.run_steps(2);
  LogNode replica;
  replica.receive_log(node);
  const BatchIndex common_batch = replica.log.get_last_batch();
  replica.start_epoch(2);
  replica.step_follower();
  ASSERT_TRUE(replica.writer.seal_batch());
  nat::NatSettings other_settings = LogNode::get_initial_settings();
  other_settings.firewall_rules.emplace_back();
  const auto refused_reload = replica.operator_task.change_settings(other_settings);
  replica.step_task(replica.operator_task);
  EXPECT_TRUE(is_ready(refused_reload));
  ASSERT_TRUE(replica.writer.stop());
  ASSERT_TRUE(replica.follower.installer.try_truncate(common_batch));

  ASSERT_EQ(node.run_request(std::move(future)), "");
  replica.follow_log(node);
  EXPECT_EQ(replica.follower.state.get_divergence_count(), 0);
  EXPECT_TRUE(replica.rows.get_policy().get_settings() == create_settings_with_rules());
}

TEST(OperatorTaskTest, NewEpochDiscardsTheStagedRulesOfAnUnfinishedReload) {
  Primary node;
  auto future = node.operator_task.change_settings(create_settings_with_rules());
  node.run_steps(2);
  LogNode replica;
  replica.receive_log(node);
  replica.open_epoch(2);
  EXPECT_EQ(replica.rows.rule_stage.get_rules().buffer, nullptr);
}

TEST(OperatorTaskTest, UncommittedRulesStopTheReload) {
  Primary node;
  node.is_committing = false;
  EXPECT_EQ(node.run_request(node.operator_task.change_settings(create_settings_with_rules())),
            "no replica stored the rules; nothing was applied");
  EXPECT_EQ(node.log.get_last_batch(), 2);
  EXPECT_EQ(node.get_settings(), LogNode::get_initial_settings());
}

TEST(OperatorTaskTest, UncommittedBarrierHasAnUnknownOutcomeAndDoesNotKeepTheWorkersPaused) {
  Primary node;
  node.is_committing = false;
  auto future = node.operator_task.change_settings(LogNode::get_initial_settings());
  node.run_steps(4900);
  EXPECT_FALSE(is_ready(future));
  EXPECT_FALSE(node.is_worker_paused());
  EXPECT_EQ(node.run_request(std::move(future)), kUnconfirmedMessage);
}

TEST(OperatorTaskTest, BarrierThatIsNotAppendedInTimeIsWithdrawn) {
  Primary node;
  node.is_sealing = false;
  auto future = node.operator_task.change_settings(LogNode::get_initial_settings());
  node.run_steps(100);
  EXPECT_TRUE(node.is_worker_paused());
  node.run_steps(110);
  EXPECT_FALSE(node.is_worker_paused());
  EXPECT_EQ(node.run_request(std::move(future)), "the log does not accept changes now; nothing was applied");
  node.is_sealing = true;
  node.run_steps(10);
  EXPECT_EQ(node.rows.get_policy().get_batch(), 1);
}

TEST(OperatorTaskTest, ReloadThatConflictsWithAConnectionChangesNothing) {
  Primary node;
  nat::NatSettings settings = LogNode::get_initial_settings();
  settings.static_mappings = {
      {packet::Protocol::kUdp, {LogNode::kSubscriberAddress, 1000}, {LogNode::kExternalAddress, 500}}};
  auto future = node.operator_task.change_settings(settings);
  node.run_steps(1);
  node.send_packet(1000);  // After the policy is derived, and before the workers pause.
  node.run_steps(10);
  ASSERT_TRUE(is_ready(future));
  EXPECT_THROW(future.get(), InputError);
  EXPECT_FALSE(node.is_worker_paused());
  EXPECT_EQ(node.get_settings(), LogNode::get_initial_settings());
}

// A primary whose static mappings, of the inside ports 1000 and 1001, each have a connection.
class MappingRemovalTest : public testing::Test {
 protected:
  static nat::StaticMapping make_mapping(std::uint16_t inside_port, std::uint16_t external_port) {
    return {packet::Protocol::kUdp,
            {LogNode::kSubscriberAddress, inside_port},
            {LogNode::kExternalAddress, external_port}};
  }
  MappingRemovalTest() {
    node_.is_sweeping = true;
    EXPECT_EQ(node_.run_request(change_mappings({make_mapping(1000, 500), make_mapping(1001, 501)})), "");
    EXPECT_EQ(node_.send_packet(1000).translated.port, 500);
    EXPECT_EQ(node_.send_packet(1001).translated.port, 501);
  }
  std::future<void> change_mappings(std::vector<nat::StaticMapping> mappings) {
    nat::NatSettings settings = LogNode::get_initial_settings();
    settings.static_mappings = std::move(mappings);
    return node_.operator_task.change_settings(settings);
  }
  nat::Decision send_inbound_packet(std::uint16_t external_port, std::uint16_t remote_port) {
    const packet::FlowKey key = packet::make_flow_key({LogNode::kExternalAddress, external_port},
                                                      {LogNode::get_key(0).remote_address, remote_port},
                                                      packet::Protocol::kUdp, Side::kOutside);
    return node_.executor.process({key}, node_.group_clock.get_time(node_.clock.now_ns), true);
  }
  // Sends old and new flows to both mappings between all steps.
  std::string run_with_traffic(std::future<void> result) {
    for (std::uint16_t index = 0; index < 5000 && !is_ready(result); ++index, node_.run_steps(1)) {
      if (node_.is_worker_paused()) continue;
      send_inbound_packet(500, 80 + index % 50);
      node_.send_packet(1000);
      EXPECT_EQ(send_inbound_packet(501, 80 + index % 50).translated.port, 1001);
    }
    return is_ready(result) ? node_.run_request(std::move(result)) : "the request did not end";
  }
  void expect_identical_replay() {
    node_.run_steps(1);
    LogNode replica;
    replica.follow_log(node_);
    EXPECT_EQ(replica.rows.compute_digest(), node_.rows.compute_digest());
  }

  Primary node_;
};

TEST_F(MappingRemovalTest, AMappingInUseIsRemovedWithItsConnections) {
  ASSERT_EQ(run_with_traffic(change_mappings({make_mapping(1001, 501)})), "");
  EXPECT_EQ(send_inbound_packet(500, 80).drop_reason, packet::DropReason::kUnsolicited);
  EXPECT_GE(node_.send_packet(1000).translated.port, nat::kFirstDynamicPort);
  expect_identical_replay();
}

TEST_F(MappingRemovalTest, AMappingInUseGetsAnotherExternalPort) {
  ASSERT_EQ(run_with_traffic(change_mappings({make_mapping(1000, 502), make_mapping(1001, 501)})), "");
  EXPECT_EQ(send_inbound_packet(500, 80).drop_reason, packet::DropReason::kUnsolicited);
  EXPECT_EQ(node_.send_packet(1000).translated.port, 502);
  expect_identical_replay();
}

TEST_F(MappingRemovalTest, AMappingInUseGetsAnotherInsidePort) {
  ASSERT_EQ(run_with_traffic(change_mappings({make_mapping(1002, 500), make_mapping(1001, 501)})), "");
  EXPECT_EQ(send_inbound_packet(500, 80).translated.port, 1002);
  expect_identical_replay();
}

TEST_F(MappingRemovalTest, ARefusedReloadEndsNoConnection) {
  node_.send_packet(2000);
  EXPECT_TRUE(node_.run_request(change_mappings({make_mapping(2000, 502)}))
                  .starts_with("nat.static_mapping: 100.64.0.1:2000 still has connections"));
  EXPECT_TRUE(node_.rows.find_connection(LogNode::get_key(1000))
                  .version.row.is_live(node_.group_clock.get_time(node_.clock.now_ns)));
}

TEST_F(MappingRemovalTest, AnAddedMappingsInsideEndpointGetsNoDynamicPortMeanwhile) {
  std::future<void> result = change_mappings({make_mapping(2000, 500)});
  node_.run_steps(100);
  EXPECT_EQ(node_.send_packet(2000).drop_reason, packet::DropReason::kMappingRemoved);
  EXPECT_EQ(node_.send_packet(2001).drop_reason, packet::DropReason::kNone);
  ASSERT_EQ(node_.run_request(std::move(result)), "");
  EXPECT_EQ(node_.send_packet(2000).translated.port, 500);
  expect_identical_replay();
}

TEST_F(MappingRemovalTest, AnAddedMappingsBlockGetsNoOwnerMeanwhile) {
  std::vector<nat::StaticMapping> mappings;
  for (std::uint32_t block = 0; block < node_.rows.pool.get_block_count(); ++block)
    mappings.push_back(make_mapping(3000 + block, node_.rows.pool.get_first_port(block)));
  std::future<void> result = change_mappings(mappings);
  node_.run_steps(100);
  EXPECT_FALSE(node_.executor.reserve_ports(1, node_.group_clock.get_time(node_.clock.now_ns)));
  EXPECT_EQ(node_.send_packet(2000).drop_reason, packet::DropReason::kMappingRemoved);
  ASSERT_EQ(node_.run_request(std::move(result)), "");
  expect_identical_replay();
}

TEST_F(MappingRemovalTest, TheMappingReopensIfItsRowsAreNotRemovedInTime) {
  node_.is_sweeping = false;
  EXPECT_TRUE(node_.run_request(change_mappings({})).ends_with("repeat the command"));
  EXPECT_EQ(node_.get_settings().static_mappings.size(), 2);
  EXPECT_EQ(send_inbound_packet(500, 80).drop_reason, packet::DropReason::kNone);
}

TEST_F(MappingRemovalTest, TheMappingReopensIfThePrimaryChangesAndARepeatedReloadRemovesIt) {
  std::future<void> result = change_mappings({make_mapping(1001, 501)});
  node_.run_steps(100);
  EXPECT_EQ(send_inbound_packet(500, 80).drop_reason, packet::DropReason::kMappingRemoved);
  ASSERT_TRUE(node_.writer.stop());
  node_.open_epoch(4);
  EXPECT_TRUE(node_.run_request(std::move(result)).starts_with("the primary changed"));
  EXPECT_EQ(send_inbound_packet(500, 80).drop_reason, packet::DropReason::kNone);
  EXPECT_EQ(run_with_traffic(change_mappings({make_mapping(1001, 501)})), "");
  expect_identical_replay();
}

TEST(OperatorTaskTest, ResultIsTrueIfTheEpochChangesAfterAnyStepOfAReload) {
  const nat::NatSettings settings = create_settings_with_rules();
  std::string error = "no attempt";
  for (std::size_t step_count = 1; !error.empty(); ++step_count) {
    ASSERT_LT(step_count, 100) << error;
    Primary node;
    auto future = node.operator_task.change_settings(settings);
    node.run_steps(step_count);
    ASSERT_TRUE(node.writer.stop());
    node.open_epoch(4);
    error = node.run_request(std::move(future));
    node.run_steps(10);
    SCOPED_TRACE(testing::Message() << "step_count " << step_count << ": " << error);
    EXPECT_EQ(node.get_settings() != settings, error.ends_with("nothing was applied"));
    EXPECT_FALSE(node.is_worker_paused());
    EXPECT_EQ(node.rows.rule_stage.get_rules().buffer, nullptr);
    ASSERT_EQ(node.run_request(node.operator_task.change_settings(settings)), "");
    LogNode replica;
    replica.follow_log(node);
    EXPECT_EQ(replica.rows.get_policy().get_settings(), settings);
  }
}

TEST(OperatorTaskTest, TerminationWaitsForAPendingBarrier) {
  Primary node;
  std::vector<primary::ConnectionKey> keys;
  for (std::uint16_t source_port = 1000; source_port < 1600; ++source_port) {
    node.send_packet(source_port);
    keys.push_back({LogNode::get_key(source_port)});
  }
  const auto count_live_connections = [&node, keys] {
    return std::ranges::count_if(keys, [&](const primary::ConnectionKey& key) {
      return node.executor.find(key.flow, node.group_clock.get_time(node.clock.now_ns)).drop_reason ==
             packet::DropReason::kNone;
    });
  };
  keys.back().flow.local_address = LogNode::kExternalAddress;  // Not a subscriber.
  node.is_sealing = false;
  auto reload = node.operator_task.change_settings(LogNode::get_initial_settings());
  auto termination = node.operator_task.terminate_connections(keys);
  node.run_steps(50);
  EXPECT_EQ(count_live_connections(), 600);
  node.is_sealing = true;
  EXPECT_EQ(node.run_request(std::move(reload)), "");
  EXPECT_EQ(node.run_request(std::move(termination)), "");
  EXPECT_EQ(count_live_connections(), 1);
  LogNode replica;
  replica.follow_log(node);
  EXPECT_EQ(replica.rows.compute_digest(), node.rows.compute_digest());
}

TEST(OperatorTaskTest, ATerminationSparesTheNextHostOfItsSlot) {
  Primary node;
  ASSERT_EQ(node.run_request(node.operator_task.change_settings(create_nat64_settings(1))), "");
  const primary::ConnectionKey expired_key = open_ipv6_connection(node, 1);
  node.is_sweeping = true;
  node.run_steps(5000);
  nat::BindingSweeper(node.executor).sweep_all(node.group_clock.get_time(node.clock.now_ns));
  const primary::ConnectionKey live_key = open_ipv6_connection(node, 2);
  ASSERT_EQ(live_key.flow, expired_key.flow);
  EXPECT_EQ(node.run_request(node.operator_task.terminate_connections({expired_key})), "");
  EXPECT_TRUE(is_connection_live(node, live_key.flow));
  // The address decides, and not the ID.
  primary::ConnectionKey key_with_old_id = live_key;
  key_with_old_id.flow.local_address = nat::get_host_id(7);
  EXPECT_EQ(node.run_request(node.operator_task.terminate_connections({key_with_old_id})), "");
  EXPECT_FALSE(is_connection_live(node, live_key.flow));
}

TEST(OperatorTaskTest, ATerminationWaitsUntilAnEarlierOneOfItsConnectionIsDurable) {
  for (const bool is_row_removed : {false, true}) {
    Primary node;
    node.send_packet(1000);
    node.run_steps(1);
    const BatchIndex durable_batch = node.log.get_last_batch();
    node.is_committing = false;
    const auto run_without_syncs = [&](int step_count) {
      for (; step_count > 0; --step_count) {
        node.run_steps(1);
        node.writer.record_release();
        node.follower.dispatcher.set_committed_batch(node.log.get_last_batch());
      }
    };
    const primary::ConnectionKey key{LogNode::get_key(1000)};
    auto first_result = node.operator_task.terminate_connections({key});
    node.is_sweeping = is_row_removed;
    run_without_syncs(4000);
    ASSERT_EQ(node.rows.find_connection(key.flow).slot == nat::kNoSlot, is_row_removed);
    auto second_result = node.operator_task.terminate_connections({key});
    run_without_syncs(100);
    ASSERT_EQ(node.writer.get_durable_batch(), durable_batch);
    EXPECT_FALSE(is_ready(second_result));
    node.is_committing = true;
    EXPECT_EQ(node.run_request(std::move(first_result)), "");
    EXPECT_EQ(node.run_request(std::move(second_result)), "");
  }
}

TEST(OperatorTaskTest, TheLinkTaskLeavesTheInstallationOfAPolicyToTheOperatorTask) {
  Primary node;
  auto result = node.operator_task.change_settings(create_nat64_settings(1));
  run_until_policy_batch(node);
  const BatchIndex policy_batch = node.log.get_last_batch();
  EXPECT_EQ(node.get_settings(), LogNode::get_initial_settings());
  EXPECT_TRUE(node.is_worker_paused());
  EXPECT_FALSE(node.writer.arm_cut([](const recovery::StatePosition& /*cut*/) {}));
  node.clock.now_ns += kSecondNs;
  EXPECT_TRUE(node.writer.seal_batch()) << "the log must keep committing meanwhile";
  EXPECT_EQ(node.run_request(std::move(result)), "");
  EXPECT_EQ(node.get_settings(), create_nat64_settings(1));
  EXPECT_EQ(node.rows.get_policy().get_batch(), policy_batch);
  EXPECT_TRUE(node.writer.arm_cut([](const recovery::StatePosition& /*cut*/) {}));
}

// The ResetDemoter has a thread of its own, which the workers' pause does not stop.
TEST(OperatorTaskTest, NoOtherTaskLogsInputsUntilAPolicyIsInstalled) {
  Primary node;
  int call_count = 0;
  const auto run_inputs = [&] {
    return node.writer.run_scan_inputs(node.writer.get_epoch(),
                                       [&](nat::Executor&, GroupTimeMs) { ++call_count; });
  };
  auto result = node.operator_task.change_settings(create_nat64_settings(1));
  run_until_policy_batch(node);
  EXPECT_TRUE(run_inputs());
  EXPECT_EQ(call_count, 0);
  EXPECT_EQ(node.run_request(std::move(result)), "");
  EXPECT_TRUE(run_inputs());
  EXPECT_EQ(call_count, 1);
}

TEST(OperatorTaskTest, AnEpochEndsDuringAScanAndTheUndoWaitsForIt) {
  Primary node;
  const auto step_replay = [&] { node.follower.replay.step(node.clock.get_monotonic_ns()); };
  EXPECT_FALSE(node.writer.run_scan_inputs(node.writer.get_epoch(), [&](nat::Executor&, GroupTimeMs) {
    EXPECT_TRUE(node.writer.stop());
    step_replay();
    EXPECT_TRUE(node.follower.state.has_lost_tail());
  }));
  step_replay();
  EXPECT_FALSE(node.follower.state.has_lost_tail());
}

TEST(OperatorTaskTest, ADemotionInstallsAnAppendedPolicy) {
  Primary node;
  auto result = node.operator_task.change_settings(create_nat64_settings(1));
  run_until_policy_batch(node);
  ASSERT_TRUE(node.writer.stop());
  EXPECT_EQ(node.get_settings(), create_nat64_settings(1));
  EXPECT_EQ(node.run_request(std::move(result)), "");
  LogNode replica;
  replica.follow_log(node);
  EXPECT_EQ(replica.rows.compute_digest(), node.rows.compute_digest());
}

TEST(OperatorTaskTest, LargerHostIndexesAreCompleteBeforeTheWorkersPause) {
  constexpr std::uint32_t kMaxHosts = 500'000;  // Its index takes several steps.
  Primary node;
  LogNode replica;
  ASSERT_EQ(node.run_request(node.operator_task.change_settings(create_nat64_settings(1))), "");
  const primary::ConnectionKey key = open_ipv6_connection(node, 1);
  node.run_steps(1);
  replica.follow_log(node);
  const auto policy = nat::derive_policy(node.rows, create_nat64_settings(kMaxHosts), {});
  auto result = node.operator_task.change_settings(policy->get_settings());
  for (int step_count = 0; step_count < 1000 && !node.is_worker_paused(); ++step_count) node.run_steps(1);
  ASSERT_EQ(node.get_settings().nat64.max_hosts, 1);
  EXPECT_TRUE(node.rows.bindings.prepare_indexes(*policy));
  EXPECT_EQ(node.run_request(std::move(result)), "");

  replica.receive_log(node);
  replica.commit_log();
  ASSERT_TRUE(replica.rows.worker_gate.run_burst(0, [&] {  // It keeps the pause from completing.
    for (int step_count = 0; step_count < 10; ++step_count) replica.step_task(replica.follower.replay);
  }));
  ASSERT_EQ(replica.rows.get_policy().get_settings().nat64.max_hosts, 1);
  EXPECT_TRUE(replica.rows.bindings.prepare_indexes(*policy));
  replica.step_follower();
  for (const nat::NatState* rows : {&node.rows, &replica.rows}) {
    EXPECT_EQ(rows->get_policy().get_settings().nat64.max_hosts, kMaxHosts);
    EXPECT_EQ(rows->bindings.find_host(key.host), nat::get_host_slot(key.flow.local_address));
  }
}

// A step that takes a time in proportion to the hosts delays the read barriers.
TEST(OperatorTaskTest, ExpectedFailureAReplicaBuildsALargerHostIndexInOneReplayStep) {
  Primary node;
  LogNode replica;
  ASSERT_EQ(node.run_request(node.operator_task.change_settings(create_nat64_settings(1))), "");
  node.run_steps(1);
  replica.follow_log(node);
  const auto policy = nat::derive_policy(node.rows, create_nat64_settings(2'000'000), {});
  ASSERT_EQ(node.run_request(node.operator_task.change_settings(policy->get_settings())), "");
  replica.receive_log(node);
  replica.commit_log();
  bool is_complete = false;
  ASSERT_TRUE(replica.rows.worker_gate.run_burst(0, [&] {
    for (int step_count = 0; step_count < 3; ++step_count) replica.step_task(replica.follower.replay);
    is_complete = replica.rows.bindings.prepare_indexes(*policy);  // By itself it needs over five calls.
  }));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_complete), "is_complete");
}

// Changes run one at a time, and the removal of a mapping waits about 2 s for the sweeper.
TEST(OperatorTaskTest, ATerminationOvertakesRemovalsThatWaitForTheirRows) {
  Primary node;
  node.is_sweeping = true;
  node.executor.set_durable_batch(kMaxBatchIndex);
  nat::NatSettings settings = LogNode::get_initial_settings();
  settings.static_mappings = {
      {packet::Protocol::kUdp, {LogNode::kSubscriberAddress, 500}, {LogNode::kExternalAddress, 500}}};
  ASSERT_EQ(node.run_request(node.operator_task.change_settings(settings)), "");
  node.send_packet(500);
  node.send_packet(1000);
  auto removal = node.operator_task.change_settings(LogNode::get_initial_settings());
  auto addition = node.operator_task.change_settings(settings);
  auto termination = node.operator_task.terminate_connections({{LogNode::get_key(1000)}});
  auto confirmation = node.operator_task.confirm_change(node.log.get_last_batch());
  EXPECT_EQ(node.run_request(std::move(termination)), "");
  EXPECT_EQ(node.run_request(std::move(confirmation)), "");
  EXPECT_FALSE(is_connection_live(node, LogNode::get_key(1000)));
  EXPECT_EQ(node.rows.get_policy().get_static_mappings().size(), 1U);
  EXPECT_FALSE(is_ready(removal));
  EXPECT_EQ(node.run_request(std::move(removal)), "");
  // The changes of the policy keep their order.
  EXPECT_EQ(node.run_request(std::move(addition)), "");
  EXPECT_EQ(node.rows.get_policy().get_static_mappings().size(), 1U);
}

// Without the bug, a forward with other endpoints would be in force within a few steps.
TEST(OperatorTaskTest, ExpectedFailureAnAddedForwardWaitsForTheRowsOfARemovedOne) {
  Primary node;
  node.is_sweeping = true;
  node.executor.set_durable_batch(kMaxBatchIndex);
  const auto add_forward = [&](std::uint16_t port) {
    return node.operator_task.change_port_forwards([=](const nat::NatState& /*state*/, GroupTimeMs /*now*/,
                                                       std::vector<nat::StaticMapping>& forwards) {
      forwards.push_back(
          {packet::Protocol::kUdp, {LogNode::kSubscriberAddress, port}, {LogNode::kExternalAddress, port}});
    });
  };
  // Of an addition that follows the removal of the forwards below port 600.
  const auto measure_addition_ns = [&](std::uint16_t port) {
    const MonotonicNs start_ns = node.clock.now_ns;
    auto removal = node.operator_task.remove_port_forwards(
        [](const nat::NatState& /*state*/, GroupTimeMs /*now*/, std::vector<nat::StaticMapping>& forwards) {
          std::erase_if(forwards,
                        [](const nat::StaticMapping& forward) { return forward.external.port < 600; });
        },
        node.operator_task.get_epoch());
    EXPECT_EQ(node.run_request(add_forward(port)), "");
    const MonotonicNs duration_ns = node.clock.now_ns - start_ns;
    EXPECT_EQ(node.run_request(std::move(removal)), "");
    return duration_ns;
  };
  ASSERT_EQ(node.run_request(add_forward(500)), "");
  EXPECT_LT(measure_addition_ns(600), kSecondNs / 2) << "the removed forward has no connection";
  ASSERT_EQ(node.run_request(add_forward(501)), "");
  node.send_packet(501);
  const MonotonicNs duration_ns = measure_addition_ns(601);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(duration_ns, kSecondNs), "duration_ns");
}

TEST(OperatorTaskTest, ConsecutiveRemovalsShareOneWaitForTheirRows) {
  Primary node;
  node.is_sweeping = true;
  node.executor.set_durable_batch(kMaxBatchIndex);
  const auto make_forward = [](std::uint16_t port) {
    return nat::StaticMapping{
        packet::Protocol::kUdp, {LogNode::kSubscriberAddress, port}, {LogNode::kExternalAddress, port}};
  };
  const auto add_forward = [&](std::uint16_t port) {
    return node.operator_task.change_port_forwards(
        [=](const nat::NatState& /*state*/, GroupTimeMs /*now*/, std::vector<nat::StaticMapping>& forwards) {
          forwards.push_back(make_forward(port));
        });
  };
  const auto remove_forward = [&](std::uint16_t port) {
    return node.operator_task.remove_port_forwards(
        [=](const nat::NatState& /*state*/, GroupTimeMs /*now*/, std::vector<nat::StaticMapping>& forwards) {
          if (port == 0) throw InputError("invalid port");
          std::erase(forwards, make_forward(port));
        },
        node.operator_task.get_epoch());
  };
  for (const std::uint16_t port : {500, 501, 502}) {
    ASSERT_EQ(node.run_request(add_forward(port)), "");
    node.send_packet(port);
  }
  auto first_removal = remove_forward(500);
  auto invalid_removal = remove_forward(0);
  auto second_removal = remove_forward(501);
  auto addition = add_forward(503);
  auto last_removal = remove_forward(503);
  EXPECT_EQ(node.run_request(std::move(first_removal)), "");
  EXPECT_EQ(std::ranges::count(node.rows.get_policy().get_static_mappings(), make_forward(501)), 0);
  EXPECT_EQ(node.run_request(std::move(invalid_removal)), "invalid port");
  for (auto* result : {&second_removal, &addition, &last_removal})
    EXPECT_EQ(node.run_request(std::move(*result)), "");
  EXPECT_EQ(node.rows.get_policy().get_static_mappings(), std::vector{make_forward(502)});
}

TEST(OperatorTaskTest, DemotionInterruptsATermination) {
  Primary node;
  auto future = node.operator_task.terminate_connections({1000, {LogNode::get_key(1000)}});
  node.run_steps(1);
  ASSERT_TRUE(node.writer.stop());
  EXPECT_EQ(node.run_request(std::move(future)), "the primary changed; some connections may have been ended");
}

TEST(OperatorTaskTest, ADeposedPrimaryReportsWhetherItsSuccessorKeptTheChange) {
  for (const bool is_kept : {false, true}) {
    Primary node;
    LogNode successor;
    node.send_packet(1000);
    node.run_steps(1);
    successor.receive_log(node);
    node.is_committing = false;
    auto future = node.operator_task.terminate_connections({{LogNode::get_key(1000)}});
    node.run_steps(20);
    ASSERT_TRUE(node.writer.stop());
    node.run_steps(20);
    EXPECT_FALSE(is_ready(future));
    if (is_kept) {
      successor.receive_log(node);
    } else {
      ASSERT_TRUE(node.follower.installer.try_truncate(successor.log.get_last_batch()));
    }
    successor.open_epoch(2);
    successor.step_follower();
    node.follow_log(successor);
    EXPECT_EQ(node.run_request(std::move(future)),
              is_kept ? "" : "the primary changed before the change was committed");
    EXPECT_EQ(node.rows.compute_digest(), successor.rows.compute_digest());
  }
}

TEST(OperatorTaskTest, ReplicatesTheSettingsVersionAndRefusesAnOlderOne) {
  Primary node;
  nat::NatSettings settings = LogNode::get_initial_settings();
  settings.external_prefixes = {{{0xC6120002}, 32}};
  ASSERT_EQ(node.run_request(node.operator_task.change_settings(settings, {{7, 2}})), "");
  node.run_steps(1100);
  ASSERT_EQ(node.rows.get_policy().get_address_state(0), nat::AddressState::kRetired);
  LogNode replica;
  replica.follow_log(node);
  EXPECT_EQ(replica.rows.get_policy().get_data().version, (nat::SettingsVersion{7, 2}));
  const nat::NatSettings other_settings = LogNode::get_initial_settings();
  for (const nat::SettingsVersion version : {nat::SettingsVersion{6, 3}, nat::SettingsVersion{7, 1}}) {
    EXPECT_EQ(node.run_request(node.operator_task.change_settings(other_settings, version)),
              "the shard enforces a newer fleet file; nothing was applied");
    EXPECT_EQ(node.get_settings(), settings);
  }
  EXPECT_EQ(node.run_request(node.operator_task.change_settings(other_settings, {{8, 0}})), "");
}

TEST(OperatorTaskTest, RetiresADrainedAddress) {
  Primary node;
  ASSERT_EQ(node.run_request(node.operator_task.change_settings({.external_prefixes = {{{0xC6120002}, 32}}})),
            "");
  EXPECT_EQ(node.rows.get_policy().get_address_state(0), nat::AddressState::kDraining);
  node.run_steps(1100);
  EXPECT_EQ(node.rows.get_policy().get_address_state(0), nat::AddressState::kRetired);
}

TEST(OperatorTaskTest, AnAddressDrainsAfterItsStaticMappingsQuarantineUnlessAnotherShardHasIt) {
  for (const bool is_foreign : {false, true}) {
    Primary node;
    nat::NatSettings settings = LogNode::get_initial_settings();
    settings.timeouts.port_block_quarantine_ms = 5000;
    settings.static_mappings = {
        {packet::Protocol::kUdp, {LogNode::kSubscriberAddress, 80}, {LogNode::kExternalAddress, 8080}}};
    ASSERT_EQ(node.run_request(node.operator_task.change_settings(settings)), "");
    node.run_steps(10'000);
    if (is_foreign) node.rows.foreign_addresses.set_addresses({AddressSet(settings.external_prefixes)});
    settings.static_mappings.clear();
    settings.external_prefixes = {{{0xC6120002}, 32}};
    ASSERT_EQ(node.run_request(node.operator_task.change_settings(settings)), "");
    node.run_steps(5000);
    EXPECT_EQ(node.rows.get_policy().get_address_state(0),
              is_foreign ? nat::AddressState::kRetired : nat::AddressState::kDraining);
    node.run_steps(6000);
    EXPECT_EQ(node.rows.get_policy().get_address_state(0), nat::AddressState::kRetired);
    EXPECT_EQ(node.rows.pool.count_used_blocks(0), 0U);
  }
}

TEST(OperatorTaskTest, RulesThatAColdTakeoverWouldCompileCountAsReplayLag) {
  Primary node;
  LogNode replica(config::Standby::kCold, std::size_t{32} << 20);
  // 500 kB to encode, and little to compile.
  nat::NatSettings settings = LogNode::get_initial_settings();
  settings.firewall_rules.emplace_back().destinations.resize(100'000, {{0x0A000000}, 8});
  for (int reload_count = 0; reload_count < 15; ++reload_count) {
    EXPECT_FALSE(replica.follower.replay.has_excessive_lag());
    settings.firewall_rules[0].destinations.pop_back();
    ASSERT_EQ(node.run_request(node.operator_task.change_settings(settings)), "");
    replica.follow_log(node);
    replica.step_follower();
  }
  EXPECT_TRUE(replica.follower.replay.has_excessive_lag());
  replica.follower.replay.report_failed_update();
  replica.step_follower();
  EXPECT_FALSE(replica.follower.replay.has_pending_policy());
  EXPECT_FALSE(replica.follower.replay.has_excessive_lag());
}

TEST(OperatorTaskTest, ALostPolicyBatchIsUndoneWithItsRuleCountersAndCanReturn) {
  Primary node;
  node.rows.counters.restore(0, {1, 100});
  const auto result = node.operator_task.change_settings(create_settings_with_rules());
  node.is_committing = false;
  while (!node.writer.has_appended_policy()) {
    node.commit_log();
    node.run_steps(1);
  }
  node.step_task(node.operator_task);  // It installs the policy.
  ASSERT_EQ(node.rows.counters.load(0).packet_count, 0);
  LogNode peer;
  peer.follow_log(node);
  node.send_packet(1000);
  ASSERT_TRUE(node.writer.stop());
  node.run_steps(2);
  ASSERT_EQ(node.get_packet_count(), 1);
  ASSERT_TRUE(node.follower.installer.try_truncate(peer.log.get_last_batch() - 1));
  node.step_follower();
  EXPECT_EQ(node.get_packet_count(), 0);
  ASSERT_EQ(node.get_settings(), LogNode::get_initial_settings());
  EXPECT_EQ(node.rows.counters.load(0).packet_count, 1);
  node.follow_log(peer);
  EXPECT_EQ(node.follower.state.get_status(), group::StateStatus::kReady);
  EXPECT_EQ(node.rows.compute_digest(), peer.rows.compute_digest());
}

}  // namespace
}  // namespace ftnat::replica
