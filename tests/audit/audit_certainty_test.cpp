// An answer is certain only if the records prove it, whichever files are damaged, missing or from a wrong
// clock.
#include <fstream>

#include "audit/audit_cursor.h"
#include "audit/lookup_request.h"
#include "audit/trail_replay.h"
#include "base/errors.h"
#include "tests/audit/audit_fixture.h"

namespace ftnat::audit {
namespace {

class AuditCertainty : public AuditTest {
 protected:
  static constexpr Ipv4Address kAddress{0xCB007101};
  static constexpr std::uint16_t kFirstPort = 2048;
  static constexpr std::uint16_t kPortCount = 8;
  static constexpr std::size_t kFileBatchCount = 4;

  // Starts or ends a holding of a random port range. The ranges of one protocol never overlap at one time.
  void change_random_range() {
    add_batch();
    const auto protocol = random_() % 2 == 0 ? packet::Protocol::kNone : packet::Protocol::kUdp;
    const std::uint16_t size = 1U << random_() % 4;
    const std::uint16_t first_port = kFirstPort + random_() % kPortCount / size * size;
    nat::NatEvent event{.inside_address = {static_cast<std::uint32_t>(log_.size())},
                        .external_address = kAddress,
                        .first_port = first_port,
                        .last_port = static_cast<std::uint16_t>(first_port + size - 1),
                        .protocol = protocol};
    std::vector<nat::NatEvent> holdings = holdings_.back();
    const auto held = std::ranges::find_if(holdings, [&](const nat::NatEvent& other) {
      return other.protocol == protocol && other.first_port <= event.last_port &&
             event.first_port <= other.last_port;
    });
    if (held == holdings.end()) {
      holdings.push_back(event);
    } else {
      event = *held;
      event.kind = nat::NatEventKind::kPortsReleased;
      holdings.erase(held);
    }
    event.wall_time_ms = log_.back().header.wall_time_ms;
    log_.back().events.push_back(event);
    if (protocol != packet::Protocol::kNone)
      group_.static_ports.insert({{kAddress, event.first_port},
                                  protocol,
                                  static_cast<std::uint16_t>(event.last_port - event.first_port)});
    holdings_.push_back(std::move(holdings));
  }

  [[nodiscard]] std::uint32_t find_udp_holder(std::size_t batch, std::uint16_t port) const {
    std::uint32_t holder = kNoSubscriber;
    for (const nat::NatEvent& event : holdings_[batch]) {
      if (event.first_port <= port && port <= event.last_port &&
          (holder == kNoSubscriber || event.protocol == packet::Protocol::kUdp))
        holder = event.inside_address.value;
    }
    return holder;
  }

  void inject_random_fault(const std::filesystem::path& directory) {
    const std::vector<std::filesystem::path> paths = list_audit_files(directory);
    const std::filesystem::path& path = paths[random_() % paths.size()];
    const std::size_t offset = random_() % std::max<std::size_t>(std::filesystem::file_size(path), 1);
    switch (random_() % 4) {
      case 0:
        std::filesystem::remove(directory / "group.json");
        [[fallthrough]];
      case 1:
        std::filesystem::remove(path);
        break;
      case 2:
        std::filesystem::resize_file(path, offset);
        break;
      default:
        std::fstream(path, std::ios::in | std::ios::out).seekp(static_cast<std::streamoff>(offset))
            << "damage";
    }
  }

  // Gives the batches from `first` on a branch with the ID of id_time_ms, and records them.
  void record_branch(std::size_t first, WallTimeMs id_time_ms) {
    for (std::size_t index = first; index < log_.size(); ++index)
      log_[index].header.flags = log::make_batch_flags(0, first != 1 && index == first, id_time_ms);
    AuditTrail trail(make_options("a"));
    trail.skip_to(
        get_trail_position(log_[first - 1].header.position, log_[first - 1].header.get_branch_id()));
    trail.set_group(group_, false);
    for (std::size_t index = first; index < log_.size(); ++index)
      trail.append(log_[index].header, log_[index].events);
  }

  void skew_last_batch(WallTimeMs offset_ms) {
    Batch& batch = log_.back();
    batch.header.wall_time_ms += offset_ms;
    batch.header.clock_error = encode_clock_error(WallTimeMs{std::abs(offset_ms.get_value())});
    for (nat::NatEvent& event : batch.events) event.wall_time_ms += offset_ms;
  }

  [[nodiscard]] std::vector<GroupFiles> list_groups() const {
    return AuditStore(make_options("a").directory).list_groups();
  }

