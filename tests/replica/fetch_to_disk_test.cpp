// Drives a fetcher together with the disk writer that copies its download.
#include <gtest/gtest.h>

#include "recovery/state_files.h"
#include "tests/replica/disk_replica.h"
#include "tests/replica/log_node.h"
#include "tests/replica/memory_bulk_network.h"
#include "transfer/bulk_server.h"
#include "transfer/snapshot_fetcher.h"

namespace ftnat::replica {
namespace {

constexpr std::int64_t kTimeoutMs = 1000;

// The parameter is the number of times that the fetch outlasts the log.
class FetchToDiskTest : public testing::TestWithParam<int> {
 protected:
  FetchToDiskTest() {
    network_.on_reply = [this](const MemoryBulkNetwork::Message& chunk) {
      if (recovery::parse_snapshot_info(chunk)) ++download_count_;
    };
    for (transfer::SnapshotSender& sender : server_.get_senders()) runner_.add_task(sender);
    for (Task* task : std::initializer_list<Task*>{&server_, &fetcher_, &replica_.follower.replay,
                                                   &replica_.follower.dispatcher, &replica_.writer,
                                                   &replica_.writer.get_log()}) {
      runner_.add_task(*task);
    }
    fetcher_.set_primary(0);
  }

  void run_primary_batch() {
    replica_.primary.run_batch();
    primary_.follower.state.demote(std::nullopt);
    primary_.store_batches(replica_.primary);
    primary_.step_follower();
    primary_.follower.state.request_promotion();
  }
  BatchIndex run_batch() {
    run_primary_batch();
    return replica_.store_batches(replica_.primary);
  }
  // Returns the cut of the download that then starts.
  BatchIndex restart_log() {
    for (int count = 0; count < 5; ++count) run_primary_batch();
    const LogPosition position = primary_.log.get_position();
    fetcher_.request_state(0, position.epoch, replica_.follower.installer.try_reset(position).value());
    const BatchIndex cut = run_batch();
    const int previous_count = download_count_;
    EXPECT_TRUE(runner_.run_until([&] { return download_count_ > previous_count; }, kTimeoutMs));
    return cut;
  }
  // The base batch and the cut of each snapshot file.
  std::vector<std::pair<BatchIndex, BatchIndex>> list_snapshots() {
    std::vector<std::pair<BatchIndex, BatchIndex>> snapshots;
    for (const recovery::StateFile& file : recovery::list_state_files(replica_.disk)) {
      if (file.is_log) continue;
      replica_.disk.read_file(file.name, [&](Bytes bytes) {
        const recovery::SnapshotInfo info = recovery::parse_snapshot_info(bytes).value();
        snapshots.emplace_back(info.base_batch, info.position.batch);
      });
    }
    return snapshots;
  }

  int download_count_ = 0;
  TaskRunner runner_;
  MemoryBulkNetwork network_;
  const config::ReplicationConfig config_;
  SteppedReplica primary_{runner_, {.chunk_entry_count = 1}};
  RecordingAuditSink audit_sink_;
  DiskReplica replica_{runner_, audit_sink_, config::Standby::kHot, /*snapshot_interval_s=*/3600};
  transfer::BulkServer server_{network_, primary_.source, 0};
  transfer::SnapshotFetcher fetcher_{
      config_,
      replica_.rows,
      replica_.log,
      replica_.follower,
      network_,
      runner_,
      {.self = 1, .disk_copy = &replica_.writer.get_fetched_snapshot(), .staging_margin_bytes = 1 << 16}};
};

TEST_P(FetchToDiskTest, TheDownloadedStateIsWrittenOnceAndTheChangesSinceFollowAsAnIncrement) {
  for (int count = 0; count < 20; ++count) run_primary_batch();
  const BatchIndex base_cut = restart_log();
  BatchIndex cut = base_cut;
  for (int count = 0; count < GetParam(); ++count) cut = restart_log();
  ASSERT_TRUE(runner_.run_until([&] { return replica_.get_synced_batch() != 0; }, kTimeoutMs));
  EXPECT_EQ(replica_.get_synced_batch(), cut);
  std::vector<std::pair<BatchIndex, BatchIndex>> expected_snapshots{{BatchIndex{0}, base_cut}};
  if (cut != base_cut) expected_snapshots.emplace_back(base_cut, cut);
  EXPECT_EQ(list_snapshots(), expected_snapshots);

  const BatchIndex last_batch = run_batch();
  ASSERT_TRUE(runner_.run_until([&] { return replica_.get_synced_batch() == last_batch; }, kTimeoutMs));
  simulation::MemoryDisk image(replica_.disk.create_crash_image(), [](bool) {});
  nat::NatState loaded(SampleHistory::get_layout(), 1);
  EXPECT_EQ(recovery::DiskStore(image).load(loaded).position.batch, last_batch);
  EXPECT_EQ(loaded.compute_digest(), replica_.primary.nat.get_state().compute_digest());
}

INSTANTIATE_TEST_SUITE_P(Overflows, FetchToDiskTest, testing::Values(0, 1, 2));

}  // namespace
}  // namespace ftnat::replica
