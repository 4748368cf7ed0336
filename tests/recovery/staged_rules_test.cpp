// Rules that reach the replicas ahead of their barrier, and the encoding of a policy.
#include <gtest/gtest.h>

#include "nat/policy/policy_change.h"
#include "recovery/snapshot_diff.h"
#include "recovery/snapshot_loader.h"
#include "tests/nat/large_rules.h"
#include "tests/recovery/sample_history.h"

namespace ftnat::recovery {
namespace {

using Buffer = std::vector<std::uint8_t>;

// A primary's log with a reload whose rules take one record in each of several batches.
class StagedRulesTest : public testing::Test {
 protected:
  StagedRulesTest() {
    nat::NatState& state = history_.nat.get_state();
    nat::NatSettings settings = state.get_policy().get_settings();
    settings.firewall_rules = make_large_rules(RuleShape::kWideRanges, 100, 20);
    policy_ = nat::derive_policy(state, settings, {});
    const auto buffer = std::make_shared<Buffer>(nat::encode_rules(settings.firewall_rules));
    const nat::StagedRules rules{buffer, buffer->size()};
    add_batch(history_.nat.get_log().get_batch(1));
    state.rule_stage.set_rules(rules);
    for (std::size_t offset = 0; offset < rules.size_bytes;) {
      history_.nat.get_executor().get_stream().append(rules.build_record(offset), 0);
      add_batch(history_.run_batch());
      primary_snapshots_.push_back(history_.take_snapshot(0));
    }
    log::BatchHeader header = log::BatchView(batches_.back().data()).get_header();
    header.kind = log::BatchKind::kPolicy;
    ++header.position.batch;
    batches_.push_back(
        log::build_batch(header, nat::encode_policy(policy_->get_data(), nat::RuleSource::kStaged, *buffer)));
  }

  // As the disk stores it.
  void add_batch(log::BatchView batch) { nat::append_disk_batch(batch, batches_.emplace_back()); }

  bool replay_batches(nat::NatState& state, std::size_t begin, std::size_t end) const {
    std::vector<log::BatchView> views;
    for (std::size_t index = begin; index < end; ++index) views.emplace_back(batches_[index].data());
    return LogApplier(state).apply_batches(views);
  }

  void expect_rules_after(nat::NatState& state, std::size_t begin) const {
    ASSERT_TRUE(replay_batches(state, begin, batches_.size())) << "from batch " << begin;
    EXPECT_EQ(state.get_policy().get_settings(), policy_->get_settings());
    EXPECT_FALSE(state.rule_stage.get_rules().buffer);
  }

