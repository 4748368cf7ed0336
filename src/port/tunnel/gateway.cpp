#include "port/tunnel/gateway.h"

#include <algorithm>

#include "base/clock.h"
#include "base/logging.h"

namespace ftnat::port {
namespace {

// The intervals that Steering and Fence ask for.
constexpr MonotonicNs kMaintenanceIntervalNs = 10 * kMillisecondNs;
constexpr MonotonicNs kAnnouncementIntervalNs = 100 * kMillisecondNs;

// The sleep of a thread without traffic, which is also the delay of the network port's next frame.
std::uint32_t get_sleep_us(MonotonicNs idle_ns, std::uint32_t busy_poll_us) {
  if (idle_ns < convert_us_to_ns(busy_poll_us)) return 0;
  return idle_ns < kAnnouncementIntervalNs ? 50 : 1000;
}

}  // namespace

Gateway::Gateway(const GatewayOptions& options, const TrafficPort& network)
    : busy_poll_us_(options.busy_poll_us),
      network_(network),
      tls_options_{options.tunnel.key, kTunnelService, kGatewayIndex},
      control_socket_(create_bound_socket(SOCK_DGRAM, get_listen_endpoint(options.tunnel.gateway))),
      threads_(std::min(options.thread_count, options.tunnel.queue_count)),
      options_(options.tunnel),
      control_(options.tunnel.nodes.size()),
      routings_(options.tunnel.queue_count) {
  for (std::size_t index = 0; index < options.tunnel.queue_count; ++index) {
    const DataSocket& socket = queues_
                                   .emplace_back(options.tunnel, network.queues->get_queue(index),
                                                 convert_us_to_ns(options.batch_us))
                                   .get_socket();
    parameters_.data_ports.at(index) = socket.get_port();
    Thread& thread = threads_[index % threads_.size()];
    thread.queue_indexes.push_back(index);
    thread.descriptors.push_back({socket.get_descriptor(), POLLIN});
  }
  threads_[0].descriptors.push_back({control_socket_.get(), POLLIN});
  parameters_.mtu = options_.max_mtu;
  parameters_.control_port = options_.gateway.port;
  acceptor_.emplace(get_listen_endpoint(options_.gateway), tls_options_,
                    std::bind_front(&Gateway::create_hello, this),
                    std::bind_front(&Gateway::handle_connection, this));
}

bool Gateway::poll(std::size_t thread_index, std::uint32_t timeout_us) {
  constexpr int kMaxBurstCount = 8;
  Thread& thread = threads_[thread_index];
  const auto has_input = [this](std::size_t index) {
    return queues_[index].get_socket().has_buffered_input();
  };
  wait_for_events(thread.descriptors,
                  std::ranges::any_of(thread.queue_indexes, has_input) ? 0 : convert_us_to_ns(timeout_us));
  const MonotonicNs now_ns = get_monotonic_ns();
  if (thread_index == 0 && thread.descriptors.back().revents != 0) {
    const std::lock_guard lock(mutex_);
    receive_reports();
  }
  if (thread.applied_version != version_) apply_routing(thread);
  if (thread_index == 0 && (confirmed_version_ != version_ || now_ns >= next_maintenance_ns_)) {
    const std::lock_guard lock(mutex_);
    confirm_routing(now_ns);
  }
  std::uint64_t frame_count = 0;
  for (std::size_t index = 0; index < thread.queue_indexes.size(); ++index) {
    GatewayQueue& queue = queues_[thread.queue_indexes[index]];
    for (int burst = 0; burst < kMaxBurstCount && queue.forward_to_node(now_ns);) ++burst;
    bool is_readable = thread.descriptors[index].revents != 0;
    for (int burst = 0; burst < kMaxBurstCount && (is_readable || queue.get_socket().has_buffered_input());
         ++burst) {
      is_readable = false;
      queue.forward_to_network();
    }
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
  if (std::exchange(options_.nodes[node], address) != address) replace_session(node, std::nullopt);
}

SteeringState Gateway::get_steering() const {
  const std::lock_guard lock(mutex_);
  return confirmed_steering_;
}

std::map<std::string, std::uint64_t> Gateway::get_counters() const {
  std::map<std::string, std::uint64_t> totals;
  for (const GatewayQueue& queue : queues_) {
    const GatewayCounters& counters = queue.get_counters();
    totals["frames_to_nodes"] += counters.frames_to_nodes.get();
    totals["frames_from_nodes"] += counters.frames_from_nodes.get();
    totals["frames_without_primary"] += counters.frames_without_primary.get();
    totals["frames_refused_by_socket"] += counters.frames_refused_by_socket.get();
    totals["frames_refused_by_network"] += counters.frames_refused_by_network.get();
    totals["incomplete_frames"] += counters.incomplete_frames.get();
    totals["fenced_datagrams"] += counters.fenced_datagrams.get();
    totals["unauthenticated_datagrams"] += counters.unauthenticated_datagrams.get();
  }
  return totals;
}

void Gateway::apply_routing(Thread& thread) {
  std::unique_lock lock(mutex_);
  const std::vector<QueueRouting> routings = routings_;
  const std::uint64_t version = version_;
  lock.unlock();
  for (const std::size_t index : thread.queue_indexes) queues_[index].set_routing(routings[index]);
  thread.applied_version = version;
}

peer::Hello Gateway::create_hello(NodeIndex node, const Endpoint& remote) const {
  TunnelParameters parameters = parameters_;
  parameters.mtu = find_route_mtu(remote, parameters.mtu);
  const std::lock_guard lock(mutex_);
  parameters.current_session_id = get_session_id(node);
  return create_tunnel_hello(options_, node, parameters);
}

void Gateway::handle_connection(const peer::PendingConnection& connection) {
  const NodeIndex node = connection.handshake.get_peer();
  if (const std::optional<std::string> refusal = find_tunnel_refusal(connection.handshake)) {
    if (get_monotonic_ns() < next_log_ns_) return;
    next_log_ns_ = get_monotonic_ns() + kSocketLogIntervalNs;
    log_warning("refused node {} at {}: {}", node, to_string(connection.remote.address), *refusal);
  } else if (std::optional<TunnelSession> session = create_tunnel_session(connection)) {
    const std::lock_guard lock(mutex_);
    // A delayed handshake must not undo a newer session or address. Its node dials again if it still runs.
    if (session->replaced_id == get_session_id(node) &&
        !peer::find_incompatibility(get_tunnel_items(options_, node),
                                    connection.handshake.get_peer_hello().items)) {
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
  control_.end_session(node);
  publish_routing();
}

void Gateway::receive_reports() {
  constexpr int kMaxReportCount = 32;
  std::array<std::uint8_t, kControlDatagramBytes + 1> buffer;
  for (int index = 0; index < kMaxReportCount; ++index) {
    const auto datagram = receive_datagram(control_socket_, buffer);
    if (!datagram) return;
    handle_report(MutableBytes(buffer).first(datagram->bytes.size()));
  }
}

void Gateway::handle_report(MutableBytes datagram) {
  const std::optional<NodeIndex> node = peer::find_datagram_source(datagram);
  if (!node) return;
  std::optional<TunnelSession>& session = sessions_[*node];
  const auto report = session ? session->open_message<NodeReport>(datagram) : std::nullopt;
  if (!report) return;
  control_.handle_report(*node, *report);
  if (control_.get_steering() != routings_[0].steering) publish_routing();
  if (confirmed_version_ == version_) send_status(*node);  // Otherwise confirm_routing() replies.
}

void Gateway::publish_routing() {
  for (std::size_t index = 0; index < routings_.size(); ++index) {
    routings_[index] = {control_.get_steering()};
    for (NodeIndex node = 0; node < kGroupSize; ++node) {
      if (const auto& session = sessions_[node]) routings_[index].paths[node] = session->paths[index];
    }
  }
  ++version_;
}

// A node hears of a new fence only when no thread can forward an older epoch any more.
void Gateway::confirm_routing(MonotonicNs now_ns) {
  const SteeringState steering = routings_[0].steering;
  if (now_ns >= next_maintenance_ns_) {
    next_maintenance_ns_ = now_ns + kMaintenanceIntervalNs;
    network_.steering->maintain(steering.fence_epoch);
  }
  if (!std::ranges::all_of(threads_,
                           [this](const Thread& thread) { return thread.applied_version == version_; }))
    return;
  if (steering.forwarded_epoch != 0 &&
      (steering.forwarded_epoch != confirmed_steering_.forwarded_epoch || now_ns >= next_announcement_ns_)) {
    if (!network_.fence->raise_fence(steering.forwarded_epoch)) return;
    next_announcement_ns_ = now_ns + kAnnouncementIntervalNs;
  }
  if (confirmed_version_ == version_) return;
  confirmed_version_ = version_;
  if (std::exchange(confirmed_steering_, steering) != steering && steering.steered_node != kNoNode) {
    log_info("forwarding epoch {}, steering to node {}", steering.forwarded_epoch, steering.steered_node);
  }
  for (NodeIndex node = 0; node < kGroupSize; ++node) send_status(node);
}

void Gateway::send_status(NodeIndex node) {
  std::optional<TunnelSession>& session = sessions_[node];
  if (!session) return;
  GatewayStatus status{
      .counter = control_.get_report_counter(node),
      .fence_epoch = std::max(confirmed_steering_.fence_epoch, network_.fence->get_fence_epoch()),
      .time_ms = static_cast<std::uint32_t>(convert_to_whole_ms(get_monotonic_ns()))};
  if (confirmed_steering_.steered_node == node) {
    status.forwarded_epoch = confirmed_steering_.forwarded_epoch;
    status.steered_node = node;
  }
  session->send_message(control_socket_, kGatewayIndex, get_object_bytes(status));
}

}  // namespace ftnat::port
