#include "nat/policy/class_map.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace ftnat::nat {
namespace {

// Only the first and the last bits vary, so that prefixes nest, touch, and reach both ends of the address
// space.
TEST(ClassMap, EachFamilyGivesAnAddressTheClassOfItsLongestPrefix) {
  constexpr std::array<std::uint8_t, 6> kLengths{0, 1, 2, 30, 31, 32};
  const auto get_address = [](std::uint32_t index) {
    return (index >> 3 << 30) | ((index & 4) != 0 ? 0x3FFFFFFCU : 0) | (index & 3);
  };
  const auto extend_address = [](std::uint32_t address) {
    return Ipv6Address{
        std::uint64_t{address >> 2} << 34 | ((address & 4) != 0 ? 0x3FFFFFFFCU : 0) | (address & 3), 0};
  };
  std::mt19937 random(1);
  for (int round = 0; round < 500; ++round) {
    NatSettings settings;
    std::vector<std::string> names;
    std::map<Ipv4Prefix, std::uint32_t> class_numbers;
    for (int attempt = 0; attempt < round % 12; ++attempt) {
      const std::uint8_t length = kLengths[random() % kLengths.size()];
      const auto address =
          static_cast<std::uint32_t>(get_address(random() % 32) & ~(UINT64_C(0xFFFFFFFF) >> length));
      if (!class_numbers.emplace(Ipv4Prefix{{address}, length}, names.size() + 1).second) continue;
      settings.classes.push_back(
          {.name = names.emplace_back(std::to_string(attempt)),
           .subscribers = {{{address}, length}},
           .ipv6_subscribers = {
               {extend_address(address), static_cast<std::uint8_t>(length < 30 ? length : length + 32)}}});
    }
    const std::vector<ClassInterval> intervals = list_class_intervals(settings);
    const ClassMap classes(settings, names, {});
    for (std::uint32_t index = 0; index < 32; ++index) {
      const std::uint32_t address = get_address(index);
      std::uint32_t expected = 0;
      for (const auto& [prefix, class_number] : class_numbers)  // A prefix precedes those that it contains.
        expected = prefix.contains({address}) ? class_number : expected;
      ASSERT_EQ(find_class_number(intervals, address), expected) << round;
      ASSERT_EQ(classes.find_ipv6_class(extend_address(address)).index, expected) << round;
    }
  }
}

}  // namespace
}  // namespace ftnat::nat
