#pragma once

#include <nlohmann/json.hpp>

#include "admin/admin_socket.h"
#include "nat/policy/policy.h"

namespace ftnat::admin {

// Answers "deterministic" from the settings and the assignments of `policy`. The request's "address" is a
// subscriber, an external address or an external endpoint, and each of its assigned blocks gets a line.
nlohmann::json list_assigned_ports(const nat::PolicyData& policy, const nlohmann::json& request,
                                   const AdminLineSink& write_line);

}  // namespace ftnat::admin
