// The members of the admin requests for port forwards, and of their replies.
#pragma once

#include <nlohmann/json.hpp>

#include "admin/admin_socket.h"
#include "nat/policy/policy.h"

namespace ftnat::admin {

// These two throw InputError.
// Of "add_mapping". The external address, or only its port, is 0 if the group is to choose it.
nat::StaticMapping parse_added_mapping(const nlohmann::json& request);
// Of "remove_mapping", with no inside endpoint.
nat::StaticMapping parse_removed_mapping(const nlohmann::json& request);

nlohmann::json describe_static_mapping(const nat::StaticMapping& mapping, bool is_port_forward);
// Writes a line for each static mapping that matches the request's filters.
nlohmann::json list_mappings(const nat::Policy& policy, const nlohmann::json& request,
                             const AdminLineSink& write_line);
// The members "mapping_count" and "mappings", with the first 100, of the reply to `subscriber`.
nlohmann::json describe_subscriber_mappings(const nat::Policy& policy, const std::string& subscriber_name);

}  // namespace ftnat::admin
