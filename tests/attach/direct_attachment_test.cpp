#include "attach/direct/direct_attachment.h"

#include <gmock/gmock.h>

#include "attach/direct/heartbeat_frame.h"

namespace ftnat::attach {
namespace {

// A device whose switch the test plays.
struct SwitchPort final : port::ControlQueue {
  bool receive_frames(const std::function<void(Bytes)>& handle_frame) override {
    for (const HeartbeatFrame& answer : std::exchange(answers, {})) handle_frame(get_object_bytes(answer));
    return false;
  }
  void send_frame(Bytes frame) override {
    heartbeats.push_back(parse_heartbeat_frame(frame, HeartbeatFrame::kHeartbeat).value());
  }
  void wait_for_frames(int /*descriptor*/) override {}
  [[nodiscard]] bool is_link_up() const override { return true; }

  void answer_heartbeat(HeartbeatFrame heartbeat, std::uint32_t token, std::uint64_t epoch = 0) {
    heartbeat.operation = HeartbeatFrame::kAnswer;
    heartbeat.token = token;
    heartbeat.epoch = epoch;
    answers.push_back(heartbeat);
  }

  std::vector<HeartbeatFrame> heartbeats;
  std::vector<HeartbeatFrame> answers;
};

class DirectAttachmentTest : public testing::Test {
 protected:
  static constexpr MonotonicNs kStartNs = 10 * kSecondNs;

  SwitchPort& get_port(std::size_t device) { return static_cast<SwitchPort&>(*controls[device]); }
  std::uint32_t get_token(std::size_t side) {
    return attachment.get_resolvers()[side]->get_source_mac().get_token();
  }
  // Returns the health that the switch receives.
  Health send_heartbeat(MonotonicNs now_ns) {
    SteeringHeartbeat heartbeat;
    heartbeat.nodes[1].health = Health::kHealthy;
    attachment.send_heartbeat(heartbeat, now_ns);
    return static_cast<Health>(get_port(0).heartbeats.back().health);
  }
  void answer_on_both_devices() {
    for (const std::size_t device : {0, 1})
      get_port(device).answer_heartbeat(get_port(device).heartbeats.back(), 70 + device, 5 + device);
  }

  const std::array<std::unique_ptr<port::ControlQueue>, 2> controls = {std::make_unique<SwitchPort>(),
                                                                       std::make_unique<SwitchPort>()};
  DirectAttachment attachment{{}, {}, controls, /*self=*/1};
};

TEST_F(DirectAttachmentTest, EveryEpochCountsAsDurableUnlessTheSwitchRecordsThat) {
  attachment.send_heartbeat({.durable_epoch = 3}, kStartNs);
  HeartbeatFrame heartbeat = get_port(0).heartbeats.back();
  heartbeat.has_durable_epoch = 1;
  get_port(0).answer_heartbeat(heartbeat, 70, 5);
  send_heartbeat(kStartNs);
  EXPECT_EQ(attachment.get_fence_epoch(), Epoch{5});
  EXPECT_EQ(attachment.get_durable_fence_epoch(), Epoch{3});
  answer_on_both_devices();
  send_heartbeat(kStartNs);
  EXPECT_EQ(attachment.get_durable_fence_epoch(), Epoch{6});
}

TEST_F(DirectAttachmentTest, AttractsTrafficOnlyWhileEachDeviceAnswers) {
  EXPECT_EQ(send_heartbeat(kStartNs), Health::kWithdrawn);
  answer_on_both_devices();
  EXPECT_EQ(send_heartbeat(kStartNs + DirectAttachment::kAnswerTimeoutNs), Health::kHealthy);
  EXPECT_EQ(get_token(0), 70);
  EXPECT_EQ(get_token(1), 71);
  EXPECT_EQ(attachment.get_fence_epoch(), Epoch{6});
  get_port(0).answer_heartbeat(get_port(0).heartbeats.back(), 90);
  const MonotonicNs late_ns = kStartNs + DirectAttachment::kAnswerTimeoutNs + 1;
  EXPECT_EQ(send_heartbeat(late_ns), Health::kWithdrawn);
  EXPECT_THAT(std::string(attachment.get_path_fault(late_ns)), testing::HasSubstr("outside device"));
}

TEST_F(DirectAttachmentTest, AnAnswerThatWaitedThroughAPauseProvesNothing) {
  send_heartbeat(kStartNs);
  answer_on_both_devices();
  EXPECT_EQ(send_heartbeat(kStartNs + kSecondNs), Health::kWithdrawn);
  answer_on_both_devices();
  EXPECT_EQ(send_heartbeat(kStartNs + kSecondNs + kMillisecondNs), Health::kHealthy);
}

TEST_F(DirectAttachmentTest, IgnoresOlderAnswersAndThoseForOtherNodes) {
  send_heartbeat(kStartNs);
  send_heartbeat(kStartNs + 1);
  answer_on_both_devices();
  get_port(0).answer_heartbeat(get_port(0).heartbeats.front(), 60);
  HeartbeatFrame foreign = get_port(0).heartbeats.back();
  foreign.node = 2;
  get_port(0).answer_heartbeat(foreign, 61);
  send_heartbeat(kStartNs + 2);
  EXPECT_EQ(get_token(0), 70);
}

}  // namespace
}  // namespace ftnat::attach
