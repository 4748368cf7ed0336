// When a node may use the state of its clean stop.
#include <gtest/gtest.h>

#include "group/membership.h"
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

}  // namespace
}  // namespace ftnat::group
