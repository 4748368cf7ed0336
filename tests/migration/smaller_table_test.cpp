// A start with a lower max_connections replays the log into a temporary state of the saved size.
#include <gtest/gtest.h>

#include <set>

#include "recovery/migration/migration.h"
#include "storage/saved_state.h"
#include "tests/base/test_support.h"
#include "tests/disk_format/state_description.h"
#include "tests/replica/log_node.h"

namespace ftnat {
namespace {

class SmallerTable : public testing::Test {
 protected:
  void copy_fixture(std::uint16_t version) const {
    std::filesystem::copy(FTNAT_FIXTURES "/version" + std::to_string(version) + "/state",
                          directory_.get_path());
  }
  static nat::NatLayout make_layout(std::uint32_t max_connections) {
    nat::NatLayout layout = get_fixture_layout();
    layout.max_connections = max_connections;
    return layout;
  }
  // Returns the number of events that the audit trail keeps.
  std::size_t load_state(std::uint32_t max_connections) {
    nat::NatState rows(make_layout(max_connections), 1);
    replica::RecordingAuditSink sink;
    replica::EventRecorder recorder(rows, &sink, nullptr);
    log::BatchLog log(std::size_t{1} << 16);
    recovery::DiskStore store(*files_);
    position_ = storage::load_saved_state(store, rows, log, recorder, {}, [](const auto& /*error*/) {
                  return true;
                }).position;
    return sink.event_count - sink.discarded_event_count;
  }

  TemporaryDirectory directory_;
  std::unique_ptr<recovery::FileSystem> files_ = recovery::open_directory(directory_.get_path());
  LogPosition position_;
};

TEST_F(SmallerTable, TheAuditRecordsOfTheLogAreRestored) {
  copy_fixture(recovery::kSnapshotFormatVersion);
  const std::size_t event_count = load_state(2000);
  ASSERT_GT(event_count, 0U);
  EXPECT_EQ(load_state(1900), event_count);
  EXPECT_NE(position_.batch, 0);
  EXPECT_EQ(load_state(1), event_count);
  EXPECT_EQ(position_.batch, 0);
}

TEST_F(SmallerTable, ALogOfVersion2Migrates) {
  copy_fixture(2);
  std::set<std::vector<std::uint8_t>> hash_keys;
  recovery::MigrationOptions options;
  options.append_events = [&](LogPosition, const log::BatchHeader&, std::span<const nat::NatEvent>,
                              Bytes hash_key) { hash_keys.emplace(hash_key.begin(), hash_key.end()); };
  recovery::migrate_state_directory(*files_, make_layout(1900), options);
  EXPECT_EQ(hash_keys.size(), 1U);
  load_state(1900);
  EXPECT_NE(position_.batch, 0);
}

}  // namespace
}  // namespace ftnat
