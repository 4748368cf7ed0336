// A fleet's static mapping whose inside endpoint opened a dynamic mapping while the shard awaited its
// address.
#include <gmock/gmock.h>

#include "nat/state/sweeper.h"
#include "tests/replica/log_node.h"

namespace ftnat::replica {
namespace {

class AwaitedMappingTest : public testing::Test {
 protected:
  static constexpr Ipv4Address kNewAddress{0xC6120002};
  static constexpr std::uint16_t kInsidePort = 2000;
  static constexpr std::uint16_t kExternalPort = 500;

  AwaitedMappingTest() {
    node_.open_epoch(1);
    apply_settings(LogNode::get_initial_settings(), {{7, 1}});
    EXPECT_GE(node_.send_packet(kInsidePort).translated.port, nat::kFirstDynamicPort);
  }

  void apply_settings(const nat::NatSettings& settings, std::optional<nat::SettingsVersion> version) {
    std::future<void> result = node_.operator_task.change_settings(settings, version);
    for (int step_count = 0; result.wait_for(std::chrono::seconds(0)) != std::future_status::ready;) {
      ASSERT_LT(++step_count, 30'000);
      node_.step_task(node_.operator_task);
      if (node_.rows.worker_gate.run_burst(0, [] {}))
        sweeper_.sweep_all(node_.group_clock.get_time(node_.clock.now_ns));
      node_.writer.seal_batch();
      node_.commit_log();
      node_.step_task(node_.follower.dispatcher);
      node_.clock.now_ns += kMillisecondNs;
    }
    result.get();
  }

  void add_mapping(Ipv4Address address, std::optional<nat::SettingsVersion> version) {
    nat::NatSettings settings = LogNode::get_initial_settings();
    settings.external_prefixes.push_back({kNewAddress, 32});
    settings.static_mappings = {
        {packet::Protocol::kUdp, {LogNode::kSubscriberAddress, kInsidePort}, {address, kExternalPort}}};
    apply_settings(settings, version);
  }

  LogNode node_;
  nat::Sweeper sweeper_{node_.executor, 0, 1, 1000};
};

TEST_F(AwaitedMappingTest, AMappingThatCompletesTheFileDisplacesTheDynamicOne) {
  add_mapping(LogNode::kExternalAddress, {{7, 2}});  // A revoked address that has been granted again.
  EXPECT_EQ(node_.send_packet(kInsidePort).translated, (Endpoint{LogNode::kExternalAddress, kExternalPort}));
}

TEST_F(AwaitedMappingTest, AMappingThatArrivesWithItsAddressDisplacesTheDynamicOne) {
  add_mapping(kNewAddress, {{8, 2}});
  EXPECT_EQ(node_.send_packet(kInsidePort).translated, (Endpoint{kNewAddress, kExternalPort}));
}

TEST_F(AwaitedMappingTest, AMappingThatAwaitedNoAddressIsRefused) {
  const auto is_refused =
      testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("still has connections"));
  EXPECT_THAT([&] { add_mapping(LogNode::kExternalAddress, {{8, 2}}); }, is_refused);
  EXPECT_THAT([&] { add_mapping(kNewAddress, std::nullopt); }, is_refused);  // Outside a fleet.
}

}  // namespace
}  // namespace ftnat::replica
