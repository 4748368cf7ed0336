#include <fcntl.h>
#include <sys/stat.h>

#include <future>

#include "base/files.h"
#include "tests/audit/audit_fixture.h"

namespace ftnat::audit {
namespace {

using AuditBackfill = AuditTest;

// Counts the messages that it is given.
class CountingChannel : public peer::BlockingChannel {
 public:
  void send(Bytes /*message*/) override { ++message_count; }
  Bytes receive() override { throw std::runtime_error("the peer is silent"); }

  std::atomic<int> message_count = 0;
};

TEST_F(AuditBackfill, ArchivesAreCopiedOnceAndNotAfterTheyExpire) {
  add_batch({{0, 1}});
  add_batch();
  for (const char* node : {"a", "b"}) record_batches(node, 1, 2);
  bootstrap_group();
  add_random_batches(20);
  for (const char* node : {"a", "b"}) record_batches(node, 1, 20);
  // An archive of commit f00ffe8 has no label, and another name on each node.
  std::filesystem::remove(list_group_directories(make_options("b").directory).at(1) / "group.json");
  for (const char* peer : {"a", "b"}) backfill("replacement", peer);
  EXPECT_EQ(list_group_directories(make_options("replacement").directory).size(), 2U);
  const LookupResult result = look_up("replacement", 0, kStartMs + 1500);
  EXPECT_EQ(get_holder(result), 1U);
  EXPECT_THAT(result.warnings, testing::IsEmpty());
  EXPECT_EQ(backfill("b", "replacement") + backfill("replacement", "b") + backfill("a", "b"), 0U);

  apply_retention("replacement", 10'000);
  backfill("replacement", "a", 10'000);
  EXPECT_EQ(list_group_directories(make_options("replacement").directory).size(), 1U);
  EXPECT_THAT(look_up("replacement", 1, kStartMs + 1500).warnings, testing::Not(testing::IsEmpty()));
}

TEST_F(AuditBackfill, AnArchiveIsCopiedAlthoughARestoredBackupBeginsWithItsFiles) {
  add_random_batches(20);
  record_batches("a", 1, 10);
  const std::filesystem::path backup = make_options("restored").directory;
  std::filesystem::copy(make_options("a").directory, backup);
  record_batches("a", 11, 20);
  const Batch archived = log_[15];
  bootstrap_group();
  epoch_ = 100;
  add_random_batches(20);
  record_batches("a", 1, 20);
  // "restored" lacks the archive, like any node that has copied the backup's files from a peer.
  remove_group_ids("restored");
  std::filesystem::copy(make_options("a").directory, backup);
  for (int pass = 0; pass < 2; ++pass) EXPECT_NE(backfill("restored", "a"), 0U);
  EXPECT_EQ(backfill("restored", "a"), 0U);
  const LookupResult result = look_up("restored", 0, archived.header.wall_time_ms + 500);
  EXPECT_EQ(get_holder(result), archived.holders[0]);
  EXPECT_THAT(result.warnings, testing::IsEmpty());
}

TEST_F(AuditBackfill, AnArchiveOfTheCurrentGroupIsNotCopied) {
  add_random_batches(20);
  record_batches("a", 1, 10);
  remove_group_ids("a");
  record_batches("a", 1, 20);
  ASSERT_EQ(list_group_directories(make_options("a").directory).size(), 2U);
  backfill("b", "a");
  EXPECT_EQ(list_group_directories(make_options("b").directory).size(), 1U);
}

TEST_F(AuditBackfill, PeerOfAnotherGroupAddsNothingToTheCurrentOne) {
  add_random_batches(20);
  record_batches("stale", 1, 20);
  bootstrap_group();
  add_random_batches(20);
  record_batches("a", 10, 20);
  backfill("a", "stale");
  EXPECT_EQ(compute_coverage(read_audit_directory(make_options("a").directory, kNoAddresses)).count_gaps(),
            1U);
}

TEST_F(AuditBackfill, RequesterReadsItsDirectoryBeforeItConnects) {
  add_random_batches(20);
  record_batches("a", 10, 20);
  record_batches("peer", 1, 20);
  AuditStore store(make_options("a").directory);
  const auto open_channel = [&] {
    // A scan from now on would find nothing, and ask for everything.
    std::filesystem::rename(make_options("a").directory, directory_.get_path() / "moved");
    return std::make_unique<DirectoryChannel>(make_options("moved").directory);
  };
  EXPECT_EQ(copy_current_group(store, {open_channel, group_.id, log_.back().header.position}), 0U);
}

TEST_F(AuditBackfill, PeerSendsKeepalivesWhileItsDiskHangs) {
  add_batch();
  record_batches("a", 1, 1);
  // Opening a FIFO for reading blocks until it has a writer.
  const std::filesystem::path fifo = make_options("a").directory / "slow.audit";
  ASSERT_EQ(mkfifo(fifo.c_str(), 0600), 0);
  std::vector<std::uint8_t> request(1 + sizeof(GroupId) + sizeof(LogPosition));
  encode_audit_block({}, request);
  AuditStore store(make_options("a").directory);
  CountingChannel channel;
  auto reply = std::async(std::launch::async, [&] { serve_audit_records(channel, store, request); });
  EXPECT_TRUE(wait_until([&] { return channel.message_count >= 2; }));
  EXPECT_EQ(reply.wait_for(std::chrono::seconds(0)), std::future_status::timeout);
  const FileDescriptor writer = open_file(fifo, O_RDWR);
  reply.get();
}

TEST_F(AuditBackfill, LongTrailIsCopiedInSeveralReplies) {
  constexpr std::size_t kFileRecordCount = std::size_t{1} << 21;
  add_batch();
  AuditStore store(make_options("peer").directory);
  store.select_group(group_, false, get_wall_time_ms());
  for (BatchIndex batch = 1; batch <= 3; ++batch) {
    store.add_files(group_.id, {{.spans = {{{1, batch - 1}, {1, batch}}},
                                 .records = std::vector<AuditRecord>(kFileRecordCount, {batch, {}})}});
  }
  log_.back().header.position = {1, 3};
  EXPECT_EQ(backfill("a", "peer"), 3U);
  for (const std::filesystem::path& path : list_audit_files(make_options("a").directory))
    EXPECT_EQ(read_audit_file(path, kAllAddresses).records.size(), kFileRecordCount);
}

}  // namespace
}  // namespace ftnat::audit
