#include "port/tunnel/gateway_control.h"

#include <algorithm>

namespace ftnat::port {

void GatewayControl::end_session(NodeIndex node) {
  nodes_[node].report_counter = 0;
  if (steered_node_ == node) steered_node_ = kNoNode;
}

void GatewayControl::handle_report(NodeIndex node, const NodeReport& report) {
  Node& state = nodes_[node];
  if (report.counter <= state.report_counter) return;
  state.report_counter = report.counter;
  // A node that reports 0 may have forgotten its epoch in a restart, so it is no witness yet.
  if (state.first_adopted_epoch == 0)
    state.first_adopted_epoch = std::max(report.adopted_epoch, report.epoch);
  apply_request(node, report);
}

void GatewayControl::apply_request(NodeIndex node, const NodeReport& report) {
  if (report.request == Request::kNone || report.epoch < raised_epoch_) return;
  if (report.request == Request::kHold && report.epoch == raised_epoch_) return;
  if (report.request != Request::kAttract) raised_epoch_ = report.epoch;
  steered_node_ = node;
}

// Two nodes adopted each epoch that has emitted, so the higher adopted epoch of any pair is at least that.
// The lowest such bound is taken: a cut-off candidate's epoch must not fence a healthy primary for good.
std::optional<Epoch> GatewayControl::find_initial_epoch() const {
  std::array<Epoch, kGroupSize> epochs{};
  std::ranges::transform(nodes_, epochs.begin(), [](const Node& node) {
    return node.first_adopted_epoch == 0 ? Epoch{UINT64_MAX} : node.first_adopted_epoch;
  });
  std::ranges::sort(epochs);
  const Epoch epoch = epochs[node_count_ / 2];
  return epoch == UINT64_MAX ? std::nullopt : std::optional(epoch);
}

SteeringState GatewayControl::get_steering() const {
  const std::optional<Epoch> initial_epoch = find_initial_epoch();
  if (!initial_epoch || raised_epoch_ < *initial_epoch) {
    return {.fence_epoch = std::max(raised_epoch_, initial_epoch.value_or(Epoch{0}))};
  }
  return {raised_epoch_, raised_epoch_, steered_node_};
}

}  // namespace ftnat::port
