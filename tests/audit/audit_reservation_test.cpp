#include "tests/audit/audit_fixture.h"

namespace ftnat::audit {
namespace {

class AuditReservationTest : public AuditTest {
 protected:
  // Appends a batch with one event of block 0.
  void add_event(nat::NatEventKind kind, std::uint32_t subscriber) {
    add_batch();
    const Endpoint endpoint = get_block_endpoint(0);
    log_.back().events.push_back({log_.back().header.wall_time_ms,
                                  {subscriber},
                                  endpoint.address,
                                  endpoint.port,
                                  static_cast<std::uint16_t>(endpoint.port + 63),
                                  kind});
  }

  // The holder of block 0, and whether the answer is certain.
  [[nodiscard]] std::pair<std::uint32_t, bool> find_answer(std::int64_t offset_ms) const {
    const LookupResult result = look_up("a", 0, kStartMs + offset_ms);
    return {get_holder(result), result.warnings.empty()};
  }
};

TEST_F(AuditReservationTest, ABlockIsHeldFromItsFirstMapping) {
  add_event(nat::NatEventKind::kPortsReserved, 1);
  add_event(nat::NatEventKind::kReservationEnded, 1);
  add_event(nat::NatEventKind::kPortsReserved, 2);
  add_event(nat::NatEventKind::kPortsAllocated, 2);
  add_batch();
  record_batches("a", 1, 5);
  for (const int offset_ms : {1500, 2500, 3500})
    EXPECT_EQ(find_answer(offset_ms), std::pair(kNoSubscriber, true));
  EXPECT_EQ(find_answer(4500), std::pair(2U, true));
}

TEST_F(AuditReservationTest, ASpareBlocksHolderIsACandidateOnlyAroundARecoveryEvenBeyondRetention) {
  add_event(nat::NatEventKind::kPortsReserved, 1);
  record_batches("a", 1, 1);
  for (int count = 0; count < 3; ++count) add_batch();
  ++epoch_;
  add_batch();
  log_.back().header.flags = log::BatchHeader::kFollowsRecovery;
  for (int count = 0; count < 3; ++count) add_batch();
  record_batches("a", 2, 8);
  for (const bool applies_retention : {false, true}) {
    if (applies_retention) apply_retention("a", 6000);
    EXPECT_EQ(find_answer(3500), std::pair(kNoSubscriber, true));
    EXPECT_EQ(find_answer(4500), std::pair(1U, false));
    EXPECT_EQ(find_answer(4999 + nat::kRecoveryOverlapMs), std::pair(1U, false));
    EXPECT_EQ(find_answer(5200 + nat::kRecoveryOverlapMs), std::pair(kNoSubscriber, true));
  }
  EXPECT_NE(list_histories(compute_coverage(read_audit_directory(make_options("a").directory, kAllAddresses)))
                .at(0)
                .find_baseline(),
            nullptr);
}

TEST_F(AuditReservationTest, ALaterAllocationDoesNotHideTheLostOneFromAListing) {
  add_event(nat::NatEventKind::kPortsReserved, 1);
  ++epoch_;
  add_batch();
  log_.back().header.flags = log::BatchHeader::kFollowsRecovery;
  for (int count = 0; count < 3; ++count) add_batch();
  add_event(nat::NatEventKind::kPortsAllocated, 1);
  for (int count = 0; count < 2; ++count) add_batch();
  record_batches("a", 1, 8);
  const auto list_holdings = [&](std::int64_t first_offset_ms) {
    return look_up_port(make_options("a").directory, {.external = get_block_endpoint(0),
                                                      .time = {kStartMs + first_offset_ms, kStartMs + 7000},
                                                      .scope = LookupScope::kPort});
  };
  // The recovery is at 2 s, and the allocation at 6 s.
  for (const std::int64_t first_offset_ms : {1500, 2500}) {
    const LookupResult result = list_holdings(first_offset_ms);
    EXPECT_THAT(result.warnings, testing::Contains(testing::HasSubstr("had reserved the port")));
    EXPECT_EQ(result.holdings.size(), 2U);
  }
  const LookupResult result = list_holdings(4000);
  EXPECT_THAT(result.warnings, testing::IsEmpty());
  EXPECT_EQ(result.holdings.size(), 1U);
}

TEST_F(AuditReservationTest, AFirstMappingInAGapLeavesTheAnswerUncertain) {
  add_event(nat::NatEventKind::kPortsReserved, 1);
  add_event(nat::NatEventKind::kPortsAllocated, 1);
  for (int count = 0; count < 2; ++count) add_batch();
  add_event(nat::NatEventKind::kPortsReleased, 1);
  record_batches("a", 1, 1);
  record_batches("a", 3, 5);
  EXPECT_EQ(find_answer(4500), std::pair(1U, false));
}

}  // namespace
}  // namespace ftnat::audit
