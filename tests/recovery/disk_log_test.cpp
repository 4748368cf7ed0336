// A snapshot and the log on disk give the state that the inputs gave, at every batch.
#include <gtest/gtest.h>

#include "recovery/counter_folder.h"
#include "recovery/replayer.h"
#include "recovery/row_loader.h"
#include "recovery/snapshot_diff.h"
#include "recovery/snapshot_loader.h"
#include "recovery/undo.h"
#include "tests/base/test_support.h"
#include "tests/recovery/random_primary.h"
#include "tests/recovery/record_parts.h"
#include "tests/recovery/store_writer.h"

namespace ftnat::recovery {
namespace {

enum class Role : std::uint8_t { kPrimary, kHot, kCold };

// One node's disk, which follows a primary.
class DiskLogRun {
 public:
  DiskLogRun(Role role, std::uint32_t port_block_size, std::uint64_t seed)
      : primary(RandomPrimary::create_layout(port_block_size, static_cast<nat::Filtering>(seed % 3)), seed),
        role_(role) {
    const log::BatchView barrier = primary.log.get_batch(1);
    EXPECT_TRUE(Replayer(replica_).replay({&barrier, 1}));
    store_snapshot(store_, replica_, barrier);
  }

  void write_batch(log::BatchView batch) {
    store_batch(store_, batch, /*keeps_counts=*/true);
    fold_counters(primary.state.counters, {&batch, 1});
    if (role_ != Role::kHot) return;
    EXPECT_TRUE(Replayer(replica_).replay({&batch, 1}));
    fold_counters(replica_.counters, {&batch, 1});
  }

  void write_snapshot(log::BatchView last_batch) {
    if (role_ == Role::kCold) {
      SnapshotScanner scanner(primary.state, 1, {.position = primary.log.get_position()});
      const auto snapshot = scan_snapshot(scanner);
      SnapshotDiff diff(replica_);
      diff.compute(snapshot, 1);
      const ReplayOptions options;
      EXPECT_TRUE(diff.apply([&]() -> const ReplayOptions& { return options; }));
    }
    store_snapshot(store_, role_ == Role::kPrimary ? primary.state : replica_, last_batch);
  }

  RandomPrimary primary;
  TemporaryDirectory directory;
  std::unique_ptr<FileSystem> files = open_directory(directory.get_path());

