#include "port/tunnel/gateway.h"

#include <algorithm>

#include "base/clock.h"
#include "base/logging.h"

namespace ftnat::port {
namespace {

constexpr MonotonicNs kGatewayHeartbeatIntervalNs = 2 * kMillisecondNs;
constexpr MonotonicNs kGatewayHeartbeatTimeoutNs = 15 * kMillisecondNs;
constexpr MonotonicNs kSteeringLogIntervalNs = 100 * kMillisecondNs;
constexpr MonotonicNs kImpairmentLogDelayNs = 500 * kMillisecondNs;
constexpr MonotonicNs kLongSleepDelayNs = 100 * kMillisecondNs;
constexpr int kMaxBurstCount = 8;  // For each queue and direction in one poll.
constexpr std::string_view kOverloadImpairment =
    "the gateway drops frames because a thread does not keep up; give it more CPU time";

// The sleep of a thread without traffic, which is also the delay of the network port's next frame.
std::uint32_t get_sleep_us(MonotonicNs idle_ns, std::uint32_t busy_poll_us) {
  if (idle_ns < convert_us_to_ns(busy_poll_us)) return 0;
  return idle_ns < kLongSleepDelayNs ? 50 : 1000;
}

// A thread that falls behind must return as many frames as it accepts, even if each has a datagram of its
// own. Otherwise they wait in the socket until the fence drops them.
void return_frames(GatewayQueue& queue) {
  constexpr std::size_t kMaxFrameCount = kMaxBurstCount * GatewayQueue::kBurstSize;
  const DataSocket& socket = queue.get_socket();
  std::size_t frame_count = 0;
  do {
    frame_count += std::max(queue.forward_to_network(), DataSocket::kSlotCount);
  } while (frame_count < kMaxFrameCount && (socket.has_buffered_input() || socket.get_backlog() > 0));
}

}  // namespace

Gateway::Gateway(const GatewayOptions& options, const TrafficPort& network)
    : gateway_index_(options.gateway_index),
      busy_poll_us_(options.busy_poll_us),
      network_(network),
      tls_options_{options.tunnel.key, kTunnelService, kGatewayIndex},
      control_socket_(create_bound_socket(SOCK_DGRAM, get_listen_endpoint(options.get_address()))),
      threads_(std::min(options.thread_count, options.tunnel.queue_count)),
      router_(options.steering, options.limits),
      options_(options.tunnel) {
  // The statuses that are queued toward one node must leave room for those to the others.
  constexpr int kSendBufferBytes = 16 << 20;
  for (const int option : {SO_SNDBUF, SO_SNDBUFFORCE})
    set_socket_option(control_socket_, SOL_SOCKET, option, kSendBufferBytes);
  for (std::size_t index = 0; index < options.tunnel.queue_count; ++index) {
    const DataSocket& socket = queues_.emplace_back(options, network.queues->get_queue(index)).get_socket();
    parameters_.data_ports.at(index) = socket.get_port();
    Thread& thread = threads_[index % threads_.size()];
    thread.queue_indexes.push_back(index);
    thread.descriptors.push_back({socket.get_descriptor(), POLLIN});
  }
  threads_[0].descriptors.push_back({control_socket_.get(), POLLIN});
  parameters_.mtu = options_.max_mtu;
  parameters_.control_port = options.get_address().port;
  acceptor_.emplace(get_listen_endpoint(options.get_address()), tls_options_,
                    std::bind_front(&Gateway::create_hello, this),
                    std::bind_front(&Gateway::handle_connection, this));
}

bool Gateway::poll(std::size_t thread_index, std::uint32_t timeout_us) {
  Thread& thread = threads_[thread_index];
  const auto has_input = [this](std::size_t index) {
    return queues_[index].get_socket().has_buffered_input();
  };
  wait_for_events(thread.descriptors,
                  std::ranges::any_of(thread.queue_indexes, has_input) ? 0 : convert_us_to_ns(timeout_us));
  const MonotonicNs now_ns = get_monotonic_ns();
  if (thread_index == 0 && thread.descriptors.back().revents != 0) {
    const std::lock_guard lock(mutex_);
    receive_reports(now_ns);
  }
  if (thread_index == 0) update_steering(now_ns);
  const ForwarderSet forwarders = forwarders_;
  if (thread.session_version != session_version_) apply_sessions(thread);
  std::uint64_t frame_count = 0;
  for (std::size_t index = 0; index < thread.queue_indexes.size(); ++index) {
    GatewayQueue& queue = queues_[thread.queue_indexes[index]];
    for (int burst = 0; burst < kMaxBurstCount && queue.forward_to_nodes(forwarders, now_ns);) ++burst;
    if (thread.descriptors[index].revents != 0 || has_input(thread.queue_indexes[index]))
      return_frames(queue);
    frame_count += queue.get_counters().frames_to_nodes.get() + queue.get_counters().frames_from_nodes.get();
  }
  return std::exchange(thread.frame_count, frame_count) != frame_count;
}

std::vector<std::jthread> Gateway::start_threads(const std::vector<int>& cpus) {
  std::vector<std::jthread> threads;
  for (std::size_t index = 0; index < threads_.size(); ++index) {
    threads.emplace_back([this, index, cpus](const std::stop_token& stop) {
      configure_thread(fmt::format("gateway-{}", index),
                       cpus.empty() ? cpus : std::vector{cpus[index % cpus.size()]});
      MonotonicNs idle_ns = 0;
      MonotonicNs last_traffic_ns = 0;
      while (!stop.stop_requested()) {
        const bool has_traffic = poll(index, idle_ns == 0 ? 0 : get_sleep_us(idle_ns, busy_poll_us_));
        const MonotonicNs now_ns = get_monotonic_ns();
        if (has_traffic) last_traffic_ns = now_ns;
        idle_ns = now_ns - last_traffic_ns;
      }
    });
  }
  return threads;
}

void Gateway::set_node_address(NodeIndex node, const HostPort& address) {
  const std::lock_guard lock(mutex_);
  if (node >= options_.nodes.size()) return;  // An unreplicated group has only its first node.
  const std::string previous_address = get_node_items(node).front().value;
  if (std::exchange(options_.nodes[node], address) == address) return;
  learned_addresses_[node].clear();
  if (to_string(address) != previous_address) replace_session(node, std::nullopt);
}

bool Gateway::withdraw() {
  const std::lock_guard lock(mutex_);
  is_withdrawn_.set(options_.gateways.size() > 1);
  return is_withdrawn_.get();
}

std::optional<AddressSet> Gateway::collect_on_link_pool() const {
  const std::lock_guard lock(mutex_);
  const MonotonicNs now_ns = get_monotonic_ns();
  std::optional<AddressSet> addresses;
  for (const NodePool& pool : pools_) {
    if (now_ns < pool.expiry_ns && pool.assembler.get_version() != 0)
      addresses = addresses.value_or(AddressSet()) | pool.assembler.get_pool();
  }
  return addresses;
}

std::map<std::string, std::uint64_t> Gateway::get_counters() const {
  std::map<std::string, std::uint64_t> totals;
  for (const GatewayQueue& queue : queues_) {
    const GatewayCounters& counters = queue.get_counters();
    totals["frames_to_nodes"] += counters.frames_to_nodes.get();
    totals["frames_from_nodes"] += counters.frames_from_nodes.get();
    totals["frames_without_node"] += counters.frames_without_node.get();
    totals["expired_frames"] += counters.expired_frames.get();
    totals["frames_refused_by_socket"] += counters.frames_refused_by_socket.get();
    totals["frames_refused_by_network"] += counters.frames_refused_by_network.get();
    totals["incomplete_frames"] += counters.incomplete_frames.get();
    totals["fenced_datagrams"] += counters.fenced_datagrams.get();
    totals["unauthenticated_datagrams"] += counters.unauthenticated_datagrams.get();
  }
  return totals;
}

void Gateway::apply_sessions(Thread& thread) {
  const std::lock_guard lock(mutex_);
  thread.session_version = session_version_;
  for (const std::size_t queue_index : thread.queue_indexes) {
    NodePaths paths;
    for (NodeIndex node = 0; node < kGroupSize; ++node) {
      if (const auto& session = sessions_[node]) paths[node] = session->paths[queue_index];
    }
    queues_[queue_index].set_paths(paths);
  }
}

peer::Hello Gateway::create_hello(NodeIndex node, const Endpoint& remote) const {
  TunnelParameters parameters = parameters_;
  parameters.mtu = find_route_mtu(remote, parameters.mtu);
  const std::lock_guard lock(mutex_);
  parameters.current_session_id = get_session_id(node);
  const std::optional<TunnelSession>& session = sessions_[node];
  parameters.has_peer_moved = session && session->control_endpoint.address != remote.address;
  if (const MonotonicNs now_ns = get_monotonic_ns();
      parameters.has_peer_moved != 0 && now_ns < running_end_ns_[node])
    parameters.other_machine =
        now_ns < membership_end_ns_[node] ? OtherMachine::kMember : OtherMachine::kRunning;
  peer::Hello hello = create_tunnel_hello(options_, node, parameters);
  hello.items = get_node_items(node);
  return hello;
}

std::vector<peer::CompatibilityItem> Gateway::get_node_items(NodeIndex node) const {
  std::vector<peer::CompatibilityItem> items = get_tunnel_items(options_, node);
  if (!learned_addresses_[node].empty()) items.front().value = learned_addresses_[node];
  return items;
}

// The primary answers only a node whose address it knows, so that address is the current one. The node's next
// handshake then succeeds. A replaced node that resumes from a pause may briefly state the same, so it cannot
// displace one that forwards.
bool Gateway::learn_node_address(const peer::Handshake& handshake) {
  if (handshake.get_state() != peer::Handshake::State::kAuthenticated) return false;
  const NodeIndex node = handshake.get_peer();
  const peer::Hello& hello = handshake.get_peer_hello();
  if (hello.items.empty() || hello.parameters.size() < sizeof(TunnelParameters)) return false;
  if (hello.items.front().value == get_node_items(node).front().value) return false;
  const Epoch epoch = load_unaligned<TunnelParameters>(hello.parameters.data()).member_epoch;
  std::vector<peer::CompatibilityItem> items = get_tunnel_items(options_, node);
  items.front().value = hello.items.front().value;
  if (epoch == 0 || epoch < highest_epoch_ || get_monotonic_ns() < forwarding_end_ns_[node] ||
      peer::find_incompatibility(items, hello.items)) {
    return false;
  }
  learned_addresses_[node] = items.front().value;
  replace_session(node, std::nullopt);
  log_info("node {} is at {} in epoch {}", node, learned_addresses_[node], epoch);
  return true;
}

void Gateway::handle_connection(const peer::PendingConnection& connection) {
  const NodeIndex node = connection.handshake.get_peer();
  if (const std::optional<std::string> refusal = find_tunnel_refusal(connection.handshake)) {
    if (const std::lock_guard lock(mutex_); learn_node_address(connection.handshake)) return;
    if (get_monotonic_ns() < next_log_ns_) return;
    next_log_ns_ = get_monotonic_ns() + kSocketLogIntervalNs;
    log_warning("refused node {} at {}: {}", node, to_string(connection.remote.address), *refusal);
  } else if (std::optional<TunnelSession> session = create_tunnel_session(connection)) {
    const std::lock_guard lock(mutex_);
    // A delayed handshake must not undo a newer session or address. Its node dials again if it still runs.
    if (session->replaced_id == get_session_id(node) &&
        !peer::find_incompatibility(get_node_items(node), connection.handshake.get_peer_hello().items)) {
      replace_session(node, std::move(session));
    }
  }
}

SessionId Gateway::get_session_id(NodeIndex node) const {
  const std::optional<TunnelSession>& session = sessions_[node];
  return session ? session->id : kNoSession;
}

void Gateway::replace_session(NodeIndex node, std::optional<TunnelSession> session) {
  sessions_[node] = std::move(session);
  report_counters_[node] = 0;
  pools_[node] = {};
  forwarding_end_ns_[node] = running_end_ns_[node] = membership_end_ns_[node] = 0;
  ++session_version_;
}

void Gateway::receive_reports(MonotonicNs now_ns) {
  constexpr int kMaxReportCount = 32;
  std::array<std::uint8_t, kControlDatagramBytes + 1> buffer;
  for (int index = 0; index < kMaxReportCount; ++index) {
    const auto datagram = receive_datagram(control_socket_, buffer);
    if (!datagram) return;
    handle_report(MutableBytes(buffer).first(datagram->bytes.size()), now_ns);
  }
}

void Gateway::handle_report(MutableBytes datagram, MonotonicNs now_ns) {
  const std::optional<NodeIndex> node = peer::find_datagram_source(datagram);
  if (!node) return;
  std::optional<TunnelSession>& session = sessions_[*node];
  NodePool& pool = pools_[*node];
  if (session && datagram.size() >= sizeof(peer::DatagramHeader) + sizeof(PoolChunk)) {
    if (const auto chunk = session->open_message<PoolChunk>(datagram)) pool.assembler.add_chunk(*chunk);
    return;
  }
  const auto report = session
                          ? session->open_message<NodeReport>(datagram, offsetof(NodeReport, durable_epoch))
                          : std::nullopt;
  if (!report || report->counter <= report_counters_[*node] || report->health > Health::kHealthy) return;
  report_counters_[*node] = report->counter;
  router_.handle_heartbeat(*node, {.health = report->health, .primary_epoch = report->primary_epoch},
                           report->timeout_ns, now_ns);
  highest_epoch_ = router_.get_highest_epoch();
  durable_epoch_ = std::max(
      durable_epoch_, report->durable_epoch == kAbsentEpoch ? report->primary_epoch : report->durable_epoch);
  const MonotonicNs end_ns = running_end_ns_[*node] = now_ns + convert_ms_to_ns(options_.silence_timeout_ms);
  if (report->health != Health::kWithdrawn) forwarding_end_ns_[*node] = end_ns;
  if (report->health != Health::kWithdrawn || report->is_member != 0) membership_end_ns_[*node] = end_ns;
  if (report->health != Health::kWithdrawn) pool.expiry_ns = now_ns + ForwardingLimits().read_lease_ns;
  node_mtus_[*node] = report->mtus;
  update_required_mtus(now_ns);
  has_other_gateway_[*node] = report->is_only_gateway == 0;
  update_only_gateway(now_ns);
  const Ipv4Prefix subnet = options_.outside_subnet.value_or(Ipv4Prefix{{}, 32});
  const GatewayStatus status{report->counter,
                             std::max(router_.get_highest_epoch(), network_.steering->get_fence_epoch()),
                             pool.assembler.get_version(),
                             {subnet.address, subnet.length, network_.get_max_mtus()},
                             is_withdrawn_.get() || !network_.steering->get_path_fault(now_ns).empty(),
                             !get_quality().impairment.empty(),
                             std::max(durable_epoch_, network_.steering->get_durable_fence_epoch())};
  session->send_message(control_socket_, kGatewayIndex, get_object_bytes(status));
}

// A node that is cut off together with this gateway is withdrawn, and does not count.
void Gateway::update_only_gateway(MonotonicNs now_ns) {
  only_gateway_end_ns_ = std::ranges::max(forwarding_end_ns_);
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    if (now_ns < forwarding_end_ns_[node] && has_other_gateway_[node]) only_gateway_end_ns_ = 0;
  }
}

