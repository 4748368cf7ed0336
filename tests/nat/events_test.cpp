#include "nat/events.h"

#include <gtest/gtest.h>

namespace ftnat::nat {
namespace {

TEST(PackedEvent, KeepsEveryPrefixLengthBesideTheOtherFields) {
  for (std::uint8_t length = 32; length <= 64; ++length) {
    for (const WallTimeMs time_ms : {WallTimeMs{-5}, WallTimeMs{1'800'000'000'123}}) {
      NatEvent event{
          time_ms, {}, {0xCB007101}, 1024, 1087, NatEventKind::kReservationEnded, packet::Protocol::kUdp};
      const Ipv6Prefix prefix{mask_address({0xFD12'3456'789A'BCDF, 0}, length), length};
      event.set_subscriber(prefix);
      const NatEvent copy = unpack_event(pack_event(event));
      EXPECT_EQ(copy.get_subscriber().get_prefix(), prefix);
      EXPECT_EQ(std::tie(copy.wall_time_ms, copy.kind, copy.protocol, copy.external_address, copy.last_port),
                std::tie(time_ms, event.kind, event.protocol, event.external_address, event.last_port));
    }
  }
}

}  // namespace
}  // namespace ftnat::nat
