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
std::optional<CleanStopState> load_clean_stop(const std::array<std::string, kGroupSize>& names,
                                              NodeIndex self) {
  const CleanStopState stop{.adopted_epoch = 3,
                            .position = {3, 130},
                            .incarnations = {{{1, 10}, {2, 20}, {3, 30}}},
                            .witness_mask = 4,
                            .node_mask = 1 | encode_node_names({"a", "b", "c"})};
  test::IdleNetwork network;
  test::IdleHost host;
  log::BatchLog log{4096};
  log.reset(stop.position);
  GroupContext context{{.self = self, .clean_stop = stop, .node_names = names}, network, log, host};
  return Membership(context).get_clean_stop_state();
}

TEST(CleanDiskTest, FollowsItsNodeToAnotherIndex) {
  const std::array<std::string, kGroupSize> names = {"c", "a", "b"};
  const CleanStopState stop = load_clean_stop(names, 1).value_or(CleanStopState());
  EXPECT_EQ(stop.incarnations, (Incarnations{{{3, 30}, {1, 10}, {2, 20}}}));
  EXPECT_EQ(stop.witness_mask, 1U);
  EXPECT_EQ(stop.node_mask, 2 | encode_node_names(names));
}

TEST(CleanDiskTest, IsNotThatOfThePeerWhichTookItsIndex) {
  EXPECT_FALSE(load_clean_stop({"c", "a", "b"}, 0));
  EXPECT_FALSE(load_clean_stop({"a", "b", "c"}, 1));
}

TEST(CleanDiskTest, KeepsItsIndexIfANodeIsRenamed) {
  EXPECT_TRUE(load_clean_stop({"x", "b", "c"}, 0));
  EXPECT_FALSE(load_clean_stop({"x", "b", "c"}, 1));
}

}  // namespace
}  // namespace ftnat::group
