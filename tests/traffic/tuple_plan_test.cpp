#include "bench/traffic/tuple_plan.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace ftnat::bench {
namespace {

constexpr std::uint32_t kSubscriber = 0x64400007;
constexpr std::uint32_t kServer = 0xC6130000;

// One server and one reused source port leave the fewest tuples. Port 53 is DNS, and port 0 an echo.
TEST(TuplePlanTest, NoTupleRepeatsWhenPortsWrap) {
  for (const std::uint16_t server_port : {kUsualServerPort, std::uint16_t{53}, std::uint16_t{0}}) {
    std::mt19937 random(server_port);
    std::set<std::tuple<std::uint16_t, std::uint32_t, std::uint16_t>> tuples;
    const std::uint16_t live_port = plan_fresh_tuple({kSubscriber}, 0).source_port;
    for (const std::uint64_t first_serial :
         {std::uint64_t{0}, std::uint64_t{1} << 32, 86'400 * 5'000'000UL}) {
      for (std::uint64_t serial = first_serial; serial < first_serial + 140'000; ++serial) {
        const Tuple tuple = random() % 2 == 0
                                ? plan_fresh_tuple({kSubscriber, kServer, 0, server_port}, serial)
                                : plan_reusing_tuple({kSubscriber, kServer, live_port}, serial);
        ASSERT_TRUE(
            tuples.emplace(tuple.source_port, tuple.destination_address, tuple.destination_port).second)
            << "serial " << serial;
        ASSERT_GE(tuple.source_port, 1024);
        ASSERT_TRUE(tuple.destination_address == kServer ||
                    tuple.destination_address >> 23 == kFirstSpareServer >> 23);
      }
    }
  }
}

}  // namespace
}  // namespace ftnat::bench
