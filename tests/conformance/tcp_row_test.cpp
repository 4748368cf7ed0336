// The endpoint model against one connection row, with no packet path, so that it runs many seeds.
// FTNAT_TCP_FIRST_SEED and FTNAT_TCP_SEED_COUNT choose them.
#include <gtest/gtest-spi.h>

#include <deque>
#include <random>

#include "nat/state/connection.h"
#include "tests/conformance/environment_number.h"
#include "tests/conformance/tcp_network.h"

namespace ftnat::test {
namespace {

// A primary's row. Each segment reaches a node that has any version of the last staleness_ms, and passes
// there if it is steady. Hints, and the segments that it passed after a RST, reach the primary late.
class ReplicatedRow {
 public:
  ReplicatedRow(GroupTimeMs staleness_ms, std::uint32_t seed) : staleness_ms_(staleness_ms), random_(seed) {}

  void advance_time(GroupTimeMs duration_ms) {
    for (; !reports_.empty() && reports_.front().first <= now_ms_ + duration_ms; reports_.pop_front()) {
      if (versions_.back().row.tcp.is_reset()) run_at_primary(reports_.front().second);
    }
    now_ms_ += duration_ms;
    while (versions_.size() > 1 && versions_[1].time_ms + staleness_ms_ <= now_ms_) versions_.pop_front();
    for (; !hints_.empty() && random_() % 4 == 0; hints_.pop_front()) run_at_primary(hints_.front());
  }

  packet::DropReason send_segment(Side side, const packet::TcpSegment& segment) {
    const packet::FlowInput input{{.side = side}, segment};
    const nat::Connection& row = versions_[random_() % versions_.size()].row;
    if (staleness_ms_ == 0 || !row.is_steady(input, now_ms_, timeouts_)) return run_at_primary(input);
    if (versions_.back().row.tcp.is_reset()) reports_.emplace_back(now_ms_ + staleness_ms_, input);
    if (!row.is_steady_without_hint(input, now_ms_, timeouts_)) hints_.push_back({input.key, segment, true});
    return packet::DropReason::kNone;
  }

  TcpMiddlebox create_middlebox() {
    const auto judge_segment = [this](Side side, const packet::TcpSegment& segment) {
      const packet::DropReason reason = send_segment(side, segment);
      return std::string(reason == packet::DropReason::kNone ? "pass" : packet::get_name(reason));
    };
    return {judge_segment, [this](GroupTimeMs duration_ms) { advance_time(duration_ms); }};
  }
  [[nodiscard]] bool is_live() const { return versions_.back().row.is_live(now_ms_); }

  std::size_t effective_hint_count = 0;

 private:
  struct Version {
    GroupTimeMs time_ms;
    nat::Connection row;
  };

  packet::DropReason run_at_primary(const packet::FlowInput& input) {
    const nat::Connection before = versions_.back().row;
    nat::Connection row = before;
    packet::DropReason reason = packet::DropReason::kNone;
    if (row.is_live(now_ms_)) {
      reason = row.advance(input, now_ms_, timeouts_);
    } else if (nat::TcpTracker::is_opening_segment(input.tcp)) {
      row.open(input, now_ms_, timeouts_);
    } else {
      reason = packet::DropReason::kTcpNoState;
    }
    if (reason == packet::DropReason::kNone && (input.tcp.flags & packet::kTcpRst) != 0) reports_.clear();
    const bool is_steady = before.is_steady(input, now_ms_, timeouts_);
    const bool needs_no_hint = before.is_steady_without_hint(input, now_ms_, timeouts_);
    EXPECT_TRUE(is_steady ? reason == packet::DropReason::kNone : !needs_no_hint);
    if (row == before) return reason;
    EXPECT_EQ(reason, packet::DropReason::kNone);
    EXPECT_TRUE(input.is_hint ? is_steady && !needs_no_hint : !is_steady);
    effective_hint_count += input.is_hint ? 1 : 0;
    versions_.push_back({now_ms_, row});
    return reason;
  }

