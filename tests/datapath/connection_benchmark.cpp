// One thread's time for the whole life of a connection, on the primary and in replay: the first packet, a TCP
// handshake and close for half of them, the expiry, and the reservations. 2M subscribers open 400,000 a
// second in simulated time.
#include <benchmark/benchmark.h>

#include "nat/policy/policy_change.h"
#include "recovery/counter_folder.h"
#include "recovery/replayer.h"
#include "recovery/row_loader.h"
#include "tests/base/manual_clock.h"
#include "tests/datapath/discarding_queue.h"
#include "tests/datapath/worker_node.h"
#include "tests/packet/packet_builder.h"

namespace ftnat::datapath {
namespace {

constexpr std::size_t kOpeningsPerBurst = 80;
constexpr MonotonicNs kBurstIntervalNs = 200 * kMicrosecondNs;
constexpr std::size_t kIdleBurstCount = 55'000;    // Until every subscriber has reserved ports.
constexpr std::size_t kWarmUpBurstCount = 30'000;  // Until connections expire as fast as they open.
constexpr std::size_t kMeasuredBurstCount = 20'000;
constexpr std::size_t kMaxDelayBurstCount = 4096;
constexpr std::size_t kHeaderBytes = 64;

struct Segment {
  Side side;
  std::uint8_t flags;
  std::size_t max_delay_burst_count;  // Until the next segment.
};
constexpr std::array<Segment, 5> kSegments{{{Side::kInside, packet::kTcpSyn, 200},
                                            {Side::kOutside, packet::kTcpSyn | packet::kTcpAck, 200},
                                            {Side::kInside, packet::kTcpAck, kMaxDelayBurstCount - 1},
                                            {Side::kInside, packet::kTcpFin | packet::kTcpAck, 200},
                                            {Side::kOutside, packet::kTcpFin | packet::kTcpAck, 0}}};

struct Flow {
  std::array<Endpoint, 2> local_endpoints;  // By Side.
  Endpoint remote;
  packet::Protocol protocol;
  std::uint8_t segment_index;
};

class ConnectionLoad {
 public:
  ConnectionLoad() {
    const auto policy = nat::derive_policy(
        primary_,
        {.external_prefixes = {{{0xC6120000}, 18}}, .timeouts = {.tcp_closed_ms = 2000, .udp_ms = 2000}}, {});
    for (const nat::NatState* state : {&primary_, &replica_}) {
      state->prefault();
      state->pool.prefault(*policy);
    }
    log_.prefault();
    sequencer_.open_batch(1);
    nat::append_policy(primary_, sequencer_, log_, header_, policy, nat::encode_policy(policy->get_data()));
    node_.commit_batches(1);
    node_.controller.set_writable_epoch(3);
    node_.controller.set_durable_batch(kMaxBatchIndex);
  }

  // Returns the nanoseconds of the primary and of replay.
  std::array<double, 2> run_burst(std::size_t opening_count) {
    clock_.now_ns += kBurstIntervalNs;
    node_.renew_lease();
    std::vector<Flow>& flows = schedule_[++burst_count_ % schedule_.size()];
    for (std::size_t index = 0; index < opening_count; ++index) flows.push_back(create_flow());
    std::ranges::shuffle(flows, random_);
    for (; flows.size() > kMaxBurstSize; flows.pop_back()) schedule_flow(flows.back(), 1);
    std::array<Frame, kMaxBurstSize> frames;
    for (std::size_t index = 0; index < flows.size(); ++index)
      frames[index] = build_frame(flows[index], index);
    port_.input = std::span(frames).first(flows.size());

    const MonotonicNs start_ns = get_monotonic_ns();
    node_.run_until_idle();
    const MonotonicNs forwarded_ns = get_monotonic_ns();
    sequencer_.seal_batch(header_, log_);
    node_.commit_batches(log_.get_last_batch());
    node_.controller.age_commits(clock_.get_monotonic_ns());
    const MonotonicNs sealed_ns = get_monotonic_ns();
    while (replayed_batch_ < log_.get_last_batch()) {
      const log::BatchView batch = log_.get_batch(++replayed_batch_);
      has_failed |= !replayer.replay({&batch, 1});
    }
    const MonotonicNs replayed_ns = get_monotonic_ns();
    log_.release_batches(replayed_batch_);

    sent_count_ += flows.size();
    has_failed |= node_.worker.get_counters().emitted.get() != sent_count_;
    for (std::size_t index = 0; index < flows.size(); ++index) advance_flow(flows[index], frames[index]);
    flows.clear();
    return {static_cast<double>((forwarded_ns - start_ns).get_value()),
            static_cast<double>((replayed_ns - sealed_ns).get_value())};
  }

