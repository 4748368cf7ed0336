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
  const PeerDiskRecorder::Positions positions = PeerDiskRecorder(*files, config, nullptr).load_positions();
  const std::string output = testing::internal::GetCapturedStdout();
  EXPECT_EQ(positions[0].group_id, 0U);
  EXPECT_THAT(output, testing::HasSubstr("ignoring peer-disks.json"));
  EXPECT_THAT(output, testing::Not(testing::HasSubstr("\x91")));
}

TEST(PeerDiskRecorder, IgnoresAFileWithAChangedDigit) {
  const TemporaryDirectory directory;
  const auto files = recovery::open_directory(directory.get_path());
  config::Config config;
  config.nodes = {{.name = "a"}, {.name = "b"}, {.name = "c"}};
  PeerDiskRecorder recorder(*files, config, nullptr);
  recorder.record_position(1, 1, {7, 0, BatchIndex{1234}});
  recorder.step(kSecondNs);
  EXPECT_EQ(PeerDiskRecorder(*files, config, nullptr).load_positions()[1].group_id, 7U);
  std::string text = read_input_file(directory.get_path() / kPeerDisksName, 1000);
  text.at(text.find(":1234,") + 1) = '9';
  replace_file(directory.get_path() / kPeerDisksName, text);
  EXPECT_EQ(PeerDiskRecorder(*files, config, nullptr).load_positions()[1].group_id, 0U);
}

TEST(PeerDiskRecorder, TheRunRecordKeepsAnUnsavedPositionByItsName) {
  const TemporaryDirectory directory;
  const auto files = recovery::open_directory(directory.get_path());
  config::Config config;
  config.nodes = {{.name = "a"}, {.name = "b"}, {.name = "c"}};
  group::RunRecord run_record;
  PeerDiskRecorder recorder(*files, config, &run_record);
  recorder.load_positions();
  recorder.record_position(1, 1, {7, 0, BatchIndex{1234}});
  std::swap(config.nodes[1], config.nodes[2]);
  for (int start = 0; start < 2; ++start) {
    const PeerDiskRecorder::Positions positions =
        PeerDiskRecorder(*files, config, &run_record).load_positions();
    EXPECT_EQ(positions[1].group_id, 0U);
    EXPECT_EQ(positions[2].batch, 1234);
  }
}

}  // namespace
}  // namespace ftnat::node
