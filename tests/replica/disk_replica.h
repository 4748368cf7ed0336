// A replica without a group: the follower, the audit trail and the disk writer, wired as in Node. The test's
// thread stands in for the link thread and the fetcher, and a SampleHistory for the primary.
#pragma once

#include <gtest/gtest.h>

#include "datapath/emit_controller.h"
#include "node/network_factory.h"
#include "peer/clock_exchange.h"
#include "recovery/snapshot_loader.h"
#include "replica/disk_writer.h"
#include "tests/base/test_support.h"
#include "tests/port/memory_port.h"
#include "tests/recovery/sample_history.h"
#include "tests/replica/faulty_disk.h"

namespace ftnat {

class DiskReplica final : private replica::CommitListener {
 public:
  // See FaultyDisk for before_write().
  DiskReplica(
      config::Standby standby, std::uint32_t snapshot_interval_s, std::function<void()> before_write = [] {})
      : disk(std::move(before_write)),
        config_(create_config(snapshot_interval_s)),
        follower(state, log_, {}, *this, {.standby = standby, .log_id = store_.choose_log_id()}) {
    follower.start_thread();
  }
  ~DiskReplica() override { follower.stop_thread(); }

  // Runs a batch on the primary, and stores and commits it. Returns its index.
  BatchIndex append_batch() {
    const BatchIndex last_batch = primary.run_batch().get_header().position.batch;
    while (log_.get_last_batch() < last_batch) {
      FTNAT_ASSERT(log_.append(primary.nat.get_log().get_batch(log_.get_last_batch() + 1)));
    }
    follower.set_committed_batch(last_batch);
    follower.wake();
    FTNAT_ASSERT(wait_until([&] { return follower.get_delivered_batch() == last_batch; }));
    return last_batch;
  }

  // Discards the state and loads the primary's, which starts a new log ID.
  void fetch_state() {
    std::optional<std::uint64_t> log_id;
    FTNAT_ASSERT(wait_until([&] { return (log_id = follower.try_reset(log_.get_position())).has_value(); }));
    append_batch();
    recovery::SnapshotLoader loader(state);
    follower.write_rows(*log_id, [&] {
      loader.load_snapshot(primary.take_snapshot(0));
      FTNAT_ASSERT(state.rebuild_derived_state(1));
    });
    FTNAT_ASSERT(follower.adopt_state(*log_id, loader.get_info()));
  }

  // For a cold replica: appends a batch and moves the state to it.
  void fetch_increment() {
    append_batch();
    const auto held = follower.get_held_snapshot();
    FTNAT_ASSERT(follower.update_state(follower.get_identity().log_id,
                                       primary.take_snapshot(held ? held->position.batch : 0)));
  }

  BatchIndex get_durable_batch() {
    return writer.get_log().get_durable_batch(follower.get_identity().log_id);
  }
  [[nodiscard]] std::filesystem::path get_audit_directory() const { return directory_.get_path(); }

  SampleHistory primary;
  FaultyDisk disk;
  nat::NatState state{SampleHistory::get_layout(), 2};

 private:
  static config::Config create_config(std::uint32_t snapshot_interval_s) {
    config::Config config;
    config.datapath.worker_count = 1;
    config.datapath.busy_poll_us = 0;
    config.replication.enabled = false;
    config.replication.disk_sync_interval_ms = 0;
    config.replication.disk_snapshot_interval_s = snapshot_interval_s;
    return config;
  }

  void handle_committed_batches(std::span<const log::BatchView> batches, std::uint64_t log_id) override {
    if (!audit_trail_.has_group()) audit_trail_.set_group({.id = 1}, false);
    for (const log::BatchView batch : batches) {
      std::vector<nat::NatEvent> events;
      nat::extract_events(batch, events);
      audit_trail_.append(batch.get_header(), events);
    }
    writer.get_log().queue_batches(batches, log_id);
  }
  void handle_log_reset(LogPosition position) override { audit_trail_.skip_to(position); }

  config::Config config_;
  TemporaryDirectory directory_;
  // It writes only when it is flushed.
  audit::AuditTrail audit_trail_{
      {.directory = directory_.get_path(), .retention_ms = INT64_MAX / 2, .flush_interval_ms = 3'600'000}};
  recovery::DiskStore store_{disk};
  log::BatchLog log_{std::size_t{16} << 20};
  log::Sequencer sequencer_{2, log::Stream::kMaxCapacityBytes};
  MemoryPort port_;
  peer::ClockExchange network_{node::create_peer_network(config_, 0), 0};
  const SystemClock clock_;
  datapath::EmitController emit_controller_{config_.replication};
  datapath::GroupClock group_clock_;
  datapath::WorkerEnvironment environment_{
      config_,     state,  sequencer_,           port_,
      network_,    clock_, generate_random_word, emit_controller_.get_permission(),
      group_clock_};
  datapath::WorkerPool workers_{environment_};

 public:
  replica::LogFollower follower;

 private:
  replica::LogWriter log_writer_{environment_, log_, follower, group_clock_, network_, nullptr};
  replica::SnapshotSource source_{state, follower, log_writer_};

 public:
  replica::DiskWriter writer{store_, source_, follower, 0, config_.replication, network_, &audit_trail_};
};

}  // namespace ftnat
