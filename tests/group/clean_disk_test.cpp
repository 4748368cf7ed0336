// When a node may use the state of its clean stop.
#include <gtest/gtest.h>

#include "group/membership.h"
#include "group/node_order.h"
#include "tests/datapath/idle_network.h"
#include "tests/group/idle_host.h"

namespace ftnat::group {
namespace {

TEST(CleanDiskTest, WaitsUntilAGatewayHasAnsweredAnyNode) {
  constexpr LogPosition kPosition{3, 130};
  const Incarnations incarnations{{{1, 1}, {1, 2}, {1, 3}}};
  test::IdleNetwork network;
  test::IdleHost host;
  log::BatchLog log{4096};
  log.reset(kPosition);
  GroupContext context{
      {.has_gateway = true,
       .nonce = 100,
       .clean_stop =
           CleanStopState{
               .adopted_epoch = 3, .position = kPosition, .incarnations = incarnations, .node_mask = 1}},
      network,
      log,
      host};
  context.running_ns = 60 * kSecondNs;
  context.condition.fault = "the gateway does not answer";
  Membership membership(context);
  Heartbeat heartbeat{
      .state_flags = Heartbeat::kHasCleanDisk,
      .position = kPosition,
      .state = {.incarnations = {incarnations[0]}, .echo_nonce = membership.get_incarnation().nonce}};
  for (const bool has_answer : {false, true}) {
    ++heartbeat.sequence;
    for (const NodeIndex peer : context.peers) {
      heartbeat.state.incarnations[peer].nonce = 200 + peer;
      heartbeat.state.has_fault = !has_answer || peer == 1;
      membership.handle_heartbeat(peer, heartbeat, context.get_state_summary());
    }
    membership.advance_admission(false);
    EXPECT_EQ(membership.get_admission_state(),
              has_answer ? AdmissionState::kAwaitingAcceptance : AdmissionState::kQueryingPeers);
    EXPECT_TRUE(membership.is_log_trusted());
  }
}

// Node a has stopped, at index 0, with c as its witness.
CleanStopState reorder_clean_stop(const std::vector<NodeName>& nodes) {
  const std::vector<NodeName> saved_nodes = {{"a", "host1"}, {"b", "host2"}, {"c", "host3"}};
  return apply_node_order({.adopted_epoch = 3,
                           .position = {3, 130},
                           .incarnations = {{{1, 10}, {2, 20}, {3, 30}}},
                           .witness_mask = 4,
                           .node_mask = 1},
                          saved_nodes, nodes);
}

std::optional<CleanStopState> load_clean_stop(const std::vector<NodeName>& nodes, NodeIndex self) {
  const CleanStopState stop = reorder_clean_stop(nodes);
  test::IdleNetwork network;
  test::IdleHost host;
  log::BatchLog log{4096};
  log.reset(stop.position);
  GroupContext context{{.self = self, .clean_stop = stop}, network, log, host};
  return Membership(context).get_clean_stop_state();
}

TEST(CleanDiskTest, FollowsItsNodeToAnotherIndex) {
  for (const std::vector<NodeName>& nodes :
       {std::vector<NodeName>{{"c", "host3"}, {"a", "host1"}, {"b", "host2"}},
        {{"c", "host6"}, {"a", "host4"}, {"b", "host5"}},
        {{"z", "host3"}, {"x", "host1"}, {"y", "host2"}}}) {
    const CleanStopState stop = load_clean_stop(nodes, 1).value_or(CleanStopState());
    EXPECT_EQ(stop.incarnations, (Incarnations{{{3, 30}, {1, 10}, {2, 20}}}));
    EXPECT_EQ(stop.witness_mask, 1U);
    EXPECT_EQ(stop.node_mask, 2U);
  }
}

TEST(CleanDiskTest, IsNotThatOfThePeerWhichTookItsIndex) {
  EXPECT_FALSE(load_clean_stop({{"c", "host3"}, {"a", "host1"}, {"b", "host2"}}, 0));
  EXPECT_FALSE(load_clean_stop({{"a", "host1"}, {"b", "host2"}, {"c", "host3"}}, 1));
}

TEST(CleanDiskTest, KeepsItsIndexIfNodesChangeOrExchangeOnlyTheirNamesOrAddresses) {
  for (const std::vector<NodeName>& nodes :
       {std::vector<NodeName>{{"x", "host1"}, {"b", "host2"}, {"c", "host3"}},
        {{"b", "host1"}, {"a", "host2"}, {"c", "host3"}},
        {{"c", "host1"}, {"a", "host2"}, {"b", "host3"}},
        {{"a", "host2"}, {"b", "host1"}, {"c", "host3"}}}) {
    const CleanStopState stop = load_clean_stop(nodes, 0).value_or(CleanStopState());
    EXPECT_EQ(stop.incarnations, (Incarnations{{{1, 10}, {2, 20}, {3, 30}}}));
    EXPECT_EQ(stop.witness_mask, 4U);
    EXPECT_FALSE(load_clean_stop(nodes, 1));
  }
}

}  // namespace
}  // namespace ftnat::group
