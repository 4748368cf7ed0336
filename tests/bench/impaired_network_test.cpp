#include "bench/faults/impaired_network.h"

#include <gmock/gmock.h>

#include <random>

#include "base/clock.h"
#include "bench/faults/link_shaper.h"

namespace ftnat::bench {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeIndex kPeer = 1;
constexpr int kReset = -1;

// Records the first byte of each payload.
struct Recorder : group::PeerListener {
  void handle_datagram(NodeIndex /*peer*/, Bytes payload) override { datagrams.push_back(payload[0]); }
  void handle_message(NodeIndex /*peer*/, Bytes payload) override { messages.push_back(payload[0]); }
  void handle_connection_reset(NodeIndex /*peer*/) override { messages.push_back(kReset); }
  std::vector<int> datagrams, messages;
};

struct FakeNetwork : group::PeerNetwork {
  void send_datagram(NodeIndex peer, Bytes payload) override { sent.handle_datagram(peer, payload); }
  bool send_message(NodeIndex peer, Bytes /*header*/, Bytes body) override {
    if (is_accepting) sent.handle_message(peer, body);
    return is_accepting;
  }
  void reset_connection(NodeIndex peer) override { sent.handle_connection_reset(peer); }
  bool poll(group::PeerListener& listener, std::uint32_t /*timeout_us*/) override {
    if (arrival) std::exchange(arrival, nullptr)(listener);
    return true;
  }
  void wake() override {}
  std::unique_ptr<group::BulkChannel> open_bulk_channel(NodeIndex /*peer*/) override { return nullptr; }
  std::unique_ptr<group::BulkChannel> accept_bulk_channel(std::uint32_t /*timeout_ms*/) override {
    return nullptr;
  }
  [[nodiscard]] std::optional<std::string> get_refusal(NodeIndex /*peer*/) const override { return {}; }

  Recorder sent;
  bool is_accepting = true;
  std::function<void(group::PeerListener&)> arrival;
};

class ImpairedNetworkTest : public testing::Test {
 protected:
  // Sends and receives one datagram and one message. Returns whether the message was accepted.
  bool exchange(std::uint8_t value, std::size_t size_bytes = 1) {
    const std::vector<std::uint8_t> payload(size_bytes, value);
    network_->send_datagram(kPeer, Bytes(payload).first(1));
    const bool is_accepted = network_->send_message(kPeer, {}, payload);
    inner_->arrival = [&](group::PeerListener& listener) {
      listener.handle_datagram(kPeer, Bytes(payload).first(1));
      listener.handle_message(kPeer, payload);
    };
    network_->poll(received_, 0);
    return is_accepted;
  }
  void set_cuts(bool is_send_cut, bool is_receive_cut) {
    control_.is_send_cut = is_send_cut;
    control_.is_receive_cut = is_receive_cut;
  }
  void reset_from_peer() {
    inner_->arrival = [](group::PeerListener& listener) { listener.handle_connection_reset(kPeer); };
    network_->poll(received_, 0);
  }

