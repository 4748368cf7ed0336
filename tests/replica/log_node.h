// The classes that write and follow one node's log, without threads or a group. The test steps their tasks,
// and stands in for the link task and for the worker's packets.
#pragma once

#include <gtest/gtest.h>

#include "datapath/emit_controller.h"
#include "nat/policy/policy_change.h"
#include "primary/operator_task.h"
#include "replica/log_reading.h"
#include "tests/base/manual_clock.h"
#include "tests/datapath/idle_network.h"
#include "tests/port/memory_port.h"

namespace ftnat::replica {

struct RecordingAuditSink final : audit::AuditSink {
  void append(const log::BatchHeader& header, std::span<const nat::NatEvent> events) override {
    batches.push_back(header.position.batch);
    branch_ids.push_back(header.get_branch_id());
    event_count += events.size();
    if (!group) waiting_event_count += events.size();
  }
  void skip_to(LogPosition position) override {
    skipped_position = position;
    group.reset();
    discarded_event_count += std::exchange(waiting_event_count, 0);
  }
  void set_group(audit::AuditGroup new_group, bool /*is_from_disk*/) override {
    group = std::move(new_group);
    waiting_event_count = 0;
  }
  [[nodiscard]] bool has_group() const override { return group.has_value(); }
  std::uint64_t request_flush() override { return 0; }
  [[nodiscard]] bool is_flushed(std::uint64_t /*ticket*/) const override { return true; }
  [[nodiscard]] bool lacks_records() const override { return false; }
  [[nodiscard]] const audit::AuditStatistics& get_statistics() const override { return statistics; }

  std::vector<BatchIndex> batches;
  std::vector<std::uint64_t> branch_ids;
  std::size_t event_count = 0;
  std::size_t waiting_event_count = 0;  // For set_group().
  std::size_t discarded_event_count = 0;
  std::optional<LogPosition> skipped_position;
  std::optional<audit::AuditGroup> group;
  audit::AuditStatistics statistics;
};

struct LogNode {
  static constexpr Ipv4Address kSubscriberAddress{0x64400001};
  static constexpr Ipv4Address kExternalAddress{0xC6120001};

  static constexpr MonotonicNs kReadLeaseNs = 5 * kMillisecondNs;

  static nat::NatSettings get_initial_settings() {
    return {.inside_prefixes = {{{0x64400000}, 24}},
            .external_prefixes = {{kExternalAddress, 32}},
            .max_connections = 1000};
  }
  static packet::FlowKey get_key(std::uint16_t source_port) {
    return {kSubscriberAddress, {0xC6130001}, source_port, 80, packet::Protocol::kUdp};
  }

  explicit LogNode(config::Standby standby = config::Standby::kHot,
                   std::size_t log_bytes = std::size_t{4} << 20, bool is_replicated = true)
      : config{.replication = {.enabled = is_replicated}, .datapath = {.worker_count = 1}},
        log(log_bytes),
        follower(rows, log, recorder, clock,
                 {.log_id = 1,
                  .random = random,
                  .replay = {.standby = standby,
                             .read_cpu_time_ns = [this] { return cpu_time_ns; },
                             .prepare_promotion =
                                 [this](recovery::StatePosition end) {
                                   writer.prepare_epoch(end);
                                   if (during_promotion) std::exchange(during_promotion, nullptr)();
                                 },
                             .on_role_change = [] {}},
                  .store_batches = [this](std::span<const log::BatchView> batches, std::uint64_t /*log_id*/,
                                          auto& /*index*/) {
                    for (const log::BatchView batch : batches)
                      stored_batches.push_back(batch.get_header().position.batch);
                  }}) {}

  // Returns the delay that the task requests.
  MonotonicNs step_task(Task& task) const { return task.step(clock.now_ns) - clock.now_ns; }
  // Steps replay, then dispatch, each until it has no backlog.
  void step_follower() {
    while (step_task(follower.replay) == 0) {
    }
    while (step_task(follower.dispatcher) < kIdlePollDelayNs) {
    }
  }
  // Also makes it durable.
  void commit_log() {
    writer.record_release();
    follower.dispatcher.set_committed_batch(log.get_last_batch());
    emit_controller.set_durable_batch(log.get_last_batch());
  }

  void start_epoch(Epoch epoch) { writer.start(epoch, false); }
  // Makes the node the primary, with the first batch of `epoch` committed.
  void open_epoch(Epoch epoch) {
    start_epoch(epoch);
    step_follower();
    ASSERT_TRUE(writer.seal_batch());
    commit_log();
    writer.mark_epoch_committed();
  }
  // On the primary: logs one counted packet of get_key(source_port), without sealing it.
  nat::Decision send_packet(std::uint16_t source_port) {
    const nat::Decision decision =
        executor.process({get_key(source_port)}, group_clock.get_time(clock.now_ns), true);
    executor.count_traffic(decision.subscriber, Side::kInside, 100);
    executor.flush_traffic();
    return decision;
  }
  // On a replica: stores the batches of `primary` that it lacks.
  void receive_log(const LogNode& primary) {
    while (log.get_last_batch() < primary.log.get_last_batch())
      ASSERT_TRUE(log.append(primary.log.get_batch(log.get_last_batch() + 1)));
  }
  // Also commits and replays them.
  void follow_log(const LogNode& primary) {
    receive_log(primary);
    commit_log();
    step_follower();
  }
  [[nodiscard]] std::uint64_t get_packet_count() const {
    const std::uint32_t subscriber = nat::AddressNumbering(get_initial_settings().inside_prefixes)
                                         .find_index(kSubscriberAddress)
                                         .value_or(0);
    return rows.counters.load(nat::get_traffic_counter(subscriber, Side::kInside)).packet_count;
  }

  ManualClock clock;
  MonotonicNs cpu_time_ns = 0;
  std::function<void()> during_promotion;  // Called once, before the rows are given to the workers.
  RecordingAuditSink audit_sink;
  std::vector<BatchIndex> stored_batches;

  const config::Config config;
  std::uint64_t last_random_word = 1;
  const RandomSource random = [this] { return last_random_word *= 0x9E3779B97F4A7C15; };
  nat::NatState rows{{.max_connections = 1000}, 2};
  log::BatchLog log;
  log::Sequencer sequencer{2, std::size_t{256} << 10};
  nat::Executor executor{rows, sequencer.get_stream(0), 0};
  MemoryPort port;
  peer::ClockExchange network{std::make_unique<test::IdleNetwork>(), 0, clock, random()};
  datapath::EmitController emit_controller{config.replication, {}, log};
  datapath::GroupClock group_clock;
  const datapath::WorkerEnvironment environment{
      config,     0, {}, rows, sequencer, port, network, clock, random, emit_controller.get_permission(),
      group_clock};
  EventRecorder recorder{rows, &audit_sink, nullptr};
  transfer::LogFollower follower;
  primary::LogWriter writer{environment, log,     follower,
                            group_clock, network, nat::derive_policy(rows, get_initial_settings(), {})};
  primary::OperatorTask operator_task{rows, follower, writer, {.read_lease_ns = kReadLeaseNs}};
};

}  // namespace ftnat::replica
