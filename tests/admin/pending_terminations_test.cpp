#include "admin/pending_terminations.h"

#include <gtest/gtest.h>

#include "admin/admin_queries.h"

namespace ftnat::admin {
namespace {

constexpr Ipv6Address kAnnouncedHost{0x2001'0DB8'0100'0001, 0x0A0B'0C0D'0E0F'1011};
constexpr packet::FlowKey kAnnouncedIpv4Key{{0x64400001}, {0xC6130001}, 1000, 80, packet::Protocol::kUdp};
constexpr packet::FlowKey kAnnouncedIpv6Key{
    nat::get_host_id(5), {0xC6130001}, 1000, 80, packet::Protocol::kUdp};

std::string get_key_bytes(const packet::FlowKey& key) {
  const auto bytes = std::bit_cast<std::array<char, sizeof key>>(key);
  return {bytes.data(), bytes.size()};
}

nlohmann::json make_termination_request() {
  PendingTerminations terminations;
  for (const packet::FlowKey& key : {kAnnouncedIpv4Key, kAnnouncedIpv6Key}) {
    ListedConnection connection{{}, kAnnouncedHost};
    connection.protocol = key.protocol;
    connection.set_local_endpoint(Side::kInside, {key.local_address, key.local_port});
    if (nat::is_host_id(key.local_address)) connection.flags |= nat::Connection::kExtended;
    terminations.add_announcement(get_key_bytes(key) + format_connection(connection, 0) + '\n');
  }
  return terminations.make_request();
}

TEST(PendingTerminationsTest, ARepeatedTerminationNamesAnIpv6HostByItsAddress) {
  const auto keys = PendingTerminations::parse_request(make_termination_request());
  ASSERT_EQ(keys.size(), 2);
  EXPECT_EQ(keys[0].flow, kAnnouncedIpv4Key);
  EXPECT_EQ(keys[1].flow, kAnnouncedIpv6Key);
  EXPECT_EQ(keys[1].host, kAnnouncedHost);
}

// Release 0.5.0 reads the text as an array of keys, and skips those without a subscriber.
TEST(PendingTerminationsTest, TheAddressOfAHostIsNoKeyOfAnySubscriber) {
  const std::string text = make_termination_request().at("text");
  std::vector<packet::FlowKey> keys(text.size() / sizeof(packet::FlowKey));
  ASSERT_EQ(text.copy(reinterpret_cast<char*>(keys.data()), keys.size() * sizeof(packet::FlowKey)),
            text.size());
  std::erase_if(
      keys, [](const packet::FlowKey& key) { return key.local_address == nat::get_host_id(nat::kNoSlot); });
  EXPECT_EQ(keys, (std::vector{kAnnouncedIpv4Key, kAnnouncedIpv6Key}));
}

TEST(PendingTerminationsTest, AHostIdWithoutAnAddressIsRefused) {
  const std::string ipv4_key = get_key_bytes(kAnnouncedIpv4Key);
  const std::string ipv6_key = get_key_bytes(kAnnouncedIpv6Key);
  EXPECT_EQ(PendingTerminations::parse_request({{"text", ipv4_key + ipv4_key}}).size(), 2);
  EXPECT_THROW(PendingTerminations::parse_request({{"text", ipv6_key}}), std::runtime_error);
  EXPECT_THROW(PendingTerminations::parse_request({{"text", ipv6_key + ipv4_key + ipv4_key}}),
               std::runtime_error);
}

}  // namespace
}  // namespace ftnat::admin
