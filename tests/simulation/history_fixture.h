// A simulated group for tests that stop its nodes and exchange their disks.
#pragma once

#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {

class HistoryTest : public MemberTest {
 protected:
  using Nodes = std::initializer_list<NodeIndex>;

  void stop_nodes(Nodes nodes) {
    for (const NodeIndex node : nodes) {
      get_process(node).stop_cleanly();
      wait_for_exit(world_, node);
    }
  }
  void crash_nodes(Nodes nodes) {
    for (const NodeIndex node : nodes) get_process(node).crash();
  }
  void start_nodes(Nodes nodes) {
    for (const NodeIndex node : nodes) world_.start_process(node);
    run_rounds(12);
  }
  // Returns the new primary.
  NodeIndex recover_on(NodeIndex node, std::optional<NodeIndex> source = std::nullopt) {
    world_.log_checker.allow_loss(Loss::kEverything, world_.scheduler.get_time_ns() + kSecondNs);
    EXPECT_EQ(get_process(node).call_member(
                  [source](group::Member& member) { return member.request_recover(source); }),
              std::nullopt);
    if (!world_.run_until([&] { return world_.find_primary() != nullptr; }, kSecondNs))
      throw Violation("no primary:" + world_.describe_nodes());
    return world_.find_primary()->get_node();
  }
  log::History get_history(NodeIndex node) {
    return get_process(node).get_components().state.get_policy().get_data().history;
  }
  bool has_unknown_ports(NodeIndex node) {
    return get_process(node).get_components().state.get_policy().get_recovery().has_unknown_ports != 0;
  }
  // Without traffic and checkers, for histories in which epochs repeat.
  void start_unobserved_group() {
    world_.is_traffic_paused = true;
    world_.start({.are_hosts_observed = false, .has_true_wall_clocks = true});
    start_new_group();
  }
  void start_new_group() {
    world_.far_end.fence_epoch = 0;
    for (const NodeIndex node : {0, 1, 2}) world_.machines[node].disk.clear();
    for (const NodeIndex node : {0, 1, 2}) world_.start_process(node, true);
    ASSERT_TRUE(wait_until_protected());
  }
  bool wait_until_protected() {
    return world_.run_until([&] { return world_.is_protected(); }, 2 * kSecondNs);
  }
};

}  // namespace ftnat::simulation
