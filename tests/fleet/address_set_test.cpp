#include "base/address_set.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace ftnat::fleet {
namespace {

// The sets of these tests lie in the last 64 addresses, where a range's end exceeds 32 bits.
constexpr std::uint32_t kFirstAddress = 0xFFFF'FFC0;

AddressSet make_set(std::uint64_t address_mask) {
  std::vector<Ipv4Prefix> prefixes;
  for (std::uint32_t bit = 64; bit-- > 0;) {
    if ((address_mask >> bit & 1) != 0) prefixes.push_back({{kFirstAddress + bit}, 32});
  }
  return AddressSet(prefixes);
}

RC_GTEST_PROP(AddressSet, AgreesWithABitMask, (std::uint64_t left, std::uint64_t right)) {
  RC_ASSERT((make_set(left) | make_set(right)) == make_set(left | right));
  RC_ASSERT((make_set(left) & make_set(right)) == make_set(left & right));
  RC_ASSERT(make_set(left) - make_set(right) == make_set(left & ~right));
  RC_ASSERT(make_set(left).contains(make_set(right)) == ((right & ~left) == 0));
  RC_ASSERT(make_set(left).overlaps(make_set(right)) == ((left & right) != 0));
  RC_ASSERT(parse_address_set(to_string(make_set(~left))) == make_set(~left));
}

TEST(AddressSet, FormatsTheFewestPrefixes) {
  const auto normalize_text = [](std::string_view text) {
    return to_string(parse_address_set(text).value());
  };
  EXPECT_EQ(normalize_text(""), "");
  EXPECT_EQ(normalize_text("192.0.2.128/25,192.0.2.0/25,192.0.2.7"), "192.0.2.0/24");
  EXPECT_EQ(normalize_text("192.0.2.1,192.0.2.2/31,192.0.2.4"), "192.0.2.1/32,192.0.2.2/31,192.0.2.4/32");
  EXPECT_EQ(normalize_text("0.0.0.0/1,128.0.0.0/1"), "0.0.0.0/0");
  for (const char* text : {",", "192.0.2.0/24,", "192.0.2.1/24"})
    EXPECT_FALSE(parse_address_set(text)) << text;
}

}  // namespace
}  // namespace ftnat::fleet
