// One worker, step by step.
#include <gtest/gtest-spi.h>

#include "nat/policy/policy_change.h"
#include "recovery/counter_folder.h"
#include "tests/base/manual_clock.h"
#include "tests/datapath/worker_node.h"
#include "tests/packet/packet_builder.h"
#include "tests/port/memory_port.h"

namespace ftnat::datapath {
namespace {

constexpr Ipv4Address kSubscriber{0x64400000};  // 100.64.0.0

constexpr MonotonicNs kHoldLimitNs = ForwardingLimits().get_usable_hold_ns();

class WorkerTest : public testing::TestWithParam<config::OutputCommit> {
 protected:
  explicit WorkerTest(bool waits_for_disk = false) : waits_for_disk_(waits_for_disk) {
    sequencer_.open_batch(1);
    node_.controller.set_durable_batch(kMaxBatchIndex);
    commit_settings();
    node_.controller.set_writable_epoch(3);
    advance_time(0);
    add_packet(1000);
  }

  void commit_settings() {
    const auto policy = nat::derive_policy(state_, settings_, {});
    nat::append_policy(state_, sequencer_, log_, header_, policy, nat::encode_policy(policy->get_data()));
    node_.commit_batches(log_.get_last_batch());
  }
  void add_packet(std::uint16_t source_port) {
    queue_.add_input({test::build_frame(
        {.source = {kSubscriber, source_port}, .destination = {{0xC0000201}, source_port}})});
  }
  void advance_time(MonotonicNs duration_ns) {
    clock_.now_ns += duration_ns;
    node_.renew_lease();
    node_.run_until_idle();
  }
  void commit_batch() {
    ASSERT_TRUE(sequencer_.seal_batch(header_, log_));
    node_.commit_batches(log_.get_last_batch());
  }
  // Commits what the held frames wait for, and runs no step after that.
  void commit_answers() {
    commit_batch();
    if (GetParam() != config::OutputCommit::kAll) return;
    node_.run_until_idle();
    commit_batch();
  }
  [[nodiscard]] nat::Connection find_tcp_row() const {
    return state_
        .find_connection(
            packet::make_flow_key(segment_.source, segment_.destination, segment_.protocol, Side::kInside))
        .version.row;
  }
  // Each segment is a burst. All are judged before the first request runs.
  void send_segments(std::initializer_list<std::uint8_t> flag_values) {
    node_.controller.set_writable_epoch(0);
    for (const std::uint8_t flags : flag_values) {
      segment_.tcp_flags = flags;
      queue_.add_input({test::build_frame(segment_)});
      advance_time(1);
    }
    node_.controller.set_writable_epoch(3);
    for (int round = 0; round < 4; ++round) {
      advance_time(1);
      commit_batch();
    }
  }
  void establish_connection() {
    send_segments({packet::kTcpSyn});
    queue_.add_input({test::build_frame({.protocol = segment_.protocol,
                                         .source = segment_.destination,
                                         .destination = find_tcp_row().get_local_endpoint(Side::kOutside),
                                         .tcp_flags = packet::kTcpSyn | packet::kTcpAck,
                                         .sequence = 500,
                                         .acknowledgment = ++segment_.sequence}),
                      Side::kOutside});
    send_segments({packet::kTcpAck});
    ASSERT_TRUE(find_tcp_row().tcp.has_completed_handshake());
  }
  [[nodiscard]] std::uint64_t count_drops(packet::DropReason reason) const {
    return node_.workers.get_statistics().drop_counts[static_cast<std::size_t>(reason)];
  }