// Only a node that forwards is known to have a recent policy.
void Gateway::update_required_mtus(MonotonicNs now_ns) {
  SideMtus mtus{};
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    if (now_ns < forwarding_end_ns_[node])
      mtus = {std::max(mtus[0], node_mtus_[node][0]), std::max(mtus[1], node_mtus_[node][1])};
  }
  if (mtus == SideMtus{} || std::exchange(required_mtus_, mtus) == mtus) return;
  network_.set_mtus(get_min_mtus(mtus, network_.get_max_mtus()));
}

PathQuality Gateway::get_quality() const {
  PathQuality quality = network_.steering->get_path_quality();
  const SideMtus max_mtus = network_.get_max_mtus();
  if (max_mtus[0] < required_mtus_[0]) {
    quality.override_impairment("the inside interface has an MTU below the group's inside_mtu");
  } else if (max_mtus[1] < required_mtus_[1]) {
    quality.override_impairment("the outside interface has an MTU below the group's outside_mtu");
  } else if (!quality.is_degraded() && !overload_hold_down_.get_impairment().empty()) {
    quality.override_impairment(overload_hold_down_.get_impairment());
  }
  return quality;
}

void Gateway::update_steering(MonotonicNs now_ns) {
  const ForwarderSet forwarders = router_.update_forwarders(now_ns);
  if (forwarders != forwarders_) forwarders_ = forwarders;
  const bool is_overloaded = std::ranges::any_of(queues_, &GatewayQueue::is_overloaded);
  overload_hold_down_.update_impairment(is_overloaded ? kOverloadImpairment : std::string_view(), now_ns);
  send_network_heartbeat(now_ns);
  if (forwarders == logged_forwarders_ || now_ns < next_steering_log_ns_) return;
  logged_forwarders_ = forwarders;
  next_steering_log_ns_ = now_ns + kSteeringLogIntervalNs;
  std::vector<NodeIndex> nodes;
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    if (forwarders.contains(node)) nodes.push_back(node);
  }
  log_info("steering to node {} in epoch {}", fmt::join(nodes, " and "), router_.get_highest_epoch());
}

