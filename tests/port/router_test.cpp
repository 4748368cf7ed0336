#include "port/router.h"

#include <gtest/gtest.h>

namespace ftnat::port {
namespace {

constexpr ForwarderState kHealthy{Health::kHealthy};
constexpr ForwarderState kRecovering{Health::kRecovering};
constexpr ForwarderState kDegraded{Health::kDegraded};
constexpr ForwarderState kSuspected{Health::kHealthy, true};
constexpr ForwarderState kWithdrawn{Health::kWithdrawn};

ForwarderSet create_set(std::string_view nodes) {
  ForwarderSet forwarders;
  for (const char node : nodes) forwarders.insert(node - '0');
  return forwarders;
}

ForwarderState make_primary(ForwarderState state, int epoch) {
  state.primary_epoch = Epoch{epoch};
  return state;
}

TEST(ChooseForwardersTest, TakesTheBestRank) {
  const struct {
    const char* description;
    ForwarderStates nodes;
    const char* current;
    const char* expected_primary;
    const char* expected_spread;
  } cases[] = {
      {"healthy before recovering", {make_primary(kRecovering, 1), kHealthy, kHealthy}, "0", "1", "12"},
      {"recovering before degraded", {kDegraded, kDegraded, kRecovering}, "0", "2", "2"},
      {"degraded before suspected", {make_primary(kSuspected, 1), kDegraded, kWithdrawn}, "0", "1", "1"},
      {"suspected before withdrawn", {kWithdrawn, kSuspected, kAbsentForwarder}, "0", "1", "1"},
      {"withdrawn before absent", {kAbsentForwarder, kAbsentForwarder, kWithdrawn}, "0", "2", "2"},
      {"the highest epoch",
       {make_primary(kHealthy, 4), kHealthy, make_primary(kHealthy, 5)},
       "0",
       "2",
       "012"},
      {"no primary", {kHealthy, kHealthy, kHealthy}, "1", "1", "012"},
      {"two claimants", {kHealthy, kHealthy, kHealthy}, "12", "1", "012"},
      {"all suspected", {make_primary(kSuspected, 1), kSuspected, kSuspected}, "12", "1", "12"},
      {"all absent", {kAbsentForwarder, kAbsentForwarder, kAbsentForwarder}, "1", "1", "1"},
      {"none heard yet", {kAbsentForwarder, kAbsentForwarder, kAbsentForwarder}, "", "", ""},
  };
  for (const auto& [description, nodes, current, expected_primary, expected_spread] : cases) {
    SCOPED_TRACE(description);
    EXPECT_EQ(choose_forwarders(nodes, SteeringMode::kPrimary, create_set(current)),
              create_set(expected_primary));
    EXPECT_EQ(choose_forwarders(nodes, SteeringMode::kSpread, create_set(current)),
              create_set(expected_spread));
  }
}

TEST(ForwarderSetTest, LossOfANodeMovesOnlyItsFlows) {
  for (const std::string nodes : {"012", "01", "02", "12"}) {
    for (std::size_t index = 0; index < nodes.size(); ++index) {
      const ForwarderSet survivors = create_set(std::string(nodes).erase(index, 1));
      for (std::uint32_t hash = 0; hash < 1000; ++hash) {
        const NodeIndex old_node = create_set(nodes).select_node(hash);
        const NodeIndex new_node = survivors.select_node(hash);
        ASSERT_TRUE(survivors.contains(new_node));
        ASSERT_EQ(new_node == old_node, survivors.contains(old_node));
      }
    }
  }
}

TEST(ForwarderSetTest, TheFlowsOfOneQueueSpreadEvenly) {
  constexpr std::uint32_t kFlowCount = 30'000;
  for (const std::string_view nodes : {"012", "01", "02", "12"}) {
    // A queue's hashes share their high bits, or their remainder.
    for (const std::uint32_t stride : {1U, 3U, 6U, 16U, 65536U}) {
      std::array<double, kGroupSize> shares{};
      for (std::uint32_t flow = 0; flow < kFlowCount; ++flow)
        shares.at(create_set(nodes).select_node(flow * stride)) += 1.0 / kFlowCount;
      for (const char node : nodes)
        EXPECT_NEAR(shares.at(node - '0'), 1.0 / static_cast<double>(nodes.size()), 0.015)
            << nodes << " " << stride;
    }
  }
}

class RouterTest : public testing::Test {
 protected:
  // Advances the time, delivers a heartbeat with a 3 ms timeout from each of `senders`, and updates the
  // router.
  ForwarderSet run_step(int elapsed_ms, std::string_view senders, const ForwarderState& state = kHealthy) {
    now_ns_ += convert_ms_to_ns(elapsed_ms);
    for (const char node : senders) router_.handle_heartbeat(node - '0', state, 3 * kMillisecondNs, now_ns_);
    return router_.update_forwarders(now_ns_);
  }

  Router router_{SteeringMode::kSpread};
  MonotonicNs now_ns_ = 0;
};

TEST_F(RouterTest, SuspectsANodeFromItsTimeoutToItsNextHeartbeat) {
  EXPECT_TRUE(run_step(1, "").is_empty());
  run_step(1, "012");
  for (int step = 0; step < 3; ++step) EXPECT_EQ(run_step(1, "12"), create_set("012"));
  EXPECT_EQ(run_step(1, "12"), create_set("12"));
  EXPECT_EQ(run_step(1, "012"), create_set("012"));
}

TEST_F(RouterTest, ItsOwnPauseMakesNoNodeSuspected) {
  run_step(1, "012");
  run_step(200, "");
  for (const ForwarderState& state : router_.get_states()) EXPECT_FALSE(state.is_suspected);
  EXPECT_EQ(run_step(1, "2"), create_set("012"));
}

TEST_F(RouterTest, ANodeWhoseLeaseHasEndedRanksBelowAWithdrawnOne) {
  run_step(1, "0", make_primary(kHealthy, 7));
  for (int step = 0; step < 500; ++step) ASSERT_EQ(run_step(1, "1", kWithdrawn), create_set("0"));
  EXPECT_EQ(run_step(1, "1", kWithdrawn), create_set("1"));
  EXPECT_EQ(router_.get_highest_epoch(), 7);
}

TEST_F(RouterTest, AHeartbeatFromBeforeALongPauseAttractsNoTraffic) {
  run_step(1, "012");
  for (int step = 0; step < 2000; ++step) run_step(1, "12");
  EXPECT_EQ(run_step(1, "012"), create_set("12"));
  EXPECT_EQ(run_step(1, "012"), create_set("012"));
}

}  // namespace
}  // namespace ftnat::port
