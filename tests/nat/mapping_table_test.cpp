#include "nat/state/mapping_table.h"

#include <gtest/gtest.h>

namespace ftnat::nat {
namespace {

TEST(MappingTableTest, HostsSubscribersAndPermissionsWithEqualNumbersAreDistinct) {
  using enum packet::Protocol;
  std::vector<MappingKey> keys;
  for (const packet::Protocol protocol : {kTcp, kUdp, kIcmp}) {
    for (const std::uint32_t index : {0U, 1U, kMaxSubscriberCount - 1}) {
      keys.push_back(MappingKey::for_mapping(index, protocol, {{0x64400000}, 0}));
      keys.push_back(MappingKey::for_mapping(0, protocol, {{kFirstHostId + index}, 0}));
      keys.push_back(MappingKey::for_permission(index % kMaxExternalAddressCount, protocol, 0, {}));
    }
  }
  MappingTable table(keys.size());
  const auto get_value = [](std::uint16_t index) { return Endpoint{{kFirstHostId + index}, index}; };
  for (std::size_t index = 0; index < keys.size(); ++index)
    EXPECT_TRUE(table.add_reference(keys[index], get_value(index)));
  for (std::size_t index = 0; index < keys.size(); ++index) {
    EXPECT_EQ(table.find(keys[index]), get_value(index));
    EXPECT_EQ(table.count_references(keys[index]), 1U);
  }
}

TEST(MappingTableTest, APermissionDoesNotInheritTheHostOfAnEarlierOne) {
  MappingTable table(1);
  const MappingKey key = MappingKey::for_permission(0, packet::Protocol::kUdp, 5000, {0xC6130001});
  table.add_reference(key, {{kFirstHostId + 7}, 80});
  EXPECT_TRUE(table.remove_reference(key));
  table.add_reference(key, {{}, 81});
  EXPECT_EQ(table.find(key), (Endpoint{{}, 81}));
  EXPECT_EQ(table.find(MappingKey::for_permission(0, packet::Protocol::kUdp, 5000, {0xC6130002})),
            std::nullopt);
}

}  // namespace
}  // namespace ftnat::nat
