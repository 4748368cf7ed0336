// Counts and requests that a primary's worker serves long after their packets arrived.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "nat/policy/policy_change.h"
#include "recovery/counter_folder.h"
#include "recovery/snapshot_diff.h"
#include "recovery/snapshot_loader.h"
#include "tests/base/manual_clock.h"
#include "tests/datapath/worker_node.h"
#include "tests/packet/ipv6_packet_builder.h"
#include "tests/packet/pcp_builder.h"
#include "tests/port/memory_port.h"
#include "tests/recovery/concurrent_nat.h"

namespace ftnat::datapath {
namespace {

// A primary and a replica that share the rows and the log.
class LateRequest : public testing::Test {
 protected:
  static constexpr std::uint64_t kFirstPrefixBits = 0x2001'0DB8'0100'0000;
  static constexpr Ipv4Address kFirstAddress{0x64400000};
  static constexpr Endpoint kRemote{{0xC0000201}, 443};

  explicit LateRequest(nat::FormatLevel format_level = nat::get_release_format_level())
      : state_({.max_connections = 1000, .format_level = format_level}, 1) {
    sequencer_.open_batch(1);
    const auto policy = nat::derive_policy(state_, settings_, {});
    nat::append_policy(state_, sequencer_, log_, header_, policy, nat::encode_policy(policy->get_data()));
    for (test::WorkerNode* node : {&primary_, &replica_}) node->controller.set_durable_batch(kMaxBatchIndex);
    primary_.controller.set_writable_epoch(3);
    run_for_ms(5);
  }

  void run_round(MonotonicNs duration_ns) {
    clock_.now_ns += duration_ns;
    ASSERT_TRUE(sequencer_.seal_batch(header_, log_));
    recovery::fold_counters(state_.counters, std::array{log_.get_batch(log_.get_last_batch())});
    for (test::WorkerNode* node : {&replica_, &primary_}) {
      if (node == &primary_ || !is_replica_lagging_) node->commit_batches(log_.get_last_batch());
      node->controller.age_commits(clock_.now_ns);
      node->renew_lease();
      node->run_until_idle();
      if (!is_link_stalled_) primary_.receive_requests(replica_);
    }
  }
  void run_for_ms(int duration_ms) {
    for (int count = 0; count < duration_ms; ++count) run_round(kMillisecondNs);
  }
  void send_ipv6_packet(NodeIndex node, std::uint64_t prefix_index) {
    ports_[node].get_queue(0).add_input({test::build_frame(test::make_ipv6_spec(
        {.source = {{}, 1000}, .destination = kRemote}, {kFirstPrefixBits + prefix_index, 1},
        embed_ipv4_address(settings_.nat64.prefix, kRemote.address)))});
    run_for_ms(5);
  }
  // The replica emits a packet of the first IPv6 subscriber and of the first IPv4 one. Their counts stay in
  // its link.
  void delay_counts() {
    const TestFrame ipv4_frame{test::build_frame({.source = {kFirstAddress, 1000}, .destination = kRemote})};
    ports_[0].get_queue(0).add_input(ipv4_frame);
    send_ipv6_packet(0, 0);
    is_link_stalled_ = true;
    ports_[1].get_queue(0).add_input(ipv4_frame);
    send_ipv6_packet(1, 0);
    ASSERT_EQ(ports_[1].get_queue(0).take_output().size(), 2U);
  }
  void resume_link() {
    is_link_stalled_ = false;
    run_for_ms(5);
  }
  void run_until_prefix_is_freed() {
    for (int count = 0; count < 400 && count_prefixes() > 0; ++count) run_round(50 * kMillisecondNs);
    ASSERT_EQ(count_prefixes(), 0U);
  }
  [[nodiscard]] std::uint32_t count_prefixes() const {
    return state_.bindings.get_used_prefixes().get_count();
  }
  [[nodiscard]] std::uint64_t count_packets(std::uint32_t subscriber) const {
    return state_.load_traffic(state_.get_policy(), subscriber, Side::kInside).packet_count;
  }
  [[nodiscard]] std::uint64_t count_ipv6_packets() const {
    return count_packets(state_.get_policy().get_prefix_subscriber(1));
  }

  void add_map_request(const test::PcpSpec& spec, std::uint16_t client_port) {
    test::PacketSpec request = test::make_pcp_request(spec);
    request.source.port = client_port;
    ports_[0].get_queue(0).add_input({test::build_frame(request)});
  }
  // One sync of the disks. Returns the responses that it releases.
  std::vector<test::PcpReply> sync_disks() {
    primary_.controller.set_durable_batch(log_.get_last_batch());
    run_for_ms(5);
    std::vector<test::PcpReply> replies;
    for (const TestFrame& frame : ports_[0].get_queue(0).take_output())
      replies.push_back(test::read_pcp_reply(frame.bytes));
    return replies;
  }