 private:
  Flow create_flow() {
    return {{Endpoint{{0x64400000 + static_cast<std::uint32_t>(random_() % 2'000'000)},
                      static_cast<std::uint16_t>(1 + random_() % 65'535)}},
            {{0xC6130000 + static_cast<std::uint32_t>(random_() % 50'000)}, 443},
            random_() % 2 == 0 ? packet::Protocol::kTcp : packet::Protocol::kUdp};
  }

  Frame build_frame(const Flow& flow, std::size_t index) {
    const Segment& segment = kSegments[flow.segment_index];
    test::PacketSpec spec{.protocol = flow.protocol,
                          .source = flow.local_endpoints[to_index(segment.side)],
                          .destination = flow.remote,
                          .tcp_flags = segment.flags,
                          .sequence = (segment.flags & packet::kTcpSyn) != 0 ? 1000U : 1001U,
                          .acknowledgment = segment.flags == packet::kTcpSyn ? 0U : 1001U};
    if (segment.side == Side::kOutside) std::swap(spec.source, spec.destination);
    std::ranges::copy(test::build_frame(spec), buffers_[index].begin());
    return {buffers_[index].data(), 0, kHeaderBytes, segment.side};
  }

  void advance_flow(Flow flow, Frame translated) {
    if (flow.protocol != packet::Protocol::kTcp || flow.segment_index + 1U == kSegments.size()) return;
    if (flow.segment_index == 0) {
      packet::Packet packet;
      has_failed |= packet::parse_packet(translated, packet) != packet::DropReason::kNone;
      flow.local_endpoints[to_index(Side::kOutside)] = {packet.flow.key.local_address,
                                                        packet.flow.key.local_port};
    }
    const std::size_t delay_burst_count =
        1 + random_() % kSegments[flow.segment_index++].max_delay_burst_count;
    schedule_flow(flow, delay_burst_count);
  }

  void schedule_flow(const Flow& flow, std::size_t delay_burst_count) {
    schedule_[(burst_count_ + delay_burst_count) % schedule_.size()].push_back(flow);
  }

  nat::NatState primary_{{{{{0x64400000}, 11}}, 64, 20'000'000}, 16};
  nat::NatState replica_{primary_.layout, 16};
  log::BatchLog log_{std::size_t{64} << 20};
  log::Sequencer sequencer_{1, log::Stream::kMaxCapacityBytes};
  const log::BatchHeader header_{.position = {3, 0}};
  DiscardingQueue port_;
  ManualClock clock_;
  test::WorkerNode node_{0,
                         primary_,
                         sequencer_,
                         log_,
                         port_,
                         clock_,
                         std::mt19937_64(1),
                         {.replication = {.enabled = false}, .datapath = {.worker_count = 1}}};
  std::mt19937 random_{1};
  std::array<std::vector<Flow>, kMaxDelayBurstCount> schedule_;  // A ring, by burst.
  alignas(kCacheLineBytes) std::array<std::array<std::uint8_t, kHeaderBytes>, kMaxBurstSize> buffers_{};
  std::size_t burst_count_ = 0;
  std::size_t sent_count_ = 0;
  BatchIndex replayed_batch_ = 0;

 public:
  recovery::Replayer replayer{replica_};
  bool has_failed = false;
};

// The median burst counts, since a busy host preempts some.
void run_connection_lives(benchmark::State& benchmark_state) {
  const auto load = std::make_unique<ConnectionLoad>();
  for (std::size_t index = 0; index < kIdleBurstCount + kWarmUpBurstCount; ++index)
    load->run_burst(index < kIdleBurstCount ? 0 : kOpeningsPerBurst);
  const std::uint64_t start_record_count = load->replayer.get_record_count();
  std::array<std::vector<double>, 2> times_ns;
  while (benchmark_state.KeepRunning()) {
    const auto [primary_ns, replay_ns] = load->run_burst(kOpeningsPerBurst);
    times_ns[0].push_back(primary_ns);
    times_ns[1].push_back(replay_ns);
  }
  if (load->has_failed) benchmark_state.SkipWithError("a packet was dropped, or replay diverged");
  const auto get_median_ns = [](const std::vector<double>& burst_times_ns) {
    constexpr std::size_t kSampleBurstCount = 10;  // The sweeper runs in every fifth.
    std::vector<double> samples(burst_times_ns.size() / kSampleBurstCount);
    for (std::size_t index = 0; index < burst_times_ns.size(); ++index)
      samples[index / kSampleBurstCount] += burst_times_ns[index];
    std::ranges::sort(samples);
    return samples[samples.size() / 2] / (kSampleBurstCount * kOpeningsPerBurst);
  };
  benchmark_state.counters["primary_ns"] = get_median_ns(times_ns[0]);
  benchmark_state.counters["replay_ns"] = get_median_ns(times_ns[1]);
  benchmark_state.counters["records"] =
      static_cast<double>(load->replayer.get_record_count() - start_record_count) /
      (kMeasuredBurstCount * kOpeningsPerBurst);
}
BENCHMARK(run_connection_lives)->Iterations(kMeasuredBurstCount);

}  // namespace
}  // namespace ftnat::datapath
