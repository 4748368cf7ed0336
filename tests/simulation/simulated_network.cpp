#include "tests/simulation/simulated_network.h"

#include "tests/simulation/process.h"

namespace ftnat::simulation {
namespace {

constexpr MonotonicNs kRetransmissionTimeoutNs = 200 * group::kMillisecondNs;
constexpr MonotonicNs kMaxRetryNs =
    30 * group::kMillisecondNs;  // A stream resumes this soon after its link heals.
constexpr std::size_t kMaxUnreadBytes = 4096;
constexpr std::size_t kMaxArrivalCount = 200;  // A full socket buffer drops the newest datagrams.

}  // namespace

void SimulatedNetwork::add_arrival(Arrival arrival) {
  if (arrival.kind == Arrival::Kind::kDatagram && arrivals_.size() >= kMaxArrivalCount) return;
  arrivals_.push_back(std::move(arrival));
  process_.wake();
}

void SimulatedNetwork::connect_peers() {
  if (world_.machines[self_].process.get() != &process_) return;
  for (NodeIndex peer = self_ + 1; peer < kGroupSize; ++peer) {
    const std::shared_ptr<Process>& remote = world_.machines[peer].process;
    if (!remote || remote->is_paused() || world_.links[self_][peer].is_cut ||
        world_.links[peer][self_].is_cut)
      continue;
    Connection& remote_connection = remote->get_network().connections_[self_];
    if (connections_[peer].outgoing && connections_[peer].outgoing == remote_connection.incoming) continue;
    connections_[peer] = {std::make_shared<Pipe>(Pipe{remote}),
                          std::make_shared<Pipe>(Pipe{process_.weak_from_this()})};
    remote_connection = {connections_[peer].incoming, connections_[peer].outgoing};
    add_arrival({Arrival::Kind::kReset, peer});
    remote->get_network().add_arrival({Arrival::Kind::kReset, self_});
  }
}

void SimulatedNetwork::send_datagram(NodeIndex peer, Bytes payload) {
  process_.reach_fault_point();
  Scheduler& scheduler = world_.scheduler;
  const Link& link = world_.links[self_][peer];
  const Machine& own_machine = world_.machines[self_];
  const bool has_own_link = own_machine.replaced.get() == &process_ && own_machine.replaced_peer;
  const bool is_cut = has_own_link ? own_machine.replaced_peer != peer : link.is_cut;
  const bool reaches_replaced = world_.machines[peer].replaced_peer == self_;
  if (process_.has_exited() || (is_cut && !reaches_replaced) || scheduler.draw_percent(link.loss_percent))
    return;
  const auto deliver = [&machine = world_.machines[peer], is_cut, reaches_replaced,
                        arrival =
                            Arrival{Arrival::Kind::kDatagram, self_, {payload.begin(), payload.end()}}] {
    if (machine.process && !is_cut) machine.process->get_network().add_arrival(arrival);
    const bool is_admitted = machine.process && machine.process->get_member().get_adopted_epoch() != 0;
    if (machine.replaced && (machine.replaced_peer ? reaches_replaced : is_admitted)) {
      machine.replaced->get_network().add_arrival(arrival);
    }
  };
  scheduler.schedule(world_.draw_delay_ns(link), deliver);
  if (scheduler.draw_percent(link.duplicate_percent)) {
    scheduler.schedule(scheduler.draw_scale(group::kMillisecondNs, 500 * group::kMillisecondNs), deliver);
  }
}

bool SimulatedNetwork::send_message(NodeIndex peer, Bytes header, Bytes body) {
  process_.reach_fault_point();
  const std::shared_ptr<Pipe> pipe = connections_[peer].outgoing;
  if (process_.has_exited() || !pipe || pipe->unread_bytes > kMaxUnreadBytes) return false;
  process_.get_host().report_stored();
  std::vector<std::uint8_t>& message = pipe->messages.emplace_back(header.begin(), header.end());
  message.insert(message.end(), body.begin(), body.end());
  pipe->unread_bytes += message.size();
  world_.scheduler.schedule(
      world_.draw_delay_ns(world_.links[self_][peer]),
      [&world = world_, sender = self_, peer, pipe] { deliver_message(world, sender, peer, pipe); });
  return true;
}

// Each message has one event, and each event delivers the oldest message, so they stay in order.
void SimulatedNetwork::deliver_message(World& world, NodeIndex sender, NodeIndex receiver,
                                       const std::shared_ptr<Pipe>& pipe) {
  const std::shared_ptr<Process> process = pipe->receiver.lock();
  if (!process || process->get_network().connections_[sender].incoming != pipe) return;
  const Link& link = world.links[sender][receiver];
  const auto retry_after = [&](MonotonicNs delay_ns) {
    world.scheduler.schedule(
        delay_ns, [&world, sender, receiver, pipe] { deliver_message(world, sender, receiver, pipe); });
  };
  const MonotonicNs now_ns = world.scheduler.get_time_ns();
  const std::size_t size_bytes = pipe->messages.front().size();
  if (link.is_cut || link.is_stream_stalled || size_bytes > link.max_message_bytes)
    return retry_after(world.scheduler.draw_between(group::kMillisecondNs, kMaxRetryNs));
  if (now_ns >= pipe->blocked_end_ns && !std::exchange(pipe->is_first_sent, true)) {
    pipe->blocked_end_ns = now_ns + static_cast<MonotonicNs>(size_bytes) * link.byte_ns;
    // From a fast retransmission to a retransmission timeout.
    while (world.scheduler.draw_percent(link.loss_percent))
      pipe->blocked_end_ns += world.scheduler.draw_scale(group::kMillisecondNs, kRetransmissionTimeoutNs);
  }
  const bool is_healed = link.loss_percent == 0 && link.byte_ns == 0;
  if (now_ns < pipe->blocked_end_ns && !is_healed)
    return retry_after(std::min(pipe->blocked_end_ns - now_ns, kMaxRetryNs));
  pipe->blocked_end_ns = 0;
  pipe->is_first_sent = false;
  process->get_network().add_arrival(
      {Arrival::Kind::kMessage, sender, std::move(pipe->messages.front()), pipe});
  pipe->messages.pop_front();
}

void SimulatedNetwork::reset_connection(NodeIndex peer) {
  connections_[peer] = {};
  add_arrival({Arrival::Kind::kReset, peer});
}

bool SimulatedNetwork::poll(group::PeerListener& listener, std::uint32_t timeout_us) {
  const std::vector<Arrival> arrivals = std::exchange(arrivals_, {});
  for (const Arrival& arrival : arrivals) {
    if (arrival.kind == Arrival::Kind::kDatagram) listener.handle_datagram(arrival.peer, arrival.payload);
    if (arrival.kind == Arrival::Kind::kReset) listener.handle_connection_reset(arrival.peer);
    if (arrival.kind != Arrival::Kind::kMessage) continue;
    arrival.pipe->unread_bytes -= arrival.payload.size();
    listener.handle_message(arrival.peer, arrival.payload);
  }
  idle_us_ = arrivals.empty() ? timeout_us : 0;
  return !arrivals.empty();
}

}  // namespace ftnat::simulation
