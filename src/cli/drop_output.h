// How the diagnostic commands print drops.
#pragma once

#include <nlohmann/json.hpp>

namespace ftnat::cli {

// The usual cause of a drop reason, with the key that sets its limit. Empty for the reasons that need none.
std::string_view describe_drop_reason(std::string_view reason);
// Prints the "drops" of a reply, and warns of its "absent_nodes".
void print_drops(const nlohmann::json& reply);
void warn_of_absent_nodes(const nlohmann::json& reply, std::string_view missing_data);

}  // namespace ftnat::cli
