// Opens the committed files of each format version since 2 in an executable that has none of the NAT's rules.
#include <gtest/gtest.h>

#include "base/files.h"
#include "recovery/state_loader.h"
#include "tests/base/test_support.h"
#include "tests/disk_format/state_description.h"
#include "tests/disk_format/version4_digest.h"
#include "tests/recovery/record_parts.h"

// A Policy prepares these two for later packets. Here every timeout is 0, and the firewall is empty.
namespace ftnat::nat {

TimeoutTable build_timeout_table(const Timeouts& /*timeouts*/) { return {}; }
Firewall::Firewall(std::span<const FirewallRule> /*rules*/) : chunk_count_(0) {}
std::uint16_t Firewall::find_class_id(std::string_view /*class_name*/) const { return 0; }

}  // namespace ftnat::nat

namespace ftnat::recovery {
namespace {

class DiskFormat : public testing::TestWithParam<std::uint16_t> {};
INSTANTIATE_TEST_SUITE_P(Versions, DiskFormat, testing::Range<std::uint16_t>(2, kSnapshotFormatVersion + 1),
                         testing::PrintToStringParamName());

TEST_P(DiskFormat, OpensWholeWithoutTheRules) {
  const std::filesystem::path fixture = FTNAT_FIXTURES "/version" + std::to_string(GetParam());
  const TemporaryDirectory directory;
  std::filesystem::copy(fixture / "state", directory.get_path());
  nat::NatState state(get_fixture_layout(), 1);
  std::string events;
  std::uint16_t parts = 0;
  std::size_t barrier_count = 0;
  const LoadResult result = load_state(
      *open_directory(directory.get_path()), state, {},
      [&](LogPosition, log::BatchView batch, const nat::NatState&) {
        events += describe_events(batch);
        parts |= collect_record_parts(batch);
        barrier_count += batch.get_header().kind == log::BatchKind::kPolicy ? 1 : 0;
      },
      GetParam());
  const std::uint64_t digest = GetParam() <= 4 ? compute_version4_digest(state) : state.compute_digest();
  EXPECT_EQ(events + describe_state(state, result.end.position, digest),
            read_input_file(fixture / "expected.txt", 1 << 20));
  EXPECT_NE(result.log_id, 0) << "a file is damaged";
  EXPECT_NE(result.last_snapshot.base_batch, 0);
  EXPECT_EQ(parts, kAllRecordParts);
  EXPECT_GT(barrier_count, 1);
}

}  // namespace
}  // namespace ftnat::recovery
