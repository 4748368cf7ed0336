// The cost of one packet in each stage, with its frame in the cache.
#include <benchmark/benchmark.h>

#include <random>

#include "base/errors.h"
#include "nat/policy/firewall.h"
#include "nat/translate/fragment_cache.h"
#include "packet/rewrite.h"
#include "tests/nat/large_rules.h"
#include "tests/packet/packet_builder.h"

namespace ftnat::test {
namespace {

constexpr std::size_t kFrameCount = 256;
constexpr std::size_t kSequenceLength = 1 << 20;  // Too long for the branch predictor to learn.

Endpoint draw_endpoint(std::mt19937& random) {
  return {{static_cast<std::uint32_t>(random())}, static_cast<std::uint16_t>(random())};
}

// Calls process(frame, packet) on parsed frames of random direction and protocol.
template <class Process>
void run_on_frames(benchmark::State& state, Process process) {
  std::mt19937 random(1);
  std::vector<ByteVector> buffers(kFrameCount);
  std::vector<Frame> frames(kFrameCount);
  std::vector<packet::Packet> packets(kFrameCount);
  for (std::size_t index = 0; index < kFrameCount; ++index) {
    buffers[index] =
        build_frame({.protocol = index % 2 == 0 ? packet::Protocol::kTcp : packet::Protocol::kUdp,
                     .source = draw_endpoint(random),
                     .destination = draw_endpoint(random),
                     .tcp_flags = packet::kTcpAck,
                     .vlan_ether_types = std::vector<std::uint16_t>(state.range(0), 0x8100),
                     .payload = make_payload(32)});
    frames[index] = {buffers[index].data(), 0, static_cast<std::uint16_t>(buffers[index].size()),
                     static_cast<Side>(index / 2 % 2)};
    FTNAT_ASSERT(packet::parse_packet(frames[index], packets[index]) == packet::DropReason::kNone);
  }
  std::vector<std::uint8_t> sequence(kSequenceLength);
  for (std::uint8_t& index : sequence) index = random() % kFrameCount;
  while (state.KeepRunningBatch(kSequenceLength)) {
    for (const std::uint8_t index : sequence) process(frames[index], packets[index]);
    benchmark::ClobberMemory();
  }
}

void measure_parse(benchmark::State& state) {
  run_on_frames(state, [](Frame& frame, packet::Packet& packet) {
    benchmark::DoNotOptimize(packet::parse_packet(frame, packet));
  });
}
BENCHMARK(measure_parse)->ArgName("tags")->Arg(0)->Arg(1);

void measure_rewrite(benchmark::State& state) {
  run_on_frames(state, [](Frame& frame, packet::Packet& packet) {
    packet::rewrite_local_endpoint(frame, packet,
                                   {packet.flow.key.remote_address, packet.flow.key.remote_port});
  });
}
BENCHMARK(measure_rewrite)->ArgName("tags")->Arg(0);

// Each rule has a destination /24 and a port, and a quarter of them a source /24. Almost no packet matches,
// which is the worst case of a linear scan. With the second argument, two rules in three have only one of the
// /24s.
void measure_firewall(benchmark::State& state) {
  std::mt19937 random(1);
  const auto draw_prefix = [&] { return Ipv4Prefix{{static_cast<std::uint32_t>(random() << 8)}, 24}; };
  std::vector<nat::FirewallRule> rules(state.range(0));
  for (nat::FirewallRule& rule : rules) {
    const std::uint16_t port = random();
    rule = {.destinations = {draw_prefix()}, .destination_ports = {{port, port}}};
    if (random() % 4 == 0) rule.sources = {draw_prefix()};
  }
  std::vector<nat::FirewallRule> compiled_rules = rules;
  for (std::size_t index = 0; state.range(1) != 0 && index + 1 < rules.size(); index += 3) {
    compiled_rules[index] = {.sources = {draw_prefix()}};
    compiled_rules[index + 1] = {.destinations = {draw_prefix()}};
  }
  const nat::Firewall firewall(compiled_rules);
  std::vector<std::pair<Endpoint, Endpoint>> inputs(1 << 16);
  for (auto& [source, destination] : inputs) {
    source = draw_endpoint(random);
    destination = {rules[random() % rules.size()].destinations[0].address,
                   rules[random() % rules.size()].destination_ports[0].first};
  }
  while (state.KeepRunningBatch(inputs.size())) {
    for (const auto& [source, destination] : inputs) {
      benchmark::DoNotOptimize(
          firewall.find_rule(Side::kInside, packet::Protocol::kTcp, source, destination));
    }
  }
}
BENCHMARK(measure_firewall)->ArgsProduct({{1, 100, 10'000, nat::kMaxFirewallRuleCount}, {0, 1}});

// The arguments are a RuleShape and the elements of each rule.
std::vector<nat::FirewallRule> make_rules(const benchmark::State& state) {
  return make_large_rules(static_cast<RuleShape>(state.range(0)), nat::kMaxFirewallRuleCount, state.range(1));
}

void measure_large_firewall_build(benchmark::State& state) {
  const std::vector<nat::FirewallRule> rules = make_rules(state);
  while (state.KeepRunning()) benchmark::DoNotOptimize(nat::Firewall(rules));
}
BENCHMARK(measure_large_firewall_build)->ArgsProduct({{0, 1, 2}, {20, 128}})->Unit(benchmark::kMillisecond);

void measure_large_firewall_lookup(benchmark::State& state) {
  const nat::Firewall firewall(make_rules(state));
  std::mt19937 random(1);
  while (state.KeepRunning()) {
    Endpoint destination = draw_endpoint(random);
    destination.address.value = 0x0A000000 | destination.address.value >> 8;
    benchmark::DoNotOptimize(
        firewall.find_rule(Side::kInside, packet::Protocol::kTcp, draw_endpoint(random), destination));
  }
}
BENCHMARK(measure_large_firewall_lookup)->ArgsProduct({{0, 1, 2}, {20, 128}});

// One iteration is a datagram of two 1,000-byte fragments in reverse order.
void measure_fragment_cache(benchmark::State& state) {
  const PacketSpec spec = {.payload = make_payload(1992)};
  std::array buffers = {build_fragment_frame(spec, 1000, 2000), build_fragment_frame(spec, 0, 1000)};
  nat::FragmentCache cache(1);
  for (std::uint16_t identification = 0; state.KeepRunning(); ++identification) {
    for (ByteVector& buffer : buffers) {
      write_be16(buffer, 18, identification);
      const Frame frame = {buffer.data(), 0, static_cast<std::uint16_t>(buffer.size())};
      packet::Packet packet;
      FTNAT_ASSERT(packet::parse_packet(frame, packet) == packet::DropReason::kNone);
      const bool is_first = packet.kind == packet::PacketKind::kFirstFragment;
      benchmark::DoNotOptimize(
          cache.add_fragment(frame, packet, is_first ? std::optional(nat::Route{}) : std::nullopt, 0));
    }
  }
}
BENCHMARK(measure_fragment_cache);

}  // namespace
}  // namespace ftnat::test
