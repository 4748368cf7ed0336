#include "tests/simulation/simulated_network.h"

#include "tests/simulation/process.h"

namespace ftnat::simulation {
namespace {

constexpr std::size_t kMaxArrivalCount = 200;  // A full socket buffer drops the newest datagrams.

}  // namespace

class SimulatedNetwork::Channel final : public group::BulkChannel {
 public:
  // Without a connection, it is the end that opens one.
  Channel(SimulatedNetwork& network, NodeIndex peer, Connection connection = {})
      : network_(network), peer_(peer), connection_(std::move(connection)) {}
  ~Channel() override {
    if (!connection_.outgoing) return;
    connection_.incoming->close_receiver();
    if (!network_.process_.has_lost_power()) connection_.outgoing->send_reset();
  }

  bool try_send(Bytes message) override {
    if (!try_flush()) return false;
    connection_.outgoing->send({message.begin(), message.end()});
    ++progress_count_;
    return true;
  }
  bool try_flush() override {
    if (!try_connect()) return false;
    if (!connection_.outgoing->is_full()) return true;
    if (connection_.incoming->is_reset()) throw std::runtime_error("the peer has reset the bulk connection");
    return false;
  }
  std::optional<Bytes> try_receive() override {
    if (!try_connect()) return std::nullopt;
    if (connection_.incoming->is_reset() && !connection_.incoming->has_messages())
      throw std::runtime_error("the peer has closed the bulk connection");
    received_ = connection_.incoming->receive();
    if (received_) ++progress_count_;
    return received_;
  }
  [[nodiscard]] std::uint64_t get_progress_count() const override { return progress_count_; }
  void wait_until_ready(MonotonicNs /*timeout_ns*/) override {}

 private:
  bool try_connect() {
    network_.process_.reach_fault_point();
    if (network_.process_.has_exited()) throw std::runtime_error("the process has exited");
    if (connection_.outgoing) return true;
    if (!network_.can_connect(peer_)) return false;
    connection_ = network_.create_connection(peer_, /*is_bulk=*/true);
    SimulatedNetwork& remote = network_.world_.machines[peer_].process->get_network();
    remote.accepted_channels_.push_back(std::make_unique<Channel>(
        remote, network_.self_, Connection{connection_.incoming, connection_.outgoing}));
    // The fetch of so small a state would otherwise end before its streams are accepted.
    if (network_.world_.settings.extra_stream_count != 0) {
      remote.process_.get_components().bulk_server.wake();
      remote.process_.get_runner().deliver_wakeups();
    }
    return true;
  }

