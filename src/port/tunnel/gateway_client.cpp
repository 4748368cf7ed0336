#include "port/tunnel/gateway_client.h"

#include "base/logging.h"
#include "port/tunnel/pool_transfer.h"

namespace ftnat::port {
namespace {

// A gateway that leaves a report unanswered for this long may have restarted, and is asked for a session.
constexpr MonotonicNs kRedialSilenceNs = 10 * kMillisecondNs;
// A path that is silent for silence_timeout_ms divided by this is degraded, so the gateway prefers another
// node.
constexpr int kDegradedSilenceDivisor = 8;
constexpr MonotonicNs kMaxReportIntervalNs = 5 * kMillisecondNs;
constexpr MonotonicNs kMaxOutageStepNs = 100 * kMillisecondNs;
constexpr MonotonicNs kPoolResendIntervalNs = 20 * kMillisecondNs;
constexpr MonotonicNs kFaultWarningDelayNs = kSecondNs;

std::string_view describe_tunnel(const PathMeasurement& path, Side /*side*/) {
  const Impairment impairment = find_impairment(path);
  if (impairment == Impairment::kMtu)
    return "the tunnel loses packets of its full MTU; repair the link, or lower tunnel.max_mtu";
  return impairment == Impairment::kDelay ? "the tunnel delays packets" : "the tunnel loses packets";
}

Epoch get_member_epoch(const SteeringHeartbeat& heartbeat) {
  const bool has_primary = std::ranges::any_of(heartbeat.nodes, [&](const ForwarderState& node) {
    return !node.is_suspected && node.primary_epoch == heartbeat.adopted_epoch;
  });
  return has_primary ? heartbeat.adopted_epoch : 0;
}

}  // namespace

GatewayClient::GatewayClient(const TunnelOptions& options, std::size_t gateway_index, NodeIndex self,
                             std::vector<QueueConnection*> connections)
    : address_(options.gateways.at(gateway_index)),
      self_(self),
      silence_timeout_ns_(convert_ms_to_ns(options.silence_timeout_ms)),
      connections_(std::move(connections)),
      socket_(create_bound_socket(SOCK_DGRAM, {get_listen_endpoint(address_).address, 0})),
      judge_(describe_tunnel),
      dialer_(options, self, address_, create_parameters()) {
  outside_subnet_.set({{}, 32});
}

void GatewayClient::send_heartbeat(const SteeringHeartbeat& heartbeat, OtherGateways others,
                                   MonotonicNs now_ns) {
  update_session(now_ns);
  receive_statuses();
  update_quality(heartbeat, others.is_intact, now_ns);
  send_pool_if_due(now_ns);
  if (!std::exchange(is_report_pending_, true)) silence_.restart(now_ns);
  const MonotonicNs silence_ns = silence_.advance_to(now_ns, kMaxReportIntervalNs);
  if (others.is_answering) other_gateways_outage_.restart(now_ns);
  const bool is_only_gateway =
      other_gateways_outage_.advance_to(now_ns, kMaxOutageStepNs) >= ForwardingLimits().read_lease_ns;
  const ForwarderState& state = heartbeat.nodes[self_];
  const NodeReport report{.counter = ++report_count_,
                          .primary_epoch = state.primary_epoch,
                          .timeout_ns = heartbeat.timeout_ns,
                          .health = std::min(state.health, get_path_health()),
                          .is_member = get_member_epoch(heartbeat) != 0,
                          .is_only_gateway = is_only_gateway,
                          .mtus = policy_mtus_.get(),
                          .durable_epoch = heartbeat.durable_epoch};
  if (session_) session_->send_message(socket_, self_, get_object_bytes(report));
  dialer_.set_gateway_silent(!session_ || std::min(silence_ns, now_ns - session_start_ns_) > kRedialSilenceNs,
                             get_member_epoch(heartbeat));
  can_gateway_forward_.set(get_path_fault().empty() && !has_gateway_fault_);
  is_gateway_intact_.set(can_gateway_forward() && !is_gateway_impaired_ && quality_.impairment.empty());
  log_lasting_fault(now_ns);
}

std::string_view GatewayClient::get_path_fault() const {
  if (!session_ && dialer_.is_unresolved()) return "the host name of tunnel.gateway does not resolve";
  if (!session_) return "this node has no session with the gateway";
  if (!was_answered_ || silence_.get_silence_ns() >= silence_timeout_ns_)
    return "the gateway does not answer";
  if (get_data_silence_ns() >= silence_timeout_ns_)
    return "a data socket exchanges no datagram with the gateway";
  if (std::ranges::any_of(connections_, &QueueConnection::has_new_clock))
    return "the gateway has restarted with another clock";
  return {};
}

TunnelParameters GatewayClient::create_parameters() const {
  TunnelParameters parameters{.control_port = get_local_endpoint(socket_).port};
  for (std::size_t index = 0; index < connections_.size(); ++index)
    parameters.data_ports.at(index) = connections_[index]->get_port();
  return parameters;
}

void GatewayClient::update_session(MonotonicNs now_ns) {
  std::optional<TunnelSession> session = dialer_.take_session();
  if (!session) return;
  for (std::size_t index = 0; index < connections_.size(); ++index)
    connections_[index]->set_path(session->paths[index]);
  session_ = std::move(session);
  session_start_ns_ = now_ns;
}

void GatewayClient::receive_statuses() {
  constexpr int kMaxStatusCount = 64;
  std::array<std::uint8_t, kControlDatagramBytes + 1> buffer;
  for (int index = 0; index < kMaxStatusCount && session_; ++index) {
    const auto datagram = receive_datagram(socket_, buffer);
    if (!datagram) return;
    const auto status = session_->open_message<GatewayStatus>(
        MutableBytes(buffer).first(datagram->bytes.size()), offsetof(GatewayStatus, durable_epoch));
    if (!status) continue;
    was_answered_ = true;
    acknowledged_pool_version_ = status->pool_version;
    const GatewayInterfaces& interfaces = status->interfaces;
    outside_subnet_.set({interfaces.outside_subnet_address,
                         static_cast<std::uint8_t>(std::min(interfaces.outside_subnet_length, 32U))});
    max_mtus_.set(interfaces.mtus);
    has_gateway_fault_ = status->has_path_fault != 0;
    is_gateway_impaired_ = status->is_impaired != 0;
    is_report_pending_ = false;
    fence_epoch_ = std::max(fence_epoch_, status->fence_epoch);
    durable_fence_epoch_ =
        std::max(durable_fence_epoch_,
                 status->durable_epoch == kAbsentEpoch ? status->fence_epoch : status->durable_epoch);
  }
}

void GatewayClient::update_pool(const AddressSet& pool, std::uint64_t policy_count) {
  const Ipv4Prefix subnet = outside_subnet_.get();
  if (subnet.length == 32 || (policy_count == policy_count_ && subnet == pool_subnet_)) return;
  policy_count_ = policy_count;
  pool_subnet_ = subnet;
  pool_chunks_.set(split_pool(pool & AddressSet({subnet}), pool_version_.get() + 1));
  pool_version_.add();
}

void GatewayClient::send_pool_if_due(MonotonicNs now_ns) {
  if (!session_ || acknowledged_pool_version_ == pool_version_.get() || now_ns < next_pool_send_ns_) return;
  next_pool_send_ns_ = now_ns + kPoolResendIntervalNs;
  for (const PoolChunk& chunk : pool_chunks_.get())
    session_->send_message(socket_, self_, get_object_bytes(chunk));
}

void GatewayClient::update_quality(const SteeringHeartbeat& heartbeat, bool has_intact_gateway,
                                   MonotonicNs now_ns) {
  constexpr PathMeasurement kIntactPath{.answered_count = 1};
  PathMeasurement path;
  for (const QueueConnection* connection : connections_)
    path = combine_measurements(path, connection->get_measurement());
  // Silence is a path fault instead, which ends with the first answer.
  if (!path.is_measured() || (path.is_silent() && find_impairment(path) != Impairment::kDelay))
    path = kIntactPath;
  // The traffic can move to an intact gateway, and then needs no other node.
  constexpr PeerReports kIntactGateway = {PathReport{kIntactPath, kIntactPath}};
  quality_ =
      judge_.judge_paths({path, path}, has_intact_gateway ? kIntactGateway : heartbeat.peer_reports, now_ns);
  if (has_intact_gateway) quality_.is_peer_better = {};
}

MonotonicNs GatewayClient::get_data_silence_ns() const {
  MonotonicNs silence_ns = 0;
  for (const QueueConnection* connection : connections_)
    silence_ns = std::max(silence_ns, connection->get_silence_ns());
  return silence_ns;
}

Health GatewayClient::get_path_health() const {
  if (!get_path_fault().empty()) return Health::kWithdrawn;
  const bool is_late = std::max(silence_.get_silence_ns(), get_data_silence_ns()) >
                       silence_timeout_ns_ / kDegradedSilenceDivisor;
  return is_late || quality_.is_degraded() ? Health::kDegraded : Health::kHealthy;
}

void GatewayClient::log_lasting_fault(MonotonicNs now_ns) {
  const std::string_view fault = get_path_fault().empty() ? quality_.impairment : get_path_fault();
  if (fault.empty() || next_log_ns_ == 0) next_log_ns_ = now_ns + kFaultWarningDelayNs;
  if (now_ns < next_log_ns_) return;
  next_log_ns_ = now_ns + kSocketLogIntervalNs;
  log_warning("tunnel to {}: {}", to_string(address_), fault);
}

}  // namespace ftnat::port
