#include <gtest/gtest.h>

#include "base/tagged_parts.h"
#include "nat/policy/policy_change.h"

namespace ftnat::nat {
namespace {

class PolicySections : public testing::Test {
 protected:
  NatState state_{{.max_connections = 100}, 1};
  NatSettings settings_{.inside_prefixes = {{{0x64400100}, 24}}, .external_prefixes = {{{0xC6120000}, 30}}};
  PolicyData data_ = derive_policy(state_, settings_, {})->get_data();
};

TEST_F(PolicySections, AreDecodedAsTheyWereEncoded) {
  settings_.excluded_addresses = {{{0xC6120001}, 32}};
  settings_.max_connections = 100;
  settings_.port_block_size = 32;
  settings_.pairing = Pairing::kPreferred;
  settings_.filtering = Filtering::kAddressDependent;
  settings_.protocol_quotas = {{{1, 2}, {3, 4}, {5, 6}}};
  settings_.pools = {{"other", {{{0xC6120100}, 31}}, {{{0xC6120101}, 32}}, 100, Pairing::kPreferred}};
  set_external_prefixes(settings_, settings_.external_prefixes);
  settings_.classes = {{"business",
                        {{{0x64400100}, 25}},
                        "other",
                        Filtering::kEndpointIndependent,
                        7,
                        8,
                        9,
                        settings_.protocol_quotas,
                        {1, 2, 3, 4, 5, 6, 7}}};
  data_ = derive_policy(state_, settings_, {})->get_data();
  data_.slot_numbering_id = 7;
  const PolicyData decoded = decode_policy(encode_policy(data_)).value();
  EXPECT_EQ(decoded.settings, settings_);
  EXPECT_EQ(decoded.slot_numbering_id, 7U);
  EXPECT_EQ(decoded.subscriber_ranges, (std::vector<PoolRange>{{{0x64400100}, 256}}));
  EXPECT_EQ(decoded.block_ranges, (std::vector<BlockRange>{{4, 32}, {2, 100}}));
  EXPECT_EQ(decoded.class_names, std::vector<std::string>{"business"});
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

TEST_F(PolicySections, InvalidValuesAreRefused) {
  const auto is_accepted = [&](auto edit) {
    PolicyData data = data_;
    edit(data);
    try {
      const auto decoded = decode_policy(encode_policy(data));
      return decoded && Policy(state_.layout, *decoded).get_address_count() != 0;
    } catch (const InputError&) {
      return false;
    }
  };
  EXPECT_TRUE(is_accepted([](PolicyData& data) { data.block_ranges = {{2, 64}, {2, 128}}; }));
  EXPECT_FALSE(is_accepted([](PolicyData& data) { data.block_ranges = {{4, 0}}; }));
  EXPECT_FALSE(is_accepted([](PolicyData& data) { data.block_ranges = {{3, 64}}; }));
  EXPECT_FALSE(is_accepted([](PolicyData& data) { data.subscriber_ranges[0].state = AddressState{3}; }));
  EXPECT_FALSE(
      is_accepted([](PolicyData& data) { data.subscriber_ranges[0].count = kMaxSubscriberCount + 1; }));
  EXPECT_FALSE(is_accepted([](PolicyData& data) { data.subscriber_ranges.push_back({{0xC6120003}, 1}); }));
  EXPECT_FALSE(is_accepted([](PolicyData& data) { data.settings.filtering = Filtering{3}; }));
  EXPECT_FALSE(is_accepted([](PolicyData& data) { data.settings.classes = {{"unnumbered"}}; }));
  EXPECT_FALSE(is_accepted([](PolicyData& data) {
    data.class_names = {"business"};
    data.settings.classes = {{.name = "business", .pool = "missing"}};
  }));
}

TEST_F(PolicySections, SubscribersKeepTheirIndexesWhenTheInsidePrefixesGrow) {
  state_.install_policy(std::make_shared<Policy>(state_.layout, data_));
  settings_.inside_prefixes = parse_address_set("10.0.0.0/30,100.64.0.0/22,100.64.4.0/24")->get_prefixes();
  const auto policy = derive_policy(state_, settings_, {});
  EXPECT_EQ(policy->get_data().subscriber_ranges,
            (std::vector<PoolRange>{
                {{0x64400100}, 256}, {{0x0A000000}, 4}, {{0x64400000}, 256}, {{0x64400200}, 768}}));
  EXPECT_EQ(policy->get_numbering().find_index({0x0A000001}), 257U);
  EXPECT_NO_THROW(check_policy_conflicts(state_, *policy));
  const auto renumbered = policy->copy_with(state_.layout, [](PolicyData& data) {
    std::swap(data.subscriber_ranges[0], data.subscriber_ranges[2]);
  });
  EXPECT_THROW(check_policy_conflicts(state_, *renumbered), InputError);
}

}  // namespace
}  // namespace ftnat::nat
