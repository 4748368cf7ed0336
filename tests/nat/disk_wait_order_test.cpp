#include <gtest/gtest.h>

#include "nat/translate/fragment_cache.h"
#include "nat/translate/route_request.h"
#include "nat/translate/standalone.h"

namespace ftnat::test {
namespace {

// If it waited for a later batch, the next packet of its flow would overtake it.
TEST(DiskWaitOrder, AHairpinPacketWaitsOnlyUntilItsFlowCanPass) {
  const Endpoint sender{{0x64400001}, 1000};
  const Endpoint receiver{{0x64400002}, 2000};
  nat::StandaloneNat nat({.max_connections = 1000},
                         {.inside_prefixes = {{Ipv4Address{0x64400000}, 24}},
                          .external_prefixes = {{Ipv4Address{0xC6120000}, 32}},
                          .filtering = nat::Filtering::kEndpointIndependent},
                         1);
  const auto open_connection = [&](Endpoint inside, Endpoint remote) {
    const packet::FlowKey key{inside.address, remote.address, inside.port, remote.port,
                              packet::Protocol::kUdp};
    const Endpoint external = nat.get_executor().process({key}, 1, true).translated;
    nat.seal_batch();
    return external;
  };
  nat::FragmentCache fragments;

  // The sender's port is on the disks. The receiver's connection to it is not.
  const Endpoint sender_external = open_connection(sender, {{0xC6130001}, 80});
  nat.get_executor().set_durable_batch(nat.get_log().get_last_batch());
  const Endpoint receiver_external = open_connection(receiver, sender_external);
  const BatchIndex receiver_batch = nat.get_log().get_last_batch();
  const nat::RouteRequest request{.input = {{sender.address, receiver_external.address, sender.port,
                                             receiver_external.port, packet::Protocol::kUdp}},
                                  .flags = nat::RouteRequest::kMayCreate};
  const auto run_request = [&] {
    return nat::decide_route(nat.get_executor(), fragments.get_identifications(), request, 1);
  };
  const nat::Route route = run_request();
  EXPECT_EQ(route.drop_reason, packet::DropReason::kDiskWait);
  EXPECT_EQ(route.required_batch, receiver_batch);
  nat.get_executor().set_durable_batch(receiver_batch);
  EXPECT_EQ(run_request().drop_reason, packet::DropReason::kNone);
}

}  // namespace
}  // namespace ftnat::test
