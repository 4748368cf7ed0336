// A SteppedReplica with a disk writer, wired as in a node. The test also stands in for the fetcher.
#pragma once

#include <gtest/gtest.h>

#include "recovery/snapshot_loader.h"
#include "storage/disk_writer.h"
#include "tests/base/test_support.h"
#include "tests/replica/faulty_disk.h"
#include "tests/replica/stepped_replica.h"

namespace ftnat {

class DiskReplica final : public SteppedReplica {
 public:
  static constexpr std::size_t kSyncWindowBytes = 512;  // A snapshot has several.

  // See FaultyDisk for before_write(). The caller runs the tasks `writer` and writer.get_log().
  DiskReplica(
      const Clock& clock, audit::AuditSink& audit_sink, config::Standby standby,
      std::uint32_t snapshot_interval_s, std::function<void()> before_write = [] {}, NodeIndex self = 0)
      : SteppedReplica(clock, {standby, &audit_sink,
                               [this](auto batches, std::uint64_t log_id, auto& index) {
                                 writer.get_log().queue_batches(batches, log_id, &index);
                               }}),
        disk(std::move(before_write)),
        writer(create_config(snapshot_interval_s), store, source, follower, clock,
               {.self = self,
                .audit_sink = &audit_sink,
                .min_sync_window_bytes = kSyncWindowBytes,
                .max_queued_fetch_bytes = std::size_t{16} << 20}) {}

  // Runs a batch on the primary, and stores, commits and delivers it. Returns its index.
  BatchIndex append_batch() {
    primary.run_batch();
    const BatchIndex last_batch = store_batches(primary);
    step_follower();
    FTNAT_ASSERT(follower.dispatcher.get_delivered_batch() == last_batch);
    return last_batch;
  }

  // Discards the state and loads the primary's, which starts a new log ID.
  void fetch_state() {
    const std::uint64_t log_id = follower.installer.try_reset(log.get_position()).value();
    append_batch();
    recovery::SnapshotLoader loader(rows);
    follower.state.write_rows(log_id, [&] {
      loader.load_snapshot(primary.take_snapshot(0));
      FTNAT_ASSERT(rows.rebuild_derived_state(1));
    });
    FTNAT_ASSERT(follower.installer.adopt_state(log_id, loader.get_info()));
    step_follower();
  }

  // For a cold replica: appends a batch and moves the state to it.
  void fetch_increment() {
    append_batch();
    const auto held = follower.installer.get_held_snapshot();
    const auto snapshot = primary.take_snapshot(held ? held->position.batch : 0);
    follower.installer.compare_snapshot(snapshot);
    FTNAT_ASSERT(follower.installer.update_state(follower.state.get_identity().log_id));
  }

  BatchIndex get_synced_batch() {
    return writer.get_log().get_synced_batch(follower.state.get_identity().log_id);
  }

  SampleHistory primary;
  FaultyDisk disk;
  recovery::DiskStore store{disk};
  storage::DiskWriter writer;

 private:
  static config::ReplicationConfig create_config(std::uint32_t snapshot_interval_s) {
    config::ReplicationConfig config;
    config.disk_sync_interval_ms = 0;
    config.disk_snapshot_interval_s = snapshot_interval_s;
    return config;
  }
};

}  // namespace ftnat
