// Lookups of every holding of a port, an address or a subscriber in a period.
#include "tests/audit/audit_fixture.h"

namespace ftnat {
namespace {

using audit::LookupScope;

class AuditListing : public AuditTest {
 protected:
  using BlockHolders = std::set<std::pair<Endpoint, std::uint32_t>>;

  // Expects that every certain listing has exactly the holders in `batches`. Returns the count of certain
  // ones.
  int check_listings(const std::vector<Batch>& batches) {
    int certain_count = 0;
    for (int sample = 0; sample < kListingCount; ++sample) {
      const std::size_t first = 1 + random_() % (batches.size() - 2);
      const std::size_t last = std::min<std::size_t>(first + random_() % 60, batches.size() - 2);
      const audit::LookupQuery query{
          .external = get_block_endpoint(random_() % kBlockCount),
          .time = {batches[first].header.wall_time_ms + 1, batches[last].header.wall_time_ms + 500},
          .scope =
              std::array{LookupScope::kPort, LookupScope::kAddress, LookupScope::kSubscriber}[sample % 3],
          .subscriber = Ipv4Address{static_cast<std::uint32_t>(1 + random_() % 5)}};
      const audit::LookupResult result = audit::look_up_port(make_options("a").directory, query);
      if (!result.warnings.empty()) continue;
      ++certain_count;
      BlockHolders holders;
      for (const audit::Holding& holding : result.holdings) {
        const nat::NatEvent& event = holding.allocation;
        holders.insert({{event.external_address, event.first_port}, event.inside_address.value});
      }
      EXPECT_EQ(holders, find_expected_holders(std::span(batches).subspan(first, last + 1 - first), query))
          << "sample " << sample;
    }
    return certain_count;
  }

  static BlockHolders find_expected_holders(std::span<const Batch> batches, const audit::LookupQuery& query) {
    BlockHolders holders;
    for (const Batch& batch : batches) {
      for (std::uint32_t block = 0; block < kBlockCount; ++block) {
        const Endpoint endpoint = get_block_endpoint(block);
        const std::uint32_t holder = batch.holders[block];
        const bool is_match =
            query.scope == LookupScope::kSubscriber ? holder == query.subscriber.get_address().value
            : query.scope == LookupScope::kAddress  ? endpoint.address == query.external.address
                                                    : endpoint == query.external;
        if (is_match && holder != kNoSubscriber) holders.insert({endpoint, holder});
      }
    }
    return holders;
  }

  static constexpr int kListingCount = 300;
};

TEST_F(AuditListing, IsCertainAndCompleteWithAWholeTrail) {
  add_random_batches(300);
  record_batches("a", 1, 200);
  record_batches("a", 150, 300);
  EXPECT_EQ(check_listings(log_), kListingCount);
}

TEST_F(AuditListing, IsNeverCertainAndWrongWithAGapOrAfterRetention) {
  add_random_batches(300);
  record_batches("a", 1, 80);
  record_batches("a", 81, 200);
  record_batches("a", 240, 300);
  const int certain_count = check_listings(log_);
  apply_retention("a", 150'000);
  EXPECT_THAT(check_listings(log_), testing::AllOf(testing::Gt(30), testing::Lt(certain_count - 30)));
}

TEST_F(AuditListing, ASubscriberWhoseOnlyRecordIsInAGapIsUncertain) {
  for (int index = 1; index <= 9; ++index) add_batch({{index, index}});
  record_batches("a", 1, 3);
  record_batches("a", 6, 9);
  const WallTimeMs time_ms = log_[8].header.wall_time_ms;
  const audit::LookupQuery query{
      .time = {time_ms, time_ms}, .scope = LookupScope::kSubscriber, .subscriber = Ipv4Address{4}};
  EXPECT_THAT(audit::look_up_port(make_options("a").directory, query).warnings,
              testing::ElementsAre(testing::HasSubstr("has a gap")));
}

TEST_F(AuditListing, APeriodAcrossABootstrapIsUncertainAndHasTheHoldersOfBothGroups) {
  for (const std::uint32_t subscriber : {1, 2}) {
    if (subscriber == 2) bootstrap_group();
    add_batch({{0, subscriber}});
    add_batch();
    record_batches("a", 1, 2);
  }
  const audit::LookupResult result = audit::look_up_port(
      make_options("a").directory, {.external = get_block_endpoint(0),
                                    .time = {kStartMs + 1500, log_[1].header.wall_time_ms + 500},
                                    .scope = LookupScope::kPort});
  EXPECT_FALSE(result.warnings.empty());
  ASSERT_EQ(result.holdings.size(), 2U);
  EXPECT_EQ(get_holder(result), 1U);
}

}  // namespace
}  // namespace ftnat