  SampleHistory history_;
  std::shared_ptr<nat::Policy> policy_;
  std::vector<Buffer> batches_;
  std::vector<Buffer> primary_snapshots_;  // After batches_[1] and so on.
};

TEST_F(StagedRulesTest, ASnapshotAtAnyCutLeadsToTheSamePolicy) {
  ASSERT_GT(primary_snapshots_.size(), 4U);
  for (std::size_t end = 2; end < batches_.size(); ++end) {
    nat::NatState replica(SampleHistory::get_layout(), 1);
    ASSERT_TRUE(replay_batches(replica, 0, end));
    SnapshotScanner scanner(replica, 0,
                            {.position = log::BatchView(batches_[end - 1].data()).get_header().position});
    for (const Buffer& snapshot : {scan_snapshot(scanner), primary_snapshots_[end - 2]}) {
      nat::NatState loaded(SampleHistory::get_layout(), 1);
      SnapshotLoader(loaded).load_snapshot(snapshot);
      ASSERT_TRUE(loaded.rebuild_derived_state(1));
      expect_rules_after(loaded, end);

      nat::NatState cold(SampleHistory::get_layout(), 1);
      ASSERT_TRUE(replay_batches(cold, 0, 1));
      SnapshotDiff diff(cold);
      diff.compute(snapshot, 1);
      const ReplayOptions options;
      ASSERT_TRUE(diff.apply([&]() -> const ReplayOptions& { return options; }));
      expect_rules_after(cold, end);
    }
    expect_rules_after(replica, end);
  }
}

TEST_F(StagedRulesTest, ABarrierWithoutItsRulesDiverges) {
  nat::NatState replica(SampleHistory::get_layout(), 1);
  ASSERT_TRUE(replay_batches(replica, 0, 3));
  replica.rule_stage.set_rules({});
  ASSERT_TRUE(replay_batches(replica, 3, batches_.size() - 1));
  EXPECT_FALSE(replay_batches(replica, batches_.size() - 1, batches_.size()));
}

TEST_F(StagedRulesTest, AnIncrementLeavesOutUnchangedRules) {
  history_.nat.reload(policy_->get_settings());
  history_.nat.get_state().rule_stage.set_rules({});
  const BatchIndex base = history_.run_batch().get_header().position.batch;
  nat::NatState replica(SampleHistory::get_layout(), 1);
  SnapshotLoader(replica).load_snapshot(history_.take_snapshot(0));
  history_.run_batch();
  const Buffer increment = history_.take_snapshot(base);
  EXPECT_LT(load_unaligned<ChunkHeader>(increment.data()).size_bytes, 1000U);
  SnapshotLoader(replica).load_snapshot(increment);
  EXPECT_EQ(replica.get_policy().get_settings(), policy_->get_settings());
}

TEST(PolicyCodec, ReadsBackEveryMemberAndRefusesEveryTruncation) {
  const nat::StaticMapping mapping{packet::Protocol::kUdp, {{1}, 2}, {{3}, 4}};
  nat::PolicyData data{{1, 2, 3},
                       {.external_prefixes = {{{0x0A000000}, 8}},
                        .exempt_destinations = {{{0}, 0}},
                        .max_ports_per_subscriber = 5,
                        .max_connections_per_subscriber = 6,
                        .max_connection_rate_per_subscriber = 7,
                        .inside_mtu = 1400,
                        .outside_mtu = 1300,
                        .timeouts = {8, 9, 10, 11, 12, 13, 14},
                        .static_mappings = {mapping}},
                       {{{15}, 16, nat::AddressState::kDraining}},
                       {17, 1, 16, 1, 1, 18},
                       true,
                       {mapping, mapping},
                       {mapping}};
  data.settings.firewall_rules = make_large_rules(RuleShape::kWideRanges, 2, 8);
  data.settings.firewall_rules.push_back({true, nat::RuleDirection::kInbound, packet::Protocol::kIcmp});
  Buffer bytes = nat::encode_policy(data);
  const nat::PolicyData copy = nat::decode_policy(bytes).value();
  EXPECT_EQ(copy.settings, data.settings);
  EXPECT_EQ(nat::encode_policy(copy), bytes);
  EXPECT_EQ(copy.hash_key, data.hash_key);
  EXPECT_EQ(copy.recovery.end_tick, 18U);
  EXPECT_EQ(copy.address_ranges.at(0).state, nat::AddressState::kDraining);
  EXPECT_EQ(nat::decode_policy_differences(bytes).value().added_mappings, data.added_mappings);
  for (std::uint32_t size = 0; size < bytes.size(); ++size) {
    std::ranges::copy(get_object_bytes(size), bytes.begin());
    ASSERT_FALSE(nat::decode_policy(bytes)) << size;
  }
}

TEST(Policy, FindsExemptAddressesInNestedPrefixes) {
  nat::PolicyData data;
  for (const char* text : {"10.1.0.0/16", "10.0.0.0/24", "10.0.0.0/8", "192.0.2.0/25", "192.0.2.4"})
    data.settings.exempt_destinations.push_back(parse_prefix(text).value());
  const nat::Policy policy(SampleHistory::get_layout(), data);
  for (const char* text : {"10.0.0.0", "10.2.0.0", "10.255.255.255", "192.0.2.5", "192.0.2.127"})
    EXPECT_TRUE(policy.is_exempt(parse_address(text).value())) << text;
  for (const char* text : {"9.255.255.255", "11.0.0.0", "192.0.2.128"})
    EXPECT_FALSE(policy.is_exempt(parse_address(text).value())) << text;
}

}  // namespace
}  // namespace ftnat::recovery
