// Reloads of the pool, the static mappings and the peers' addresses, on running nodes.
#include <future>

#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

class OperationsPoolChange : public RunningGroup {
 protected:
  [[nodiscard]] CommandResult reload_config() const {
    write_config();
    return run_command({"reload"});
  }
};

TEST_F(OperationsPoolChange, AStaticMappingIsAddedRightAfterAnEndAndRemovedWhileInUse) {
  const std::vector<Datagram> requests = make_requests(1, 1);
  const Endpoint external{config_.nat.external_prefixes[0].address, 80};
  const auto translate_source = [&] { return send_datagrams(requests, Side::kInside).at(0).source; };
  start_group();
  wait_until_protected();
  ASSERT_NE(translate_source(), external);
  config_.nat.static_mappings = {{packet::Protocol::kUdp, requests[0].source, external}};
  EXPECT_THAT(reload_config().output, testing::HasSubstr("still has connections"));
  ASSERT_EQ(run_command({"connections", "--all", "--end"}).exit_code, 0);
  CommandResult result = reload_config();
  ASSERT_EQ(result.exit_code, 0) << result.output;
  ASSERT_EQ(translate_source(), external);
  config_.nat.static_mappings.clear();
  result = reload_config();
  ASSERT_EQ(result.exit_code, 0) << result.output;
  EXPECT_NE(translate_source(), external);
}

TEST_F(OperationsPoolChange, OneCommandEndsAMappingThatKeepsOpeningConnectionsOnARemovedAddress) {
  config_.nat.max_connections_per_subscriber = 200'000;
  start_group();
  wait_until_protected();
  std::vector<Datagram> requests = make_requests(1, 1);
  ASSERT_EQ(send_datagrams(requests, Side::kInside).size(), 1);
  const Ipv4Address new_address{0xC6120001};
  config_.nat.external_prefixes = {{new_address, 32}};
  ASSERT_EQ(reload_config().exit_code, 0);
  auto command = std::async(std::launch::async, [&] {
    return run_command({"connections", "--all", "--end"});
  });
  while (command.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
    ++requests[0].destination.address.value;
    send_datagrams(requests, Side::kInside, 1);
  }
  ASSERT_EQ(command.get().exit_code, 0);
  EXPECT_EQ(send_datagrams(requests, Side::kInside).at(0).source.address, new_address);
}

TEST_F(OperationsPoolChange, OnlyActiveAndDrainingAddressesCountTowardThePoolsLimit) {
  config_.nat.port_block_size = 32'257;
  start_group();
  wait_until_protected();
  config_.nat.external_prefixes = {{{0x0B000000}, 14}};
  write_config();
  EXPECT_THAT(run_command({"reload", "--dry-run"}).output, testing::HasSubstr("that are draining"));
}

TEST_F(OperationsPoolChange, AReloadReplacesAPeersOwnAddresses) {
  start_group();
  const NodeIndex peer = (wait_until_protected() + 1) % kGroupSize;
  ASSERT_EQ(nodes_[peer]->stop(60'000), 0);
  for (const bool is_own : {true, false}) {
    config_.nodes[peer].metrics_address = is_own ? to_string(kServer) : "";
    ASSERT_EQ(reload_config().exit_code, 0);
    EXPECT_EQ(send_datagrams(make_requests(1, 1), Side::kInside, is_own ? 300 : kEmitTimeoutMs).empty(),
              is_own);
  }
}

}  // namespace
}  // namespace ftnat
