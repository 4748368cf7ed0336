#include "port/tunnel/gateway.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/clock.h"

namespace ftnat::port {
namespace {

// The intervals that Steering and Fence ask for.
constexpr MonotonicNs kMaintenanceIntervalNs = 10'000'000;
constexpr MonotonicNs kAnnouncementIntervalNs = 100'000'000;

// The sleep of a thread without traffic, which is also the delay of the network port's next frame.
std::uint32_t get_sleep_us(MonotonicNs idle_ns, const GatewayOptions& options) {
  if (idle_ns < MonotonicNs{options.busy_poll_us} * 1000) return 0;
  return idle_ns < kAnnouncementIntervalNs ? 50 : 1000;
}

}  // namespace

Gateway::Gateway(const GatewayOptions& options, const TrafficPort& network)
    : options_(options),
      network_(network),
      report_key_(derive_control_key(options.tunnel.key, Direction::kToGateway)),
      status_key_(derive_control_key(options.tunnel.key, Direction::kToNode)),
      control_socket_(create_bound_socket(SOCK_DGRAM, get_listen_endpoint(options.tunnel.gateway))),
      threads_(std::min(options.thread_count, options.tunnel.queue_count)),
      control_(options.tunnel),
      routings_(options.tunnel.queue_count) {
  for (std::size_t index = 0; index < options.tunnel.queue_count; ++index) {
    const DataSocket& socket = queues_
                                   .emplace_back(options.tunnel, network.queues->get_queue(index),
                                                 MonotonicNs{options.batch_us} * 1000)
                                   .get_socket();
    ports_.at(index) = socket.get_port();
    Thread& thread = threads_[index % threads_.size()];
    thread.queue_indexes.push_back(index);
    thread.descriptors.push_back({socket.get_descriptor(), POLLIN});
  }
  threads_[0].descriptors.push_back({control_socket_.get(), POLLIN});
}

bool Gateway::poll(std::size_t thread_index, std::uint32_t timeout_us) {
  constexpr int kMaxBurstCount = 8;
  Thread& thread = threads_[thread_index];
  const auto has_input = [this](std::size_t index) {
    return queues_[index].get_socket().has_buffered_input();
  };
  wait_for_events(thread.descriptors,
                  std::ranges::any_of(thread.queue_indexes, has_input) ? 0 : MonotonicNs{timeout_us} * 1000);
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
        const bool has_traffic = poll(index, idle_ns == 0 ? 0 : get_sleep_us(idle_ns, options_));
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
  control_.set_node_address(node, address);
  publish_routing();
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

void Gateway::receive_reports() {
  constexpr int kMaxReportCount = 32;
  std::array<std::uint8_t, sizeof(NodeReport) + 1> buffer;
  for (int index = 0; index < kMaxReportCount; ++index) {
    const auto datagram = receive_datagram(control_socket_, buffer);
    if (!datagram) return;
    if (const auto report = decode_control_message<NodeReport>(report_key_, datagram->bytes)) {
      handle_report(*report, datagram->source);
    } else {
      log_refusal(datagram->source, "it has another key_file or tunnel version, or is no node");
    }
  }
}

void Gateway::handle_report(const NodeReport& report, const Endpoint& source) {
  const bool is_known =
      report.node < kGroupSize && control_.get_session(report.node).header.session == report.header.session;
  NodeReport limited_report = report;
  limited_report.mtu = is_known ? control_.get_session(report.node).mtu
                                : find_route_mtu(source, std::min(report.mtu, options_.tunnel.max_mtu));
  const GatewayControl::Verdict verdict = control_.handle_report(limited_report, source);
  if (verdict.refusal != Refusal::kNone) {
    log_refusal(source, fmt::format("its {} differs from the gateway's", verdict.refusal == Refusal::kAddress
                                                                             ? "[[node]] address"
                                                                             : "datapath.worker_count"));
  }
  if (verdict.is_new_session || control_.get_steering() != routings_[0].steering) publish_routing();
  if (verdict.is_accepted && confirmed_version_ != version_) return;  // confirm_routing() replies.
  ControlHeader header = report.header;
  header.ticket = verdict.ticket;
  send_status(header, source, limited_report.mtu, verdict.refusal);
}

void Gateway::publish_routing() {
  for (std::size_t index = 0; index < routings_.size(); ++index) {
    routings_[index] = {control_.get_steering()};
    for (NodeIndex node = 0; node < kGroupSize; ++node) {
      const NodeSession& session = control_.get_session(node);
      if (session.header.session == 0) continue;
      routings_[index].paths[node] = create_data_path(options_.tunnel.key, Direction::kToNode, session.header,
                                                      session.source.address, index, session.mtu);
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
    spdlog::info("forwarding epoch {}, steering to node {}", steering.forwarded_epoch, steering.steered_node);
  }
  for (NodeIndex node = 0; node < kGroupSize; ++node) {
    const NodeSession& session = control_.get_session(node);
    if (session.header.session != 0) send_status(session.header, session.source, session.mtu, Refusal::kNone);
  }
}

void Gateway::send_status(ControlHeader header, const Endpoint& destination, std::uint16_t mtu,
                          Refusal refusal) {
  header.ports = ports_;
  GatewayStatus status{
      .header = header,
      .fence_epoch = std::max(confirmed_steering_.fence_epoch, network_.fence->get_fence_epoch()),
      .time_ms = get_tunnel_time_ms(),
      .mtu = mtu,
      .refusal = refusal};
  const auto is_session = [&](NodeIndex node) {
    return control_.get_session(node).header.session == header.session;
  };
  if (confirmed_steering_.steered_node != kNoNode && is_session(confirmed_steering_.steered_node)) {
    status.forwarded_epoch = confirmed_steering_.forwarded_epoch;
    status.steered_node = confirmed_steering_.steered_node;
  }
  status.header.tag = compute_message_tag(status_key_, status);
  send_datagram_to(control_socket_, get_object_bytes(status), destination);
}

void Gateway::log_refusal(const Endpoint& source, std::string_view reason) {
  if (get_monotonic_ns() < next_log_ns_) return;
  next_log_ns_ = get_monotonic_ns() + kSocketLogIntervalNs;
  spdlog::warn("refused {}: {}", to_string(source), reason);
}

}  // namespace ftnat::port
