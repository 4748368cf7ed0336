#pragma once

#include <nlohmann/json_fwd.hpp>

#include "admin/request_forwarder.h"

namespace ftnat::admin {

// Answers the command `lookup` from the audit trail of node `self`.
nlohmann::json look_up_holdings(const config::Config& config, NodeIndex self, const nlohmann::json& request);

// The request `lookup` with "remote". It merges the connection records of all nodes.
nlohmann::json look_up_connections(NodeControl& node, RequestForwarder& forwarder,
                                   const nlohmann::json& request);
// A peer's part of that: a line for each connection, and then the rest of audit::search_connection_files().
constexpr std::string_view kNodeConnectionsCommand = "node_connection_records";
nlohmann::json search_node_connections(const NodeControl& node, const RequestForwarder& forwarder,
                                       const nlohmann::json& request, const AdminLineSink& write_line);

}  // namespace ftnat::admin
