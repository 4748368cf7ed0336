#pragma once

#include "admin/admin_socket.h"
#include "admin/node_control.h"

namespace ftnat::admin {

// Serves the request `connections`. It is not a snapshot: a connection that opens or ends during the scan may
// or may not be listed. With "end", the lines are the connections that have ended, also before an error.
nlohmann::json list_connections(NodeControl& node, const nlohmann::json& request,
                                const AdminLineSink& write_line);
// Serves the request of PendingTerminations::make_request().
nlohmann::json end_announced_connections(NodeControl& node, const nlohmann::json& request);

}  // namespace ftnat::admin
