// Which elections the protocol reports to its host as a recovery.
#include <gtest/gtest.h>

#include "group/election.h"
#include "group/epoch.h"
#include "group/primary.h"
#include "tests/datapath/idle_network.h"

namespace ftnat::group {
namespace {

struct RecordingHost final : StateHost {
  void start_primary(Epoch /*epoch*/, bool is_recovery) override { has_started_recovery = is_recovery; }

  [[nodiscard]] StateStatus get_state_status() const override { return StateStatus::kReady; }
  void follow_primary(NodeIndex) override {}
  bool fetch_state(NodeIndex, LogPosition) override { return false; }
  [[nodiscard]] bool is_healthy() const override { return true; }
  [[nodiscard]] HostBacklog get_backlog() const override { return {}; }
  void set_committed_batch(BatchIndex) override {}
  [[nodiscard]] BatchIndex get_synced_batch() const override { return 0; }
  void set_durable_batch(BatchIndex, BatchIndex) override {}
  [[nodiscard]] std::uint64_t get_replay_progress() const override { return 0; }
  bool seal_batch() override { return false; }
  void set_emit_deadline(MonotonicNs) override {}
  bool stop_primary() override { return true; }
  void begin_switchover() override {}
  bool discard_traffic() override { return true; }
  bool advertise_next_hop(Epoch) override { return true; }
  bool drain_traffic() override { return true; }
  void cancel_drain() override {}
  [[nodiscard]] Epoch get_fence_epoch() const override { return 0; }

  std::optional<bool> has_started_recovery;
};

constexpr Epoch kOldEpoch = 3;
constexpr Epoch kRecoveryEpoch = get_next_owned_epoch(kOldEpoch + kRecoveryEpochGap, 2);

// Node 0, and the heartbeats of node 1, which has the same log and votes for it.
class RecoveryEpochTest : public testing::Test {
 protected:
  void win_election(LogPosition log_end, Epoch adopted_epoch, bool is_recovering) {
    log_.reset(log_end);
    Heartbeat heartbeat{.position = log_end,
                        .state = {.adopted_epoch = adopted_epoch,
                                  .admission_state = AdmissionState::kVoter,
                                  .election_state = ElectionState::kPreVoting}};
    std::optional<Epoch> epoch;
    while (!epoch && ++heartbeat.sequence < 10) {
      heartbeat.echo_sent_ns = context_.polled_ns = context_.now_ns += context_.lease_ns;
      Announcement announcement;
      election_.fill_announcement(1, announcement);
      heartbeat.state.granted_epoch = announcement.claimed_epoch;
      heartbeat.state.echo_nonce = membership_.get_incarnation().nonce;
      heartbeat.state.incarnations = {membership_.get_incarnation(), {1, 1}};
      membership_.handle_heartbeat(1, heartbeat);
      membership_.advance(true);  // Chooses an incarnation number without node 2.
      if (!is_recovering) membership_.set_admission_state(AdmissionState::kVoter);
      epoch = election_.advance(is_recovering);
    }
    ASSERT_TRUE(epoch);
    const Primary primary(context_, membership_, epoch.value_or(Epoch{0}));
  }

  test::IdleNetwork network_;
  log::BatchLog log_{4096};
  RecordingHost host_;
  GroupContext context_{{}, network_, log_, host_};
  Membership membership_{context_};
  LogReceiver receiver_{context_, membership_};
  Election election_{context_, membership_, receiver_};
};

TEST_F(RecoveryEpochTest, ATakeoverIsNoRecovery) {
  win_election({kOldEpoch, 130}, kOldEpoch, false);
  EXPECT_EQ(host_.has_started_recovery, false);
}

TEST_F(RecoveryEpochTest, AForcedElectionIsARecovery) {
  win_election({kOldEpoch, 130}, kOldEpoch, true);
  EXPECT_EQ(host_.has_started_recovery, true);
}

TEST_F(RecoveryEpochTest, ATakeoverFromARecoveryWhoseFirstBatchIsLostIsARecovery) {
  win_election({kOldEpoch, 130}, kRecoveryEpoch, false);
  EXPECT_EQ(host_.has_started_recovery, true);
}

TEST_F(RecoveryEpochTest, ATakeoverFromARecoveryWhoseFirstBatchIsStoredIsNoRecovery) {
  win_election({kRecoveryEpoch, 131}, kRecoveryEpoch, false);
  EXPECT_EQ(host_.has_started_recovery, false);
}

}  // namespace
}  // namespace ftnat::group
