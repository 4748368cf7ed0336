// Which elections the protocol reports to its host as a recovery.
#include <gtest/gtest.h>

#include "group/election.h"
#include "group/epoch.h"
#include "group/primary.h"
#include "tests/datapath/idle_network.h"
#include "tests/group/idle_host.h"

namespace ftnat::group {
namespace {

struct RecordingHost final : test::IdleHost {
  void start_primary(Epoch /*epoch*/, bool is_recovery, const log::History& /*history*/) override {
    has_started_recovery = is_recovery;
  }

  std::optional<bool> has_started_recovery;
};

constexpr Epoch kOldEpoch = 3;
constexpr Epoch kRecoveryEpoch = get_next_owned_epoch(kOldEpoch + kRecoveryEpochGap, 2);

// Node 0, and the heartbeats of node 1, which has the same log and votes for it.
class RecoveryEpochTest : public testing::Test {
 protected:
  void win_election(LogPosition log_end, Epoch adopted_epoch, bool is_recovering) {
    log_.reset(log_end);
    context_.health = Health::kHealthy;
    Heartbeat heartbeat{.position = log_end,
                        .state = {.adopted_epoch = adopted_epoch,
                                  .recovery_epoch = adopted_epoch == kRecoveryEpoch ? kRecoveryEpoch : 0,
                                  .admission_state = AdmissionState::kVoter,
                                  .election_state = ElectionState::kPreVoting}};
    std::optional<Epoch> epoch;
    while (!epoch && ++heartbeat.sequence < 10) {
      heartbeat.echo_sent_ns = context_.polled_ns = context_.now_ns += context_.election_timeout_ns;
      context_.running_ns = context_.now_ns;
      Announcement announcement;
      election_.fill_announcement(1, announcement);
      heartbeat.state.voted_epoch = announcement.claimed_epoch;
      heartbeat.state.echo_nonce = membership_.get_incarnation().nonce;
      heartbeat.state.incarnations = {membership_.get_incarnation(), {1, 1}};
      membership_.handle_heartbeat(1, heartbeat, context_.get_state_summary());
      membership_.advance_admission(true);  // Chooses an incarnation number without node 2.
      if (!is_recovering) membership_.set_admission_state(AdmissionState::kVoter);
      detector_.update_suspicions();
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
  FailureDetector detector_{context_, membership_};
  Election election_{context_, membership_, receiver_, detector_};
};

TEST_F(RecoveryEpochTest, ATakeoverIsNoRecovery) {
  win_election({kOldEpoch, 130}, kOldEpoch, false);
  EXPECT_EQ(host_.has_started_recovery, false);
}

TEST_F(RecoveryEpochTest, ATakeoverAfterManyUnusedEpochsIsNoRecovery) {
  win_election({kOldEpoch, 130}, kRecoveryEpoch + kRecoveryEpochGap, false);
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
