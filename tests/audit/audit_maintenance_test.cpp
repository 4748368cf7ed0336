// Retention, backups, damaged files and the size of the reserve.
#include <fstream>

#include "tests/audit/audit_fixture.h"

namespace ftnat::audit {
namespace {

class AuditMaintenance : public AuditTest {
 protected:
  AuditMaintenance() {
    add_random_batches(400);
    for (std::size_t first = 1; first < 400; first += 20) record_batches("a", first, first + 19);
  }

  void run_maintenance_pass(WallTimeMs retention_ms, std::size_t reserve_bytes = 0) {
    AuditTrail trail({.directory = trail_directory_,
                      .retention_ms = retention_ms,
                      .reserve_bytes = reserve_bytes,
                      .has_threads = false});
    append_batches(trail, log_.size(), log_.size() - 1);
    trail.write_queue();
    trail.run_maintenance_pass();
  }

  const std::filesystem::path trail_directory_ = make_options("a").directory;
};

TEST_F(AuditMaintenance, ABackupAnswersFromTheFilesThatABaselineHasReplaced) {
  const auto refresh_backup = [&](const std::string& name) {
    std::filesystem::copy(
        trail_directory_, make_options(name).directory,
        std::filesystem::copy_options::skip_existing | std::filesystem::copy_options::recursive);
  };
  refresh_backup("whole");
  for (const WallTimeMs retention_ms : {WallTimeMs{300'000}, WallTimeMs{200'000}, WallTimeMs{50'000}}) {
    apply_retention("a", retention_ms);
    refresh_backup("whole");
    refresh_backup("late");
  }
  EXPECT_EQ(check_lookups("whole"), 0U);
  EXPECT_EQ(check_lookups("late", 105), 0U);
  EXPECT_GT(check_lookups("late"), 0U);
}

TEST_F(AuditMaintenance, OnePassFoldsEveryExpiredFile) {
  run_maintenance_pass(1);
  EXPECT_EQ(list_audit_files(trail_directory_).size(), 2U);
}

TEST_F(AuditMaintenance, AFileWithAReadErrorIsAGapUntilItIsReadableAgain) {
  const std::filesystem::path path = list_audit_files(trail_directory_).at(3);
  const std::filesystem::path saved_path = directory_.get_path() / "saved";
  std::filesystem::rename(path, saved_path);
  // A read of this attribute fails with EIO, since the device has no runtime power management.
  std::filesystem::create_symlink("/sys/class/mem/null/power/autosuspend_delay_ms", path);
  if (read_audit_file(path, kAllAddresses).defect != FileDefect::kUnreadable)
    GTEST_SKIP() << "sysfs has no attribute whose read fails";
  run_maintenance_pass(10'000 * kDayMs);
  ASSERT_EQ(list_damaged_files(trail_directory_).size(), 1U);
  EXPECT_FALSE(look_up("a", kBlockCount - 1, log_.back().header.wall_time_ms).has_unreadable_file);
  std::filesystem::rename(saved_path, list_damaged_files(trail_directory_)[0]);
  run_maintenance_pass(10'000 * kDayMs);
  EXPECT_EQ(check_lookups("a"), 0U);
}

TEST_F(AuditMaintenance, ADamagedFileExpiresWithItsRecords) {
  for (const char* name : {"old.audit.damaged", "new.audit.damaged"})
    std::ofstream(trail_directory_ / name) << "x";
  std::filesystem::last_write_time(trail_directory_ / "old.audit.damaged",
                                   std::chrono::file_clock::from_sys(std::chrono::system_clock::time_point(
                                       std::chrono::milliseconds(kStartMs.get_value()))));
  run_maintenance_pass(100'000);
  EXPECT_THAT(list_damaged_files(trail_directory_),
              testing::ElementsAre(trail_directory_ / "new.audit.damaged"));
}

TEST_F(AuditMaintenance, ADamagedJournalIsCopiedBeforeItIsSealed) {
  const std::filesystem::path path = list_audit_files(trail_directory_).at(3);
  std::vector<std::uint8_t> block;
  encode_audit_block({.spans = read_audit_file(path, kNoAddresses).spans}, block);
  std::ofstream(path) << std::string(block.begin(), block.end()) << std::string(100, 'x');
  repair_audit_file(path);
  EXPECT_TRUE(read_audit_file(path, kAllAddresses).is_sealed);
  EXPECT_EQ(std::filesystem::file_size(path.string() + ".damaged"), block.size() + 100);
}

TEST_F(AuditMaintenance, TheWriterLeavesAJournalThatIsDamaged) {
  AuditOptions options = make_options("b");
  options.has_threads = false;
  AuditTrail trail(options);
  add_batch();
  append_batches(trail, 400, 400);
  trail.write_queue();
  std::fstream(list_audit_files(options.directory).at(0)).seekp(40).put('\x55');
  trail.run_maintenance_pass();
  trail.append(log_[401].header, log_[401].events);
  trail.write_queue();
  EXPECT_EQ(compute_coverage(read_audit_directory(options.directory, kNoAddresses)).get_end(),
            log_[401].header.position);
}

TEST_F(AuditMaintenance, TheReserveGrowsWithTheTrail) {
  std::size_t trail_bytes = 0;
  for (const std::filesystem::path& path : list_audit_files(trail_directory_))
    trail_bytes += std::filesystem::file_size(path);
  run_maintenance_pass(10'000 * kDayMs, 100);
  EXPECT_EQ(std::filesystem::file_size(trail_directory_ / "reserve"), trail_bytes);
}

}  // namespace
}  // namespace ftnat::audit
