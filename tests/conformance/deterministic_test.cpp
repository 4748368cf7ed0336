// Deterministic pools (RFC 7422).
#include <gmock/gmock.h>

#include <bit>
#include <set>

#include "base/errors.h"
#include "nat/policy/port_forwards.h"
#include "nat/pool/idle_reserver.h"
#include "nat/pool/recovery_quarantine.h"
#include "tests/conformance/fixture.h"

namespace ftnat::test {
namespace {

using testing::HasSubstr, testing::ThrowsMessage;

constexpr Ipv4Address kFirstAssigned{0xC6336400};  // 198.51.100.0
constexpr Ipv4Address kSecondAssigned{kFirstAssigned.value + 1};

Endpoint make_inside(std::uint32_t subscriber, std::uint16_t port = 1) {
  return {{0x64400000 + subscriber}, port};
}

// Subscribers 0 to 3 and 8, on two addresses: three on the first, and two on the second.
class Deterministic : public Stateful {
 protected:
  void add_pool(std::uint32_t ports_per_subscriber, Ipv4Prefix addresses = {kFirstAssigned, 31}) {
    settings.pools = {{.name = "fixed",
                       .prefixes = {addresses},
                       .port_block_size = ports_per_subscriber,
                       .allocation = nat::Allocation::kDeterministic}};
    set_external_prefixes(settings, {{kFirstExternal, 32}});
    nat::SubscriberClass keys = make_class(settings);
    keys.name = keys.pool = "fixed";
    keys.subscribers = {make_prefix("100.64.0.8/32"), make_prefix("100.64.0.0/30")};
    settings.classes = {keys};
  }
  void remove_pool() {
    settings.pools.clear();
    settings.classes.clear();
    set_external_prefixes(settings, {{kFirstExternal, 32}});
  }
  Endpoint open_mapping(Endpoint inside) { return deliver(make_udp(inside, kServer)).source; }
  void pass_time(double seconds) {
    advance_seconds(seconds);
    get_nat().advance_time(get_time());
  }
  void reserve_idle_ports() {
    nat::IdleReserver reserver(get_nat().get_executor(), 0, 1);
    for (int step = 0; step < 100; ++step) {
      advance_seconds(0.001);
      reserver.run_step(get_time());
      get_nat().seal_batch();
    }
  }
  // Those of the deterministic pool's addresses, such as "+100.64.0.0 198.51.100.0:1024-1035/4".
  std::vector<std::string> list_events() {
    std::vector<std::string> texts;
    for (const nat::NatEvent& event : get_events()) {
      if (event.external_address == kFirstExternal || !nat::is_port_event(event.kind)) continue;
      texts.push_back(fmt::format("{}{} {}:{}-{}/{}",
                                  event.kind == nat::NatEventKind::kPortsAllocated  ? "+"
                                  : event.kind == nat::NatEventKind::kPortsReleased ? "-"
                                                                                    : "spare ",
                                  to_string(event.inside_address), to_string(event.external_address),
                                  event.first_port, event.last_port, event.assigned_block_size));
    }
    return texts;
  }
};
FTNAT_INSTANTIATE_STATEFUL(Deterministic);

TEST_P(Deterministic, EachSubscriberUsesItsBlockAndCausesNoEvent) {
  settings.max_ports_per_subscriber = 4;
  add_pool(4);
  start_nat();
  for (const bool has_reservations : {false, true}) {
    if (has_reservations) reserve_idle_ports();
    for (const auto& [subscriber, first] : {std::pair(0, Endpoint{kFirstAssigned, 1024}),
                                            {2, {kFirstAssigned, 1032}},
                                            {3, {kSecondAssigned, 1024}},
                                            {8, {kSecondAssigned, 1028}}}) {
      std::set<Endpoint> externals;
      for (std::uint16_t port = 1; port <= 4; ++port)
        externals.insert(open_mapping(make_inside(subscriber, port)));
      EXPECT_EQ(*externals.begin(), first);
      EXPECT_EQ(*externals.rbegin(), (Endpoint{first.address, static_cast<std::uint16_t>(first.port + 3)}));
      EXPECT_EQ(send(make_udp(make_inside(subscriber, 5), kServer)), "port_quota+icmp");
    }
    EXPECT_EQ(open_mapping(make_inside(4)).address, kFirstExternal);
    for (const double duration_s : {340, 140}) pass_time(duration_s);
  }
  EXPECT_THAT(list_events(), testing::ElementsAre("+100.64.0.0 198.51.100.0:1024-1035/4",
                                                  "+100.64.0.3 198.51.100.1:1024-1027/4",
                                                  "+100.64.0.8 198.51.100.1:1028-1031/4"));
}

TEST_P(Deterministic, OverflowIsLoggedAndUsedOnlyWhileTheOwnBlockIsFull) {
  add_pool(2);
  for (const std::uint16_t port : {1, 2}) EXPECT_LT(open_mapping(make_inside(0, port)).port, 1026);
  const Endpoint overflow = open_mapping(make_inside(0, 3));
  EXPECT_EQ(overflow.address, kFirstAssigned);
  EXPECT_GE(overflow.port, 1030);
  const std::uint16_t first_port = overflow.port & ~1;
  EXPECT_THAT(list_events(),
              testing::Contains(fmt::format("+100.64.0.0 198.51.100.0:{}-{}/0", first_port, first_port + 1)));
  // Only the overflow's connection stays, and the own block is returned.
  for (int round = 0; round < 3; ++round) {
    pass_time(200);
    open_mapping(make_inside(0, 3));
  }
  int own_count = 0;  // Two sets of reserved ports come first.
  for (const std::uint16_t port : {4, 5, 6, 7, 8, 9})
    own_count += open_mapping(make_inside(0, port)).port < 1026 ? 1 : 0;
  EXPECT_EQ(own_count, 2);
}

TEST_P(Deterministic, NoSubscriberGetsAnothersBlockWhenItsAddressIsExcluded) {
  add_pool(nat::kDynamicPortCount / 3);  // The only overflow block is the last of the second address.
  settings.excluded_addresses = {{kFirstAssigned, 32}};
  start_nat();
  const Endpoint overflow = open_mapping(make_inside(0));
  EXPECT_EQ(overflow.address, kSecondAssigned);
  EXPECT_GE(overflow.port, 44'032);
  EXPECT_EQ(send(make_udp(make_inside(1), kServer)), "pool_exhausted+icmp");
  settings.excluded_addresses.clear();
  reload_settings();
  EXPECT_EQ(open_mapping(make_inside(1)).address, kFirstAssigned);
  EXPECT_EQ(open_mapping(make_inside(0, 2)).address, kSecondAssigned);  // While it has a mapping there.
  pass_time(340);
  EXPECT_EQ(open_mapping(make_inside(0, 2)).address, kFirstAssigned);
}

TEST_P(Deterministic, ARecoveryQuarantinesAtMostAQuarterOfAnIdleBlock) {
  settings.max_ports_per_subscriber = 64;
  add_pool(32);
  start_nat();
  reserve_idle_ports();
  get_nat().start_recovery_quarantine();
  std::set<std::uint16_t> ports;
  for (std::uint16_t port = 1; port <= 25; ++port) ports.insert(open_mapping(make_inside(0, port)).port);
  EXPECT_EQ(std::ranges::count_if(ports, [](std::uint16_t port) { return port < 1056; }), 24);
}

// A further block precedes the lower half of the assigned one, so the mappings do not show the quarter.
TEST_P(Deterministic, ARecoveryWithUnknownPortsQuarantinesAtMostAQuarterOfAnIdleBlock) {
  settings.max_ports_per_subscriber = 64;
  add_pool(32);
  start_nat();
  reserve_idle_ports();
  get_nat().start_recovery_quarantine(/*has_unknown_ports=*/true);
  const nat::NatState& state = get_state();
  const std::uint32_t group =
      state.pool.get_first_group(state.get_policy().find_block({kFirstAssigned, 1024}));
  EXPECT_EQ(std::popcount(nat::get_quarantined_ports(state, group, get_time())), 8);
  std::set<std::uint16_t> ports;
  for (std::uint16_t port = 1; port <= 64; ++port) ports.insert(open_mapping(make_inside(0, port)).port);
  EXPECT_EQ(ports.size(), 64U);
  EXPECT_EQ(std::ranges::count_if(ports, [](std::uint16_t port) { return port >= 1040 && port < 1056; }), 16);
}

TEST_P(Deterministic, AnAssignmentNeverChangesAndRetiresOnceItHasDrained) {
  const auto expect_refusal = [&](const std::string& text) {
    EXPECT_THAT([&] { reload_settings(); }, ThrowsMessage<InputError>(HasSubstr(text)));
  };
  remove_pool();
  start_nat();
  add_pool(100, {kFirstExternal, 32});
  set_external_prefixes(settings, {});
  expect_refusal("203.0.113.0/32 is in use");
  add_pool(100);
  reload_settings();
  const Endpoint external = open_mapping(make_inside(1));
  settings.classes.push_back({.name = "moved", .subscribers = {{make_inside(2).address, 32}}});
  reload_settings();
  EXPECT_EQ(open_mapping(make_inside(2)).address, kFirstExternal);
  add_pool(200);
  expect_refusal("cannot change");
  add_pool(100);
  settings.classes[0].subscribers.pop_back();
  expect_refusal("cannot change");
  add_pool(100);
  settings.pools[0].allocation = nat::Allocation::kDynamic;
  expect_refusal("cannot change");

  remove_pool();
  reload_settings();
  EXPECT_EQ(deliver(make_udp(kServer, external)).destination, make_inside(1));
  reload_settings();  // Retires the idle address.
  add_pool(200, {kSecondAssigned, 32});
  expect_refusal("cannot change");
  EXPECT_EQ(list_events().size(), 3);
  for (const double duration_s : {340, 140}) pass_time(duration_s);
  remove_pool();
  reload_settings();
  EXPECT_THAT(list_events(), testing::Contains("-100.64.0.0 198.51.100.0:1024-1323/100"));
  add_pool(200, {kSecondAssigned, 32});
  reload_settings();
  EXPECT_EQ((open_mapping(make_inside(8)).port - 1024) / 200, 4);
}

TEST_P(Deterministic, AssignmentsAreReportedDaily) {
  add_pool(100);
  start_nat();
  pass_time(86'000);
  reload_settings();
  EXPECT_EQ(list_events().size(), 3);
  pass_time(500);
  EXPECT_EQ(list_events().size(), 6);
}

TEST_P(Deterministic, AForwardTakesNoAssignedPort) {
  add_pool(20'000);
  start_nat();
  const nat::StaticMapping forward{packet::Protocol::kTcp, make_inside(0), {kSecondAssigned, 41'023}};
  EXPECT_THAT([&] { get_nat().reload(settings, std::vector{forward}); },
              ThrowsMessage<InputError>(HasSubstr("has ports that a deterministic pool assigns")));
  EXPECT_EQ(nat::choose_external_endpoint(get_state(), {packet::Protocol::kTcp, make_inside(3)}, get_time())
                .external,
            (Endpoint{kSecondAssigned, 61'023}));
  EXPECT_THAT(
      [&] {
        nat::choose_external_endpoint(get_state(), {packet::Protocol::kTcp, make_inside(0)}, get_time());
      },
      ThrowsMessage<InputError>(HasSubstr("198.51.100.0 has no 1 consecutive free ports")));
}

}  // namespace
}  // namespace ftnat::test