  std::vector<std::vector<nat::NatEvent>> holdings_{{}};  // After each batch.
  std::set<std::uint32_t> exported_subscribers_;
  const EventRoundSink export_events_ = [this](std::span<const PositionedEvent> events) {
    for (const PositionedEvent& entry : events)
      exported_subscribers_.insert(entry.event.inside_address.value);
  };
};

TEST_F(AuditCertainty, NoDamagedMissingOrSkewedFileGivesACertainWrongAnswer) {
  constexpr std::size_t kBatchCount = 10 * kFileBatchCount;
  constexpr std::array<WallTimeMs, 4> kOffsetsMs{-400'000, -1700, 2500, kDayMs};
  std::size_t certain_count = 0;
  for (int round = 0; round < 30; ++round) {
    log_.resize(1);
    holdings_.resize(1);
    log_[0].header.clock_error = ClockError::kNegligible;
    const std::size_t skewed_file = random_() % 20;
    for (std::size_t batch = 0; batch < kBatchCount; ++batch) {
      change_random_range();
      log_.back().header.clock_error = ClockError::kNegligible;
      if (batch / kFileBatchCount == skewed_file) skew_last_batch(kOffsetsMs[round % kOffsetsMs.size()]);
    }
    const std::string node = std::to_string(round);
    for (std::size_t first = 1; first < kBatchCount; first += kFileBatchCount)
      record_batches(node, first, first + kFileBatchCount - 1);
    const std::filesystem::path directory = make_options(node).directory;
    for (int count = 0; count <= round % 2; ++count) inject_random_fault(directory);
    for (std::size_t batch = 1; batch < kBatchCount; ++batch) {
      const WallTimeMs time_ms =
          kStartMs + static_cast<std::int64_t>(log_[batch].header.group_time_ms.get_value()) + 500;
      for (std::uint16_t port = kFirstPort; port < kFirstPort + kPortCount; port += 3) {
        const LookupResult result =
            look_up_port(directory, {{kAddress, port}, packet::Protocol::kUdp, {time_ms, time_ms}});
        if (!result.warnings.empty()) continue;
        ++certain_count;
        ASSERT_EQ(get_holder(result), find_udp_holder(batch, port))
            << "round " << round << ", batch " << batch << ", port " << port;
      }
    }
  }
  EXPECT_GT(certain_count, 500U);
}

TEST_F(AuditCertainty, AProtocolWithoutPortsIsRefusedWithOne) {
  for (const packet::Protocol protocol : {packet::Protocol::kEsp, packet::Protocol::kGre}) {
    EXPECT_THROW(parse_lookup_query({.endpoint = "203.0.113.1:500", .time = "now", .protocol = protocol}),
                 InputError);
    EXPECT_EQ(parse_lookup_query({.endpoint = "203.0.113.1", .time = "now", .protocol = protocol}).scope,
              LookupScope::kPort);
  }
}

// Release 0.5.0 gave a recovery's branch a lower ID if its primary's clock was behind.
TEST_F(AuditCertainty, TheExportedHoldingsAreThoseOfTheRecoveryWhateverItsBranchId) {
  add_batch({{0, 1}});
  add_batch({{1, 2}});
  record_branch(1, kStartMs);
  log_.pop_back();
  add_batch({{2, 3}});
  skew_last_batch(-3'600'000);
  record_branch(2, kStartMs - 3'600'000);
  EXPECT_THAT(replay_open_holdings(list_groups(), export_events_), testing::IsEmpty());
  EXPECT_THAT(exported_subscribers_, testing::ElementsAre(1, 3));
}

TEST_F(AuditCertainty, AnExportSinceATimeHasTheEventsThatAWrongClockHasDatedEarlier) {
  for (std::uint32_t subscriber = 1; subscriber <= 5; ++subscriber) {
    add_batch({{subscriber, subscriber}});
    log_.back().header.clock_error = ClockError::kNegligible;
    if (subscriber == 2 || subscriber == 4) skew_last_batch(-400'000);
  }
  record_branch(1, kStartMs);
  EXPECT_THAT(replay_events_since(list_groups(), kStartMs + 3500, export_events_), testing::IsEmpty());
  EXPECT_THAT(exported_subscribers_, testing::ElementsAre(4, 5));
}

TEST_F(AuditCertainty, AnInexactSpanThatOutlastsItsPredecessorIsNoGap) {
  const Epoch branch_id{log::kMinBranchId};
  const AuditSpan baseline{{}, {branch_id + 1, 30}, {kStartMs}, {kStartMs + 30'000}, AuditSpan::kBaseline};
  AuditSpan span{{branch_id, 10}, {branch_id, 20}, {kStartMs}, {kStartMs}, 0, encode_clock_error(3'600'000)};
  EXPECT_EQ(AuditCoverage({baseline, span}).count_gaps(), 0U);
  span.first_time = span.last_time = {kStartMs + kDayMs};
  EXPECT_EQ(AuditCoverage({baseline, span}).count_gaps(), 1U);
}

}  // namespace
}  // namespace ftnat::audit