  const bool waits_for_disk_;
  nat::NatSettings settings_{.inside_prefixes = {{kSubscriber, 24}},
                             .external_prefixes = {{{0xCB007100}, 30}}};
  test::PacketSpec segment_{.protocol = packet::Protocol::kTcp,
                            .source = {kSubscriber, 2000},
                            .destination = {{0xC0000201}, 80},
                            .sequence = 100,
                            .acknowledgment = 501};
  const log::BatchHeader header_{.position = {3, 0}};
  nat::NatState state_{{.max_connections = 1000}, 1};
  log::BatchLog log_{std::size_t{16} << 20};
  log::Sequencer sequencer_{1, std::size_t{512} << 10};
  MemoryPort port_;
  MemoryQueue& queue_ = port_.get_queue(0);
  ManualClock clock_;
  test::WorkerNode node_{0,
                         state_,
                         sequencer_,
                         log_,
                         port_,
                         clock_,
                         std::mt19937_64(1),
                         {.replication = {.output_commit = GetParam(), .wait_for_disk = waits_for_disk_},
                          .datapath = {.worker_count = 1, .busy_poll_us = 0}}};
};

TEST_P(WorkerTest, WakesTheLinkTaskAndEmitsAfterTheCommit) {
  node_.workers.get_link_feedback().set_link_asleep(true);
  node_.run_until_idle();
  EXPECT_EQ(node_.network.wake_count, 1U);
  commit_answers();
  EXPECT_TRUE(queue_.get_output().empty());
  node_.run_step();
  EXPECT_EQ(queue_.get_output().size(), 1U);
}

TEST_P(WorkerTest, DropsPacketsFromAnotherShardsAddressUnlessThePolicyIsNewerThanThatReport) {
  const auto count_emitted = [&](std::uint16_t source_port) {
    const std::size_t previous_count = queue_.get_output().size();
    add_packet(source_port);
    for (int round = 0; round < 4; ++round) {
      node_.run_until_idle();
      if (sequencer_.seal_batch(header_, log_)) node_.commit_batches(log_.get_last_batch());
    }
    return queue_.get_output().size() - previous_count;
  };
  const AddressSet pool(settings_.external_prefixes);
  state_.foreign_addresses.set_addresses({AddressSet({{Ipv4Address{0}, 0}}) - pool, {5, 1}});
  EXPECT_EQ(count_emitted(1000), 2U);
  state_.foreign_addresses.set_addresses({pool, {5, 1}});
  EXPECT_EQ(count_emitted(1000), 0U) << "an open connection";
  EXPECT_EQ(count_emitted(1001), 0U) << "a new connection";
  EXPECT_EQ(count_drops(packet::DropReason::kAddressDraining), 2U);
  for (const std::uint32_t granted_address_count : {1, 2}) {
    const auto policy = nat::derive_policy(state_, settings_, {}, {}, nullptr, {{5, granted_address_count}});
    nat::append_policy(state_, sequencer_, log_, header_, policy, nat::encode_policy(policy->get_data()));
    node_.commit_batches(log_.get_last_batch());
    EXPECT_EQ(count_emitted(1000), granted_address_count - 1);
  }
}

TEST_P(WorkerTest, WakesTheLinkTaskForMessagesThatFoundTheInboxFull) {
  node_.run_until_idle();
  for (int count = 0; count < 2; ++count) {
    node_.relay.handle_fragment_reports(1, {});
    EXPECT_EQ(node_.relay.relay_messages(1), count == 0);
  }
  node_.workers.get_link_feedback().set_link_asleep(true);
  node_.worker.step(clock_.now_ns);
  EXPECT_EQ(node_.network.wake_count, 1U);
}

TEST_P(WorkerTest, BoundsTheRequestsThatItCannotRun) {
  node_.controller.set_writable_epoch(0);
  MessageQueue message;
  message.push_message({.epoch = 3, .holder = {.node = 1}},
                       get_array_bytes<Request>(std::vector<Request>(kMaxRequestsPerMessage)));
  for (std::size_t bytes = 0; bytes < std::size_t{32} << 20; bytes += message.get_bytes().size()) {
    node_.relay.handle_requests(1, message.get_bytes());
    node_.run_step();
  }
  EXPECT_LT(node_.worker.get_server().get_backlog().get_bytes().size(), std::size_t{17} << 20);
  EXPECT_EQ(node_.network.reset_count, 0U);
}

// The primary keeps its lease while its only replica answers heartbeats but stores no batch.
TEST_P(WorkerTest, BoundsItsOwnRequestsThatItCannotRun) {
  node_.controller.set_writable_epoch(0);
  for (std::size_t bytes = 0; bytes < std::size_t{18} << 20; bytes += kMaxBurstSize * sizeof(Request)) {
    for (std::size_t count = 0; count < kMaxBurstSize; ++count) add_packet(1000);
    advance_time(0);
    for (int half = 0; half < 2; ++half) advance_time(kHoldLimitNs / 2 + 1);
  }
  EXPECT_LT(node_.worker.get_server().get_backlog().get_bytes().size(), std::size_t{17} << 20);
}

TEST_P(WorkerTest, ShortBurstsDoNotEndTheDiscardingOfAStaleQueue) {
  advance_time(0);
  commit_answers();
  advance_time(0);
  ASSERT_EQ(queue_.take_output().size(), 1U);
  for (int count = 0; count < 1000; ++count) add_packet(1000);
  queue_.max_burst_size = 0;
  advance_time(kHoldLimitNs);
  queue_.max_burst_size = 100;
  advance_time(0);
  EXPECT_EQ(count_drops(packet::DropReason::kNotPrimary), 1000U);
  add_packet(1000);
  advance_time(0);
  if (GetParam() == config::OutputCommit::kAll) commit_batch();
  advance_time(0);
  EXPECT_EQ(queue_.get_output().size(), 1U);
}

TEST_P(WorkerTest, AFrameBehindARefusedOneIsCounted) {
  advance_time(0);
  commit_answers();
  advance_time(0);
  const Endpoint external = test::read_translation({}, queue_.take_output().at(0).bytes).source;
  const TestFrame reply{test::build_frame({.source = {{0xC0000201}, 1000}, .destination = external}),
                        Side::kOutside};
  const auto run_burst = [&] {
    for (int round = 0; round < 3; ++round) {
      advance_time(10 * kMillisecondNs);
      sequencer_.seal_batch(header_, log_);
      node_.commit_batches(log_.get_last_batch());
    }
  };
  queue_.add_input(reply);  // The first reply changes the connection.
  run_burst();
  queue_.full_side = Side::kOutside;
  add_packet(1000);
  queue_.add_input(reply);
  run_burst();
  ASSERT_EQ(queue_.get_output().size(), 2U);
  EXPECT_EQ(count_drops(packet::DropReason::kTransmitFailed), 1U);
  for (BatchIndex batch = 1; batch <= log_.get_last_batch(); ++batch)
    recovery::fold_counters(state_.counters, std::array{log_.get_batch(batch)});
  EXPECT_EQ(state_.counters.load(nat::get_traffic_counter(0, Side::kOutside)).packet_count, 2);
  EXPECT_EQ(state_.counters.load(nat::get_traffic_counter(0, Side::kInside)).packet_count,
            GetParam() == config::OutputCommit::kAll ? 2 : 1);  // With "all" the count precedes the frame.
}

TEST_P(WorkerTest, AStallJustBeforeTheReceiveMakesItsFramesStale) {
  queue_.before_receive = [&, has_stalled = false]() mutable {
    if (std::exchange(has_stalled, true)) return;
    clock_.now_ns += kHoldLimitNs;
    node_.renew_lease();
  };
  advance_time(0);
  EXPECT_EQ(count_drops(packet::DropReason::kNotPrimary), 1U);
  EXPECT_EQ(node_.workers.get_statistics().created_connection_count, 0U);
}

TEST_P(WorkerTest, NoValueInAPeersRequestStopsTheWorker) {
  std::mt19937 random(1);
  for (std::uint32_t count = 0; count < 20'000; ++count) {
    const auto protocol = count % 2 == 0 ? packet::Protocol::kTcp : packet::Protocol::kUdp;
    Request request{.sequence = count};
    request.route_request.flags = nat::RouteRequest::kMayCreate;
    request.route_request.input.key = {{kSubscriber.value + 1}, {0xC0000201}, 2000, 80, protocol};
    request.route_request.input.tcp.flags = packet::kTcpSyn;
    MessageQueue message;
    message.push_message({.epoch = 3, .holder = {count, 1}}, get_object_bytes(request));
    std::vector bytes(message.get_bytes().begin(), message.get_bytes().end());
    for (int change = 0; change < 2; ++change) bytes[random() % bytes.size()] = random();
    node_.relay.handle_requests(1, bytes);
    node_.relay.handle_connection_reset(1);
    node_.run_step();
    node_.worker.get_server().get_backlog().clear();  // A message of a later epoch would block the rest.
    if (count % 256 == 0) commit_batch();
  }
  node_.run_until_idle();
  EXPECT_GT(node_.workers.get_statistics().remote_request_count, 5000U);
}

TEST_P(WorkerTest, DoesNotTransmitIfTheLeaseEndsDuringAStep) {
  node_.run_step();
  commit_answers();
  clock_.now_ns += ForwardingLimits().get_usable_lease_ns();
  node_.worker.step(clock_.now_ns - 1);
  EXPECT_TRUE(queue_.get_output().empty());
  advance_time(0);
  EXPECT_EQ(queue_.get_output().size(), 1U);
}

TEST_P(WorkerTest, PacketsThatWaitForTheDisksLeaveHalfOfTheHoldQueue) {
  const std::size_t capacity = queue_.get_buffer_count() / 2;
  node_.controller.set_durable_batch(0);
  for (std::uint32_t count = 2; count <= capacity / 2; ++count) {
    const std::uint32_t host = count % 256;  // None is a heavy source.
    queue_.add_input({test::build_frame(
        {.source = {{kSubscriber.value + host}, 1000}, .destination = {{0xC0000200 + host}, 1000}})});
    if (count % 128 != 0) continue;
    advance_time(kMillisecondNs);
    commit_batch();
  }
  add_packet(1001);
  node_.run_until_idle();
  commit_batch();
  node_.run_until_idle();
  EXPECT_EQ(count_drops(packet::DropReason::kDiskWait), 1U);
  EXPECT_EQ(queue_.get_owned_count(), capacity / 2);
}

TEST_P(WorkerTest, AnExpiredDiskWaitDoesNotReopenATerminatedConnection) {
  node_.controller.set_durable_batch(0);
  node_.run_until_idle();
  commit_batch();
  advance_time(kSecondNs);
  ASSERT_EQ(count_drops(packet::DropReason::kHoldTimeout), 1U);
  const packet::FlowKey key =
      packet::make_flow_key({kSubscriber, 1000}, {{0xC0000201}, 1000}, packet::Protocol::kUdp, Side::kInside);
  const GroupTimeMs now_ms = node_.group_clock.get_time(clock_.now_ns);
  node_.worker.get_server().get_executor().execute(
      {.type = nat::RecordType::kTermination, .subscriber = 0, .input = {key}, .time_ms = now_ms});
  commit_batch();
  node_.controller.set_durable_batch(kMaxBatchIndex);
  node_.run_until_idle();
  EXPECT_FALSE(node_.worker.get_server().has_waiting_requests());
  EXPECT_FALSE(state_.find_connection(key).version.row.is_live(now_ms));
}

TEST_P(WorkerTest, ABacklogPausesALateSweeperWithinABudget) {
  node_.run_until_idle();
  node_.controller.set_reserver_paused(true);
  // Returns the index of the first of these steps of 1 ms that runs the sweeper, or step_count.
  const auto run_steps = [this](int step_count, WorkerLoad load) {
    int first_index = step_count;
    for (int index = 0; index < step_count; ++index) {
      clock_.now_ns += kMillisecondNs;
      if (node_.worker.get_server().run_step(clock_.now_ns, load)) first_index = std::min(first_index, index);
    }
    return first_index;
  };
  EXPECT_EQ(run_steps(3000, WorkerLoad::kLight), 0);
  EXPECT_EQ(run_steps(1000, WorkerLoad::kBacklog), 399);
  // The backlog has not refilled the budget, so the sweeper waits only until it is late.
  EXPECT_LT(run_steps(1000, WorkerLoad::kBacklog), 50);
  EXPECT_EQ(run_steps(800, WorkerLoad::kBusy), 0);
  EXPECT_EQ(run_steps(1000, WorkerLoad::kBacklog), 199);
}

TEST_P(WorkerTest, JudgesNoFrameDuringAPause) {
  {
    const log::WorkerPause pause(state_.worker_gate);
    EXPECT_TRUE(pause.is_complete());
    node_.run_until_idle();
    EXPECT_EQ(node_.workers.get_statistics().created_connection_count, 0U);
  }
  node_.run_step();
  EXPECT_EQ(node_.workers.get_statistics().created_connection_count, 1U);
}

TEST_P(WorkerTest, OnlyALongPauseCountsAsAStall) {
  const auto measure_stall_ns = [this](int duration_ms) {
    MonotonicNs stall_ns = 0;
    for (; duration_ms > 0; --duration_ms) {
      advance_time(kMillisecondNs);
      stall_ns = node_.workers.measure_delays(clock_.now_ns).stall_ns;
    }
    return stall_ns;
  };
  auto pause = std::make_unique<log::WorkerPause>(state_.worker_gate);
  EXPECT_EQ(measure_stall_ns(200), 0);
  EXPECT_GE(measure_stall_ns(100), 40 * kMillisecondNs);
  pause.reset();
  EXPECT_EQ(measure_stall_ns(2), 0);
}

TEST_P(WorkerTest, AWorkersOwnStallCountsAtOnceDuringAPause) {
  const log::WorkerPause pause(state_.worker_gate);
  advance_time(kMillisecondNs);
  for (int elapsed_ms = 0; elapsed_ms < 30; ++elapsed_ms, clock_.now_ns += kMillisecondNs)
    EXPECT_EQ(node_.workers.measure_delays(clock_.now_ns).stall_ns, elapsed_ms * kMillisecondNs);
}

// With wait_for_disk, one open UDP connection, and disks that sync nothing after that.
class UnreleasedPolicyTest : public WorkerTest {
 protected:
  UnreleasedPolicyTest() : WorkerTest(/*waits_for_disk=*/true) {
    settings_.outside_mtu = 1000;
    commit_batch();
    commit_settings();
    finish_work();
    node_.controller.set_durable_batch(log_.get_last_batch());
  }

