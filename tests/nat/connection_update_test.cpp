#include "nat/translate/connection_update.h"

#include <gtest/gtest.h>

#include <random>

#include "nat/translate/standalone.h"

namespace ftnat::nat {
namespace {

// Two equal states get the same random packets. One tries try_update_connection() first, and the other runs
// only Transactions. The parameter is the seed.
class ConnectionUpdateTest : public testing::TestWithParam<int> {
 protected:
  struct Outcome {
    std::vector<std::uint8_t> record;
    BatchIndex dependency = 0;
    Connection connection{};
    packet::DropReason drop_reason = packet::DropReason::kNone;
    bool operator==(const Outcome&) const = default;
  };

  std::uint32_t draw_below(std::uint32_t limit) { return random_() % limit; }

  packet::TcpSegment draw_segment() {
    using packet::kTcpAck, packet::kTcpFin, packet::kTcpRst, packet::kTcpSyn;
    constexpr std::array<std::uint8_t, 8> kFlags = {
        kTcpSyn, kTcpSyn | kTcpAck, kTcpFin | kTcpAck, kTcpRst, kTcpRst | kTcpAck, kTcpAck, kTcpAck, kTcpAck};
    constexpr std::array<std::uint32_t, 8> kNumbers = {0, 0, 1, 1, 2, 20'000, 60'000, 1U << 31};
    const std::uint8_t flags = draw_below(2) == 0 ? kTcpAck : kFlags[draw_below(8)];
    return {kNumbers[draw_below(8)], kNumbers[draw_below(8)], 0, flags};
  }

  StateRecord draw_record(GroupTimeMs time_ms) {
    using enum packet::Protocol;
    const std::uint32_t subscriber = draw_below(2);
    StateRecord record{.subscriber = subscriber, .time_ms = time_ms};
    packet::FlowInput& input = record.input;
    input.key = {state_.get_numbering().get_address(subscriber), Ipv4Address{0xC6130001 + draw_below(2)},
                 1000, 80, std::array{kTcp, kTcp, kTcp, kUdp, kIcmp}[draw_below(5)]};
    const auto [slot, version] = state_.find_connection(input.key);
    if (slot != kNoSlot && draw_below(2) == 0) input.key = version.row.get_key(Side::kOutside);
    if (input.key.protocol == kTcp) input.tcp = draw_segment();
    input.is_hint = draw_below(4) == 0;
    record.predicted_slot = draw_below(8) == 0 ? draw_below(16) : slot;
    if (input.key.side == Side::kOutside && draw_below(16) == 0) record.subscriber ^= 1;
    return record;
  }

  static Outcome run_transaction(NatState& state, StateRecord record, BatchIndex batch) {
    Transaction transaction(state, 0, record, batch - kUnsyncedBatchCount);
    Outcome outcome;
    if (transaction.plan(CreationMode::kAllowed)) {
      StateRecordBuffer buffer;
      const Bytes bytes = transaction.encode_record(buffer);
      outcome.record.assign(bytes.begin(), bytes.end());
      transaction.apply(batch);
    }
    outcome.dependency = transaction.get_dependency();
    outcome.connection = transaction.get_connection();
    outcome.drop_reason = transaction.get_drop_reason();
    return outcome;
  }

  static constexpr std::uint64_t kUnsyncedBatchCount = 30;

  const NatLayout layout_{.max_connections = 1000};
  const NatSettings settings_{.inside_prefixes = {{Ipv4Address{0x64400000}, 30}},
                              .external_prefixes = {{Ipv4Address{0xC6120000}, 32}},
                              .filtering = static_cast<Filtering>(GetParam() % 3),
                              .max_connection_rate_per_subscriber = 20,
                              .timeouts = {.tcp_established_ms = 2000,
                                           .tcp_transitory_ms = 1000,
                                           .tcp_closed_ms = 300,
                                           .udp_ms = 1000,
                                           .icmp_ms = 500}};
  StandaloneNat nat_{layout_, settings_, 1};
  StandaloneNat reference_{layout_, settings_, 1};
  NatState& state_ = nat_.get_state();
  std::mt19937 random_{static_cast<std::uint32_t>(GetParam())};
};

TEST_P(ConnectionUpdateTest, HasTheRecordAndTheResultOfATransaction) {
  std::size_t update_count = 0;
  std::size_t hint_count = 0;
  GroupTimeMs time_ms = 1;
  for (std::uint64_t step = 0; step < 100'000; ++step) {
    time_ms += GroupTimeMs{draw_below(200) == 0 ? draw_below(2000) : draw_below(20)};
    for (StandaloneNat* nat : {&nat_, &reference_}) {
      do {
        nat->seal_batch();
      } while (nat->get_log().get_last_batch() < kUnsyncedBatchCount);
      nat->advance_time(time_ms);  // An expiry that was not rescheduled makes the digests differ.
      if (step % 1000 == 999) nat->reload(settings_);
    }
    const BatchIndex batch = nat_.get_log().get_last_batch() + 1;
    const StateRecord record = draw_record(time_ms);
    Outcome outcome;
    const auto log_record = [&](Bytes bytes, BatchIndex dependency, const Connection& connection) {
      outcome = {{bytes.begin(), bytes.end()}, dependency, connection};
      return draw_below(16) == 0 ? 0 : batch;  // A cancelled update must change nothing.
    };
    if (try_update_connection(state_, 0, record, log_record)) {
      ++(record.input.is_hint ? hint_count : update_count);
      ASSERT_EQ(state_.connections.get_batch(record.predicted_slot), batch);
    } else {
      outcome = run_transaction(state_, record, batch);
    }
    ASSERT_EQ(outcome, run_transaction(reference_.get_state(), record, batch)) << "step " << step;
    if (step % 16 != 0) continue;
    ASSERT_EQ(state_.compute_digest(), reference_.get_state().compute_digest()) << "step " << step;
  }
  EXPECT_GT(update_count, 5000U);
  EXPECT_GT(hint_count, 50U);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ConnectionUpdateTest, testing::Range(0, 3));

}  // namespace
}  // namespace ftnat::nat
