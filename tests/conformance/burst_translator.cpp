#include "tests/conformance/burst_translator.h"

#include <gtest/gtest.h>

#include "group/epoch.h"

namespace ftnat::test {

BurstTranslator::BurstTranslator(nat::StandaloneNat& nat, std::uint64_t seed, bool uses_replica,
                                 std::size_t fragment_shard_count)
    : nat_(nat),
      primary_(create_node(group::get_epoch_owner(nat.get_epoch()), uses_replica ? idle_port_ : port_, seed,
                           fragment_shard_count)),
      replica_(uses_replica ? new WorkerNode(create_node((primary_.self + 1) % kGroupSize, port_, seed,
                                                         fragment_shard_count))
                            : nullptr) {
  clock_.now_ns = 0;
  nat.seal_batch();
}

WorkerNode BurstTranslator::create_node(NodeIndex self, MemoryPort& port, std::uint64_t seed,
                                        std::size_t fragment_shard_count) {
  return {.self = self,
          .state = nat_.get_state(),
          .sequencer = nat_.get_sequencer(),
          .log = nat_.get_log(),
          .queues = port,
          .clock = clock_,
          .random = [seed] { return seed; },
          .fragment_shard_count = fragment_shard_count};
}

nat::TranslationResult BurstTranslator::translate_burst(const std::vector<TestFrame>& inputs,
                                                        GroupTimeMs now_ms, BatchIndex readable_batch) {
  FTNAT_ASSERT(inputs.size() <= datapath::kMaxBurstSize);
  MemoryQueue& queue = port_.get_queue(0);
  now_ms_ = now_ms;
  nat_.advance_time(now_ms);
  if (nat_.get_sequencer().has_records() && readable_batch == kMaxBatchIndex) nat_.seal_batch();
  const MonotonicNs group_time_ns = convert_ms_to_ns(now_ms.get_value());
  clock_.now_ns = std::max(clock_.now_ns, group_time_ns);
  holder_.controller.set_read_barrier(group::ReadBarrier{clock_.now_ns, group_time_ns});
  holder_.relay.read_answers(nat_.get_log().get_last_batch());
  holder_.controller.set_committed_batch(nat_.get_log().get_last_batch());
  holder_.controller.release_batches(readable_batch);
  holder_.run_until_idle();
  for (const TestFrame& input : inputs) queue.add_input(input);
  holder_.run_until_idle();
  unheld_frame_count_ = queue.get_output().size();
  while (answer_requests()) {
  }

  EXPECT_EQ(queue.get_owned_count(), 0U) << "a buffer was neither transmitted nor released";
  nat::TranslationResult result;
  for (TestFrame& frame : queue.take_output()) result.frames.push_back({std::move(frame.bytes), frame.side});
  const auto previous_counts = std::exchange(drop_counts_, holder_.workers.get_statistics().drop_counts);
  for (std::size_t reason = 0; reason < packet::kDropReasonCount; ++reason) {
    result.drops.insert(result.drops.end(), drop_counts_[reason] - previous_counts[reason],
                        static_cast<packet::DropReason>(reason));
  }
  return result;
}

void BurstTranslator::flush_counts() {
  clock_.now_ns += kMillisecondNs;
  answer_requests();
}

// The primary is not writable, so its worker does no background work: StandaloneNat expires the rows.
bool BurstTranslator::answer_requests() {
  holder_.commit_batches(nat_.get_log().get_last_batch());
  holder_.run_until_idle();
  primary_.commit_batches(nat_.get_log().get_last_batch());
  primary_.receive_requests(holder_);
  primary_.run_until_idle();
  datapath::RequestServer& server = primary_.worker.get_server();
  if (!server.has_waiting_requests()) return false;
  if (loses_hints) discard_hints();
  const std::size_t owned_count = port_.get_queue(0).get_owned_count();
  server.run_waiting_requests(now_ms_);
  server.get_executor().flush_traffic();
  nat_.seal_batch();
  holder_.run_until_idle();
  EXPECT_EQ(port_.get_queue(0).get_owned_count(), owned_count) << "a frame did not wait for its commit";
  return true;
}

void BurstTranslator::discard_hints() {
  datapath::MessageQueue& backlog = primary_.worker.get_server().get_backlog();
  for (auto messages = std::exchange(backlog, {}); !messages.is_empty(); messages.pop_message()) {
    auto [header, body] = messages.get_first();
    std::vector<datapath::Request> requests;
    if (header.kind == datapath::MessageKind::kPackets) {
      datapath::visit_array<datapath::Request>(body, [&](const datapath::Request& request) {
        if (!request.route_request.has_flag(nat::RouteRequest::kIsHint)) requests.push_back(request);
      });
      body = datapath::get_array_bytes<datapath::Request>(requests);
    }
    backlog.push_message(header, body);
  }
}

}  // namespace ftnat::test
