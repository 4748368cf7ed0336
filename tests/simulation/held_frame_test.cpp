// Faults that the schedules rarely time well enough to expose a mutant of the holder's rules. Each runs with
// and without its mutant.
#include "tests/mutants/mutant_switch.h"
#include "tests/simulation/member_fixture.h"

namespace ftnat::simulation {
namespace {

class HeldFrameTest : public MemberTest, public testing::WithParamInterface<bool> {
 protected:
  void check_fault(std::string_view mutant_name, const std::string& expected_violation,
                   const std::function<void()>& inject_fault) {
    const bool is_mutated = GetParam();
    const mutants::ScopedMutant mutant(is_mutated ? mutant_name : "none");
    start_group({.packet_interval_ns = 200 * kMicrosecondNs, .log_bytes = 4 << 20, .stray_percent = 100});
    const auto run_fault = [&] {
      inject_fault();
      world_.links = {};
      run_rounds(12);
      check_traffic_counts(world_, world_.settings.limits.read_lease_ns);
    };
    if (!is_mutated) return run_fault();
    EXPECT_THAT(run_fault, testing::ThrowsMessage<Violation>(testing::HasSubstr(expected_violation)));
  }
};

TEST_P(HeldFrameTest, AFrameExpiresBetweenItsReleaseAndItsTransmit) {
  check_fault("count_hold_limit_from_release", "leaves after the hold limit", [this] {
    const ForwardingLimits& limits = world_.settings.limits;
    world_.links[0][1].is_stream_stalled = true;
    world_.scheduler.run_for(limits.hold_limit_ns - limits.read_lease_ns / 8);
    get_process(1).get_port().token_delay_ns = limits.read_lease_ns / 4;
  });
}

TEST_P(HeldFrameTest, RequestsThatAResetHasLostAreRepeated) {
  check_fault("forget_requests_at_link_reset", "P2: the log counts", [this] {
    world_.links[1][0].is_stream_stalled = true;
    run_rounds(4);
    get_process(1).get_network().reset_connection(0);
    get_process(0).get_network().reset_connection(1);  // Or the healed link would deliver the requests.
  });
}

INSTANTIATE_TEST_SUITE_P(WithMutant, HeldFrameTest, testing::Bool());

}  // namespace
}  // namespace ftnat::simulation
