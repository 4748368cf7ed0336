#include "attach/segment/inbound_monitor.h"

#include <gtest/gtest.h>

namespace ftnat::attach {
namespace {

TEST(InboundMonitor, BlamesTheReceiverForAnMtuLimitWithinSixtyProbes) {
  InboundMonitor monitor;
  for (std::uint64_t sequence = 1; sequence <= 160; ++sequence) {
    if (sequence <= 100 || !port::PathMonitor::is_full_size(sequence))
      monitor.handle_probe(sequence, 0, true);
  }
  EXPECT_TRUE(monitor.is_receiver_at_fault());
}

TEST(InboundMonitor, DoesNotBlameTheReceiverWhileTheSenderLosesFewerProbesToTheGateway) {
  InboundMonitor monitor;
  for (std::uint64_t sequence = 1; sequence < 10'000; ++sequence) {
    if (sequence % 100 != 0) monitor.handle_probe(sequence, 0, sequence % 1000 < 800);
    ASSERT_FALSE(monitor.is_receiver_at_fault());
  }
}

}  // namespace
}  // namespace ftnat::attach