 private:
  Role role_;
  nat::NatState replica_{primary.state.layout, 1};
  DiskStore store_{*files};
};

std::vector<std::uint8_t> get_event_bytes(log::BatchView batch) {
  std::vector<nat::NatEvent> events;
  nat::extract_events(batch, events);
  std::vector<std::uint8_t> bytes;
  for (const nat::NatEvent& event : events)
    std::ranges::copy(get_object_bytes(nat::pack_event(event)), std::back_inserter(bytes));
  return bytes;
}

// The digest leaves these batches out. An earlier one would let a packet leave before its port is on the
// disks.
void expect_no_earlier_reservation_batch(const nat::NatState& loaded, const nat::NatState& primary) {
  for (std::uint32_t subscriber = 0; subscriber < primary.get_numbering().get_count(); ++subscriber) {
    const auto [row, batch] = loaded.load_reservations(subscriber);
    const auto [expected_row, expected_batch] = primary.load_reservations(subscriber);
    EXPECT_GE(row.unsynced_batch, expected_row.unsynced_batch);
    for (std::size_t index = 0; index < row.sets.size() && row.sets[index].bits != 0; ++index)
      EXPECT_GE(row.sets[index].get_batch(batch), expected_row.sets[index].get_batch(expected_batch));
  }
}

class DiskLogTest : public testing::TestWithParam<std::tuple<Role, std::uint32_t>> {};

TEST_P(DiskLogTest, LoadsThePrimarysStateAndEventsAtEveryBatch) {
  const auto [role, port_block_size] = GetParam();
  DiskLogRun run(role, port_block_size, port_block_size + static_cast<std::uint64_t>(role));
  std::uint16_t parts = 0;
  const auto check_batch = [&](log::BatchView batch) {
    const LogPosition position = batch.get_header().position;
    SCOPED_TRACE(position.batch);
    run.write_batch(batch);
    nat::NatState loaded(run.primary.state.layout, 1);
    std::vector<std::uint8_t> event_bytes;
    const LoadResult result =
        load_state(*run.files, loaded, {}, [&](LogPosition, log::BatchView stored, const nat::NatState&) {
          event_bytes = get_event_bytes(stored);
          parts |= collect_record_parts(stored);
        });
    ASSERT_EQ(result.end.position, position);
    EXPECT_EQ(loaded.compute_digest(), run.primary.state.compute_digest());
    EXPECT_EQ(count_packets(loaded), count_packets(run.primary.state));
    EXPECT_EQ(event_bytes, get_event_bytes(batch));
    expect_no_earlier_reservation_batch(loaded, run.primary.state);
    if (position.batch.get_value() % 40 == 0) run.write_snapshot(batch);
  };
  for (int step = 0; (step < 200 || (parts != kAllRecordParts && step < 2000)) && !HasFailure(); ++step)
    run.primary.run_step(check_batch);
  EXPECT_EQ(parts, kAllRecordParts);
}

INSTANTIATE_TEST_SUITE_P(RoleAndBlockSize, DiskLogTest,
                         testing::Combine(testing::Values(Role::kPrimary, Role::kHot, Role::kCold),
                                          testing::Values(2, 16, 64, 200, 4032, 16'128)));

TEST(DiskLog, ALogThatIsTornAtAnyOffsetLoadsItsWholeBatches) {
  DiskLogRun run(Role::kPrimary, 64, 1);
  const auto path = run.directory.get_path() / StateFile::create(2, kTestLogId, true).name;
  std::map<std::size_t, std::uint64_t> digests{
      {0, run.primary.state.compute_digest()}};  // By the file's size.
  for (int step = 0; step < 5; ++step) {
    run.primary.run_step([&](log::BatchView batch) {
      run.write_batch(batch);
      digests[file_size(path)] = run.primary.state.compute_digest();
    });
  }
  for (std::size_t size_bytes = file_size(path); size_bytes >= 23; size_bytes -= 23) {
    resize_file(path, size_bytes);
    nat::NatState loaded(run.primary.state.layout, 1);
    load_state(*run.files, loaded);
    ASSERT_EQ(loaded.compute_digest(), std::prev(digests.upper_bound(size_bytes))->second) << size_bytes;
  }
}

TEST(DiskLog, ALaterFormatLevelIsRefusedInTheLogAndInASnapshot) {
  for (const bool is_in_log : {true, false}) {
    DiskLogRun run(Role::kPrimary, 64, 1);
    nat::NatState& state = run.primary.state;
    nat::NatLayout later_layout = state.layout;
    ++later_layout.format_level;
    const auto policy =
        state.get_policy().copy_with(later_layout, [](nat::PolicyData& data) { ++data.format_level; });
    const auto batch = log::build_batch({.kind = log::BatchKind::kPolicy, .position = {1, 2}},
                                        nat::encode_policy(policy->get_data()));
    EXPECT_THROW(nat::Policy(state.layout, policy->get_data()), InputError);
    state.install_policy(policy);
    if (is_in_log) run.write_batch(log::BatchView(batch.data()));
    if (!is_in_log) run.write_snapshot(log::BatchView(batch.data()));
    nat::NatState loaded(state.layout, 1);
    EXPECT_THROW(load_state(*run.files, loaded), InputError);
  }
}

TEST(DiskLog, LoadsWithoutAnySettingOfTheFile) {
  DiskLogRun run(Role::kPrimary, 64, static_cast<std::uint64_t>(nat::Filtering::kEndpointIndependent));
  for (int step = 0; step < 50; ++step)
    run.primary.run_step([&](log::BatchView batch) { run.write_batch(batch); });
  nat::NatState loaded({.max_connections = run.primary.state.layout.max_connections}, 1);
  EXPECT_EQ(load_state(*run.files, loaded).end.position, run.primary.log.get_position());
  EXPECT_EQ(loaded.compute_digest(), run.primary.state.compute_digest());
}

// Records with valid checksums, which no primary would write.
class RowLoaderTest : public testing::Test {
 protected:
  // A connection of `subscriber` from the first port of block 0.
  nat::RowChanges create_insertion(std::uint32_t subscriber, std::uint16_t inside_port) {
    return {.subscriber_index = subscriber,
            .connection_change = nat::ConnectionChange::kInsert,
            .slot = next_slot_++,
            .connection = {.local_addresses = {Ipv4Address{}, state_.get_policy().get_address(0)},
                           .local_ports = {inside_port, nat::kFirstDynamicPort},
                           .protocol = packet::Protocol::kUdp}};
  }
  // With `owner`, the record also gives block 0 that owner: 1 + a subscriber, or 0.
  bool load_changes(nat::RowChanges changes, std::optional<std::uint32_t> owner = {}) {
    const nat::PoolAccess access{
        .external_address = state_.get_policy().get_address(0),
        .address_sequence = static_cast<std::uint32_t>(state_.pool.addresses.load(0).row.sequence),
        .first_port = nat::kFirstDynamicPort};
    if (owner) changes.edit_block(state_.pool, 0).row = {.owner = *owner};
    nat::StateRecordBuffer buffer;
    const Bytes record =
        nat::encode_state_record({.has_pool_access = owner.has_value(), .pool = access}, changes, 64, buffer);
    return load_row_record(state_, {nat::RowRecordView::parse(record).value(), batch_}, 0);
  }
  void SetUp() override { ASSERT_TRUE(load_changes(create_insertion(0, 1), 1)); }

  RandomPrimary primary_{RandomPrimary::create_layout(64, nat::Filtering::kAddressDependent), 1};
  nat::NatState& state_ = primary_.state;
  BatchIndex batch_ = 2;
  std::uint32_t next_slot_ = 1;
};

TEST_F(RowLoaderTest, RefusesASecondInsideEndpointForAPort) {
  EXPECT_FALSE(load_changes(create_insertion(0, 2)));
  EXPECT_FALSE(load_changes(create_insertion(1, 1)));
}

TEST_F(RowLoaderTest, RefusesToTakeAPortFromReservationsThatLackIt) {
  nat::RowChanges reservation{.subscriber_index = 0, .changes_reservations = true};
  reservation.reservations.sets[0].bits = 0b11000;
  ASSERT_TRUE(load_changes(reservation));
  for (const std::uint16_t offset : {2, 3}) {
    nat::RowChanges changes = create_insertion(0, offset);
    changes.connection.local_ports[1] += offset;
    changes.changes_reservations = true;
    changes.old_reservations.sets[0].bits = 0b10000 | 1U << offset;
    changes.reservations.sets[0].bits = 0b10000;
    EXPECT_EQ(load_changes(changes), offset == 3);
  }
}

TEST_F(RowLoaderTest, RefusesToTakeOrReturnABlockThatIsInUse) {
  EXPECT_FALSE(load_changes({.subscriber_index = 1}, 2));
  EXPECT_FALSE(load_changes({.subscriber_index = 0}, 0));
}

TEST_F(RowLoaderTest, TheAddedWordsOfARowSurviveRecordsUndoAndSnapshots) {
  const auto load_row = [](const nat::NatState& state) { return state.connections.load(1).row; };
  nat::RowChanges changes = create_insertion(0, 1);
  changes.connection_change = nat::ConnectionChange::kUpdate;
  changes.slot = 1;
  changes.old_connection = changes.connection = load_row(state_);
  changes.connection.has_unconfirmed_reset = 1;
  changes.connection.auxiliary = 0xFEDCBA98;
  ASSERT_TRUE(load_changes(changes));
  const nat::Connection expected = load_row(state_);
  EXPECT_TRUE(expected.has_unconfirmed_reset);
  EXPECT_EQ(expected.auxiliary, 0xFEDCBA98);

  state_.captures.undo_log.set_recording(true);
  changes.old_connection = changes.connection = expected;
  changes.connection.has_unconfirmed_reset = changes.connection.auxiliary = 0;
  batch_ = 3;
  ASSERT_TRUE(load_changes(changes));
  EXPECT_FALSE(load_row(state_).has_unconfirmed_reset);
  EXPECT_EQ(load_row(state_).auxiliary, 0U);
  ASSERT_TRUE(undo_batches_after(state_, 2));
  EXPECT_EQ(load_row(state_), expected);

  SnapshotScanner scanner(state_, 0, {.position = {1, 2}});
  ASSERT_TRUE(load_changes(changes));  // The scan finds the pre-image.
  nat::NatState loaded(state_.layout, 1);
  SnapshotLoader(loaded).load_snapshot(scan_snapshot(scanner));
  EXPECT_EQ(load_row(loaded), expected);
}

TEST_F(RowLoaderTest, RefusesAUsedSlotAndAnotherSubscribersRow) {
  nat::RowChanges changes = create_insertion(0, 2);
  changes.connection.local_ports[1] += 1;
  changes.slot = 1;
  EXPECT_FALSE(load_changes(changes));
  EXPECT_FALSE(
      load_changes({.subscriber_index = 1, .connection_change = nat::ConnectionChange::kRemove, .slot = 1}));
  changes.slot = 9;
  EXPECT_TRUE(load_changes(changes));
}

TEST_F(RowLoaderTest, AnUpdateThatIsOrderedByItsRowChangesNothingElse) {
  const nat::Connection row = state_.connections.load(1).row;
  nat::RowChanges changes{.connection_change = nat::ConnectionChange::kUpdate,
                          .slot = 1,
                          .is_ordered_by_row = true,
                          .old_connection = row,
                          .connection = row};
  changes.connection.flags = nat::Connection::kUnverified;
  EXPECT_FALSE(load_changes(changes));
  changes.connection.flags = row.flags;
  changes.subscriber.paired_address = 1;
  EXPECT_FALSE(load_changes(changes));
  changes.subscriber.paired_address = 0;
  batch_ = 3;
  EXPECT_TRUE(load_changes(changes));
  EXPECT_EQ(state_.connections.load(1).row.sequence, 1U);
  EXPECT_EQ(state_.subscribers.get_batch(0), 2);
}

TEST_F(RowLoaderTest, RefusesTheValuesOfALaterFormatLevel) {
  const nat::Connection row = state_.connections.load(1).row;
  nat::RowChanges changes{.connection_change = nat::ConnectionChange::kUpdate,
                          .slot = 1,
                          .old_connection = row,
                          .connection = row};
  nat::StateRecordBuffer buffer;
  const Bytes record = nat::encode_state_record({}, changes, 64, buffer);
  EXPECT_TRUE(nat::RowRecordView::parse(record));
  buffer[7] ^= 0x40;  // has_tagged_parts.
  EXPECT_FALSE(nat::RowRecordView::parse(record));
  changes.connection.kind = static_cast<nat::ConnectionKind>(1);
  EXPECT_FALSE(load_changes(changes));
}

TEST_F(RowLoaderTest, AConnectionEventHasAllThreeEndpoints) {
  const nat::Connection row = state_.connections.load(1).row;
  const nat::RowChanges changes{.connection_change = nat::ConnectionChange::kRemove,
                                .slot = 1,
                                .is_connection_event = true,
                                .old_connection = row,
                                .connection = row};
  nat::StateRecordBuffer buffer;
  const auto record = nat::RowRecordView::parse(nat::encode_state_record({}, changes, 64, buffer)).value();
  EXPECT_EQ(record.get_inserted_keys(state_.get_numbering()), row);
  EXPECT_TRUE(load_changes(changes));
  EXPECT_EQ(state_.slots.get_used_count(), 0U);
}

TEST_F(RowLoaderTest, InsertsAndRemovesAConnectionOnlyOnce) {
  nat::RowChanges changes = create_insertion(0, 1);
  EXPECT_FALSE(load_changes(changes));
  changes.connection_change = nat::ConnectionChange::kRemove;
  changes.slot = 1;
  EXPECT_TRUE(load_changes(changes));
  EXPECT_FALSE(load_changes(changes));
  EXPECT_TRUE(load_changes({.subscriber_index = 0}, 0));
}

}  // namespace
}  // namespace ftnat::recovery
