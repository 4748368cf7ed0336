#include "node/peer_disk_recorder.h"

#include <gmock/gmock.h>

#include "base/files.h"
#include "tests/base/test_support.h"

namespace ftnat::node {
namespace {

TEST(PeerDiskRecorder, LogsNoByteOfACorruptFile) {
  const TemporaryDirectory directory;
  replace_file(directory.get_path() / kPeerDisksName, "{\"a\":\x91}");
  const auto files = recovery::open_directory(directory.get_path());
  const config::Config config;
  testing::internal::CaptureStdout();
  const PeerDiskRecorder::Positions positions = PeerDiskRecorder(*files, config).load_positions();
  const std::string output = testing::internal::GetCapturedStdout();
  EXPECT_EQ(positions[0].group_id, 0U);
  EXPECT_THAT(output, testing::HasSubstr("ignoring peer-disks.json"));
  EXPECT_THAT(output, testing::Not(testing::HasSubstr("\x91")));
}

}  // namespace
}  // namespace ftnat::node