  const nat::NatSettings settings_ = [] {
    nat::NatSettings settings{.inside_prefixes = {{kFirstAddress, 24}},
                              .external_prefixes = {{{0xCB007100}, 30}},
                              .nat64 = {.prefix = {{0x2001'0DB8'0064'0000, 0}, 48},
                                        .inside_prefixes = {{{kFirstPrefixBits, 0}, 40}},
                                        .max_subscribers = 1}};
    settings.timeouts.udp_ms = settings.timeouts.port_block_quarantine_ms = 2000;
    settings.pcp = true;
    return settings;
  }();
  const log::BatchHeader header_{.position = {3, 0}};
  nat::NatState state_;
  log::BatchLog log_{std::size_t{16} << 20};
  log::Sequencer sequencer_{1, std::size_t{512} << 10};
  std::array<MemoryPort, 2> ports_;
  ManualClock clock_;
  test::WorkerNode primary_{0, state_, sequencer_, log_, ports_[0], clock_};
  test::WorkerNode replica_{1, state_, sequencer_, log_, ports_[1], clock_};
  bool is_link_stalled_ = false;
  bool is_replica_lagging_ = false;
};

TEST_F(LateRequest, ACountDoesNotReachTheNextSubscriberOfItsSlot) {
  delay_counts();
  run_until_prefix_is_freed();
  send_ipv6_packet(0, 1);
  ASSERT_EQ(count_ipv6_packets(), 1U);
  resume_link();
  EXPECT_EQ(count_ipv6_packets(), 1U);
  EXPECT_EQ(count_packets(0), 2U);
}

// The replica emits the second fragment by the primary's report, before it has released the binding's batch.
TEST_F(LateRequest, ALaggingReplicasFragmentOfANewSubscriberIsCounted) {
  is_replica_lagging_ = true;
  run_for_ms(300);  // The counts of the replica's released batch are then late.
  test::Ipv6Spec spec = test::make_ipv6_spec(
      {.source = {{}, 1000}, .destination = kRemote, .payload = test::ByteVector(24, 1)},
      {kFirstPrefixBits, 1}, embed_ipv4_address(settings_.nat64.prefix, kRemote.address));
  spec.fragment_identification = 1;
  ports_[0].get_queue(0).add_input({test::build_fragment_frame(spec, 0, 16)});
  ports_[1].get_queue(0).add_input({test::build_fragment_frame(spec, 16, SIZE_MAX)});
  run_for_ms(10);
  for (const auto& [peer, reports] : primary_.network.fragment_reports) {
    if (peer == replica_.self) replica_.relay.handle_fragment_reports(primary_.self, reports);
  }
  run_for_ms(5);
  ASSERT_EQ(ports_[1].get_queue(0).take_output().size(), 1U);
  EXPECT_EQ(count_ipv6_packets(), 2U);
}

TEST_F(LateRequest, ARepeatedCountDoesNotReachTheNextSubscriberOfItsSlot) {
  delay_counts();
  run_until_prefix_is_freed();
  send_ipv6_packet(0, 1);
  send_ipv6_packet(1, 1);
  replica_.network.messages.clear();
  replica_.relay.handle_connection_reset(primary_.self);
  resume_link();
  EXPECT_EQ(count_ipv6_packets(), 2U);
  EXPECT_EQ(count_packets(0), 2U);
}

TEST_F(LateRequest, ACountReachesASubscriberThatStillHasItsSlot) {
  delay_counts();
  run_for_ms(1000);
  ASSERT_EQ(count_ipv6_packets(), 1U);
  resume_link();
  EXPECT_EQ(count_ipv6_packets(), 2U);
}

// Otherwise the next binding could read the slot's counters before they have that count.
TEST_F(LateRequest, ACountPostponesTheReuseOfItsSlot) {
  constexpr std::uint64_t kLateCount = 15;
  delay_counts();
  for (std::uint64_t count = 1; count < kLateCount; ++count) send_ipv6_packet(1, 0);
  for (const auto& message : std::exchange(replica_.network.messages, {})) {
    for (int count = 0; count < 20; ++count) run_round(50 * kMillisecondNs);
    primary_.relay.handle_requests(replica_.self, message);
    run_for_ms(5);
  }
  EXPECT_EQ(count_ipv6_packets(), 1 + kLateCount);
  run_until_prefix_is_freed();
}

// The primary's rows are from a snapshot that is newer than the counts. The parameter is the format level.
class LateCountAfterSnapshot : public LateRequest, public testing::WithParamInterface<nat::FormatLevel> {
 protected:
  LateCountAfterSnapshot() : LateRequest(GetParam()) {}

  std::vector<std::uint8_t> create_snapshot() {
    recovery::SnapshotScanner scanner(state_, 1, {.position = log_.get_position()});
    return scan_snapshot(scanner);
  }
  void load_snapshot(Bytes snapshot) {
    recovery::SnapshotLoader(state_).load_snapshot(snapshot);
    ASSERT_TRUE(state_.rebuild_derived_state(1));
  }
};

// With output_commit = "all", the answer to a discarded count would release an uncounted packet.
TEST_P(LateCountAfterSnapshot, ReachesASubscriberThatStillHasItsSlot) {
  delay_counts();
  run_for_ms(300);
  load_snapshot(create_snapshot());
  ASSERT_EQ(count_ipv6_packets(), 1U);
  resume_link();
  EXPECT_EQ(count_ipv6_packets(), 2U);
}

TEST_P(LateCountAfterSnapshot, ReachesASubscriberThatADifferenceHasAdded) {
  const std::vector<std::uint8_t> empty_snapshot = create_snapshot();
  delay_counts();
  run_for_ms(300);
  const std::vector<std::uint8_t> snapshot = create_snapshot();
  load_snapshot(empty_snapshot);
  recovery::SnapshotDiff difference(state_);
  difference.compute(snapshot, 1);
  const recovery::ReplayOptions options;
  ASSERT_TRUE(difference.apply([&]() -> const recovery::ReplayOptions& { return options; }));
  ASSERT_EQ(count_ipv6_packets(), 1U);
  resume_link();
  EXPECT_EQ(count_ipv6_packets(), 2U);
}

TEST_P(LateCountAfterSnapshot, DoesNotReachASubscriberThatWasBoundAfterTheSnapshot) {
  delay_counts();
  load_snapshot(create_snapshot());
  run_until_prefix_is_freed();
  send_ipv6_packet(0, 1);
  resume_link();
  EXPECT_EQ(count_ipv6_packets(), 1U);
}

// Release 0.5.0 reads the whole word as the prefix's length.
TEST_P(LateCountAfterSnapshot, ARowHasItsBindingBatchOnlyFromLevel1) {
  send_ipv6_packet(0, 0);
  const auto words = std::bit_cast<std::array<std::uint64_t, 6>>(state_.bindings.prefixes.load(1).row);
  const std::uint64_t expected_batch =
      GetParam() == 0 ? 0 : state_.bindings.prefixes.get_batch(1).get_value();
  EXPECT_EQ(words[1], expected_batch << 8 | 64);
}

INSTANTIATE_TEST_SUITE_P(FormatLevels, LateCountAfterSnapshot, testing::Values(0, 1));

using LateCountAfterLevel1Snapshot = LateCountAfterSnapshot;

TEST_P(LateCountAfterLevel1Snapshot, DoesNotReachTheNextSubscriberOfItsSlot) {
  delay_counts();
  run_until_prefix_is_freed();
  send_ipv6_packet(0, 1);
  load_snapshot(create_snapshot());
  resume_link();
  EXPECT_EQ(count_ipv6_packets(), 1U);
  EXPECT_EQ(count_packets(0), 2U);
}

INSTANTIATE_TEST_SUITE_P(FormatLevels, LateCountAfterLevel1Snapshot, testing::Values(1));

using LateCountAfterLevel0Snapshot = LateCountAfterSnapshot;

// Nothing in the snapshot tells whether the slot was bound before or after the count.
TEST_P(LateCountAfterLevel0Snapshot, ExpectedFailureReachesTheNextSubscriberOfItsSlot) {
  delay_counts();
  run_until_prefix_is_freed();
  send_ipv6_packet(0, 1);
  load_snapshot(create_snapshot());
  resume_link();
  const std::uint64_t packet_count = count_ipv6_packets();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(packet_count, 1U), "packet_count");
}

INSTANTIATE_TEST_SUITE_P(FormatLevels, LateCountAfterLevel0Snapshot, testing::Values(0));

TEST_F(LateRequest, ARequestThatWasDelayedOnItsWayOpensNoConnection) {
  for (const int delay_ms : {700, 800}) {
    is_link_stalled_ = true;
    const Endpoint source{kFirstAddress, static_cast<std::uint16_t>(delay_ms)};
    ports_[1].get_queue(0).add_input({test::build_frame({.source = source, .destination = kRemote})});
    run_for_ms(delay_ms);
    resume_link();
    const std::size_t expected_count = delay_ms == 700 ? 1 : 0;
    EXPECT_EQ(ports_[1].get_queue(0).take_output().size(), expected_count);
    const packet::FlowKey key = packet::make_flow_key(source, kRemote, packet::Protocol::kUdp, Side::kInside);
    EXPECT_EQ(state_.find_connection(key).slot != nat::kNoSlot, expected_count == 1);
  }
}

TEST_F(LateRequest, AHintThatWasDelayedOnItsWayAddsNoIdleTime) {
  nat::NatSettings settings = settings_;
  settings.timeouts.udp_ms = 300'000;
  const auto policy = nat::derive_policy(state_, settings, {});
  nat::append_policy(state_, sequencer_, log_, header_, policy, nat::encode_policy(policy->get_data()));
  const Endpoint source{kFirstAddress, 1000};
  const TestFrame frame{test::build_frame({.source = source, .destination = kRemote})};
  const auto get_row = [&] {
    return state_
        .find_connection(packet::make_flow_key(source, kRemote, packet::Protocol::kUdp, Side::kInside))
        .version.row;
  };
  ports_[1].get_queue(0).add_input(frame);
  run_for_ms(5);
  for (const int delay_ms : {5, 800}) {
    const std::int64_t remaining_ms =
        get_row().get_remaining_ms(primary_.group_clock.get_time(clock_.now_ns));
    const nat::TimeoutTable& timeouts = state_.get_policy().get_timeouts(get_row());
    run_round(convert_ms_to_ns(remaining_ms - timeouts.hint_margins_ms[get_row().timeout_class] + 1));
    const std::uint64_t deadline_ms = get_row().deadline_ms;
    is_link_stalled_ = true;
    ports_[1].get_queue(0).take_output();
    ports_[1].get_queue(0).add_input(frame);
    run_for_ms(delay_ms);
    ASSERT_EQ(ports_[1].get_queue(0).take_output().size(), 1U);
    resume_link();
    EXPECT_EQ(get_row().deadline_ms > deadline_ms, delay_ms == 5);
  }
}

TEST_F(LateRequest, APcpResponseWaitsForABuffer) {
  MemoryQueue& queue = ports_[0].get_queue(0);
  add_map_request({.inside = {kFirstAddress, 80}}, 5350);
  run_for_ms(1);
  queue.max_allocation_count = 0;
  ASSERT_TRUE(sequencer_.seal_batch(header_, log_));
  primary_.commit_batches(log_.get_last_batch());
  for (int step = 0; step < 10; ++step) primary_.run_step();
  ASSERT_TRUE(queue.get_output().empty());
  queue.max_allocation_count = SIZE_MAX;
  EXPECT_EQ(sync_disks().size(), 1U);
  EXPECT_EQ(queue.get_owned_count(), 0U);
}

TEST_F(LateRequest, PcpRequestsForOnePortAreAnsweredAfterOneSync) {
  primary_.controller.set_durable_batch(log_.get_last_batch());
  const Endpoint inside{kFirstAddress, 80};
  const std::vector<std::uint32_t> lifetimes_s{600, 1200, 0};
  for (const std::uint32_t lifetime_s : lifetimes_s)
    add_map_request({.inside = inside, .lifetime_s = lifetime_s}, 5350);
  run_for_ms(5);
  EXPECT_TRUE(ports_[0].get_queue(0).get_output().empty());
  std::vector<std::uint32_t> granted_lifetimes_s;
  for (const test::PcpReply& reply : sync_disks()) {
    EXPECT_EQ(reply.result, 0U);
    granted_lifetimes_s.push_back(reply.lifetime_s);
  }
  EXPECT_EQ(granted_lifetimes_s, lifetimes_s);
  EXPECT_FALSE(primary_.worker.get_server().has_waiting_requests());
  const packet::FlowKey key = packet::make_flow_key(inside, {}, packet::Protocol::kUdp, Side::kInside);
  EXPECT_FALSE(state_.find_connection(key).version.row.is_live(primary_.group_clock.get_time(clock_.now_ns)));
}

TEST_F(LateRequest, OneSubscriberLeavesDiskWaitsForTheOthers) {
  primary_.controller.set_durable_batch(log_.get_last_batch());
  const std::size_t capacity = ports_[0].get_queue(0).get_buffer_count() / 4;
  for (std::size_t index = 0; index < capacity; ++index) {
    add_map_request({.inside = {kFirstAddress, 80}}, 1024 + index);
    if (index % 128 == 127) run_for_ms(1);
  }
  constexpr std::uint32_t kOtherCount = 100;
  for (std::uint32_t index = 1; index <= kOtherCount; ++index)
    add_map_request({.inside = {{kFirstAddress.value + index}, 81}}, 5350);
  run_for_ms(5);
  EXPECT_TRUE(ports_[0].get_queue(0).get_output().empty());
  const std::vector<test::PcpReply> replies = sync_disks();
  EXPECT_EQ(std::ranges::count(replies, 81, &test::PcpReply::inside_port), kOtherCount);
  EXPECT_EQ(std::ranges::count(replies, 80, &test::PcpReply::inside_port), capacity * 3 / 4);
}

}  // namespace
}  // namespace ftnat::datapath
