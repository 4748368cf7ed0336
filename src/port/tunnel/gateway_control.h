// The gateway's decisions: which node processes it knows, which epoch passes and where traffic goes. No I/O.
#pragma once

#include "port/tunnel/protocol.h"

namespace ftnat::port {

// One node process, as the gateway knows it.
struct NodeSession {
  ControlHeader header;  // Of its latest report. A zero `session` means none.
  Endpoint source;
  std::uint16_t mtu = 0;
};

struct SteeringState {
  Epoch fence_epoch = 0;
  Epoch forwarded_epoch = 0;  // fence_epoch once its primary has raised it and two nodes have reported, or 0.
  std::uint8_t steered_node = kNoNode;
  bool operator==(const SteeringState&) const = default;
};

class GatewayControl {
 public:
  struct Verdict {
    Refusal refusal = Refusal::kNone;
    bool is_accepted = false;     // The report belongs to the node's session, and has taken effect.
    bool is_new_session = false;  // It has started that session.
    std::uint64_t ticket = 0;     // For the reply.
  };

  explicit GatewayControl(const TunnelOptions& options);

  // `report` is authentic, but may be a replay.
  Verdict handle_report(const NodeReport& report, const Endpoint& source);
  // Ends the node's session if `address` is new.
  void set_node_address(NodeIndex node, const HostPort& address);
  [[nodiscard]] const NodeSession& get_session(NodeIndex node) const { return nodes_[node].session; }
  [[nodiscard]] SteeringState get_steering() const;

 private:
  struct Node {
    std::uint64_t address_digest = 0;
    std::uint64_t offered_ticket = 0;  // Starts the next session. Each is used once.
    NodeSession session;
    Epoch first_promised_epoch = 0;  // The first above 0 that it reported.
  };

  void apply_request(const NodeReport& report);
  void end_session(NodeIndex node);
  // No epoch above this one can have emitted before the gateway started. Empty until enough nodes report.
  [[nodiscard]] std::optional<Epoch> find_initial_epoch() const;

  std::size_t node_count_;
  std::size_t queue_count_;
  std::array<Node, kGroupSize> nodes_;
  Epoch raised_epoch_ = 0;
  std::uint8_t steered_node_ = kNoNode;
};

}  // namespace ftnat::port