  void finish_work() {
    for (int count = 0; count < 4; ++count) {
      advance_time(kMillisecondNs);
      commit_batch();
    }
  }
  // Returns whether it leaves.
  bool send_packet(std::size_t payload_bytes) {
    const std::size_t frame_count = queue_.get_output().size();
    queue_.add_input({test::build_frame({.source = {kSubscriber, 1000},
                                         .destination = {{0xC0000201}, 1000},
                                         .dont_fragment = true,
                                         .payload = test::make_payload(payload_bytes)})});
    finish_work();
    return queue_.get_output().size() > frame_count;
  }
  void expect_one_frame_after_sync() {
    const std::size_t frame_count = queue_.get_output().size();
    node_.controller.set_durable_batch(kMaxBatchIndex);
    finish_work();
    EXPECT_EQ(queue_.get_output().size(), frame_count + 1);
  }
};

TEST_P(UnreleasedPolicyTest, OnlyAPacketThatNeedsTheRaisedMtuWaits) {
  for (const std::uint16_t mtu : {1400, 1500}) {
    settings_.outside_mtu = mtu;
    commit_settings();
  }
  EXPECT_TRUE(send_packet(900));
  EXPECT_FALSE(send_packet(1200));
  expect_one_frame_after_sync();
}

TEST_P(UnreleasedPolicyTest, OnlyAPacketThatTheReplacedTimeoutWouldRefreshWaits) {
  advance_time(2 * kSecondNs);  // The new timeout then shortens no deadline.
  settings_.timeouts.udp_ms = 299'000;
  commit_settings();
  EXPECT_TRUE(send_packet(100));
  advance_time(36 * kSecondNs);  // 299.5 s are left.
  EXPECT_FALSE(send_packet(100));
  expect_one_frame_after_sync();
}

TEST_P(UnreleasedPolicyTest, TheOldestOfManyReloadsStillCountsAndStopsNoOtherPacket) {
  for (settings_.outside_mtu = 1400; settings_.outside_mtu < 1440; ++settings_.outside_mtu) commit_settings();
  EXPECT_TRUE(send_packet(900));
  EXPECT_FALSE(send_packet(1200));
  expect_one_frame_after_sync();
}

TEST_P(UnreleasedPolicyTest, TheTimeoutOfTheOldestOfManyReloadsStillCounts) {
  advance_time(2 * kSecondNs);
  settings_.timeouts.udp_ms = 299'000;
  for (settings_.outside_mtu = 1400; settings_.outside_mtu < 1440; ++settings_.outside_mtu) commit_settings();
  EXPECT_TRUE(send_packet(100));
  advance_time(36 * kSecondNs);  // 299.5 s are left.
  EXPECT_FALSE(send_packet(100));
  expect_one_frame_after_sync();
}

INSTANTIATE_TEST_SUITE_P(Dependency, UnreleasedPolicyTest,
                         testing::Values(config::OutputCommit::kDependency));

// With wait_for_disk and one established TCP connection.
class StalledBacklogTest : public WorkerTest {
 protected:
  StalledBacklogTest() : WorkerTest(/*waits_for_disk=*/true) { establish_connection(); }

