// Starts from state directories that are copies, or are another group's.
#include "tests/simulation/history_fixture.h"

namespace ftnat::simulation {
namespace {

class DirectoryOwnerTest : public HistoryTest {
 protected:
  using Disks = std::array<DiskImage, kGroupSize>;

  Disks get_disks() { return {world_.machines[0].disk, world_.machines[1].disk, world_.machines[2].disk}; }
  // With a fence that has restarted.
  void start_from(const Disks& disks, Nodes nodes = {0, 1, 2}) {
    world_.far_end.fence_epoch = 0;
    for (const NodeIndex node : nodes) world_.machines[node].disk = disks[node];
    start_nodes(nodes);
  }
  // Returns the disks of a new group after its clean stop.
  Disks run_new_group(const char* key_id) {
    const char* const own_key_id = std::exchange(world_.settings.key_id, key_id);
    start_new_group();
    stop_nodes({1, 2, 0});
    world_.settings.key_id = own_key_id;
    return get_disks();
  }
  // Node 0 has foreign_disk, and the others their disks of a clean stop.
  void expect_resumption_beside(const DiskImage& foreign_disk, const Disks& disks) {
    start_from({foreign_disk, disks[1], disks[2]});
    ASSERT_TRUE(wait_until_protected()) << world_.describe_nodes();
    EXPECT_EQ(get_history(0).group_id,
              get_process(1).get_components().disk_store.get_saved_owner()->group_id);
    EXPECT_EQ(get_history(0).recovery_count, 0);
    const std::uint64_t foreign_id = get_process(0).get_components().disk_store.get_saved_owner()->group_id;
    stop_nodes({0, 1, 2});
    for (const auto& [name, file] : foreign_disk) {
      if (name == recovery::kCleanStopName || name == kOwnerFileName || name == node::kPeerDisksName)
        continue;
      const auto moved = world_.machines[0].disk.find(fmt::format("foreign-{:016x}/{}", foreign_id, name));
      ASSERT_NE(moved, world_.machines[0].disk.end()) << name;
      EXPECT_EQ(moved->second.bytes, file.bytes) << name;
    }
  }
};

TEST_F(DirectoryOwnerTest, TwoBackupsAndAnEmptyDiskResumeOnlyThroughARecovery) {
  start_unobserved_group();
  stop_nodes({2, 1, 0});
  const Disks disks = get_disks();
  const LogPosition position = [&] {
    start_from({copy_files(disks[0]), copy_files(disks[1]), DiskImage()});
    return get_status(0).position;
  }();
  run_rounds(40);
  ASSERT_EQ(world_.find_primary(), nullptr);
  EXPECT_THAT(get_status(2).reason, testing::HasSubstr("state/ of node 0 and node 1 is a copy"));
  EXPECT_EQ(get_history(recover_on(2)).recoveries[0].origin, position);

  // The recovery has made them originals.
  ASSERT_TRUE(wait_until_protected());
  stop_nodes({0, 1, 2});
  start_from(get_disks());
  EXPECT_TRUE(wait_until_protected()) << world_.describe_nodes();
}

TEST_F(DirectoryOwnerTest, ACopyIsNoSecondStateHoweverOftenItsNodeStarts) {
  start_unobserved_group();
  crash_nodes({0, 1, 2});
  const Disks disks = get_disks();
  for (const NodeIndex copied_node : {0, 1}) {
    Disks restored = disks;
    restored[copied_node] = copy_files(disks[copied_node]);
    start_from(restored);
    stop_nodes({0, 1, 2});
    start_nodes({0, 1, 2});
    EXPECT_TRUE(has_unknown_ports(recover_on(0)));
    crash_nodes({0, 1, 2});
  }
  start_from(disks);
  EXPECT_FALSE(has_unknown_ports(recover_on(0)));
}

TEST_F(DirectoryOwnerTest, ACopyIsIntactOnceItsNodeHasCaughtUp) {
  start_unobserved_group();
  stop_nodes({1});
  world_.machines[1].disk = copy_files(world_.machines[1].disk);
  start_nodes({1});
  ASSERT_TRUE(wait_until_protected());
  run_rounds(8);
  crash_nodes({0, 1, 2});
  start_nodes({0, 1, 2});
  EXPECT_FALSE(has_unknown_ports(recover_on(0)));
}

TEST_F(DirectoryOwnerTest, ABackupThatIsWrittenBackInPlaceIsACopy) {
  start_unobserved_group();
  stop_nodes({0, 1, 2});
  DiskImage backup = world_.machines[0].disk;
  start_nodes({0});  // It writes no snapshot without its peers.
  crash_nodes({0});
  for (const auto& [name, file] : world_.machines[0].disk) backup.at(name).inode = file.inode;
  start_from({backup}, {0});
  EXPECT_TRUE(get_process(0).get_components().disk_store.is_copy());
}

TEST_F(DirectoryOwnerTest, ANodeWithoutReplicationRecoversFromACopyWithUnknownPorts) {
  world_.is_traffic_paused = true;
  world_.start({.is_replicated = false, .are_hosts_observed = false});
  start_nodes({0});
  stop_nodes({0});
  start_from({copy_files(world_.machines[0].disk)}, {0});
  EXPECT_EQ(get_history(0).recovery_count, 1);
  EXPECT_TRUE(has_unknown_ports(0));
}

TEST_F(DirectoryOwnerTest, ALaterGroupsDiskWithAnotherKeyIsSetAside) {
  start_unobserved_group();
  stop_nodes({1, 2, 0});
  const Disks disks = get_disks();
  // A start and a stop must not make it this group's.
  start_from(run_new_group("other"), {0});
  stop_nodes({0});
  expect_resumption_beside(DiskImage(world_.machines[0].disk), disks);
}

TEST_F(DirectoryOwnerTest, ACopyOfALaterGroupsDiskIsSetAside) {
  start_unobserved_group();
  stop_nodes({1, 2, 0});
  const Disks disks = get_disks();
  expect_resumption_beside(copy_files(run_new_group(world_.settings.key_id)[0]), disks);
}

TEST_F(DirectoryOwnerTest, TwoCopiesDoNotOutvoteAnotherGroupsLaterDisk) {
  start_unobserved_group();
  stop_nodes({1, 2, 0});
  const Disks disks = get_disks();
  start_from({run_new_group("other")[0], copy_files(disks[1]), copy_files(disks[2])});
  EXPECT_THAT(get_process(0).request_recover(), testing::Optional(testing::HasSubstr("--from NAME")));
}

TEST_F(DirectoryOwnerTest, TheKeyCanChangeAndTwoNodesCanExchangeTheirNamesDuringACleanStop) {
  start_group();
  stop_nodes({0, 1, 2});
  world_.settings.key_id = "new";
  std::swap(world_.node_names[0].name, world_.node_names[1].name);
  start_nodes({0, 1, 2});
  wait_for_protection(world_);
  EXPECT_EQ(get_history(0).recovery_count, 0);
}

}  // namespace
}  // namespace ftnat::simulation
