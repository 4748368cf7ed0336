// One worker, step by step.
#include <gtest/gtest.h>

#include "datapath/emit_controller.h"
#include "datapath/worker_pool.h"
#include "nat/policy/policy_change.h"
#include "tests/base/manual_clock.h"
#include "tests/datapath/idle_network.h"
#include "tests/packet/packet_builder.h"
#include "tests/port/memory_port.h"

namespace ftnat::datapath {
namespace {

constexpr Ipv4Address kSubscriber{0x64400000};  // 100.64.0.0

class WorkerTest : public testing::Test {
 protected:
  WorkerTest() {
    const auto policy = nat::derive_policy(state_, {.external_prefixes = {{{0xCB007100}, 30}}}, {});
    sequencer_.open_batch(1);
    nat::append_policy(state_, sequencer_, log_, {}, policy, nat::encode_policy(policy->get_data()));
    emit_controller_.begin_epoch(3);
    emit_controller_.confirm_fence(3);
    emit_controller_.set_lease_deadline(MonotonicNs{INT64_MAX});
    emit_controller_.set_durable_batch(kMaxBatchIndex);
    workers_.set_mode(WorkerMode::kRun);
    queue_.add_input(
        {test::build_frame({.source = {kSubscriber, 1000}, .destination = {{0xC0000201}, 443}})});
  }

  void run_step() { worker_.step(clock_.now_ns); }
  void commit_batch() {
    ASSERT_TRUE(sequencer_.seal_batch({}, log_));
    emit_controller_.set_committed_batch(log_.get_last_batch());
  }

  const config::Config config_{.datapath = {.worker_count = 1, .busy_poll_us = 0}};
  nat::NatState state_{{.inside_prefixes = {{kSubscriber, 24}}, .max_connections = 1000}, 1};
  log::BatchLog log_{std::size_t{16} << 20};
  log::Sequencer sequencer_{1, std::size_t{512} << 10};
  MemoryPort port_;
  MemoryQueue& queue_ = port_.get_queue(0);
  test::IdleNetwork network_;
  ManualClock clock_;
  EmitController emit_controller_{config_.replication};
  GroupClock group_clock_;
  WorkerPool workers_{{config_, state_, sequencer_, port_, network_, clock_, std::mt19937_64(1),
                       emit_controller_.get_permission(), group_clock_},
                      1};
  Worker& worker_ = workers_.get_worker(0);
};

TEST_F(WorkerTest, WakesTheLinkTaskAndEmitsAfterTheCommit) {
  workers_.get_link_feedback().set_link_asleep(true);
  run_step();
  run_step();
  EXPECT_EQ(network_.wake_count, 1U);
  EXPECT_TRUE(queue_.get_output().empty());
  commit_batch();
  run_step();
  EXPECT_EQ(queue_.get_output().at(0).epoch, 3U);
}

TEST_F(WorkerTest, DoesNotTransmitIfTheLeaseEndsDuringAStep) {
  run_step();
  commit_batch();
  const MonotonicNs step_start_ns = clock_.now_ns++;
  emit_controller_.set_lease_deadline(clock_.now_ns);
  worker_.step(step_start_ns);
  EXPECT_TRUE(queue_.get_output().empty());
  emit_controller_.set_lease_deadline(MonotonicNs{INT64_MAX});
  run_step();
  EXPECT_EQ(queue_.get_output().size(), 1U);
}

TEST_F(WorkerTest, LeavesFramesInThePortDuringAPause) {
  {
    const WorkerPause pause(workers_);
    EXPECT_TRUE(pause.is_complete());
    run_step();
    EXPECT_EQ(workers_.get_statistics().received_count, 0U);
  }
  run_step();
  EXPECT_EQ(workers_.get_statistics().created_connection_count, 1U);
}

TEST_F(WorkerTest, APauseWaitsForTheRunningBurst) {
  std::optional<WorkerPause> pause;
  queue_.before_receive = [&] { EXPECT_FALSE(pause.emplace(workers_).is_complete()); };
  run_step();
  EXPECT_TRUE(pause && pause->is_complete());
}

TEST_F(WorkerTest, ADrainEndsOnlyAfterTheHeldFramesHaveLeft) {
  workers_.set_mode(WorkerMode::kDrain);
  run_step();
  clock_.now_ns += 10 * kMillisecondNs;
  for (int step = 0; step < 100; ++step) run_step();
  EXPECT_FALSE(workers_.have_stopped());
  commit_batch();
  for (int step = 0; step < 100; ++step) run_step();
  EXPECT_TRUE(workers_.have_stopped());
  EXPECT_EQ(queue_.get_output().size(), 1U);
}

// Expiry and idle reservations are due in each millisecond, so a slow worker has work in every step.
TEST_F(WorkerTest, BackgroundWorkDoesNotProlongADrain) {
  workers_.set_mode(WorkerMode::kDrain);
  run_step();
  commit_batch();
  for (int step = 0; step < 3; ++step) {
    EXPECT_FALSE(workers_.have_stopped());
    clock_.now_ns += kMillisecondNs;
    run_step();
  }
  EXPECT_TRUE(workers_.have_stopped());
  EXPECT_EQ(queue_.get_output().size(), 1U);
}

}  // namespace
}  // namespace ftnat::datapath
