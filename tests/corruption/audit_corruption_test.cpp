// No corruption of an audit file or a group label makes a lookup wrong, and the backfill restores the trail.
#include <fstream>

#include "base/files.h"
#include "tests/audit/audit_fixture.h"
#include "tests/corruption/file_corruption.h"

namespace ftnat::audit {
namespace {

namespace fs = std::filesystem;

FileBytes read_bytes(const fs::path& path) {
  const std::string contents = read_input_file(path, 1 << 20);
  return {contents.begin(), contents.end()};
}

void write_bytes(const fs::path& path, const FileBytes& bytes) {
  fs::remove(path);  // ext4 flushes a file that is truncated and rewritten.
  std::ofstream(path) << std::string(bytes.begin(), bytes.end());
}

// All bytes of a label count as its header.
std::vector<std::size_t> list_header_offsets(Bytes bytes) {
  std::vector<std::size_t> offsets;
  for (std::size_t offset = 0; offset < bytes.size();) {
    const auto block_bytes = get_audit_block_size(bytes.subspan(offset));
    for (std::size_t index = 0; index < (block_bytes ? kAuditBlockHeaderBytes : bytes.size()); ++index)
      offsets.push_back(offset + index);
    offset += block_bytes.value_or(bytes.size());
  }
  return offsets;
}

// The spans and the distinct records of each group in `directory`.
auto read_trail(const fs::path& directory) {
  std::vector<std::pair<std::vector<AuditSpan>, std::set<std::string>>> groups;
  for (const fs::path& path : list_group_directories(directory)) {
    const std::vector<AuditFile> files = read_audit_directory(path, kAllAddresses);
    groups.emplace_back().first = compute_coverage(files).get_spans();
    for (const AuditFile& file : files) {
      for (const auto& [batch, event] : file.records) {
        groups.back().second.insert(fmt::format("{} {} {} {}:{}", batch, static_cast<int>(event.kind),
                                                event.inside_address.value, event.external_address.value,
                                                event.first_port));
      }
    }
  }
  return groups;
}

class AuditCorruption : public AuditTest {
 protected:
  // The node "peer" has an archive, a sealed file, and the journal that a crash leaves.
  AuditCorruption() {
    add_batches(4);
    record_batches("peer", 1, 4);
    bootstrap_group();
    add_batches(4);
    ++epoch_;
    add_batches(4);
    record_batches("peer", 1, 8);
    const AuditFile file = read_audit_file(list_audit_files(peer_directory_).back(), kAllAddresses);
    FileBytes journal;
    encode_audit_block({.spans = file.spans, .records = file.records}, journal);
    write_bytes(file.path, journal);
  }

  void add_batches(int count) {
    for (; count > 0; --count) add_batch({{0, log_.size()}});
  }

  // Calls check_node with each corruption of each file in the directory of "node", a copy of the peer's.
  // A check that modifies_files waits for fsync, so it gets only the random corruptions.
  void visit_corrupt_directories(bool modifies_files, int random_count,
                                 const std::function<void()>& check_node) const {
    for (const auto& entry : fs::recursive_directory_iterator(peer_directory_)) {
      if (entry.is_directory()) continue;
      SCOPED_TRACE(entry.path());
      const FileBytes original = read_bytes(entry.path());
      const auto offsets = modifies_files ? std::vector<std::size_t>() : list_header_offsets(original);
      fs::remove_all(node_directory_);
      visit_corruptions(original, offsets, random_count, [&](const FileBytes& bytes) {
        if (modifies_files || !fs::exists(node_directory_)) {
          fs::remove_all(node_directory_);
          fs::copy(peer_directory_, node_directory_,
                   fs::copy_options::recursive | fs::copy_options::create_hard_links);
        }
        write_bytes(node_directory_ / entry.path().lexically_relative(peer_directory_), bytes);
        check_node();
      });
    }
  }

  const fs::path peer_directory_ = make_options("peer").directory;
  const fs::path node_directory_ = make_options("node").directory;
};

TEST_F(AuditCorruption, NoCertainAnswerIsWrong) {
  visit_corrupt_directories(/*modifies_files=*/false, 160, [&] {
    for (const Batch& batch : std::span(log_).subspan(1)) {
      const LookupResult result = look_up("node", 0, batch.header.wall_time_ms + 500);
      EXPECT_TRUE(!result.warnings.empty() || get_holder(result) == batch.holders[0])
          << "batch " << batch.header.position.batch << ", holder " << get_holder(result);
    }
  });
}

// The steps of AuditTrail's two threads, on one.
TEST_F(AuditCorruption, TheBackfillRestoresEveryRecord) {
  const auto expected_trail = read_trail(peer_directory_);
  visit_corrupt_directories(/*modifies_files=*/true, 8, [&] {
    AuditStore store(node_directory_);
    store.select_group(group_, true, kStartMs);
    for (const GroupFiles& group : store.list_groups()) {
      for (const AuditFile& file : group.files) repair_audit_file(file.path);
    }
    backfill("node", "peer");
    EXPECT_EQ(read_trail(node_directory_), expected_trail);
  });
}

TEST_F(AuditCorruption, ARunningTrailRepairsItself) {
  const auto expected_trail = read_trail(peer_directory_);
  visit_corrupt_directories(/*modifies_files=*/true, 4, [&] {
    AuditOptions options = make_options_with_peer("node", "peer");
    options.maintenance_interval_ms = 1;
    AuditTrail trail(options);
    trail.skip_to(log_.back().header.position);
    trail.set_group(group_, true);
    EXPECT_TRUE(
        wait_until([&] { return !trail.lacks_records() && read_trail(node_directory_) == expected_trail; }));
  });
}

// With another ID the node would move its current trail to the archive of a group that never existed.
TEST_F(AuditCorruption, NoBitFlipYieldsAnotherValidLabel) {
  const AuditGroup group{.id = 1234, .static_ports = {{get_block_endpoint(1), packet::Protocol::kTcp}}};
  write_group_label(peer_directory_, group);
  ASSERT_EQ(read_group_label(peer_directory_), group);
  const FileBytes original = read_bytes(peer_directory_ / "group.json");
  for (std::size_t bit = 0; bit < original.size() * 8; ++bit) {
    FileBytes bytes = original;
    bytes[bit / 8] ^= 1U << bit % 8;
    write_bytes(peer_directory_ / "group.json", bytes);
    ASSERT_EQ(read_group_label(peer_directory_).value_or(group), group) << "bit " << bit;
  }
}

}  // namespace
}  // namespace ftnat::audit
