// A simulated group for tests that script its faults.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/simulation/process.h"
#include "tests/simulation/scenario.h"

namespace ftnat::simulation {

class MemberTest : public testing::Test {
 protected:
  Process& get_process(NodeIndex node) { return *world_.machines[node].process; }
  group::MemberStatus get_status(NodeIndex node) { return get_process(node).get_status(); }
  void run_rounds(int count) { world_.scheduler.run_for(count * kRoundNs); }

  // Node 0 is then the primary, since it wins ties.
  void start_group(const WorldSettings& settings = {}) {
    world_.start(settings);
    bootstrap_group(world_);
    run_rounds(8);
    ASSERT_EQ(get_status(0).role, group::Role::kPrimary);
  }
  void restart_node(NodeIndex node) {
    get_process(node).crash();
    world_.start_process(node);
  }

  World world_{1};
};

}  // namespace ftnat::simulation
