// A primary without a network: worker threads run seeded random inputs against one state, while the test's
// thread seals batches. The pool and the subscribers are few, so that the workers contend for them.
#pragma once

#include <random>

#include "nat/policy/policy_change.h"
#include "nat/pool/idle_reserver.h"
#include "nat/state/sweeper.h"
#include "nat/translate/pcp_server.h"
#include "recovery/snapshot_scanner.h"

namespace ftnat {

class ConcurrentNat {
 public:
  static constexpr std::size_t kWorkerCount = 16;

  explicit ConcurrentNat(nat::Filtering filtering) : state({.max_connections = 60'000}, kWorkerCount) {
    nat::NatSettings settings{.inside_prefixes = {{Ipv4Address{0x64400000}, 27}},
                              .external_prefixes = {{Ipv4Address{0xC6120001}, 32}},
                              .port_block_size = 2500,
                              .filtering = filtering,
                              .max_ports_per_subscriber = 40};
    settings.pcp = true;
    settings.timeouts = {400, 300, 100, 300, 100, 100, 50};
    sequencer.open_batch(1);
    const auto policy = nat::derive_policy(state, settings, {1, 2, 3});
    nat::append_policy(state, sequencer, log, {.position = {1, 0}, .flags = nat::kRulesFlags}, policy,
                       nat::encode_policy(policy->get_data()));
  }

  // Runs input_count inputs on each worker. Calls before_seal() on this thread before each batch is sealed.
  void run_workers(
      std::uint64_t seed, std::size_t input_count, const std::function<void()>& before_seal = [] {}) {
    std::atomic<std::size_t> running_count = kWorkerCount;
    std::vector<std::jthread> threads;
    for (std::size_t index = 0; index < kWorkerCount; ++index) {
      threads.emplace_back([&, index] {
        run_worker(index, seed + index, input_count);
        --running_count;
      });
    }
    while (running_count > 0 || sequencer.has_records()) {
      before_seal();
      seal_batch();
      std::this_thread::sleep_for(std::chrono::microseconds(200));
    }
  }

  void seal_batch() { sequencer.seal_batch({.position = {1, 0}, .flags = nat::kRulesFlags}, log); }

  // Returns once every input that was running at the call has been applied.
  void wait_for_running_inputs() {
    for (std::mutex& gate : gates_) const std::lock_guard guard(gate);
  }

  [[nodiscard]] std::vector<log::BatchView> get_batches(BatchIndex after, BatchIndex last) const {
    std::vector<log::BatchView> batches;
    for (BatchIndex index = after + 1; index <= last; ++index) batches.push_back(log.get_batch(index));
    return batches;
  }

  nat::NatState state;
  log::BatchLog log{std::size_t{256} << 20};
  log::Sequencer sequencer{kWorkerCount, log::Stream::kMaxCapacityBytes};
  std::atomic<std::uint64_t> passed_count{0};

 private:
  void run_worker(std::size_t index, std::uint64_t seed, std::size_t input_count) {
    std::mt19937_64 random(seed);
    nat::Executor executor(state, sequencer.get_stream(index), index);
    nat::Sweeper sweeper(executor, 0, 1, 0, true);
    nat::IdleReserver reserver(executor, index, kWorkerCount);
    for (std::size_t step = 0; step < input_count; ++step) {
      std::this_thread::yield();
      const std::lock_guard guard(gates_[index]);
      const GroupTimeMs now{clock_++ / 8};
      // Every worker sweeps all pages, so that blocks are released whichever workers are scheduled.
      sweeper.sweep_all(now);
      reserver.run_step(now);
      executor.set_durable_batch(log.get_last_batch());
      // The active subscribers change over time, so that blocks fall idle and change hands.
      const std::uint32_t subscriber = (now / 200 + random() % 12).get_value() % 32;
      const bool is_tcp = random() % 2 == 0;
      packet::FlowInput input{{Ipv4Address{0x64400000 + subscriber},
                               Ipv4Address{0xC6130000 + static_cast<std::uint32_t>(random() % 3)},
                               static_cast<std::uint16_t>(random() % 50), 80,
                               is_tcp ? packet::Protocol::kTcp : packet::Protocol::kUdp}};
      if (is_tcp) input.tcp = {.sequence = 7, .flags = packet::kTcpSyn};
      if (index % 2 == 0) run_record_group(executor, input, random, now);
      // The workers compete for these across subscribers.
      if (step % 8 == 0)
        process(executor, {{input.key.local_address, input.key.remote_address, 0, 0, packet::Protocol::kEsp}},
                now);
      if (step % 8 == 1) {
        const packet::PcpRequest message{.opcode = packet::PcpOpcode::kMap,
                                         .protocol = input.key.protocol,
                                         .internal_port = input.key.local_port};
        nat::RouteRequest request{
            nat::make_pcp_input(message, input.key.local_address), {}, nat::RouteRequest::kMayCreate};
        request.input.tcp.payload_length =
            step % 16 == 1 ? 1 : 0;  // PcpInput::lifetime_s, below the minimum.
        nat::decide_pcp_route(executor, request, now);
      }
      const nat::Decision decision = process(executor, input, now);
      if (decision.drop_reason != packet::DropReason::kNone || random() % 2 == 0) continue;
      input.key.side = Side::kOutside;
      input.key.local_address = decision.translated.address;
      input.key.local_port = decision.translated.port;
      input.key.remote_port += random() % 2;
      if (is_tcp)
        input.tcp = {.sequence = 9,
                     .acknowledgment = 8,
                     .flags = random() % 4 == 0 ? std::uint8_t{packet::kTcpRst | packet::kTcpAck}
                                                : std::uint8_t{packet::kTcpSyn | packet::kTcpAck}};
      process(executor, input, now);
    }
    executor.flush_traffic();
  }

  // Opens connections like `input` for several subscribers, and refreshes or resets arbitrary rows. The group
  // holds all of their locks at once, in no order.
  void run_record_group(nat::Executor& executor, const packet::FlowInput& input, std::mt19937_64& random,
                        GroupTimeMs now) {
    std::array<nat::RouteRequest, 6> requests;
    nat::TransactionPrefetcher prefetcher(state, executor.get_writer());
    for (nat::RouteRequest& request : requests) {
      request = {.input = input, .flags = nat::RouteRequest::kMayCreate};
      request.input.key.local_address.value ^= random() % 4;
      request.input.key.remote_port += 2;
      const nat::Connection row = state.connections.load(random() % state.get_connection_end_slot()).row;
      if (row.protocol != packet::Protocol::kNone && random() % 2 == 0) {
        request.input = {row.get_key(Side::kInside)};
        if (row.protocol == packet::Protocol::kTcp)
          request.input.tcp = {.sequence = 8, .flags = packet::kTcpRst};
      }
      prefetcher.add_input(request.input, nat::kNoSlot);
    }
    prefetcher.prefetch_inputs();
    nat::RecordGroup records(executor);
    nat::Route::Leg leg;
    for (std::size_t index = 0; index < requests.size(); ++index)
      records.add_request(requests[index], prefetcher.get_input(index), now, leg);
    records.commit_records();
  }

  nat::Decision process(nat::Executor& executor, const packet::FlowInput& input, GroupTimeMs now) {
    const nat::Decision decision = executor.process(input, now, true);
    if (decision.drop_reason == packet::DropReason::kNone) {
      executor.count_traffic(decision.subscriber, input.key.side, 100);
      ++passed_count;
    }
    return decision;
  }

  std::atomic<std::uint64_t> clock_{0};
  std::array<std::mutex, kWorkerCount> gates_;
};

inline std::vector<std::uint8_t> scan_snapshot(recovery::SnapshotScanner& scanner) {
  std::vector<std::uint8_t> snapshot;
  for (Bytes chunk = scanner.scan_chunk(); !chunk.empty(); chunk = scanner.scan_chunk()) {
    snapshot.insert(snapshot.end(), chunk.begin(), chunk.end());
  }
  return snapshot;
}

inline std::uint64_t count_packets(const nat::NatState& state) {
  std::uint64_t count = 0;
  for (std::uint32_t index = 0; index < state.counters.get_slot_count(); ++index)
    count += state.counters.load(index).packet_count;
  return count;
}

}  // namespace ftnat
