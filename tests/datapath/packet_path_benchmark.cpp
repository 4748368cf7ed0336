// One thread's cost of each stage, on 8M connections of 2M subscribers in a table for 20M, in uniform random
// order. There is no port and no second core, so these are lower bounds for `ftnat bench`.
#include <benchmark/benchmark.h>

#include "nat/policy/policy_change.h"
#include "nat/translate/ipv6_route.h"
#include "recovery/counter_folder.h"
#include "recovery/replayer.h"
#include "tests/base/manual_clock.h"
#include "tests/datapath/discarding_queue.h"
#include "tests/datapath/worker_node.h"
#include "tests/packet/ipv6_packet_builder.h"

namespace ftnat::datapath {
namespace {

constexpr std::size_t kConnectionCount = 8'000'000;
constexpr std::size_t kFloodPacketCount = 1 << 21;
constexpr std::size_t kHeaderBytes = 64;
using Header = std::array<std::uint8_t, kHeaderBytes>;
using Ipv6Header =
    std::array<std::uint8_t, kHeaderBytes + 16>;  // Selects IPv6 subscribers, with one host each.
constexpr Ipv6Prefix kInsidePrefix = {{0x2001'0DB8'0000'0000, 0}, 32};
constexpr Ipv6Prefix kNat64Prefix = {{0x0064'FF9B'0001'0000, 0}, 96};

Ipv6Address get_host(const packet::FlowKey& key) {
  return {kInsidePrefix.address.high | key.local_address.value, 1};
}

void prefault_state(const nat::NatState& state, const nat::Policy& policy) {
  state.prefault();
  state.prefault_tables(policy);
}

class Fixture {
 public:
  explicit Fixture(nat::NatSettings settings) {
    settings.external_prefixes = {{{0xC6120000}, 18}};
    const auto policy = nat::derive_policy(state, settings, {});
    prefault_state(state, *policy);
    log.prefault();
    sequencer_.open_batch(1);
    nat::append_policy(state, sequencer_, log, header_, policy, nat::encode_policy(policy->get_data()));
    node_.commit_batches(1);
    node_.controller.set_writable_epoch(3);
    node_.controller.set_durable_batch(kMaxBatchIndex);
    node_.renew_lease();
    node_.run_until_idle();
  }

  // Runs the burst at `offset` in `headers`, and seals a batch. Returns how many packets were emitted.
  template <class HeaderType>
  std::size_t run_burst(const std::vector<HeaderType>& headers, std::size_t offset) {
    std::array<Frame, kMaxBurstSize> frames;
    for (std::size_t index = 0; index < frames.size(); ++index) {
      const HeaderType& later_header = headers[(offset + index + frames.size()) % headers.size()];
      prefetch_for_read(&later_header.front());
      prefetch_for_read(&later_header.back());
      std::uint8_t* data = &buffers[index][kCacheLineBytes];
      std::memcpy(data, &headers[offset + index], sizeof(HeaderType));
      frames[index] = {data, 0, sizeof(HeaderType), static_cast<Side>(data[0])};
    }
    const Counter& emitted = node_.worker.get_counters().emitted;
    const std::uint64_t emitted_count = emitted.get();
    port.input = frames;
    node_.run_until_idle();
    sequencer_.seal_batch(header_, log);
    node_.commit_batches(log.get_last_batch());  // Answers the counts.
    if (std::is_same_v<HeaderType, Ipv6Header>)
      log.release_batches(log.get_last_batch());  // Nothing replays it.
    return emitted.get() - emitted_count;
  }

  [[nodiscard]] std::string describe_drops() const {
    std::string text;
    for (std::size_t reason = 0; reason < packet::kDropReasonCount; ++reason) {
      if (const std::uint64_t count = node_.worker.get_counters().drops[reason].get())
        text += fmt::format("; {} dropped as {}", count, packet::kDropReasonNames[reason]);
    }
    return text;
  }

  [[nodiscard]] std::vector<log::BatchView> get_batches(BatchIndex after, BatchIndex last) const {
    std::vector<log::BatchView> batches;
    while (after < last) batches.push_back(log.get_batch(++after));
    return batches;
  }

  nat::NatState state{{.max_connections = 20'000'000}, 16};
  log::BatchLog log{std::size_t{1500} << 20};
  DiscardingQueue port;
  BatchIndex last_opening_batch = 0;
  std::vector<Header> data_headers;
  std::vector<Ipv6Header> ipv6_data_headers;
  alignas(kCacheLineBytes) std::array<std::array<std::uint8_t, 3 * kCacheLineBytes>, kMaxBurstSize> buffers{};

 private:
  log::Sequencer sequencer_{1, log::Stream::kMaxCapacityBytes};
  const log::BatchHeader header_{.position = {3, 0}, .flags = nat::kRulesFlags};
  ManualClock clock_;
  test::WorkerNode node_{
      0,    state,  sequencer_,         log,
      port, clock_, std::mt19937_64(1), {.replication = {.enabled = false}, .datapath = {.worker_count = 1}}};
};

Fixture& get_fixture() {
  static Fixture fixture({.inside_prefixes = {{{0x64400000}, 11}}});
  return fixture;
}

Fixture& get_ipv6_fixture() {
  static Fixture fixture({.nat64 = {.prefix = kNat64Prefix,
                                    .inside_prefixes = {kInsidePrefix},
                                    .max_subscribers = 2'500'000,
                                    .max_hosts = 2'500'000}});
  return fixture;
}

// The first byte of the destination MAC address carries the side.
template <class HeaderType>
HeaderType build_header(const packet::FlowKey& key, std::uint8_t tcp_flags) {
  test::PacketSpec spec{.protocol = key.protocol,
                        .source = {key.local_address, key.local_port},
                        .destination = {key.remote_address, key.remote_port},
                        .tcp_flags = tcp_flags,
                        .acknowledgment = tcp_flags == packet::kTcpSyn ? 0U : 1001U};
  if (key.side == Side::kOutside) std::swap(spec.source, spec.destination);
  HeaderType header{};
  const bool is_ipv6 = std::is_same_v<HeaderType, Ipv6Header> && key.side == Side::kInside;
  std::ranges::copy(is_ipv6 ? test::build_frame(test::make_ipv6_spec(
                                  spec, get_host(key), embed_ipv4_address(kNat64Prefix, key.remote_address)))
                            : test::build_frame(spec),
                    header.begin());
  header[0] = to_index(key.side);
  return header;
}

template <class HeaderType>
void measure_bursts(benchmark::State& benchmark_state, Fixture& fixture,
                    const std::vector<HeaderType>& headers) {
  std::size_t offset = 0;
  while (benchmark_state.KeepRunningBatch(kMaxBurstSize)) {
    if (const std::size_t count = fixture.run_burst(headers, offset); count != kMaxBurstSize)
      benchmark_state.SkipWithError(
          fmt::format("the burst at {} emitted {}{}", offset, count, fixture.describe_drops()).c_str());
    offset = (offset + kMaxBurstSize) % headers.size();
  }
}

// Opens the connections, and returns a data packet of each.
template <class HeaderType>
std::vector<HeaderType> open_connections(benchmark::State& benchmark_state, Fixture& fixture) {
  std::mt19937 random(1);
  std::vector<HeaderType> headers(kConnectionCount);
  std::vector<packet::FlowKey> keys;
  for (HeaderType& header : headers) {
    keys.push_back({{0x64400000 + static_cast<std::uint32_t>(random() % 2'000'000)},
                    {0xC6130000 + static_cast<std::uint32_t>(random() % 50'000)},
                    static_cast<std::uint16_t>(random()),
                    443,
                    random() % 100 < 65 ? packet::Protocol::kTcp : packet::Protocol::kUdp});
    header = build_header<HeaderType>(keys.back(), packet::kTcpSyn);
  }
  measure_bursts(benchmark_state, fixture, headers);
  std::ranges::shuffle(keys, random);
  std::vector<HeaderType> data_headers;
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const packet::FlowKey& key = keys[index];
    const packet::FlowKey row_key =
        std::is_same_v<HeaderType, Header> ? key : nat::resolve_host(fixture.state, key, get_host(key));
    const packet::FlowKey inbound_key =
        fixture.state.find_connection(row_key).version.row.get_key(Side::kOutside);
    headers[index] = build_header<HeaderType>(inbound_key, packet::kTcpSyn | packet::kTcpAck);
    data_headers.push_back(
        build_header<HeaderType>(random() % 100 < 65 ? inbound_key : key, packet::kTcpAck));
  }
  const auto send_headers = [&] {
    for (std::size_t offset = 0; offset < headers.size(); offset += kMaxBurstSize)
      FTNAT_ASSERT(fixture.run_burst(headers, offset) == kMaxBurstSize);
  };
  send_headers();
  std::ranges::transform(keys, headers.begin(), [](const packet::FlowKey& key) {
    return build_header<HeaderType>(key, packet::kTcpAck);
  });
  send_headers();
  fixture.last_opening_batch = fixture.log.get_last_batch();
  std::ranges::shuffle(data_headers, random);
  return data_headers;
}

// Also prepares the other benchmarks, which run after it.
void open_connection(benchmark::State& benchmark_state) {
  get_fixture().data_headers = open_connections<Header>(benchmark_state, get_fixture());
}
BENCHMARK(open_connection)->Iterations(kConnectionCount);

void forward_packet(benchmark::State& benchmark_state) {
  measure_bursts(benchmark_state, get_fixture(), get_fixture().data_headers);
}
BENCHMARK(forward_packet)->Iterations(3 * kConnectionCount)->Repetitions(3);

void open_ipv6_connection(benchmark::State& benchmark_state) {
  get_ipv6_fixture().ipv6_data_headers = open_connections<Ipv6Header>(benchmark_state, get_ipv6_fixture());
}
BENCHMARK(open_ipv6_connection)->Iterations(kConnectionCount);

void forward_ipv6_packet(benchmark::State& benchmark_state) {
  measure_bursts(benchmark_state, get_ipv6_fixture(), get_ipv6_fixture().ipv6_data_headers);
}
BENCHMARK(forward_ipv6_packet)->Iterations(3 * kConnectionCount)->Repetitions(3);

void fold_counter(benchmark::State& benchmark_state) {
  Fixture& fixture = get_fixture();
  const auto batches = fixture.get_batches(fixture.last_opening_batch, fixture.log.get_last_batch());
  while (benchmark_state.KeepRunningBatch(batches.size() * kMaxBurstSize))
    recovery::fold_counters(fixture.state.counters, batches);
}
BENCHMARK(fold_counter)->Iterations(1);

void replay_record(benchmark::State& benchmark_state) {
  const Fixture& fixture = get_fixture();
  nat::NatState replica(fixture.state.layout, fixture.state.get_writer_count());
  prefault_state(replica, fixture.state.get_policy());
  recovery::Replayer replayer(replica);
  const auto batches = fixture.get_batches(0, fixture.last_opening_batch);
  while (benchmark_state.KeepRunning()) {
    if (!replayer.replay(batches, {.thread_count = static_cast<std::size_t>(benchmark_state.range(0))}))
      benchmark_state.SkipWithError("diverged");
  }
  benchmark_state.SetItemsProcessed(replayer.get_record_count());
}
BENCHMARK(replay_record)
    ->Iterations(1)
    ->Arg(1)
    ->Arg(4)
    ->Arg(16)
    ->UseRealTime()
    ->Unit(benchmark::kMillisecond);

// What every node does for each committed record, on batches that have the records of one burst.
void dispatch_record(benchmark::State& benchmark_state) {
  const auto batches = get_fixture().get_batches(0, get_fixture().last_opening_batch);
  std::vector<std::uint8_t> output;
  std::vector<nat::NatEvent> events;
  double disk_bytes = 0;
  while (benchmark_state.KeepRunning()) {
    for (const log::BatchView batch : batches) {
      nat::extract_events(batch, events);
      nat::append_disk_batch(batch, output);
      disk_bytes += output.size();
      events.clear();
      output.clear();
    }
  }
  double log_bytes = 0;
  std::int64_t record_count = 0;
  for (const log::BatchView batch : batches) {
    batch.visit_segments([&](Bytes segment) {
      log::visit_records(segment, [&](std::uint8_t type, Bytes record) {
        if (!nat::is_state_record(type)) return;
        ++record_count;
        log_bytes += record.size();
      });
    });
  }
  benchmark_state.SetItemsProcessed(record_count);
  benchmark_state.counters["log_bytes"] = log_bytes / record_count;
  benchmark_state.counters["disk_bytes"] = disk_bytes / record_count;
}
BENCHMARK(dispatch_record)->Iterations(1)->Unit(benchmark::kMillisecond);

// A restart, on one thread.
void load_record(benchmark::State& benchmark_state) {
  const Fixture& fixture = get_fixture();
  nat::NatState state(fixture.state.layout, 1);
  prefault_state(state, fixture.state.get_policy());
  recovery::LogApplier applier(state);
  const auto batches = fixture.get_batches(0, fixture.last_opening_batch);
  while (benchmark_state.KeepRunning()) {
    if (!applier.apply_batches(batches)) benchmark_state.SkipWithError("a record was refused");
  }
  benchmark_state.SetItemsProcessed(applier.get_record_count());
}
BENCHMARK(load_record)->Iterations(1)->Unit(benchmark::kMillisecond);

// Arguments: whether the port is congested, and the percentage of the packets that are of one flow. It
// discards the log, so it runs last.
void shed_load(benchmark::State& benchmark_state) {
  Fixture& fixture = get_fixture();
  std::vector<Header> headers(fixture.data_headers.begin(), fixture.data_headers.begin() + kFloodPacketCount);
  std::mt19937 random(1);
  for (Header& header : headers) {
    if (static_cast<std::int64_t>(random() % 100) < benchmark_state.range(1))
      header = fixture.data_headers[0];
  }
  fixture.log.release_batches(fixture.log.get_last_batch());
  fixture.port.has_backlog = benchmark_state.range(0) != 0;
  std::size_t emitted_count = 0;
  for (std::size_t offset = 0; benchmark_state.KeepRunningBatch(kMaxBurstSize); offset += kMaxBurstSize)
    emitted_count += fixture.run_burst(headers, offset);
  benchmark_state.counters["emitted"] = {static_cast<double>(emitted_count),
                                         benchmark::Counter::kAvgIterations};
}
BENCHMARK(shed_load)
    ->Iterations(kFloodPacketCount)
    ->Repetitions(9)
    ->DisplayAggregatesOnly()
    ->ArgsProduct({{0, 1}, {0, 50, 90}});

}  // namespace
}  // namespace ftnat::datapath
