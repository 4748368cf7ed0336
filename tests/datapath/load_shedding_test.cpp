// A real Worker behind a simulated port. The port is also the clock: each frame that the worker finishes lets
// more arrive, so the overload does not depend on this machine's speed.
#include <gtest/gtest-spi.h>

#include <deque>
#include <random>
#include <set>

#include "nat/policy/policy_change.h"
#include "tests/base/manual_clock.h"
#include "tests/datapath/worker_node.h"
#include "tests/packet/ipv6_packet_builder.h"

namespace ftnat::test {
namespace {

constexpr std::uint32_t kInsideBase = 0x64400000;  // 100.64.0.0/16
constexpr std::uint32_t kRemoteBase = 0xC6120000;  // 198.18.0.0/15
constexpr Endpoint kServer{{kRemoteBase}, 443};
constexpr Endpoint kHeavyEndpoint{{kInsideBase + 60'000}, 5000};
constexpr Endpoint kStaticEndpoint{{0xCB007101}, 80};
constexpr Ipv6Prefix kNat64Prefix{{0x0064'FF9B'0001'0000, 0}, 96};
constexpr Ipv6Address kIpv6Host{0x2001'0DB8'0100'0000, 1};
constexpr std::uint32_t kQuietSubscriberCount = 2000;
constexpr std::size_t kQueueCapacity = 4096;
constexpr double kLateDelay = 2000;

enum Traffic : std::uint8_t { kSetup, kHeavy, kEstablished, kNew, kFragments, kGenerated, kTrafficCount };

struct Arrival {
  ByteVector bytes;
  Side side = Side::kInside;
  Traffic traffic = kSetup;
  double time = 0;
};

// A drop-tail receive queue. Time is in units of the cost of one emitted frame.
class SimulatedPort final : public port::PortQueue, public port::QueueSet {
 public:
  void add_arrival(Arrival arrival) {
    ++sent_counts[arrival.traffic];
    arrival.time = time;
    if (queue_.size() < kQueueCapacity) queue_.push_back(std::move(arrival));
  }
  [[nodiscard]] bool is_idle() const { return queue_.empty() && frames_.empty(); }
  [[nodiscard]] bool has_backlog() const { return !queue_.empty(); }

  std::size_t receive(std::span<Frame> frames) override {
    std::size_t count = 0;
    for (; count < frames.size() && !queue_.empty(); queue_.pop_front())
      frames[count++] = create_frame(std::move(queue_.front()));
    return count;
  }
  port::FenceToken take_fence_token(MonotonicNs /*now_ns*/) override { return {}; }
  void wake() override {}
  std::size_t transmit(std::span<const Frame> frames, port::FenceToken /*token*/) override {
    for (const Frame& frame : frames) {
      const Traffic traffic = frames_.at(frame.handle).traffic;
      ++emitted_counts[traffic];
      late_counts[traffic] += time - frames_.at(frame.handle).time > kLateDelay ? 1 : 0;
      if (traffic == kSetup) setup_frames.emplace_back(frame.data, frame.data + frame.length);
      free_buffer(frame);
    }
    time += static_cast<double>(frames.size());
    return frames.size();
  }
  void release(std::span<const Frame> frames) override {
    for (const Frame& frame : frames) free_buffer(frame);
    time += drop_cost * static_cast<double>(frames.size());
  }
  std::optional<Frame> allocate() override {
    if (allocated_handles_.size() == max_allocated_count) return std::nullopt;
    const Frame frame = create_frame({ByteVector(2048), Side::kInside, kGenerated});
    allocated_handles_.insert(frame.handle);
    return frame;
  }
  // The fragments of the heavy source's packets remain kGenerated.
  void inherit_path(Frame& buffer, std::uint32_t received_handle) override {
    if (const Traffic traffic = traffic_by_handle_.at(received_handle); traffic != kHeavy)
      frames_.at(buffer.handle).traffic = traffic_by_handle_.at(buffer.handle) = traffic;
  }
  void wait_for_frames(std::uint32_t /*timeout_us*/) override {}
  [[nodiscard]] double measure_backlog() const override {
    return static_cast<double>(queue_.size()) / kQueueCapacity;
  }
  [[nodiscard]] std::size_t get_buffer_count() const override { return 2 * kQueueCapacity; }

  port::PortQueue& get_queue(std::size_t /*worker_index*/) override { return *this; }

  double time = 0;
  double drop_cost = 0.25;
  std::size_t max_allocated_count = SIZE_MAX;
  std::array<std::size_t, kTrafficCount> sent_counts{};
  std::array<std::size_t, kTrafficCount> emitted_counts{};
  std::array<std::size_t, kTrafficCount> late_counts{};  // Emitted over kLateDelay after their arrival.
  std::vector<ByteVector> setup_frames;

 private:
  Frame create_frame(Arrival arrival) {
    traffic_by_handle_.push_back(arrival.traffic);
    Arrival& stored = frames_[++last_handle_] = std::move(arrival);
    return {stored.bytes.data(), last_handle_, static_cast<std::uint16_t>(stored.bytes.size()), stored.side};
  }

  void free_buffer(Frame frame) {
    frames_.erase(frame.handle);
    allocated_handles_.erase(frame.handle);
  }

  std::deque<Arrival> queue_;
  std::set<std::uint32_t> allocated_handles_;
  std::unordered_map<std::uint32_t, Arrival> frames_;
  std::uint32_t last_handle_ = 0;
  std::vector<Traffic> traffic_by_handle_{kSetup};
};

struct Load {
  // Arrivals for each unit of time.
  double quiet_rate = 0.2;
  double heavy_rate = 2;
  // In units of time.
  double seal_interval = 0;
  double commit_delay = 0;
};

class LoadShedding : public testing::Test {
 protected:
  explicit LoadShedding(const std::function<void(nat::NatSettings&)>& change_settings = {},
                        config::OutputCommit output_commit = config::OutputCommit::kDependency)
      : output_commit_(output_commit) {
    nat::NatSettings settings{.inside_prefixes = {{{kInsideBase}, 16}},
                              .external_prefixes = {{{0xCB007100}, 24}},
                              .max_ports_per_subscriber = 64'000,
                              .max_connections_per_subscriber = 400'000,
                              .static_mappings = {{packet::Protocol::kTcp, kHeavyEndpoint, kStaticEndpoint}}};
    if (change_settings) change_settings(settings);
    const auto policy = nat::derive_policy(state_, settings, {});
    sequencer_.open_batch(1);
    nat::append_policy(state_, sequencer_, log_, {.position = {3, 0}}, policy,
                       nat::encode_policy(policy->get_data()));
    node_.commit_batches(1);
    node_.controller.set_writable_epoch(3);
    node_.controller.set_durable_batch(kMaxBatchIndex);
    node_.run_step();
    for (std::uint32_t index = 0; index < kQuietSubscriberCount; ++index)
      port_.add_arrival({build_frame({.source = {{kInsideBase + index}, 1000}, .destination = kServer})});
    for (std::uint16_t port = 0; port < 1000; ++port)
      port_.add_arrival({build_frame({.source = {kHeavyEndpoint.address, port}, .destination = kServer})});
    run_worker({}, 0, {});
    for (const ByteVector& frame : port_.setup_frames)
      external_.push_back(read_translation({}, frame).source);
  }

  // Runs the worker until `duration` has passed and every frame has left.
  void run_worker(const Load& load, double duration, const std::function<Arrival()>& make_heavy_arrival) {
    double arrival_time = port_.time = 0;
    double seal_time = 0;
    double step_time = -1;
    std::deque<std::pair<double, BatchIndex>> commits;
    do {
      clock_.now_ns = convert_ms_to_ns(now_ms_) + convert_us_to_ns(std::llround(port_.time));
      if (!port_.has_backlog() || port_.time == step_time) port_.time += 16;
      step_time = port_.time;
      const double rate = load.quiet_rate + load.heavy_rate;
      for (; arrival_time < std::min(port_.time, duration); arrival_time += 1 / rate) {
        if (std::bernoulli_distribution(load.heavy_rate / rate)(random_)) {
          port_.add_arrival(make_heavy_arrival());
        } else {
          add_quiet_arrivals();
        }
      }
      if (port_.time >= seal_time && sequencer_.seal_batch({.position = {3, 0}}, log_)) {
        seal_time = port_.time + load.seal_interval;
        commits.emplace_back(port_.time + load.commit_delay, log_.get_last_batch());
        log_.release_batches(log_.get_last_batch());
      }
      for (; !commits.empty() && commits.front().first <= port_.time; commits.pop_front())
        node_.commit_batches(commits.front().second);
      node_.renew_lease();
      node_.run_step();
    } while (port_.time < duration || !port_.is_idle() || !node_.worker.get_held_frames().is_empty());
    now_ms_ += std::llround(port_.time) / 1000 + 1;
  }

  // One in twenty opens a connection, and one in twenty is a datagram of two fragments.
  void add_quiet_arrivals() {
    const std::uint32_t index = random_() % kQuietSubscriberCount;
    const std::uint32_t choice = random_() % 20;
    PacketSpec spec{.source = {{kInsideBase + index}, 1000}, .destination = kServer};
    if (choice == 0) {
      spec.destination.port = 1024 + ++serial_ % 60'000;
      return port_.add_arrival({build_frame(spec), Side::kInside, kNew});
    }
    const Side side = random_() % 2 == 0 ? Side::kInside : Side::kOutside;
    if (side == Side::kOutside) spec = {.source = kServer, .destination = external_[index]};
    if (choice != 1) return port_.add_arrival({build_frame(spec), side, kEstablished});
    spec.payload = make_payload(24);
    spec.identification = ++serial_;
    port_.add_arrival({build_fragment_frame(spec, 0, 16), side, kFragments});
    port_.add_arrival({build_fragment_frame(spec, 16, SIZE_MAX), side, kFragments});
  }

  [[nodiscard]] double get_loss(Traffic traffic) const {
    return 1 - static_cast<double>(port_.emitted_counts[traffic]) /
                   static_cast<double>(port_.sent_counts[traffic]);
  }

  // The onset of a flood overflows the queue once, so the count starts after it.
  void check_quiet_traffic_passes(const Load& load, const std::function<Arrival()>& make_heavy_arrival) {
    run_worker(load, 20'000, make_heavy_arrival);
    port_.sent_counts = port_.emitted_counts = {};
    run_worker(load, 100'000, make_heavy_arrival);
    for (const Traffic traffic : {kEstablished, kNew, kFragments}) {
      EXPECT_GT(port_.sent_counts[traffic], 500U);
      EXPECT_EQ(port_.emitted_counts[traffic], port_.sent_counts[traffic]) << "traffic " << int{traffic};
    }
    EXPECT_GT(get_loss(kHeavy), 0.05);
  }

  Endpoint draw_remote() {
    return {{kRemoteBase + 1 + static_cast<std::uint32_t>(random_() % 100'000)}, draw_port()};
  }
  std::uint16_t draw_port() { return 1024 + random_() % 60'000; }
  static Arrival make_heavy(const PacketSpec& spec, Side side = Side::kInside) {
    return {build_frame(spec), side, kHeavy};
  }
  Arrival make_opening(packet::Protocol protocol, std::uint32_t subscriber_count = 1) {
    const Ipv4Address source{kHeavyEndpoint.address.value +
                             static_cast<std::uint32_t>(random_() % subscriber_count)};
    return make_heavy({.protocol = protocol, .source = {source, 6000}, .destination = draw_remote()});
  }
  Arrival make_later_fragment(Endpoint source, Endpoint destination, Side side) {
    const PacketSpec spec{.source = source,
                          .destination = destination,
                          .identification = draw_port(),
                          .payload = make_payload(24)};
    return {build_fragment_frame(spec, 16, SIZE_MAX), side, kHeavy};
  }
  // One of the heavy subscriber's first flow_count connections.
  Arrival make_data(Side side, std::uint16_t flow_count = 1) {
    const std::uint16_t port = random_() % flow_count;
    return side == Side::kInside
               ? make_heavy({.source = {kHeavyEndpoint.address, port}, .destination = kServer})
               : make_heavy({.source = kServer, .destination = external_[kQuietSubscriberCount + port]},
                            side);
  }

  std::mt19937 random_{1};
  std::uint32_t serial_ = 0;
  std::int64_t now_ms_ = 1000;
  std::vector<Endpoint> external_;  // Of the quiet subscribers, then of the heavy one's connections.
  nat::NatState state_{{.max_connections = 1'000'000}, 1};
  log::BatchLog log_{std::size_t{16} << 20};
  log::Sequencer sequencer_{1, std::size_t{512} << 10};
  SimulatedPort port_;
  ManualClock clock_;
  const config::OutputCommit output_commit_;
  WorkerNode node_{
      0,
      state_,
      sequencer_,
      log_,
      port_,
      clock_,
      std::mt19937_64(1),
      {.replication = {.output_commit = output_commit_}, .datapath = {.worker_count = 1, .busy_poll_us = 0}}};
};

TEST_F(LoadShedding, AnOutboundElephantFlowLosesItsOwnPackets) {
  check_quiet_traffic_passes({}, [&] { return make_data(Side::kInside); });
  EXPECT_GT(static_cast<double>(port_.emitted_counts[kHeavy]), 0.3 * port_.time);  // It keeps the spare time.
}

TEST_F(LoadShedding, AnInboundElephantFlowCostsTheServersOtherClientsNothing) {
  check_quiet_traffic_passes({}, [&] { return make_data(Side::kOutside); });
}

TEST_F(LoadShedding, AnElephantFlowWithAThirdOfTheLoad) {
  check_quiet_traffic_passes({.quiet_rate = 0.72, .heavy_rate = 0.36},
                             [&] { return make_data(Side::kInside); });
}

TEST_F(LoadShedding, OneSubscribersThousandFlows) {
  check_quiet_traffic_passes(
      {}, [&] { return make_data(random_() % 2 == 0 ? Side::kInside : Side::kOutside, 1000); });
}

TEST_F(LoadShedding, AFloodAtOneConnectionSparesItsSubscribersOtherTraffic) {
  check_quiet_traffic_passes({}, [&] {
    return random_() % 100 == 0 ? Arrival{make_data(Side::kInside, 1000).bytes, Side::kInside, kEstablished}
                                : make_data(Side::kOutside);
  });
}

TEST_F(LoadShedding, ASynFloodFromOneSubscriber) {
  check_quiet_traffic_passes({}, [&] { return make_opening(packet::Protocol::kTcp); });
}

TEST_F(LoadShedding, AUdpFloodFromAHundredSubscribers) {
  check_quiet_traffic_passes({}, [&] { return make_opening(packet::Protocol::kUdp, 100); });
}

// An expected failure: a known issue.
TEST_F(LoadShedding, AFloodWithForgedSubscribers) {
  run_worker({}, 50'000, [&] { return make_opening(packet::Protocol::kUdp, 5000); });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_loss(kNew), 0), "get_loss");
}

TEST_F(LoadShedding, AnInboundSynFloodWithForgedSendersAtOneSubscriber) {
  check_quiet_traffic_passes({}, [&] {
    return make_heavy(
        {.protocol = packet::Protocol::kTcp, .source = draw_remote(), .destination = kStaticEndpoint},
        Side::kOutside);
  });
}

// Dropping a packet costs the same whoever decides it, so these floods keep the queue full of their own.
class UnrelievedLoadShedding : public LoadShedding {
 protected:
  void check_new_connections_lose_no_more_than_established_ones(
      const std::function<Arrival()>& make_arrival) {
    port_.drop_cost = 1;
    run_worker({.quiet_rate = 0.4, .heavy_rate = 1}, 100'000, make_arrival);
    EXPECT_GT(get_loss(kEstablished), 0.1);
    EXPECT_NEAR(get_loss(kNew), get_loss(kEstablished), 0.05);
  }
};

TEST_F(UnrelievedLoadShedding, AnElephantFlow) {
  check_new_connections_lose_no_more_than_established_ones([&] { return make_data(Side::kInside); });
}

TEST_F(UnrelievedLoadShedding, AFragmentFloodFromOneSubscriber) {
  check_new_connections_lose_no_more_than_established_ones(
      [&] { return make_later_fragment(kHeavyEndpoint, kServer, Side::kInside); });
}

TEST_F(UnrelievedLoadShedding, AFragmentFloodWithForgedSenders) {
  check_new_connections_lose_no_more_than_established_ones(
      [&] { return make_later_fragment(draw_remote(), kStaticEndpoint, Side::kOutside); });
}

TEST_F(UnrelievedLoadShedding, AScanOfThePoolWithForgedSenders) {
  check_new_connections_lose_no_more_than_established_ones([&] {
    const Endpoint target{{0xCB007100 + static_cast<std::uint32_t>(random_() % 256)}, draw_port()};
    return make_heavy({.source = draw_remote(), .destination = target}, Side::kOutside);
  });
}

TEST_F(UnrelievedLoadShedding, ForgedInsideAddresses) {
  check_new_connections_lose_no_more_than_established_ones(
      [&] { return make_heavy({.source = draw_remote(), .destination = kServer}); });
}

TEST_F(LoadShedding, ASynFloodThatFillsTheHoldQueue) {
  check_quiet_traffic_passes({.heavy_rate = 0.5, .commit_delay = 12'000},
                             [&] { return make_opening(packet::Protocol::kTcp); });
}

// Every segment moves the watermark, so each waits for a commit.
TEST_F(LoadShedding, AnElephantFlowThatFillsTheHoldQueue) {
  PacketSpec spec{
      .protocol = packet::Protocol::kTcp, .source = {kHeavyEndpoint.address, 7000}, .destination = kServer};
  port_.add_arrival({build_frame(spec)});
  run_worker({}, 0, {});
  port_.add_arrival({build_frame({.protocol = packet::Protocol::kTcp,
                                  .source = kServer,
                                  .destination = read_translation({}, port_.setup_frames.back()).source,
                                  .tcp_flags = packet::kTcpSyn | packet::kTcpAck,
                                  .acknowledgment = 1001}),
                     Side::kOutside});
  spec.tcp_flags = packet::kTcpAck;
  spec.acknowledgment = 1001;
  check_quiet_traffic_passes({.heavy_rate = 0.5, .commit_delay = 12'000}, [&] {
    spec.sequence += 140;
    return make_heavy(spec);
  });
}

TEST_F(LoadShedding, AHairpinStreamThatFillsTheHoldQueue) {
  const PacketSpec hairpin{.source = {kHeavyEndpoint.address, 0}, .destination = external_[0]};
  port_.add_arrival(
      {build_frame({.source = {{kInsideBase}, 1000}, .destination = external_[kQuietSubscriberCount]})});
  port_.add_arrival({build_frame(hairpin)});
  run_worker({}, 0, {});
  check_quiet_traffic_passes({.heavy_rate = 0.5, .commit_delay = 12'000},
                             [&] { return make_heavy(hairpin); });
}

TEST_F(LoadShedding, AStreamThatTheNatFragmentsFillsTheHoldQueue) {
  const Arrival oversized = make_heavy(
      {.source = {kHeavyEndpoint.address, 0}, .destination = kServer, .payload = make_payload(1600)});
  check_quiet_traffic_passes({.heavy_rate = 0.25, .commit_delay = 18'000},
                             [&] { return Arrival(oversized); });
}

TEST_F(LoadShedding, SteadyPacketsBehindAFewOversizedOnesFillTheHoldQueue) {
  check_quiet_traffic_passes({.heavy_rate = 0.5, .commit_delay = 12'000}, [&] {
    return make_heavy({.source = {kHeavyEndpoint.address, 0},
                       .destination = kServer,
                       .payload = make_payload(random_() % 500 == 0 ? 1600 : 8)});
  });
}

TEST_F(LoadShedding, IcmpErrorsOfAnInsideRouterFillTheHoldQueue) {
  const Arrival error = make_heavy(
      make_icmp_error({0xC0A80101}, 3, 3, {.source = kServer, .destination = {kHeavyEndpoint.address, 0}}));
  check_quiet_traffic_passes({.heavy_rate = 0.5, .commit_delay = 12'000}, [&] { return Arrival(error); });
}

TEST_F(LoadShedding, FragmentsFromAForgedInsideAddressFillTheHoldQueue) {
  const PacketSpec spec{.source = {{0xC0A80101}, 1000}, .destination = kServer, .payload = make_payload(24)};
  check_quiet_traffic_passes({.heavy_rate = 0.5, .commit_delay = 12'000}, [&] {
    return Arrival{build_fragment_frame(spec, 0, 16), Side::kInside, kHeavy};
  });
}

TEST_F(LoadShedding, InboundFragmentsPassBesideAFullHoldQueue) {
  const Arrival oversized = make_heavy(
      {.source = {kHeavyEndpoint.address, 0}, .destination = kServer, .payload = make_payload(1600)});
  for (std::size_t index = 0; index < kQueueCapacity * 3 / 4; ++index) port_.add_arrival(oversized);
  run_worker({.quiet_rate = 0, .heavy_rate = 0.2, .commit_delay = 15'000}, 15'000, [&] {
    const PacketSpec spec{.source = kServer,
                          .destination = external_[0],
                          .identification = static_cast<std::uint16_t>(++serial_),
                          .payload = make_payload(24)};
    port_.add_arrival({build_fragment_frame(spec, 0, 16), Side::kOutside, kFragments});
    return Arrival{build_fragment_frame(spec, 16, SIZE_MAX), Side::kOutside, kFragments};
  });
  EXPECT_EQ(get_loss(kFragments), 0);
}

TEST_F(LoadShedding, AScanLeavesBarrierWaitsForTheOthers) {
  const auto add_scan_packets = [&](Ipv4Address sender, std::size_t count) {
    for (; count > 0; --count)
      port_.add_arrival(
          make_heavy({.source = {sender, 1}, .destination = {{0xCB0071FF}, draw_port()}}, Side::kOutside));
    ++clock_.now_ns;  // After the last read barrier.
    node_.run_until_idle();
  };
  for (int burst = 0; burst < 64; ++burst) add_scan_packets({kRemoteBase + 1}, 64);
  const std::size_t held_count = node_.worker.get_held_frames().get_frame_count();
  add_scan_packets({kRemoteBase + 2}, 10);
  EXPECT_EQ(node_.worker.get_held_frames().get_frame_count(), held_count + 10);
}

// Each of 200 subscribers has a tunnel to a host of its own.
class TunnelLoadShedding : public LoadShedding {
 protected:
  static constexpr std::uint32_t kTunnelCount = 200;

  void open_tunnel(Ipv4Address subscriber) {
    const Endpoint remote{{kRemoteBase + 110'000 + static_cast<std::uint32_t>(replies_.size())}};
    port_.add_arrival({build_frame({.protocol = packet::Protocol::kEsp,
                                    .source = {subscriber},
                                    .destination = remote,
                                    .payload = make_payload(24)})});
    run_worker({}, 0, {});
    const Ipv4Address external{read_be(port_.setup_frames.back(), 14 + packet::kIpSourceOffset, 4)};
    replies_.push_back(build_frame({.protocol = packet::Protocol::kEsp,
                                    .source = remote,
                                    .destination = {external},
                                    .payload = make_payload(24)}));
  }
  TunnelLoadShedding()
      : LoadShedding([](nat::NatSettings& settings) {
          settings.external_prefixes = {{{0xCB007100}, 25}};
        }) {
    for (std::uint32_t index = 0; index < kTunnelCount; ++index) open_tunnel({kInsideBase + index});
  }
  Arrival make_tunnel_packet() { return {replies_[random_() % kTunnelCount], Side::kOutside, kEstablished}; }

  std::vector<ByteVector> replies_;
};

TEST_F(TunnelLoadShedding, AnElephantFlowCostsTheTunnelsNothing) {
  check_quiet_traffic_passes({.quiet_rate = 0.15, .heavy_rate = 1.6}, [&] {
    return random_() % 4 == 0 ? make_tunnel_packet() : make_data(Side::kOutside);
  });
}

TEST_F(TunnelLoadShedding, OneSubscribersTunnelsCostThoseOfItsAddressNothing) {
  for (std::uint32_t index = 0; index < 100; ++index) open_tunnel({kInsideBase});
  check_quiet_traffic_passes({.quiet_rate = 0, .heavy_rate = 2}, [&] {
    if (random_() % 10 == 0) add_quiet_arrivals();
    return random_() % 20 == 0
               ? Arrival{replies_[1 + random_() % (kTunnelCount - 1)], Side::kOutside, kEstablished}
               : Arrival{replies_[kTunnelCount + random_() % 100], Side::kOutside, kHeavy};
  });
}

// Each of 200 subscribers has opened a connection to one server.
class ServerLoadShedding : public LoadShedding {
 protected:
  static constexpr Endpoint kFloodServer{{kRemoteBase + 120'000}, 443};

  // Returns the external endpoint.
  Endpoint send_outbound(const PacketSpec& spec) {
    port_.add_arrival({build_frame(spec)});
    run_worker({}, 0, {});
    return read_translation({}, port_.setup_frames.back()).source;
  }
  void open_connections(packet::Protocol protocol) {
    for (std::uint32_t index = 0; index < 200; ++index) {
      PacketSpec outbound{
          .protocol = protocol, .source = {{kInsideBase + index}, 2000}, .destination = kFloodServer};
      replies_.push_back({.protocol = protocol,
                          .source = kFloodServer,
                          .destination = send_outbound(outbound),
                          .tcp_flags = packet::kTcpSyn | packet::kTcpAck,
                          .sequence = 500,
                          .acknowledgment = ++outbound.sequence});
      port_.add_arrival({build_frame(replies_.back()), Side::kOutside});
      run_worker({}, 0, {});
      outbound.tcp_flags = replies_.back().tcp_flags = packet::kTcpAck;
      outbound.acknowledgment = ++replies_.back().sequence;
      send_outbound(outbound);
    }
  }
  PacketSpec& draw_reply() { return replies_[random_() % (replies_.size() - 1)]; }

  std::vector<PacketSpec> replies_;
};

TEST_F(ServerLoadShedding, ItsFirstFragmentsOverloadTheWorkerAndItsSteadyPacketsPass) {
  open_connections(packet::Protocol::kUdp);
  check_quiet_traffic_passes({}, [&] {
    if (random_() % 50 == 0) return Arrival{build_frame(replies_.back()), Side::kOutside, kEstablished};
    PacketSpec spec = draw_reply();
    spec.identification = ++serial_;
    spec.payload = make_payload(24);
    return Arrival{build_fragment_frame(spec, 0, 16), Side::kOutside, kHeavy};
  });
}

TEST_F(ServerLoadShedding, ItsResetsOverloadTheWorker) {
  open_connections(packet::Protocol::kTcp);
  check_quiet_traffic_passes({}, [&] {
    PacketSpec spec = draw_reply();
    spec.tcp_flags = packet::kTcpRst;
    return make_heavy(spec, Side::kOutside);
  });
}

// Neither changes its row, so each is the connection's first.
TEST_F(ServerLoadShedding, ItsFragmentedAndCorruptResetsOverloadTheWorker) {
  open_connections(packet::Protocol::kTcp);
  check_quiet_traffic_passes({}, [&] {
    PacketSpec spec = draw_reply();
    spec.tcp_flags = packet::kTcpRst;
    spec.identification = ++serial_;
    spec.payload = make_payload(24);
    ByteVector frame = random_() % 2 == 0 ? build_fragment_frame(spec, 0, 24) : build_frame(spec);
    frame.back() ^= 1;
    return Arrival{frame, Side::kOutside, kHeavy};
  });
}

TEST_F(ServerLoadShedding, ItsOutOfWindowSegmentsLeaveBarrierWaitsForTheOthers) {
  open_connections(packet::Protocol::kTcp);
  const auto run_burst = [&] {
    ++clock_.now_ns;  // After the last read barrier.
    node_.run_until_idle();
  };
  for (int count = 1; count <= 4096; ++count) {
    PacketSpec spec = draw_reply();
    spec.sequence += 1U << 30;
    port_.add_arrival(make_heavy(spec, Side::kOutside));
    if (count % 64 == 0) run_burst();
  }
  const std::size_t held_count = node_.worker.get_held_frames().get_frame_count();
  for (int count = 0; count < 10; ++count)
    port_.add_arrival(
        {build_frame({.source = kServer, .destination = {{0xCB0071FF}, draw_port()}}), Side::kOutside});
  run_burst();
  EXPECT_EQ(node_.worker.get_held_frames().get_frame_count(), held_count + 10);
}

// They are a third of the packets that need the primary.
TEST_F(ServerLoadShedding, AnOverloadOfOpeningsCostsAPopularServerNoHandshakeOrFin) {
  std::deque<PacketSpec> segments;
  for (std::uint32_t index = 0; index < 20'000; ++index) {
    const PacketSpec syn{.protocol = packet::Protocol::kTcp,
                         .source = {{kInsideBase + index}, 2000},
                         .destination = kFloodServer};
    segments.push_back({.protocol = packet::Protocol::kTcp,
                        .source = kFloodServer,
                        .destination = send_outbound(syn),
                        .tcp_flags = packet::kTcpSyn | packet::kTcpAck,
                        .sequence = 500,
                        .acknowledgment = syn.sequence + 1});
  }
  run_worker({.quiet_rate = 0, .heavy_rate = 1.4}, 60'000, [&] {
    if (random_() % 3 != 0)
      return make_heavy(
          {.protocol = packet::Protocol::kTcp,
           .source = {{kInsideBase + static_cast<std::uint32_t>(random_() % 50'000)}, draw_port()},
           .destination = kServer});
    PacketSpec segment = segments.front();
    segments.pop_front();
    Arrival arrival{build_frame(segment), Side::kOutside, kEstablished};
    segment.tcp_flags = packet::kTcpFin | packet::kTcpAck;
    ++segment.sequence;
    segments.push_back(segment);
    return arrival;
  });
  EXPECT_GT(get_loss(kHeavy), 0.1);
  EXPECT_EQ(get_loss(kEstablished), 0);
}

class FullConeLoadShedding : public LoadShedding {
 protected:
  FullConeLoadShedding()
      : LoadShedding(
            [](nat::NatSettings& settings) { settings.filtering = nat::Filtering::kEndpointIndependent; }) {}
};

// The flood has the address of the server, whose other connections the subscribers have opened.
TEST_F(FullConeLoadShedding, AHostFloodsTheConnectionsThatItHasOpened) {
  const auto make_flood_packet = [&](std::uint32_t index) {
    return make_heavy({.source = {kServer.address, 9}, .destination = external_[index]}, Side::kOutside);
  };
  for (std::uint32_t index = 0; index < 1000; ++index) port_.add_arrival(make_flood_packet(index));
  run_worker({}, 0, {});
  check_quiet_traffic_passes({}, [&] { return make_flood_packet(random_() % 1000); });
}

class Ipv6LoadShedding : public LoadShedding {
 protected:
  Ipv6LoadShedding()
      : LoadShedding([](nat::NatSettings& settings) {
          settings.nat64 = {
              .prefix = kNat64Prefix, .inside_prefixes = {{{kIpv6Host.high, 0}, 40}}, .max_subscribers = 64};
        }) {}
};

TEST_F(Ipv6LoadShedding, SteadyPacketsBehindAFewFragmentedOnesFillTheHoldQueue) {
  const Ipv6Spec spec =
      make_ipv6_spec({.source = {{}, 1000}, .destination = kServer, .payload = make_payload(24)}, kIpv6Host,
                     embed_ipv4_address(kNat64Prefix, kServer.address));
  port_.add_arrival({build_frame(spec)});
  run_worker({}, 0, {});
  check_quiet_traffic_passes({.heavy_rate = 0.5, .commit_delay = 12'000}, [&] {
    return Arrival{random_() % 2000 == 0
                       ? build_fragment_frame(spec.with(&Ipv6Spec::fragment_identification, ++serial_), 0, 16)
                       : build_frame(spec),
                   Side::kInside, kHeavy};
  });
}

class CountedLoadShedding : public LoadShedding {
 protected:
  CountedLoadShedding() : LoadShedding({}, config::OutputCommit::kAll) {}
};

TEST_F(CountedLoadShedding, AnElephantFlowThatWaitsForItsCountsLosesItsOwnPackets) {
  check_quiet_traffic_passes({.quiet_rate = 0.12, .heavy_rate = 0.5, .commit_delay = 12'000},
                             [&] { return make_data(Side::kInside); });
}

TEST_F(CountedLoadShedding, AnElephantFlowThatThePortHasRoomForLosesNothing) {
  run_worker({.quiet_rate = 0.02, .heavy_rate = 0.25, .commit_delay = 12'000}, 100'000,
             [&] { return make_data(Side::kInside); });
  EXPECT_EQ(port_.emitted_counts, port_.sent_counts);
}

TEST_F(LoadShedding, ABurstThatFillsTheHoldQueueLosesNothing) {
  const Arrival oversized = make_heavy(
      {.source = {kHeavyEndpoint.address, 0}, .destination = kServer, .payload = make_payload(1600)});
  for (std::size_t index = 0; index < kQueueCapacity; ++index) port_.add_arrival(oversized);
  run_worker({.commit_delay = 12'000}, 0, {});
  EXPECT_EQ(port_.emitted_counts[kGenerated], 2 * kQueueCapacity);
}

TEST_F(LoadShedding, AHeldStreamLosesNothingWhileAnswersAreOverdue) {
  const Arrival oversized = make_heavy(
      {.source = {kHeavyEndpoint.address, 0}, .destination = kServer, .payload = make_payload(1600)});
  for (const double duration : {50'000, 150'000}) {
    run_worker({.quiet_rate = 0, .heavy_rate = 0.1, .commit_delay = duration + 10'000}, duration,
               [&] { return Arrival(oversized); });
    EXPECT_EQ(port_.emitted_counts[kGenerated], 2 * port_.sent_counts[kHeavy]);
  }
}

// The port has as few buffers of its own as a ring.
class OverflowRelease : public LoadShedding {
 protected:
  static constexpr std::uint16_t kFlowCount = 3000;

  OverflowRelease() { port_.max_allocated_count = 128; }

  void send_packets(const std::vector<Arrival>& arrivals) {
    for (const Arrival& arrival : arrivals) {
      port_.add_arrival(arrival);
      run_worker({}, 0, {});
    }
  }
  // No request runs until all have arrived.
  void send_during_takeover(const std::vector<Arrival>& arrivals) {
    node_.controller.set_writable_epoch(0);
    for (std::size_t index = 0; index < arrivals.size(); ++index) {
      port_.add_arrival(arrivals[index]);
      if (index % 100 != 99) continue;
      clock_.now_ns = convert_ms_to_ns(++now_ms_);
      node_.renew_lease();
      node_.run_until_idle();
    }
    ASSERT_GT(node_.worker.get_held_frames().get_added_overflow_count(), 1000U);
    node_.controller.set_writable_epoch(3);
    run_worker({.seal_interval = 5000, .commit_delay = 1000}, 0, {});
  }
  static Endpoint get_inside_endpoint(std::uint32_t index) {
    return {{kInsideBase + index % kQuietSubscriberCount}, static_cast<std::uint16_t>(2000 + index)};
  }
};

// The ACK is steady until its RST has been judged, and then needs the primary.
TEST_F(OverflowRelease, CopiesWhoseVerdictsAreRevokedKeepNoBuffer) {
  const auto make_segments = [](std::uint8_t flags, std::uint32_t sequence, std::vector<Arrival>& arrivals,
                                Traffic traffic) {
    for (std::uint32_t index = 0; index < kFlowCount; ++index) {
      const PacketSpec spec{.protocol = packet::Protocol::kTcp,
                            .source = get_inside_endpoint(index),
                            .destination = kServer,
                            .tcp_flags = flags,
                            .sequence = sequence,
                            .acknowledgment = 501};
      arrivals.push_back({build_frame(spec), Side::kInside, traffic});
    }
  };
  std::vector<Arrival> arrivals;
  port_.setup_frames.clear();
  make_segments(packet::kTcpSyn, 100, arrivals, kSetup);
  send_packets(std::exchange(arrivals, {}));
  for (const ByteVector& frame : std::exchange(port_.setup_frames, {})) {
    const PacketSpec spec{.protocol = packet::Protocol::kTcp,
                          .source = kServer,
                          .destination = read_translation({}, frame).source,
                          .tcp_flags = packet::kTcpSyn | packet::kTcpAck,
                          .sequence = 500,
                          .acknowledgment = 101};
    arrivals.push_back({build_frame(spec), Side::kOutside});
  }
  make_segments(packet::kTcpAck, 101, arrivals, kSetup);
  send_packets(std::exchange(arrivals, {}));

  make_segments(packet::kTcpRst, 101, arrivals, kEstablished);
  make_segments(packet::kTcpAck, 101, arrivals, kEstablished);
  make_segments(packet::kTcpAck, 101, arrivals, kEstablished);
  send_during_takeover(arrivals);
  EXPECT_EQ(port_.emitted_counts[kEstablished], arrivals.size());
}

TEST_F(OverflowRelease, CopiesLeaveBuffersForTheFragmentsOfEarlierOnes) {
  std::vector<Arrival> arrivals;
  for (std::uint32_t index = 0; index < 4 * kFlowCount; ++index) {
    const PacketSpec spec{
        .source = get_inside_endpoint(index), .destination = kServer, .payload = make_payload(1600)};
    arrivals.push_back({build_frame(spec), Side::kInside, kNew});
  }
  send_during_takeover(arrivals);
  EXPECT_EQ(port_.emitted_counts[kNew], 2 * arrivals.size());
}

// The last fragment comes first, so each release adds two copies to the Translator.
TEST_F(OverflowRelease, FragmentsThatMustBeSplitWaitForRoomInTheTranslator) {
  std::vector<Arrival> arrivals;
  for (std::uint16_t index = 0; index < 2 * kFlowCount; ++index) {
    const PacketSpec spec{.source = get_inside_endpoint(index),
                          .destination = kServer,
                          .identification = index,
                          .payload = make_payload(3192)};
    arrivals.push_back({build_fragment_frame(spec, 1600, SIZE_MAX), Side::kInside, kNew});
    arrivals.push_back({build_fragment_frame(spec, 0, 1600), Side::kInside, kNew});
  }
  send_during_takeover(arrivals);
  EXPECT_EQ(port_.emitted_counts[kNew], 2 * arrivals.size());
}

TEST_F(LoadShedding, OverdueAnswersCauseNoRefusal) {
  run_worker({.quiet_rate = 0.05, .heavy_rate = 0.05, .commit_delay = 300'000}, 300'000, [&] {
    return Arrival{make_opening(packet::Protocol::kTcp, 2000).bytes, Side::kInside, kNew};
  });
  EXPECT_GT(port_.sent_counts[kNew], kQueueCapacity);
  EXPECT_EQ(port_.emitted_counts[kNew], port_.sent_counts[kNew]);
  EXPECT_EQ(port_.emitted_counts[kEstablished], port_.sent_counts[kEstablished]);
}

TEST_F(LoadShedding, AStreamThatFillsTheOverflowLosesOnlyItsOwnPackets) {
  const Arrival oversized = make_heavy(
      {.source = {kHeavyEndpoint.address, 0}, .destination = kServer, .payload = make_payload(1600)});
  run_worker({.quiet_rate = 0.05, .heavy_rate = 0.2, .commit_delay = 200'000}, 200'000,
             [&] { return Arrival(oversized); });
  EXPECT_LT(port_.emitted_counts[kGenerated], 2 * port_.sent_counts[kHeavy]);
  EXPECT_EQ(port_.emitted_counts[kNew], port_.sent_counts[kNew]);
  EXPECT_EQ(port_.emitted_counts[kEstablished], port_.sent_counts[kEstablished]);
}

TEST_F(LoadShedding, ASubscriberWithManyHeldStreamsKeepsItsSteadyPackets) {
  const Load load{.heavy_rate = 0.2, .commit_delay = 40'000};
  const auto make_arrival = [&] {
    if (random_() % 50 == 0) return Arrival{make_data(Side::kInside).bytes, Side::kInside, kEstablished};
    return make_heavy({.source = {kHeavyEndpoint.address, static_cast<std::uint16_t>(1 + random_() % 100)},
                       .destination = kServer,
                       .payload = make_payload(1600)});
  };
  run_worker(load, 2 * load.commit_delay, make_arrival);
  check_quiet_traffic_passes(load, make_arrival);
}

TEST_F(LoadShedding, CountsThatFillHalfOfTheStreamCostNobodyAPacket) {
  run_worker({.quiet_rate = 0.1, .heavy_rate = 0.85, .seal_interval = 50'000}, 120'000,
             [&] { return make_data(Side::kInside); });
  EXPECT_GT(port_.sent_counts[kNew], 500U);
  EXPECT_EQ(port_.emitted_counts, port_.sent_counts);
}

TEST_F(LoadShedding, AGeneralOverloadLosesNewConnectionsBeforeEstablishedOnes) {
  run_worker({.quiet_rate = 0.975, .heavy_rate = 0}, 300'000, {});
  EXPECT_GT(get_loss(kNew), 0.1);
  EXPECT_EQ(get_loss(kEstablished), 0);
  EXPECT_EQ(get_loss(kFragments), 0);
}

// An opening costs 1 and its refusal 1/4, so the capacity is 2/5 of the 1.6 that arrive.
TEST_F(LoadShedding, AnOverloadOfOpeningsLosesOnlyTheExcess) {
  const auto make_arrival = [&] {
    const Endpoint source{{kInsideBase + static_cast<std::uint32_t>(random_() % 50'000)}, draw_port()};
    return make_heavy({.protocol = packet::Protocol::kTcp, .source = source, .destination = kServer});
  };
  run_worker({.quiet_rate = 0.1, .heavy_rate = 1.6}, 40'000, make_arrival);
  port_.sent_counts = port_.emitted_counts = {};
  run_worker({.quiet_rate = 0.1, .heavy_rate = 1.6}, 100'000, make_arrival);
  EXPECT_NEAR(get_loss(kHeavy), 0.6, 0.06);
  EXPECT_EQ(get_loss(kEstablished), 0);
}

// A client repeats the SYN of an admitted connection if the SYN-ACK was lost, as it may be in a crash.
TEST_F(LoadShedding, AnOverloadOfOpeningsRefusesNoRepeatedSyn) {
  const auto make_syn = [](std::uint32_t index, std::uint16_t port, Traffic traffic) {
    const PacketSpec spec{
        .protocol = packet::Protocol::kTcp, .source = {{kInsideBase + index}, port}, .destination = kServer};
    return Arrival{build_frame(spec), Side::kInside, traffic};
  };
  for (std::uint32_t index = 0; index < kQuietSubscriberCount; ++index)
    port_.add_arrival(make_syn(index, 999, kSetup));
  run_worker({}, 0, {});
  const auto make_arrival = [&] {
    return random_() % 20 == 0 ? make_syn(random_() % kQuietSubscriberCount, 999, kEstablished)
                               : make_syn(random_() % 50'000, draw_port(), kHeavy);
  };
  run_worker({.quiet_rate = 0, .heavy_rate = 1.6}, 40'000, make_arrival);
  port_.sent_counts = port_.emitted_counts = {};
  run_worker({.quiet_rate = 0, .heavy_rate = 1.6}, 60'000, make_arrival);
  EXPECT_GT(get_loss(kHeavy), 0.4);
  EXPECT_EQ(get_loss(kEstablished), 0);
}

// The burst is too short to be an overload, and leaves 3 ms of backlog.
TEST_F(LoadShedding, ABurstOfOpeningsDelaysNoEstablishedPacketAndLosesNothing) {
  run_worker({.quiet_rate = 0.1, .heavy_rate = 1.3}, 7500, [&] {
    const Endpoint source{{kInsideBase + static_cast<std::uint32_t>(random_() % 50'000)}, draw_port()};
    return make_heavy({.protocol = packet::Protocol::kTcp, .source = source, .destination = kServer});
  });
  EXPECT_EQ(port_.emitted_counts, port_.sent_counts);
  EXPECT_GT(port_.late_counts[kHeavy], 0U);
  EXPECT_EQ(port_.late_counts[kEstablished], 0U);
}

// The primary would refuse a RST that it got before its SYN.
TEST_F(LoadShedding, ADeferredOpeningIsRequestedAndEmittedBeforeTheNextPacketOfItsFlow) {
  std::deque<PacketSpec> syns;
  port_.setup_frames.clear();
  run_worker({.quiet_rate = 0, .heavy_rate = 1.4}, 7500, [&] {
    if (syns.size() > 300 && random_() % 8 == 0) {
      PacketSpec reset = syns[syns.size() - 300];
      syns.erase(syns.end() - 300);
      reset.tcp_flags = packet::kTcpRst;
      ++reset.sequence;
      return Arrival{build_frame(reset)};
    }
    return Arrival{build_frame(syns.emplace_back(PacketSpec{.protocol = packet::Protocol::kTcp,
                                                            .source = {{kInsideBase + ++serial_}, 7000},
                                                            .destination = kServer}))};
  });
  EXPECT_EQ(port_.emitted_counts, port_.sent_counts);
  std::set<Endpoint> sources;
  for (const ByteVector& frame : port_.setup_frames) {
    constexpr std::size_t kFlagsOffset =
        packet::kEthernetHeaderBytes + packet::kIpHeaderBytes + packet::kTcpFlagsOffset;
    EXPECT_EQ(sources.insert(read_translation({}, frame).source).second,
              frame[kFlagsOffset] == packet::kTcpSyn);
  }
}

TEST_F(LoadShedding, AGeneralOverloadRefusesNewConnectionsDespiteASmallElephantFlow) {
  run_worker({.quiet_rate = 3, .heavy_rate = 1}, 100'000, [&] { return make_data(Side::kInside); });
  EXPECT_GT(get_loss(kNew), 0.9);
  EXPECT_LT(get_loss(kEstablished), 0.8);
}

TEST_F(LoadShedding, AFlowWithAFewPercentOfAGeneralOverloadIsLeftAlone) {
  run_worker({.quiet_rate = 0.87, .heavy_rate = 0.11}, 300'000, [&] { return make_data(Side::kInside); });
  EXPECT_GT(get_loss(kNew), 0.1);
  EXPECT_EQ(get_loss(kHeavy), 0);
}

TEST_F(LoadShedding, ABacklogThatDrainsByItselfCostsAnElephantFlowNothing) {
  for (std::size_t index = 0; index < kQueueCapacity; ++index) port_.add_arrival(make_data(Side::kInside));
  run_worker({.quiet_rate = 0, .heavy_rate = 0.5}, 20'000, [&] { return make_data(Side::kInside); });
  EXPECT_EQ(get_loss(kHeavy), 0);
}

}  // namespace
}  // namespace ftnat::test
