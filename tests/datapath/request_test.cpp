// Requests between the workers of three nodes.
#include <gtest/gtest.h>

#include "group/epoch.h"
#include "nat/policy/policy_change.h"
#include "recovery/counter_folder.h"
#include "recovery/undo.h"
#include "tests/base/manual_clock.h"
#include "tests/datapath/worker_node.h"
#include "tests/packet/packet_builder.h"
#include "tests/port/memory_port.h"

namespace ftnat::datapath {
namespace {

// The nodes share the rows and the log, and each learns of commits at its own pace.
class RequestTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr Ipv4Address kSender{0x64400000};  // 100.64.0.0

  RequestTest() {
    const auto policy = nat::derive_policy(state_,
                                           {.inside_prefixes = {{kSender, 30}},
                                            .external_prefixes = {{{0xCB007100}, 30}},
                                            .firewall_rules = {{.is_allowed = true}}},
                                           {});
    sequencer_.open_batch(1);
    nat::append_policy(state_, sequencer_, log_, {.position = {epoch_, 0}}, policy,
                       nat::encode_policy(policy->get_data()));
    state_.captures.undo_log.set_recording(true);
    const config::Config config{
        .replication = {.output_commit = static_cast<config::OutputCommit>(GetParam() % 2)},
        .datapath = {.worker_count = 1, .busy_poll_us = 0}};
    for (NodeIndex index = 0; index < kGroupSize; ++index) {
      nodes_.emplace_back(new test::WorkerNode{index, state_, sequencer_, log_, ports_[index], clock_,
                                               std::mt19937_64(random_()), config});
      nodes_[index]->controller.set_durable_batch(kMaxBatchIndex);
      nodes_[index]->renew_lease();
      nodes_[index]->run_step();
    }
    get_primary().controller.set_writable_epoch(epoch_);
  }

  test::WorkerNode& get_primary() { return *nodes_[group::get_epoch_owner(epoch_)]; }
  void seal_batch() { FTNAT_ASSERT(sequencer_.seal_batch({.position = {epoch_, 0}}, log_)); }
  BatchIndex draw_tail_batch() {
    return committed_batch_ + random_() % (log_.get_last_batch() + 1 - committed_batch_).get_value();
  }

  void change_epoch() {
    get_primary().controller.set_writable_epoch(0);
    log_.truncate_after(draw_tail_batch());
    FTNAT_ASSERT(recovery::undo_batches_after(state_, log_.get_last_batch()));
    sequencer_.open_batch(log_.get_last_batch() + 1);
    epoch_ += 1 + random_() % kGroupSize;
    seal_batch();
    get_primary().controller.set_writable_epoch(epoch_);
  }

  // The destination port identifies the flow, and the IP identification numbers the packets.
  void send_packet(NodeIndex node) {
    const std::uint16_t port = 1000 + sent_count_ / 20 + random_() % 10;
    ports_[node].get_queue(0).add_input({test::build_frame(
        {.source = {kSender, port}, .destination = {{0xC0000201}, port}, .identification = ++sent_count_})});
  }

  void run_random_event() {
    test::WorkerNode& node = *nodes_[random_() % kGroupSize];
    const std::uint64_t choice = random_() % 100;
    clock_.now_ns += 50 * kMicrosecondNs;
    if (choice < 1) return change_epoch();
    if (choice < 4) {
      node.network.messages.clear();
      if (&node != &get_primary()) node.relay.handle_connection_reset(get_primary().self);
      return;
    }
    if (choice < 24) return send_packet(node.self);
    if (choice < 34) return seal_batch();
    if (choice < 48) return get_primary().receive_requests(node);
    if (choice < 54) committed_batch_ = draw_tail_batch();
    if (choice < 64) node.commit_batches(committed_batch_);
    node.run_step();
  }

  void run_without_faults() {
    for (int round = 0; round < 20; ++round) {
      clock_.now_ns += kMillisecondNs;
      seal_batch();
      for (const auto& node : nodes_) {
        node->commit_batches(log_.get_last_batch());
        node->run_until_idle();
        get_primary().receive_requests(*node);
      }
    }
  }