  // The server runs no request while the group clock is stopped.
  void stall_backlog() {
    node_.group_clock.continue_after(node_.group_clock.get_time(clock_.now_ns), clock_.now_ns);
  }
  void resume_backlog_after(MonotonicNs delay_ns) {
    node_.run_until_idle();
    for (int half = 0; half < 2; ++half) advance_time(delay_ns / 2);
    ASSERT_TRUE(node_.worker.get_server().has_waiting_requests());
    node_.group_clock.extend_limit(clock_.now_ns, kSecondNs);
    send_segments({});
    ASSERT_FALSE(node_.worker.get_server().has_waiting_requests());
  }
};

TEST_P(StalledBacklogTest, AnExpiredResetHasNoEffect) {
  stall_backlog();
  send_segments({packet::kTcpRst});
  resume_backlog_after(kSecondNs);
  EXPECT_EQ(count_drops(packet::DropReason::kHoldTimeout), 1U);
  EXPECT_FALSE(find_tcp_row().tcp.is_reset());
}

TEST_P(StalledBacklogTest, AHeldResetBehindAnExpiredRequestIsAppliedAndEmitted) {
  const std::size_t frame_count = queue_.get_output().size();
  const std::uint64_t connection_count = node_.workers.get_statistics().created_connection_count;
  stall_backlog();
  add_packet(1001);
  node_.run_until_idle();
  advance_time(kHoldLimitNs / 2);
  send_segments({packet::kTcpRst});
  resume_backlog_after(kHoldLimitNs - kMillisecondNs);
  EXPECT_EQ(node_.workers.get_statistics().created_connection_count, connection_count);
  EXPECT_EQ(queue_.get_output().size(), frame_count + 1);
  EXPECT_TRUE(find_tcp_row().tcp.is_reset());
}

TEST_P(StalledBacklogTest, AnExpiredSegmentUndoesAnEarlierReset) {
  send_segments({packet::kTcpRst});
  ASSERT_TRUE(find_tcp_row().tcp.is_reset());
  stall_backlog();
  send_segments({packet::kTcpAck});
  resume_backlog_after(kSecondNs);
  EXPECT_EQ(count_drops(packet::DropReason::kHoldTimeout), 1U);
  EXPECT_FALSE(find_tcp_row().tcp.is_reset());
}

TEST_P(StalledBacklogTest, AReportOfAnEmittedSegmentDoesNotExpire) {
  send_segments({packet::kTcpRst});
  ASSERT_TRUE(find_tcp_row().tcp.is_reset());
  advance_time(kHoldLimitNs / 2);
  stall_backlog();
  HoldQueue held_frames(1);
  MessageQueue outbox;
  RequestClient client({.node_id = 7}, held_frames, node_.worker.get_server().get_backlog(), outbox);
  client.handle_epoch({.epoch = 3}, {});
  client.add_emitted_segment({find_tcp_row().get_key(Side::kInside), {101, 501, 0, packet::kTcpAck}},
                             node_.group_clock.get_time_ns(clock_.now_ns));
  client.send_requests(clock_.now_ns);
  resume_backlog_after(kSecondNs);
  EXPECT_FALSE(find_tcp_row().tcp.is_reset());
}

INSTANTIATE_TEST_SUITE_P(Dependency, StalledBacklogTest, testing::Values(config::OutputCommit::kDependency));

TEST(WorkerGate, APauseWaitsForTheRunningBurst) {
  log::WorkerGate gate(2);
  std::optional<log::WorkerPause> pause;
  gate.run_burst(1, [&] { EXPECT_FALSE(pause.emplace(gate).is_complete()); });
  EXPECT_TRUE(pause && pause->is_complete());
}

// Expiry and idle reservations are due in each of these steps.
TEST_P(WorkerTest, ADrainWaitsForHeldFramesAndCountsButNotForBackgroundWork) {
  node_.workers.drain_workers(clock_.now_ns);
  for (int step = 0; step < 300; ++step) advance_time(kMillisecondNs);
  for (int step = 0; step < 2; ++step) {
    EXPECT_FALSE(node_.workers.drain_workers(clock_.now_ns));
    commit_batch();
    for (int repeat = 0; repeat < 2; ++repeat) {
      clock_.now_ns += kMillisecondNs;
      node_.run_step();
    }
  }
  EXPECT_TRUE(node_.workers.drain_workers(clock_.now_ns));
  EXPECT_EQ(queue_.get_output().size(), 1U);
}

TEST_P(WorkerTest, DropsAtTheHoldLimitEvenIfTheBatchCommitsThenAndTakesNoYoungerFrame) {
  node_.run_until_idle();
  add_packet(1001);
  advance_time(200 * kMillisecondNs);
  advance_time(kHoldLimitNs - 200 * kMillisecondNs);
  EXPECT_EQ(count_drops(packet::DropReason::kHoldTimeout), 0U);
  ++clock_.now_ns;
  commit_answers();
  node_.run_until_idle();
  EXPECT_EQ(count_drops(packet::DropReason::kHoldTimeout), 1U);
  ASSERT_EQ(queue_.get_output().size(), 1U);
  EXPECT_EQ(test::read_translation({}, queue_.get_output()[0].bytes).destination.port, 1001);
}

TEST_P(WorkerTest, BoundsTheHeldFrames) {
  const std::size_t capacity = queue_.get_buffer_count() / 2;
  for (std::size_t count = 0; count < capacity + 1000; ++count) add_packet(1000 + count % 500);
  advance_time(0);
  advance_time(30 * kMillisecondNs);
  EXPECT_GT(queue_.get_owned_count(), capacity / 2);
  EXPECT_LE(queue_.get_owned_count(), capacity);
}

TEST_P(WorkerTest, AFrameWaitsUntilItsPortIsOnTheDisks) {
  node_.controller.set_durable_batch(0);
  node_.run_until_idle();
  commit_answers();
  node_.run_until_idle();
  EXPECT_TRUE(queue_.get_output().empty());
  node_.controller.set_durable_batch(log_.get_last_batch());
  node_.run_until_idle();
  commit_answers();
  node_.run_until_idle();
  EXPECT_EQ(queue_.get_output().size(), 1U);
}

TEST_P(WorkerTest, AReadyFrameDoesNotExpireWithAnOlderOne) {
  node_.run_until_idle();
  add_packet(1001);
  advance_time(200 * kMillisecondNs);
  advance_time(kHoldLimitNs - 200 * kMillisecondNs);
  commit_answers();
  ++clock_.now_ns;
  node_.worker.step(clock_.now_ns - 1);  // The older frame reaches the hold limit during this step.
  EXPECT_EQ(count_drops(packet::DropReason::kHoldTimeout), 1U);
  ASSERT_EQ(queue_.get_output().size(), 1U);
  EXPECT_EQ(test::read_translation({}, queue_.get_output()[0].bytes).destination.port, 1001);
  advance_time(kMillisecondNs);
  commit_batch();
  for (BatchIndex batch = 1; batch <= log_.get_last_batch(); ++batch)
    recovery::fold_counters(state_.counters, std::array{log_.get_batch(batch)});
  EXPECT_EQ(state_.counters.load(nat::get_traffic_counter(0, Side::kInside)).packet_count,
            GetParam() == config::OutputCommit::kAll ? 2 : 1);
}

// With "all" the frames wait translated, and otherwise in the HoldQueue.
TEST_P(WorkerTest, AFrameThatOutlastsItsLeaseDoesNotLeaveAfterATermination) {
  add_packet(1001);
  node_.run_until_idle();
  commit_answers();
  node_.worker.get_server().get_executor().execute(
      {.type = nat::RecordType::kTermination,
       .subscriber = 0,
       .input = {{kSubscriber, {0xC0000201}, 1000, 1000, packet::Protocol::kUdp}},
       .time_ms = node_.group_clock.get_time(clock_.now_ns)});
  commit_batch();
  advance_time(ForwardingLimits().read_lease_ns);
  ASSERT_EQ(queue_.get_output().size(), 1U);
  EXPECT_EQ(test::read_translation({}, queue_.get_output()[0].bytes).destination.port, 1001);
}

// The executor stands in for the replay of a successor's batch.
TEST_P(WorkerTest, AnOverloadedPrimaryPassesAConnectionThatItsNextBarrierShows) {
  node_.controller.set_log_overloaded(true);
  for (std::uint16_t port = 1001; port < 5000; ++port) add_packet(port);
  ++clock_.now_ns;
  node_.run_until_idle();
  EXPECT_EQ(queue_.get_owned_count(), 0U);
  node_.controller.set_writable_epoch(0);
  node_.worker.get_server().get_executor().process(
      {{kSubscriber, {0xC0000201}, 4999, 4999, packet::Protocol::kUdp}},
      node_.group_clock.get_time(clock_.now_ns), true, nat::kNoSlot);
  commit_batch();
  advance_time(1);
  node_.controller.set_writable_epoch(3);  // For the counts, with output_commit = "all".
  node_.run_until_idle();
  commit_batch();
  node_.run_until_idle();
  EXPECT_EQ(count_drops(packet::DropReason::kOverload), 3999U);
  ASSERT_EQ(queue_.get_output().size(), 1U);
  EXPECT_EQ(test::read_translation({}, queue_.get_output()[0].bytes).destination.port, 4999);
}

TEST_P(WorkerTest, AnOverloadedPrimaryRefusesADatagramAtItsNextBarrierAndReleasesTheFlow) {
  node_.controller.set_log_overloaded(true);
  ++clock_.now_ns;
  node_.run_until_idle();
  node_.controller.set_log_overloaded(false);
  node_.run_until_idle();
  add_packet(1000);
  node_.run_until_idle();
  commit_batch();
  node_.run_until_idle();
  EXPECT_EQ(count_drops(packet::DropReason::kOverload), 0U);
  EXPECT_TRUE(queue_.get_output().empty());
  advance_time(1);
  commit_batch();
  node_.run_until_idle();
  EXPECT_EQ(count_drops(packet::DropReason::kOverload), 1U);
  EXPECT_EQ(queue_.get_output().size(), 1U);
  EXPECT_TRUE(node_.worker.get_held_frames().is_empty());
}

TEST_P(WorkerTest, ASteadySegmentBehindAHeldResetTakesEffectInOrder) {
  using packet::kTcpAck, packet::kTcpRst;
  establish_connection();
  send_segments({kTcpRst, kTcpAck, kTcpAck});
  EXPECT_FALSE(find_tcp_row().tcp.is_reset());
  send_segments({kTcpRst, kTcpAck, kTcpRst});
  EXPECT_TRUE(find_tcp_row().tcp.is_reset());
  EXPECT_EQ(queue_.get_output().size(), 10U);
}

TEST_P(WorkerTest, AReportFromLongBeforeAResetDoesNotUndoIt) {
  establish_connection();
  HoldQueue held_frames(1);
  MessageQueue outbox;
  RequestClient client({.node_id = 7}, held_frames, node_.worker.get_server().get_backlog(), outbox);
  client.handle_epoch({.epoch = 3}, {});
  const auto report_segment = [&](MonotonicNs age_ns) {
    client.add_emitted_segment({find_tcp_row().get_key(Side::kInside), {101, 501, 0, packet::kTcpAck}},
                               node_.group_clock.get_time_ns(clock_.now_ns) - age_ns);
    client.send_requests(clock_.now_ns);
    node_.run_until_idle();
  };
  // Just over half a period, and a whole one, of 32 bits of microseconds.
  for (const MonotonicNs age_ns : {2170 * kSecondNs, 4295 * kSecondNs}) {
    advance_time(age_ns);
    send_segments({packet::kTcpRst});
    advance_time(kSecondNs);
    report_segment(age_ns);
    EXPECT_TRUE(find_tcp_row().tcp.is_reset());
    report_segment(0);
    EXPECT_FALSE(find_tcp_row().tcp.is_reset());
    commit_batch();
  }
}

TEST_P(WorkerTest, AReportIsKeptUntilItIsAcknowledged) {
  establish_connection();
  send_segments({packet::kTcpRst});
  HoldQueue held_frames(1);
  MessageQueue outbox;
  RequestClient client({.node_id = 7}, held_frames, node_.worker.get_server().get_backlog(), outbox);
  const ResetTimeTable emitted_resets;
  SegmentVerifier verifier(node_.state, emitted_resets, client);
  MonotonicNs now_ns = clock_.now_ns;
  // Returns the number of sends, all of which are lost.
  const auto run_verifier = [&](MonotonicNs duration_ns) {
    for (const MonotonicNs end_ns = now_ns + duration_ns; now_ns < end_ns; now_ns += kMillisecondNs)
      verifier.verify_segments(now_ns, 0, now_ns);
    int send_count = 0;
    for (; !outbox.is_empty(); outbox.pop_message())
      send_count += outbox.get_first().header.kind == MessageKind::kPackets ? 1 : 0;
    return send_count;
  };
  client.handle_epoch({.epoch = 4}, {});
  verifier.begin_burst(1, now_ns, node_.group_clock.get_time_ns(now_ns), 0);
  verifier.add_packet({find_tcp_row().get_key(Side::kInside), {101, 501, 0, packet::kTcpAck}}, 0);
  EXPECT_EQ(run_verifier(20 * kSecondNs), 10);

  client.handle_epoch({.epoch = 4, .generation = 1}, {});
  EXPECT_EQ(run_verifier(2 * kMillisecondNs), 1);
  const Answer answer{.sequence = client.send_counts(now_ns), .part = Answer::Part::kCounts};
  client.handle_answers(get_object_bytes(answer));
  EXPECT_EQ(run_verifier(kSecondNs), 0);
  EXPECT_FALSE(verifier.has_work(now_ns));
}

TEST_P(WorkerTest, DoesNotTransmitAfterItsLeaseIsRevoked) {
  node_.run_until_idle();
  commit_answers();
  node_.controller.set_read_barrier(std::nullopt);
  node_.run_until_idle();
  EXPECT_TRUE(queue_.get_output().empty());
}

// With "all", an expected failure: a known issue.
TEST_P(WorkerTest, AnExpiredFrameIsNotCounted) {
  node_.run_until_idle();
  commit_answers();
  advance_time(kHoldLimitNs + 1);
  commit_batch();
  ASSERT_EQ(count_drops(packet::DropReason::kHoldTimeout), 1U);
  for (BatchIndex batch = 1; batch <= log_.get_last_batch(); ++batch)
    recovery::fold_counters(state_.counters, std::array{log_.get_batch(batch)});
  const std::uint64_t packet_count =
      state_.counters.load(nat::get_traffic_counter(0, Side::kInside)).packet_count;
  if (GetParam() == config::OutputCommit::kAll) {
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(packet_count, 0U), "packet_count");
  } else {
    EXPECT_EQ(packet_count, 0U);
  }
}

TEST_P(WorkerTest, ACaptureOfASubscriberHasItsLaterFragmentsOnBothSides) {
  send_segments({packet::kTcpSyn});
  const Endpoint remote{{0xC0000201}, 1000};
  const Endpoint external = test::read_translation({}, queue_.take_output().at(0).bytes).source;
  const auto start_capture = [&](Ipv4Address address) {
    const nat::SubscriberId subscriber = nat::SubscriberId::from_address(address);
    return node_.workers.get_diagnostics().start_capture({.subscribers = std::pair(subscriber, subscriber)});
  };
  const auto capture = start_capture(kSubscriber);
  const auto other_capture = start_capture({kSubscriber.value + 1});
  for (const Side side : {Side::kInside, Side::kOutside}) {
    const test::PacketSpec spec{.source = side == Side::kInside ? Endpoint{kSubscriber, 1000} : remote,
                                .destination = side == Side::kInside ? remote : external,
                                .payload = test::make_payload(24)};
    queue_.add_input({test::build_fragment_frame(spec, 0, 16), side});
    queue_.add_input({test::build_fragment_frame(spec, 16, SIZE_MAX), side});
    send_segments({});
  }
  std::array<std::size_t, 2> counts{};
  const auto count_packet = [&](const CapturedPacket& packet, Bytes /*bytes*/) {
    ++counts[to_index(packet.side)];
  };
  capture->take_packets(count_packet);
  other_capture->take_packets(count_packet);
  EXPECT_EQ(counts, (std::array<std::size_t, 2>{4, 4}));
}

TEST_P(WorkerTest, ExpectedFailureACaptureOmitsAFragmentWhoseFirstOneIsAtAnotherNode) {
  send_segments({packet::kTcpSyn});
  const Endpoint external = test::read_translation({}, queue_.take_output().at(0).bytes).source;
  const test::PacketSpec spec{
      .source = {{0xC0000201}, 1000}, .destination = external, .payload = test::make_payload(24)};
  const nat::SubscriberId subscriber = nat::SubscriberId::from_address(kSubscriber);
  const auto capture =
      node_.workers.get_diagnostics().start_capture({.subscribers = std::pair(subscriber, subscriber)});
  std::size_t outside_count = 0;
  const auto receive_fragment = [&](std::size_t begin_offset, std::size_t end_offset) {
    queue_.add_input({test::build_fragment_frame(spec, begin_offset, end_offset), Side::kOutside});
    send_segments({});
    capture->take_packets([&](const CapturedPacket& packet, Bytes /*bytes*/) {
      outside_count += packet.side == Side::kOutside ? 1 : 0;
    });
  };
  receive_fragment(16, SIZE_MAX);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outside_count, 1U), "outside_count");
  receive_fragment(0, 16);  // It appears only if this node gets the first fragment too.
  EXPECT_EQ(outside_count, 2U);
}

