#pragma once

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sched.h>

#include "base/files.h"

namespace ftnat::attach {

inline void run_shell(const std::string& script) {
  ASSERT_EQ(std::system(("set -e; " + script).c_str()), 0) << script;
}

// Runs each test in a new network namespace.
class NetworkNamespaceTest : public testing::Test {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "network namespaces need root";
    ASSERT_EQ(unshare(CLONE_NEWNET), 0);
  }

  // For the later tests of this process.
  void TearDown() override { setns(original_namespace.get(), CLONE_NEWNET); }

  const FileDescriptor original_namespace = open_file("/proc/thread-self/ns/net", O_RDONLY);
};

}  // namespace ftnat::attach