// The gateway is as healthy as its best node, so that the network prefers a gateway that reaches one.
void Gateway::send_network_heartbeat(MonotonicNs now_ns) {
  ForwarderState state{.primary_epoch = router_.get_highest_epoch()};
  for (const ForwarderState& node : router_.get_states())
    state.health =
        std::max(state.health, node.is_suspected ? std::min(node.health, Health::kDegraded) : node.health);
  const PathQuality quality = get_quality();
  if (quality.is_degraded()) state.health = std::min(state.health, Health::kDegraded);
  // A link is unmeasured for a moment after the start.
  if (quality.impairment.empty() || impairment_log_ns_ == 0)
    impairment_log_ns_ = now_ns + kImpairmentLogDelayNs;
  if (now_ns >= impairment_log_ns_ && logged_impairment_ != quality.impairment)
    log_warning("{}", quality.impairment);
  if (now_ns >= impairment_log_ns_ || quality.impairment.empty()) logged_impairment_ = quality.impairment;
  if (is_withdrawn_.get() || !network_.steering->get_path_fault(now_ns).empty())
    state.health = Health::kWithdrawn;
  if (now_ns < next_heartbeat_ns_ && state.health == reported_state_.health &&
      state.primary_epoch == reported_state_.primary_epoch)
    return;
  next_heartbeat_ns_ = now_ns + kGatewayHeartbeatIntervalNs;
  SteeringHeartbeat heartbeat{.durable_epoch = durable_epoch_,
                              .timeout_ns = kGatewayHeartbeatTimeoutNs,
                              .is_only_gateway = now_ns < only_gateway_end_ns_};
  heartbeat.nodes.fill(kAbsentForwarder);
  heartbeat.nodes[gateway_index_] = reported_state_ = state;
  network_.steering->send_heartbeat(heartbeat, now_ns);
}

}  // namespace ftnat::port