TEST_P(WorkerTest, ACaptureOfASubscriberHasAFragmentThatPrecedesTheFirstOne) {
  send_segments({packet::kTcpSyn});
  const Endpoint external = test::read_translation({}, queue_.take_output().at(0).bytes).source;
  const auto start_capture = [&](Ipv4Address address) {
    const nat::SubscriberId subscriber = nat::SubscriberId::from_address(address);
    return node_.workers.get_diagnostics().start_capture({.subscribers = std::pair(subscriber, subscriber)});
  };
  const auto capture = start_capture(kSubscriber);
  const auto other_capture = start_capture({kSubscriber.value + 1});
  const test::PacketSpec spec{
      .source = {{0xC0000201}, 1000}, .destination = external, .payload = test::make_payload(24)};
  const auto count_received_packets = [](PacketCapture& source) {
    std::size_t count = 0;
    source.take_packets(
        [&](const CapturedPacket& packet, Bytes /*bytes*/) { count += packet.is_received ? 1 : 0; });
    return count;
  };
  queue_.add_input({test::build_fragment_frame(spec, 16, SIZE_MAX), Side::kOutside});
  send_segments({});
  EXPECT_EQ(count_received_packets(*capture), 0U);
  queue_.add_input({test::build_fragment_frame(spec, 0, 16), Side::kOutside});
  send_segments({});
  EXPECT_EQ(count_received_packets(*capture), 2U);
  EXPECT_EQ(count_received_packets(*other_capture), 0U);
}

