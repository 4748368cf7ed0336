#pragma once

#include <nlohmann/json.hpp>

#include "admin/node_control.h"

namespace ftnat::admin {

// The request "explain": what a new connection would get, and why. It changes nothing. Throws NotPrimaryError
// unless this node is the primary.
nlohmann::json explain_connection(NodeControl& node, const nlohmann::json& request);

}  // namespace ftnat::admin