  const nat::TimeoutTable timeouts_ = nat::build_timeout_table({});
  const GroupTimeMs staleness_ms_;
  std::minstd_rand random_;
  GroupTimeMs now_ms_ = 0;
  std::deque<Version> versions_{{0, {.protocol = packet::Protocol::kTcp}}};
  std::deque<packet::FlowInput> hints_;
  std::deque<std::pair<GroupTimeMs, packet::FlowInput>> reports_;  // With their times of arrival.
};

// Returns the number of hints that changed a row.
std::size_t check_seeds(GroupTimeMs staleness_ms) {
  const std::uint32_t first_seed = read_environment_number("FTNAT_TCP_FIRST_SEED", 0);
  const std::uint32_t end_seed = first_seed + read_environment_number("FTNAT_TCP_SEED_COUNT", 3000);
  std::size_t hint_count = 0;
  for (std::uint32_t seed = first_seed; seed < end_seed; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    ReplicatedRow row(staleness_ms, seed);
    const std::string failure = run_tcp_network(row.create_middlebox(), seed).failure;
    EXPECT_TRUE(failure.empty()) << failure;
    hint_count += row.effective_hint_count;
  }
  return hint_count;
}

TEST(TcpRow, DropsNoAcceptableSegment) { check_seeds(0); }

TEST(TcpRow, DropsNoAcceptableSegmentWithStaleReadersAndHints) { EXPECT_GT(check_seeds(500), 0U); }

TEST(TcpRow, NoClosedConnectionKeepsTheEstablishedTimeout) {
  std::size_t closed_count = 0;
  for (std::uint32_t seed = 0; seed < 20'000; ++seed) {
    ReplicatedRow row(0, seed);
    if (!run_closing_connection(row.create_middlebox(), seed)) continue;
    ++closed_count;
    row.advance_time(300'000);
    EXPECT_FALSE(row.is_live()) << "seed " << seed;
  }
  EXPECT_GT(closed_count, 2000U);
}

// An expected failure: a known issue. Retransmissions from over two windows back keep re-anchoring the row.
TEST(TcpRow, AReanchoringCanHideAFin) {
  ReplicatedRow row(0, 1);
  ASSERT_TRUE(run_closing_connection(row.create_middlebox(), 30'244));
  row.advance_time(300'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(row.is_live()), "is_live");
}

TEST(TcpRow, ALateSynCookieDoesNotUndoTheRemoteHostsFin) {
  using enum Side;
  constexpr std::uint8_t kSynAck = packet::kTcpSyn | packet::kTcpAck;
  constexpr std::uint8_t kFinAck = packet::kTcpFin | packet::kTcpAck;
  ReplicatedRow row(0, 1);
  row.send_segment(kOutside, {100, 0, 0, packet::kTcpSyn});
  row.send_segment(kInside, {500, 101, 0, kSynAck});
  row.send_segment(kOutside, {101, 501, 0, kFinAck});
  row.send_segment(kInside, {1U << 30, 101, 0, kSynAck});
  row.send_segment(kInside, {501, 102, 0, kFinAck});
  EXPECT_EQ(row.send_segment(kOutside, {102, 502, 0, packet::kTcpAck}), packet::DropReason::kNone);
  row.advance_time(140'000);
  EXPECT_FALSE(row.is_live());
}

// A transfer at 1 Gbit/s through a node whose row is 3 ms old. Returns the segments that had to wait.
std::size_t count_unsteady_segments(Side sender, std::uint8_t window_scale, bool sends_hints) {
  const nat::TimeoutTable timeouts = nat::build_timeout_table({.tcp_established_ms = 8000});
  nat::Connection row{.protocol = packet::Protocol::kTcp};
  row.open({{.side = Side::kInside}, {0, 0, 0, packet::kTcpSyn, window_scale}}, 0, timeouts);
  row.advance({{.side = Side::kOutside}, {0, 1, 0, packet::kTcpSyn | packet::kTcpAck, window_scale}}, 0,
              timeouts);
  row.advance({{.side = Side::kInside}, {1, 1, 0, packet::kTcpAck}}, 0, timeouts);
  std::deque<nat::Connection> stale_rows(3, row);
  std::size_t unsteady_count = 0;
  for (std::uint32_t time_ms = 0; time_ms < 40'000; ++time_ms) {
    const GroupTimeMs now_ms{time_ms};
    const std::uint32_t sequence = 1 + time_ms * 125'000;
    for (packet::FlowInput input : {packet::FlowInput{{.side = sender}, {sequence, 1, 1460, packet::kTcpAck}},
                                    {{.side = get_opposite(sender)}, {1, sequence, 0, packet::kTcpAck}}}) {
      if (stale_rows.front().is_steady_without_hint(input, now_ms, timeouts)) continue;
      input.is_hint = stale_rows.front().is_steady(input, now_ms, timeouts);
      unsteady_count += input.is_hint ? 0 : 1;
      if (sends_hints || !input.is_hint) row.advance(input, now_ms, timeouts);
    }
    stale_rows.pop_front();
    stale_rows.push_back(row);
  }
  return unsteady_count;
}

TEST(TcpRow, WithHintsNoSegmentOfATransferWaits) {
  for (const Side sender : {Side::kInside, Side::kOutside}) {
    for (const std::uint8_t window_scale : {7, 10, 14}) {
      EXPECT_GT(count_unsteady_segments(sender, window_scale, false), 100U);
      EXPECT_EQ(count_unsteady_segments(sender, window_scale, true), 0U);
    }
  }
}

}  // namespace
}  // namespace ftnat::test