  std::mt19937_64 random_{GetParam()};
  nat::NatState state_{{.max_connections = 1000}, 1};
  log::BatchLog log_{std::size_t{16} << 20};
  log::Sequencer sequencer_{1, std::size_t{512} << 10};
  std::array<MemoryPort, kGroupSize> ports_;
  ManualClock clock_;
  std::vector<std::unique_ptr<test::WorkerNode>> nodes_;
  Epoch epoch_ = 3;
  BatchIndex committed_batch_ = 1;
  std::uint16_t sent_count_ = 0;
};

TEST_P(RequestTest, EachPacketLeavesAndCountsOnceAcrossEpochsAndLinkResets) {
  for (int event = 0; event < 8000; ++event) run_random_event();
  run_without_faults();
  std::size_t emitted_count = 0;
  for (MemoryPort& port : ports_) {
    std::map<std::uint16_t, std::uint32_t> last_identifications;
    for (const TestFrame& frame : port.get_queue(0).take_output()) {
      const test::PacketSpec sent = test::read_translation({}, frame.bytes);
      const Endpoint remote = sent.destination;
      const packet::FlowKey key{kSender, remote.address, remote.port, remote.port, packet::Protocol::kUdp};
      ASSERT_EQ(sent.source, state_.find_connection(key).version.row.get_local_endpoint(Side::kOutside));
      const std::uint32_t identification =
          test::read_be(frame.bytes, 14 + packet::kIpIdentificationOffset, 2);
      ASSERT_GT(identification, std::exchange(last_identifications[remote.port], identification));
      ++emitted_count;
    }
  }
  EXPECT_EQ(emitted_count, sent_count_);
  for (BatchIndex batch = 1; batch <= log_.get_last_batch(); ++batch)
    recovery::fold_counters(state_.counters, std::array{log_.get_batch(batch)});
  EXPECT_EQ(state_.counters.load(nat::get_traffic_counter(0, Side::kInside)).packet_count, sent_count_);
}

TEST_P(RequestTest, ARuleHitSurvivesADemotionRightAfterItsRequest) {
  run_without_faults();
  get_primary().run_until_idle();  // The periodic work of this millisecond.
  send_packet(get_primary().self);
  get_primary().run_until_idle();
  seal_batch();
  committed_batch_ = log_.get_last_batch();
  change_epoch();
  run_without_faults();
  for (BatchIndex batch = 1; batch <= log_.get_last_batch(); ++batch)
    recovery::fold_counters(state_.counters, std::array{log_.get_batch(batch)});
  EXPECT_EQ(state_.counters.load(0).packet_count, 1);
}

TEST_P(RequestTest, ANewEpochWakesAnIdleWorkerOnlyOnceARequestWaitsBehindIt) {
  run_without_faults();
  committed_batch_ = log_.get_last_batch();
  change_epoch();
  test::WorkerNode& primary = get_primary();
  primary.run_until_idle();
  primary.worker.get_wakeup().take_signal();
  primary.commit_batches(log_.get_last_batch());
  EXPECT_TRUE(primary.relay.relay_messages(log_.get_last_batch()));
  EXPECT_FALSE(primary.worker.get_wakeup().take_signal());

  test::WorkerNode& replica = *nodes_[(primary.self + 1) % kGroupSize];
  replica.commit_batches(log_.get_last_batch());
  send_packet(replica.self);
  replica.run_until_idle();
  primary.receive_requests(replica);
  primary.relay.relay_messages(log_.get_last_batch());
  EXPECT_TRUE(primary.worker.get_wakeup().take_signal());
}

INSTANTIATE_TEST_SUITE_P(Seeds, RequestTest, testing::Range<std::uint64_t>(0, 16));

TEST(Mailbox, PassesEachMessageOnceAndInOrderBetweenTwoThreads) {
  constexpr RequestSequence kMessageCount = 20'000;
  const auto make_body = [](RequestSequence sequence) {
    return std::vector<std::uint8_t>(sequence % 50, sequence);
  };
  Mailbox mailbox;
  const std::jthread sender([&] {
    for (RequestSequence sequence = 0; sequence < kMessageCount; ++sequence) {
      mailbox.get_unpublished().push_message({.sequence = sequence}, make_body(sequence));
      while (!mailbox.publish_messages() && sequence % 100 == 99) std::this_thread::yield();
    }
  });
  for (RequestSequence expected = 0; expected < kMessageCount; std::this_thread::yield()) {
    mailbox.take_messages([&](const MessageQueue::Message& message) {
      EXPECT_EQ(message.header.sequence, expected);
      EXPECT_TRUE(std::ranges::equal(message.body, make_body(expected++)));
    });
  }
}

}  // namespace
}  // namespace ftnat::datapath
