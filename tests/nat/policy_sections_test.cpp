#include <gtest/gtest.h>

#include "base/tagged_parts.h"
#include "nat/policy/policy_change.h"

namespace ftnat::nat {
namespace {

class PolicySections : public testing::Test {
 protected:
  static NatLayout make_layout(std::initializer_list<const char*> prefixes) {
    NatLayout layout{.max_connections = 100};
    for (const char* prefix : prefixes) layout.inside_prefixes.push_back(parse_prefix(prefix).value());
    return layout;
  }

  NatState state_{make_layout({"100.64.1.0/24"}), 1};
  PolicyData data_ = derive_policy(state_, {.external_prefixes = {{{0xC6120000}, 30}}}, {})->get_data();
};

TEST_F(PolicySections, AreDecodedAsTheyWereEncoded) {
  data_.slot_numbering_id = 7;
  const PolicyData decoded = decode_policy(encode_policy(data_)).value();
  EXPECT_EQ(decoded.settings.max_connections, 100U);
  EXPECT_EQ(decoded.slot_numbering_id, 7U);
  EXPECT_EQ(decoded.subscriber_ranges, (std::vector<PoolRange>{{{0x64400100}, 256}}));
  EXPECT_EQ(decoded.block_ranges, (std::vector<BlockRange>{{4, 0, 64}}));
}

TEST_F(PolicySections, AnUnknownRepeatedOrTruncatedOneIsRefused) {
  const auto is_decoded = [&](std::uint8_t tag, std::size_t size_bytes, std::size_t missing_bytes = 0) {
    std::vector<std::uint8_t> bytes = encode_policy({.settings = {.max_connections = 1}});
    append_tagged_part(bytes, tag, std::vector<std::uint8_t>(size_bytes, 1));
    bytes.resize(bytes.size() - missing_bytes);
    std::ranges::copy(get_object_bytes(static_cast<std::uint32_t>(bytes.size())), bytes.begin());
    return decode_policy(bytes).has_value();
  };
  EXPECT_TRUE(is_decoded(3, 4));
  EXPECT_FALSE(is_decoded(200, 4));
  EXPECT_FALSE(is_decoded(2, 4));
  EXPECT_FALSE(is_decoded(3, 3));
  EXPECT_FALSE(is_decoded(3, 5));
  for (std::size_t count = 1; count < 8; ++count) EXPECT_FALSE(is_decoded(3, 4, count));
}

TEST_F(PolicySections, TheValuesOfLaterLevelsAreRefused) {
  const auto is_decoded = [&](auto edit) {
    PolicyData data = data_;
    edit(data);
    return decode_policy(encode_policy(data)).has_value();
  };
  EXPECT_FALSE(is_decoded([](PolicyData& data) { data.block_ranges[0].pool = 1; }));
  EXPECT_FALSE(is_decoded([](PolicyData& data) { data.block_ranges[0].first_block = 1; }));
  EXPECT_FALSE(is_decoded([](PolicyData& data) {
    data.block_ranges = {{2, 0, 64}, {2, 0, 128, 2016, 2016}};
  }));
  EXPECT_FALSE(
      is_decoded([](PolicyData& data) { data.subscriber_ranges[0].state = AddressState::kDraining; }));
}

TEST_F(PolicySections, SubscribersKeepTheirIndexesWhenTheInsidePrefixesGrow) {
  NatState state(make_layout({"10.0.0.0/30", "100.64.0.0/22", "100.64.4.0/24"}), 1);
  const auto previous = std::make_shared<Policy>(state.layout, data_);
  state.install_policy(previous);
  EXPECT_FALSE(has_logged_layout(state, *previous));
  EXPECT_FALSE(previous->is_inside({0x0A000000}));
  const auto policy = derive_policy(state, data_.settings, {});
  EXPECT_TRUE(has_logged_layout(state, *policy));
  EXPECT_EQ(policy->get_subscriber_ranges(),
            (std::vector<PoolRange>{
                {{0x64400100}, 256}, {{0x0A000000}, 4}, {{0x64400000}, 256}, {{0x64400200}, 768}}));
  EXPECT_EQ(policy->get_numbering().find_index({0x0A000001}), 257U);
  EXPECT_NO_THROW(check_policy_conflicts(state, *policy));
  const auto renumbered = policy->copy_with(state.layout, [](PolicyData& data) {
    std::swap(data.subscriber_ranges[0], data.subscriber_ranges[2]);
  });
  EXPECT_THROW(check_policy_conflicts(state, *renumbered), InputError);
}

TEST_F(PolicySections, ALayoutNeedsEverySubscriberAndTheBlockSize) {
  EXPECT_TRUE(fits_layout(data_, make_layout({"100.64.1.0/25", "100.64.1.128/25"})));
  EXPECT_FALSE(fits_layout(data_, make_layout({"100.64.0.0/24", "100.64.1.0/25"})));
  NatLayout layout = state_.layout;
  layout.port_block_size = 32;
  EXPECT_THROW(Policy(layout, data_), InputError);
}

}  // namespace
}  // namespace ftnat::nat
