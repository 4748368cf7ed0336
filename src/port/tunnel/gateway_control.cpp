#include "port/tunnel/gateway_control.h"

#include <algorithm>

namespace ftnat::port {

GatewayControl::GatewayControl(const TunnelOptions& options)
    : node_count_(options.nodes.size()), queue_count_(options.queue_count) {
  for (NodeIndex node = 0; node < node_count_; ++node) set_node_address(node, options.nodes[node]);
}

void GatewayControl::set_node_address(NodeIndex node, const HostPort& address) {
  const std::uint64_t digest = compute_address_digest(address);
  if (std::exchange(nodes_.at(node).address_digest, digest) != digest) end_session(node);
}

void GatewayControl::end_session(NodeIndex node) {
  nodes_[node].session = {};
  nodes_[node].offered_ticket = generate_nonce();
  if (steered_node_ == node) steered_node_ = kNoNode;
}

GatewayControl::Verdict GatewayControl::handle_report(const NodeReport& report, const Endpoint& source) {
  if (report.node >= node_count_ || report.address_digest != nodes_[report.node].address_digest) {
    return {.refusal = Refusal::kAddress};
  }
  if (report.queue_count != queue_count_) return {.refusal = Refusal::kQueueCount};
  if (report.header.session == 0) return {};
  Node& node = nodes_[report.node];
  NodeSession& session = node.session;
  const bool is_new_session = report.header.session != session.header.session;
  if (is_new_session) {
    if (report.header.ticket != node.offered_ticket) return {.ticket = node.offered_ticket};
    end_session(report.node);
    session = {report.header, source, report.mtu};
  } else if (report.header.counter <= session.header.counter) {
    return {.ticket = session.header.ticket};
  }
  session.header.counter = report.header.counter;
  // A node that reports 0 may have forgotten its promises in a restart, so it is no witness yet.
  if (node.first_promised_epoch == 0)
    node.first_promised_epoch = std::max(report.promised_epoch, report.epoch);
  apply_request(report);
  return {.is_accepted = true, .is_new_session = is_new_session, .ticket = session.header.ticket};
}

void GatewayControl::apply_request(const NodeReport& report) {
  if (report.request == Request::kNone || report.epoch < raised_epoch_) return;
  if (report.request == Request::kHold && report.epoch == raised_epoch_) return;
  if (report.request != Request::kAttract) raised_epoch_ = report.epoch;
  steered_node_ = report.node;
}

// Two nodes promised each epoch that has emitted, so the higher promise of any pair is at least that epoch.
// The lowest such bound is taken: a cut-off candidate's promise must not fence a healthy primary for good.
std::optional<Epoch> GatewayControl::find_initial_epoch() const {
  std::array<Epoch, kGroupSize> epochs{};
  std::ranges::transform(nodes_, epochs.begin(), [](const Node& node) {
    return node.first_promised_epoch == 0 ? UINT64_MAX : node.first_promised_epoch;
  });
  std::ranges::sort(epochs);
  const Epoch epoch = epochs[node_count_ / 2];
  return epoch == UINT64_MAX ? std::nullopt : std::optional(epoch);
}

SteeringState GatewayControl::get_steering() const {
  const std::optional<Epoch> initial_epoch = find_initial_epoch();
  if (!initial_epoch || raised_epoch_ < *initial_epoch) {
    return {.fence_epoch = std::max(raised_epoch_, initial_epoch.value_or(0))};
  }
  return {raised_epoch_, raised_epoch_, steered_node_};
}

}  // namespace ftnat::port
