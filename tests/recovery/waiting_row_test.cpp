// A reload between the insertion of a row with kWaitsForDisk and its first emitted packet.
#include "recovery/replayer.h"
#include "tests/nat/pool_fixture.h"

namespace ftnat::nat::pool_test {
namespace {

class WaitingRow : public PoolTest {
 protected:
  void reload_settings() {
    nat_->reload(settings_);
    sync_disks();
  }
  void expect_identical_replay() {
    seal_batch();
    std::vector<log::BatchView> batches;
    for (BatchIndex batch = 1; batch <= nat_->get_log().get_last_batch(); ++batch)
      batches.push_back(nat_->get_log().get_batch(batch));
    StandaloneNat replica(layout_);
    ASSERT_TRUE(recovery::Replayer(replica.get_state()).replay(batches));
    EXPECT_EQ(replica.get_state().compute_digest(), nat_->get_state().compute_digest());
  }
};

TEST_F(WaitingRow, ANewDenyRuleApplies) {
  start_nat();
  for (const std::uint16_t port : {25, 80})
    ASSERT_EQ(send(0, 1000, port).drop_reason, packet::DropReason::kDiskWait);
  settings_.firewall_rules = {{.destination_ports = {{25, 25}}}};
  reload_settings();
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(send(0, 1000, 25).drop_reason, packet::DropReason::kFirewallDenied);
    EXPECT_EQ(send(0, 1000, 80).drop_reason, packet::DropReason::kNone);
    sync_disks();
  }
  settings_.firewall_rules = {};
  reload_settings();
  EXPECT_EQ(send(0, 1000, 25).drop_reason, packet::DropReason::kNone);
  expect_identical_replay();
}

TEST_F(WaitingRow, TheDirectionOfTheFirstPacketSelectsTheRule) {
  for (const bool is_inbound : {false, true}) {
    for (const RuleDirection direction : {RuleDirection::kOutbound, RuleDirection::kInbound}) {
      settings_.firewall_rules = {};
      settings_.static_mappings = {};
      start_nat();
      settings_.static_mappings = {{packet::Protocol::kUdp, {{kFirstInside}, 53}, {{kFirstExternal}, 53}}};
      nat_->reload(settings_);
      const packet::FlowKey key{{kFirstExternal},       {0xC6130001},  53, 80,
                                packet::Protocol::kUdp, Side::kOutside};
      const auto send_packet = [&](bool is_from_outside) {
        return (is_from_outside ? nat_->get_executor().process({key}, now_, true) : send(0, 53)).drop_reason;
      };
      ASSERT_EQ(send_packet(is_inbound), packet::DropReason::kDiskWait);
      settings_.firewall_rules = {{.direction = direction}};
      reload_settings();
      const bool is_denied = is_inbound == (direction == RuleDirection::kInbound);
      EXPECT_EQ(send_packet(!is_inbound),
                is_denied ? packet::DropReason::kFirewallDenied : packet::DropReason::kNone);
      expect_identical_replay();
    }
  }
}

TEST_F(WaitingRow, ANewExemptionApplies) {
  start_nat();
  ASSERT_EQ(send(0, 1000).drop_reason, packet::DropReason::kDiskWait);
  settings_.exempt_destinations = {{Ipv4Address{0xC6130001}, 32}};
  reload_settings();
  EXPECT_EQ(send(0, 1000).drop_reason, packet::DropReason::kInvalidDestination);
  expect_identical_replay();
}

TEST_F(WaitingRow, ANewFilteringApplies) {
  settings_.filtering = Filtering::kEndpointIndependent;
  start_nat();
  ASSERT_EQ(send(0, 1000).drop_reason, packet::DropReason::kDiskWait);
  settings_.filtering = Filtering::kAddressDependent;
  reload_settings();
  const Endpoint external = send(0, 1000).translated;
  const auto send_from = [&](Ipv4Address remote) {
    const packet::FlowKey key =
        packet::make_flow_key(external, {remote, 81}, packet::Protocol::kUdp, Side::kOutside);
    return nat_->get_executor().process({key}, now_, true).drop_reason;
  };
  EXPECT_EQ(send_from({0xC6130002}), packet::DropReason::kUnsolicited);
  EXPECT_EQ(send_from({0xC6130001}), packet::DropReason::kNone);
  expect_identical_replay();
}

// No packet of the ended connection has left, so the one that waits equals a retransmission.
TEST_F(WaitingRow, ItsPacketIsANewOpeningAfterATermination) {
  start_nat();
  for (const std::uint16_t port : {25, 80}) {
    ASSERT_EQ(send(0, 1000, port).drop_reason, packet::DropReason::kDiskWait);
    const packet::FlowKey key{{kFirstInside}, {0xC6130001}, 1000, port, packet::Protocol::kUdp};
    ASSERT_NE(
        nat_->get_executor().execute({.type = RecordType::kTermination, .input = {key}, .time_ms = now_}),
        0U);
  }
  settings_.firewall_rules = {{.destination_ports = {{25, 25}}}};
  reload_settings();
  EXPECT_EQ(send(0, 1000, 25).drop_reason, packet::DropReason::kFirewallDenied);
  EXPECT_EQ(send(0, 1000, 80).drop_reason, packet::DropReason::kNone);
  expect_identical_replay();
}

// Such a row equals one whose SYN expired at its holder, so a repeated SYN is no reason to judge it again.
TEST_F(WaitingRow, AnEmittedSynIsRepeatedDespiteANewDenyRule) {
  start_nat();
  const packet::FlowInput syn{.key = {{kFirstInside}, {0xC6130001}, 1000, 80, packet::Protocol::kTcp},
                              .tcp = {.flags = packet::kTcpSyn}};
  const auto send_syn = [&] { return nat_->get_executor().process(syn, now_, true).drop_reason; };
  ASSERT_EQ(send_syn(), packet::DropReason::kDiskWait);
  sync_disks();
  ASSERT_EQ(send_syn(), packet::DropReason::kNone);
  settings_.firewall_rules = {FirewallRule{}};
  reload_settings();
  EXPECT_EQ(send_syn(), packet::DropReason::kNone);
}

// Versions up to 0.3.0 log such a record.
TEST_F(WaitingRow, ALoggedPacketThatPassedAgainstADenyRuleReplays) {
  start_nat();
  ASSERT_EQ(send(0, 1000).drop_reason, packet::DropReason::kDiskWait);
  settings_.firewall_rules = {FirewallRule{}};
  reload_settings();
  {
    StateRecord record{.subscriber = 0,
                       .input = {{{kFirstInside}, {0xC6130001}, 1000, 80, packet::Protocol::kUdp}},
                       .time_ms = now_};
    Transaction transaction(nat_->get_state(), 0, record);
    ASSERT_TRUE(transaction.plan(CreationMode::kReplay));
    StateRecordBuffer buffer;
    transaction.apply(nat_->get_executor().get_stream().append(transaction.encode_record(buffer), 0));
  }
  EXPECT_EQ(send(0, 1000).drop_reason, packet::DropReason::kNone);
  expect_identical_replay();
}

}  // namespace
}  // namespace ftnat::nat::pool_test