  SimulatedNetwork& network_;
  NodeIndex peer_;
  Connection connection_;
  std::optional<Message> received_;
  std::uint64_t progress_count_ = 0;
};

SimulatedNetwork::~SimulatedNetwork() {
  for (const Connection& connection : connections_) {
    if (connection.incoming) connection.incoming->close_receiver();
  }
}

void SimulatedNetwork::add_arrival(Arrival arrival) {
  if (arrival.kind == Arrival::Kind::kDatagram && arrivals_.size() >= kMaxArrivalCount) return;
  if (arrival.kind == Arrival::Kind::kDatagram) last_received_ns_ = world_.scheduler.get_time_ns();
  arrivals_.push_back(std::move(arrival));
  wake();
}

void SimulatedNetwork::wake() {
  is_woken_ = true;
  process_.get_runner().notify(this);
}

bool SimulatedNetwork::can_connect(NodeIndex peer) const {
  const std::shared_ptr<Process>& remote = world_.machines[peer].process;
  return world_.machines[self_].process.get() == &process_ && remote && !remote->is_paused() &&
         !world_.links[self_][peer].is_cut && !world_.links[peer][self_].is_cut;
}

SimulatedNetwork::Connection SimulatedNetwork::create_connection(NodeIndex peer, bool is_bulk) const {
  const auto create_stream = [&](const Link& link) {
    return std::make_shared<SimulatedStream>(world_.scheduler, link, world_.settings.delay_ns, is_bulk);
  };
  return {create_stream(world_.links[self_][peer]), create_stream(world_.links[peer][self_])};
}

void SimulatedNetwork::replace_connection(NodeIndex peer, Connection connection) {
  if (connections_[peer].incoming) connections_[peer].incoming->close_receiver();
  connections_[peer] = std::move(connection);
  if (SimulatedStream* stream = connections_[peer].incoming.get()) {
    stream->set_listener([this, peer, stream] {
      add_arrival({Arrival::Kind::kMessage, peer, {}, stream->shared_from_this()});
    });
  }
  ++unannounced_reset_counts_[peer];
  add_arrival({Arrival::Kind::kReset, peer});
}

void SimulatedNetwork::connect_peers() {
  for (NodeIndex peer = self_ + 1; peer < kGroupSize; ++peer) {
    if (!can_connect(peer)) continue;
    SimulatedNetwork& remote = world_.machines[peer].process->get_network();
    if (connections_[peer].outgoing && connections_[peer].outgoing == remote.connections_[self_].incoming)
      continue;
    const Connection connection = create_connection(peer, /*is_bulk=*/false);
    replace_connection(peer, connection);
    remote.replace_connection(self_, {connection.incoming, connection.outgoing});
  }
}

void SimulatedNetwork::send_datagram(NodeIndex peer, Bytes payload) {
  process_.reach_fault_point();
  Scheduler& scheduler = world_.scheduler;
  const Link& link = world_.links[self_][peer];
  const Machine& own_machine = world_.machines[self_];
  const bool has_own_link = own_machine.replaced.get() == &process_ && own_machine.replaced_peer;
  const bool is_cut = has_own_link ? own_machine.replaced_peer != peer : link.is_cut || link.drops_datagrams;
  const bool reaches_replaced = world_.machines[peer].replaced_peer == self_;
  if (process_.has_exited() || (is_cut && !reaches_replaced) || payload.size() > link.max_datagram_bytes ||
      scheduler.draw_percent(link.loss_percent))
    return;
  last_sent_ns_ = scheduler.get_time_ns();
  auto deliver = [&machine = world_.machines[peer], is_cut, reaches_replaced,
                  arrival = Arrival{Arrival::Kind::kDatagram, self_, {payload.begin(), payload.end()}}] {
    if (machine.process && !is_cut) machine.process->get_network().add_arrival(arrival);
    if (!machine.replaced) return;
    const bool is_admitted = machine.process && machine.process->get_member().get_adopted_epoch() != 0;
    if (machine.replaced_peer ? reaches_replaced : is_admitted)
      machine.replaced->get_network().add_arrival(arrival);
  };
  if (scheduler.draw_percent(link.duplicate_percent))
    scheduler.schedule(scheduler.draw_scale(kMillisecondNs, 500 * kMillisecondNs), deliver);
  scheduler.schedule(link.draw_delay_ns(scheduler, world_.settings.delay_ns), std::move(deliver));
}

bool SimulatedNetwork::send_message(NodeIndex peer, Bytes header, Bytes body) {
  process_.reach_fault_point();
  SimulatedStream* stream = connections_[peer].outgoing.get();
  if (process_.has_exited() || stream == nullptr || unannounced_reset_counts_[peer] > 0 || stream->is_full())
    return false;
  process_.get_host().report_stored();
  Message message(header.begin(), header.end());
  message.insert(message.end(), body.begin(), body.end());
  stream->send(std::move(message));
  return true;
}

bool SimulatedNetwork::poll(group::PeerListener& listener, std::uint32_t timeout_us) {
  if (!is_woken_ && timeout_us > 0) {
    process_.get_runner().wait_for(
        this, process_.get_clock().convert_to_world_duration(timeout_us * kMicrosecondNs));
  }
  is_woken_ = false;
  const std::vector<Arrival> arrivals = std::exchange(arrivals_, {});
  for (const Arrival& arrival : arrivals) {
    if (arrival.kind == Arrival::Kind::kDatagram) listener.handle_datagram(arrival.peer, arrival.datagram);
    if (arrival.kind == Arrival::Kind::kReset) {
      --unannounced_reset_counts_[arrival.peer];
      listener.handle_connection_reset(arrival.peer);
    }
    if (arrival.kind == Arrival::Kind::kMessage)
      listener.handle_message(arrival.peer, arrival.stream->receive().value());
  }
  return !arrivals.empty();
}

std::unique_ptr<group::BulkChannel> SimulatedNetwork::open_bulk_channel(NodeIndex peer) {
  return std::make_unique<Channel>(*this, peer);
}

std::unique_ptr<group::BulkChannel> SimulatedNetwork::accept_bulk_channel(std::uint32_t /*timeout_ms*/) {
  if (accepted_channels_.empty()) return nullptr;
  auto channel = std::move(accepted_channels_.front());
  accepted_channels_.pop_front();
  return channel;
}

}  // namespace ftnat::simulation
