// Traffic for one worker of a primary and for its replay, in simulated time. At scale 1, 2M subscribers open
// 400,000 connections a second. Half of them have a TCP handshake and close, and all expire.
#pragma once

#include "nat/policy/policy_change.h"
#include "recovery/replayer.h"
#include "tests/base/manual_clock.h"
#include "tests/datapath/discarding_queue.h"
#include "tests/datapath/worker_node.h"
#include "tests/packet/ipv6_packet_builder.h"

namespace ftnat::datapath {

constexpr std::size_t kOpeningsPerBurst = 80;
constexpr MonotonicNs kBurstIntervalNs = 200 * kMicrosecondNs;
constexpr std::size_t kIdleBurstCount = 55'000;    // Until every subscriber has reserved ports.
constexpr std::size_t kWarmUpBurstCount = 30'000;  // Until connections expire as fast as they open.
constexpr std::size_t kMaxDelayBurstCount = 4096;
constexpr std::size_t kHeaderBytes = 64;
constexpr std::uint64_t kInsideBits = 0x2001'0DB8'0000'0000;
constexpr Ipv6Prefix kNat64Prefix = {{0x0064'FF9B'0001'0000, 0}, 96};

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
constexpr std::size_t kFirstFinIndex = 3;

enum class Stage : std::uint8_t { kPrimary, kReplay };

struct Flow {
  std::array<Endpoint, 2> local_endpoints;  // By Side.
  Endpoint remote;
  packet::Protocol protocol;
  std::uint8_t segment_index;
};

class ConnectionLoad {
 public:
  // Divides the subscribers, the table, the pool and the rate by 2^scale_shift, and reaches the steady state.
  // One subscriber in 2^idle_shift is active.
  // The subscribers are divided equally among class_count classes, with the default one. With is_ipv6, each
  // is an IPv6 prefix with one host.
  explicit ConnectionLoad(std::uint8_t scale_shift, std::uint8_t idle_shift = 0,
                          std::uint32_t class_count = 1, bool is_ipv6 = false)
      : scale_shift_(scale_shift), idle_shift_(idle_shift), is_ipv6_(is_ipv6) {
    nat::NatSettings settings{
        .inside_prefixes = {{{0x64400000}, static_cast<std::uint8_t>(11 + scale_shift)}},
        .external_prefixes = {{{0xC6120000}, static_cast<std::uint8_t>(18 + scale_shift)}},
        .timeouts = {.tcp_closed_ms = 2000, .udp_ms = 2000}};
    for (std::uint32_t index = 1; index < class_count; ++index) {
      const auto length = static_cast<std::uint8_t>(11 + scale_shift + std::bit_width(class_count - 1));
      nat::SubscriberClass& keys = settings.classes.emplace_back(make_class(settings));
      keys.name = "class-" + std::to_string(index);
      keys.subscribers = {{{0x64400000 + (index << (32 - length))}, length}};
    }
    if (is_ipv6) {
      settings.inside_prefixes.clear();
      settings.nat64 = {.prefix = kNat64Prefix,
                        .inside_prefixes = {{{kInsideBits, 0}, 32}},
                        .max_subscribers = 3'000'000U >> scale_shift};
    }
    const auto policy = nat::derive_policy(primary_, settings, {});
    for (const nat::NatState* state : {&primary_, &replica_}) {
      state->prefault();
      state->prefault_tables(*policy);
    }
    log_.prefault();
    sequencer_.open_batch(1);
    nat::append_policy(primary_, sequencer_, log_, header_, policy, nat::encode_policy(policy->get_data()));
    node_.commit_batches(1);
    node_.controller.set_writable_epoch(3);
    node_.controller.set_durable_batch(kMaxBatchIndex);
    for (std::size_t index = 0; index < kIdleBurstCount >> scale_shift; ++index) run_burst(0, kRunUnmeasured);
    for (std::size_t index = 0; index < std::max(kWarmUpBurstCount >> scale_shift, kMaxDelayBurstCount);
         ++index)
      run_burst(kOpeningsPerBurst, kRunUnmeasured);
  }

  // Opens opening_count connections, and sends the segments that are due. measure_stage(stage, run_stage)
  // must call run_stage().
  template <class Meter>
  void run_burst(std::size_t opening_count, Meter measure_stage) {
    clock_.now_ns += kBurstIntervalNs * (1 << scale_shift_);
    std::vector<Flow>& flows = schedule_[++burst_count_ % schedule_.size()];
    for (std::size_t index = 0; index < opening_count; ++index) flows.push_back(create_flow());
    std::ranges::shuffle(flows, random_);
    for (; flows.size() > kMaxBurstSize; flows.pop_back()) schedule_flow(flows.back(), 1);
    std::array<Frame, kMaxBurstSize> frames;
    for (std::size_t index = 0; index < flows.size(); ++index)
      frames[index] = build_frame(flows[index], kSegments[flows[index].segment_index], index);
    send_frames(std::span(frames).first(flows.size()), measure_stage);
    for (std::size_t index = 0; index < flows.size(); ++index) advance_flow(flows[index], frames[index]);
    flows.clear();
  }

  // Sends a full burst of ACKs, in both directions, on established TCP connections. The time stands still.
  template <class Meter>
  void run_steady_burst(Meter measure_stage) {
    std::array<Frame, kMaxBurstSize> frames;
    for (std::size_t index = 0; index < frames.size();) {
      const std::vector<Flow>& flows = schedule_[random_() % schedule_.size()];
      if (flows.empty()) continue;
      const Flow& flow = flows[random_() % flows.size()];
      if (flow.segment_index != kFirstFinIndex) continue;
      const Side side = random_() % 2 == 0 ? Side::kInside : Side::kOutside;
      frames[index] = build_frame(flow, {side, packet::kTcpAck}, index);
      ++index;
    }
    send_frames(frames, measure_stage);
  }

  // Sends only the first packets of kOpeningsPerBurst new connections. The time stands still, so none
  // expires.
  template <class Meter>
  void run_opening_burst(Meter measure_stage) {
    std::array<Frame, kOpeningsPerBurst> frames;
    for (std::size_t index = 0; index < frames.size(); ++index)
      frames[index] = build_frame(create_flow(), kSegments[0], index);
    send_frames(frames, measure_stage);
  }

  static constexpr auto kRunUnmeasured = [](Stage /*stage*/, const auto& run_stage) { run_stage(); };

 private:
  template <class Meter>
  void send_frames(std::span<const Frame> frames, Meter measure_stage) {
    node_.renew_lease();
    port_.input = frames;
    measure_stage(Stage::kPrimary, [&] { node_.run_until_idle(); });
    sequencer_.seal_batch(header_, log_);
    node_.commit_batches(log_.get_last_batch());
    node_.controller.age_commits(clock_.get_monotonic_ns());
    measure_stage(Stage::kReplay, [&] {
      if (burst_count_ % bursts_per_replay != 0) return;
      batches_.clear();
      while (replayed_batch_ < log_.get_last_batch()) batches_.push_back(log_.get_batch(++replayed_batch_));
      has_failed |= !replayer.replay(batches_, replay_options);
    });
    log_.release_batches(replayed_batch_);
    sent_count_ += frames.size();
    has_failed |= node_.worker.get_counters().emitted.get() != sent_count_;
  }

  Flow create_flow() {
    return {{Endpoint{{0x64400000 +
                       static_cast<std::uint32_t>(random_() % (2'000'000 >> scale_shift_ >> idle_shift_))},
                      static_cast<std::uint16_t>(1 + random_() % 65'535)}},
            {{0xC6130000 + static_cast<std::uint32_t>(random_() % 50'000)}, 443},
            random_() % 2 == 0 ? packet::Protocol::kTcp : packet::Protocol::kUdp};
  }

  Frame build_frame(const Flow& flow, const Segment& segment, std::size_t index) {
    test::PacketSpec spec{.protocol = flow.protocol,
                          .source = flow.local_endpoints[to_index(segment.side)],
                          .destination = flow.remote,
                          .tcp_flags = segment.flags,
                          .sequence = (segment.flags & packet::kTcpSyn) != 0 ? 1000U : 1001U,
                          .acknowledgment = segment.flags == packet::kTcpSyn ? 0U : 1001U};
    if (segment.side == Side::kOutside) std::swap(spec.source, spec.destination);
    std::uint8_t* data = &buffers_[index][kCacheLineBytes];
    std::uint16_t length = kHeaderBytes;
    if (is_ipv6_ && segment.side == Side::kInside) {
      data -= packet::kIpv6ExtraHeaderBytes;
      length += packet::kIpv6ExtraHeaderBytes;
      const Ipv6Address host{kInsideBits | spec.source.address.value, 1};
      const Ipv6Address server = embed_ipv4_address(kNat64Prefix, spec.destination.address);
      std::ranges::copy(test::build_frame(test::make_ipv6_spec(spec, host, server)), data);
    } else {
      std::ranges::copy(test::build_frame(spec), data);
    }
    return {data, 0, length, segment.side};
  }

  void advance_flow(Flow flow, Frame translated) {
    if (flow.protocol != packet::Protocol::kTcp || flow.segment_index + 1U == kSegments.size()) return;
    if (flow.segment_index == 0) {
      packet::Packet packet;
      translated.data += translated.length - kHeaderBytes;
      translated.length = kHeaderBytes;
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

  const std::uint8_t scale_shift_;
  const std::uint8_t idle_shift_;
  const bool is_ipv6_;
  nat::NatState primary_{{.max_connections = 20'000'000U >> scale_shift_}, 16};
  nat::NatState replica_{primary_.layout, 16};
  log::BatchLog log_{std::size_t{64} << 20};
  log::Sequencer sequencer_{1, log::Stream::kMaxCapacityBytes};
  const log::BatchHeader header_{.position = {3, 0}, .flags = nat::kRulesFlags};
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
  alignas(kCacheLineBytes)
      std::array<std::array<std::uint8_t, kCacheLineBytes + kHeaderBytes>, kMaxBurstSize> buffers_{};
  std::size_t burst_count_ = 0;
  std::size_t sent_count_ = 0;
  BatchIndex replayed_batch_ = 0;
  std::vector<log::BatchView> batches_;

 public:
  recovery::Replayer replayer{replica_, recovery::ReplayMode::kApply};
  recovery::ReplayOptions replay_options;
  std::size_t bursts_per_replay = 1;
  bool has_failed = false;
};

}  // namespace ftnat::datapath
