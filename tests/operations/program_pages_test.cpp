#include <fstream>

#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

using OperationsProgramPages = RunningGroup;

TEST_F(OperationsProgramPages, TheKernelCannotEvictANodesCode) {
  if (geteuid() != 0) GTEST_SKIP() << "needs CAP_IPC_LOCK";
  start_group();
  std::ifstream mappings(
      fmt::format("/proc/{}/smaps", admin::get_node_status(config_.nodes[0].admin_socket).pid));
  std::string mapping;
  int mapping_count = 0;
  for (std::string line; std::getline(mappings, line);) {
    if (line.find(" r-xp ") != std::string::npos && line.find('/') != std::string::npos) mapping = line;
    if (mapping.empty() || !line.starts_with("VmFlags:")) continue;
    EXPECT_THAT(line, testing::HasSubstr(" lo ")) << mapping;
    mapping.clear();
    ++mapping_count;
  }
  EXPECT_GT(mapping_count, 1);
}

}  // namespace
}  // namespace ftnat
