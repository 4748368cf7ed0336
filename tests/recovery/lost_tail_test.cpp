// The recovery quarantine: a NAT resumes from a state that lacks the last connections.
#include <gmock/gmock.h>

#include <map>
#include <nlohmann/json.hpp>

#include "recovery/replayer.h"
#include "recovery/snapshot_loader.h"
#include "tests/recovery/sample_history.h"

namespace ftnat {
namespace {

constexpr std::uint32_t kBlockSize = 64;
constexpr std::uint32_t kBlockCount = kDynamicPortCount / kBlockSize;
constexpr std::uint32_t kUdpTimeoutMs = 1000;
constexpr std::uint32_t kLongestTimeoutMs = 60'000;

const NatLayout kLayout{{{Ipv4Address{0x64400000}, 20}}, kBlockSize, 70'000};
const NatSettings kSettings{.external_prefixes = {{Ipv4Address{0xC6120001}, 32}},
                            .timeouts = {kLongestTimeoutMs, 1000, 1000, kUdpTimeoutMs, 1000, 1000, 100}};

class LostTailTest : public testing::Test {
 protected:
  // The external port of each new connection. The subscribers are offsets in the inside prefix.
  std::vector<std::uint16_t> open_connections(std::uint32_t first_subscriber, std::uint32_t subscriber_count,
                                              std::uint32_t count_per_subscriber) {
    std::vector<std::uint16_t> ports;
    for (std::uint32_t index = 0; index < subscriber_count * count_per_subscriber; ++index) {
      const Endpoint inside{{0x64400000 + first_subscriber + index % subscriber_count}, ++last_inside_port_};
      nat_->advance_time(now_);
      const Decision decision = nat_->get_executor().process(
          {{inside.address, {0xC6130001}, inside.port, 80, Protocol::kUdp}}, now_, true);
      EXPECT_EQ(decision.drop_reason, DropReason::kNone);
      ports.push_back(decision.translated.port);
      reused_port_count_ += lost_owners_.count(ports.back());
      const auto block_owner = lost_block_owners_.find(ports.back() / kBlockSize);
      reassigned_port_count_ +=
          block_owner != lost_block_owners_.end() && block_owner->second != inside.address;
      if (is_in_tail_) tail_owners_[ports.back()] = inside.address;
    }
    return ports;
  }

  // Runs `run_tail`, and then resumes from the state before it.
  void lose_tail(const std::function<void()>& run_tail) {
    snapshot_ = take_snapshot();
    is_in_tail_ = true;
    run_tail();
    is_in_tail_ = false;
    for (const auto& [port, address] : std::exchange(tail_owners_, {}))
      lost_owners_[port] = lost_block_owners_[port / kBlockSize] = address;
    nat_ = load_snapshot(snapshot_);
    nat_->advance_time(now_);
  }

  std::vector<std::uint8_t> take_snapshot() {
    nat_->seal_batch();
    SnapshotScanner scanner(nat_->get_state(), 0, {.position = nat_->get_log().get_position()});
    return scan_snapshot(scanner);
  }

  static std::unique_ptr<StandaloneNat> load_snapshot(Bytes snapshot) {
    auto nat = std::make_unique<StandaloneNat>(kLayout);
    SnapshotLoader(nat->get_state()).load_snapshot(snapshot);
    EXPECT_TRUE(nat->get_state().rebuild_derived_state(1));
    nat->resume(parse_snapshot_info(snapshot).value().position);
    return nat;
  }

  // Expects that a replica reaches the same state, from the log since the last recovery and from a snapshot.
  void check_replicas() {
    const std::vector<std::uint8_t> snapshot = take_snapshot();
    const std::uint64_t digest = nat_->get_state().compute_digest();
    EXPECT_EQ(load_snapshot(snapshot)->get_state().compute_digest(), digest);
    const auto replica = load_snapshot(snapshot_);
    std::vector<BatchView> batches;
    for (BatchIndex index = replica->get_log().get_last_batch() + 1;
         index <= nat_->get_log().get_last_batch(); ++index)
      batches.push_back(nat_->get_log().get_batch(index));
    EXPECT_TRUE(Replayer(replica->get_state()).replay(batches));
    EXPECT_EQ(replica->get_state().compute_digest(), digest);
  }

  // Old and new subscribers open connections until the quarantine is nearly over, so blocks change hands.
  void run_churn() {
    for (std::uint32_t round = 0; round < 20; ++round, now_ += kLongestTimeoutMs / 20)
      open_connections(round * 50, 200, 10);
  }

  void release_all_blocks() {
    for (int step = 0; step < 3; ++step) nat_->advance_time(now_ += kUdpTimeoutMs);
  }

  std::unique_ptr<StandaloneNat> nat_ = std::make_unique<StandaloneNat>(kLayout, kSettings, 1);
  GroupTimeMs now_ = 1;
  std::size_t reused_port_count_ = 0;      // Ports of lost connections that were bound again.
  std::size_t reassigned_port_count_ = 0;  // Ports in their blocks that went to another subscriber.

 private:
  std::vector<std::uint8_t> snapshot_;
  std::uint16_t last_inside_port_ = 0;
  bool is_in_tail_ = false;
  std::map<std::uint16_t, Ipv4Address> tail_owners_;
  std::map<std::uint16_t, Ipv4Address> lost_owners_;
  std::map<std::uint32_t, Ipv4Address> lost_block_owners_;
};

TEST_F(LostTailTest, WithoutTheQuarantineLostPortsAreBoundAgain) {
  open_connections(0, 200, 10);
  lose_tail([&] { open_connections(100, 200, 10); });
  run_churn();
  EXPECT_GT(reused_port_count_, 100);
  EXPECT_GT(reassigned_port_count_, 100);
}

TEST_F(LostTailTest, NoLostPortIsBoundAgain) {
  open_connections(0, 200, 10);
  lose_tail([&] { open_connections(100, 200, 10); });
  nat_->start_recovery_quarantine();
  nat_->reload(kSettings);
  run_churn();
  EXPECT_EQ(reused_port_count_ + reassigned_port_count_, 0);
  check_replicas();
}

TEST_F(LostTailTest, ASecondRecoveryDuringTheQuarantineAvoidsBothTails) {
  open_connections(0, 100, 10);
  for (const std::uint32_t first_subscriber : {50, 100}) {
    lose_tail([&] { open_connections(first_subscriber, 100, 10); });
    nat_->start_recovery_quarantine();
    open_connections(0, 120, 10);
  }
  run_churn();
  EXPECT_EQ(reused_port_count_ + reassigned_port_count_, 0);
  check_replicas();
}

// The subscribers of the first quarantine still hold the top blocks, in which the second tail binds ports.
TEST_F(LostTailTest, AStaleBlockOfTheReserveIsNotTakenAgain) {
  nat_->start_recovery_quarantine();
  now_ += kLongestTimeoutMs * 9 / 8 - kUdpTimeoutMs / 2;
  open_connections(0, 100, 1);
  nat_->advance_time(now_ += kUdpTimeoutMs);
  lose_tail([&] { open_connections(0, 100, 10); });
  nat_->start_recovery_quarantine();
  release_all_blocks();
  open_connections(1000, 200, 10);
  EXPECT_EQ(reused_port_count_ + reassigned_port_count_, 0);
  check_replicas();
}

TEST_F(LostTailTest, ACrowdedAddressReusesPortsOnlyWithinASubscriber) {
  open_connections(0, kBlockCount * 7 / 10, 5);
  lose_tail([&] { open_connections(kBlockCount * 7 / 10 - 100, 110, 5); });
  nat_->start_recovery_quarantine();
  open_connections(0, kBlockCount * 7 / 10, 20);
  open_connections(2000, 80, 20);
  EXPECT_GT(reused_port_count_, 0);
  EXPECT_EQ(reassigned_port_count_, 0);
  check_replicas();
}

TEST_F(LostTailTest, EveryPortStaysUsable) {
  open_connections(0, kBlockCount, kBlockSize);
  lose_tail([] {});
  nat_->start_recovery_quarantine();
  release_all_blocks();
  open_connections(0, kBlockCount, kBlockSize);
  check_replicas();
}

TEST_F(LostTailTest, BlocksComeFromTheWindowAgainAfterTheQuarantine) {
  constexpr std::uint16_t kFirstReservePort = kFirstDynamicPort + kDynamicPortCount / 2;
  nat_->start_recovery_quarantine();
  now_ += kLongestTimeoutMs * 9 / 8 - kTickMs;
  EXPECT_THAT(open_connections(0, 50, 1), testing::Each(testing::Ge(kFirstReservePort)));
  now_ += 2 * kTickMs;
  EXPECT_THAT(open_connections(50, 50, 1), testing::Each(testing::Lt(kFirstReservePort)));
}

// The expected ports are those that release 0.1.0 chooses.
TEST_F(LostTailTest, APolicyOfReplayRevision1KeepsItsDecisions) {
  const std::vector<std::uint8_t> encoded = encode_policy(nat_->get_state().get_policy().get_data());
  auto json = nlohmann::json::parse(encoded.begin() + sizeof(std::uint32_t), encoded.end());
  json.erase("recovery");
  const std::string text = json.dump();
  std::vector<std::uint8_t> body(sizeof(std::uint32_t) + text.size());
  const auto length = static_cast<std::uint32_t>(text.size());
  std::ranges::copy(text, std::ranges::copy(get_object_bytes(length), body.begin()).out);
  const auto barrier = build_batch({.kind = BatchKind::kBarrier, .position = {1, 1}}, body);
  nat_ = std::make_unique<StandaloneNat>(kLayout);
  ASSERT_TRUE(Replayer(nat_->get_state()).replay(std::array{BatchView(barrier.data())}));
  nat_->resume({1, 1});
  nat_->reload(kSettings);
  EXPECT_THAT(open_connections(0, 4, 2),
              testing::ElementsAre(52125, 52362, 55545, 27413, 52123, 52353, 55549, 27403));
}

}  // namespace
}  // namespace ftnat
