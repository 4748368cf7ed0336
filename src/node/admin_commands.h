// The requests of the admin socket.
#pragma once

#include "node/admin_socket.h"
#include "node/node.h"

namespace ftnat {

// An AdminHandler for `node`.
nlohmann::json handle_admin_request(Node& node, const nlohmann::json& request,
                                    const AdminLineSink& write_line);

}  // namespace ftnat
