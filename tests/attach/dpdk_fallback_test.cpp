// DPDK starts once in a process, so a fallback to other devices or queues needs a new one.
#include <gtest/gtest.h>

#include "base/errors.h"
#include "base/files.h"
#include "node/fallback_config.h"
#include "tests/base/test_support.h"
#include "tests/config/config_errors.h"

namespace ftnat::node {
namespace {

class DpdkFallbackTest : public testing::Test {
 protected:
  DpdkFallbackTest() {
    const config::Config copy = parse_file({});
    create_directories(copy.nodes[0].data_directory);
    replace_file(copy.nodes[0].data_directory / "running.toml", config::format_config(copy), 0640);
  }

  [[nodiscard]] config::Config parse_file(const std::vector<std::string>& overrides) const {
    return config::parse_config(kMinimalText + R"([datapath]
port = 'dpdk'
worker_count = 1
dpdk = {inside.device = 'net_ring0', outside.device = 'net_ring1'}
xdp = {attachment = 'routed', inside.interface = 'inside', outside.interface = 'outside'}
)",
                                directory_.get_path() / "ftnat.toml", overrides);
  }

  const TemporaryDirectory directory_;
  const InputError start_error_{"the start has failed"};
};

TEST_F(DpdkFallbackTest, OtherDevicesOrQueuesNeedANewProcessThatUsesTheCopy) {
  for (const char* assignment : {"datapath.worker_count=2", "datapath.dpdk.mtu=9000"}) {
    const config::Config file = parse_file({assignment});
    FallbackState state;
    try {
      FallbackConfig(file, 0, /*is_fleet_member=*/false).handle_start_error(start_error_);
      FAIL() << assignment;
    } catch (const NewProcessError& error) {
      state = error.state;
    }
    FallbackConfig successor(file, 0, /*is_fleet_member=*/false, state);
    EXPECT_TRUE(successor.is_using_copy());
    EXPECT_EQ(config::format_config(successor.get_config()), config::format_config(parse_file({})));
    EXPECT_FALSE(successor.handle_start_error(start_error_));
  }
}

TEST_F(DpdkFallbackTest, AnyOtherChangeKeepsTheProcess) {
  FallbackConfig fallback(parse_file({"nat.inside_mtu=1400"}), 0, /*is_fleet_member=*/false);
  EXPECT_TRUE(fallback.handle_start_error(start_error_));
  EXPECT_TRUE(fallback.is_using_copy());
}

}  // namespace
}  // namespace ftnat::node
