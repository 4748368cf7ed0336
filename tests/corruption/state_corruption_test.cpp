// A node starts from any corruption of a state file, and loses only the data from the corrupt unit on.
#include "recovery/replayer.h"
#include "storage/saved_state.h"
#include "storage/state_migration.h"
#include "tests/base/test_support.h"
#include "tests/corruption/file_corruption.h"
#include "tests/migration/version1_fixture.h"
#include "tests/recovery/random_primary.h"
#include "tests/recovery/store_writer.h"

namespace ftnat {
namespace {

using recovery::version1::UnitHeader;
using simulation::DiskImage;
using simulation::MemoryDisk;

// Opens a state directory with the calls of Node's constructor.
struct StartedNode {
  StartedNode(DiskImage image, const nat::NatLayout& layout)
      : disk(std::move(image), [](bool) {}), state(layout, 1) {
    replica::EventRecorder recorder(state, nullptr, nullptr,
                                    storage::migrate_node_state(disk, layout, 1, nullptr));
    log::BatchLog log(std::size_t{1} << 16);
    store.emplace(disk);
    batch = storage::load_saved_state(*store, state, log, recorder, {}, [](const auto& /*error*/) {
              return false;
            }).position.batch;
    clean_stop = store->take_clean_stop();
  }
  [[nodiscard]] auto get_summary() const { return std::tuple(batch, state.compute_digest(), clean_stop); }

  MemoryDisk disk;
  nat::NatState state;
  std::optional<recovery::DiskStore> store;
  BatchIndex batch = 0;
  FileBytes clean_stop;
};

std::vector<std::size_t> list_unit_offsets(const FileBytes& bytes) {
  std::vector<std::size_t> offsets;
  for (std::size_t offset = 0; offset < bytes.size();
       offset += load_unaligned<UnitHeader>(&bytes[offset]).size_bytes)
    offsets.push_back(offset);
  return offsets;
}

// Expects that a corrupt log loads as if it ended before the corrupt batch, and any other corrupt file as if
// it were missing. Calls check_node after each start.
void check_corruptions(const DiskImage& image, const nat::NatLayout& layout, std::size_t max_header_count,
                       int random_count, const std::function<void(StartedNode&)>& check_node = {}) {
  for (const auto& entry : image) {
    const std::string& name = entry.first;
    const FileBytes& original = entry.second.bytes;
    SCOPED_TRACE(name);
    const bool is_log = name.ends_with(".log");
    const std::vector<std::size_t> unit_offsets = list_unit_offsets(original);
    std::vector<std::size_t> header_offsets;
    for (std::size_t unit = 0; unit < std::min(max_header_count, unit_offsets.size()); ++unit) {
      for (std::size_t index = 0; index < (is_log ? sizeof(log::BatchHeader) : sizeof(recovery::ChunkHeader));
           ++index)
        header_offsets.push_back(unit_offsets[unit] + index);
    }
    std::map<std::size_t, std::tuple<BatchIndex, std::uint64_t, FileBytes>> expected_summaries;
    visit_corruptions(original, header_offsets, random_count, [&](const FileBytes& bytes) {
      const std::size_t offset = std::ranges::mismatch(original, bytes).in1 - original.begin();
      const std::size_t intact_bytes =
          is_log ? *std::prev(std::ranges::upper_bound(unit_offsets, offset)) : 0;
      DiskImage copy = image;
      if (!expected_summaries.contains(intact_bytes)) {
        copy[name].bytes.resize(intact_bytes);
        if (intact_bytes == 0) copy.erase(name);
        expected_summaries[intact_bytes] = StartedNode(copy, layout).get_summary();
      }
      copy[name].bytes = bytes;
      StartedNode node(std::move(copy), layout);
      EXPECT_EQ(node.get_summary(), expected_summaries[intact_bytes]);
      if (check_node) check_node(node);
    });
  }
}

DiskImage read_image(MemoryDisk& disk) {
  DiskImage image;
  for (const std::string& name : disk.list_files())
    disk.read_file(name, [&](Bytes bytes) { image[name].bytes.assign(bytes.begin(), bytes.end()); });
  return image;
}

TEST(StateCorruption, ANodeStartsFromACommittedStateAndCatchesUp) {
  const nat::NatLayout layout = RandomPrimary::create_layout(200, nat::Filtering::kAddressDependent);
  RandomPrimary primary(layout, 1);
  MemoryDisk disk({}, [](bool) {});
  recovery::DiskStore store(disk);
  std::map<BatchIndex, std::uint64_t> digests{{BatchIndex{0}, nat::NatState(layout, 1).compute_digest()}};
  const auto run_steps = [&](int count) {
    for (; count > 0; --count) {
      primary.run_step([&](log::BatchView batch) {
        store_batch(store, batch);
        digests[batch.get_header().position.batch] = primary.state.compute_digest();
      });
    }
  };
  for (const int step_count : {10, 1, 1}) {  // A full snapshot and two increments.
    run_steps(step_count);
    store_snapshot(store, primary.state, primary.log.get_batch(primary.log.get_last_batch()));
  }
  run_steps(6);
  store.save_clean_stop(FileBytes(80, 1));
  ASSERT_EQ(disk.list_files().size(), 5);
  ASSERT_EQ(StartedNode(read_image(disk), layout).batch, primary.log.get_last_batch());

  check_corruptions(read_image(disk), layout, SIZE_MAX, 120, [&](StartedNode& node) {
    ASSERT_EQ(node.state.compute_digest(), digests.at(node.batch));
    std::vector<log::BatchView> batches;
    for (BatchIndex index = node.batch + 1; index <= primary.log.get_last_batch(); ++index)
      batches.push_back(primary.log.get_batch(index));
    ASSERT_TRUE(recovery::Replayer(node.state).replay(batches));
    EXPECT_EQ(node.state.compute_digest(), digests.rbegin()->second);
    // A node that keeps its log ID writes no snapshot, so its next start must get past the corrupt batch.
    if (node.store->choose_log_id([] { return kTestLogId + 1; }) != kTestLogId) return;
    for (const log::BatchView batch : batches) store_batch(*node.store, batch);
    EXPECT_EQ(StartedNode(read_image(node.disk), layout).state.compute_digest(), digests.rbegin()->second);
  });
}

TEST(StateCorruption, AMigrationAfterACrashSkipsTheCorruptData) {
  check_corruptions(read_version1_image("crash/b"), get_version1_layout(), 1, 16);
}

TEST(StateCorruption, AMigrationAfterACleanStopSkipsTheCorruptData) {
  check_corruptions(read_version1_image("clean-stop/b"), get_version1_layout(), SIZE_MAX, 16);
}

// A file system with checksums, or a bad sector, reports corruption as EIO.
TEST(StateCorruption, AnUnreadableCleanStopCountsAsACrash) {
  const TemporaryDirectory directory;
  const auto files = recovery::open_directory(directory.get_path());
  std::filesystem::create_symlink("missing", directory.get_path() / recovery::kCleanStopName);
  storage::migrate_node_state(*files, get_version1_layout(), 1, nullptr);
  EXPECT_EQ(recovery::DiskStore(*files).take_clean_stop(), FileBytes());
  EXPECT_TRUE(files->list_files().empty());
}

}  // namespace
}  // namespace ftnat
