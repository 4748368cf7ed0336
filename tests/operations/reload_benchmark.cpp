// With the default lease: the longest wait of a new connection during a reload of many rules, and the outage
// if the primary crashes as soon as they are in force.
#include <fmt/format.h>
#include <sys/wait.h>

#include <future>

#include "tests/nat/large_rules.h"
#include "tests/operations/running_group.h"

namespace ftnat {
namespace {

constexpr Endpoint kProbeDestination{{0xC6130002}, kServer.port};

struct RuleSet {
  const char* name;
  RuleShape shape;
  std::size_t rule_count;
  std::size_t elements_per_rule;
  std::uint32_t mapping_count = 0;  // Also of exempt destinations.
};

class ReloadBenchmark : public RunningGroup,
                        public testing::WithParamInterface<std::tuple<RuleSet, config::Standby>> {
 protected:
  // Opens connections until one passes, and returns how long that took.
  double measure_wait_ms() {
    const MonotonicNs start_ns = get_monotonic_ns();
    std::vector<Datagram> requests;
    do {
      requests = make_requests(next_subscriber_++ % 50'000, 1);
    } while (send_datagrams(requests, Side::kInside, 5).empty() &&
             get_monotonic_ns() < start_ns + 20'000'000'000);
    return (get_monotonic_ns() - start_ns).get_value() / 1e6;
  }

  // Whether a packet to `destination` is missing, although one behind it in the same queue has passed.
  bool is_denied(Endpoint destination) {
    const Endpoint source = make_requests(next_subscriber_++ % 50'000, 1)[0].source;
    const auto emitted = send_datagrams({{source, destination}, {source, kServer}}, Side::kInside, 5);
    return emitted.size() == 1 && emitted.contains(1);
  }

 private:
  std::uint32_t next_subscriber_ = 0;
};

TEST_P(ReloadBenchmark, Measure) {
  const auto& [rules, standby] = GetParam();
  config_.replication.standby = standby;
  config_.replication.lease_ms = config::ReplicationConfig().lease_ms;
  start_group();
  config_.nat.firewall_rules = make_large_rules(rules.shape, rules.rule_count, rules.elements_per_rule);
  config_.nat.firewall_rules.back() = {.destinations = {{kProbeDestination.address, 32}}};
  for (std::uint32_t index = 0; index < rules.mapping_count; ++index) {
    const auto port = static_cast<std::uint16_t>(1 + index % 512);
    config_.nat.static_mappings.push_back(
        {packet::Protocol::kTcp, {{0x64400000 + index}, 80}, {{0xC6120000 + index / 512}, port}});
    config_.nat.exempt_destinations.push_back({{0xAC100000 + index}, 32});
  }
  if (rules.mapping_count != 0) config_.nat.external_prefixes.push_back({{0xC6120000}, 20});
  write_config();
  const NodeIndex primary = wait_until_protected();
  const std::filesystem::path socket = config_.nodes[primary].admin_socket;
  const Epoch epoch = admin::get_node_status(socket).epoch;
  const MonotonicNs start_ns = get_monotonic_ns();
  auto reload = std::async(std::launch::async, [&] {
    admin::send_admin_request(socket, {{"command", "reload"}}, 120'000);
  });
  double longest_wait_ms = 0;
  while (reload.wait_for(std::chrono::milliseconds(1)) != std::future_status::ready &&
         !is_denied(kProbeDestination))
    longest_wait_ms = std::max(longest_wait_ms, measure_wait_ms());
  nodes_[primary]->send_signal(SIGSTOP);
  siginfo_t information;
  waitid(P_PID, nodes_[primary]->get_pid(), &information, WSTOPPED | WNOWAIT);
  const double reload_s = convert_to_s(get_monotonic_ns() - start_ns);
  const double outage_ms = measure_wait_ms();
  nodes_[primary].reset();
  EXPECT_TRUE(is_denied(kProbeDestination));
  const auto status = admin::try_get_node_status(config_.nodes[(primary + 1) % kGroupSize].admin_socket);
  fmt::print(
      "{} MB file: in force after {:.1f} s, longest wait {:.0f} ms, outage {:.0f} ms, epoch {} to {}\n",
      std::filesystem::file_size(config_.path) / 1'000'000, reload_s, longest_wait_ms, outage_ms, epoch,
      status.value().epoch);
}

INSTANTIATE_TEST_SUITE_P(
    , ReloadBenchmark,
    testing::Combine(testing::Values(RuleSet{"Hosts20", RuleShape::kHosts, 32'000, 20},
                                     RuleSet{"Ports80", RuleShape::kPorts, 32'768, 80},
                                     RuleSet{"Hosts96", RuleShape::kHosts, 32'768, 96},
                                     RuleSet{"Ports128", RuleShape::kPorts, 32'768, 128},
                                     RuleSet{"Mappings", RuleShape::kPorts, 32'768, 128,
                                             nat::kMaxStaticMappingCount},
                                     RuleSet{"Wide112", RuleShape::kWideRanges, 32'768, 112}),
                     testing::Values(config::Standby::kHot, config::Standby::kCold)),
    [](const auto& test) {
      return fmt::format("{}{}", std::get<0>(test.param).name,
                         std::get<1>(test.param) == config::Standby::kHot ? "Hot" : "Cold");
    });

}  // namespace
}  // namespace ftnat