  FaultControl control_;
  FakeNetwork* inner_ = new FakeNetwork();
  std::unique_ptr<group::PeerNetwork> network_ =
      impair_network(std::unique_ptr<group::PeerNetwork>(inner_), control_);
  Recorder received_;
};

TEST_F(ImpairedNetworkTest, ASmallMtuStallsAStreamAtItsFirstLongMessage) {
  control_.mtu_bytes = 600;
  exchange(1, 500);
  exchange(2, 600);
  exchange(3, 1);
  EXPECT_THAT(inner_->sent.datagrams, ElementsAre(1, 2, 3));
  EXPECT_THAT(inner_->sent.messages, ElementsAre(1));
  EXPECT_THAT(received_.messages, ElementsAre(1));
  control_.mtu_bytes = 0;
  network_->poll(received_, 0);
  EXPECT_THAT(inner_->sent.messages, ElementsAre(1, 2, 3));
  EXPECT_THAT(received_.messages, ElementsAre(1, 2, 3));
}

TEST_F(ImpairedNetworkTest, ACutPeerGetsNothingAndBlockedTcpOnlyDatagrams) {
  control_.is_peer_cut[kPeer + 1] = true;
  exchange(1);
  control_.is_peer_cut[kPeer] = true;
  exchange(2);
  control_.is_tcp_blocked = true;
  control_.is_peer_cut[kPeer] = false;
  exchange(3);
  for (const Recorder* recorder : {&inner_->sent, &received_}) {
    EXPECT_THAT(recorder->datagrams, ElementsAre(1, 3));
    EXPECT_THAT(recorder->messages, ElementsAre(1));
  }
}

TEST_F(ImpairedNetworkTest, SilenceLastsUntilADeliveryWithBothDirectionsUp) {
  set_cuts(true, false);
  control_.silence_start_ns = 1;
  exchange(1);
  EXPECT_EQ(control_.silence_start_ns.load(), 1);
  set_cuts(false, false);
  exchange(2);
  EXPECT_EQ(control_.silence_start_ns.load(), 0);
}

TEST(LinkShaper, LosesItsShareOfDatagramsAndDelaysSomeMessagesByATimeout) {
  FaultControl control;
  control.loss_percent = 20;
  LinkShaper shaper(control);
  int drop_count = 0;
  int timeout_count = 0;
  for (int count = 0; count < 10'000; ++count) {
    drop_count += shaper.drops_datagram(100) ? 1 : 0;
    LinkShaper::Transit transit;
    timeout_count +=
        !shaper.has_passed(transit, 100, 1) && !shaper.has_passed(transit, 100, 199'000'000) ? 1 : 0;
  }
  EXPECT_NEAR(drop_count, 2000, 300);
  EXPECT_NEAR(timeout_count, 400, 150);
}

TEST(LinkShaper, StreamsShareTheRateUntilTheFaultEnds) {
  FaultControl control;
  control.link_bits_per_second = 8000;
  LinkShaper shaper(control);
  std::array<LinkShaper::Transit, 2> transits;
  for (LinkShaper::Transit& transit : transits) EXPECT_FALSE(shaper.has_passed(transit, 1000, 0));
  EXPECT_TRUE(shaper.has_passed(transits[0], 1000, 1'000'000'000));
  EXPECT_FALSE(shaper.has_passed(transits[1], 1000, 1'999'000'000));
  control.link_bits_per_second = 8e12;
  ++control.link_fault_count;
  shaper.has_passed(transits[1], 1000, 1'999'000'000);
  EXPECT_TRUE(shaper.has_passed(transits[1], 1000, 1'999'000'010));
}

TEST_F(ImpairedNetworkTest, ACutLosesDatagramsAndStallsMessagesInItsDirectionOnly) {
  set_cuts(true, false);
  exchange(1);
  EXPECT_THAT(inner_->sent.messages, IsEmpty());
  set_cuts(false, true);
  exchange(2);
  EXPECT_THAT(received_.messages, ElementsAre(1));
  set_cuts(false, false);
  exchange(3);
  EXPECT_THAT(inner_->sent.datagrams, ElementsAre(2, 3));
  EXPECT_THAT(received_.datagrams, ElementsAre(1, 3));
  EXPECT_THAT(inner_->sent.messages, ElementsAre(1, 2, 3));
  EXPECT_THAT(received_.messages, ElementsAre(1, 2, 3));
}

TEST_F(ImpairedNetworkTest, AResetDiscardsStalledMessages) {
  set_cuts(true, true);
  exchange(1);
  reset_from_peer();
  set_cuts(false, false);
  exchange(2);
  EXPECT_THAT(inner_->sent.messages, ElementsAre(2));
  EXPECT_THAT(received_.messages, ElementsAre(kReset, 2));
}

TEST_F(ImpairedNetworkTest, AFullStreamRefusesToSendAndResetsTheReceiver) {
  set_cuts(true, true);
  EXPECT_TRUE(exchange(1, kMaxStalledStreamBytes));
  EXPECT_FALSE(exchange(2));
  EXPECT_THAT(inner_->sent.messages, ElementsAre(kReset));
  set_cuts(false, false);
  exchange(3);
  reset_from_peer();
  exchange(4);
  EXPECT_THAT(received_.messages, ElementsAre(kReset, 4));
}

TEST_F(ImpairedNetworkTest, ADelayAppliesEachWay) {
  constexpr MonotonicNs kDelayNs = 20 * kMillisecondNs;
  control_.link_delay_ns = kDelayNs;
  const MonotonicNs start = get_monotonic_ns();
  exchange(1);
  for (std::size_t count = 0; count < 4; network_->poll(received_, 0)) {
    count = inner_->sent.datagrams.size() + inner_->sent.messages.size() + received_.datagrams.size() +
            received_.messages.size();
    ASSERT_TRUE(count == 0 || get_monotonic_ns() >= start + kDelayNs);
  }
}

TEST_F(ImpairedNetworkTest, MessagesStayInOrderWithoutGapsUnderRandomFaults) {
  std::mt19937 random(1);
  std::vector<int> accepted, arrived;
  for (int value = 0; value < 250; ++value) {
    set_cuts(random() % 3 == 0, random() % 3 == 0);
    control_.link_delay_ns = MonotonicNs{random() % 2 * 20'000};
    inner_->is_accepting = random() % 4 != 0;
    if (exchange(value)) accepted.push_back(value);
    arrived.push_back(value);
  }
  set_cuts(false, false);
  inner_->is_accepting = true;
  const MonotonicNs deadline = get_monotonic_ns() + kMillisecondNs;
  while (get_monotonic_ns() < deadline) continue;
  network_->poll(received_, 0);
  EXPECT_EQ(inner_->sent.messages, accepted);
  EXPECT_EQ(received_.messages, arrived);
}

}  // namespace
}  // namespace ftnat::bench
