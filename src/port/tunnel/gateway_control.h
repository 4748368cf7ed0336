// The gateway's decisions: which epoch passes and where traffic goes. No I/O.
#pragma once

#include "port/tunnel/protocol.h"

namespace ftnat::port {

struct SteeringState {
  Epoch fence_epoch = 0;
  Epoch forwarded_epoch = 0;  // fence_epoch once its primary has raised it and two nodes have reported, or 0.
  std::uint8_t steered_node = kNoNode;
  bool operator==(const SteeringState&) const = default;
};

class GatewayControl {
 public:
  explicit GatewayControl(std::size_t node_count) : node_count_(node_count) {}

  // `report` belongs to the node's current session. It is ignored if a later one has overtaken it.
  void handle_report(NodeIndex node, const NodeReport& report);
  // The node's session has ended or been replaced, perhaps by one with another process.
  void end_session(NodeIndex node);
  // Of the latest report in the node's session, or 0.
  [[nodiscard]] std::uint64_t get_report_counter(NodeIndex node) const { return nodes_[node].report_counter; }
  [[nodiscard]] SteeringState get_steering() const;

 private:
  struct Node {
    std::uint64_t report_counter = 0;
    Epoch first_adopted_epoch = 0;  // The first above 0 that it reported.
  };

  void apply_request(NodeIndex node, const NodeReport& report);
  // No epoch above this one can have emitted before the gateway started. Empty until enough nodes report.
  [[nodiscard]] std::optional<Epoch> find_initial_epoch() const;

  std::size_t node_count_;
  std::array<Node, kGroupSize> nodes_;
  Epoch raised_epoch_ = 0;
  std::uint8_t steered_node_ = kNoNode;
};

}  // namespace ftnat::port