TEST_P(WorkerTest, AnOverloadEndsWithItsEpoch) {
  RequestServer& server = node_.worker.get_server();
  const std::vector<Request> requests(kMaxRequestsPerMessage);
  for (int step = 0; step < 30; ++step) {
    for (int count = 0; count < 4; ++count)
      server.get_backlog().push_request({.epoch = 3, .holder = {.node = 1}},
                                        get_array_bytes<Request>(requests));
    clock_.now_ns += kMillisecondNs;
    node_.run_step();
  }
  ASSERT_TRUE(server.refuses_connections());
  node_.controller.set_writable_epoch(0);
  node_.run_until_idle();
  add_packet(1001);
  node_.run_until_idle();
  ASSERT_TRUE(sequencer_.seal_batch({.position = {6, 0}}, log_));
  node_.commit_batches(log_.get_last_batch());
  node_.controller.set_writable_epoch(6);
  node_.run_until_idle();
  EXPECT_EQ(node_.workers.get_statistics().created_connection_count, 2U);
}

TEST_P(WorkerTest, TheRequestsThatAnElectionRepeatsAreNoOverloadUnlessTheyGoOn) {
  node_.controller.set_writable_epoch(0);
  node_.run_until_idle();
  ASSERT_TRUE(sequencer_.seal_batch({.position = {6, 0}}, log_));
  node_.commit_batches(log_.get_last_batch());
  node_.controller.set_writable_epoch(6);
  node_.run_until_idle();
  RequestServer& server = node_.worker.get_server();
  const std::vector<Request> requests(kMaxRequestsPerMessage);
  for (int step = 0; step < 90; ++step) {
    ASSERT_FALSE(step <= 30 && server.refuses_connections()) << step;
    for (int count = 0; count < 4; ++count)
      server.get_backlog().push_request({.epoch = 6, .holder = {.node = 1}},
                                        get_array_bytes<Request>(requests));
    clock_.now_ns += kMillisecondNs;
    node_.run_step();
  }
  EXPECT_TRUE(server.refuses_connections());
}

