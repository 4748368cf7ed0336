// One node's worker and RequestRelay, without threads or a group. The test owns the rows and the log, and
// stands in for the group protocol.
#pragma once

#include <random>

#include "datapath/emit_controller.h"
#include "datapath/request_relay.h"
#include "group/messages.h"
#include "tests/datapath/idle_network.h"

namespace ftnat::test {

// Keeps the bodies of the messages that the node sends.
struct RecordingNetwork final : IdleNetwork {
  bool send_message(NodeIndex peer, Bytes header, Bytes body) override {
    if (is_full) return false;
    if (group::parse_fragments_header(header)) {
      fragment_reports.emplace_back(peer, std::vector(body.begin(), body.end()));
    } else {
      messages.emplace_back(body.begin(), body.end());
    }
    return true;
  }
  void reset_connection(NodeIndex /*peer*/) override { ++reset_count; }

  std::deque<std::vector<std::uint8_t>> messages;
  std::deque<std::pair<NodeIndex, std::vector<std::uint8_t>>> fragment_reports;  // With their receivers.
  std::size_t reset_count = 0;
  bool is_full = false;
};

struct WorkerNode {
  NodeIndex self;
  nat::NatState& state;
  log::Sequencer& sequencer;
  const log::BatchLog& log;
  port::QueueSet& queues;
  const Clock& clock;
  RandomSource random = std::mt19937_64(1 + self);
  config::Config config{.datapath = {.worker_count = 1, .busy_poll_us = 0}};
  std::size_t fragment_shard_count = nat::FragmentCache::kShardCount;

  RecordingNetwork network{};
  datapath::EmitController controller{config.replication, {}, log};
  datapath::GroupClock group_clock{};
  datapath::WorkerEnvironment environment{config,     self,    {},    state,  sequencer,
                                          queues,     network, clock, random, controller.get_permission(),
                                          group_clock};
  datapath::WorkerPool workers{environment, fragment_shard_count};
  datapath::Worker& worker = workers.get_worker(0);
  datapath::RequestRelay relay{environment, workers, log};

  // Completes a read barrier that starts now.
  void renew_lease() {
    const MonotonicNs now_ns = clock.get_monotonic_ns();
    controller.set_read_barrier(group::ReadBarrier{now_ns, group_clock.get_time_ns(now_ns)});
  }
  void commit_batches(BatchIndex last_batch) {
    controller.set_committed_batch(last_batch);
    controller.release_batches(last_batch);
    relay.read_answers(last_batch);
  }
  // Returns whether there was work.
  bool run_step() {
    const bool has_relayed = relay.relay_messages(controller.get_released_batch());
    worker.step(clock.get_monotonic_ns());
    return relay.relay_messages(controller.get_released_batch()) || has_relayed ||
           worker.get_wait_reason() == datapath::WaitReason::kNone;
  }
  void run_until_idle() {
    while (run_step()) {
    }
  }
  void receive_requests(WorkerNode& sender) {
    for (const auto& message : std::exchange(sender.network.messages, {}))
      relay.handle_requests(sender.self, message);
  }
};

}  // namespace ftnat::test
