// Times the peer network and the tunnel, on loopback.
#include <benchmark/benchmark.h>

#include <thread>

#include "base/clock.h"
#include "peer/handshake_set.h"
#include "peer/socket_network.h"
#include "port/tunnel/data_socket.h"
#include "tests/base/free_port.h"
#include "tests/peer/handshake_pair.h"

namespace ftnat::peer {
namespace {

// The work of both ends, without a network.
void measure_handshake(benchmark::State& state) {
  const TlsOptions dialer{{}, "peer", 0};
  const TlsOptions acceptor{{}, "peer", 1};
  while (state.KeepRunning()) HandshakePair(dialer, acceptor).exchange_bytes();
}
BENCHMARK(measure_handshake);

struct EchoNode final : group::PeerListener {
  void handle_datagram(NodeIndex, Bytes) override {}
  void handle_message(NodeIndex peer, Bytes payload) override {
    ++message_count;
    if (peer == 0) network->send_message(peer, {}, payload.first(32));
  }
  void handle_connection_reset(NodeIndex) override { ++reset_count; }

  std::unique_ptr<group::PeerNetwork> network;
  std::int64_t message_count = 0;
  int reset_count = 0;
};

// One batch to one busy-polling peer and its acknowledgement. Size 0 measures an idle poll. The second
// argument adds a client that meanwhile starts handshakes with a wrong key as fast as the primary refuses
// them.
void measure_peer_round_trip(benchmark::State& state) {
  PeerNetworkOptions options{.addresses = {find_free_address(), find_free_address(), find_free_address()}};
  std::array<EchoNode, 2> nodes;
  for (EchoNode& node : nodes) {
    node.network = create_socket_network(options);
    ++options.self;
  }
  const std::jthread replica([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) nodes[1].network->poll(nodes[1], 0);
  });
  EchoNode& primary = nodes[0];
  while (primary.reset_count == 0) primary.network->poll(primary, 1000);
  const std::jthread stranger([&, is_enabled = state.range(1) != 0](const std::stop_token& stop) {
    const TlsOptions tls_options{generate_shared_key(), "peer", 2};
    const Endpoint endpoint = get_listen_endpoint(options.addresses[0]);
    for (HandshakeSet handshakes; is_enabled && !stop.stop_requested();
         handshakes.advance_handshakes(1'000'000)) {
      if (handshakes.is_empty()) handshakes.dial_peer(endpoint.address, endpoint, {tls_options, {}, 0});
    }
  });
  const std::vector<std::uint8_t> batch(state.range(0));
  while (state.KeepRunning()) {
    const std::int64_t expected_count =
        primary.message_count + (batch.empty() ? 0 : primary.network->send_message(1, {}, batch));
    do primary.network->poll(primary, 0);
    while (primary.message_count < expected_count && primary.reset_count == 1);
  }
  if (primary.reset_count != 1) state.SkipWithError("the connection was reset");
}
BENCHMARK(measure_peer_round_trip)->ArgsProduct({{0, 256, 4000, 30'000}, {0}})->Args({256, 1})->UseRealTime();

// Hands out one buffer for every frame.
struct SingleBufferQueue final : port::PortQueue {
  std::size_t receive(std::span<Frame>) override { return 0; }
  port::FenceToken take_fence_token(MonotonicNs) override { return {}; }
  std::size_t transmit(std::span<const Frame>, port::FenceToken) override { return 0; }
  void release(std::span<const Frame>) override {}
  std::optional<Frame> allocate() override {
    return Frame{buffer.data(), 0, static_cast<std::uint16_t>(buffer.size())};
  }
  void wait_for_frames(std::uint32_t) override {}
  void wake() override {}
  [[nodiscard]] double measure_backlog() const override { return 0; }
  [[nodiscard]] std::size_t get_buffer_count() const override { return 1; }

  std::array<std::uint8_t, 1000> buffer{};
};

// One thread sends and receives bursts of frames. Arguments: MTU, burst size, frame size, encryption.
void measure_tunnel_hop(benchmark::State& state) {
  const HostPort gateway = find_free_address();
  SingleBufferQueue queue;
  port::DataChannel channel({.mtu = static_cast<std::uint16_t>(state.range(0))}, state.range(3) != 0);
  port::DataSocket socket(gateway, queue, [&](const port::DataHeader&, MutableBytes datagram) {
    return channel.cipher.open_datagram(datagram);
  });
  channel.path.destination = {get_listen_endpoint(gateway).address, socket.get_port()};
  std::vector<Frame> frames(state.range(1),
                            Frame{queue.buffer.data(), 0, static_cast<std::uint16_t>(state.range(2))});
  while (state.KeepRunning()) {
    socket.send_frames(frames, channel, {});
    socket.flush_frames(channel, {});
    for (std::size_t count = 0; count < frames.size();) count += socket.receive_frames(frames);
  }
  state.SetItemsProcessed(state.iterations() * state.range(1));
}
BENCHMARK(measure_tunnel_hop)->ArgsProduct({{1500, 65535}, {1, 32}, {80, 1000}, {0, 1}});

}  // namespace
}  // namespace ftnat::peer
