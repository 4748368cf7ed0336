// One thread's cost of each stage, on 8M connections of 2M subscribers in a table for 20M, in uniform random
// order. There is no port and no second core, so these are lower bounds for `ftnat bench`.
#include <benchmark/benchmark.h>

#include "nat/policy/policy_change.h"
#include "recovery/counter_folder.h"
#include "recovery/replayer.h"
#include "tests/base/manual_clock.h"
#include "tests/datapath/discarding_queue.h"
#include "tests/datapath/worker_node.h"
#include "tests/packet/packet_builder.h"

namespace ftnat::datapath {
namespace {

constexpr std::size_t kConnectionCount = 8'000'000;
constexpr std::size_t kFloodPacketCount = 1 << 21;
constexpr std::size_t kHeaderBytes = 64;
using Header = std::array<std::uint8_t, kHeaderBytes>;

void prefault_state(const nat::NatState& state, const nat::Policy& policy) {
  state.prefault();
  state.prefault_tables(policy);
}

class Fixture {
 public:
  Fixture() {
    const auto policy = nat::derive_policy(
        state, {.inside_prefixes = {{{0x64400000}, 11}}, .external_prefixes = {{{0xC6120000}, 18}}}, {});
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
  std::size_t run_burst(std::span<const Header> headers, std::size_t offset) {
    std::array<Frame, kMaxBurstSize> frames;
    for (std::size_t index = 0; index < frames.size(); ++index) {
      prefetch_for_read(&headers[(offset + index + frames.size()) % headers.size()]);
      buffers[index] = headers[offset + index];
      frames[index] = {buffers[index].data(), 0, kHeaderBytes, static_cast<Side>(buffers[index][0])};
    }
    const Counter& emitted = node_.worker.get_counters().emitted;
    const std::uint64_t emitted_count = emitted.get();
    port.input = frames;
    node_.run_until_idle();
    sequencer_.seal_batch(header_, log);
    node_.commit_batches(log.get_last_batch());  // Answers the counts.
    return emitted.get() - emitted_count;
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
  alignas(kCacheLineBytes) std::array<Header, kMaxBurstSize> buffers{};

 private:
  log::Sequencer sequencer_{1, log::Stream::kMaxCapacityBytes};
  const log::BatchHeader header_{.position = {3, 0}};
  ManualClock clock_;
  test::WorkerNode node_{
      0,    state,  sequencer_,         log,
      port, clock_, std::mt19937_64(1), {.replication = {.enabled = false}, .datapath = {.worker_count = 1}}};
};

Fixture& get_fixture() {
  static Fixture fixture;
  return fixture;
}

// The first byte of the destination MAC address carries the side.
Header build_header(const packet::FlowKey& key, std::uint8_t tcp_flags) {
  test::PacketSpec spec{.protocol = key.protocol,
                        .source = {key.local_address, key.local_port},
                        .destination = {key.remote_address, key.remote_port},
                        .tcp_flags = tcp_flags,
                        .acknowledgment = tcp_flags == packet::kTcpSyn ? 0U : 1001U};
  if (key.side == Side::kOutside) std::swap(spec.source, spec.destination);
  Header header{};
  std::ranges::copy(test::build_frame(spec), header.begin());
  header[0] = to_index(key.side);
  return header;
}

void measure_bursts(benchmark::State& benchmark_state, const std::vector<Header>& headers) {
  std::size_t offset = 0;
  while (benchmark_state.KeepRunningBatch(kMaxBurstSize)) {
    if (get_fixture().run_burst(headers, offset) != kMaxBurstSize)
      benchmark_state.SkipWithError("a packet was dropped");
    offset = (offset + kMaxBurstSize) % headers.size();
  }
}

// Also prepares the other benchmarks, which run after it.
void open_connection(benchmark::State& benchmark_state) {
  Fixture& fixture = get_fixture();
  std::mt19937 random(1);
  std::vector<Header> headers(kConnectionCount);
  std::vector<packet::FlowKey> keys;
  for (Header& header : headers) {
    keys.push_back({{0x64400000 + static_cast<std::uint32_t>(random() % 2'000'000)},
                    {0xC6130000 + static_cast<std::uint32_t>(random() % 50'000)},
                    static_cast<std::uint16_t>(random()),
                    443,
                    random() % 100 < 65 ? packet::Protocol::kTcp : packet::Protocol::kUdp});
    header = build_header(keys.back(), packet::kTcpSyn);
  }
  measure_bursts(benchmark_state, headers);
  std::ranges::shuffle(keys, random);
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const packet::FlowKey inbound_key =
        fixture.state.find_connection(keys[index]).version.row.get_key(Side::kOutside);
    headers[index] = build_header(inbound_key, packet::kTcpSyn | packet::kTcpAck);
    fixture.data_headers.push_back(
        build_header(random() % 100 < 65 ? inbound_key : keys[index], packet::kTcpAck));
  }
  const auto send_headers = [&] {
    for (std::size_t offset = 0; offset < headers.size(); offset += kMaxBurstSize)
      fixture.run_burst(headers, offset);
  };
  send_headers();
  std::ranges::transform(keys, headers.begin(),
                         [](const packet::FlowKey& key) { return build_header(key, packet::kTcpAck); });
  send_headers();
  fixture.last_opening_batch = fixture.log.get_last_batch();
  std::ranges::shuffle(fixture.data_headers, random);
}
BENCHMARK(open_connection)->Iterations(kConnectionCount);

void forward_packet(benchmark::State& benchmark_state) {
  measure_bursts(benchmark_state, get_fixture().data_headers);
}
BENCHMARK(forward_packet)->Iterations(3 * kConnectionCount)->Repetitions(3);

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
