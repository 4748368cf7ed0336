#include "fleet/route_hook.h"

#include <gtest/gtest.h>

namespace ftnat::fleet {
namespace {

TEST(FleetRouteHook, FailsOnlyByTwoAnnouncementsAndUntilOneSucceeds) {
  for (const std::string withdraw_command : {"true", "false"}) {
    SystemAgentEnvironment environment;
    RouteHook hook(environment,
                   {"sh", "-c", "if [ $0 = announce ]; then [ $2 = 9 ]; else " + withdraw_command + "; fi"},
                   "s0");
    const std::vector<std::pair<Epoch, bool>> steps = {
        {Epoch{0}, false}, {Epoch{3}, false}, {Epoch{6}, true}, {Epoch{0}, true}, {Epoch{9}, false}};
    for (const auto& [epoch, is_failing] : steps) {
      hook.update_routes({}, {}, epoch);
      EXPECT_EQ(hook.is_failing(), is_failing);
    }
  }
}

}  // namespace
}  // namespace ftnat::fleet