TEST_P(WorkerTest, BoundsTheRequestsThatItsLinkCannotTake) {
  node_.controller.set_writable_epoch(0);
  ASSERT_TRUE(sequencer_.seal_batch({.position = {4, 0}}, log_));
  node_.commit_batches(log_.get_last_batch());
  node_.network.is_full = true;
  for (std::size_t bytes = 0; bytes < std::size_t{18} << 20; bytes += kMaxBurstSize * sizeof(Request)) {
    for (std::size_t count = 0; count < kMaxBurstSize; ++count) add_packet(1000);
    advance_time(0);
    for (int half = 0; half < 2; ++half) advance_time(kHoldLimitNs / 2 + 1);
  }
  node_.network.is_full = false;
  node_.run_until_idle();
  std::size_t sent_bytes = 0;
  for (const auto& message : node_.network.messages) sent_bytes += message.size();
  EXPECT_GT(sent_bytes, 0U);
  EXPECT_LT(sent_bytes, std::size_t{17} << 20);
}

INSTANTIATE_TEST_SUITE_P(OutputCommit, WorkerTest,
                         testing::Values(config::ReplicationConfig().output_commit,
                                         config::OutputCommit::kAll),
                         [](const auto& test) {
                           return test.param == config::OutputCommit::kAll ? "All" : "Default";
                         });

}  // namespace
}  // namespace ftnat::datapath
