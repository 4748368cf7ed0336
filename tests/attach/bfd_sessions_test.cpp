#include "attach/routed/bfd_sessions.h"

#include <gtest/gtest.h>
#include <netinet/ip.h>
#include <netinet/udp.h>

namespace ftnat::attach {
namespace {

class BfdSessionsTest : public testing::Test {
 protected:
  static constexpr Ipv4Address kNode{0xC6336401};
  static constexpr Ipv4Address kRouter{0xC6336402};
  static constexpr port::MacAddress kRouterMac{2, 0, 0, 0, 0, 2};
  static constexpr std::uint8_t kDown = 0x40;
  static constexpr std::uint8_t kUp = 0xC0;
  static constexpr std::uint8_t kDemand = 0x02;

  struct Fields {
    std::uint32_t transmit_ms = 100;
    std::uint32_t receive_ms = 100;
    std::uint8_t multiplier = 3;
    std::uint8_t state_and_flags = kUp;
    std::uint16_t source_port = 49152;
    std::uint8_t ttl = 255;
    std::uint32_t discriminator = 7;  // Of both ends.
    std::size_t packet_bytes = 52;
    std::uint16_t identification = 0;
  };

  void record_packet(bool is_outgoing, const Fields& fields) {
    struct {
      iphdr ip;
      udphdr udp;
      std::array<std::uint8_t, 4> header;
      std::array<std::uint32_t, 5> words;
    } packet{{.ihl = 5,
              .id = htons(fields.identification),
              .ttl = fields.ttl,
              .protocol = IPPROTO_UDP,
              .saddr = htonl((is_outgoing ? kNode : kRouter).value),
              .daddr = htonl((is_outgoing ? kRouter : kNode).value)},
             {},
             {0x20, fields.state_and_flags, fields.multiplier, 24},
             {fields.discriminator, fields.discriminator, htonl(1000 * fields.transmit_ms),
              htonl(1000 * fields.receive_ms)}};
    packet.udp.source = htons(fields.source_port);
    packet.udp.dest = htons(3784);
    sessions_.record_packet(get_object_bytes(packet).first(fields.packet_bytes), is_outgoing,
                            is_outgoing ? port::MacAddress{} : kRouterMac, 0);
  }
  bool is_slow(const Fields& node, const Fields& router) {
    record_packet(true, node);
    record_packet(false, router);
    record_packet(true, node);
    return sessions_.find_slow_router() == kRouter;
  }

  BfdSessions sessions_;
};

TEST_F(BfdSessionsTest, TwoMarkedPacketsInARowShowTheRoutersFence) {
  EXPECT_EQ(sessions_.find_router_without_bfd_fence(), std::nullopt);
  record_packet(true, {.identification = kBfdFenceIdentification});
  for (const auto& [is_marked, has_fence] :
       {std::pair(false, false), {true, false}, {true, true}, {true, true}, {false, false}, {true, false}}) {
    record_packet(false, {.identification = is_marked ? kBfdFenceIdentification : std::uint16_t{1}});
    EXPECT_EQ(sessions_.find_router_without_bfd_fence() != kRouter, has_fence);
  }
}

TEST_F(BfdSessionsTest, EachEndMustDetectAFailureWithin300Ms) {
  EXPECT_FALSE(is_slow({}, {}));
  EXPECT_FALSE(is_slow({50, 150, 5}, {10, 60, 2}));
  for (const Fields& fields : {Fields{.transmit_ms = 101}, Fields{.receive_ms = 101}, Fields{.multiplier = 4},
                               Fields{.receive_ms = 0}, Fields{.state_and_flags = kUp | kDemand}}) {
    EXPECT_TRUE(is_slow(fields, {}));
    EXPECT_TRUE(is_slow({}, fields));
    EXPECT_FALSE(is_slow({}, {}));
  }
}

TEST_F(BfdSessionsTest, OnlyASessionThatIsUpIsJudged) {
  EXPECT_FALSE(is_slow({.transmit_ms = 1000, .state_and_flags = kDown}, {.transmit_ms = 1000}));
  EXPECT_FALSE(sessions_.is_session_up(kRouter));
  record_packet(true, {});
  EXPECT_TRUE(sessions_.is_session_up(kRouter));
  EXPECT_FALSE(sessions_.is_session_up(kNode));
}

TEST_F(BfdSessionsTest, ARouterIsActiveUntilItFallsSilentOrEndsItsSession) {
  record_packet(true, {});
  EXPECT_EQ(sessions_.list_active_routers(0), RouterMacs());
  record_packet(false, {});
  EXPECT_EQ(sessions_.list_active_routers(300 * kMillisecondNs), (RouterMacs{{kRouter, kRouterMac}}));
  EXPECT_EQ(sessions_.list_active_routers(301 * kMillisecondNs), RouterMacs());
  record_packet(false, {.state_and_flags = kDown});
  EXPECT_EQ(sessions_.list_active_routers(0), RouterMacs());
}

TEST_F(BfdSessionsTest, APacketThatTheDaemonWouldDiscardChangesNothing) {
  ASSERT_TRUE(is_slow({}, {.transmit_ms = 300}));
  for (const Fields& fields : {Fields{.multiplier = 0}, Fields{.ttl = 254}, Fields{.discriminator = 8},
                               Fields{.packet_bytes = 51}, Fields{.packet_bytes = 19}})
    EXPECT_TRUE(is_slow({}, fields));
}

TEST_F(BfdSessionsTest, ASessionIsKeptBetweenItsPacketsAndForgottenAfterItsLast) {
  ASSERT_TRUE(is_slow({}, {.receive_ms = 5000}));
  sessions_.expire_sessions(5 * kSecondNs);
  EXPECT_EQ(sessions_.find_slow_router(), kRouter);
  sessions_.expire_sessions(11 * kSecondNs);
  EXPECT_EQ(sessions_.find_slow_router(), std::nullopt);

  ASSERT_TRUE(is_slow({}, {.state_and_flags = kUp | kDemand}));
  sessions_.expire_sessions(3600 * kSecondNs);
  EXPECT_EQ(sessions_.find_slow_router(), kRouter);
}

TEST_F(BfdSessionsTest, ASourcePortBelow49152IsReportedWhileItsSessionIsDown) {
  record_packet(true, {.state_and_flags = kDown});
  EXPECT_FALSE(sessions_.has_invalid_source_port());
  record_packet(true, {.state_and_flags = kDown, .source_port = 49151});
  EXPECT_TRUE(sessions_.has_invalid_source_port());
  record_packet(true, {.source_port = 49151});
  EXPECT_FALSE(sessions_.has_invalid_source_port());
}

}  // namespace
}  // namespace ftnat::attach
