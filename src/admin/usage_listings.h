// The requests "subscribers" and "pool": the heaviest users and the fullest addresses. They scan the rows
// without locks, so each row is of a slightly different time.
#pragma once

#include "admin/request_forwarder.h"

namespace ftnat::admin {

nlohmann::json list_subscribers(NodeControl& node, const nlohmann::json& request,
                                const AdminLineSink& write_line);
nlohmann::json list_pool_addresses(NodeControl& node, RequestForwarder& forwarder,
                                   const nlohmann::json& request, const AdminLineSink& write_line);

}  // namespace ftnat::admin
